"""Ladders: one circuit at several bond caps, for error bars or until a tolerance is met.

A *rung* is one run of a ladder. This file has what a user asks for (`Ladder`) and is told (`Climb`).
policies.py says which rungs run, and tolerance.py how a tolerance chooses them.
"""

import math
from collections.abc import Sequence
from typing import Annotated, NamedTuple, get_args

from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.gate import MOST_DRIFT, Truncation
from bondchain.mps.program import Header
from bondchain.mps.tensor import MOST_BOND
from bondchain.readout.request import (
    MAX_POINTS,
    Request,
    check_truncation,
    series_layers,
    share_of_size_limit,
)
from bondchain.results.evidence import FAR_ENOUGH
from bondchain.results.fields import Rung, Trust

MOST_CAPS = 64
MOST_POINTS = 4 * MAX_POINTS  # Of all the given caps together.
MOST_RESULTS = 3  # All rungs together may be so many times as large as the largest single result.
FIRST_CAP = 16  # A gate at a smaller one is hardly quicker.
THRESHOLD_POWER = 4  # See `truncation_of_rung`.
CAP_MULTIPLE = 8  # The kernel's tiles are filled best by such bonds.
MOST_RUNGS = 16  # Of a climb.
FIRST_THRESHOLD, LAST_STEP = 1.6e-3, 100  # After so many halvings, a threshold cuts less than rounding.
FIRST_ROOM = 352  # No more states can pass the first threshold.
NO_DRIFT = 31  # See `Footing`.
_FIRST_FOOTING = 2**31  # Above any cap.
LONGER_STEP = 2**50  # Added to a rung's number, it names that rung with twice the time step.

Cap = Annotated[int, Meta(ge=1, lt=2**31)]


class Footing(NamedTuple):
    """The settings of a climb's rung. Its number in the job holds them all, as they must never change."""

    step: int  # How often the first threshold is halved.
    drift_halvings: int  # The same for the limit on its drift, up to NO_DRIFT.
    cap: int

    @classmethod
    def of(cls, number: int) -> "Footing | None":
        """None if the number is simply a cap."""
        rest, cap = divmod(number - _FIRST_FOOTING, MOST_BOND)
        return cls(*divmod(rest, NO_DRIFT + 1), cap + 1) if number >= _FIRST_FOOTING else None

    @property
    def number(self) -> int:
        rest = self.step * (NO_DRIFT + 1) + self.drift_halvings
        return _FIRST_FOOTING + rest * MOST_BOND + min(self.cap, MOST_BOND) - 1

    @property
    def threshold(self) -> float:
        return math.ldexp(FIRST_THRESHOLD, -self.step)


def fineness(number: int) -> tuple[int, int, int]:
    """Orders rungs as a climb runs them. Their numbers do not, since a larger cap may go with more drift."""
    footing = Footing.of(number)
    return (footing.step, footing.cap, footing.drift_halvings) if footing else (-1, number, 0)


class SavedRungs(Struct, frozen=True):
    """What a climb cannot tell from its points: that it was asked for less, or has met the memory.

    It then begins with the rungs that it has, by their numbers.
    """

    rungs: tuple[int, ...] = ()
    ended_count: int = 0  # It does not stop below the last of so many. One more may be under way.
    lacks_memory: bool = False  # It goes no further, as the next rung did not fit.
    outgrown_twins: tuple[int, ...] | UnsetType = UNSET  # Rungs that did not fit with the longer step.
    of_circuits: tuple[tuple[int, "SavedRungs"], ...] | UnsetType = UNSET  # A list has only these, by place.

    @property
    def has_met_the_memory(self) -> bool:
        of_circuits = (own.has_met_the_memory for _, own in self.of_circuits or ())
        return bool(self.lacks_memory or self.outgrown_twins or any(of_circuits))

    def for_another_try(self) -> "SavedRungs":
        """There may be more memory by now."""
        of_circuits = tuple((place, own.for_another_try()) for place, own in self.of_circuits or ())
        return SavedRungs(self.rungs, self.ended_count, of_circuits=of_circuits or UNSET)


