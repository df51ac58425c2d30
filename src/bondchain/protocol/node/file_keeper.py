"""Looking after a machine's files. Its nodes share a folder, and the leader appoints one of them as keeper.

    scan     list the disk, to learn of files that nodes have written and of files that are gone
    fetch    a second copy of a shard, a repair, and a file that an attempt needs are all the same transfer
    delete   the folders and files that the leader calls dead. What is deleted or pruned goes to the trash
    trash    take back from there the jobs that the leader names, and erase what is too old or in the way
    mark     write the files that say whose folder this is
    drain    write the file DRAINED once the leader has seen to all the others, or remove it
    scrub    read every file now and then, so that rot is found while there is still another copy
    retry    read again the files that were set aside for a read error, which may have passed

A machine may hold a hundred thousand files. So an *inventory* tells the leader only what has changed, and a
new leader gets the whole list a page at a time. Only the scan, which is seldom, goes through all files.
"""

from collections import OrderedDict
from collections.abc import Collection
from itertools import chain, islice
from typing import NamedTuple

from bondchain.protocol.bounds import MOST_BYTES
from bondchain.protocol.files import (
    DAMAGED,
    DRAINED,
    FORMAT_TEXT,
    FORMATTED,
    FRESH,
    MARKS,
    PARALLEL_GUEST_TRANSFERS,
    PARALLEL_TRANSFERS,
    TRASH,
    UNREADABLE,
    WHOLE_NAME,
    FetchError,
    Listing,
    Transfer,
    folder_of,
    is_formatted,
    is_sound,
    is_vouched_for,
    run_of,
    size_of,
)
from bondchain.protocol.messages import Fetching, FileOrders, Inventory
from bondchain.protocol.names import job_number, job_of
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.fresh_mark import RENEW_EVERY_S, FreshMark
from bondchain.protocol.tasks import (
    CheckFiles,
    DeleteFolder,
    EndDrain,
    FetchFile,
    RecordDrain,
    ScanFiles,
    Scanned,
    TakeFromTrash,
    Task,
    TendTrash,
    WriteMark,
)
from bondchain.system.rate import MovingRate

RETRY_S = 0.5
# A source that failed is avoided for as long as it kept us waiting, up to this. By then the leader, which
# takes the sources in turns of a second, has offered another.
LONGEST_SOURCE_BACKOFF_S = 2.0
STALLED_AFTER_S, PROMPT_DISK_BYTES_PER_S = 1.5, 20e6  # For checking and syncing what has been fetched.
FETCH_RATE_WINDOW_S = 2.0
SCAN_EVERY_S = 1.0  # And a further second for each thousand files.
HUNG_AFTER_S = 60.0  # A scan may wait behind a checkpoint on a slow disk, but not for this long.
SLOW_SCAN_FACTOR = 4  # While the disk finishes other tasks it is only slow, and a scan gets this much longer.
SCRUB_EVERY_S = 30.0  # For each file, if the rate below allows.
RETRY_UNREADABLE_S = 5.0
RETRY_DRAINED_S = 2.0
TEND_TRASH_EVERY_S = 1.0
# A machine's list is not complete while it has a job to take back. So if that fails, it keeps quiet about its
# trash for this long, and the leader goes on without those files.
HIDE_TRASH_S = 30.0
SCRUB_BYTES_PER_S = 20e6
SCRUB_BATCH_FILES, SCRUB_BATCH_BYTES = 512, 8 * 2**20  # Most files are points, of a few hundred bytes.
MARK_AGAIN_S = 30.0  # A scan has usually found the mark long before. A second would do no harm.
PAGE_FILES = 1000  # In one inventory: 75 KB, which the leader takes in within a few milliseconds.
PAGE_EVERY_S = 0.1  # A new leader has people waiting for it, and they come before the files of old runs.
# An inventory of more files is *long*. Were it in every report, those of a busy node would queue at the
# leader, which would hear their echoes late, take the node for silent, and ask for the whole list again.
SHORT_INVENTORY_FILES, REPEAT_LONG_S = 64, 1.0


class _UnderWay(NamedTuple):
    key: str  # What it is about: "scan", "scrub", "retry", a file or a folder. No two under way share one.
    began_s: float
    rest_s: float  # After it has succeeded, until the next with its key.


def _source(transfer: Transfer) -> str:
    return f"{transfer.name} from {transfer.address}"


