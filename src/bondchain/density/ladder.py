"""The density method's caps: each value's error estimate, the climb to a tolerance, and the result.

Nothing bounds the error, and the discarded weight is no fidelity here. So every cap is compared with its half
and its quarter, which add a third to the time. A string's estimate is the largest of five:

    the last change     from half the cap.
    the one before      It guards against a last one that is small by chance, and fades as the doubt does.
    the doubt           What the string has lost, as far as ρ may be blind to it (meeting.py). In a deep echo
                        or a cat state all three caps lose the same, and only this shows it.
    its root            In a mirror circuit the lost parts add up as amplitudes. That counts as far as the two
                        directions disagree along the way (the drift), or as the doubt fails to fall with
                        the cap.
    the exposure        The root of what the string has lost after the cap had cut deep into ρ. The doubt goes
                        by the lengths of the strings that stay, and a mirror circuit leaves only short ones.

The cutoff alone may have taken a long cat state, which only a run with other weights shows (rivals.py).

The factors were chosen on some circuits and scored on others. Whoever changes one must do that again, with
benchmarks/density.py. See journal/readout/density-method.md.
"""

import math
from collections.abc import Callable
from functools import cache, partial

import numpy as np
from blake3 import blake3
from msgspec.structs import replace

from bondchain.circuit.dynamic.transfers import USE_TRAJECTORIES, Transfers
from bondchain.density.chain import LEAST_CUTOFF
from bondchain.density.meeting import DensitySettings, Mean, Means, means
from bondchain.density.rivals import Rivals
from bondchain.errors import BadInput, Outgrown
from bondchain.mps.wiring import wiring_warnings
from bondchain.readout.ranges import Ranges
from bondchain.readout.request import PauliString, Quantities, Request, check_bits, parse_observables
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.results import unused_noise
from bondchain.results.assembly import empty_result
from bondchain.results.ladder import FIRST_CAP, Ladder
from bondchain.results.result import Result, Rung, Settings

DOUBT_FACTOR, FADING_POWER, ROOT_FACTOR = 1.5, 0.3, 6.0
DOUBTFUL = 0.05  # A result warns if a string's estimate is larger.


