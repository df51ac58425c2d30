"""Finding a charge that a state has, but that its gauge hides.

Aer and quimb know no charges, so their tensors have no zeros even if the state has a definite number of
ones. In right-canonical form, the count of ones to the right of a bond is an operator on that bond:

    N = Σ_s B_s (N' + s) B_s†        where N' belongs to the next bond

If the state has the charge, N has whole numbers as eigenvalues, and in its eigenbasis the zeros are back, up
to rounding. The same goes for the count's parity. A state that only nearly has the charge is left as it is.
"""

from collections.abc import Sequence

import numpy as np

from bondchain.mps.fans import has_definite_counts
from bondchain.mps.site import Site
from bondchain.reference.sectors import Blocks, regrouped

MOST_CLEARED_WEIGHT = 1e-22  # Of all sites together, so that no amplitude moves by more than about 1e-11.
SAMPLE_COUNT = 24


def with_charge_shown(sites: Sequence[Site]) -> list[Blocks] | None:
    """The same state in blocks, if it has a charge that it does not show. It must be exactly canonical."""
    patterns = [site.tensor.pattern for site in sites]
    if has_definite_counts(patterns):
        return None
    shows_parity = all(len({place[::2] for place in each.places}) == len(each.places) for each in patterns)
    counts = _sampled_counts(sites)  # These rule most states out, at little cost.
    for modulus in [len(sites) + 1] if shows_parity else [len(sites) + 1, 2]:
        if len({count % modulus for count in counts}) == 1 and (chain := _in_eigenbases(sites, modulus)):
            return regrouped(chain)
    return None


def _sampled_counts(sites: Sequence[Site]) -> list[int]:
    """The numbers of ones in a few samples."""
    random, every = np.random.default_rng(0), np.arange(SAMPLE_COUNT)
    rows, counts = np.ones((SAMPLE_COUNT, 1)), np.zeros(SAMPLE_COUNT, int)
    for site in sites:
        branches = np.tensordot(rows, site.tensor.dense(), axes=1)
        lengths = np.linalg.norm(branches, axis=2)
        bits = (random.random(SAMPLE_COUNT) < lengths[:, 1] ** 2).astype(int)
        rows, counts = branches[every, bits] / lengths[every, bits, None], counts + bits
    return list(counts)


def _in_eigenbases(sites: Sequence[Site], modulus: int) -> list[Blocks] | None:
    """Each sector is numbered by its count. None if more than rounding lies outside the blocks."""
    chain, basis, beyond, cleared_weight = list[Blocks](), np.ones((1, 1)), np.zeros(1, int), 0.0
    for site in reversed(sites):
        size = len(site.schmidt)
        matrix = (site.tensor.dense().reshape(2 * size, -1) @ basis).reshape(size, -1)
        of_columns = np.concatenate([beyond, beyond + 1]) % modulus
        values, basis = np.linalg.eigh((matrix * of_columns) @ matrix.conj().T)
        counts, matrix = np.rint(values).astype(int), basis.conj().T @ matrix
        outside = np.where(counts[:, None] == of_columns, 0, matrix)
        cleared_weight += float(np.linalg.norm((site.schmidt[:, None] * basis) @ outside)) ** 2
        if cleared_weight > MOST_CLEARED_WEIGHT:
            return None
        tensor, blocks = matrix.reshape(size, 2, -1), Blocks()
        for right in np.unique(beyond).tolist():
            for qubit in 0, 1:
                if (left := (right + qubit) % modulus) in counts:
                    blocks[left, qubit, right] = tensor[counts == left, qubit][:, beyond == right]
        chain.append(blocks)
        beyond = counts
    return chain[::-1]
