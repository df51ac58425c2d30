"""Where the steps fall, and the ramps of each (circuit/models/model.py).

A step has the order of its formula only where the drives are smooth. So it is cut in two at a jump or a kink,
and is halved until the drives look like polynomials within it. Where they are strong or fast, it is divided
further, so that its *angle* (circuit/models/step_error.py) is no larger there than elsewhere.
"""

import math
from collections.abc import Iterator, Sequence
from functools import partial
from itertools import pairwise

import numpy as np
from numpy.polynomial.chebyshev import chebder, chebvander
from numpy.polynomial.legendre import leggauss

from bondchain.circuit.models.model import Ramps
from bondchain.circuit.models.step_error import Rates
from bondchain.errors import BadInput
from bondchain.hamiltonians.cancellation import reach_of_rounding, read_at_or_after
from bondchain.hamiltonians.landmarks import landmarks_of
from bondchain.hamiltonians.terms import Hamiltonian, values_of
from bondchain.mps.tensor import Array

# The lengths of a step's ramps. Blanes and Moan's formula of fourth order (J. Comput. Appl. Math. 142, 313)
# has a fifth more gates than Suzuki's, and far less error: see journal/hamiltonians/steps.md.
_HALF = (
    *(0.0792036964311957, 0.1303114101821663, 0.22286149586760773),
    *(-0.36671326904742574, 0.32464818868970624, 0.10968847787674973),
)
FOURTH_ORDER, SECOND_ORDER = np.array([*_HALF, *reversed(_HALF)]), np.array([0.5, 0.5])
MOST_STEPS = 10**5
MOST_SPLIT_STEPS = 3 * MOST_STEPS  # Once they are split for the drives.
MOST_SPLITS = 1000  # Within a thousandth of a step. A drive that needs more is noise.
PEAK = 3  # Where the rate is over so many times its median, only the steps there are shortened.
LONGEST_TURN = 8  # Of a drive's phase, in a step that looks like a polynomial.
SAMPLES, LEAST_SAMPLES = 2**14, 2**10  # Of all drives, and of each. Their landmarks come on top.
INSET = 1e-9  # Drives are read this share of a step inside its ends, and so on the right side of any jump.
# In shares of a drive's size: its Chebyshev coefficients from the seventh on, its last few, and rounding.
CURVED, ROUGH, ROUNDING = 1e-4, 1e-5, 1e-13
MISSED = 1e-3  # A sample is so far from the polynomial only if that has missed something.
ROUGH_IN_A_LADDER = 1e-7  # A longer step would not show the error of many faint kinks, as in a table.
SMOOTH_WITHIN = 2**-8  # What is still rough in this share of a step is a jump or a kink.
_NODES = -np.cos(np.linspace(0, np.pi, 24))
_TO_COEFFICIENTS = np.linalg.inv(chebvander(_NODES, len(_NODES) - 1))
_TO_SLOPES = chebvander(_NODES, 6) @ chebder(_TO_COEFFICIENTS[:8])  # Later coefficients are noise.
_MOMENTS = np.cumsum([0, *FOURTH_ORDER])  # In shares of a step.
_GAUSS_NODES, _GAUSS_WEIGHTS = leggauss(12)
_GAUSS_SHARES = (1 + _GAUSS_NODES) / 2


def _with_true_means(drives: Array, chosen: Array) -> Array:
    """[ramp, part], from [step, moment, part]. Inside a step, a drive is shifted and tilted a little.

    It then has its true mean, and its true centre. Otherwise a short pulse has errors in those, which a
    longer step may happen to share.
    """
    own, powers = drives[:, chosen], np.vander(_MOMENTS[chosen], 2)
    lines, sums = powers * (chosen % len(FOURTH_ORDER) > 0)[:, None], powers.T * FOURTH_ORDER
    true_sums = np.vander(_GAUSS_SHARES, 2).T * _GAUSS_WEIGHTS / 2 @ drives[:, len(_MOMENTS) :]
    own[:, :, 1:] += (lines @ np.linalg.solve(sums @ lines, true_sums - sums @ own))[:, :, 1:]
    return own.reshape(-1, drives.shape[2])


def _too_many_steps(limit: int, why: str) -> BadInput:
    return BadInput(
        f"the evolution would take more than {limit:,} steps {why}.",
        "check the units of the times, weights and drives, or go on in several runs with start_state.",
    )


