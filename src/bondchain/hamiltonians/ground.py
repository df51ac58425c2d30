"""`bondchain.ground_state`, and the jobs of its search. journal/hamiltonians/cooling.md has the trials.

A start is cooled until its energy stops falling. So it would in an excited state, or in a mixture of close
levels. It has therefore `converged` only once another start has led to the same state, and none to a lower.
"""

import dataclasses
import itertools
import math
from collections.abc import Generator
from functools import partial
from typing import Any

from msgspec.structs import replace

from bondchain.circuit.models.flips import flipped_by
from bondchain.circuit.models.model import check_fits_header
from bondchain.circuit.refusals import Refusal
from bondchain.errors import BadInput
from bondchain.frontend.job import JobDescription
from bondchain.frontend.keywords import keywords_in_errors
from bondchain.frontend.overlap import overlap
from bondchain.hamiltonians.cooling_steps import ROUGH_ANGLE, CoolingPlan, parts_for, steps_for
from bondchain.hamiltonians.jobs import (
    NOT_SUPPORTED,
    Call,
    Jobs,
    NoFurtherJob,
    checked_time,
    described,
    run_for_python,
    with_fields,
    with_model,
    with_warning,
)
from bondchain.hamiltonians.sector import Sector
from bondchain.hamiltonians.steps import MOST_STEPS
from bondchain.hamiltonians.terms import as_text
from bondchain.readout.request import PauliSum
from bondchain.results.cooling import MOST_FALL, UNCONFIRMED, Doubts, energy_scale
from bondchain.results.result import Result

# An *angle* is a time in units of the Hamiltonian's `energy_scale`.
ANGLE_PER_QUBIT, LEAST_ANGLE = 3.0, 90.0  # Of all the cooling. A critical chain's gap falls with its length.
LEAST_SCALE = 1e-100  # Times are its inverse, and must fit a model.
MOST_DOUBLINGS = 3  # Of the time, each in a further job.
MOST_STARTS = 4
STIRRING_PER_QUBIT, LEAST_STIRRING = 0.75, 2  # In steps. Each carries a particle past nearly two qubits.
# Infidelities. Within the first, two states are one. Beyond the second, more time will not make them so.
SAME_STATE, OTHER_STATE = 1e-5, 1e-2
# A little more will do if its energy shows a level so far up, in inverse cooling times, that it would decay.
NEARLY_SAME_STATE, CLEAR_GAP = 1e-4, 3
# A higher start is still on its way if it has so many times the best one's variance, or the steps' own.
RESTLESS, VARIANCE_OF_STEPS = 100, 1e-10
FAR_ABOVE = 0.1  # In units of the energy scale. Rough steps cannot swap two levels that are so far apart.
_CLOSE_LEVELS = (
    "Not converged: two starts led to this energy, but to different states. The lowest level is degenerate, "
    "or the gap is tiny beside the largest weight. Split the levels by a field, or cool for longer."
)
_NOT_FOUND_AGAIN = (
    "Not converged: no other start led to so low an energy, so there may be a lower. Try other start bits, "
    "or cool for longer."
)
_NO_SECTOR_NAMED = "Not converged: no start bits were given, and all zeros lead nowhere. Give the sector's."
_MAY_HAVE_LEFT = (
    "Not converged: the state may have left the sector of its start. Read what should be conserved."
)
_LADDERS = dict.fromkeys(("error_bars", "tolerance", "trust"), "compare two caps, and look at the variance.")
REFUSED = NOT_SUPPORTED | _LADDERS | {"threshold": "give a bond cap.", "truncation": "leave it out."}


@keywords_in_errors()
def ground_state(hamiltonian: Any, max_bond: int, start_bits: Any = "", **options: Any) -> Result:
    """Cool in imaginary time, to the lowest state that the start bits lead to. See docs/hamiltonians.md.

    The result has `energy`, `variance` and `state`. It has `converged` if a second start leads to the same
    state. Otherwise it warns.

    Args:
        hamiltonian: One operator, as `observables` takes it, or a list of them.
        max_bond: The bond cap.
        start_bits: Qubit 0 first. If the Hamiltonian conserves their count of ones or its parity, so does the
            search. By default all are 0.
        options: Those of `evolve`, but for thresholds, compensation, error bars and tolerances. Also
            `observables`, and `cooling_time`: how long to cool the first start. By default, while its
            energy falls.
    """
    observables, time = options.pop("observables", None), options.pop("cooling_time", None)
    call = Call(hamiltonian, max_bond, observables, options | {"start_bits": start_bits})
    return run_for_python(partial(cooling_jobs, time=time), call)


def cooling_jobs(call: Call, time: Any = None) -> Jobs:
    time = checked_time("cooling time", time)
    precision = "double" if (asked := call.options.get("precision")) in (None, "auto") else asked
    hamiltonian, job = described(call, REFUSED, keep_state=True, precision=precision)
    if hamiltonian.drives:
        raise BadInput("a Hamiltonian that depends on time has no one ground state.", "give it at one time.")
    _check_keeps_sector(terms := hamiltonian.parts[0])
    try:
        check_fits_header(terms)
    except Refusal as refusal:
        raise BadInput(refusal.problem, refusal.fix) from None
    search = _Search(job, terms, hamiltonian.qubit_count, time, call)
    try:
        return (yield from search.run())
    except NoFurtherJob as reason:
        return with_warning(search.checked_best(), str(reason))


