"""One coordinator's decisions. A follower only listens. The leader, at each tick:

    1. takes in the nodes' reports,
    2. unless a commit is under way, drafts what should change and commits it in one transaction,
    3. orders each node to match what is committed.

    Coordinator ── Roster                       nodes, machines and their files
               ├── Handover                     whether another coordinator should lead
               ├── Scheduler                    which nodes each run may use
               ├── WaitingRuns                  those that have no nodes, and so no controller
               ├── Replicator, Scrubber         two copies of all that is saved
               ├── Judge (one for each ladder that has nodes)
               └── RunController (one for each run that has nodes)
                     └── HealthCheck, Progress, Checkpoints, Balancer

A tick touches only the runs that are being confirmed, opened, managed or repaired, and a few more.

If a commit fails, nobody can say whether it happened. The leader resigns, and whoever leads next reads the
store afresh, under a term that shuts the old commit out.
"""

from collections import defaultdict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from bondchain.mps.program import Program
from bondchain.protocol.cluster import replication
from bondchain.protocol.cluster.replication import SLOWEST_COPY_BYTES_PER_S, Replicator
from bondchain.protocol.cluster.roster import FileCopy, Roster
from bondchain.protocol.cluster.scrubbing import Scrubber
from bondchain.protocol.effects import Clock, LogBug, Send, Tick
from bondchain.protocol.files import Transfer, size_of
from bondchain.protocol.leader.commands import Command, Submit, carry_out, run_named_by
from bondchain.protocol.leader.containment import Containment, check_readable
from bondchain.protocol.leader.handover import Handover, PostedReachability
from bondchain.protocol.leader.jobs import Judge
from bondchain.protocol.leader.orders import Dispatcher
from bondchain.protocol.leader.queue import WaitingRuns, estimate_claim
from bondchain.protocol.ledger import (
    OLD_AFTER_S,
    OLD_HISTORY_LENGTH,
    UNFINISHED,
    Changes,
    Draft,
    Ledger,
    Run,
    erase,
    runs_changed_by,
    timeline_key,
)
from bondchain.protocol.messages import Message, Report
from bondchain.protocol.placement.scheduler import Scheduler
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.controller import RunController
from bondchain.protocol.run.timeline import decode_frames, encode_frames
from bondchain.protocol.tasks import JudgeLadder, OpenProgram, Task, TaskDone
from bondchain.readout.request import Request, reading_layers
from bondchain.results.ladder import Climber
from bondchain.schemas.refusals import NotLeader, Refused
from bondchain.schemas.shards import content_of

REVIEW_EVERY_S = 0.5  # Of one run's files, unless some are being copied.
UPLOAD_LASTS_S = 60.0  # And the time to copy it. By then the service has given up, and deleted it.
STAGING_LIMIT_S = 1800.0  # An upload that is never confirmed is forgotten after this.
RETRY_OPEN_S = 0.5
OPENING_AT_ONCE = 64  # Runs whose programs are being brought to the leader's machine.
CLOSE_AFTER_S = 10.0  # A run that has had no nodes for so long gives up its controller.
WRONG_DATE_LASTS_S = 24 * 3600.0  # Nothing is dropped for its age until the date has said so for this long.
COMMIT_BYTES = 2**20  # Beyond this, further runs wait for the next commit.


@dataclass
class Elected:
    term: int
    ledger: Ledger  # As the store had it after the term began. The leader applies its commits to it.
    timelines: dict[str, bytes] = field(
        default_factory=dict
    )  # Of unfinished runs, by their keys in the store.


@dataclass
class Deposed:
    pass


@dataclass
class Commit:
    """Commit to the store, and answer with `Committed`; on any error, resign and answer with `Deposed`."""

    term: int
    changes: Changes


@dataclass
class Committed:
    term: int


@dataclass
class Ask:
    command: Command
    answer: Callable[[str | Exception], None]  # With the run's id, or "" if there is none.


Event = Message | Tick | TaskDone | Elected | Deposed | Committed | Ask | PostedReachability
Effect = Send | Task | Commit | LogBug


@dataclass
class Opening:
    """A run that is to get a controller, once its program is on the leader's machine and has been read."""

    overdue_s: float  # From then on, no nodes are set aside for it.
    next_try_s: float = 0.0
    patience_s: float = 30.0  # For a read that does not return. It doubles, so that reads do not pile up.
    reads: list[OpenProgram] = field(default_factory=list)  # Whichever returns first will do.


