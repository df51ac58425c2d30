"""A node as a lender: it does steps of other nodes' gates. borrower.py has the other side.

A lender decides little and promises nothing. It tells a borrower how busy it is, does the steps that it is
sent, and keeps what a loan's next step needs. It may drop a loan at any moment, and does so when the borrower
no longer lists it or falls silent, when the leader no longer names the borrower, and when the node needs the
memory. Whatever goes wrong here is no failure of any run, and the leader does not hear of it as one.
"""

from collections.abc import Callable, Iterable, Iterator
from itertools import count
from typing import NamedTuple

from msgspec import Struct

from bondchain.mps.loans import Held
from bondchain.protocol.bounds import MOST_BYTES
from bondchain.protocol.effects import Send
from bondchain.protocol.loans import Cargo, Loan, LoanAnswer, LoanList, LoanOffer, LoanRequest
from bondchain.protocol.messages import Lending, Partner
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.dealing import Hand
from bondchain.protocol.tasks import LentStepDone, RunLentStep

FORGET_AFTER_S = 4.0  # A borrower repeats its list many times in so long.
WANTS_NEWS_S = 0.5  # One that has sent none for so long has no gate under way.
HANGS_AFTER_S = 60.0  # The steps under way hang if none has counted any work for so long.


class _KeptLoan(Struct, eq=False):
    borrower: Partner
    loan: Loan
    last_round: int = -1  # For which a request has come.
    task: RunLentStep | None = None  # It waits for a thread, or is under way.
    held: Held | None = None  # Between two steps.

    @property
    def left_s(self) -> float:
        """The cost of what is left of its present step."""
        return self.task.left_s if self.task else self.loan.cost_s if self.last_round < 0 else 0.0


class _Customer(Struct):
    """One life of a borrower."""

    heard_s: float = 0.0
    serial: int = 0  # These two are of its newest list.
    likely_s: float = 0.0
    entries: dict[int, _KeptLoan] = {}  # By the loan's number.


class _Allowed(NamedTuple):
    borrower: Partner
    runs: set[str]


