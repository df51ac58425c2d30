"""One node's decisions: which orders to follow, which run gets a free thread, and what to report.

A node remembers nothing across a restart: it comes back as a new incarnation, which no plan names.
"""

import math
from collections.abc import Callable, Sequence

from bondchain.errors import OutOfMemory
from bondchain.protocol.bounds import MOST_BYTES
from bondchain.protocol.effects import LogBug, NodeEffect, Quit, Send, Tick
from bondchain.protocol.failures import Death
from bondchain.protocol.files import CheckpointName, folder_of, run_of
from bondchain.protocol.messages import (
    Assignment,
    Envelope,
    Identity,
    Message,
    Orders,
    Ping,
    Report,
    RunReport,
    check_own,
)
from bondchain.protocol.node.batches import BatchShare
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.file_keeper import FileKeeper
from bondchain.protocol.node.held_files import HeldFiles
from bondchain.protocol.node.share import RunShare
from bondchain.protocol.node.under_way import REPORT_AFTER_S, TasksUnderWay
from bondchain.protocol.tasks import (
    Advanced,
    ComputeTask,
    HoldWork,
    LoadSites,
    RunStep,
    StepTaken,
    Task,
    TaskDone,
    WriteShard,
    WriteWork,
)
from bondchain.protocol.timings import CoreShare, Stopwatch

LINGER_S = 1.0  # A node that leaves waits this long for work that was already on its way.
ABANDONED_AFTER_S = 10.0  # If no coordinator has been heard for so long, nobody will relieve the node.
LONGEST_NOTICE_S = 1e6  # That a report tells of.
TELL_ALL_EVERY_S = 0.5  # Every coordinator hears this often, so any of them can take over at once.
HOLD_EARLY_S = 5.0  # A packet that comes before its plan waits this long. Later, its link sends it again.
UNEXPLAINED_BELOW_SHARE = 1 / 4  # Of a node's memory. If its runs count less, they do not explain a shortage.
SLIGHT_BYTES = 96 * 2**20  # A node always leaves more than this free: see system/memory.py.