@dataclass
class Term:
    """All that a leader forgets when it stops leading."""

    number: int
    ledger: Ledger
    timelines: dict[str, bytes]  # Of unfinished runs that have no controller, by their keys in the store.
    dispatcher: Dispatcher
    scrubber: Scrubber
    containment: Containment
    scheduler: Scheduler = field(default_factory=Scheduler)
    unfinished: dict[str, None] = field(default_factory=dict)
    # An unfinished run goes through these in order. It stays in `waiting` while it is opened.
    staged: dict[str, tuple[str, float]] = field(default_factory=dict)  # Its folder, and since when.
    waiting: WaitingRuns = field(default_factory=WaitingRuns)
    opening: dict[str, Opening] = field(default_factory=dict)
    controllers: dict[str, RunController] = field(default_factory=dict)
    judges: dict[str, Judge] = field(default_factory=dict)  # Of the ladders among them.
    had_nodes_s: dict[str, float] = field(default_factory=dict)  # When each controller last did.
    replicators: dict[str, Replicator] = field(default_factory=dict)  # Only of the runs on the last agenda.
    reviewed: dict[str, tuple[float, int]] = field(default_factory=dict)  # Likewise.
    old_since: dict[str, float] = field(default_factory=dict)
    asks: deque[Ask] = field(default_factory=deque)
    asks_go_first: bool = False
    filled_commit: str = ""  # The run that last did. It now goes last, or it could starve the others.
    committing: Changes | None = None
    answers: list[tuple[Ask, str | Exception]] = field(default_factory=list)

    def transfers(self) -> dict[str, list[Transfer]]:
        """By machine. What people and attempts wait for comes before repairs."""
        awaited = self.staged.keys() | self.opening.keys()
        first = [each for run, each in self.replicators.items() if run in awaited]
        last = [each for run, each in self.replicators.items() if run not in awaited]
        transfers = defaultdict(list)
        judging = (each.replicator for each in self.judges.values())
        for replicator in [*first, *(each.replicator for each in self.controllers.values()), *judging, *last]:
            for (machine, _), transfer in replicator.transfers.items():
                transfers[machine].append(transfer)
        return transfers


