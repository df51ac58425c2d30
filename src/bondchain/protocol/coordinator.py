"""One coordinator's decisions. A follower only listens. The leader, at each tick:

    1. takes in the nodes' reports,
    2. unless a commit is under way, drafts what should change and commits it in one transaction,
    3. orders each node to match what is committed.

    Coordinator ── Roster                       nodes, machines and their files
               ├── Scheduler                    which nodes each run may use
               ├── custody                      two copies of all that is saved
               └── Conductor (one for each run) ── Watch, Progress, Checkpoints, Balancer

If a commit fails, nobody can say whether it happened. The leader resigns, and whoever leads next reads the
store afresh, under a term that shuts the old commit out.
"""

from collections import defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from bondchain.mps.program import Program
from bondchain.mps.readout import reading_layers
from bondchain.mps.request import Request
from bondchain.protocol import custody
from bondchain.protocol.balancer import Worker
from bondchain.protocol.commands import Command, NotLeader, Refused, Submit, carry_out
from bondchain.protocol.conductor import Conductor
from bondchain.protocol.custody import Errands
from bondchain.protocol.dispatch import Dispatcher
from bondchain.protocol.effects import Clock, Done, Job, Send, Tick
from bondchain.protocol.files import Want, content_of
from bondchain.protocol.ledger import (
    OLD_AFTER_S,
    OLD_HISTORY_LENGTH,
    UNFINISHED,
    Changes,
    Draft,
    Ledger,
    Run,
    erase,
    timeline_key,
)
from bondchain.protocol.messages import Message, Report
from bondchain.protocol.part import open_program
from bondchain.protocol.roster import Roster
from bondchain.protocol.scheduler import Scheduler
from bondchain.protocol.timeline import decode_frames

REVIEW_EVERY_S = 1.0
REVIEWS_PER_TICK = 20  # Of runs that have ended, so that thousands of them never hold up the live ones.
STAGING_LIMIT_S = 1800.0  # An upload that is never confirmed is forgotten after this.
RETRY_OPEN_S = 0.5
WRONG_DATE_LASTS_S = 24 * 3600.0  # Nothing is dropped for its age until the date has said so for this long.
COMMIT_BYTES = 2**20  # Beyond this, further runs wait for the next commit.


@dataclass
class Elected:
    term: int
    keys: dict[str, bytes]  # The ledger, and the timelines of unfinished runs, read after the term began.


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


Event = Message | Tick | Done | Elected | Deposed | Committed | Ask
Effect = Send | Job | Commit


@dataclass
class Term:
    """All that a leader forgets when it stops leading."""

    number: int
    ledger: Ledger
    timelines: dict[str, bytes]
    dispatcher: Dispatcher
    scheduler: Scheduler = field(default_factory=Scheduler)
    conductors: dict[str, Conductor] = field(default_factory=dict)
    opening: dict[str, float] = field(default_factory=dict)  # When each run's program may next be opened.
    staged: dict[str, tuple[str, float]] = field(default_factory=dict)  # Its folder, and since when.
    errands: dict[str, Errands] = field(default_factory=dict)
    reviewed: dict[str, tuple[float, int]] = field(default_factory=dict)
    old_since: dict[str, float] = field(default_factory=dict)
    asks: deque[Ask] = field(default_factory=deque)
    asks_go_first: bool = False
    filled_commit: str = ""  # The run that last did. It now goes last, or it could starve the others.
    committing: Changes | None = None
    answers: list[tuple[Ask, str | Exception]] = field(default_factory=list)
    unfinished: dict[str, None] = field(default_factory=dict)
    to_review: deque[str] = field(default_factory=deque)
    round_began_s: float = -REVIEW_EVERY_S

    def wants(self) -> dict[str, list[Want]]:
        """By machine. What attempts wait for comes before repairs."""
        wants = defaultdict(list)
        for errands in [*(each.errands for each in self.conductors.values()), *self.errands.values()]:
            for (machine, _), want in errands.wants.items():
                wants[machine].append(want)
        return wants