@dataclasses.dataclass
class _Start:
    job: JobDescription
    attempt: int  # How many starts came before it.
    plans: list[CoolingPlan]  # Of the jobs that it may yet have.
    result: Result = dataclasses.field(init=False)
    doubts: Doubts | None = None  # None unless its last job has run to its end.

    @property
    def should_go_on(self) -> bool:
        return bool(self.plans and self.doubts and self.doubts.fall)

    @property
    def has_settled(self) -> bool:
        return self.doubts is not None and not any(self.doubts)


class _Search:
    def __init__(
        self, job: JobDescription, terms: PauliSum, qubit_count: int, time: float | None, call: Call
    ) -> None:
        self._job, self._terms, self._qubit_count = job, terms, qubit_count
        self._scale, self._numbers = energy_scale(terms) or 1.0, itertools.count()
        if self._scale < LEAST_SCALE:
            raise BadInput(f"the weights are below {LEAST_SCALE:.0e}.", "choose other units.")
        usual = max(LEAST_ANGLE, ANGLE_PER_QUBIT * qubit_count)
        if (angle := time * self._scale if time else usual) > MOST_STEPS * ROUGH_ANGLE:
            raise BadInput(
                f"cooling would take more than {MOST_STEPS:,} steps.", "give a shorter cooling time."
            )
        self._sector = Sector(terms, job.start_state or job.request.start_bits)
        self._angle = max(angle, usual)  # Of the further starts.
        self._is_long = usual >= 3 * LEAST_ANGLE and not (time or call.is_only_job)
        self._names_a_sector = str(call.options.get("start_bits")) not in ("", "None")
        plans = _plans(angle, not job.start_state, self._is_long)
        self._may_glance = False
        self._best = _Start(job, 0, plans[:1] if time else plans)

    def run(self) -> Jobs:
        yield from self._cool(self._best)
        self._may_glance = self._has_relaxed_at_once()
        while self._best.should_go_on:
            yield from self._cool(self._best)
        if not (self._best.has_settled and self._sector.holds(self._best.result.state)):
            return self.checked_best()
        if self._sector.is_one_string:
            return self._with_verdict(None if self._names_a_sector else _NO_SECTOR_NAMED)
        for attempt in range(1, MOST_STARTS):
            plans = _plans(self._angle, True, self._is_long and not self._sector.is_constrained)
            other = _Start(self._job, attempt, plans)
            if (yield from self._agrees(other)):
                is_inside = self._sector.holds(self._best.result.state)  # It may have been cooled further.
                return self._with_verdict(None) if is_inside else self.checked_best()
            if other.doubts is None or self._best.doubts is None:
                return self._best.result
            if not self._sector.holds(other.result.state):
                continue
            if not (excess := self._excess_of(other)):
                return self._with_verdict(_CLOSE_LEVELS)
            if excess < 0:
                self._best = other
            if other.doubts.fall or self._is_restless(other) or not self._best.has_settled:
                break
        return self._with_verdict(_NOT_FOUND_AGAIN) if self._best.has_settled else self._best.result

    def checked_best(self) -> Result:
        """Raises BadInput if it has certainly left the sector of its start bits."""
        result = self._best.result
        if not result.has_state or (holds := self._sector.holds(result.state)):
            return result
        if holds is None or self._job.start_state:  # That may have had a little of many sectors.
            return self._with_verdict(_MAY_HAVE_LEFT)
        raise BadInput(
            f"the gates of the term {as_text(self._sector.obstacle)} cannot keep the sector of the start "
            "bits, and cooling has left it for a lower one.",
            "add terms that are constant in that sector, and make the others higher.",
        )

    def _cool(self, start: _Start, plan: CoolingPlan | None = None) -> Generator[JobDescription, Result]:
        """Runs this job, or else its next."""
        plan, stirring_steps = plan or start.plans.pop(0), 0
        is_first = start.job is self._job
        if is_first and start.attempt:
            far = math.ceil(STIRRING_PER_QUBIT * self._qubit_count) * self._sector.is_constrained
            stirring_steps = LEAST_STIRRING + far + start.attempt
        mixes = is_first and bool(start.attempt or not start.job.start_state)
        fields = steps_for(plan, self._scale, mixes, stirring_steps)
        fields["parts"] = parts_for(self._terms, self._qubit_count, start.attempt)
        job = with_model(
            start.job, next(self._numbers), cools=True, forbidden=self._sector.forbidden, **fields
        )
        start.result = result = yield job
        start.doubts = Doubts.of(result, self._scale) if result.has_state else None
        if start.doubts is not None:
            request = replace(job.request, start_bits="")
            start.job = dataclasses.replace(job, start_state=result.state, request=request)

    def _agrees(self, other: _Start) -> Generator[JobDescription, Result, bool]:
        """Cools the other start, and maybe both, until they have one state or never will."""
        best, before = self._best, math.inf
        if not self._may_glance:
            yield from self._cool(other)
        elif (yield from self._agrees_at_a_glance(other)):
            return best.has_settled
        while other.doubts is not None and best.doubts is not None:
            infidelity = _infidelity(best.result, other.result)
            if infidelity <= self._most_infidelity(other, infidelity, _variance(other)):
                return best.has_settled
            if not (other.should_go_on or (other.plans and self._is_restless(other))):
                is_hopeful = infidelity < min(OTHER_STATE, before / 2)
                if not (is_hopeful and (best.plans or other.plans)):
                    break
                before = infidelity
                if best.plans:
                    yield from self._cool(best)
            if other.plans:
                yield from self._cool(other)
        return False

    def _has_relaxed_at_once(self) -> bool:
        """Whether the first job's energy stood still a third of the way from its rough steps to its last."""
        if self._best.doubts is None or self._job.start_state or not (series := self._best.result.series):
            return False
        _, first, _, third, _ = series.energy.tolist()
        return bool(abs(first - third) < MOST_FALL * self._scale * self._qubit_count)

    def _agrees_at_a_glance(self, other: _Start) -> Generator[JobDescription, Result, bool]:
        """If it does not, its last job has been watched, so that its doubts count."""
        angle, may_be_short = other.plans.pop(0).angle, self._is_long
        watched = CoolingPlan(angle, is_rough=False, is_only_watched=True)
        while True:
            yield from self._cool(other, CoolingPlan(angle, is_rough=True, is_glance=True))
            if other.doubts is None:
                return False
            # What rough steps have left adds to the variance, and must not pass for the cap's.
            variance = min(_variance(other), _variance(self._best))
            infidelity = _infidelity(self._best.result, other.result)
            if infidelity <= self._most_infidelity(other, infidelity, variance):
                return True
            excess = self._excess_of(other)
            if other.plans and excess > FAR_ABOVE * self._scale and self._is_restless(other):
                watched = watched._replace(angle=(angle := other.plans.pop(0).angle))
            elif may_be_short and infidelity < OTHER_STATE and self._is_decaying(other, infidelity):
                angle, may_be_short = LEAST_ANGLE, False
            else:
                yield from self._cool(other, watched)
                return False

    def _is_decaying(self, other: _Start, infidelity: float) -> bool:
        return (_energy(other) - _energy(self._best)) * self._angle > CLEAR_GAP * self._scale * infidelity

    def _most_infidelity(self, other: _Start, infidelity: float, variance: float) -> float:
        of_the_cap = (_variance(self._best) + variance) / self._scale**2
        return (NEARLY_SAME_STATE if self._is_decaying(other, infidelity) else SAME_STATE) + of_the_cap

    def _is_restless(self, other: _Start) -> bool:
        """Above a gap, the energy stands nearly still until two excitations meet. The variance shows them."""
        least = max(_variance(self._best), VARIANCE_OF_STEPS * self._scale**2 * self._qubit_count)
        return self._excess_of(other) > 0 and _variance(other) > RESTLESS * least

    def _excess_of(self, other: _Start) -> float:
        """Of its energy over the best. 0 if they cannot be told apart."""
        own, best = _energy(other), _energy(self._best)
        unknown = 3 * MOST_FALL * self._scale * self._qubit_count + _variance(self._best) / self._scale
        return own - best if abs(own - best) > unknown + 4 * math.ulp(best) else 0.0

    def _with_verdict(self, doubt: str | None) -> Result:
        result = self._best.result
        warnings = [each for each in result.warnings if each != UNCONFIRMED] + ([doubt] if doubt else [])
        return with_fields(result, converged=not doubt, warnings=warnings)