class Coordinator:
    def __init__(self, address: str, machine: str, grace_s: float, copy_count: int) -> None:
        self._address, self._machine = address, machine
        self.clock = Clock()
        self.roster = Roster(self.clock, grace_s, copy_count, machine)
        self.term: Term | None = None
        self.handover = Handover(address, machine, self.roster)
        self._effects: list[Effect] = []

    @property
    def is_behind(self) -> bool:
        """Nodes have obeyed a later leader: we are deposed without knowing it, or the store lost writes."""
        return self.term is not None and self.roster.highest_term > self.term.number

    @property
    def may_take_lease(self) -> bool:
        return not self.handover.is_beaten

    @property
    def reason_to_hand_over(self) -> str:
        """Why another coordinator should lead in place of this one; empty if none should."""
        if self.term is None or self.is_behind:
            return ""
        if self.handover.is_beaten:
            return self.handover.better_candidate
        return "the disk of this machine is out of order" if self.handover.is_unfit else ""

    def close(self) -> bool:
        """Suspend every run, as the whole cluster is about to be stopped. Say whether all are saved."""
        self.roster.closing, term = True, self.term
        if term is None or term.committing is not None:
            return False
        return not any(term.ledger.runs[name].plan for name in term.unfinished)

    def handle(self, event: Event) -> list[Effect]:
        term = self.term
        match event:
            case Report():
                self.roster.hear(event)
                self.handover.hear(event)
            case PostedReachability():
                self.handover.compare(event)
            case Tick():
                self.clock.advance(event)
                self._effects += self.handover.tick()
                if term and not self.is_behind:
                    self._lead(term)
            case TaskDone(OpenProgram() as task, result) if term:
                self._opened(term, task, result)
            case TaskDone(JudgeLadder() as task, result) if term and task.run in term.judges:
                term.judges[task.run].finish(task, result)
            case Elected():
                self._step_down()
                self._step_up(event)
            case Deposed():
                self._step_down()
            case Committed() if term and term.number == event.term:
                self._committed(term)
            case Ask() if term and not self.is_behind:
                term.asks.append(event)
            case Ask():
                event.answer(NotLeader())
        effects, self._effects = self._effects, []
        return effects

    def _step_up(self, elected: Elected) -> None:
        ledger, timelines = elected.ledger, elected.timelines
        containment = Containment(self.clock, self._emit)
        dispatcher = Dispatcher(self._address, self.roster, containment)
        self.term = Term(elected.term, ledger, timelines, dispatcher, Scrubber(self.roster), containment)
        self.roster.begin_term(elected.term)
        self._index(self.term, [name for name, run in ledger.runs.items() if run.phase in UNFINISHED])

    def _step_down(self) -> None:
        if term := self.term:
            for ask in [*term.asks, *(ask for ask, _ in term.answers)]:
                ask.answer(NotLeader())
            self.term = None
            self.roster.begin_term(0)

    def _committed(self, term: Term) -> None:
        assert term.committing is not None
        term.ledger.apply(term.committing)
        self._index(term, changed := runs_changed_by(term.committing))
        for machine in self.roster.machines.values():
            machine.unswept_runs |= {name: None for name in changed if machine.files.of_run(name)}
        answers, term.answers, term.committing = term.answers, [], None
        for ask, value in answers:
            ask.answer(value)

    def _index(self, term: Term, changed: Iterable[str]) -> None:
        """Put runs whose records have changed into the tables where they now belong."""
        ledger = term.ledger
        self.roster.declare(ledger.cluster.machines)
        for name in changed:
            run = ledger.runs.get(name)
            term.waiting.remove(name)
            if run is None or run.phase not in UNFINISHED:
                for table in (term.unfinished, term.staged, term.opening, term.controllers, term.had_nodes_s):
                    table.pop(name, None)
                term.timelines.pop(timeline_key(name), None)
                term.old_since.pop(name, None)
                term.judges.pop(name, None)
                continue
            controller = term.controllers.get(name)
            if controller and (controller.inputs, controller.ladder) != (run.spec.inputs, run.spec.ladder):
                self._close(term, name)
            term.unfinished[name] = None
            if run.phase == "staging":
                term.staged.setdefault(name, ("", self.clock.now_s))
                continue
            term.staged.pop(name, None)
            if name not in term.controllers and not run.held:
                with term.containment.guard(name):
                    term.waiting.put(estimate_claim(run, ledger.saved[name]))
            if name not in term.controllers and run.plan:  # An attempt that an earlier leader began.
                self._begin_opening(term, run)

    def _lead(self, term: Term) -> None:
        ledger = term.ledger
        self.roster.appoint_keepers()
        for name, controller in term.controllers.items():
            with term.containment.guard(name):
                controller.observe(ledger.runs[name], ledger.saved[name])
        if term.committing is None:
            term.asks_go_first = not term.asks_go_first  # In turn, so that neither people nor runs starve.
            first, second = (self._obey, self._decide) if term.asks_go_first else (self._decide, self._obey)
            if changes := first(term) or second(term):
                term.committing = changes
                self._effects.append(Commit(term.number, changes))
        transfers = term.transfers()
        for name, machine in self.roster.machines.items():
            machine.backlog_s = replication.backlog_s(transfers.get(name, ()))
        broken = [name for name in term.containment.broken if name in ledger.runs]
        runs = [ledger.runs[name] for name in dict.fromkeys([*term.controllers, *term.opening, *broken])]
        self._effects += term.dispatcher.orders(ledger, runs, term.controllers, transfers)

    def _obey(self, term: Term) -> Changes:
        """Carry out the waiting commands in one commit. Each sees the effects of those before it."""
        changes: Changes = {}
        named = (run_named_by(ask.command, term.ledger) for ask in term.asks)
        ledger = term.ledger.excerpt(filter(None, named))
        while term.asks and _size(changes) <= COMMIT_BYTES:
            ask = term.asks.popleft()
            answer: str | Exception
            try:
                own, answer = carry_out(ask.command, ledger, self.clock.wall_s, self.roster.is_listed)
                check_readable(own)
            except Refused as refusal:
                own, answer = {}, refusal
            except Exception as error:
                own, answer = {}, error  # Whoever asked gets our bug, and logs it.
            ledger.apply(own)
            if isinstance(ask.command, Submit) and isinstance(answer, str):
                self._note_upload(term, ledger.runs[answer], ask.command.folder)
            changes |= own
            if changes:
                term.answers.append((ask, answer))
            else:
                ask.answer(answer)
        return changes

    def _note_upload(self, term: Term, run: Run, folder: str) -> None:
        if run.phase == "staging":
            term.staged[run.id] = folder, self.clock.now_s

    def _decide(self, term: Term) -> Changes:
        """Draft what should change in each run, until the commit is full."""
        ledger, declared = term.ledger, self.roster.declared
        if back := [m for m, state in declared.items() if state == "gone" and self.roster.is_listed(m)]:
            return ledger.cluster_with(machines={m: state for m, state in declared.items() if m not in back})

        if settled := self._settle_broken_runs(term):
            return settled

        grants = self._grant_nodes(term)
        changes: Changes = {}
        size = 0
        for name in self._agenda(term):
            with term.containment.guard(name):
                own = self._decide_about(term, name, grants.get(name, []))
                check_readable(own)
                changes |= own
                size += _size(own)
            if size > COMMIT_BYTES:
                term.filled_commit = name
                break
        return changes

    def _decide_about(self, term: Term, name: str, workers: list[Worker]) -> Changes:
        draft = Draft(term.ledger.runs[name], term.ledger.saved[name], self.clock.wall_s)
        if draft.run.phase != "staging" and self.handover.better_candidate:
            return {}  # The nodes that we miss may be well, and the next leader can adopt their attempts.
        if draft.run.phase != "staging":
            self._review(term, draft)
        elif not self._stage(term, draft):
            return erase(draft.run)
        if draft.run.phase == "active" and name in term.controllers:
            if judge := term.judges.get(name):
                judge = term.judges[name] = judge.or_successor()
                judge.manage(term.controllers[name], draft, workers)
            else:
                term.controllers[name].decide(draft, workers)
            self._close_if_idle(term, draft, has_nodes=bool(workers))
        elif draft.run.phase == "active" and name in term.opening:
            self._open(term, draft.run)
        return draft.changes(term.ledger)

    def _settle_broken_runs(self, term: Term) -> Changes:
        """Forget what is in memory about runs that raised an exception. The commit queues them again."""
        for name in term.containment.broken:
            term.opening.pop(name, None)
            if name in term.controllers:
                self._close(term, name)
        return term.containment.settle(term.ledger)

    def _grant_nodes(self, term: Term) -> dict[str, list[Worker]]:
        """Waiting runs that are granted nodes begin to be opened."""
        runs, workers = term.ledger.runs, self.roster.workers()
        claims = []
        for name, controller in term.controllers.items():
            with term.containment.guard(name):
                claims += [] if runs[name].held else [controller.claim(runs[name])]
        claims += term.waiting.heads(partial(self._could_start, term)) if workers else []
        self.roster.quarantined = frozenset(claim.run for claim in claims if claim.quarantine)
        kinds = {worker.name: self.roster.nodes[worker.name].identity.arithmetic for worker in workers}
        grants = term.scheduler.grant(self.clock.now_s, claims, workers, kinds)
        for name in grants:
            if name not in term.controllers and len(term.opening) < OPENING_AT_ONCE:
                self._begin_opening(term, runs[name])
        return grants

    def _could_start(self, term: Term, name: str) -> bool:
        """Nodes are not set aside for a run whose program is out of reach."""
        if opening := term.opening.get(name):
            return self.clock.now_s < opening.overdue_s
        return self._is_at_hand(term, term.ledger.runs[name])

    def _is_at_hand(self, term: Term, run: Run) -> bool:
        roster, copies = self.roster, term.ledger.saved[run.id].copies
        return all(
            any(roster.has(machine, name) for machine in copies.get(name, ())) or roster.places(name)
            for name in run.program_and_request
        )

    def _agenda(self, term: Term) -> list[str]:
        """The runs to look at now: those that are under way, and a few of the others."""
        runs = term.ledger.runs
        agenda = {name: None for name in [*term.staged, *term.opening, *term.controllers] if name in runs}
        copying = (name for name, replicator in term.replicators.items() if replicator.transfers)
        repairing = [name for name in copying if name in runs and name not in agenda]
        agenda |= dict.fromkeys(term.scrubber.next_runs(term.ledger, repairing))
        term.replicators = {name: each for name, each in term.replicators.items() if name in agenda}
        term.reviewed = {name: each for name, each in term.reviewed.items() if name in agenda}
        names = list(agenda)
        first = names.index(term.filled_commit) + 1 if term.filled_commit in agenda else 0
        return names[first:] + names[:first]

    def _replicator(self, term: Term, run: str) -> Replicator:
        if run not in term.replicators:
            term.replicators[run] = Replicator(self.roster)
        return term.replicators[run]

    def _stage(self, term: Term, draft: Draft) -> bool:
        """Confirm a run once its inputs are safe. False if its client has long since given up."""
        run, replicator = draft.run, self._replicator(term, draft.run.id)
        folder, since_s = term.staged[run.id]
        if self.clock.waited_s(since_s) > UPLOAD_LASTS_S + _copying_s(run.input_names):
            folder = ""  # Or machines would be taken for late, for not copying what is not there.
        replicator.begin()
        originals = {
            name: FileCopy(self._machine, f"{folder}/{content_of(name)}") if folder else None
            for name in run.input_names
        }
        if copies := replicator.secure_all(originals, run.number):
            draft.save(copies)
            draft.update(phase="active")
            draft.record("submitted", owner=run.spec.owner, name=run.spec.name)
        return bool(copies or run.event) or self.clock.waited_s(since_s) < STAGING_LIMIT_S

    def _review(self, term: Term, draft: Draft) -> None:
        """Look after the run's saved files, and bring its program here if it is being opened."""
        run, now_s = draft.run, self.clock.now_s
        at_s, version = term.reviewed.get(run.id, (-REVIEW_EVERY_S, 0))
        replicator = self._replicator(term, run.id)
        if now_s - at_s < REVIEW_EVERY_S and not (
            replicator.transfers and version != self.roster.files_version
        ):
            return
        term.reviewed[run.id] = now_s, self.roster.files_version
        replication.review(draft, self.roster, replicator)
        is_old = run.ended_at is not None and draft.wall_s - run.ended_at > OLD_AFTER_S
        if not is_old or run.event - run.forgotten <= OLD_HISTORY_LENGTH:
            term.old_since.pop(run.id, None)
        elif now_s - term.old_since.setdefault(run.id, now_s) > WRONG_DATE_LASTS_S:
            draft.shorten_history(OLD_HISTORY_LENGTH)
        if run.id in term.opening:
            for name in run.program_and_request:
                replicator.bring(name, self._machine)

    def _begin_opening(self, term: Term, run: Run) -> None:
        if run.id not in term.opening:
            allowed_s = self.roster.grace_s + _copying_s(run.program_and_request)
            term.opening[run.id] = Opening(overdue_s=self.clock.now_s + allowed_s)
            term.reviewed.pop(run.id, None)

    def _open(self, term: Term, run: Run) -> None:
        """Give the run a controller, once its program is on this machine."""
        names, opening = run.program_and_request, term.opening[run.id]
        if self.clock.now_s < opening.next_try_s:
            return
        if not all(self.roster.has(self._machine, name) for name in names):
            if not run.plan and not self._is_at_hand(term, run):
                del term.opening[run.id]
            return
        opening.next_try_s = self.clock.now_s + opening.patience_s
        opening.patience_s *= 2
        opening.reads.append(OpenProgram(names, run.spec.inputs.probes, run=run.id))
        self._emit(opening.reads[-1])

    def _opened(self, term: Term, task: OpenProgram, result: tuple[Program, Request] | Exception) -> None:
        name, opening = task.run, term.opening.get(task.run)
        if opening is None or task not in opening.reads:
            return
        if isinstance(result, Exception):
            opening.next_try_s = self.clock.now_s + RETRY_OPEN_S
            if not isinstance(result, OSError | MemoryError):
                term.containment.note(name, result)
            return
        program, request = result
        del term.opening[name]
        term.waiting.remove(name)
        frames = decode_frames(term.timelines.pop(timeline_key(name), None))
        run, saved = term.ledger.runs[name], term.ledger.saved[name]
        with term.containment.guard(name):
            readings = reading_layers(request, program.header)
            term.controllers[name] = RunController(run, saved, program, readings, frames, self.roster)
            if ladder := run.spec.ladder:
                policy = partial(Climber, ladder, program.header, run.spec.inputs.truncation, request)
                term.judges[name] = Judge(policy, self.roster, self._machine, self._emit)

    def _emit(self, effect: Effect) -> None:
        self._effects.append(effect)

    def _close_if_idle(self, term: Term, draft: Draft, has_nodes: bool) -> None:
        """Send a run back to wait. It keeps its controller's claim, which is better than an estimate."""
        run, now_s = draft.run, self.clock.now_s
        is_changing = run is not term.ledger.runs[run.id]
        keeps_timers = run.failure_history.is_quarantined and not run.held  # Those of its FailureTracker.
        if has_nodes or run.plan or is_changing or keeps_timers:
            term.had_nodes_s[run.id] = now_s
        elif now_s - term.had_nodes_s.setdefault(run.id, now_s) > CLOSE_AFTER_S:
            controller = self._close(term, run.id)
            if not run.held:
                term.waiting.put(controller.claim(run))

    def _close(self, term: Term, name: str) -> RunController:
        controller = term.controllers.pop(name)
        term.had_nodes_s.pop(name, None)
        term.judges.pop(name, None)
        term.timelines[timeline_key(name)] = encode_frames(controller.timeline.frames)
        return controller


def _copying_s(names: Iterable[str]) -> float:
    return sum(map(size_of, names)) / SLOWEST_COPY_BYTES_PER_S


def _size(changes: Changes) -> int:
    return sum(len(key) + len(value or b"") for key, value in changes.items())
