"""Which machine gets which part of a gate, and how long the gate then takes.

    owner     [ first steps .......... ]|[ later steps ........ ]
    lender    request ─> [ first step ] |[ later steps ] ─> answer
    lender      ...  request ─> [ ... ] |[ ... ] ─> answer

All first steps must end before any later one begins. Requests take turns on the owner's link, largest first,
and so do the answers, as they become ready.

A part's work grows faster than its bytes. So it is the large parts that are lent, and the owner keeps the
many small ones. It may also keep the very largest, which then need not wait for the link. Every deal of these
two kinds is tried.
"""

from collections.abc import Iterator, Sequence
from operator import methodcaller
from typing import NamedTuple

from msgspec import Struct

from bondchain.mps.loans import LoanStep
from bondchain.schemas.link_speed import LinkSpeed

# What the owner's cores spend on each byte that it sends (a copy, a checksum and TLS), and on each that comes
# back, which is also probed.
SENDING_S_PER_BYTE, ACCEPTING_S_PER_BYTE = 0.8e-9, 1.6e-9
WORTH_MORE_PARTS = 0.98  # A deal that lends more may take only this share of the time.
# The leader orders the lenders differently for each borrower. Noise in their speeds should not undo that.
HANDICAP_PER_PLACE = 0.04
# Four threads made one component of side 1,300 2.3 times as fast, and its whole gate 3.6.
LONE_EXPONENT = 0.3


class Hand(Struct, frozen=True):
    """A node that could do parts."""

    speed: float  # See pace.py.
    work_s: float  # The cost of what it has to do anyway,
    later_s: float  # and of the later steps that will follow from that.
    room_bytes: float
    link: LinkSpeed | None = None  # Between it and the owner. None for the owner itself.
    threads: int = 1
    borrower_count: int = 1  # How many may ask it.

    @property
    def lone_speed(self) -> float:
        """Of one step. It takes several side by side to use all the cores well."""
        return float(self.speed / self.threads**LONE_EXPONENT)

    def would_keep_waiting(self, step: LoanStep, arrival_s: float) -> bool:
        """Would a step that arrives after so long find the cores well used for much of its own time?"""
        return self.work_s - arrival_s * self.speed > step.cost_s * (0.5 if self.threads == 1 else 1.5)


class Deal(NamedTuple):
    places: list[int]  # For each step, the index of its hand.
    duration_s: float
    fits: bool  # If not, the owner has more parts than it has room for.


def deal(steps: Sequence[LoanStep], hands: Sequence[Hand], sent_s: float = 0.0) -> Deal:
    """The steps come costliest first. The first hand is the owner, and the lenders follow, best first.

    Earlier requests occupy the owner's link until `sent_s`.
    """
    deals = [*_deals(steps, hands, sent_s, kept_count=1), *_deals(steps, hands, sent_s, kept_count=0)]
    deals = [each for each in deals if each.fits] or deals
    shortest_s = min(each.duration_s for each in deals)
    good_ones = (each for each in deals if WORTH_MORE_PARTS * each.duration_s <= shortest_s)
    return min(good_ones, key=lambda each: (-each.places.count(0), each.duration_s))


def _deals(
    steps: Sequence[LoanStep], hands: Sequence[Hand], sent_s: float, kept_count: int
) -> Iterator[Deal]:
    """The owner keeps the first so many steps. Each deal lends one more of those that follow."""
    lenders = [_Workload(place, hand, hand.link) for place, hand in enumerate(hands) if hand.link]
    places = [0] * len(steps)
    yield _timed(steps, places, hands[0], lenders)
    for index in range(kept_count, len(steps)):
        step = steps[index]
        if able := [each for each in lenders if each.may_take(step, hands[0])]:
            lender = min(able, key=methodcaller("end_with_s", step, sent_s))
            places[index], sent_s = lender.place, lender.add(step, sent_s)
            yield _timed(steps, places, hands[0], lenders)


class _Workload:
    """What one lender has been dealt."""

    def __init__(self, place: int, hand: Hand, link: LinkSpeed) -> None:
        self.place, self._hand, self._link = place, hand, link
        self._busy_s = hand.work_s / hand.speed  # Until when first steps keep all its cores busy,
        self.first_s = 0.0  # and when the last of them ends.
        self._later_s = hand.later_s / hand.speed  # How long its later steps take.
        self._size_bytes = 0
        self.answers: list[tuple[float, float, int]] = []  # When each sets out, how long it takes, its bytes.

    def may_take(self, step: LoanStep, owner: Hand) -> bool:
        """A part must not occupy the owner's link for longer than it would its cores: sites need the link."""
        crossing_s = (step.sent_bytes + step.answer_bytes + step.later_bytes) / self._link.bytes_per_s
        if crossing_s > (step.cost_s + step.later_cost_s) / owner.speed:
            return False
        return self._size_bytes + step.memory_bytes + step.sent_bytes <= self._hand.room_bytes

    def end_with_s(self, step: LoanStep, sent_s: float) -> float:
        """When it would be done, if the earlier requests are sent by `sent_s`. It only ranks lenders."""
        steps_s = self._later_s + (step.cost_s + step.later_cost_s) / self._hand.speed
        return (self._begin_s(step, sent_s) + steps_s) * (1 + HANDICAP_PER_PLACE * self.place)

    def add(self, step: LoanStep, sent_s: float) -> float:
        """Returns when this request too has been sent."""
        link, answer_bytes = self._link, step.answer_bytes + step.later_bytes
        self._busy_s = self._begin_s(step, sent_s) + step.cost_s / self._hand.speed
        sent_s += step.sent_bytes / link.bytes_per_s
        self.first_s = max(self.first_s, self._busy_s, sent_s + step.cost_s / self._hand.lone_speed)
        self._later_s += step.later_cost_s / self._hand.speed
        self._size_bytes += step.memory_bytes + step.sent_bytes
        ready_s = max(self._later_s, step.later_cost_s / self._hand.lone_speed) + 3 * link.delay_s
        self.answers.append((ready_s, answer_bytes / link.bytes_per_s, answer_bytes))
        return sent_s

    def _begin_s(self, step: LoanStep, sent_s: float) -> float:
        return max(self._busy_s, sent_s + step.sent_bytes / self._link.bytes_per_s + self._link.delay_s)


def _timed(steps: Sequence[LoanStep], places: list[int], owner: Hand, lenders: list[_Workload]) -> Deal:
    kept = [step for step, place in zip(steps, places, strict=True) if not place]
    sent_bytes = sum(step.sent_bytes for step, place in zip(steps, places, strict=True) if place)
    answers = sorted(answer for lender in lenders for answer in lender.answers)

    own_first_s = sum(step.cost_s for step in kept) + SENDING_S_PER_BYTE * sent_bytes
    first_s = (own_first_s + (owner.work_s if kept else 0.0)) / owner.speed
    first_s = max([first_s, *(lender.first_s for lender in lenders if lender.answers)])

    later_s, received_s = (owner.later_s + sum(step.later_cost_s for step in kept)) / owner.speed, 0.0
    if kept:
        first_s = max(first_s, kept[0].cost_s / owner.lone_speed)
        later_s = max(later_s, kept[0].later_cost_s / owner.lone_speed)
    for ready_s, crossing_s, size_bytes in answers:
        received_s = max(received_s, ready_s) + crossing_s
        later_s = max(later_s, received_s) + ACCEPTING_S_PER_BYTE * size_bytes / owner.speed
    return Deal(list(places), first_s + later_s, sum(step.memory_bytes for step in kept) <= owner.room_bytes)