def _plans(angle: float, is_rough: bool, is_long: bool) -> list[CoolingPlan]:
    """A long chain gets a short job first, as with a gap it needs no more."""
    doubled = [CoolingPlan(angle * 2**at, is_rough and not at) for at in range(MOST_DOUBLINGS + 1)]
    return [CoolingPlan(LEAST_ANGLE, is_rough)] * is_long + doubled


def _energy(start: _Start) -> float:
    return start.result.energy or 0.0


def _variance(start: _Start) -> float:
    return max(start.result.variance or 0.0, 0.0)


def _infidelity(one: Result, other: Result) -> float:
    try:
        return 1 - abs(overlap(one.state, other.state)) ** 2
    except (BadInput, MemoryError) as error:
        problem = str(error).partition("\n")[0]
        raise NoFurtherJob(f"The states of two starts could not be compared: {problem}") from None


def _check_keeps_sector(terms: PauliSum) -> None:
    """The gates of most wide terms conserve a charge only together. Cooling would magnify their rounding."""
    flip_counts = [(len(flipped_by(string)), string) for _, string in terms]
    if all(count % 2 == 0 for count, _ in flip_counts):
        for string in (string for count, string in flip_counts if len(string) > 2 and count != 2):
            raise BadInput(
                f"the term {as_text(string)} is too wide for a search "
                "that must stay in the sector of its start bits.",
                "keep each term on more than two qubits to two letters X or Y, as in the hop of a fermion.",
            )