class Coordinator:
    def __init__(self, address: str, machine: str, grace_s: float, copy_count: int) -> None:
        self._address, self._machine = address, machine
        self.clock = Clock()
        self.roster = Roster(self.clock, grace_s, copy_count)
        self.term: Term | None = None
        self._fit_s = 0.0
        self._effects: list[Effect] = []

    @property
    def is_behind(self) -> bool:
        """Nodes have obeyed a later leader: we are deposed without knowing it, or the store lost writes."""
        return self.term is not None and self.roster.highest_term > self.term.number

    @property
    def is_unfit(self) -> bool:
        """Our disk, which programs and results pass through, has long been failing. Another should lead."""
        return self.term is not None and self.clock.now_s - self._fit_s > 2 * self.roster.grace_s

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
            case Tick():
                self.clock.advance(event)
                if term and not self.is_behind:
                    self._lead(term)
            case Done():
                event.deliver()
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
        ledger = Ledger()
        ledger.apply(elected.keys)
        timelines = {key: value for key, value in elected.keys.items() if not key.startswith(Ledger.PREFIX)}
        self.term = Term(elected.term, ledger, timelines, Dispatcher(self._address, self.roster))
        self.roster.begin_term(elected.term)
        self._fit_s = self.clock.now_s
        self._index(self.term)

    def _step_down(self) -> None:
        if term := self.term:
            for ask in [*term.asks, *(ask for ask, _ in term.answers)]:
                ask.answer(NotLeader())
            self.term = None
            self.roster.begin_term(0)

    def _committed(self, term: Term) -> None:
        assert term.committing is not None
        term.ledger.apply(term.committing)
        self._index(term)
        answers, term.answers, term.committing = term.answers, [], None
        for ask, value in answers:
            ask.answer(value)

    def _index(self, term: Term) -> None:
        runs = term.ledger.runs
        self.roster.declared = term.ledger.cluster.machines
        term.unfinished = {name: None for name, run in runs.items() if run.phase in UNFINISHED}
        for table in (term.conductors, term.opening, term.staged):
            for name in table.keys() - term.unfinished.keys():
                del table[name]
        for cache in (term.errands, term.reviewed, term.old_since):
            for name in cache.keys() - runs.keys():
                del cache[name]

    def _lead(self, term: Term) -> None:
        ledger = term.ledger
        self.roster.appoint_keepers()
        works = self.roster.has_working_disk
        if works(self._machine) or not any(map(works, self.roster.machines)):
            self._fit_s = self.clock.now_s
        for name, conductor in term.conductors.items():
            conductor.observe(ledger.runs[name], ledger.saved[name])
        if term.committing is None:
            term.asks_go_first = not term.asks_go_first  # In turn, so that neither people nor runs starve.
            first, second = (self._obey, self._decide) if term.asks_go_first else (self._decide, self._obey)
            if changes := first(term) or second(term):
                term.committing = changes
                self._effects.append(Commit(term.number, changes))
        runs = [ledger.runs[name] for name in term.unfinished]
        self._effects += term.dispatcher.orders(ledger, runs, term.conductors, term.wants())

    def _obey(self, term: Term) -> Changes:
        """Carry out the waiting commands in one commit. Each sees the effects of those before it."""
        changes: Changes = {}
        ledger = term.ledger.copy() if term.asks else term.ledger
        while term.asks and _size(changes) <= COMMIT_BYTES:
            ask = term.asks.popleft()
            answer: str | Exception
            try:
                own, answer = carry_out(ask.command, ledger, self.clock.wall_s, self.roster.is_listed)
                if isinstance(ask.command, Submit):
                    term.staged[answer] = ask.command.folder, self.clock.now_s
            except Refused as refusal:
                own, answer = {}, refusal
            ledger.apply(own)
            changes |= own
            if changes:
                term.answers.append((ask, answer))
            else:
                ask.answer(answer)
        return changes

    def _decide(self, term: Term) -> Changes:
        """Draft what should change in each run, until the commit is full."""
        ledger, declared = term.ledger, self.roster.declared
        if back := [m for m, state in declared.items() if state == "gone" and self.roster.is_listed(m)]:
            return ledger.cluster_with(machines={m: state for m, state in declared.items() if m not in back})

        grants = self._grant_nodes(term)
        changes: Changes = {}
        size = 0
        for name in self._agenda(term):
            draft = Draft(ledger.runs[name], ledger.saved[name], self.clock.wall_s)
            if draft.run.phase == "staging":
                if not self._stage(term, draft):
                    changes |= erase(draft.run)
                    continue
            else:
                self._review(term, draft)
            if draft.run.phase == "active" and name in term.conductors:
                term.conductors[name].decide(draft, grants.get(name, []))
            elif draft.run.phase == "active" and name in term.unfinished:
                self._open(term, draft.run)
            changes |= (own := draft.changes(ledger))
            size += _size(own)
            if size > COMMIT_BYTES:
                term.filled_commit = name
                break
        return changes

    def _grant_nodes(self, term: Term) -> dict[str, list[Worker]]:
        runs, workers = term.ledger.runs, self.roster.workers()
        claims = [each.claim(runs[name]) for name, each in term.conductors.items() if not runs[name].held]
        self.roster.isolated = frozenset(claim.run for claim in claims if claim.isolation)
        kinds = {worker.name: self.roster.nodes[worker.name].identity.arithmetic for worker in workers}
        return term.scheduler.grant(self.clock.now_s, claims, workers, kinds)

    def _agenda(self, term: Term) -> list[str]:
        """The runs to look at now: all that are unfinished, and the next few of the others."""
        runs, now_s = term.ledger.runs, self.clock.now_s
        if not term.to_review and now_s - term.round_began_s >= REVIEW_EVERY_S:
            term.to_review, term.round_began_s = deque(runs), now_s
        others = [term.to_review.popleft() for _ in range(min(REVIEWS_PER_TICK, len(term.to_review)))]
        names = [*term.unfinished | {name: None for name in others if name in runs}]
        first = names.index(term.filled_commit) + 1 if term.filled_commit in names else 0
        return names[first:] + names[:first]

    def _errands(self, term: Term, run: str) -> Errands:
        if run not in term.errands:
            term.errands[run] = Errands(self.roster)
        return term.errands[run]

    def _stage(self, term: Term, draft: Draft) -> bool:
        """Confirm a run once its inputs are safe. False if its client has long since given up."""
        run, errands = draft.run, self._errands(term, draft.run.id)
        folder, since_s = term.staged.setdefault(run.id, ("", self.clock.now_s))
        errands.begin()
        made_at = {
            name: (self._machine, f"{folder}/{content_of(name)}") if folder else None
            for name in run.input_names
        }
        if copies := errands.secure_all(made_at, run.number):
            draft.save(copies)
            draft.update(phase="active")
            draft.record("submitted", owner=run.spec.owner, name=run.spec.name)
        return bool(copies or run.event) or self.clock.now_s - since_s < STAGING_LIMIT_S

    def _review(self, term: Term, draft: Draft) -> None:
        """Look after the run's saved files, and keep here those that the leader reads and serves."""
        run, now_s = draft.run, self.clock.now_s
        at_s, version = term.reviewed.get(run.id, (-REVIEW_EVERY_S, 0))
        errands = self._errands(term, run.id)
        if now_s - at_s < REVIEW_EVERY_S / 2 and not (errands.wants and version != self.roster.files_version):
            return
        term.reviewed[run.id] = now_s, self.roster.files_version
        custody.review(draft, self.roster, errands)
        if run.ended_at is None or draft.wall_s - run.ended_at <= OLD_AFTER_S:
            term.old_since.pop(run.id, None)
        elif now_s - term.old_since.setdefault(run.id, now_s) > WRONG_DATE_LASTS_S:
            draft.shorten_history(OLD_HISTORY_LENGTH)
        if run.phase in ("active", "done"):
            for name in [*draft.run.program_and_request, *(point.file for point in draft.saved.points)]:
                errands.bring(name, self._machine)

    def _open(self, term: Term, run: Run) -> None:
        """Give the run a conductor, once its program is on this machine."""
        names = run.program_and_request
        if self.clock.now_s < term.opening.get(run.id, 0.0):
            return
        if not all(self.roster.has(self._machine, name) for name in names):
            return

        def done(opened: tuple[Program, Request]) -> None:
            program, request = opened
            if run.id in term.opening:
                frames = decode_frames(term.timelines.pop(timeline_key(run.id), None))
                now, saved = term.ledger.runs[run.id], term.ledger.saved[run.id]
                term.conductors[run.id] = Conductor(
                    now, saved, program, reading_layers(request, program.header), frames, self.roster
                )

        def failed(_: Exception) -> None:
            term.opening[run.id] = self.clock.now_s + RETRY_OPEN_S

        term.opening[run.id] = float("inf")
        self._effects.append(
            Job("open", partial(open_program, program_name=names[0], request_name=names[1]), done, failed)
        )


def _size(changes: Changes) -> int:
    return sum(len(key) + len(value or b"") for key, value in changes.items())