class Ladder(Struct, frozen=True, forbid_unknown_fields=True):
    """Either these caps, or with a tolerance whichever it takes, up to the last of these."""

    caps: Annotated[tuple[Cap, ...], Meta(min_length=1, max_length=MOST_CAPS)]  # Ascending.
    tolerance: float | None = None
    trust: Trust = "bars"  # Every bar must be below half the tolerance, or else every estimate below it.
    has_longer_step: bool | UnsetType = UNSET  # Of a Hamiltonian: see time_steps.py.

    @property
    def max_bond(self) -> int:
        return self.caps[-1]

    @property
    def first_rung(self) -> int:
        """Of a tolerance. Its cap leaves room for a rung with twice that."""
        return Footing(0, NO_DRIFT, min(FIRST_ROOM, self.max_bond // 2)).number

    def covers(self, other: "Ladder") -> bool:
        """Does it ask for at least as much? What either trusts is left aside."""
        if self.tolerance is None or other.tolerance is None:
            return self.tolerance == other.tolerance and set(other.caps) <= set(self.caps)
        return self.tolerance <= other.tolerance and self.max_bond >= other.max_bond

    def check(self, truncation: Truncation, request: Request) -> None:
        if list(self.caps) != sorted(set(self.caps)) or self.max_bond != truncation.max_bond:
            raise BadInput("a ladder's caps must ascend to the run's bond cap.", "sort them.")
        if len(self.caps) > MOST_CAPS:
            raise BadInput(f"a ladder has at most {MOST_CAPS} caps.", "give fewer, or a tolerance.")
        if self.max_bond == 1:
            raise BadInput("error bars need a second run at half the bond cap.", "give a cap of 2 or more.")
        check_truncation(replace(truncation, max_bond=self.caps[0]))
        check_trust(self.trust, self.tolerance is not None)
        if self.tolerance is None:
            return
        if not 0 < self.tolerance < math.inf:
            raise BadInput(f"the tolerance cannot be {self.tolerance}.", "choose one above 0, such as 1e-3.")
        if truncation.threshold:
            raise BadInput(
                "a tolerance cannot be given with a threshold: it chooses its own.",
                "leave out one of the two. With a threshold, ask for error_bars (--error-bars).",
            )
        if len(self.caps) > 1:
            raise BadInput("a tolerance chooses its own bond caps.", "give only the largest that it may use.")
        if request.stop_below_fidelity is not None:
            raise BadInput(
                "a run with a tolerance cannot stop below a fidelity: its caps would end at different gates.",
                "leave out one of the two.",
            )

    def most_rungs(self, qubit_count: int) -> int:
        """With a tolerance: about one for each third by which its bonds can grow."""
        if self.tolerance is None:
            return len(self.caps)
        count, cap = 1, min(FIRST_CAP, self.max_bond // 2)
        while cap < min(self.max_bond, 2 ** min(qubit_count // 2, 31)):
            count, cap = count + 1, min(rounded_cap(cap / FAR_ENOUGH), 2 * cap)
        return min(count, MOST_RUNGS)

    def check_size(self, request: Request, header: Header) -> None:
        """The leader holds the results of all rungs at once, so the limits are on their sum."""
        rung_count = self.most_rungs(header.held_count)
        share = share_of_size_limit(replace(request, probes=True), header)
        if rung_count * share > MOST_RESULTS:
            raise BadInput(
                f"the ladder may have {rung_count} caps, and their results would be too large together.",
                f"give at most {int(MOST_RESULTS / share)} caps yourself, or ask for fewer shots, smaller "
                "correlation tables or fewer points in time.",
            )
        if len(self.caps) * len(series_layers(request, header)) > MOST_POINTS:
            raise BadInput(
                f"the series of all the ladder's caps would have more than {MOST_POINTS:,} points.",
                "give fewer caps, or read less often.",
            )


def check_trust(trust: str, has_tolerance: bool) -> None:
    if trust not in get_args(Trust):
        raise BadInput(f"trust cannot be {trust!r}.", "give bars or estimate.")
    if trust == "estimate" and not has_tolerance:
        raise BadInput(
            "trust says when a tolerance is met, and there is none.",
            "give a tolerance, or leave out trust. Every run with error bars has the estimates too.",
        )


def choose_ladder(
    caps: Sequence[int], error_bars: bool, tolerance: float | None, trust: Trust = "bars"
) -> Ladder | None:
    """What the user's options amount to. `error_bars` adds half the cap, where that is needed."""
    caps = sorted(set(caps))
    check_trust(trust, tolerance is not None)
    if tolerance is not None:
        return Ladder(tuple(caps), tolerance, trust)
    if error_bars and caps and caps[0] > FAR_ENOUGH * caps[-1]:
        half_cap = max(1, caps[-1] // 2)
        return Ladder(tuple(sorted({half_cap, *caps})))
    return Ladder(tuple(caps)) if len(caps) > 1 else None


def truncation_of_rung(truncation: Truncation, number: int) -> Truncation:
    """From that of the job. The number is a `Footing`'s, or else the rung's cap.

    Rungs with one threshold would share all that it cuts, and might not differ at all. So half the cap goes
    with 16 times the job's threshold, which leaves about 4 times the error.
    """
    if footing := Footing.of(number):
        drift = math.ldexp(MOST_DRIFT, -footing.drift_halvings) * (footing.drift_halvings < NO_DRIFT)
        return replace(truncation, max_bond=footing.cap, threshold=footing.threshold, drift=drift)
    threshold = (truncation.threshold or 0.0) * (truncation.max_bond / number) ** THRESHOLD_POWER
    return replace(truncation, max_bond=number, threshold=min(threshold, 1.0))


def rounded_cap(cap: float) -> int:
    return CAP_MULTIPLE * math.ceil(cap / CAP_MULTIPLE)


class Climb(Struct, frozen=True):
    """How far a ladder has got."""

    rungs: tuple[Rung, ...] = ()  # Those that have ended, smallest cap first.
    next_cap: int | None = None  # The largest under way. None at the end: the last rung gives the result.
    tolerance_met: bool | None = None  # Known at the end, if there is a tolerance.
    likely_cap: int | None = None  # A guess at the cap that would meet it, even if that is not allowed,
    likely_cost: float | None = None  # and at that rung's time, as a multiple of the last whole rung's.
    likely_threshold: float | None = None  # That rung's.
    estimate_met_at: int | None = None  # The cap of the first rung at which `--trust estimate` would end.
    # The numbers of that rung and of the one under way. Up to release 0.3, those were their caps.
    estimate_met_by: int | None = None
    next_number: int | None = None
    next_threshold: float | None = None
    lacked_memory: bool = False  # It has ended because its next rung did not fit.

    @property
    def is_past_estimate(self) -> bool:
        """It goes on only for the sake of the bars."""
        return bool(self.estimate_met_at and self.next_cap)

    @property
    def whole_rungs(self) -> list[int]:
        """The numbers of those that were not given up."""
        return [rung.member for rung in self.rungs if not rung.given_up]

    @property
    def rung_under_way(self) -> int | None:
        return self.next_number or self.next_cap

    @property
    def up_to_estimate(self) -> tuple[Rung, ...]:
        """The rungs of `--trust estimate`, or none if the estimates have yet to meet the tolerance."""
        last = fineness(self.estimate_met_by or self.estimate_met_at or 0)
        return tuple(rung for rung in self.rungs if fineness(rung.member) <= last)

    def trying(self, number: int | None) -> "Climb":
        if number and (footing := Footing.of(number)):
            return replace(self, next_cap=footing.cap, next_number=number, next_threshold=footing.threshold)
        return replace(self, next_cap=number, next_number=None, next_threshold=None)


def describe_limits(cap: int, threshold: float | None) -> str:
    """What tells a climb's rungs apart."""
    return f"threshold {threshold:.2g}" if threshold else f"cap {cap:,}"


def describe_rung(rung: Rung) -> str:
    bond = f" (bond {rung.widest:,})" if rung.widest else ""
    return describe_limits(rung.max_bond, rung.threshold) + bond


def describe_estimate_met(climb: Climb) -> str:
    return describe_rung(climb.up_to_estimate[-1])


def describe_outlook(climb: Climb) -> str:
    if climb.likely_cap is None:
        return ""
    return (
        f"A cap of about {climb.likely_cap:,} may meet the tolerance, "
        f"and take {climb.likely_cost:,g} times as long as the last rung."
    )
