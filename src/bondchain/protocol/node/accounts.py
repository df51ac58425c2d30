"""What a borrower knows of one lender: its last offer, the parts that it has, and whether it keeps up.

The borrower does not ask why a lender fails to deliver. It may be dead, paused, cut off or starved, a step
may hang, or a message may be lost. In each case it either *stalls*, which is to show no new work for a
while, or is *overdue*: waiting for it has cost more than doing its parts at home would.
"""

from collections.abc import Iterator

from bondchain.protocol.effects import Send
from bondchain.protocol.loans import Cargo, LoanList, LoanOffer, LoanRequest
from bondchain.protocol.messages import Partner
from bondchain.protocol.node.context import NodeContext
from bondchain.protocol.node.dealing import Hand
from bondchain.protocol.node.lent_gate import LentGate, Part
from bondchain.protocol.node.link import SHARERS
from bondchain.protocol.node.pace import comparable_speed
from bondchain.schemas.link_speed import LinkSpeed

LIST_EVERY_S = 0.2
OFFER_WITHIN_S = 0.05  # Beyond two round trips. A sound lender's offer comes well within it.
STALLED_AFTER_S = 2.0  # Beyond the time that its bytes may need. Ten lists and offers in a row would be lost.
OVERDUE_FACTOR = 2  # Estimates may be off by so much.


class Account:
    def __init__(self, node: NodeContext, incarnation: int, lender: Partner, numbers: Iterator[int]) -> None:
        """`incarnation` is the borrower's own, and `numbers` is its count of loans and lists."""
        self._node, self._clock, self._numbers = node, node.clock, numbers
        self._ends, self.lender = (node.name, lender.name, incarnation), lender
        self.loans: dict[int, tuple[LentGate, Part]] = {}  # By number.
        self.offer: LoanOffer | None = None
        # It has let a gate wait in vain. No other waits for it until it is heard again.
        self.is_quiet = False
        self._listed: tuple[int, ...] = ()  # The loans in the last list,
        self._listed_s = 0.0  # and when that was sent.
        self._stepped_s = 0.0  # When it last showed new work, or was sent a request.
        self._requested_s = self._expected_s = 0.0  # Of the last request: when, and how long all should take.

    @property
    def link(self) -> LinkSpeed:
        own, other = self._node.link or self.lender.link, self.lender.link
        return LinkSpeed(max(own.delay_s, other.delay_s), min(own.bytes_per_s, other.bytes_per_s))

    @property
    def offer_within_s(self) -> float:
        return OFFER_WITHIN_S + 4 * self.link.delay_s

    def has_offered_since(self, serial: int) -> bool:
        return self.offer is not None and self.offer.echo > serial

    def hand(self, own_speed: float) -> Hand:
        assert self.offer is not None
        parts = [part for _, part in self.loans.values()]
        size_bytes = sum(part.loan.memory_bytes + part.loan.request_bytes for part in parts if part.loan)
        work_s = self.offer.work_s + sum(part.left_s for part in parts)
        later_s = self.offer.later_s + sum(part.step.later_cost_s for part in parts)
        room_bytes = self.offer.room_bytes - size_bytes
        speed = comparable_speed(self.offer.speed, self.lender.threads, own_speed, self._node.threads)
        return Hand(
            speed, work_s, later_s, room_bytes, self.link, self.lender.threads, self.offer.borrower_count
        )

    def send_list(self, likely_s: float = 0.0) -> None:
        self._listed, self._listed_s = tuple(self.loans), self._clock.now_s
        loans = tuple(part.loan for _, part in self.loans.values() if part.loan)
        self._node.effects.append(
            Send(self.lender.address, LoanList(*self._ends, next(self._numbers), loans, likely_s))
        )

    def send_list_if_due(self, is_in_use: bool) -> None:
        is_old = is_in_use and self._clock.now_s - self._listed_s >= LIST_EVERY_S
        if is_old or tuple(self.loans) != self._listed:
            self.send_list()

    def send_request(self, part: Part, cargo: Cargo) -> None:
        assert self.offer is not None and part.loan is not None
        self._node.effects.append(Send(self.lender.address, LoanRequest(*self._ends, part.loan, cargo)))
        self._requested_s = self._stepped_s = self._clock.now_s
        cost_s = self.offer.work_s + self.offer.later_s + sum(each.step.cost_s for each in self._awaited())
        self._expected_s = cost_s / self.offer.speed

    def hear(self, offer: LoanOffer) -> None:
        if self.offer and offer.serial <= self.offer.serial:
            return
        if self.offer and offer.term_count > self.offer.term_count:
            self._stepped_s = self._clock.now_s
        self.offer, self.is_quiet = offer, False
        for number in offer.progress.keys() & self.loans.keys():
            (gate, part), (last_round, left_s) = self.loans[number], offer.progress[number]
            if last_round == gate.round.number:
                part.lenders_left_s = left_s

    def requests_under_way_s(self) -> list[float]:
        """How long each request takes to cross that the lender does not have yet."""
        parts = (part for _, part in self.loans.values() if part.is_on_its_way)
        return [part.step.sent_bytes / self.link.bytes_per_s for part in parts]

    @property
    def crossing_s(self) -> float:
        """How long the bytes of its parts' present steps would take on a link of their own."""
        steps, link = (part.step for _, part in self.loans.values()), self.link
        return sum(step.sent_bytes + step.answer_bytes for step in steps) / link.bytes_per_s

    def fails_to_deliver(self, own_speed: float, all_crossings_s: float) -> bool:
        """The bytes of all lenders share the borrower's link, with each other and with sites."""
        if not (awaited := self._awaited()):
            return False
        patience_s = STALLED_AFTER_S + 4 * self.link.delay_s + SHARERS * all_crossings_s
        at_home_s = sum(part.step.fresh_cost_s for part in awaited) / own_speed
        due_s = patience_s + OVERDUE_FACTOR * self._expected_s + at_home_s
        waited_s = self._clock.waited_s
        return waited_s(self._stepped_s) > patience_s or waited_s(self._requested_s) > due_s

    @property
    def waited_s(self) -> float:
        return self._clock.waited_s(self._requested_s) if self._awaited() else 0.0

    def _awaited(self) -> list[Part]:
        return [part for _, part in self.loans.values() if part.is_awaited]
