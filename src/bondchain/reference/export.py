"""A saved state as a normalised quimb or TeNPy object. Install the library that you want yourself.

Site i of the object is qubit i. A state that was saved in another order is brought into that one by swaps.
"""

import math
from pathlib import Path
from typing import Any

import numpy as np

from bondchain.errors import BadInput
from bondchain.mps.contraction import Contractions
from bondchain.mps.gate import Truncation, swapped
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array
from bondchain.readout.environment import OUTERMOST
from bondchain.readout.numbering import sorting_swaps
from bondchain.reference.state import load_state, outline_of
from bondchain.system.memory import room_bytes

LARGEST_BOND = 2048  # That the swaps may make. One swap at this size takes about half a minute.


def to_quimb(folder: Path | str) -> Any:
    """A `quimb.tensor.MatrixProductState`."""
    from quimb.tensor import MatrixProductState

    first, *middle, last = _normalised_tensors(Path(folder))
    return MatrixProductState([first[0], *middle, last[:, :, 0]], shape="lpr")


def to_tenpy(folder: Path | str) -> Any:
    """A `tenpy.networks.mps.MPS` of spins in canonical form. |0> is "up", so Z is "Sigmaz"."""
    from tenpy.networks.mps import MPS
    from tenpy.networks.site import SpinHalfSite

    tensors = [tensor.transpose(1, 0, 2) for tensor in _normalised_tensors(Path(folder))]
    spins = [SpinHalfSite(conserve=None, sort_charge=False)] * len(tensors)
    state = MPS.from_Bflat(spins, tensors, form=None, unit_cell_width=len(spins))
    state.canonical_form()
    return state


def _normalised_tensors(folder: Path) -> list[Array]:
    """Truncation lets the norm drift. Mend it site by site, as the whole may not fit in a float."""
    left, tensors, sites = OUTERMOST, [], _in_given_order(folder)
    dense_bytes = sum(16 * math.prod(site.tensor.shape) for site in sites)
    if dense_bytes > (free_bytes := room_bytes()):
        raise BadInput(
            f"{folder} would take {dense_bytes / 2**30:,.1f} GiB as plain arrays, and only "
            f"{max(0, free_bytes) / 2**30:,.1f} GiB of memory can be had.",
            "use a larger machine, or read its blocks as they are: see docs/formats.md.",
        )
    for site in sites:
        work = Contractions()
        closed = work.close_left(work.left_half(left, site.tensor), site.tensor, rescale=True)
        results = work.run()
        left, factor = results.tensor(closed), results.numbers[closed, 0, 0].real
        tensors.append(site.tensor.dense() * np.sqrt(factor))
    return tensors


def _in_given_order(folder: Path) -> list[Site]:
    """No swap discards more than rounding would."""
    sites, exact = load_state(folder), Truncation(2 * LARGEST_BOND, 1e-24, "double", "full")
    for bond in sorting_swaps(outline_of(filter(Path.is_file, folder.glob("*.npz"))).order):
        if 2 * min(sites[bond].tensor.shape[0], sites[bond + 1].tensor.shape[2]) > LARGEST_BOND:
            raise BadInput(
                f"{folder} has its qubits in the compiler's order. In yours it needs bonds of more than "
                f"{LARGEST_BOND:,}.",
                "repeat the run with --keep-order, or read the tensors as they are: see docs/formats.md.",
            )
        sites[bond : bond + 2] = swapped(sites[bond], sites[bond + 1], exact)
    return sites
