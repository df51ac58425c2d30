"""Whether imaginary time has reached a ground state. journal/hamiltonians/cooling.md has the measurements.

A cooling run is read at its start, three times at even intervals while its step is long, and at its end.
Both limits are for each qubit, in units of the Hamiltonian's `energy_scale`.
"""

import math
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from msgspec.structs import replace

from bondchain.mps.program import Header
from bondchain.readout.request import PauliString
from bondchain.results.result import Result

MOST_FALL, MOST_VARIANCE = 2e-8, 1e-6
CLEAR_DECAY = 1 / 3  # Of the energy's fall, from one interval to the next. Above it, the fall may be steady.
STEADY_INTERVALS = 99  # A steady fall is taken to last at least so long.
ROUNDING = 1e-12
UNCONFIRMED = (
    "Not converged: no second start has confirmed this job's state. A search from it as the start state, "
    "which is not only submitted, will try one."
)
_PHASES = {"X": (1, 1), "Y": (1j, -1j), "Z": (1, -1)}  # That a letter gives to a 0 and to a 1.


def energy_scale(terms: Iterable[tuple[float, PauliString]]) -> float:
    """The largest sum of the sizes of the weights on one qubit."""
    by_qubit = defaultdict[int, float](float)
    for weight, string in terms:
        for qubit, _ in string:
            by_qubit[qubit] += abs(weight)
    return max(by_qubit.values(), default=0.0)


class Doubts(NamedTuple):
    """Why a cooling run has not come to rest. Both are 0 if it has."""

    fall: float  # What the energy may yet fall by.
    variance: float

    @classmethod
    def of(cls, result: Result, scale: float) -> "Doubts | None":
        """None if it was stopped, went on from a checkpoint, or is not ours."""
        energies = result.series.energy.tolist() if result.series else []
        if len(energies) != 5 or (variance := result.variance) is None:
            return None
        _, first, second, third, _ = energies
        before, fall, size = abs(first - second), abs(second - third), scale * result.qubit_count
        grain = 4 * math.ulp(third)  # A large constant rounds the energies.
        of_the_cap = variance / scale / 3 if scale else 0  # About the error that more time would leave.
        if fall < CLEAR_DECAY * before:
            rest, allowed = fall * fall / (before - fall), max(MOST_FALL * size, of_the_cap)
        else:  # Beside one large weight, the whole of the cooling may be a slow and steady fall.
            rest, allowed = STEADY_INTERVALS * fall, STEADY_INTERVALS * ROUNDING * size + of_the_cap
        is_rough = variance > MOST_VARIANCE * scale * size or bool(result.wiped_out)
        if fall <= grain:
            rest = grain * is_rough
        return cls(rest * (rest > allowed), max(variance, math.ulp(0)) * is_rough)


def with_verdict(result: Result, header: Header) -> Result:
    """Only a second start can show that it has converged: see hamiltonians/ground.py."""
    scale = energy_scale(header.cooled or ())
    if (doubts := Doubts.of(result, scale)) is None:
        return result
    warnings = list(result.warnings)
    if doubts.fall:
        rest = f"may have {doubts.fall:.0e} or more to go"
        warnings.append(f"Not converged: the energy was still falling, and {rest}. Go on from its state.")
    if doubts.variance:
        is_at_cap = max(result.plain_bond_dimensions, default=1) >= result.max_bond
        remedy = "Raise the bond cap." if is_at_cap else "Go on from its state, or lower the cutoff."
        warnings.append(f"Not converged: the variance of the energy is {result.variance:.1e}. {remedy}")
    if not any(doubts):
        warnings.append(UNCONFIRMED)
        if not result.start_digest and _is_eigenstate(result.settings.request.start_bits, header):
            warnings.append(
                "The start bits are an eigenstate, which cooling cannot leave. Others, such as 0101..., may "
                "lead to a lower energy."
            )
    return replace(result, converged=False, warnings=warnings)


def _is_eigenstate(bits: str, header: Header) -> bool:
    """So it is if the strings that flip the same qubits all cancel."""
    amplitudes = defaultdict[tuple[int, ...], list[complex]](list)
    for weight, string in header.cooled or ():
        phases = (_PHASES[letter][bits[qubit : qubit + 1] == "1"] for qubit, letter in string)
        amplitudes[tuple(qubit for qubit, letter in string if letter != "Z")].append(
            weight * math.prod(phases)
        )
    return all(
        abs(sum(own)) <= ROUNDING * sum(map(abs, own)) for flipped, own in amplitudes.items() if flipped
    )
