"""States of other programs, as sites: plain arrays, Aer's saved form, and the objects of TeNPy and quimb.

None of those libraries is imported. Each state becomes a chain of blocks (sectors.py), which gauge.py then
brings to canonical form.
"""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from bondchain.errors import BadInput
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array
from bondchain.reference.gauge import as_sites, canonical
from bondchain.reference.hidden_charge import with_charge_shown
from bondchain.reference.sectors import Blocks, blocks_of_arrays, regrouped

_SHAPE_FIX = "give an array B[left bond, 2, right bond] for each qubit. The two outer bonds have size 1."


def sites_of_arrays(given: Any) -> list[Site]:
    """The two outer bonds may be left out."""
    if isinstance(given, str | bytes | Mapping) or not np.iterable(given):
        raise BadInput(f"a {type(given).__name__} is not a list of tensors.", _SHAPE_FIX)
    tensors = [_numbers(each, f"the tensor of site {site}") for site, each in enumerate(given)]
    if not tensors:
        raise BadInput("the list of tensors is empty.", _SHAPE_FIX)
    bond, last = 1, len(tensors) - 1
    for site, tensor in enumerate(tensors):
        outer_legs = [leg for leg, end in ((0, 0), (2, last)) if site == end]
        if tensor.ndim + len(outer_legs) == 3:
            tensors[site] = np.expand_dims(tensor, outer_legs)
        shape, problem = tensors[site].shape, f"the tensor of site {site} has the shape {tensor.shape}"
        if len(shape) != 3 or shape[1] != 2 or not tensor.size:
            raise BadInput(f"{problem}.", _SHAPE_FIX)
        if shape[0] != bond:
            raise BadInput(f"{problem}, but the bond on its left has size {bond}.", _SHAPE_FIX)
        if (bond := shape[2]) != 1 and site == last:
            raise BadInput(f"{problem}, but the chain ends there.", _SHAPE_FIX)
    return _sites_of(blocks_of_arrays(tensors))


def is_of_aer(given: Any) -> bool:
    """Aer saves a pair of lists: two matrices for each site, and a vector for each bond."""
    match given:
        case [[tuple([np.ndarray(ndim=2), np.ndarray()]), *_], list(of_bonds)]:
            return all(np.ndim(each) == 1 for each in of_bonds)
    return False


def sites_of_aer(given: Any) -> list[Site]:
    fix = "give what `save_matrix_product_state` has put into a result's data."
    match given:
        case [[*pairs], [*of_bonds]] if len(pairs) == len(of_bonds) + 1:
            tensors = []
        case _:
            raise BadInput("this is not a pair of lists, one for the sites and one for the bonds.", fix)
    for site, (pair, on_right) in enumerate(zip(pairs, [*of_bonds, [1.0]], strict=True)):
        gammas = _numbers(pair, f"the tensor of site {site}")
        schmidt = _numbers(on_right, f"the bond on the right of site {site}")
        if gammas.ndim != 3 or gammas.shape[2:] != schmidt.shape:
            problem = (
                f"site {site} has the shape {gammas.shape}, and {schmidt.size} Schmidt values on its right."
            )
            raise BadInput(problem, fix)
        tensors.append((gammas * schmidt).transpose(1, 0, 2))
    return sites_of_arrays(tensors)


def sites_of_quimb(state: Any) -> list[Site]:
    if not is_instance(state, "quimb", "MatrixProductState"):
        raise BadInput(f"a {type(state).__name__} is not a state of quimb's.", "give a MatrixProductState.")
    fix = "give an open chain with one tensor for each qubit, and contract any gates into it."
    if state.num_tensors != state.L:
        raise BadInput(f"the state has {state.num_tensors} tensors on {state.L} sites.", fix)
    chain, tensors, left = [state[site] for site in range(state.L)], [], list[str]()
    for site, tensor in enumerate(chain):
        right = [leg for other in chain[site + 1 : site + 2] for leg in other.inds if leg in tensor.inds]
        legs = left, [state.site_ind(site)], right
        if sorted(names := [name for leg in legs for name in leg]) != sorted(tensor.inds):
            raise BadInput(f"the legs of site {site} are not its qubit and bonds to its neighbours.", fix)
        array = _numbers(tensor.data, f"the tensor of site {site}").transpose(*map(tensor.inds.index, names))
        tensors.append(array.reshape([tensor.inds_size(leg) for leg in legs]))
        left = right
    return sites_of_arrays(tensors)


def sites_of_tenpy(state: Any) -> list[Site]:
    if not is_instance(state, "tenpy", "MPS"):
        raise BadInput(f"a {type(state).__name__} is not a state of TeNPy's.", "give an MPS.")
    if state.bc != "finite":
        raise BadInput(f"the state has the boundary condition {state.bc!r}.", "give a finite one.")
    chain = []
    for site, kind in enumerate(state.sites):
        if state.get_B(site, None).rank != 3:
            raise BadInput(
                f"site {site} has more than one physical leg, as in the purification of a mixed state.",
                "give a pure state. To keep the ancillas, make each of them a site of its own.",
            )
        if kind.dim != 2:
            raise BadInput(f"site {site} is not one qubit.", "give a state whose sites have two states each.")
        # Each bond's Schmidt values must be there once. Wherever they are already, none has to be divided by.
        is_canonical = site + 1 < state.L and None not in state.form[site : site + 2]
        tensor = state.get_B(site, (None, 1 - state.form[site + 1][0]) if is_canonical else None)
        tensor, bits = tensor.transpose(["vL", "p", "vR"]), np.argsort(indices_of_bits(kind)).tolist()
        chain.append(blocks := Blocks())
        for block, (_, physical, _), _, (left, _, right) in tensor:
            numbers = _numbers(block, f"the tensor of site {site}")
            for at, bit in enumerate(bits[physical] if numbers.size else ()):
                blocks[int(left), bit, int(right)] = numbers[:, at]
    chain = regrouped(chain)
    return as_sites(list(canonical(chain))) if state.chinfo.qnumber else _sites_of(chain)


def indices_of_bits(kind: Any) -> Sequence[int]:
    """Where a site of TeNPy's has |0> and |1>. They are "up" and "down", or else in its own order."""
    if {"up", "down"} <= kind.state_labels.keys():
        return list(kind.state_indices(["up", "down"]))
    return list(np.argsort(kind.perm))


def is_instance(given: object, library: str, name: str) -> bool:
    return any(each.__module__.startswith(library) and each.__name__ == name for each in type(given).__mro__)


def _sites_of(chain: list[Blocks]) -> list[Site]:
    sites = as_sites(list(canonical(chain)))
    if in_blocks := with_charge_shown(sites):
        return as_sites(list(canonical(in_blocks)))
    return sites


def _numbers(given: Any, name: str) -> Array:
    try:
        array = np.asarray(given)
    except (TypeError, ValueError, RuntimeError):
        array = np.array(None)
    if array.dtype.kind not in "biufc" or np.ma.is_masked(given):
        raise BadInput(f"{name} is not an array of numbers.", _SHAPE_FIX)
    array = array.astype(complex if array.dtype.kind == "c" else float, copy=False)
    if not np.isfinite(array).all():
        raise BadInput(f"{name} holds a NaN or an infinity.", "check the computation that made the state.")
    return array
