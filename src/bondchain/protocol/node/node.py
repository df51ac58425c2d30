"""One node's decisions: which orders to follow, which task gets a free thread, and what to report.

    Node ── Keeper                    the machine's files, if this node is appointed to look after them
        └── Part (one for each run)   loading, following the plan, and reporting
              ├── Links               to the other members
              └── Segment             sites, and where they stop and go
                    └── Gates, Readings, Saver, Points

A node remembers nothing across a restart: it comes back as a new incarnation, which no plan names.
"""

from collections import deque
from collections.abc import Callable, Sequence

from bondchain.errors import OutOfMemory
from bondchain.protocol.cluster.slowness import CoreShare
from bondchain.protocol.effects import Host, LogBug, NodeEffect, Quit, Send, Tick
from bondchain.protocol.failures import Death
from bondchain.protocol.messages import Assignment, Envelope, Identity, Message, Orders, Probe, Report, Stamp
from bondchain.protocol.node.file_keeper import Keeper
from bondchain.protocol.node.share import Part
from bondchain.protocol.placement.speeds import Stopwatch
from bondchain.protocol.tasks import Advanced, Done, Job, LoadSites, Task

LINGER_S = 1.0  # A node that leaves waits this long for work that was already on its way.
TELL_ALL_EVERY_S = 0.5  # Every coordinator hears this often, so any of them can take over at once.
HOLD_EARLY_S = 5.0  # A packet that comes before its plan waits this long. Later, its link sends it again.


