"""One coordinator: a follower until it is elected, and then the leader until it is deposed.

A follower only listens to the nodes' reports, so that it knows them all when its turn comes. The runtime
takes the store's lease, reads the ledger, and says `Elected`. A `Term` then begins, which makes every
decision: term.py says what a new leader does first.

If a commit fails, nobody can say whether it happened. The leader resigns, and whoever leads next reads the
store afresh, under a term that shuts the old commit out. A commit that is too large has surely not
happened, and that costs a job, and not the term. While the store is full, only commands are committed.
"""

from bondchain.protocol.cluster.guests import GuestAllowance
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import (
    CallRefused,
    Clock,
    Committed,
    Deposed,
    Elected,
    HungUp,
    LeaderEffect,
    Rejected,
    Send,
    StoreRoom,
    Tick,
)
from bondchain.protocol.leader.commands import Ask
from bondchain.protocol.leader.containment import Containment
from bondchain.protocol.leader.handover import Handover, PostedReachability, SubmissionUnwritten
from bondchain.protocol.leader.term import Term
from bondchain.protocol.messages import Message, Ping, Report
from bondchain.protocol.tasks import ProbeDisk, TaskDone
from bondchain.schemas.refusals import NotLeader

CoordinatorEvent = (
    Message
    | Tick
    | TaskDone
    | HungUp
    | CallRefused
    | Elected
    | Deposed
    | Committed
    | Rejected
    | StoreRoom
    | Ask
    | PostedReachability
    | SubmissionUnwritten
)


class Coordinator:
    def __init__(self, address: str, machine: str, grace_s: float, copy_count: int) -> None:
        self.clock = Clock()
        self.roster = Roster(self.clock, grace_s, copy_count, machine)
        self.handover = Handover(address, self.roster)
        self._guests = GuestAllowance(self.roster)
        self.term: Term | None = None
        self._effects: list[LeaderEffect] = []
        self._containment = Containment(self.roster, self._effects.append)  # A term has its own.

    @property
    def is_behind(self) -> bool:
        """Nodes have obeyed a later leader: we are deposed without knowing it, or the store lost writes."""
        return self.term is not None and self.roster.highest_term > self.roster.term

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
        self.roster.closing = True
        if (term := self.term) is None or term.committing is not None:
            return False
        return not any(run.plan for job in term.unfinished for run in term.ledger.runs_in(job))

    def handle(self, event: CoordinatorEvent) -> list[LeaderEffect]:
        term = self.term
        match event:
            case Report():
                with self._containment.guard_machine(event.identity.machine):
                    self.roster.hear(event)
                    self._guests.charge(event)
                    self.handover.hear(event)
            case HungUp(node):
                if self.roster.see_hang_up(node):  # A call shows at once whether it is dead.
                    self._effects.append(Send(node.address, Ping(self.handover.address, 0)))
            case CallRefused(address):
                self.roster.see_refusal(address)
            case PostedReachability():
                self.handover.compare(event)
            case SubmissionUnwritten():
                self.handover.is_disk_in_doubt = True
            case StoreRoom():
                self.roster.store_room = event
            case Tick():
                self.clock.advance(event)
                self.roster.excuse_long_step()
                self.roster.note_hung_write(self.roster.own_machine, event.hung_write_s)
                self.roster.note_hung_read(self.roster.own_machine, event.hung_read_s)
                self._effects += self.handover.tick()
                if term and not self.is_behind:
                    term.tick()
            case TaskDone(task=ProbeDisk()):
                self.handover.finish_probe(event.result)
            case TaskDone() if term:
                term.finish_read(event)
            case Elected():
                self._step_down()
                self.term = Term(event, self.roster, self.handover, self._effects.append)
            case Deposed():
                self._step_down()
            case Committed() if term and term.number == event.term:
                term.committed()
            case Rejected() if term and term.number == event.term:
                term.rejected(event.why)
            case Ask() if term and not self.is_behind:
                term.asks.append(event)
            case Ask():
                event.answer(NotLeader())
        effects = self._effects.copy()
        self._effects.clear()
        return effects

    def _step_down(self) -> None:
        if self.term:
            self.term.end()
            self.term = None