class FileKeeper:
    def __init__(self, node: NodeContext, file_orders: FileOrders) -> None:
        self._orders, self._node, self._clock = file_orders, node, node.clock
        self.is_dismissed = False  # Then it starts no tasks, or each that ends would start the next for ever.
        # What is on the disk.
        self._files = Listing()
        self._checked_s: OrderedDict[str, float] = OrderedDict()  # Of each file; the next to scrub is first.
        self._set_aside: set[str] = set()  # Those of them that could not be read.
        self._trashed = frozenset[str]()  # The jobs in the trash. In `_unheard`, each is `trash/JOB`.
        self._has_trash = self._hides_trash = False  # It has one even while that is hidden.
        self._drain_id = ""  # From the file DRAINED.
        self._fresh_mark = FreshMark()
        self._is_readable = False  # The last scan succeeded, so `_files` can be vouched for.
        self._is_current = False  # It began in this keeper epoch, so it saw all that other keepers did.
        self._changed_during_scan: set[str] = set()  # The scan under way may be wrong about these.
        self._scan_began_s = self._scan_overdue_s = 0.0
        # What the leader has been told.
        self._serial = 0  # Of the newest inventory.
        self._unheard: dict[str, int] = {}  # Files that came or went, and the first inventory to say so.
        self._just_read: set[str] = set()  # Those of them that it had asked to have read.
        self._summaries: dict[str, tuple[int, ...]] = {}  # Of those of them that it had asked about.
        self._long_on_its_way: tuple[int, float] | None = None  # Its serial, and when it was last sent.
        self._jobs_to_list: dict[str, list[str]] = {}  # With their runs. The last is listed first.
        # What may start next.
        self._under_way: dict[Task, _UnderWay] = {}
        self._not_before_s: dict[str, float] = {}  # By key. "page" and the sources that failed have one too.
        self._failed_fetches: set[str] = set()  # The files whose last fetch failed, while they are wanted.
        self._fetches_moved_s = 0.0  # When one last ended, or waited for its source.
        self._fetch_rates: dict[FetchFile, MovingRate] = {}  # Of those under way, but for mere reads.

    def follow(self, file_orders: FileOrders) -> None:
        is_appointed_anew = self.is_dismissed or file_orders.keeper_epoch != self._orders.keeper_epoch
        self._orders, self.is_dismissed = file_orders, False
        if is_appointed_anew:
            self._unheard, self._is_current, self._long_on_its_way = {}, False, None
            self._not_before_s.pop("hidden trash", None)  # A new leader must hear what is to be spared.
            if self._serial:
                self._list_in_pages(self._files.runs())
        else:
            seen = file_orders.inventory_seen
            self._unheard = {name: serial for name, serial in self._unheard.items() if serial > seen}
            if self._long_on_its_way and self._long_on_its_way[0] <= seen:
                self._long_on_its_way = None
                self._node.has_news |= seen < self._serial
        self._just_read &= self._unheard.keys()
        self._summaries = {name: each for name, each in self._summaries.items() if name in self._unheard}
        self._failed_fetches &= {transfer.name for transfer in file_orders.transfers}
        for task in self._fetch_rates:
            if task.transfer.name in file_orders.called_off:
                task.watch.stop()
        self._list_needed_jobs_next()
        self.work()

    def inventory(self) -> Inventory | None:
        """What has changed on the disk, if the leader has not heard it yet. Ask once for each report."""
        if self.is_dismissed or self._serial == self._orders.inventory_seen:
            return None
        if len(self._unheard) > SHORT_INVENTORY_FILES:
            if self._long_on_its_way and self._clock.now_s < self._long_on_its_way[1] + REPEAT_LONG_S:
                return None
            self._long_on_its_way = self._serial, self._clock.now_s
        files = [name for name in self._unheard if run_of(name) != TRASH]
        jobs = [name.partition("/")[2] for name in self._unheard if run_of(name) == TRASH]
        return Inventory(
            self._orders.keeper_epoch,
            self._serial,
            added=tuple(name for name in files if name in self._checked_s),
            removed=tuple(name for name in files if name not in self._checked_s),
            is_complete=self._is_current and not self._jobs_to_list,
            is_readable=self._is_readable,
            read=tuple(sorted(self._just_read)),
            fresh_mark=self._fresh_mark.name,
            drain_id=self._drain_id,
            summaries=dict(self._summaries),
            trashed={job: job in self._trashed for job in jobs},
            hides_trash=self._hides_trash,
        )

    @property
    def runs_that_lack_files(self) -> tuple[str, ...]:
        """Those with a file that is wanted here, and that could not be fetched at the last try."""
        return tuple(sorted(set(map(run_of, self._failed_fetches)))) if not self.is_dismissed else ()

    def fetches(self) -> tuple[Fetching, ...]:
        """Ask once for each report."""
        now_s, found = self._clock.now_s, []
        for task, rate in self._fetch_rates.items():
            name, address, received_bytes = task.transfer.name, task.transfer.address, task.watch.term_count
            rate.add(now_s, received_bytes)
            lacking_bytes = min(max(0, size_of(name) - received_bytes), MOST_BYTES) if address else 0
            elapsed_s = now_s - self._under_way[task].began_s
            found.append(Fetching(name, address or "", elapsed_s, received_bytes, lacking_bytes, rate.per_s))
        return tuple(found)

    def note_receiving(self) -> None:
        self._fetches_moved_s = self._clock.now_s

    @property
    def are_fetches_stalled(self) -> bool:
        """Do they all wait for this machine's disk? However slow a link is, it never makes this true."""
        fetches = [each for task, each in self._under_way.items() if isinstance(task, FetchFile)]
        if not fetches:
            return False
        still_s = self._clock.now_s - max(self._fetches_moved_s, min(each.began_s for each in fetches))
        size_bytes = sum(size_of(each.key) for each in fetches if WHOLE_NAME.fullmatch(each.key))
        return still_s > STALLED_AFTER_S + size_bytes / PROMPT_DISK_BYTES_PER_S

    def work(self) -> None:
        """Start whatever is due."""
        if self.is_dismissed:
            return
        now_s = self._clock.now_s
        self._not_before_s = {key: at_s for key, at_s in self._not_before_s.items() if at_s > now_s}
        if self._jobs_to_list and len(self._unheard) < PAGE_FILES and self._may("page"):
            self._list_next_page()
        if self._is_readable and not self._is_current:
            self._not_before_s.pop("scan", None)  # A new leader is waiting for it.
        if self._may("scan"):
            self._scan()
        elif "scan" in self._busy_keys() and now_s > self._scan_overdue_s:
            self._scan_overdue_s = now_s + SCAN_EVERY_S
            self._scan_failed(TimeoutError("the disk does not answer"))
        if not self._is_readable:
            return
        self._change_drained_file()
        if any(isinstance(task, RecordDrain) for task in self._under_way):
            return  # No copy may arrive meanwhile.
        for folder in self._orders.marks:
            if self._may(folder) and self._lacks_mark(folder):
                beside = self._orders.marks_beside if is_formatted([folder]) else ""
                has_rotted = folder == FORMATTED and is_vouched_for(self._files.of_run(MARKS))
                self._start(WriteMark(folder, beside, FORMAT_TEXT * has_rotted), folder, MARK_AGAIN_S)
        self._renew_fresh_mark()
        for folder in self._orders.dead_folders:
            if self._has_room_for(folder):
                pruner = self._orders.pruner if folder in self._orders.pruned else ""
                to_trash = bool(pruner) or folder in self._orders.to_trash
                self._start(DeleteFolder(folder, to_trash, pruner), folder, RETRY_S)
        self._see_to_trash()
        for transfer in self._orders.transfers:
            is_here = transfer.name in self._files
            is_due = not is_here or self._is_doubted(transfer)
            if is_due and self._has_room_for(transfer.name, is_here) and self._may_use_source(transfer):
                self._fetch(transfer)
        if self._may("scrub"):
            self._scrub()
        if self._set_aside and self._may("retry"):
            self._start(CheckFiles(sorted(self._set_aside)), "retry", RETRY_UNREADABLE_S)

    def finish(self, task: Task, result: object) -> None:
        key, began_s, rest_s = self._under_way.pop(task)
        now_s, has_failed = self._clock.now_s, isinstance(result, Exception)
        if not has_failed:  # The disk does answer, so a scan that is under way gets more time.
            latest_s = self._scan_began_s + SLOW_SCAN_FACTOR * HUNG_AFTER_S
            self._scan_overdue_s = max(self._scan_overdue_s, min(now_s + HUNG_AFTER_S, latest_s))
        if isinstance(task, FetchFile):
            self._fetches_moved_s = now_s
            self._fetch_rates.pop(task, None)
        match task, result:
            case ScanFiles(keeper_epoch=keeper_epoch), Scanned() as scanned:
                self._take_scan(scanned, keeper_epoch)
                self._node.is_disk_nearly_full = scanned.is_nearly_full and not self.is_dismissed
                self._node.free_disk_bytes = scanned.free_bytes
            case ScanFiles(), Exception() as error:
                self._scan_failed(error)
            case TendTrash(), int() | None as spare_bytes:
                self._node.spare_disk_bytes = spare_bytes
            case TakeFromTrash(), _:
                self._not_before_s.pop("scan", None)
                if isinstance(result, Exception):
                    self._not_before_s["hidden trash"] = now_s + HIDE_TRASH_S
                    self._node.note_disk_error(result)
            case RecordDrain() | EndDrain(), str() as drain_id:
                self._take_drain_id(drain_id)
            case CheckFiles(), Exception():  # Damaged files are gone, which the leader should soon hear.
                self._scan_by(began_s + SCAN_EVERY_S)
            case FetchFile(), FetchError() if task.watch.is_stopped:
                pass
            case FetchFile(transfer), FetchError():
                self._failed_fetches.add(transfer.name)
                if transfer.must_read:  # Likewise.
                    self._scan_by(began_s + SCAN_EVERY_S)
                self._not_before_s[_source(transfer)] = now_s + min(now_s - began_s, LONGEST_SOURCE_BACKOFF_S)
            case _, Exception() as error:
                self._node.note_disk_error(error)
            case FetchFile(transfer), _:
                self._failed_fetches.discard(transfer.name)
                self._add(transfer.name)
                if transfer.name + UNREADABLE in self._set_aside:  # It has been replaced, and can go now.
                    self._not_before_s.pop("retry", None)
                if transfer.must_read:
                    self._just_read.add(transfer.name)
                if isinstance(result, tuple):
                    self._summaries[transfer.name] = result
            case WriteMark(), str() as name if key == FRESH:
                self._fresh_mark.note_write(name)
                self._not_before_s.pop("scan", None)
            case WriteMark(), _:  # The scan also finds the marks of any machine that shares the folder.
                self._not_before_s.pop("scan", None)
            case DeleteFolder(folder, to_trash), _:
                self._has_trash |= to_trash
                for name in sorted(self._files.of_run(run_of(folder))):
                    if name == folder or name.startswith(folder + "/"):
                        self._remove(name)
                self._announce()
        self._not_before_s[key] = now_s + (RETRY_S if has_failed and key != "retry" else rest_s)
        self.work()

    def _see_to_trash(self) -> None:
        """The two tasks never overlap, so that this machine does not erase what it is taking back."""
        if not (self._has_trash and self._may(TRASH)):
            return
        wanted = self._trashed.intersection(self._orders.from_trash)
        if wanted:
            self._start(TakeFromTrash(wanted), TRASH, RETRY_S)
        else:
            self._start(TendTrash(), TRASH, TEND_TRASH_EVERY_S)

    def _take_trash(self, jobs: frozenset[str]) -> tuple[list[str], list[str]]:
        """Returns the names for `_unheard` of the jobs that have come, and of those that have gone."""
        self._has_trash, before = bool(jobs), self._trashed
        self._hides_trash = not self._may("hidden trash")
        self._trashed = frozenset() if self._hides_trash else jobs
        if not jobs:
            self._node.spare_disk_bytes = None
        if before is self._trashed:
            return [], []
        come, gone = sorted(self._trashed - before), sorted(before - self._trashed)
        return [f"{TRASH}/{job}" for job in come], [f"{TRASH}/{job}" for job in gone]

    def _fetch(self, transfer: Transfer) -> None:
        task = FetchFile(transfer, is_listed=transfer.name in self._files)
        self._start(task, transfer.name, 0.0)
        if not task.is_listed and WHOLE_NAME.fullmatch(transfer.name):
            self._fetch_rates[task] = MovingRate(FETCH_RATE_WINDOW_S)
            self._fetch_rates[task].add(self._clock.now_s, 0)

    def _renew_fresh_mark(self) -> None:
        mark, orders = self._fresh_mark, self._orders
        if not mark.is_settled(orders.inventory_seen) or FRESH in self._busy_keys():
            return
        if mark.name and (earlier := mark.earlier_ones(self._files.of_run(MARKS))):
            if self._may("earlier mark"):
                self._start(DeleteFolder(earlier[0]), "earlier mark", 0.0)
        elif orders.fresh_mark_folder and self._may(FRESH):
            self._start(WriteMark(orders.fresh_mark_folder), FRESH, RENEW_EVERY_S)

    def _change_drained_file(self) -> None:
        """This takes the place of a scan, so no scan can miss the change and yet be heard of after it."""
        orders, busy = self._orders, self._busy_keys()
        if not (orders.drain_to_record or orders.drain_to_end) or "scan" in busy or not self._may(DRAINED):
            return
        # The leader's word covers only the files that it has heard of.
        has_told_all = self._is_current and not any(
            job_number(run_of(name)) for name in [*self._unheard, *busy]
        )
        has_told_all &= not any(isinstance(task, TakeFromTrash) for task in self._under_way)
        if orders.drain_to_record and has_told_all and not self._drain_id:
            task: Task = RecordDrain(orders.drain_to_record, frozenset(self._checked_s))
        elif orders.drain_to_end and orders.drain_to_end == self._drain_id:
            task = EndDrain(orders.drain_to_end)
        else:
            return
        self._not_before_s[DRAINED] = self._clock.now_s + RETRY_DRAINED_S
        self._start_scan(task, 0.0)

    def _take_drain_id(self, drain_id: str) -> None:
        if drain_id != self._drain_id:
            self._drain_id = drain_id
            self._announce()

    def _is_doubted(self, transfer: Transfer) -> bool:
        """The leader wants the file read, and has heard all that we have said of it."""
        return bool(transfer.must_read) and transfer.name not in self._unheard

    def _lacks_mark(self, folder: str) -> bool:
        """The order for it stands until a leader hears of the mark, and there may be no leader for days."""
        return not any(folder_of(name) == folder and is_sound(name) for name in self._files.of_run(MARKS))

    def _busy_keys(self) -> set[str]:
        return {each.key for each in self._under_way.values()}

    def _may(self, key: str) -> bool:
        return key not in self._not_before_s and key not in self._busy_keys()

    def _may_use_source(self, transfer: Transfer) -> bool:
        guest_count = sum(
            isinstance(task, FetchFile) and task.transfer.is_from_guest for task in self._under_way
        )
        is_one_too_many = transfer.is_from_guest and guest_count >= PARALLEL_GUEST_TRANSFERS
        return not is_one_too_many and self._may(_source(transfer))

    def _has_room_for(self, key: str, is_read: bool = False) -> bool:
        """The chores take no room, or on a slow disk they would hold up half of the copies.

        A mere read has one more place, so that it never waits for fetches on a slow link.
        """
        taken_count = len(self._busy_keys() - {"scan", "scrub", "retry", TRASH})
        return taken_count < PARALLEL_TRANSFERS + is_read and self._may(key)

    def _start(self, task: Task, key: str, rest_s: float) -> None:
        self._under_way[task] = _UnderWay(key, self._clock.now_s, rest_s)
        self._node.effects.append(task)

    def _announce(self) -> None:
        """Issue a new inventory."""
        self._serial += 1
        self._node.has_news = True

    def _list_in_pages(self, runs: Collection[str]) -> None:
        """The marks come first, then the newest job, and last the jobs that are only in the trash."""
        self._jobs_to_list = {job: [] for job in sorted(self._trashed.difference(map(job_of, runs)))}
        for run in sorted(runs, key=lambda run: (run == MARKS, job_number(run), run)):
            self._jobs_to_list.setdefault(job_of(run), []).append(run)
        self._list_next_page()

    def _list_needed_jobs_next(self) -> None:
        """An order to fetch a file that is already here shows that somebody waits for that job's page."""
        for transfer in self._orders.transfers:
            job = job_of(run_of(transfer.name))
            if job in self._jobs_to_list and transfer.name in self._files:
                self._jobs_to_list[job] = self._jobs_to_list.pop(job)

    def _list_next_page(self) -> None:
        """A page holds whole jobs, since their runs share the inputs of the first."""
        while self._jobs_to_list and len(self._unheard) < PAGE_FILES:
            job, runs = self._jobs_to_list.popitem()
            names = sorted(name for run in runs for name in self._files.of_run(run))
            names += [f"{TRASH}/{job}"] * (job in self._trashed)
            self._unheard |= dict.fromkeys(names, self._serial + 1)
        self._not_before_s["page"] = self._clock.now_s + PAGE_EVERY_S
        self._announce()

    def _note_checked(self, name: str) -> None:
        self._checked_s[name] = self._clock.now_s
        self._checked_s.move_to_end(name)

    def _add(self, name: str) -> None:
        self._files.add(name)
        self._note_checked(name)
        self._note_change(name)
        self._announce()

    def _remove(self, name: str) -> None:
        self._files.discard(name)
        self._checked_s.pop(name, None)
        self._set_aside.discard(name)
        self._note_change(name)

    def _note_change(self, name: str) -> None:
        self._changed_during_scan.add(name)
        self._unheard[name] = self._serial + 1

    def _scan_by(self, latest_s: float) -> None:
        self._not_before_s["scan"] = min(self._not_before_s.get("scan", 0.0), latest_s)

    def _scan(self) -> None:
        known, self._changed_during_scan = frozenset(self._checked_s), set()
        self._fresh_mark.note_scan_start()
        orders = self._orders
        task = ScanFiles(known, orders.keeper_epoch)
        self._start_scan(task, SCAN_EVERY_S + len(known) / 1000)

    def _start_scan(self, task: Task, rest_s: float) -> None:
        """Of a scan, or of a task that takes its place. The disk counts as hung if it is overdue."""
        self._scan_began_s = self._clock.now_s
        self._scan_overdue_s = self._clock.now_s + HUNG_AFTER_S + self._orders.scan_allowance_s
        self._start(task, "scan", rest_s)

    def _take_scan(self, scanned: Scanned, keeper_epoch: tuple[int, int]) -> None:
        new = [name for name in scanned.new if name not in self._changed_during_scan]
        gone = [name for name in scanned.gone if name not in self._changed_during_scan]
        was_vouched_for = self._is_readable and self._is_current
        self._is_readable, self._is_current = True, keeper_epoch == self._orders.keeper_epoch
        self._take_drain_id(scanned.drain_id)
        for name in gone:
            self._remove(name)
        for name in (name for name in new if name.endswith(UNREADABLE)):
            self._set_aside.add(name)
            self._node.note_disk_error(OSError(f"{name.removesuffix(UNREADABLE)} cannot be read"))
        if scanned.first_listing and not self._changed_during_scan:
            self._files = scanned.first_listing
            self._checked_s = OrderedDict.fromkeys(new, -SCRUB_EVERY_S)
        else:
            for name in new:
                self._files.add(name)
                self._checked_s[name] = -SCRUB_EVERY_S  # It has never been checked, so it is next.
                self._checked_s.move_to_end(name, last=False)
        has_new_mark = self._fresh_mark.note_scan_end(self._serial + 1)
        trashed, untrashed = self._take_trash(scanned.trashed_jobs)
        self._unheard |= dict.fromkeys(untrashed, self._serial + 1)
        new, gone = new + trashed, gone + untrashed
        if len(new) > PAGE_FILES:
            unlisted = chain(map(run_of, new), *self._jobs_to_list.values())
            self._list_in_pages(self._files.runs() if scanned.first_listing else set(unlisted) - {TRASH})
        elif new or gone or has_new_mark or not was_vouched_for:
            self._unheard |= dict.fromkeys(new, self._serial + 1)
            self._announce()

    def _scan_failed(self, error: Exception) -> None:
        """What we last saw must not go on counting as a copy."""
        is_first_scan = not self._serial
        if self._is_readable or is_first_scan:
            self._is_readable = False
            self._announce()
        self._node.note_disk_error(error)

    def _scrub(self) -> None:
        """Read the files that have gone unchecked for longest. A damaged one vanishes, and is repaired."""
        now_s, batch, size_bytes = self._clock.now_s, [], 0
        for name, checked_s in list(islice(self._checked_s.items(), SCRUB_BATCH_FILES)):
            if now_s - checked_s < SCRUB_EVERY_S or size_bytes >= SCRUB_BATCH_BYTES:
                break
            self._note_checked(name)
            if is_sound(name) or name.endswith(DAMAGED):  # Wrong bytes, too, may not last.
                batch.append(name)
                size_bytes += size_of(name)
        if batch:
            # Rest long enough that neither the reading nor the bookkeeping takes much of the machine.
            rest_s = 0.02 + len(self._checked_s) / 10_000 + size_bytes / SCRUB_BYTES_PER_S
            self._start(CheckFiles(batch), "scrub", rest_s)
        else:
            self._not_before_s["scrub"] = now_s + SCAN_EVERY_S