class Node:
    def __init__(
        self, identity: Identity, coordinators: Sequence[str], last_death: Death | None = None
    ) -> None:
        self.identity, self._coordinators, self._last_death = identity, coordinators, last_death
        self._context = NodeContext(identity.name, identity.threads, memory_bytes=identity.memory_bytes)
        self._clock, self._context.used_bytes = self._context.clock, self._used_bytes
        # The newest orders. Until the first come, these stand in, and no leader is known.
        self.orders = Orders((0, 0), identity.name, "", TELL_ALL_EVERY_S, (), None)
        self.run_shares: dict[str, RunShare] = {}
        self._keeper: FileKeeper | None = None
        self.held_files = HeldFiles(self._context)
        self._early: list[tuple[float, Envelope]] = []  # With the time at which each arrived.
        self._tasks = TasksUnderWay(self._clock)  # All but the file keeper's.
        self._running = self._context.running  # Those of them that have a thread.
        self._turn = 0  # Counts the threads that were handed out.
        self._leaving_since_s: float | None = None
        self._notice_left_s: float | None = None
        self._coordinator_heard_s = -math.inf
        # The rest is for reports.
        self._pings: dict[str, int] = {}
        self._stopwatch, self._core_share = Stopwatch(), CoreShare()
        self._last_tick = Tick(0.0, memory_bytes=identity.memory_bytes)
        self._report_serial = 0
        self._told_leader_s = self._told_all_s = -TELL_ALL_EVERY_S
        self._lent_s = 0.0

    def handle(self, event: Message | TaskDone | Tick) -> list[NodeEffect]:
        match event:
            case TaskDone():
                self._finish(event)
            case Envelope():
                self._open(event, self._clock.now_s)
            case Orders() if event.receiver == self.identity.name:
                self._follow(event)
            case Ping():
                self._pings[event.sender], self._coordinator_heard_s = event.serial, self._clock.now_s
            case Tick():
                self._tick(event)
        for share in self.run_shares.values():
            if share.sites:
                self._guarded(share, share.sites.work)
        self._start_compute_tasks()
        effects, self._context.effects = self._context.effects, []
        for effect in effects:
            if isinstance(effect, Task) and effect.run:
                self._tasks.add(effect, self.run_shares[effect.run])
                effect.is_slight = len(self.run_shares) > 1 and self._is_slight(effect)
        if self.orders.saves_elsewhere:
            effects = self._without_the_disk(effects)
        if self._context.has_news:
            effects += self._report()
        return effects

    @property
    def compute_task_count(self) -> int:
        """Each needs a thread, even if there are more of them than the node has cores."""
        return len(self._running)

    @property
    def has_work(self) -> bool:
        return bool(self.run_shares)

    @property
    def promised_bytes(self) -> int:
        """The memory that must stay reserved for payloads on their way here."""
        return sum(share.promised_bytes for share in self.run_shares.values())

    @property
    def is_relieved(self) -> bool:
        return (self.orders.may_leave or self.identity.guest) and not self.run_shares

    def leave(self, notice_left_s: float | None = None, is_turned_away: bool = False) -> bool:
        """Ask to be relieved, and say whether to stop waiting for that.

        A silent coordinator may come back, so a node with sites gives up only if it `is_turned_away` by one.
        """
        self._notice_left_s = notice_left_s and min(notice_left_s, LONGEST_NOTICE_S)
        if self._leaving_since_s is None:
            self._leaving_since_s, self._context.has_news = self._clock.now_s, True
        now_s = self._clock.now_s
        is_abandoned = now_s - self._coordinator_heard_s >= ABANDONED_AFTER_S
        may_go = self.is_relieved or (is_abandoned and (is_turned_away or not self.run_shares))
        return may_go and now_s - self._leaving_since_s >= LINGER_S

    def gives_way(self, file: str) -> bool:
        """Should a copy of this file leave the link to sites, as nobody waits for it? Any thread may ask."""
        share, folder = self.run_shares.get(run_of(file)), CheckpointName.parse(folder_of(file))
        if share is None or folder is None or share.assignment.is_checkpoint_awaited:
            return False
        is_overtaken = folder.layer is not None and folder.layer < share.assignment.saved_layer
        return is_overtaken or share.attempt.plan.is_pending(folder.serial, folder.tag)

    def shares_with(self, is_peer: Callable[[str], bool]) -> list[RunShare]:
        """The runs here that have not failed, and in which any such node takes part."""
        shares = (share for share in self.run_shares.values() if not share.failure)
        return [share for share in shares if any(map(is_peer, share.attempt.plan.participants))]

    def refuse_packet(self, is_sender: Callable[[str], bool], refusal: OutOfMemory) -> None:
        """A guest's packet does not fit. Of the runs that it could be for, the largest gives way."""
        if shares := self.shares_with(is_sender):
            max(shares, key=RunShare.held_bytes).fail(refusal)

    def waiting(self) -> tuple[int, str]:
        """How many threads have no task, and what they wait for. Only traces ask."""
        reasons = (
            share.sites.waiting_for if share.sites else "loading" for share in self.run_shares.values()
        )
        reason = "own tasks" if self.compute_task_count else min(reasons, default="no run")
        return max(0, self.identity.threads - self.compute_task_count), reason

    def _without_the_disk(self, effects: list[NodeEffect]) -> list[NodeEffect]:
        """Hold what is to be written, and also what is being written."""
        held = self.held_files
        holds = [held.in_place_of(each) for each in self._tasks.writes() if not held.stands_in_for(each)]
        return [*(each for each in effects if not isinstance(each, WriteWork)), *holds]

    def _follow(self, orders: Orders) -> None:
        if orders.sequence_number <= self.orders.sequence_number:
            return  # Newer orders have come already, or these are from a leader that has been deposed.
        is_new_term = orders.sequence_number[0] != self.orders.sequence_number[0]
        self._context.has_news |= is_new_term
        self.orders, self._coordinator_heard_s = orders, self._clock.now_s
        shares = {each.run: share for each in orders.assignments if (share := self._share_for(each))}
        for run, old in self.run_shares.items():
            if shares.get(run) is not old:
                old.close()
                self._stop_tasks(old)
        self.run_shares = shares
        for assignment in orders.assignments:
            if share := shares.get(assignment.run):
                self._guarded(share, share.follow, assignment)
        self._open_early()
        if orders.file_orders:
            self._keeper = self._keeper or FileKeeper(self._context, orders.file_orders)
            self._keeper.follow(orders.file_orders)
        elif self._keeper:
            self._keeper.is_dismissed = True  # It keeps what it knows, as it may soon be appointed again.
            self._context.is_disk_nearly_full = False  # Only the keeper looks.

    def _share_for(self, assignment: Assignment) -> RunShare | None:
        """The present share, or a new one if the node has joined anew, or None if it takes no part."""
        present = self.run_shares.get(assignment.run)
        if assignment.plan is None:
            return present
        participant = assignment.plan.participants.get(self.identity.name)
        if participant is None or participant.incarnation != self.identity.incarnation:
            return None
        if present and (present.joined, present.attempt.plan.tag) == (
            participant.joined,
            assignment.plan.tag,
        ):
            return present
        kind = BatchShare if assignment.inputs and assignment.inputs.is_in_batches else RunShare
        return kind(self._context, assignment)

    def _open(self, envelope: Envelope, arrived_s: float) -> None:
        share = self.run_shares.get(envelope.run)
        if share and share.can_open(envelope):
            self._guarded(share, share.open, envelope)
        else:
            self._early.append((arrived_s, envelope))

    def _open_early(self) -> None:
        """Try again with the packets that came before their plan, or before our own sites were loaded."""
        early, self._early = self._early, []
        for arrived_s, envelope in early:
            if self._clock.now_s - arrived_s < HOLD_EARLY_S:
                self._open(envelope, arrived_s)

    def _start_compute_tasks(self) -> None:
        """Give free threads to the runs in turn. The cores that get no task help those that have one."""
        threads = self.identity.threads
        may_wait = threads > 1 and len(self.run_shares) == 1  # A waiting thread would keep other runs out.
        while len(self._running) < threads:
            ready = [
                share for share in self.run_shares.values() if share.ready_count or share.control.is_ready
            ]
            if not ready:
                return
            self._turn += 1
            share = ready[self._turn % len(ready)]
            self._guarded(share, self._give_thread, share, may_wait)
        for share in self.run_shares.values():
            if share.sites:
                share.sites.call_back_threads()
        if len(self.run_shares) > 1 and self._runs_with_long_tasks():
            self._give_spare_threads()

    def _used_bytes(self) -> int:
        """A part of a gate counts among what its run holds, with all that its steps will need."""
        declared_bytes = sum(task.memory_bytes for task in self._running if not isinstance(task, RunStep))
        return declared_bytes + sum(share.held_bytes() for share in self.run_shares.values())

    def _give_spare_threads(self) -> None:
        """Give an extra thread, which shares a core, to each run that has none.

        Otherwise it could wait for minutes, until another run's long gate has ended.
        """
        served = {task.run for task in self._running}
        for run, share in self.run_shares.items():
            if run not in served and (share.ready_count or share.control.is_ready):
                self._guarded(share, self._give_thread, share, False)

    def _runs_with_long_tasks(self) -> set[str]:
        return {task.run for task in self._running if task.is_watched}

    def _is_slight(self, task: Task) -> bool:
        """Whether the task may use the node's reserve of memory, and so need not wait.

        Another run's long tasks may hold all other memory for minutes. The reserve is enough if the runs
        without such tasks need next to none between them.
        """
        large_runs = self._runs_with_long_tasks()
        if not large_runs or task.run in large_runs:
            return False
        small = [share for run, share in self.run_shares.items() if run not in large_runs]
        declared_bytes = sum(each.memory_bytes for share in small for each in self._tasks.of(share))
        return declared_bytes + sum(share.held_bytes() for share in small) <= SLIGHT_BYTES

    def _give_thread(self, share: RunShare, may_wait: bool) -> None:
        task = share.control.next_task() if share.control.is_ready else share.next_task(may_wait)
        if task:
            self._start(task)

    def _start(self, task: Task) -> None:
        if isinstance(task, ComputeTask):
            self._running[task] = None
        self._context.effects.append(task)

    def _finish(self, done: TaskDone) -> None:
        task, result = done.task, done.result
        if isinstance(task, ComputeTask):
            self._context.pace.see_end(task, has_succeeded=not isinstance(result, Exception))
        if isinstance(task, HoldWork):
            self._finish(written := self.held_files.finish(task, result))
            if isinstance(written.task, WriteShard):
                written.task.sites = []  # It may wait for a disk's thread for days, and must not keep them.
            return
        if isinstance(task, WriteWork) and task not in self._tasks:
            return  # Of the disk and the task that stood in for it, this is the later.
        if not task.run:
            assert self._keeper is not None
            self._keeper.finish(task, result)
            return
        share = self._tasks.pop(task)
        if isinstance(task, ComputeTask):
            del self._running[task]
        if self._is_closed(share) or share.failure:
            return
        is_refused = isinstance(result, OutOfMemory) and not share.may_do_with_less(task, result)
        if is_refused and self._make_room(share, result):
            self._start(task)
            return
        self._guarded(share, share.finish, task, result)
        if isinstance(task, LoadSites):
            self._open_early()
        elif isinstance(result, Advanced) and (spent := result.spent).gate_count:
            wall_s = done.took_s - spent.waited_s
            cpu_s = min(spent.cpu_s, wall_s * self.identity.threads)
            self._stopwatch.add(spent.modelled_s / spent.gate_count, spent.modelled_s, wall_s, cpu_s)
        elif isinstance(task, RunStep) and isinstance(result, StepTaken):
            cpu_s = min(result.cpu_s, done.took_s * self.identity.threads)
            self._stopwatch.add(task.gate_cost_s, task.cost_s, done.took_s, cpu_s)
            self._lent_s += task.is_lent * max(done.took_s, cpu_s)

    def _stop_tasks(self, share: RunShare) -> None:
        for task in self._tasks.of(share):
            task.watch.stop()

    def _is_closed(self, share: RunShare) -> bool:
        """Have the orders moved on, to another attempt or to none?"""
        return self.run_shares.get(share.attempt.run) is not share

    def _make_room(self, share: RunShare, refusal: OutOfMemory) -> bool:
        """When memory runs out, the run that holds most gives way. False if that is the one that asked.

        But a guest can pad its packets with bytes that no run counts, so a shortage may be its run's doing.
        """
        counted_bytes = sum(each.held_bytes() for each in self.run_shares.values()) + refusal.needed_bytes
        if counted_bytes < UNEXPLAINED_BELOW_SHARE * refusal.limit_bytes and not share.has_guests:
            for suspect in (each for each in self.run_shares.values() if each.has_guests and each.sites):
                suspect.fail(refusal)
                return True
        largest = max(self.run_shares.values(), key=RunShare.held_bytes)
        if largest.held_bytes() <= share.held_bytes() + refusal.needed_bytes:
            return False
        largest.fail(refusal)
        return True

    def _guarded(self, share: RunShare, action: Callable[..., None], *arguments: object) -> None:
        """An exception in one run, such as from a program that rots on the disk, fails only that run."""
        try:
            action(*arguments)
        except Exception as error:
            share.fail(error)
            if not isinstance(error, OSError | MemoryError):
                self._context.effects.append(LogBug(share.attempt.run, error))

    def _tick(self, tick: Tick) -> None:
        before_s, used_cpu_s = self._clock.now_s, tick.task_cpu_s - self._last_tick.task_cpu_s
        self._clock.advance(tick)
        now_s, self._last_tick = self._clock.now_s, tick
        self._context.link, self._context.moving_backlogs = tick.link, tick.moving_backlogs
        self._context.memory_bytes = tick.memory_bytes or self.identity.memory_bytes
        computing = [task for task in self._running if task not in tick.awaiting_memory]
        if computing:
            self._core_share.add(now_s, now_s - before_s, used_cpu_s)
        self._context.pace.tick(now_s - before_s, computing)
        do_tasks_await_sites = bool(tick.awaiting_memory and self.promised_bytes)
        cpu_each_s = used_cpu_s / max(1, len(computing))
        self._tasks.tick(used_cpu_s > 0 or do_tasks_await_sites, tick.awaiting_memory, cpu_each_s)
        for share in self.run_shares.values():
            self._guarded(share, share.tick)
            if share.failure:
                self._stop_tasks(share)
            elif self.identity.name in share.assignment.hurried and not share.attempt.owned_sites:
                self._tasks.hurry(share)
        if self._keeper:
            if tick.is_receiving:
                self._keeper.note_receiving()
            self._keeper.work()
        self._open_early()
        # A report of a stuck task makes the leader end its attempt. Only a restart then frees its thread.
        stuck = filter(self._tasks.is_stuck, self._running)
        if any(self._is_closed(self._tasks.owner(task)) for task in stuck):
            self._context.effects.append(Quit())
        every_s = self.orders.report_every_s if self.run_shares else TELL_ALL_EVERY_S
        if now_s - self._told_leader_s >= every_s or now_s - self._told_all_s >= TELL_ALL_EVERY_S:
            self._context.has_news = True

    def _report_on(self, share: RunShare) -> RunReport:
        """Describe one run, and check the values if guests take part in it.

        A guest's packets could put a value out of bounds, for which the leader would drop the node's whole
        report.
        """
        try:
            report = share.report()
            report.long_tasks = tuple(self._tasks.long_ones(share).values())
            if share.sites:
                report.long_tasks += tuple(share.sites.group.spread_gates.long_tasks(REPORT_AFTER_S))
            report.busy |= self._tasks.is_getting_on(share)
            if share.has_guests:
                check_own(report)
        except Exception as error:
            share.fail(error)
            self._context.effects.append(LogBug(share.attempt.run, error))
            return share.report()
        return report

    def _report(self) -> list[Send]:
        now_s, tick = self._clock.now_s, self._last_tick
        self._context.has_news, self._told_leader_s = False, now_s
        self._report_serial += 1
        free_bytes, spare_bytes = self._context.free_disk_bytes, self._context.spare_disk_bytes
        stuck = list(filter(self._tasks.is_stuck, self._running))
        runs = tuple(map(self._report_on, self.run_shares.values()))
        self.held_files.let_go(runs, self.orders.copied_files)
        report = Report(
            self.identity,
            self._report_serial,
            echo=self.orders.sequence_number,
            runs=runs,
            inventory=self._keeper.inventory() if self._keeper else None,
            timings=self._stopwatch.timings,
            busy_s=self._stopwatch.busy_s,
            lent_s=min(self._lent_s, self._stopwatch.busy_s),
            stuck=bool(stuck),
            disk_errors=self._context.disk_errors,
            disk_error=self._context.disk_error,
            leaving=self._leaving_since_s is not None,
            memory_bytes=tick.memory_bytes,
            is_low_on_memory=tick.is_low_on_memory,
            last_death=self._last_death,
            is_keeper=self._keeper is not None,
            pings=dict(self._pings),
            term_proof=self.orders.term_proof,
            core_share=self._core_share.recent(now_s),
            speed=self._context.pace.speed if self._context.pace.is_proven else None,
            slow_sync_s=tick.slow_sync_s,
            hung_write_s=tick.hung_write_s,
            hung_read_s=tick.hung_read_s,
            link=tick.link,
            stuck_places=tuple(task.place for task in stuck if task.place),
            moving_backlogs=tick.moving_backlogs,
            revocation_count=self.orders.revocation_count,
            progress=self.orders.progress,
            runs_that_lack_files=self._keeper.runs_that_lack_files if self._keeper else (),
            are_fetches_stalled=bool(self._keeper and self._keeper.are_fetches_stalled),
            fetches=self._keeper.fetches() if self._keeper else (),
            notice_left_s=self._notice_left_s,
            held_files=self.held_files.names,
            is_short_of_room=self._context.is_short_of_room,
            free_disk_bytes=free_bytes and min(free_bytes, MOST_BYTES),
            spare_disk_bytes=spare_bytes and min(spare_bytes, MOST_BYTES),
        )
        if self.orders.leader and now_s - self._told_all_s < TELL_ALL_EVERY_S:
            return [Send(self.orders.leader, report)]
        self._told_all_s = now_s
        return [Send(address, report) for address in self._coordinators]
