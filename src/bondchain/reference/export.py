"""A saved state as a normalised quimb or TeNPy object. Install the library that you want yourself."""

from pathlib import Path
from typing import Any

import numpy as np

from bondchain.mps.tensor import Array
from bondchain.readout.environment import OUTERMOST, Contractions
from bondchain.reference.state import load_state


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
    left, tensors = OUTERMOST, []
    for site in load_state(folder):
        work = Contractions()
        closed = work.close_left(work.left_half(left, site.tensor), site.tensor, rescale=True)
        results = work.run()
        left, factor = results.tensor(closed), results.numbers[closed, 0, 0].real
        tensors.append(site.tensor.dense() * np.sqrt(factor))
    return tensors
