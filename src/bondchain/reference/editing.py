"""Exact changes to a whole state: another order of its qubits, more of them, and its canonical form."""

from collections.abc import Iterable, Sequence

import numpy as np
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation, apply_gate, swapped
from bondchain.mps.site import Site
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.readout.numbering import sorting_swaps
from bondchain.reference.state import without_losses

LARGEST_BOND = 2048  # That swaps may make. One swap at this size takes about half a minute.
EXACT = Truncation(2 * LARGEST_BOND, 1e-24, "double")  # It discards no more than rounding would.


def reordered(sites: Sequence[Site], order: Sequence[int], wanted: Sequence[int] = ()) -> list[Site]:
    """An order has the qubit on each site. In an empty one, qubit i is on site i."""
    sites, as_given = list(sites), range(len(sites))
    place_of = {qubit: place for place, qubit in enumerate(wanted or as_given)}
    for bond in sorting_swaps(tuple(place_of[qubit] for qubit in order or as_given)):
        if 2 * min(sites[bond].tensor.shape[0], sites[bond + 1].tensor.shape[2]) > LARGEST_BOND:
            raise BadInput(
                "the state's qubits must be brought into another order, in which it needs bonds of more than "
                f"{LARGEST_BOND:,}.",
                "repeat the run with --keep-order, or read the tensors as they are: see docs/formats.md.",
            )
        sites[bond : bond + 2] = swapped(sites[bond], sites[bond + 1], EXACT)
    return sites


def staircase_bonds(site_count: int) -> list[int]:
    """Identities on these bonds make any chain canonical: first its tensors, and then its Schmidt values."""
    return [*range(site_count - 2, 0, -1), *range(site_count - 1)]


def regauged(cooled: Iterable[Site]) -> list[Site]:
    """The sites of a cooling run, in canonical form."""
    sites = sorted(cooled, key=lambda site: site.index)
    exact = replace(EXACT, max_bond=max(len(site.schmidt) for site in sites))
    for bond in staircase_bonds(len(sites)):
        sites[bond : bond + 2] = apply_gate(sites[bond], sites[bond + 1], np.eye(4), 0, exact)
    return list(map(without_losses, sites))


def with_zero_sites(sites: Sequence[Site], count: int, place: int) -> list[Site]:
    """With so many sites in |0> before site `place`. Each passes the bond there on as it is."""
    is_inside = place < len(sites)
    sizes = sites[place].tensor.pattern.left_sizes if is_inside else (1,)
    blocks = (Block(sector, 0, sector, np.eye(size)) for sector, size in enumerate(sizes))
    new = Site(
        0, BlockTensor.from_blocks(sizes, sizes, blocks), sites[place].schmidt if is_inside else np.ones(1)
    )
    return [
        replace(site, index=at) for at, site in enumerate([*sites[:place], *[new] * count, *sites[place:]])
    ]
