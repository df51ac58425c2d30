"""One node's decisions: which orders to follow, which task gets a free thread, and what to report.

    Node ── FileKeeper                the machine's files, if this node is appointed to look after them
        └── RunShare (one for each run)  loading, following the plan, and reporting
              ├── Links               to the other participants
              └── NodeSites           sites, and where they stop and go
                    └── GateQueue, Readings, Saver, Points

A node remembers nothing across a restart: it comes back as a new incarnation, which no plan names.
"""

from collections import deque
from collections.abc import Callable, Sequence

from bondchain.errors import OutOfMemory
from bondchain.protocol.cluster.slowness import CoreShare
from bondchain.protocol.effects import LogBug, NodeContext, NodeEffect, Quit, Send, Tick
from bondchain.protocol.failures import Death
from bondchain.protocol.messages import (
    Assignment,
    Envelope,
    Identity,
    Message,
    Orders,
    Ping,
    Report,
    SequenceNumber,
)
from bondchain.protocol.node.file_keeper import FileKeeper
from bondchain.protocol.node.share import RunShare
from bondchain.protocol.tasks import Advanced, ComputeTask, LoadSites, Task, TaskDone
from bondchain.protocol.timings import Stopwatch

LINGER_S = 1.0  # A node that leaves waits this long for work that was already on its way.
TELL_ALL_EVERY_S = 0.5  # Every coordinator hears this often, so any of them can take over at once.
HOLD_EARLY_S = 5.0  # A packet that comes before its plan waits this long. Later, its link sends it again.


