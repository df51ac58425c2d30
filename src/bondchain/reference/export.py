"""A state as plain arrays, or as an object of quimb's or TeNPy's. Install the library that you want yourself.

The sites come in the order of their qubits. Each form has the norm 1, and the state's global phase.
"""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from bondchain.errors import BadInput
from bondchain.mps.contraction import Contractions
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array
from bondchain.readout.environment import OUTERMOST
from bondchain.reference.editing import reordered
from bondchain.reference.gauge import CanonicalSite, canonical
from bondchain.reference.importing import indices_of_bits, is_instance
from bondchain.reference.sectors import regrouped
from bondchain.reference.state import label_of, load_state
from bondchain.system.memory import room_bytes

Charges = dict[int, tuple[int, ...]]  # Of each sector of one bond.


def to_quimb(folder: Path | str) -> Any:
    """A saved state as a `quimb.tensor.MatrixProductState`."""
    return as_quimb(_in_given_order(Path(folder)))


def to_tenpy(folder: Path | str) -> Any:
    """A saved state as a `tenpy.networks.mps.MPS` of spins that conserve nothing."""
    from tenpy.networks.site import SpinHalfSite

    return as_tenpy(_in_given_order(Path(folder)), SpinHalfSite(None))


def _in_given_order(folder: Path) -> list[Site]:
    return reordered(load_state(folder), label_of(folder).order)


def as_arrays(sites: Sequence[Site]) -> list[Array]:
    """Truncation lets the norm drift. Mend it site by site, as the whole may not fit in a float."""
    left, tensors = OUTERMOST, []
    dense_bytes = sum(16 * math.prod(site.tensor.shape) for site in sites)
    if dense_bytes > (free_bytes := room_bytes()):
        raise BadInput(
            f"the state would take {dense_bytes / 2**30:,.1f} GiB as plain arrays, and only "
            f"{max(0, free_bytes) / 2**30:,.1f} GiB of memory can be had.",
            "use a larger machine, or keep its blocks, as `to_tenpy` does.",
        )
    for site in sites:
        work = Contractions()
        closed = work.close_left(work.left_half(left, site.tensor), site.tensor, rescale=True)
        results = work.run()
        left, factor = results.tensor(closed), results.numbers[closed, 0, 0].real
        tensors.append(site.tensor.dense() * np.sqrt(factor))
    return tensors


def as_quimb(sites: Sequence[Site]) -> Any:
    from quimb.tensor import MatrixProductState

    tensors = as_arrays(sites)
    tensors[0] = tensors[0][0]
    tensors[-1] = tensors[-1][..., 0]
    return MatrixProductState(tensors, shape="lpr")


def as_tenpy(sites: Sequence[Site], kinds: Any = None) -> Any:
    """`kinds` are TeNPy's sites, or one for all. By default they are spins that conserve what they can."""
    from tenpy.networks.site import SpinHalfSite

    if kinds is None:
        choices = [[SpinHalfSite(conserve)] * len(sites) for conserve in ("Sz", "parity", None)]
    else:
        choices = [_checked_kinds(list(kinds) if np.iterable(kinds) else [kinds] * len(sites), len(sites))]
    blocks = [{each[:3]: np.asarray(each.matrix, complex) for each in site.tensor.blocks()} for site in sites]
    chain = list(canonical(regrouped(blocks)))
    for choice in choices:
        if charges := _charges_of_bonds(chain, choice):
            return _tenpys_state(chain, choice, charges)
    raise BadInput(
        "the blocks of the state do not have the charges that these sites conserve.",
        "give sites that conserve less, or none.",
    )


def _checked_kinds(kinds: list[Any], count: int) -> list[Any]:
    fix = "give a site of TeNPy's with two states for each qubit, such as the `sites` of another MPS."
    if len(kinds) != count:
        raise BadInput(f"the state has {count} qubits, but there are {len(kinds)} sites.", fix)
    for at, kind in enumerate(kinds):
        if not is_instance(kind, "tenpy", "Site") or kind.dim != 2 or kind.leg.chinfo != kinds[0].leg.chinfo:
            raise BadInput(f"site {at} is no qubit, or has other kinds of charge than site 0.", fix)
    return kinds


def _charges_of_bonds(chain: list[CanonicalSite], kinds: list[Any]) -> list[Charges] | None:
    """Those of the qubits on the left of each bond. None if some sector has no definite charge."""
    rules = kinds[0].leg.chinfo
    bonds: list[Charges] = [{0: (0,) * rules.qnumber}]
    for site, kind in zip(chain, kinds, strict=True):
        of_bits, beyond = kind.leg.qconj * kind.leg.to_qflat()[indices_of_bits(kind)], Charges()
        for left, qubit, right in site.blocks:
            charge = tuple(rules.make_valid(of_bits[qubit] + bonds[-1][left]).tolist())
            if beyond.setdefault(right, charge) != charge:
                return None
        bonds.append(beyond)
    return bonds


def _tenpys_state(chain: list[CanonicalSite], kinds: list[Any], charges: list[Charges]) -> Any:
    from tenpy.linalg import np_conserved
    from tenpy.networks.mps import MPS

    legs, places, spectra, tensors = [], [], [], []
    for of_sectors, schmidt in zip(
        charges, [*(site.schmidt for site in chain), {0: np.ones(1)}], strict=True
    ):
        # TeNPy wants each charge once, and sorts by the last of its numbers first.
        in_order, sizes = (
            sorted(schmidt, key=lambda each: of_sectors[each][::-1]),
            dict[tuple[int, ...], int](),
        )
        places.append(own := dict[int, tuple[int, slice]]())
        for sector in in_order:
            start = sizes.get(charge := of_sectors[sector], 0)
            sizes[charge] = start + len(schmidt[sector])
            own[sector] = len(sizes) - 1, slice(start, sizes[charge])
        ends = np.cumsum([0, *sizes.values()])
        legs.append(np_conserved.LegCharge.from_qind(kinds[0].leg.chinfo, ends, list(sizes)))
        spectra.append(np.concatenate([schmidt[sector] for sector in in_order]))
    for at, kind in enumerate(kinds):
        tensor = np_conserved.zeros(
            [legs[at], kind.leg, legs[at + 1].conj()], complex, labels=["vL", "p", "vR"]
        )
        of_bits = list(map(kind.leg.get_qindex, indices_of_bits(kind)))
        for (left, qubit, right), matrix in chain.pop(0).blocks.items():
            numbers, within = zip(places[at][left], of_bits[qubit], places[at + 1][right], strict=True)
            tensor.get_block(np.array(numbers), insert=True)[within] = matrix
        tensors.append(tensor)
    return MPS(kinds, tensors, spectra, form="B", unit_cell_width=len(kinds))
