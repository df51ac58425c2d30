"""`bondchain.overlap`, and a state as the bra of a run. The arithmetic is in readout/bra.py."""

import warnings
from typing import Any

from bondchain.errors import BadInput
from bondchain.frontend.state import State
from bondchain.readout.bra import as_bra, overlap_of
from bondchain.readout.request import Request
from bondchain.system.children import usable_cores
from bondchain.system.claims import NEGLIGIBLE_BYTES, granting
from bondchain.system.memory import ensure_room

GRANT_BYTES = 2**26  # So much may be allocated between two looks at the free memory.


def overlap(bra: Any, ket: Any) -> complex:
    """<bra|ket>, with both states normalised, and with their true global phases.

    Each is a `State`, or anything that `State.of` takes. They may have other orders of qubits, bases and
    charges. Both are loaded here. To leave them on a cluster, use `ket.read(bra=bra).overlap`.
    """
    is_own = bra is ket
    # Each is read only once.
    bra, ket = (State(each.sites, each.label) for each in map(State.of, (bra, ket)))
    _check_same_size(bra, ket, "ket")
    if (bra.lacks_phase or ket.lacks_phase) and not is_own:
        warnings.warn(
            "One of the states comes from a trajectory of a dynamic or noisy circuit, which has no global "
            "phase. So only the magnitude of the overlap means anything.",
            stacklevel=2,
        )
    if bra.order != ket.order:  # Swaps make bonds grow, so the narrower state gets them.
        if max(bra.bond_dimensions) <= max(ket.bond_dimensions):
            bra = bra.in_order(ket.order)
        else:
            ket = ket.in_order(bra.order)
    with granting(NEGLIGIBLE_BYTES, lambda least, most: min(max(most, GRANT_BYTES), ensure_room(least))):
        return complex(overlap_of(map(as_bra, bra.sites), map(as_bra, ket.sites), usable_cores()))


def in_order_of_run(bra: State, start: State | None, request: Request) -> State:
    """A run with a bra is read in the order that it starts in. By default that is the bra's."""
    try:
        order = start.order if start else () if request.needs_given_order else bra.order
        if order == bra.order:
            return bra
    except BadInput:  # A repeated submission may name a run that is deleted. Any other use fails again.
        return bra
    if start:
        _check_same_size(bra, start, "start state")
    moved = bra.in_order(order)
    moved.name = bra.name
    return moved


def _check_same_size(bra: State, other: State, name: str) -> None:
    if bra.qubit_count != other.qubit_count:
        raise BadInput(
            f"the bra is a state of {bra.qubit_count} qubits, but the {name} has {other.qubit_count}.",
            "`State.add_qubits` gives a state more.",
        )
