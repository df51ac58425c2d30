"""Looking after a machine's files: say what is there, fetch what is wanted, delete what is dead, find rot.

Nodes on one machine share a folder, and the leader appoints one of them as its keeper. A checkpoint's second
copy, a repair, and bringing files to where an attempt needs them are all the same thing: a want.
"""

from xxhash import xxh3_64_intdigest

from bondchain.protocol.effects import Host, Job
from bondchain.protocol.files import Files, Want, size_of
from bondchain.protocol.messages import Chores, Inventory

PARALLEL_CHORES = 4
RETRY_S = 0.5
SCAN_EVERY_S = 1.0  # And a further second for each thousand files.
HUNG_AFTER_S = 60.0  # A scan may wait behind a checkpoint on a slow disk, but not for this long.
SCRUB_EVERY_S = 30.0  # For each file, if the rate below allows.
SCRUB_BYTES_PER_S = 20e6
SCRUB_BATCH_FILES, SCRUB_BATCH_BYTES = 512, 8 * 2**20  # Most files are points, of a few hundred bytes.
PARTIAL = ".part"


class FetchError(OSError):
    """The other machine did not deliver. It says nothing about this machine's disk."""


class Keeper:
    def __init__(self, chores: Chores, host: Host) -> None:
        self.chores, self._host, self._clock = chores, host, host.clock
        self._files: frozenset[str] = frozenset()
        self._serial = 0
        self._is_readable = False  # The last scan succeeded, so `_files` can be vouched for.
        self._scan_overdue_s = 0.0
        self._under_way: set[str] = set()
        self._not_before_s: dict[str, float] = {}
        self._obtained: set[str] = set()  # Since the scan under way began, so it may not list them.
        self._checked_s: dict[str, float] = {}
        self._is_dismissed = False

    def dismiss(self) -> None:
        """Start no more jobs. Otherwise each job that is still under way would start the next, for ever."""
        self._is_dismissed = True

    def inventory(self) -> Inventory | None:
        """What is on the disk, if the leader has not heard it yet."""
        if self._serial == self.chores.inventory_seen:
            return None
        return Inventory(self.chores.appointment, self._serial, self._files if self._is_readable else None)

    def work(self) -> None:
        if self._is_dismissed:
            return
        now_s = self._clock.now_s
        self._not_before_s = {key: at_s for key, at_s in self._not_before_s.items() if at_s > now_s}
        if self._may("scan"):
            self._scan()
        elif "scan" in self._under_way and now_s > self._scan_overdue_s:
            self._scan_overdue_s = now_s + SCAN_EVERY_S
            self._scan_failed(TimeoutError("the disk does not answer"))
        if not self._is_readable:
            return
        for folder in self.chores.dead_folders:
            if self._has_room_for(folder):
                self._delete(folder)
        for want in self.chores.wants:
            if want.name not in self._files and self._has_room_for(want.name):
                self._obtain(want)
        if self._may("scrub"):
            self._scrub()

    def _may(self, key: str) -> bool:
        return key not in self._under_way and key not in self._not_before_s

    def _has_room_for(self, key: str) -> bool:
        return self._may(key) and len(self._under_way) < PARALLEL_CHORES

    def _do(self, key: str, job: Job, rest_s: float) -> None:
        def finish(pause_s: float) -> None:
            self._under_way.discard(key)
            self._not_before_s[key] = self._clock.now_s + pause_s
            self.work()

        def done(result: object) -> None:
            job.done(result)
            finish(rest_s)

        def failed(error: Exception) -> None:
            job.failed(error)
            finish(RETRY_S)

        self._under_way.add(key)
        self._host.emit(Job(job.label, job.work, done, failed))

    def _know(self, files: frozenset[str], is_readable: bool) -> None:
        if (files, is_readable) != (self._files, self._is_readable) or not self._serial:
            self._files, self._is_readable, self._serial = files, is_readable, self._serial + 1
            self._host.on_news()

    def _scan(self) -> None:
        known, self._obtained = self._files, set()
        self._scan_overdue_s = self._clock.now_s + HUNG_AFTER_S

        def done(found: set[str]) -> None:
            self._know(frozenset(found | self._obtained), True)
            self._checked_s = {name: at_s for name, at_s in self._checked_s.items() if name in self._files}

        job = Job("scan", lambda files: files.scan(known), done, self._scan_failed)
        self._do("scan", job, SCAN_EVERY_S + len(known) / 1000)

    def _scan_failed(self, error: Exception) -> None:
        """What we last saw must not go on counting as a copy."""
        self._know(self._files, False)
        self._host.on_disk_error(error)

    def _obtain(self, want: Want) -> None:
        def done(_: None) -> None:
            self._obtained.add(want.name)
            self._checked_s[want.name] = self._clock.now_s
            self._know(self._files | {want.name}, self._is_readable)

        def failed(error: Exception) -> None:
            if not isinstance(error, FetchError):
                self._host.on_disk_error(error)

        self._do(want.name, Job("obtain", lambda files: files.obtain(want), done, failed), 0.0)

    def _delete(self, folder: str) -> None:
        def done(_: None) -> None:
            left = frozenset(name for name in self._files if not name.startswith(folder + "/"))
            self._know(left, self._is_readable)

        self._do(
            folder, Job("delete", lambda files: files.delete(folder), done, self._host.on_disk_error), RETRY_S
        )

    def _scrub(self) -> None:
        """Read the files that have gone unchecked for longest. A damaged one vanishes, and is then repaired.

        Each appointment has its own order, or frequent changes of leader would leave the last ones unread.
        """
        now_s, never_s, salt = self._clock.now_s, -SCRUB_EVERY_S, str(self.chores.appointment)
        due = sorted(
            (checked_s, xxh3_64_intdigest((salt + name).encode()), name)
            for name in self._files
            if now_s - (checked_s := self._checked_s.get(name, never_s)) >= SCRUB_EVERY_S
            and not name.endswith(PARTIAL)
        )
        if not due:
            self._not_before_s["scrub"] = now_s + SCAN_EVERY_S
            return
        batch, size_bytes = [], 0
        for *_, name in due[:SCRUB_BATCH_FILES]:
            if size_bytes < SCRUB_BATCH_BYTES:
                batch.append(name)
                self._checked_s[name], size_bytes = now_s, size_bytes + size_of(name)

        def check(files: Files) -> None:
            errors = []
            for name in batch:
                try:
                    files.open(name).close()
                except FileNotFoundError:
                    pass  # Uploads come and go. The next scan will tell.
                except OSError as error:
                    errors.append(str(error))
            if errors:
                raise OSError("; ".join(errors))  # For the log.

        job = Job("scrub", check, lambda _: None, lambda _: None)
        self._do("scrub", job, 0.02 + len(self._files) / 10_000 + size_bytes / SCRUB_BYTES_PER_S)
