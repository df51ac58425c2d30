"""The entropies of a shot whose qubits the compiler has put in another order.

Entropies belong to the cuts between the user's qubits i and i+1, so a unitary circuit keeps that order. But
the order of a dynamic circuit's qubits decides that of its draws, and its shots may not change with what is
read. They keep the compiler's order. At each point swaps sort a *copy* of the sites, which gives the
entropies.

The copy needs all sites in one process, so such a shot is never spread over nodes: see results/members.py.
"""

from collections.abc import Callable, Sequence
from copy import copy
from typing import Any

from msgspec.structs import replace

from bondchain.mps.gate import Truncation, swapped
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.readout.numbering import sorting_swaps
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request, needs_sorted_copy
from bondchain.readout.step_queue import read

_NOTHING_ELSE: dict[str, Any] = {
    name: getattr(Request(), name)
    for name in ("correlations", "shots", "sample_series", "density_matrices", "charge_distributions")
}


class SortedCopy:
    """What one run reads from such copies, which is nothing for most. The rest is its `own_request`."""

    def __init__(self, program: Program, request: Request, truncation: Truncation) -> None:
        self.own_request, self._reader = request, None
        self._order, self._truncation = (
            program.header.qubit_order,
            truncation.on_chain(program.header.chain_length),
        )
        if needs_sorted_copy(request, program.header):
            self.own_request = replace(request, entropies=False)
            in_order = copy(program)
            in_order.header = replace(program.header, start_order=(), qubit_order=())
            self._reader = Reader(in_order, replace(request, observables=("Z0",), **_NOTHING_ELSE))

    def added_to(
        self, point: Point, earlier: Sequence[Point], sites: Sequence[Site], on_step: Callable[[float], None]
    ) -> Point:
        """The point with its entropies. `on_step` gets a share of 0 after every swap and step."""
        if not self._reader:
            return point
        moved = list(sites)
        for bond in sorting_swaps(self._order):
            moved[bond : bond + 2] = swapped(moved[bond], moved[bond + 1], self._truncation)
            on_step(0)
        of_copy = read(self._reader, point.layer, moved, on_step=lambda share: on_step(0))
        # The swaps truncate the copy. A result shows the losses of its last point, but the entropies of all,
        # so each point owns up to the worst copy so far.
        both = [of_copy, *earlier[-1:]]
        return replace(
            point,
            entropies=of_copy.entropies,
            truncation_error=max(each.truncation_error for each in both),
            log_fidelity_estimate=min(each.log_fidelity_estimate for each in both),
            log_fidelity_pessimistic=min(each.log_fidelity_pessimistic or 0.0 for each in both),
            wiped_out=any(each.wiped_out for each in both),
            discarded_weights=(worst := max(both, key=lambda each: each.truncation_error)).discarded_weights,
            discarded_amplitudes=worst.discarded_amplitudes,
            bond_dimensions=list(map(max, point.bond_dimensions, of_copy.bond_dimensions)),
        )
