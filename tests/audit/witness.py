"""It watches the disks, and loads each shard that appears with NumPy alone, as docs/formats.md tells."""

import errno
import os
import re
import time
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from functools import lru_cache
from io import BytesIO
from pathlib import Path
from zipfile import BadZipFile

import numpy as np
from blake3 import blake3
from xxhash import xxh3_128

from tests.audit.record import Record

NO_COPY = ".part", ".damaged", ".unreadable"  # The ends of the names of files that do not claim to be whole.


def sites_in(path: Path | BytesIO, with_clocks: bool = True) -> dict[int, list]:
    """For each site: its digest, its clock, its layer, and its two bonds."""
    found = {}
    with np.load(path) as shard:
        for site in shard["sites"]:
            index = int(site["index"])
            names = (f"{name}_{index}" for name in ("tensor", "table", "blocks", "schmidt", "bits"))
            arrays = [shard[name] for name in names if name in shard.files]
            shape = arrays[0].shape
            if f"table_{index}" in shard.files:
                left, right, _, *sizes = arrays[0].tolist()
                shape = sum(sizes[:left]), 2, sum(sizes[left : left + right])
            fields = ("index", "clock", "layer", "history") if with_clocks else ("index",)
            counts = np.array([*(site[name] for name in fields), *shape], "<u8")
            errors = np.array([site["discarded"], site["log_fidelity"]], "<f8")
            digest = xxh3_128(b"".join(array.tobytes() for array in (counts, errors, *arrays))).hexdigest()
            found[index] = [digest, int(site["clock"]), int(site["layer"]), shape[0], shape[2]]
    return found


def state_digest(site_digests: list[str]) -> str:
    return xxh3_128(bytes.fromhex("".join(site_digests))).hexdigest()


def digest_of_folder(folder: Path, with_clocks: bool = True) -> str:
    shards = (sites_in(path, with_clocks) for path in folder.glob("*.npz"))
    sites = {index: site for shard in shards for index, site in shard.items()}
    return state_digest([sites[index][0] for index in sorted(sites)])


def _is_named_for(path: Path | str, data: bytes) -> bool:
    return Path(path).name.startswith(f"{blake3(data).hexdigest()}-{len(data)}.")


def is_intact(path: Path | str) -> bool:
    return _is_named_for(path, Path(path).read_bytes())


@lru_cache(maxsize=2**16)
def _was_intact(path: str, inode: int, changed_ns: int) -> bool:
    return is_intact(path)


def _is_still_intact(path: str) -> bool:
    """A file is read again only if it has changed, or is so new that its times might not show that."""
    about = os.lstat(path)
    is_new = time.time_ns() - about.st_ctime_ns < 1e9
    return is_intact(path) if is_new else _was_intact(path, about.st_ino, about.st_ctime_ns)


def inventory(disks: Path) -> dict[str, dict[str, bool]]:
    """For each machine, its files, and whether each has the bytes that its name stands for."""
    found: dict[str, dict[str, bool]] = {}
    for root in disks.glob("*/files"):
        own = found[root.parent.name] = {}
        for folder, _, names in os.walk(root):
            for path in (f"{folder}/{name}" for name in names):
                file = path.removeprefix(f"{root}/")
                try:
                    own[file] = _is_still_intact(path)
                except OSError as error:
                    if error.errno == errno.EIO:
                        own[file] = False
    return found


def job_of(file: str) -> str:
    """The full id of the job that a path in a data folder belongs to, or "" if it is no run's."""
    folder = file.partition("/")[0]
    return folder.partition("_")[0] if re.match(r"r\d", folder) else ""


def holders(disks: dict[str, dict[str, bool]]) -> dict[str, list[str]]:
    """Of an inventory: for each file that a run has saved, the machines that have it intact."""
    found = defaultdict(list)
    for machine, files in sorted(disks.items()):
        for file, intact in files.items():
            if intact and job_of(file) and "/work/" not in file and not file.endswith(NO_COPY):
                found[file].append(machine)
    return dict(found)


def _checkpoint_files(disks: Path, unchanged: dict[str, tuple[int, list[str]]]) -> Iterator[str]:
    def listing(folder: str) -> list[str]:
        try:
            changed_ns = Path(folder).stat().st_mtime_ns
            if unchanged.get(folder, (0,))[0] != changed_ns or time.time_ns() - changed_ns < 1e9:
                unchanged[folder] = changed_ns, [entry.path for entry in os.scandir(folder)]
            return unchanged[folder][1]
        except OSError:
            return []

    for disk in listing(str(disks)):
        for run in listing(f"{disk}/files"):
            for folder in (each for each in listing(run) if "/checkpoint-" in each):
                yield from (path for path in listing(folder) if path.endswith(".npz"))


def watch(disks: Path, record_path: Path) -> None:
    """Until it is killed."""
    record, present, unchanged, loaded = Record(record_path), set[str](), {}, set[str]()

    def place(path: str) -> dict[str, str]:
        machine, _, file = path.removeprefix(f"{disks}/").split("/", 2)
        return {"machine": machine, "file": file}

    while True:
        began = time.time()
        time.sleep(0.05)
        now = set(_checkpoint_files(disks, unchanged))
        for path in now - present:
            with suppress(OSError, BadZipFile, ValueError):
                # The file is read once, as it may rot between a check and a load.
                since, data, name = Path(path).stat().st_ctime, Path(path).read_bytes(), Path(path).name
                intact = _is_named_for(path, data)
                if intact and name not in loaded:
                    record.add("shard", name=name, sites=sites_in(BytesIO(data)))
                    loaded.add(name)
                record.add("copy", **place(path), since=since, intact=intact)
        for path in present - now:
            record.add("copy gone", **place(path))
        if time.time() - began > 0.5:
            record.add("blind", began=began)
        present = now