class Node:
    def __init__(
        self, identity: Identity, coordinators: Sequence[str], last_death: Death | None = None
    ) -> None:
        self.identity, self._coordinators, self._last_death = identity, coordinators, last_death
        self._context = NodeContext(identity.name, identity.threads)
        self._clock = self._context.clock
        self.run_shares: dict[str, RunShare] = {}
        self._keeper: FileKeeper | None = None
        self._orders: Orders | None = None
        self._pings: dict[str, int] = {}
        self._early: deque[tuple[float, Envelope]] = deque()  # With the time at which each arrived.
        self._owners: dict[Task, RunShare] = {}  # Of all tasks under way, but the file keeper's.
        self._running: dict[ComputeTask, float] = {}  # Those of them that have a thread, and since when.
        self._turn = 0
        self._stopwatch, self._core_share = Stopwatch(), CoreShare()
        self._last_tick = Tick(0.0, memory_bytes=identity.memory_bytes)
        self._computed_at_s = 0.0  # When a task was last seen to use a core.
        self._report_serial = 0
        self._told_leader_s = self._told_all_s = -TELL_ALL_EVERY_S
        self._leaving_since_s: float | None = None

    @property
    def revoked(self) -> frozenset[str]:
        """The machines that are shut out, by the newest orders."""
        return frozenset(self._orders.revoked if self._orders else ())

    @property
    def link_partners(self) -> tuple[str, ...]:
        return self._orders.link_partners if self._orders else ()

    def leave(self) -> bool:
        """Ask to be relieved, and say whether stopping now would lose no work."""
        if self._leaving_since_s is None:
            self._leaving_since_s, self._context.has_news = self._clock.now_s, True
        return not self.run_shares and self._clock.now_s - self._leaving_since_s >= LINGER_S

    def waiting(self) -> tuple[int, str]:
        """How many threads have no task, and what they wait for. Only traces ask."""
        free = self.identity.threads - len(self._running)
        if self._running:
            return free, "own tasks"
        reasons = [
            share.node_sites.waiting_for if share.node_sites else "loading"
            for share in self.run_shares.values()
        ]
        return free, min(reasons, default="no run")

    def handle(self, event: Message | TaskDone | Tick) -> list[NodeEffect]:
        match event:
            case TaskDone():
                self._finish(event)
            case Envelope():
                self._open(event, self._clock.now_s)
            case Orders() if event.receiver == self.identity.name:
                self._follow(event)
            case Ping():
                self._pings[event.sender] = event.serial
            case Tick():
                self._tick(event)
        self._start_tasks()
        for effect in self._context.effects:
            if isinstance(effect, Task) and effect.run:
                self._owners[effect] = self.run_shares[effect.run]
        if self._context.has_news:
            self._report()
        effects, self._context.effects = self._context.effects, []
        return effects

    def _guarded(self, share: RunShare, action: Callable[..., None], *arguments: object) -> None:
        """Trouble in one run, such as a program that rots on the disk, is no reason to fail the others."""
        try:
            action(*arguments)
        except Exception as error:
            self._contain(share, error)

    def _contain(self, share: RunShare, error: Exception) -> None:
        share.fail(error)
        if not isinstance(error, OSError | MemoryError):
            self._context.emit(LogBug(share.run, error))

    def _finish(self, done: TaskDone) -> None:
        task, result = done.task, done.result
        if not task.run:
            assert self._keeper is not None
            self._keeper.finish(task, result)
            return
        share = self._owners.pop(task)
        if isinstance(task, ComputeTask):
            del self._running[task]
        if self.run_shares.get(task.run) is not share or share.failure:
            return  # Its attempt is over.
        if isinstance(result, OutOfMemory) and self._make_room(share, result):
            self._start(task)
            return
        self._guarded(share, share.finish, task, result)
        if isinstance(task, LoadSites):
            self._open_early()
        elif isinstance(result, Advanced) and (spent := result.spent).gate_count:
            wall_s = done.took_s - spent.waited_s
            cpu_s = min(spent.cpu_s, wall_s * self.identity.threads)
            self._stopwatch.add(spent.modelled_s / spent.gate_count, spent.modelled_s, wall_s, cpu_s)

    def _make_room(self, share: RunShare, refusal: OutOfMemory) -> bool:
        """When memory runs out, the run that uses most gives way. False if that is this one."""
        largest = max(self.run_shares.values(), key=RunShare.held_bytes)
        if largest.held_bytes() <= share.held_bytes() + refusal.needed_bytes:
            return False
        largest.fail(refusal)
        return True

    def _start(self, task: Task) -> None:
        if isinstance(task, ComputeTask):
            self._running[task] = self._clock.now_s
        self._context.emit(task)

    def _open(self, envelope: Envelope, arrived_s: float) -> None:
        share = self.run_shares.get(envelope.run)
        if share is not None and share.can_open(envelope):
            self._guarded(share, share.open, envelope)
        else:
            self._early.append((arrived_s, envelope))

    def _open_early(self) -> None:
        for _ in range(len(self._early)):
            arrived_s, envelope = self._early.popleft()
            if self._clock.now_s - arrived_s < HOLD_EARLY_S:
                self._open(envelope, arrived_s)

    def _follow(self, orders: Orders) -> None:
        if orders.sequence_number <= self._sequence_number:
            return  # Overtaken, or from a leader that has been deposed.
        self._context.has_news |= orders.sequence_number[0] != self._sequence_number[0]
        self._orders = orders
        run_shares = {assignment.run: self._share_for(assignment) for assignment in orders.assignments}
        for run, old in self.run_shares.items():
            if run_shares.get(run) is not old:
                old.close()
        self.run_shares = {run: share for run, share in run_shares.items() if share is not None}
        for assignment in orders.assignments:
            if share := self.run_shares.get(assignment.run):
                self._guarded(share, share.follow, assignment)
        self._open_early()
        if orders.file_orders:
            self._keeper = self._keeper or FileKeeper(self._context, orders.file_orders)
            self._keeper.follow(orders.file_orders)
        elif self._keeper:
            self._keeper.dismiss()  # It keeps what it knows, as it may soon be appointed again.

    def _share_for(self, assignment: Assignment) -> RunShare | None:
        share, plan, name = self.run_shares.get(assignment.run), assignment.plan, self.identity.name
        if plan is None:
            return share
        participant = plan.participants.get(name)
        if participant is None or participant.incarnation != self.identity.incarnation:
            return None
        if share is not None and share.joined == participant.joined:
            return share
        return RunShare(self._context, assignment)

    def _tick(self, tick: Tick) -> None:
        before_s, used_cpu_s = self._clock.now_s, tick.task_cpu_s - self._last_tick.task_cpu_s
        self._clock.advance(tick)
        now_s, self._last_tick = self._clock.now_s, tick
        if self._running:
            self._core_share.add(now_s, now_s - before_s, used_cpu_s)
        if used_cpu_s > 0:
            self._computed_at_s = now_s
        for share in self.run_shares.values():
            self._guarded(share, share.tick)
        if self._keeper:
            self._keeper.work()
        self._open_early()
        if any(self.run_shares.get(share.run) is not share for share in self._stuck()):
            self._context.emit(Quit())
        every_s = self._orders.report_every_s if self._orders and self.run_shares else TELL_ALL_EVERY_S
        if now_s - self._told_leader_s >= every_s or now_s - self._told_all_s >= TELL_ALL_EVERY_S:
            self._context.has_news = True

    def _stuck(self) -> list[RunShare]:
        """The shares whose task is far overdue. A task that is using its core gets ten times as long."""
        waited_s, stuck = self._clock.waited_s, []
        for task, since_s in self._running.items():
            share = self._owners[task]
            limit_s = share.assignment.patience_s + 100 * task.cost_s
            idle_s = waited_s(max(since_s, self._computed_at_s))
            if idle_s > limit_s or waited_s(since_s) > 10 * limit_s:
                stuck.append(share)
        return stuck

    def _start_tasks(self) -> None:
        """Give free threads to the runs in turn. The cores that get no task help those that have one."""
        threads = self.identity.threads
        may_wait = threads > 1 and len(self.run_shares) == 1  # Or a thread would be kept from another run.
        while len(self._running) < threads:
            ready = [(share, share.node_sites) for share in self.run_shares.values() if share.node_sites]
            ready = [(share, node_sites) for share, node_sites in ready if node_sites.ready_count]
            if not ready:
                return
            self._turn += 1
            share, node_sites = ready[self._turn % len(ready)]
            try:
                if task := node_sites.next_task(may_wait):
                    self._start(task)
            except Exception as error:
                self._contain(share, error)
        for share in self.run_shares.values():
            if share.node_sites:
                share.node_sites.call_back_threads()

    def _report(self) -> None:
        now_s = self._clock.now_s
        self._context.has_news, self._told_leader_s = False, now_s
        self._report_serial += 1
        report = Report(
            self.identity,
            self._report_serial,
            self._sequence_number,
            tuple(share.report() for share in self.run_shares.values()),
            self._keeper.inventory() if self._keeper else None,
            self._stopwatch.timings,
            self._stopwatch.busy_s,
            bool(self._stuck()),
            self._context.disk_errors,
            self._context.disk_error,
            self._leaving_since_s is not None,
            memory_bytes=self._last_tick.memory_bytes,
            is_low_on_memory=self._last_tick.is_low_on_memory,
            last_death=self._last_death,
            is_keeper=self._keeper is not None,
            pings=dict(self._pings),
            term_proof=self._orders.term_proof if self._orders else b"",
            core_share=self._core_share.recent(now_s),
            slow_sync_s=self._last_tick.slow_sync_s,
            link=self._last_tick.link,
        )
        if self._orders is None or now_s - self._told_all_s >= TELL_ALL_EVERY_S:
            self._told_all_s = now_s
            self._context.effects += [Send(address, report) for address in self._coordinators]
        else:
            self._context.emit(Send(self._orders.leader, report))

    @property
    def _sequence_number(self) -> SequenceNumber:
        return self._orders.sequence_number if self._orders else (0, 0)