def estimate(at_cap: Callable[[int], Mean], cap: int) -> float:
    """Of one string. The smaller caps are asked for only if they are needed."""
    own = at_cap(cap)
    if own.spared:  # Such a direction is right by itself, unless the cutoff has fooled it.
        return min(abs(own.value - each) for each in own.spared) + DOUBT_FACTOR * own.doubt
    if cap < 4:
        return math.inf
    half, quarter = at_cap(cap // 2), at_cap(cap // 4)
    doubt_left = own.doubt / half.doubt if 0 <= own.doubt < half.doubt else 1.0
    changes = abs(own.value - half.value), doubt_left**FADING_POWER * abs(half.value - quarter.value)
    in_amplitude = ROOT_FACTOR * math.sqrt(abs(own.doubt)) * max(math.sqrt(own.drift), doubt_left**2)
    exposure = ROOT_FACTOR * math.sqrt(abs(own.exposed))
    return float(np.max([*changes, DOUBT_FACTOR * own.doubt, in_amplitude, exposure]))


class DensityRuns:
    """One circuit and its observables, at any caps. None is run twice."""

    def __init__(
        self, circuit: Transfers, request: Request, settings_at: Callable[[int], DensitySettings]
    ) -> None:
        self._circuit, self._request, self._settings_at = circuit, request, settings_at
        self._sums = parse_observables(request.observables, circuit.qubit_count)
        self._strings = sorted(Quantities(self._sums).pauli_strings())
        if any(letter not in "XYZ" for string in self._strings for _, letter in string):
            raise BadInput("the observables' products stand for too many Pauli strings.", USE_TRAJECTORIES)
        check_bits(bits := request.start_bits or "0" * circuit.qubit_count, circuit.qubit_count)
        site_of, layers = {qubit: site for site, qubit in enumerate(circuit.end_order)}, circuit.layers()
        ones = [bits[qubit] == "1" for qubit in circuit.start_order]
        strings = [{site_of[qubit]: "IXYZ".index(letter) for qubit, letter in each} for each in self._strings]
        self._means: Callable[[int], Means] = cache(
            lambda cap: means(layers, ones, strings, settings_at(cap))
        )
        self._rivals = Rivals(layers, ones, strings, settings_at)

    def result(self, ladder: Ladder, say: Callable[[str], None]) -> Result:
        rungs = self._climb(ladder, say) if ladder.tolerance else list(map(self._result_at, ladder.caps))
        ends = tuple(Rung(each.max_bond, each.depth, largest_estimate=_largest(each)) for each in rungs)
        whole = replace(rungs[-1], ladder=tuple(rungs), rungs=ends) if rungs[1:] else rungs[0]
        if not ladder.tolerance:
            return whole
        is_met = _largest(whole) <= ladder.tolerance
        missed = (
            f"The tolerance of {ladder.tolerance:g} is not met: at cap {whole.max_bond:,}, the largest error "
            f"estimate is {_largest(whole):.1e}."
        )
        whole = replace(whole, tolerance=ladder.tolerance, bond_limit=ladder.max_bond, trust="estimate")
        return replace(whole, tolerance_met=is_met, warnings=whole.warnings + [missed] * (not is_met))

    def _climb(self, ladder: Ladder, say: Callable[[str], None]) -> list[Result]:
        """The caps are halves of the limit, so that each serves the next two."""
        assert ladder.tolerance
        rungs, step_count = list[Result](), max(1, (ladder.max_bond // FIRST_CAP).bit_length())
        for halvings in reversed(range(step_count)):
            try:
                rungs.append(self._result_at(cap := ladder.max_bond >> halvings))
            except Outgrown as error:
                if not rungs:
                    raise
                reason = f"The next cap was given up, as {str(error).splitlines()[0]}"
                return [*rungs[:-1], replace(rungs[-1], warnings=[*rungs[-1].warnings, reason])]
            say(f"cap {cap:,}: largest error estimate {_largest(rungs[-1]):.1e}")
            is_cut = any(len(each.spared) < 2 for each in self._means(cap).of_strings)
            if _largest(rungs[-1]) <= ladder.tolerance or not is_cut:
                break
        return rungs

    def _of_strings(self, cap: int) -> dict[PauliString, tuple[float, float]]:
        """Each one's value and estimate."""
        floor = math.sqrt(max(self._settings_at(cap).cutoff, LEAST_CUTOFF)) + 2 * self._circuit.compiler_error
        found: dict[PauliString, tuple[float, float]] = {(): (1.0, 0.0)}
        of_cap = self._means(cap)
        for at, (string, own) in enumerate(zip(self._strings, of_cap.of_strings, strict=True)):
            value = min(max(own.value, -1.0), 1.0) if math.isfinite(own.value) else 0.0
            error = estimate(partial(self._mean_of, at), cap) + floor + abs(own.value - value)
            value, error = self._rivals.checked(of_cap, cap, at, value, error)
            found[string] = value, float(np.fmin(error, 1 + abs(value)))  # NaN comes of a trace of 0.
        return found

    def _mean_of(self, number: int, cap: int) -> Mean:
        return self._means(cap).of_strings[number]

    def _result_at(self, cap: int) -> Result:
        """Errors of a sum's strings often have one sign, so their estimates are added up."""
        circuit, found, (of_strings, last, *_) = self._circuit, self._of_strings(cap), self._means(cap)
        sums, gate_count = self._sums.items(), sum(map(len, circuit.gates))
        warnings = wiring_warnings(circuit.wiring, 0) + unused_noise.warnings_of(circuit.unused_noise)
        if (worst := max(error for _, error in found.values())) > DOUBTFUL:
            warnings.append(
                f"At cap {cap:,}, the mean of a Pauli string may be off by {worst:.2g}. Raise the cap, or if "
                "the noise is weak, use trajectories."
            )
        values = {name: math.fsum(weight * found[each][0] for weight, each in own) for name, own in sums}
        discarded = last.discarded + max((each.lost for each in of_strings), default=0.0)
        return replace(
            empty_result(Settings(cap, self._settings_at(cap).cutoff, self._request, method="density")),
            observables=Ranges(self._sums).clipped(values),
            error_estimates={
                name: sum(abs(weight) * found[each][1] for weight, each in own) for name, own in sums
            },
            truncation_error=discarded,
            log_fidelity_estimate=-discarded,
            log_fidelity_pessimistic=None,
            warnings=warnings,
            qubit_count=circuit.qubit_count,
            qubit_order=tuple(qubit for qubit in circuit.end_order if qubit >= 0),
            gate_count=gate_count,
            gate_index=gate_count,
            swap_count=circuit.swap_count,
            depth=len(circuit.gates),
            plain_bond_dimensions=list(map(len, last.schmidts[1:])),
            final_layout=circuit.wiring.final_layout,
            state_digest=blake3(b"".join(each.tobytes() for each in last.tensors)).hexdigest(),
            program_digest=blake3(circuit.matrices + repr(circuit.gates).encode()).hexdigest(),
            arithmetic=own_arithmetic(),
        )


def _largest(result: Result) -> float:
    return max(result.error_estimates.values())