class Lender:
    def __init__(self, node: NodeContext, free_hand: Callable[[], Hand]) -> None:
        """`free_hand` tells what the node could do for others, if it had no loans."""
        self._node, self._clock, self._free_hand = node, node.clock, free_hand
        # Both are by the borrower's name and incarnation.
        self._allowed: dict[tuple[str, int], _Allowed] = {}
        self._customers: dict[tuple[str, int], _Customer] = {}
        self.waiting: dict[RunLentStep, _KeptLoan] = {}  # For a thread, oldest first.
        self.running: dict[RunLentStep, _KeptLoan] = {}
        self.lent_s = 0.0  # The core time of all steps so far.
        self._serials = count(1)
        self._ended_terms = self._seen_terms = 0
        self._stepped_s = 0.0  # When the steps under way were last seen to get on.

    def follow(self, lendings: Iterable[Lending]) -> None:
        self._allowed = {}
        for lending in lendings:
            for borrower in lending.borrowers:
                key = borrower.name, borrower.incarnation
                self._allowed.setdefault(key, _Allowed(borrower, set())).runs.add(lending.run)
        for entry in list(self._entries()):
            if not self._may_serve(entry.borrower, entry.loan):
                self._drop(entry)

    def hear(self, message: LoanList | LoanRequest) -> None:
        key = message.sender, message.incarnation
        if allowed := self._allowed.get(key):
            customer = self._customers.setdefault(key, _Customer())
            customer.heard_s = self._clock.now_s
            if isinstance(message, LoanRequest):
                self._take_request(allowed.borrower, customer, message)
            elif message.serial > customer.serial:
                self._take_list(allowed.borrower, customer, message)

    def tick(self, is_any_waiting_for_memory: bool) -> None:
        for key, customer in list(self._customers.items()):
            if self._clock.waited_s(customer.heard_s) > FORGET_AFTER_S:
                for entry in list(customer.entries.values()):
                    self._drop(entry)
                del self._customers[key]
        if not self.running or is_any_waiting_for_memory or self._term_count != self._seen_terms:
            self._seen_terms, self._stepped_s = self._term_count, self._clock.now_s

    def next_task(self) -> RunLentStep:
        """Loans that have begun go first, as they hold memory and their gates are nearer their end."""
        task = min(self.waiting, key=lambda task: task.held is None)
        self.running[task] = self.waiting.pop(task)
        return task

    def finish(self, task: RunLentStep, result: LentStepDone | Exception) -> None:
        entry = self.running.pop(task)
        self._ended_terms += task.watch.term_count + 1
        if isinstance(result, LentStepDone):
            self.lent_s += result.cpu_s
        if entry.task is not task:
            return  # The loan was dropped meanwhile.
        if isinstance(result, Exception):
            self._refuse(entry)
        else:
            entry.task, entry.held = None, result.held
            self._answer(entry, Cargo(result.answer))
            self._offer_to_all()

    def refuse_all(self) -> bool:
        """Say whether there was any loan."""
        entries = list(self._entries())
        for entry in entries:
            self._refuse(entry)
        return bool(entries)

    @property
    def hangs(self) -> bool:
        return bool(self.running) and self._clock.waited_s(self._stepped_s) > HANGS_AFTER_S

    def with_loans(self, hand: Hand, but_those_of: Partner | None = None) -> Hand:
        """The same node, with the work and the memory of its loans counted."""
        entries = [each for each in self._entries() if not _is_same_life(each.borrower, but_those_of)]
        size_bytes = sum(each.loan.memory_bytes + each.loan.request_bytes for each in entries)
        work_s = hand.work_s + sum(each.left_s for each in entries)
        later_s = hand.later_s + sum(each.loan.later_cost_s for each in entries)
        return Hand(hand.speed, work_s, later_s, hand.room_bytes - size_bytes)

    def _take_list(self, borrower: Partner, customer: _Customer, listed: LoanList) -> None:
        """A loan counts as work from when it is listed, so that other borrowers soon know of it."""
        wanted, kept_before = {loan.number for loan in listed.loans}, set(customer.entries)
        for number, entry in list(customer.entries.items()):
            if number < listed.serial and number not in wanted:
                self._drop(entry)
        for loan in listed.loans:
            self._entry_for(borrower, customer, loan)
        customer.serial, customer.likely_s = listed.serial, listed.likely_s
        if customer.entries.keys() == kept_before:
            self._offer(borrower, customer)
        else:
            self._offer_to_all()

    def _offer_to_all(self) -> None:
        """Borrowers deal their parts a few at a time, so those that have gates under way want the news."""
        for key, customer in self._customers.items():
            if key in self._allowed and self._clock.now_s - customer.heard_s < WANTS_NEWS_S:
                self._offer(self._allowed[key].borrower, customer)

    def _offer(self, borrower: Partner, customer: _Customer) -> None:
        hand = self.with_loans(self._free_hand(), but_those_of=borrower)
        others_likely_s = sum(each.likely_s for each in self._customers.values() if each is not customer)
        begun = {number: entry for number, entry in customer.entries.items() if entry.last_round >= 0}
        offer = LoanOffer(
            self._node.name,
            borrower.name,
            borrower.incarnation,
            serial=next(self._serials),
            echo=customer.serial,
            speed=hand.speed,
            work_s=hand.work_s + others_likely_s,
            later_s=hand.later_s,
            room_bytes=0 if self.hangs else int(min(max(0, hand.room_bytes), MOST_BYTES)),
            borrower_count=len(self._allowed),
            progress={number: (entry.last_round, entry.left_s) for number, entry in begun.items()},
            term_count=self._term_count,
        )
        self._node.effects.append(Send(borrower.address, offer))

    def _take_request(self, borrower: Partner, customer: _Customer, request: LoanRequest) -> None:
        loan = request.loan
        entry = self._entry_for(borrower, customer, loan)
        if entry is None or entry.task or loan.round <= entry.last_round:
            return  # It comes late, or for the second time.
        task = RunLentStep(request.cargo.pieces, entry.held, self._node.threads, cost_s=loan.cost_s)
        task.memory_bytes = loan.memory_bytes if entry.held is None else 0
        entry.loan, entry.last_round = loan, loan.round
        entry.task, entry.held = task, None
        self.waiting[task] = entry
        self._offer_to_all()

    def _entry_for(self, borrower: Partner, customer: _Customer, loan: Loan) -> _KeptLoan | None:
        """A loan is new until a later list has come. After that, one that is not here is over."""
        if (
            loan.number > customer.serial
            and loan.number not in customer.entries
            and self._may_serve(borrower, loan)
        ):
            customer.entries[loan.number] = _KeptLoan(borrower, loan)
        return customer.entries.get(loan.number)

    def _may_serve(self, borrower: Partner, loan: Loan) -> bool:
        allowed = self._allowed.get((borrower.name, borrower.incarnation))
        return allowed is not None and loan.run in allowed.runs

    def _answer(self, entry: _KeptLoan, cargo: Cargo) -> None:
        borrower, loan = entry.borrower, entry.loan
        answer = LoanAnswer(
            self._node.name, borrower.name, borrower.incarnation, loan.number, loan.round, cargo
        )
        self._node.effects.append(Send(borrower.address, answer))

    def _refuse(self, entry: _KeptLoan) -> None:
        """The borrower would find out by itself, but only after its patience."""
        self._answer(entry, Cargo(()))
        self._drop(entry)

    def _drop(self, entry: _KeptLoan) -> None:
        del self._customers[entry.borrower.name, entry.borrower.incarnation].entries[entry.loan.number]
        if entry.task:
            entry.task.watch.stop()
            self.waiting.pop(entry.task, None)
        entry.task = entry.held = None

    def _entries(self) -> Iterator[_KeptLoan]:
        return (entry for customer in self._customers.values() for entry in customer.entries.values())

    @property
    def _term_count(self) -> int:
        return self._ended_terms + sum(task.watch.term_count for task in self.running)


def _is_same_life(one: Partner, other: Partner | None) -> bool:
    return other is not None and (one.name, one.incarnation) == (other.name, other.incarnation)
