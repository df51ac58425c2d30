"""Faults that look like a loss of saved data and are none: whatever they take away comes back, or has a copy.

So the cluster may give up nothing for them. Around each, the record gets a line `holdings`, which says how
many intact copies the files of the finished jobs had before it, and how few they had afterwards.
"""

import os
import shutil
import subprocess
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import contextmanager, suppress
from itertools import count
from pathlib import Path

import psutil

from tests.faults.caller import Caller
from tests.faults.cluster import Cluster, wait_for
from tests.faults.harm import namespaces
from tests.faults.harm.namespaces import Network
from tests.faults.harm.nemesis import Harm, Nemesis, during
from tests.faults.harm.outages import NEW_JOB, settled
from tests.faults.jobs import BONDCHAIN, HARMFUL_JOB, Job
from tests.faults.lookout import RECOVER_WITHIN_S
from tests.faults.record import Line, Record
from tests.faults.scene import Traps
from tests.faults.witness import checkpoint_files, irreplaceable_files, is_intact, job_of_file

SET_ASIDE = ".unreadable"
BAD_SECTOR = Path("/proc/self/mem")  # It opens, and each read at its start fails with EIO.
READ_ERRORS_LAST_S = 40.0  # Through many tries to read the file again.
ANY_ERROR = 1e3  # A tolerance that the first rungs meet.


