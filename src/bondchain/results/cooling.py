"""Whether imaginary time has reached a ground state. journal/hamiltonians/cooling.md has the measurements.

A cooling run is read at its start, three times at even intervals while its step is long, and at its end.
Both limits are for each qubit, in units of the Hamiltonian's `energy_scale`.
"""

from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from bondchain.mps.program import Header
from bondchain.readout.request import PauliString
from bondchain.results.result import Result

MOST_FALL, MOST_VARIANCE = 2e-8, 1e-6
# Of the energy's fall, from one interval to the next. Above the first, a fast decay may hide a steady fall.
CLEAR_DECAY, SLOWEST_DECAY = 1 / 3, 0.99
ROUNDING = 1e-12
STILL_FALLING = "Not converged: the energy was still falling"


def energy_scale(terms: Iterable[tuple[float, PauliString]]) -> float:
    """The largest sum of the sizes of the weights on one qubit."""
    by_qubit = defaultdict[int, float](float)
    for weight, string in terms:
        for qubit, _ in string:
            by_qubit[qubit] += abs(weight)
    return max(by_qubit.values(), default=0.0)


def with_verdict(result: Result, header: Header) -> Result:
    energies, scale = (
        result.series.energy.tolist() if result.series else [],
        energy_scale(header.cooled or ()),
    )
    if len(energies) != 5 or result.variance is None:  # It went on from a checkpoint, or is not ours.
        return result
    start, first, second, third, last = energies
    before, fall, size = abs(first - second), abs(second - third), scale * result.qubit_count
    decay = fall / before if fall < CLEAR_DECAY * before else SLOWEST_DECAY
    doubts, notes = [], []
    of_the_cap = result.variance / scale / 3 if scale else 0  # About the error that more time would leave.
    if (rest := fall * decay / (1 - decay)) > max(MOST_FALL * size, of_the_cap):
        doubts.append(f"{STILL_FALLING}, and may have {rest:.0e} or more to go. Go on from its state.")
    if result.variance > MOST_VARIANCE * scale * size or result.wiped_out:
        is_at_cap = max(result.plain_bond_dimensions, default=1) >= result.max_bond
        remedy = "Raise the bond cap." if is_at_cap else "Go on from its state, or lower the cutoff."
        doubts.append(f"Not converged: the variance of the energy is {result.variance:.1e}. {remedy}")
    if abs(last - start) <= ROUNDING * size and not (doubts or result.start_digest):
        notes.append(
            "The start bits are an eigenstate, which cooling cannot leave. Others, such as 0101..., may lead "
            "to a lower energy."
        )
    return replace(result, converged=not doubts, warnings=[*result.warnings, *doubts, *notes])
