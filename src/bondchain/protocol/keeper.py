"""Looking after a machine's files: say what is there, fetch what is wanted, delete what is dead, find rot.

Nodes on one machine share a folder, and the leader appoints one of them as its keeper. A checkpoint's second
copy, a repair, and bringing files to where an attempt needs them are all the same thing: a want.

A machine may hold a hundred thousand files, so the leader is told only what has changed, and a keeper that a
new leader appoints again goes on from what it knows. Only the scan, which is seldom, goes through them all.
"""

from collections import OrderedDict
from itertools import islice
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

from bondchain.protocol.effects import Host, Job
from bondchain.protocol.files import Files, Want, run_of, size_of
from bondchain.protocol.listing import Listing
from bondchain.protocol.messages import Chores, Inventory

PARALLEL_CHORES = 4
RETRY_S = 0.5
# A source that failed is shunned for as long as it kept us waiting, up to this. By then the leader, which
# takes the sources in turns of a second, has offered another.
LONGEST_SHUN_S = 2.0
SCAN_EVERY_S = 1.0  # And a further second for each thousand files.
HUNG_AFTER_S = 60.0  # A scan may wait behind a checkpoint on a slow disk, but not for this long.
SLOW_SCAN_FACTOR = 4  # While the disk finishes other jobs it is only slow, and a scan gets this much longer.
SCRUB_EVERY_S = 30.0  # For each file, if the rate below allows.
SCRUB_BYTES_PER_S = 20e6
SCRUB_BATCH_FILES, SCRUB_BATCH_BYTES = 512, 8 * 2**20  # Most files are points, of a few hundred bytes.
PAGE_FILES = 1000  # In one inventory: 75 KB, which the leader takes in within a few milliseconds.
PAGE_EVERY_S = 0.1  # A new leader has people waiting for it, and they come before the files of old runs.
PARTIAL = ".part"


class FetchError(OSError):
    """The other machine did not deliver. It says nothing about this machine's disk."""


class _Changes(NamedTuple):
    """What a scan found."""

    new: list[str]
    gone: list[str]
    first_listing: Listing | None  # Built on the scan's thread, or the node would fall silent over it.


def _source(want: Want) -> str:
    return f"{want.name} from {want.address}"