class FalseLosses(Nemesis):
    def __init__(self, cluster: Cluster, network: Network, traps: Traps, seed: int) -> None:
        super().__init__(cluster, network, traps, seed)
        own_record = Record(cluster.folder / "extended", "driver")  # The checker lets a run end only once.
        self._extender = Caller("operator", cluster.servers, cluster.token, cluster.ca, own_record)
        self._copies_before: dict[str, int] = {}
        self.faults = {
            "two disks are absent, and return": lambda: self._mount_late(self._choose_holders(2)),
            "three disks are absent, and return": lambda: self._mount_late(self._choose_holders(3)),
            "a machine's files cannot be read": lambda: self._fail_reads_on(self._any(cluster.workers)),
            "no copy of a result can be read": lambda: self._fail_reads_of(self._finish(NEW_JOB)[1]),
            "files change while they are open": self._change_open_files,
            "a blank store beside full disks": self._blank_store,
            "two revocations are undone": lambda: self._revoke_and_undo(self._choose_holders(2)),
            "three revocations are undone": lambda: self._revoke_and_undo(self._choose_holders(3)),
            "an extension is cancelled": lambda: self._extend(Job("lab", 32, 400, 16), "extension_cancelled"),
            "an extension fails": lambda: self._extend(HARMFUL_JOB._replace(max_bond=16), "extension_failed"),
        }
        self._deck = list(self.faults)

    def _strike(self, name: str, least_s: float) -> None:
        self._note_holdings()
        began = time.time()
        super()._strike(name, least_s)
        fewest, until_s = self._copies_before, time.monotonic() + self._cluster.config.grace_s
        while True:  # A copy that is deleted as it returns would soon be made again.
            now = self._count_copies(fewest)
            fewest = {file: min(fewest[file], now[file]) for file in fewest}
            if time.monotonic() > until_s:
                break
        self._cluster.record.add("holdings", began=began, before=self._copies_before, after=fewest)

    def _note_holdings(self) -> None:
        self.lookout.wait_for_repairs()
        runs = settled("the runs", self.lookout.operator.runs, RECOVER_WITHIN_S)["body"]
        done = {run["run"] for run in runs if run["state"] == "done"}
        saved = self._cluster.saved_records(RECOVER_WITHIN_S).values()
        files = [file for each in saved for file in each.copies if job_of_file(file) in done]
        self._copies_before = self._count_copies(files)

    def _count_copies(self, files: Iterable[str]) -> dict[str, int]:
        """It looks twice, as one look can miss a file that is on its way to another disk."""
        return {file: len(self._holders(file) | self._holders(file)) for file in files}

    def _holders(self, file: str) -> set[str]:
        found = set()
        for machine in self._cluster.hosts:
            for name in file, file + SET_ASIDE:
                with suppress(OSError):
                    if is_intact(file, (self._cluster.files(machine) / name).read_bytes()):
                        found.add(machine)
        return found

    def _files_on(self, machine: str) -> list[str]:
        root = self._cluster.files(machine)
        return [*irreplaceable_files(root), *checkpoint_files(root)]

    def _choose_holders(self, count: int) -> list[str]:
        """A worker, and those that have the most files in common with it. A result has three holders."""
        first, *others = self._random.sample(self._cluster.workers, len(self._cluster.workers))
        files = set(self._files_on(first))
        others.sort(key=lambda name: -len(files.intersection(self._files_on(name))))
        self._damages += [first, *others[: count - 1]]
        return list(self._damages)

    def _finish(self, job: Job, caller: Caller | None = None) -> tuple[str, str]:
        """Run a job to its end, and add its files to the holdings. Returns its key and its id."""
        caller, key = caller or self.lookout.operator, f"finished-{self._random.getrandbits(32)}"
        run = settled("a submission", lambda: caller.submit(key, job, keep_state=True))["body"]["run"]
        wait_for(f"{run} to end", lambda: _state(caller.status(run)) == "done", RECOVER_WITHIN_S)
        settled("a history", lambda: caller.history(run))
        self._note_holdings()
        return key, run

    # Disks.

    def _mount_late(self, machines: list[str]) -> Harm:
        """The machines start on blank folders. Their disks then appear, and hide what was written there."""
        disks = [self._cluster.disk(machine) for machine in machines]
        with during(self._switch_off(*machines)):
            for disk in disks:
                namespaces.sh(f"mount -t tmpfs none {disk}")
        self.lookout.wait_until_well({})
        time.sleep(2 * self._cluster.config.grace_s)
        yield
        for disk in disks:
            namespaces.sh(f"umount --lazy {disk}")

    def _fail_reads_on(self, machine: str) -> Harm:
        self._damages.append(machine)
        root = self._cluster.files(machine)
        with self._unreadable([root / file for file in self._files_on(machine)]) as is_noticed:
            yield
            wait_for(f"{machine} to find a file that it cannot read", is_noticed, RECOVER_WITHIN_S)

    def _fail_reads_of(self, run: str) -> Harm:
        cluster, operator = self._cluster, self.lookout.operator
        paths = [path for name in cluster.hosts for path in cluster.files(name).glob(f"{run}/*/*")]
        with self._unreadable(paths) as is_noticed:
            wait_for("a read error", lambda: operator.result(run) and is_noticed(), RECOVER_WITHIN_S)
            time.sleep(READ_ERRORS_LAST_S)
            yield
        settled(f"the result of {run}", lambda: operator.result(run), RECOVER_WITHIN_S)

    @contextmanager
    def _unreadable(self, paths: Collection[Path]) -> Iterator[Callable[[], bool]]:
        """Afterwards, those that the cluster has kept have their bytes again, under whichever name."""
        originals = {}
        for path in paths:
            with suppress(FileNotFoundError):  # It has been deleted since.
                originals[path] = path.read_bytes()
                self._swap(path, lambda spare: spare.symlink_to(BAD_SECTOR))
        yield lambda: any(os.path.lexists(f"{path}{SET_ASIDE}") for path in originals)
        for path, data in originals.items():
            for place in filter(Path.is_symlink, (path, Path(f"{path}{SET_ASIDE}"))):
                with suppress(FileNotFoundError):
                    self._swap(place, lambda spare, data=data: spare.write_bytes(data))

    def _swap(self, path: Path, make: Callable[[Path], object]) -> None:
        """In one step, so that the file is never seen to be missing."""
        spare = next(folder for folder in path.parents if folder.is_mount()) / "spare"
        spare.unlink(missing_ok=True)
        make(spare)
        spare.replace(path)

    def _change_open_files(self) -> Harm:
        """Bits flip all over the files that one machine is using, if another machine has them too."""

        def change_some() -> bool:
            machine = self._cluster.workers[next(turns) % len(self._cluster.workers)]
            root = self._cluster.files(machine)
            files = {str(path.relative_to(root)) for path in self._open_files(machine)}
            for file in (file for file in files if self._holders(file) > {machine}):
                with suppress(FileNotFoundError), (root / file).open("r+b") as opened:
                    data = bytearray(opened.read())
                    data[::97] = bytes(byte ^ 4 for byte in data[::97])
                    os.pwrite(opened.fileno(), data, 0)
                    self._damages.append(machine)
                    self._copies_before.pop(file, None)
            return bool(self._damages)

        turns = count(self._random.randrange(len(self._cluster.workers)))
        wait_for("a file that is open", change_some, RECOVER_WITHIN_S)
        yield
        self.lookout.wait_for_progress("with files that have changed")

    def _open_files(self, machine: str) -> Iterator[Path]:
        for process in self._cluster.processes(machine):
            with suppress(psutil.Error, OSError):
                paths = (Path(each.path) for each in process.open_files())
                yield from (path for path in paths if path.is_relative_to(self._cluster.files(machine)))

    # The store, and the operator.

    def _blank_store(self) -> Harm:
        """It knows none of their runs and tokens, so researchers are kept away from it."""
        cluster = self._cluster
        stores = [cluster.disk(name) / "store" for name in cluster.coordinators]
        tables = self._network.drop([namespaces.FIRST_CLIENT], cluster.coordinators)
        with during(self._switch_off(*cluster.hosts)):
            before = self._every_copy()
            for store in stores:
                store.rename(store.with_name("true store"))
        wait_for("the blank store to refuse a submission", self._is_refused, RECOVER_WITHIN_S)
        time.sleep(2 * cluster.config.grace_s)
        yield
        with during(self._switch_off(*cluster.hosts)):
            if deleted := sorted(before - self._every_copy()):
                cluster.record.add("trouble", what=f"a blank store deleted files, such as {deleted[0]}")
            for store in stores:
                shutil.rmtree(store)
                store.with_name("true store").rename(store)
        self._network.mend(tables)

    def _every_copy(self) -> set[tuple[str, str]]:
        return {(machine, file) for machine in self._cluster.hosts for file in self._files_on(machine)}

    def _is_refused(self) -> bool:
        cluster = self._cluster
        (circuit := cluster.folder / "circuit.qasm").write_bytes(NEW_JOB.source())
        command = [*BONDCHAIN, "submit", circuit, "--max-bond=4", f"--config={cluster.folder}/cluster.toml"]
        inside = namespaces.inside(cluster.coordinators[0])
        ended = subprocess.run([*inside, *command], capture_output=True, text=True, check=False)
        if not ended.returncode:
            cluster.record.add("trouble", what="a blank store took a submission beside full disks")
        return not ended.returncode or "another store" in ended.stderr

    def _revoke_and_undo(self, machines: list[str]) -> Harm:
        for machine in machines:
            self._declare(machine, "revoked")
        time.sleep(3 * self._cluster.config.grace_s)
        yield
        for machine in machines:
            self._declare(machine, "serving")

    def _extend(self, job: Job, end: str) -> Harm:
        """A finished ladder is extended. `end` is the event with which that is to come to nothing."""
        caller, job = self._extender, job._replace(tolerance=ANY_ERROR)
        key, run = self._finish(job, caller)
        before = settled("a result", lambda: caller.result(run))["body"]

        def has_ended() -> bool:
            call = caller.history(run)
            return call["code"] == 200 and any(event["event"] == end for event in call["body"])

        def strike() -> Harm:
            if end == "extension_failed":
                self._traps.arm("harmful gate", "crash", once=False)
            extended = job._replace(max_bond=1024, tolerance=1e-15)
            settled("an extension", lambda: caller.submit(key, extended, keep_state=True))
            yield
            if end == "extension_cancelled":
                settled("a cancellation", lambda: caller.cancel(run))
            wait_for(f"{end} in the history of {run}", has_ended, RECOVER_WITHIN_S)
            self._traps.remove("harmful gate")
            after = settled("a result", lambda: caller.result(run), RECOVER_WITHIN_S)["body"]
            state = _state(settled("a status", lambda: caller.status(run)))
            self._cluster.record.add("extension", run=run, job=job, before=before, after=after, state=state)

        return strike()


def _state(status: Line) -> str | None:
    return status["body"]["state"] if status["code"] == 200 else None
