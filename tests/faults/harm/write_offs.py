"""The operator who says `machine gone`, without which a run whose checkpoint was erased waits for ever.

They act only when status asks for it, and only for a disk from which a fault has erased the very file that is
missed. So a file that the cluster itself has lost still stops its run, and the checks see that. Circuits and
readings are never written off, since no fault takes their last copy.
"""

import re
import threading
from collections import defaultdict
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress

from tests.faults.cluster import Cluster
from tests.faults.record import Line
from tests.faults.witness import checkpoint_files, is_intact

LOOK_EVERY_S = 1.0
STORE_PATIENCE_S = 5.0


class WriteOffs:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self._operator = cluster, cluster.operator()
        self._erased: dict[str, set[str]] = defaultdict(set)  # The files of checkpoints, by machine.
        self._lock = threading.Lock()

    @contextmanager
    def erasing(self, machine: str) -> Iterator[None]:
        """Note which files leave the disk of this machine, which is switched off."""
        with self._lock:
            before = self._files_on(machine)
            yield
            self._erased[machine] |= before - self._files_on(machine)

    @contextmanager
    def on_duty(self) -> Iterator[None]:
        def attend() -> None:
            while not is_over.wait(LOOK_EVERY_S):
                with suppress(TimeoutError):  # The store has no quorum just now.
                    self.look()

        is_over = threading.Event()
        (thread := threading.Thread(target=attend)).start()
        try:
            yield
        finally:
            is_over.set()
            thread.join()

    def look(self) -> None:
        with self._lock:
            for machine, names in self._erased.items():
                names -= self._files_on(machine)  # These have been made again.
            erased = {machine: set(names) for machine, names in self._erased.items() if names}
        if not erased or (call := self._operator.runs())["code"] != 200:
            return
        for run in call["body"]:
            if named := machines_waited_for(run) & erased.keys():
                lost = lacking_files(self._cluster, run["run"], absent=())
                for machine in sorted(each for each in named if erased[each] & lost):
                    self._operator.declare(machine, "gone")

    def _files_on(self, machine: str) -> set[str]:
        return set(checkpoint_files(self._cluster.files(machine)))


def waits_rightly(cluster: Cluster, run: Line, absent: Collection[str]) -> bool:
    """Does its status say that it waits for one of these machines, and do the disks bear that out?"""
    if machines_waited_for(run).isdisjoint(absent):
        return False
    with suppress(TimeoutError):
        return bool(lacking_files(cluster, run["run"], absent) - lacking_files(cluster, run["run"], ()))
    return False


def machines_waited_for(run: Line) -> set[str]:
    """The words of a reason that offers `machine gone`. The holders' names are among them."""
    is_waiting = run["state"] == "paused" and "machine gone" in run["reason"]
    return set(re.findall(r"\w+", run["reason"])) if is_waiting else set()


def lacking_files(cluster: Cluster, job: str, absent: Collection[str]) -> set[str]:
    """The files from which a job would restart, and whose bytes are on no disk but the absent machines'."""
    needed = set[str]()
    for saved in cluster.saved_records(STORE_PATIENCE_S, job).values():
        needed.update(shard.file for manifest in saved.manifests[:1] for shard in manifest.shards)
        needed.update(each.file for each in saved.begun)
    for root in (cluster.files(name) for name in cluster.hosts if name not in absent):
        for name in checkpoint_files(root):
            if same := {each for each in needed if each.rpartition("/")[2] == name.rpartition("/")[2]}:
                with suppress(OSError):
                    needed -= same if is_intact(name, (root / name).read_bytes()) else set()
    return needed
