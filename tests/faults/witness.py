"""The witness watches machines' folders, and loads each checkpoint file with NumPy before it is deleted.

python -m tests.faults.witness RECORD_FOLDER MACHINE=DATA_DIR...       until SIGTERM

Runs that the record calls `kept` ended long ago, and are too many to look into ten times a second.
"""

import os
import re
import signal
import sys
import threading
import time
from collections import Counter
from collections.abc import Container, Iterable, Iterator, Mapping
from contextlib import suppress
from io import BytesIO
from pathlib import Path

import numpy as np
from blake3 import blake3

from tests.faults.jobs import site_digest
from tests.faults.record import Record, read

SWEEP_EVERY_S = 0.1
NO_COPIES = ".part", ".damaged", ".unreadable"  # Files that are being written, or were found to be bad.
BLIND_AFTER_S = 0.5  # A longer time between two looks is recorded, so that nobody is blamed for it.


def is_intact(name: str, data: bytes) -> bool:
    """A file is named by the hash and the length of its bytes."""
    return name.rpartition("/")[2].startswith(f"{blake3(data).hexdigest()}-{len(data)}.")


def job_of_file(name: str) -> str:
    """r7_64 is a member of the job r7."""
    return name.partition("/")[0].partition("_")[0]


def irreplaceable_files(root: Path, skipped_runs: Container[str] = ()) -> list[str]:
    """The circuits, requests and readings that are intact in a machine's folder."""
    found = []
    for name in [*_files(root, "input", skipped_runs), *_files(root, "points", skipped_runs)]:
        with suppress(OSError):
            if is_intact(name, (root / name).read_bytes()):
                found.append(name)
    return found


def checkpoint_files(root: Path) -> Iterator[str]:
    """The shards and the checkpoints of batches in a machine's folder, whether intact or not."""
    return _files(root, ("checkpoint-", "begun-"))


def short_of_copies(
    point_counts: Mapping[str, int], saved: Mapping[str, list[str]], disks: Iterable[list[str]], copies: int
) -> list[str]:
    """The runs whose inputs, or whose saved readings, are not all on so many of these disks.

    `point_counts` is what clients were told, and `saved` names each run's files as the store has them.
    A count alone would let the point of another rung, or of an abandoned attempt, stand in for a missing one.
    """
    holders = Counter(name for files in disks for name in files)
    safe = Counter[str]()
    for name in (name for name, count in holders.items() if count >= copies):
        folder = re.sub(r"_\d+/", "/", name.rpartition("/")[0])  # r7_64 is a member of r7.
        of_several = re.search(r"\.[0-9a-f]{12}_\d+_0_(\d+)\.point$", name)  # As in docs/formats.md.
        safe[folder] += int(of_several[1]) if of_several else 1
    return [
        run
        for run, count in point_counts.items()
        if safe[f"{run}/input"] < 2
        or safe[f"{run}/points"] < count
        or any(holders[name] < copies for name in saved.get(run, ()))
    ]


def by_rack(disks: Mapping[str, list[str]], racks: Mapping[str, Iterable[str]]) -> list[list[str]]:
    """The files of each rack, as if it were one disk."""
    return [sorted({name for machine in rack for name in disks.get(machine, ())}) for rack in racks.values()]


def watch(folder: Path, roots: Mapping[str, Path], stop: threading.Event) -> None:
    record, seen = Record(folder, "witness"), {machine: set() for machine in roots}
    seen_batches = {machine: set() for machine in roots}
    kept = {run for line in read(folder) if line["kind"] == "kept" for run in line["runs"]}
    for machine in roots:
        record.add("blind", machine=machine, began=0.0)
    looked = dict.fromkeys(roots, time.time())
    while not stop.wait(SWEEP_EVERY_S):
        for machine, root in roots.items():
            began, present = time.time(), set(_files(root, "checkpoint-", kept))
            for name in seen[machine] - present:
                record.add("shard gone", machine=machine, file=name)
            seen[machine] &= present
            for name in present - seen[machine]:
                with suppress(OSError):
                    record.add("shard", machine=machine, file=name, sites=_load(name, root))
                    seen[machine].add(name)
            for name in set(_batch_files(root, kept)) - seen_batches[machine]:
                with suppress(OSError):
                    is_whole = is_intact(name, (root / name).read_bytes())
                    record.add("batch file", machine=machine, file=name, is_intact=is_whole)
                    seen_batches[machine].add(name)
            if time.time() - looked[machine] > BLIND_AFTER_S:
                record.add("blind", machine=machine, began=looked[machine])
            looked[machine] = began
    for machine, root in roots.items():
        record.add("inventory", machine=machine, files=irreplaceable_files(root))


def _load(name: str, root: Path) -> dict[int, str] | None:
    """The digest of each site in a shard, or None if the file is damaged."""
    data = (root / name).read_bytes()
    if not is_intact(name, data):
        return None
    with np.load(BytesIO(data)) as shard:
        return {int(row["index"]): site_digest(row, shard) for row in shard["sites"]}


def _batch_files(root: Path, skipped_runs: Container[str]) -> Iterator[str]:
    """The results of batches, and their checkpoints."""
    return (
        name
        for name in _files(root, ("points", "begun-"), skipped_runs)
        if name.endswith((".batch", ".begun"))
    )


def _files(root: Path, kind: str | tuple[str, ...], skipped_runs: Container[str] = ()) -> Iterator[str]:
    for run in (name for name in _names(f"{root}") if name not in skipped_runs):
        for folder in _names(f"{root}/{run}"):
            if folder.startswith(kind):
                names = _names(f"{root}/{run}/{folder}")
                yield from (f"{run}/{folder}/{name}" for name in names if not name.endswith(NO_COPIES))


def _names(folder: str) -> list[str]:
    try:
        return os.listdir(folder)  # noqa: PTH208 - a third of pathlib's cost, ten times a second.
    except OSError:
        return []


if __name__ == "__main__":
    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    pairs = (argument.split("=", 1) for argument in sys.argv[2:])
    watch(Path(sys.argv[1]), {machine: Path(path) for machine, path in pairs}, stopped)