class Keeper:
    def __init__(self, chores: Chores, host: Host) -> None:
        self.chores, self._host, self._clock = chores, host, host.clock
        self._files = Listing()
        self._checked_s: OrderedDict[str, float] = OrderedDict()  # Of each file; the next to scrub is first.
        self._serial = 0
        self._unheard: dict[str, int] = {}  # Files that came or went, and the first inventory to say so.
        self._runs_to_list: list[str] = []  # The newest is last, and is listed first.
        self._is_readable = False  # The last scan succeeded, so `_files` can be vouched for.
        self._is_current = False  # It began under this appointment, so it saw all that other keepers did.
        self._scan_began_s = self._scan_overdue_s = 0.0
        self._under_way: set[str] = set()
        self._not_before_s: dict[str, float] = {}
        self._changed: set[str] = set()  # Since the scan under way began, so it may be wrong about them.
        self._is_dismissed = False

    def dismiss(self) -> None:
        """Start no more jobs. Otherwise each job that is still under way would start the next, for ever."""
        self._is_dismissed = True

    def follow(self, chores: Chores) -> None:
        is_appointed_anew = self._is_dismissed or chores.appointment != self.chores.appointment
        self.chores, self._is_dismissed = chores, False
        if is_appointed_anew:
            self._unheard, self._is_current = {}, False
            if self._serial:
                self._list_afresh()
        else:
            self._unheard = {name: n for name, n in self._unheard.items() if n > chores.inventory_seen}
        self.work()

    def inventory(self) -> Inventory | None:
        """What has changed on the disk, if the leader has not heard it yet."""
        if self._is_dismissed or self._serial == self.chores.inventory_seen:
            return None
        return Inventory(
            self.chores.appointment,
            self._serial,
            added=tuple(name for name in self._unheard if name in self._checked_s),
            removed=tuple(name for name in self._unheard if name not in self._checked_s),
            is_complete=self._is_current and not self._runs_to_list,
            is_readable=self._is_readable,
        )

    def work(self) -> None:
        if self._is_dismissed:
            return
        now_s = self._clock.now_s
        self._not_before_s = {key: at_s for key, at_s in self._not_before_s.items() if at_s > now_s}
        if self._runs_to_list and len(self._unheard) < PAGE_FILES and self._may("page"):
            self._list_next_page()
        if self._is_readable and not self._is_current:
            self._not_before_s.pop("scan", None)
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
            if want.name not in self._files and self._has_room_for(want.name) and self._may(_source(want)):
                self._obtain(want)
        if self._may("scrub"):
            self._scrub()

    def _may(self, key: str) -> bool:
        return key not in self._under_way and key not in self._not_before_s

    def _has_room_for(self, key: str) -> bool:
        """The scan and the scrub take no room, or on a slow disk they would hold up half of the copies."""
        return self._may(key) and len(self._under_way - {"scan", "scrub"}) < PARALLEL_CHORES

    def _do(self, key: str, job: Job, rest_s: float) -> None:
        def finish(pause_s: float) -> None:
            self._under_way.discard(key)
            self._not_before_s[key] = self._clock.now_s + pause_s
            self.work()

        def done(result: object) -> None:
            latest_s = self._scan_began_s + SLOW_SCAN_FACTOR * HUNG_AFTER_S
            extended_s = min(self._clock.now_s + HUNG_AFTER_S, latest_s)
            self._scan_overdue_s = max(self._scan_overdue_s, extended_s)
            job.done(result)
            finish(rest_s)

        def failed(error: Exception) -> None:
            job.failed(error)
            finish(RETRY_S)

        self._under_way.add(key)
        self._host.emit(Job(job.label, job.work, done, failed))

    def _announce(self) -> None:
        """Issue a new inventory."""
        self._serial += 1
        self._host.on_news()

    def _list_afresh(self) -> None:
        self._runs_to_list = sorted(self._files.runs(), key=lambda run: (len(run), run))
        self._list_next_page()

    def _list_next_page(self) -> None:
        while self._runs_to_list and len(self._unheard) < PAGE_FILES:
            names = sorted(self._files.of_run(self._runs_to_list.pop()))
            self._unheard |= dict.fromkeys(names, self._serial + 1)
        self._not_before_s["page"] = self._clock.now_s + PAGE_EVERY_S
        self._announce()

    def _add(self, name: str, checked_s: float | None) -> None:
        """A file that has never been checked is the next to be scrubbed."""
        self._files.add(name)
        self._checked_s[name] = -SCRUB_EVERY_S if checked_s is None else checked_s
        self._checked_s.move_to_end(name, last=checked_s is not None)

    def _remove(self, name: str) -> None:
        self._files.discard(name)
        self._checked_s.pop(name, None)
        self._note_change(name)

    def _note_change(self, name: str) -> None:
        self._changed.add(name)
        self._unheard[name] = self._serial + 1

    def _scan(self) -> None:
        known, appointment, self._changed = frozenset(self._checked_s), self.chores.appointment, set()
        self._scan_began_s = self._clock.now_s
        self._scan_overdue_s = self._clock.now_s + HUNG_AFTER_S + self.chores.scan_allowance_s

        def scan(files: Files) -> _Changes:
            """Each keeper shuffles new files, or frequent restarts would leave the last ones unscrubbed."""
            found, salt = files.scan(known), str(appointment)
            new = sorted(found - known, key=lambda name: xxh3_64_intdigest((salt + name).encode()))
            return _Changes(new, sorted(known - found), None if known else Listing(new))

        def done(changes: _Changes) -> None:
            new, gone = ([name for name in names if name not in self._changed] for names in changes[:2])
            was_vouched_for = self._is_readable and self._is_current
            self._is_readable, self._is_current = True, appointment == self.chores.appointment
            for name in gone:
                self._remove(name)
            if changes.first_listing and not self._changed:
                self._files, self._checked_s = (
                    changes.first_listing,
                    OrderedDict.fromkeys(new, -SCRUB_EVERY_S),
                )
            else:
                for name in new:
                    self._add(name, None)
            if len(new) > PAGE_FILES:
                self._list_afresh()
            elif new or gone or not was_vouched_for:
                self._unheard |= dict.fromkeys(new, self._serial + 1)
                self._announce()

        self._do("scan", Job("scan", scan, done, self._scan_failed), SCAN_EVERY_S + len(known) / 1000)

    def _scan_failed(self, error: Exception) -> None:
        """What we last saw must not go on counting as a copy."""
        if self._is_readable or not self._serial:
            self._is_readable = False
            self._announce()
        self._host.on_disk_error(error)

    def _obtain(self, want: Want) -> None:
        began_s = self._clock.now_s

        def done(_: None) -> None:
            self._add(want.name, self._clock.now_s)
            self._note_change(want.name)
            self._announce()

        def failed(error: Exception) -> None:
            if isinstance(error, FetchError):
                now_s = self._clock.now_s
                self._not_before_s[_source(want)] = now_s + min(now_s - began_s, LONGEST_SHUN_S)
            else:
                self._host.on_disk_error(error)

        self._do(want.name, Job("obtain", lambda files: files.obtain(want), done, failed), 0.0)

    def _delete(self, folder: str) -> None:
        def done(_: None) -> None:
            for name in sorted(self._files.of_run(run_of(folder))):
                if name.startswith(folder + "/"):
                    self._remove(name)
            self._announce()

        self._do(
            folder, Job("delete", lambda files: files.delete(folder), done, self._host.on_disk_error), RETRY_S
        )

    def _scrub(self) -> None:
        """Read the files that have gone unchecked for longest. A damaged one vanishes, and is repaired."""
        now_s, batch, size_bytes = self._clock.now_s, [], 0
        for name, checked_s in list(islice(self._checked_s.items(), SCRUB_BATCH_FILES)):
            if now_s - checked_s < SCRUB_EVERY_S or size_bytes >= SCRUB_BATCH_BYTES:
                break
            self._checked_s[name] = now_s
            self._checked_s.move_to_end(name)
            if not name.endswith(PARTIAL):
                batch.append(name)
                size_bytes += size_of(name)
        if not batch:
            self._not_before_s["scrub"] = now_s + SCAN_EVERY_S
            return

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

        def scan_soon(_: Exception) -> None:
            self._not_before_s["scan"] = min(self._not_before_s.get("scan", 0.0), now_s + SCAN_EVERY_S)

        job = Job("scrub", check, lambda _: None, scan_soon)
        self._do("scrub", job, 0.02 + len(self._checked_s) / 10_000 + size_bytes / SCRUB_BYTES_PER_S)