class Node:
    def __init__(
        self, identity: Identity, coordinators: Sequence[str], last_death: Death | None = None
    ) -> None:
        self.identity, self._coordinators, self._last_death = identity, coordinators, last_death
        self._context = Host(identity.name, identity.threads)
        self._clock = self._context.clock
        self.parts: dict[str, Part] = {}
        self._keeper: Keeper | None = None
        self._orders: Orders | None = None
        self._probes: dict[str, int] = {}
        self._early: deque[tuple[float, Envelope]] = deque()  # With the time at which each arrived.
        self._owners: dict[Job, Part] = {}  # Of all jobs under way, but the keeper's.
        self._running: dict[Task, float] = {}  # Those of them that have a thread, and since when.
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
        return not self.parts and self._clock.now_s - self._leaving_since_s >= LINGER_S

    def waiting(self) -> tuple[int, str]:
        """How many threads have no task, and what they wait for. Only traces ask."""
        free = self.identity.threads - len(self._running)
        if self._running:
            return free, "own tasks"
        reasons = [part.segment.waiting_for if part.segment else "loading" for part in self.parts.values()]
        return free, min(reasons, default="no run")

    def handle(self, event: Message | Done | Tick) -> list[NodeEffect]:
        match event:
            case Done():
                self._finish(event)
            case Envelope():
                self._open(event, self._clock.now_s)
            case Orders() if event.receiver == self.identity.name:
                self._follow(event)
            case Probe():
                self._probes[event.sender] = event.serial
            case Tick():
                self._tick(event)
        self._start_tasks()
        for effect in self._context.effects:
            if isinstance(effect, Job) and effect.run:
                self._owners[effect] = self.parts[effect.run]
        if self._context.has_news:
            self._report()
        effects, self._context.effects = self._context.effects, []
        return effects

    def _guarded(self, part: Part, action: Callable[..., None], *arguments: object) -> None:
        """Trouble in one run, such as a program that rots on the disk, is no reason to fail the others."""
        try:
            action(*arguments)
        except Exception as error:
            self._contain(part, error)

    def _contain(self, part: Part, error: Exception) -> None:
        part.fail(error)
        if not isinstance(error, OSError | MemoryError):
            self._context.emit(LogBug(part.run, error))

    def _finish(self, done: Done) -> None:
        job, result = done.job, done.result
        if not job.run:
            assert self._keeper is not None
            self._keeper.finish(job, result)
            return
        part = self._owners.pop(job)
        if isinstance(job, Task):
            del self._running[job]
        if self.parts.get(job.run) is not part or part.failure:
            return  # Its attempt is over.
        if isinstance(result, OutOfMemory) and self._make_room(part, result):
            self._start(job)
            return
        self._guarded(part, part.finish, job, result)
        if isinstance(job, LoadSites):
            self._open_early()
        elif isinstance(result, Advanced) and (spent := result.spent).gate_count:
            wall_s = done.took_s - spent.waited_s
            cpu_s = min(spent.cpu_s, wall_s * self.identity.threads)
            self._stopwatch.add(spent.modelled_s / spent.gate_count, spent.modelled_s, wall_s, cpu_s)

    def _make_room(self, part: Part, refusal: OutOfMemory) -> bool:
        """When memory runs out, the run that uses most gives way. False if that is this one."""
        largest = max(self.parts.values(), key=Part.held_bytes)
        if largest.held_bytes() <= part.held_bytes() + refusal.needed_bytes:
            return False
        largest.fail(refusal)
        return True

    def _start(self, job: Job) -> None:
        if isinstance(job, Task):
            self._running[job] = self._clock.now_s
        self._context.emit(job)

    def _open(self, envelope: Envelope, arrived_s: float) -> None:
        part = self.parts.get(envelope.run)
        if part is not None and part.can_open(envelope):
            self._guarded(part, part.open, envelope)
        else:
            self._early.append((arrived_s, envelope))

    def _open_early(self) -> None:
        for _ in range(len(self._early)):
            arrived_s, envelope = self._early.popleft()
            if self._clock.now_s - arrived_s < HOLD_EARLY_S:
                self._open(envelope, arrived_s)

    def _follow(self, orders: Orders) -> None:
        if orders.stamp <= self._stamp:
            return  # Overtaken, or from a leader that has been deposed.
        self._context.has_news |= orders.stamp[0] != self._stamp[0]
        self._orders = orders
        parts = {assignment.run: self._part_for(assignment) for assignment in orders.assignments}
        for run, old in self.parts.items():
            if parts.get(run) is not old:
                old.close()
        self.parts = {run: part for run, part in parts.items() if part is not None}
        for assignment in orders.assignments:
            if part := self.parts.get(assignment.run):
                self._guarded(part, part.follow, assignment)
        self._open_early()
        if orders.chores:
            self._keeper = self._keeper or Keeper(self._context, orders.chores)
            self._keeper.follow(orders.chores)
        elif self._keeper:
            self._keeper.dismiss()  # It keeps what it knows, as it may soon be appointed again.

    def _part_for(self, assignment: Assignment) -> Part | None:
        part, plan, name = self.parts.get(assignment.run), assignment.plan, self.identity.name
        if plan is None:
            return part
        member = plan.members.get(name)
        if member is None or member.incarnation != self.identity.incarnation:
            return None
        if part is not None and part.joined == member.joined:
            return part
        return Part(self._context, assignment)

    def _tick(self, tick: Tick) -> None:
        before_s, used_cpu_s = self._clock.now_s, tick.task_cpu_s - self._last_tick.task_cpu_s
        self._clock.advance(tick)
        now_s, self._last_tick = self._clock.now_s, tick
        if self._running:
            self._core_share.add(now_s, now_s - before_s, used_cpu_s)
        if used_cpu_s > 0:
            self._computed_at_s = now_s
        for part in self.parts.values():
            self._guarded(part, part.tick)
        if self._keeper:
            self._keeper.work()
        self._open_early()
        if any(self.parts.get(part.run) is not part for part in self._stuck()):
            self._context.emit(Quit())
        every_s = self._orders.report_every_s if self._orders and self.parts else TELL_ALL_EVERY_S
        if now_s - self._told_leader_s >= every_s or now_s - self._told_all_s >= TELL_ALL_EVERY_S:
            self._context.has_news = True

    def _stuck(self) -> list[Part]:
        """The parts whose task is far overdue. A task that is using its core gets ten times as long."""
        waited_s, stuck = self._clock.waited_s, []
        for task, since_s in self._running.items():
            part = self._owners[task]
            limit_s = part.assignment.patience_s + 100 * task.cost_s
            idle_s = waited_s(max(since_s, self._computed_at_s))
            if idle_s > limit_s or waited_s(since_s) > 10 * limit_s:
                stuck.append(part)
        return stuck

    def _start_tasks(self) -> None:
        """Give free threads to the runs in turn. The cores that get no task help those that have one."""
        threads = self.identity.threads
        may_wait = threads > 1 and len(self.parts) == 1  # Or a thread would be kept from another run.
        while len(self._running) < threads:
            ready = [(part, part.segment) for part in self.parts.values() if part.segment]
            ready = [(part, segment) for part, segment in ready if segment.ready_count]
            if not ready:
                return
            self._turn += 1
            part, segment = ready[self._turn % len(ready)]
            try:
                if task := segment.next_task(may_wait):
                    self._start(task)
            except Exception as error:
                self._contain(part, error)
        for part in self.parts.values():
            if part.segment:
                part.segment.call_back_threads()

    def _report(self) -> None:
        now_s = self._clock.now_s
        self._context.has_news, self._told_leader_s = False, now_s
        self._report_serial += 1
        report = Report(
            self.identity,
            self._report_serial,
            self._stamp,
            tuple(part.report() for part in self.parts.values()),
            self._keeper.inventory() if self._keeper else None,
            self._stopwatch.timings,
            self._stopwatch.busy_s,
            bool(self._stuck()),
            self._context.disk_errors,
            self._context.disk_error,
            self._leaving_since_s is not None,
            memory_bytes=self._last_tick.memory_bytes,
            is_crowded=self._last_tick.is_crowded,
            last_death=self._last_death,
            is_keeper=self._keeper is not None,
            probes=dict(self._probes),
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
    def _stamp(self) -> Stamp:
        return self._orders.stamp if self._orders else (0, 0)