class Stepper:
    def __init__(self, hamiltonian: Hamiltonian, times: Sequence[float], is_ladder: bool) -> None:
        self._rough = ROUGH_IN_A_LADDER if is_ladder else ROUGH
        self._hamiltonian, self._times, self._inset = hamiltonian, times, 0.0
        self._rates, end = Rates(hamiltonian.parts, hamiltonian.qubit_count), times[-1]
        self._sizes = self._telling = np.full(len(hamiltonian.parts), np.finfo(float).tiny)
        self._last_read = (math.nan, math.nan), np.empty(0)
        count = max(LEAST_SAMPLES, SAMPLES // len(hamiltonian.drives)) if hamiltonian.drives else 1
        even = (np.arange(count) + 0.382) / count * end
        self._sampled = np.union1d([0.0, *times], even)
        self._samples = self._drives_at(self._sampled)
        self._marks = self._read_landmarks(count)

        on_grid, moment = self._samples[np.searchsorted(self._sampled, even)], INSET * end or 1.0
        slopes = abs(self._drives_at(np.minimum(even + moment, end)) - on_grid) / moment
        rates = self._rates.of(on_grid, slopes)
        self.usual_rate = float(rates[rates <= PEAK * np.median(rates)].max())
        self.whole_angle = max(float(rates.mean()), self.usual_rate) * end  # `ends` may find that it is more.
        if np.max(np.median(slopes, axis=0) / self._sizes) * end > LONGEST_TURN * MOST_SPLIT_STEPS:
            raise _too_many_steps(MOST_SPLIT_STEPS, "to follow a drive that is too fast, or not smooth")

    def ends(self, step: float, angle: float) -> list[Array]:
        """For each time: the ends of the steps that lead to it, with the time before as the first.

        No step is longer than `step`, and none in a peak has a larger angle than `angle`.
        """
        if not self._times[-1] <= MOST_STEPS * step:
            raise _too_many_steps(MOST_STEPS, f"of {step:.2g}")
        span = min(step, self._times[-1])
        # In a strong pulse, even the inset would have an area. Powers keep it from depending on each sample.
        strength = 100.0 ** int(math.log(max(span * float(self._rates.scales(self._sizes)), 1), 100))
        self._inset = max(INSET * span / strength, 64 * math.ulp(self._times[-1]))
        with np.errstate(all="ignore"):
            self._telling = 1 / (span * self._rates.of_each_part)
        found, count, whole_angle = list[Array](), 0, 0.0
        for first, last in pairwise([0.0, *self._times]):
            even = np.linspace(first, last, 1 + math.ceil((last - first) / step * (1 - 1e-12)))
            own = [first]
            for end in (end for ends in pairwise(even) for end in self._split(*ends)):
                whole_angle += (own_angle := self._angle(own[-1], end))
                pieces = max(1, math.ceil(min(own_angle / angle - 0.05, MOST_SPLIT_STEPS + 1)))
                if (count := count + pieces) > MOST_SPLIT_STEPS:
                    raise _too_many_steps(MOST_SPLIT_STEPS, "to follow a drive")
                own += np.linspace(own[-1], end, pieces + 1)[1:].tolist() if pieces > 1 else [end]
            found.append(np.array(own))
        self.whole_angle = max(self.whole_angle, whole_angle)
        return found

    def ramps(self, ends: Sequence[Array], division: int) -> Ramps:
        """With each of those steps divided into so many."""
        starts, stops = (
            np.concatenate([each[:-1] for each in ends]),
            np.concatenate([each[1:] for each in ends]),
        )
        lengths = np.repeat((stops - starts) / division, division)[:, None]
        starts = (
            np.repeat(starts, division)[:, None] + lengths * (np.arange(len(lengths)) % division)[:, None]
        )
        inset = np.minimum(self._inset, lengths / 4)
        moments = starts + np.clip(lengths * np.append(_MOMENTS, _GAUSS_SHARES), inset, lengths - inset)
        drives = self._drives_at(moments).reshape(*moments.shape, len(self._sizes))
        # The first group of terms has the moments between two pairs of ramps, and the others those within.
        numbers = np.arange(len(FOURTH_ORDER))
        outer, inner = (_with_true_means(drives, at) for at in (numbers + numbers % 2, numbers | 1))
        readings = len(FOURTH_ORDER) * division * np.cumsum([len(each) - 1 for each in ends])
        return Ramps(
            np.ravel(lengths * FOURTH_ORDER).tolist(), outer.tolist(), inner.tolist(), readings.tolist()
        )

    def _split(self, first: float, last: float) -> Iterator[float]:
        """The ends of the steps into which this one falls."""
        pending, split_count, stride, counted_from = [last], 0, (last - first) / MOST_SPLITS, first
        while pending:
            if first > counted_from + stride:
                split_count, counted_from = 0, first
            if (middle := self._cut(first, pending[-1])) is None:
                yield (first := pending.pop())
                continue
            pending.append(middle)
            if (split_count := split_count + 1) > MOST_SPLITS:
                raise BadInput(
                    f"a drive is not smooth near the time {first:.6g}, even in {MOST_SPLITS:,} steps.",
                    "give a function of the time alone, with fewer jumps and kinks; or a shorter step.",
                )

    def _cut(self, first: float, last: float) -> float | None:
        if not self._hamiltonian.drives or last - first < 8 * self._inset:
            return None
        low, high = first + self._inset, last - self._inset
        curved, rough = self._shape(low, high)
        while rough > (self._rough if high - low > SMOOTH_WITHIN * (last - first) else ROUNDING):
            if high - low < self._inset / 4:
                break
            width = 0.55 * (high - low)  # The two overlap, or a kink in the middle would be in neither.
            rough, low = max((self._shape(at, at + width)[1], at) for at in (low, high - width))
            high = low + width
        if high - low < SMOOTH_WITHIN * (last - first) / 2:
            return (low + high) / 2
        return (first + last) / 2 if curved > CURVED else self._missed_pulse(first, last)

    def _missed_pulse(self, first: float, last: float) -> float | None:
        """The time of a sample that is far from the step's polynomials. An end there will see the pulse."""
        low, high = first + self._inset, last - self._inset
        values = self._at_nodes(low, high)
        coefficients, sizes = _TO_COEFFICIENTS @ values, self._sizes_near(values)

        def fitted(times: Array) -> Array:
            return np.asarray(chebvander(2 * (times - low) / (high - low) - 1, len(_NODES) - 1))

        own = slice(*np.searchsorted(self._sampled, [low, high]))
        of_samples = (abs(fitted(self._sampled[own]) @ coefficients - self._samples[own]) / sizes).max(axis=1)
        times, numbers, marked = self._marks[:, slice(*np.searchsorted(self._marks[0], [low, high]))]
        parts = numbers.astype(int)
        of_marks = abs((fitted(times) * coefficients.T[parts]).sum(axis=1) - marked) / sizes[parts]

        def errors_of(part: int, times: Array) -> Array:
            own = values_of(self._hamiltonian.drives[part - 1], self._sizes[part], times.tolist())
            return np.asarray((own - fitted(times) @ coefficients[:, part]) / sizes[part])

        while of_marks.max(initial=0) > MISSED:
            mark, part = times[of_marks.argmax()], parts[of_marks.argmax()]
            room, weight = max(high - mark, low - mark, key=abs), sizes[part] * self._rates.of_each_part[part]
            if not (reach := reach_of_rounding(partial(errors_of, part), mark, room, weight, MISSED)):
                break
            of_marks[(parts == part) & (abs(times - mark) <= reach)] = 0
        misses, times = np.append(of_samples, of_marks), np.append(self._sampled[own], times)
        return float(times[misses.argmax()]) if np.any(misses > MISSED) else None

    def _read_landmarks(self, most: int) -> Array:
        """Rows of times, parts and values. Each drive is read at its own landmarks, and between them."""
        found, end = [np.empty((3, 0))], self._times[-1]
        for part, drive in enumerate(self._hamiltonian.drives, 1):
            marks = landmarks_of(drive, end, most) + 64 * math.ulp(end)  # Right at one, it may be 0 / 0.
            times = np.append(marks, (marks[1:] + marks[:-1]) / 2)
            times, values = read_at_or_after(drive, self._sizes[part], times, end)
            self._sizes[part] = abs(values).max(initial=self._sizes[part])
            found.append(np.array([times, np.full(len(times), part), values]))
        marks = np.hstack(found)
        return np.asarray(marks[:, marks[0].argsort(kind="stable")])

    def _angle(self, first: float, last: float) -> float:
        """Of a step in which the drives are smooth."""
        if not self._hamiltonian.drives or last - first < 8 * self._inset:
            return self.usual_rate * (last - first)
        values = self._at_nodes(first + self._inset, last - self._inset)
        changes = 2 * abs(_TO_SLOPES @ values).max(axis=0)
        return float(self._rates.of((last - first) * abs(values).max(axis=0), (last - first) * changes))

    def _drives_at(self, times: Array) -> Array:
        values = self._hamiltonian.drives_at(times, self._sizes)
        self._sizes = np.maximum(self._sizes, abs(values).max(axis=0, initial=0))
        return values

    def _at_nodes(self, low: float, high: float) -> Array:
        if self._last_read[0] != (low, high):
            self._last_read = (low, high), self._drives_at(low + (high - low) * (1 + _NODES) / 2)
        return self._last_read[1]

    def _sizes_near(self, values: Array) -> Array:
        """A huge pulse elsewhere must not hide what a drive does here, if that is enough to tell."""
        return np.asarray(np.clip(abs(values).max(axis=0), np.fmin(self._telling, self._sizes), None))

    def _shape(self, low: float, high: float) -> tuple[float, float]:
        values = self._at_nodes(low, high)
        blur = np.ptp(values, axis=0) * math.ulp(high) / (high - low)  # From the rounding of the times.
        shares = (abs(_TO_COEFFICIENTS @ values) - blur) / self._sizes_near(values)
        return float(shares[7:].max()), float(shares[-6:].max())
