"""Which machine gets which part of a gate, and how long the gate then takes.

    owner     [ first steps .......... ]|[ later steps ........ ]
    lender    request ─> [ first step ] |[ later steps ] ─> answer
    lender      ...  request ─> [ ... ] |[ ... ]              ... ─> answer

All first steps must end before any later one begins. Requests take turns on the owner's link, and so do the
answers. Those are taken to set out only when the last lender has finished, which errs against lending.
"""

from collections.abc import Sequence
from typing import NamedTuple

from msgspec import Struct

from bondchain.mps.loans import LoanStep
from bondchain.schemas.link_speed import LinkSpeed

COST_S_PER_BYTE = (
    1e-9  # What the owner's cores spend on a byte that crosses: hashing, TLS, checks and copies.
)


class Hand(Struct, frozen=True):
    """A node that could do parts."""

    speed: float  # See pace.py.
    work_s: float  # The cost of what it has to do anyway.
    room_bytes: float
    link: LinkSpeed | None = None  # Between it and the owner. None for the owner itself.


class Deal(NamedTuple):
    places: list[int]  # For each step, the index of its hand.
    duration_s: float
    fits: bool  # If not, the owner has more parts than it has room for.


class _Load(NamedTuple):
    """What one hand has been dealt."""

    first_s: float  # When its first steps end.
    later_s: float = 0.0  # How long its later ones take.
    size_bytes: int = 0


class _Dealt(NamedTuple):
    loads: list[_Load]
    sending_s: float = 0.0
    receiving_s: float = 0.0

    @property
    def duration_s(self) -> float:
        first_s = max(load.first_s for load in self.loads if load.size_bytes)
        lent_s = max((load.later_s for load in self.loads[1:]), default=0.0) + self.receiving_s
        return first_s + max(self.loads[0].later_s, lent_s)

    def with_step(self, step: LoanStep, place: int, hands: Sequence[Hand]) -> "_Dealt":
        loads, sending_s, receiving_s = list(self.loads), self.sending_s, self.receiving_s
        hand, (begin_s, later_s, size_bytes) = hands[place], loads[place]
        if link := hand.link:
            answer_bytes = step.answer_bytes + step.later_bytes
            sending_s += step.sent_bytes / link.bytes_per_s
            receiving_s += answer_bytes / link.bytes_per_s
            begin_s, size_bytes = max(begin_s, sending_s + 4 * link.delay_s), size_bytes + step.sent_bytes
            own, per_byte_s = loads[0], COST_S_PER_BYTE / hands[0].speed
            own_first_s = own.first_s + step.sent_bytes * per_byte_s
            loads[0] = _Load(own_first_s, own.later_s + answer_bytes * per_byte_s, own.size_bytes)
        loads[place] = _Load(
            begin_s + step.cost_s / hand.speed,
            later_s + step.later_cost_s / hand.speed,
            size_bytes + max(1, step.memory_bytes),
        )
        return _Dealt(loads, sending_s, receiving_s)


def deal(steps: Sequence[LoanStep], hands: Sequence[Hand]) -> Deal:
    """Each step, costliest first, goes where the gate then ends soonest. The first hand is the owner."""
    table = _Dealt([_Load(hand.work_s / hand.speed) for hand in hands])
    places, fits = [], True
    for step in steps:
        options = []
        for place, hand in enumerate(hands):
            option = table.with_step(step, place, hands)
            load = option.loads[place]
            is_overfull = load.size_bytes > hand.room_bytes
            if place == 0 or not is_overfull:
                options.append((is_overfull, option.duration_s, load.first_s + load.later_s, place, option))
        is_overfull, _, _, place, table = min(options)
        places.append(place)
        fits &= not is_overfull
    return Deal(places, table.duration_s if steps else 0.0, fits)
