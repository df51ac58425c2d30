"""Bringing a chain of blocks, in any gauge, to the right-canonical form that gates need.

    1. From the right, each site is made orthonormal:  B = L Q, and L goes into the site on its left.
    2. From the left, each bond is turned to its Schmidt basis, which is that of the right vectors of Λ B.

Both go sector by sector, and neither divides. A step is left out where a product with one vector shows that
it is not needed, so a state that is canonical already costs a few passes over its entries. The state keeps
its global phase, and gets the norm 1. Nothing is cut off but Schmidt values that are mere rounding.
"""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import starmap
from typing import NamedTuple

import numpy as np

from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, Block, BlockTensor, Place, sector_slices
from bondchain.reference.sectors import Blocks, vanishes_at

LEAST_SCHMIDT_VALUE = 1e-14
ROUNDING = 1e-14  # A product that is so much smaller than its terms is zero.
ORTHONORMAL_WITHIN = 1e-12  # A hundred times closer than a start state must be: see state.py.
DIAGONAL_WITHIN = 1e-14  # Of a bond's density matrix, whose trace is 1.
MOST_SVD_COLUMNS = 64  # Beyond this, an eigenproblem is much faster.
LEFT, RIGHT = 0, 2  # Where a block's place has each of its sectors.


class CanonicalSite(NamedTuple):
    blocks: Blocks
    schmidt: dict[int, Array]  # For each sector of the left bond.


def canonical(chain: list[Blocks]) -> Iterator[CanonicalSite]:
    """The chain is as sectors.py makes it. It is used up, so that the state is not in memory twice."""
    _make_orthonormal(chain)
    schmidt, bases = {0: np.ones(1)}, dict[int, Array]()
    while chain:
        blocks = {
            place: _in_basis(matrix.T, bases[place[LEFT]].conj()).T if place[LEFT] in bases else matrix
            for place, matrix in chain.pop(0).items()
            if place[LEFT] in schmidt
        }
        beyond, bases = {}, {}
        for right, places in _by_sector(blocks, RIGHT).items():
            values, basis = _schmidt_basis(
                np.vstack([schmidt[at[LEFT]][:, None] * blocks[at] for at in places])
            )
            if len(values):
                beyond[right], bases[right] = values, basis
        if chain:  # To turn the outer bond would change the global phase.
            blocks = {
                at: _in_basis(each, bases[at[RIGHT]]) for at, each in blocks.items() if at[RIGHT] in bases
            }
        yield CanonicalSite(blocks, schmidt)
        schmidt = beyond


def as_sites(chain: list[CanonicalSite]) -> list[Site]:
    """This chain too is used up."""
    sites: list[Site] = []
    while chain:
        blocks, lefts = chain.pop(0)
        rights = chain[0].schmidt if chain else {0: np.ones(1)}
        left_numbers, right_numbers = ({each: at for at, each in enumerate(bond)} for bond in (lefts, rights))
        tensor = BlockTensor.from_blocks(
            list(map(len, lefts.values())),
            list(map(len, rights.values())),
            (Block(left_numbers[a], qubit, right_numbers[b], each) for (a, qubit, b), each in blocks.items()),
        )
        schmidt = np.concatenate(list(lefts.values()))
        sites.append(Site(len(sites), tensor, schmidt / np.linalg.norm(schmidt)))
    return sites


def _by_sector(blocks: Blocks, side: int) -> dict[int, list[Place]]:
    places = defaultdict(list)
    for place in sorted(blocks, key=lambda place: (place[side], place)):
        places[place[side]].append(place)
    return places


def _make_orthonormal(chain: list[Blocks]) -> None:
    """Each state of a bond has a power of two of its own.

    The norms of their parts of the chain may differ by more than a float can hold, and the sites on the left
    may yet make the lightest of them the heaviest.
    """
    # For each sector of the bond on the right: a matrix or a diagonal, and the powers of its rows.
    factors, powers = {0: np.ones(1)}, {0: np.zeros(1)}
    for site in reversed(range(len(chain))):
        blocks, own_factors, own_powers = chain[site], {}, {}
        for left, places in _by_sector(blocks, LEFT).items():
            parts, first = _rescaled([blocks[at] for at in places], [powers[at[RIGHT]] for at in places])
            pairs = [(part, factors[at[RIGHT]]) for part, at in zip(parts, places, strict=True)]
            parts = list(starmap(_times, pairs))
            product = np.hstack(parts)
            noise = ROUNDING * np.max(list(starmap(_largest_terms, pairs)), axis=0)
            product[abs(product).max(axis=1) <= noise] = 0
            (product,), second = _rescaled([product], [np.zeros(1)])
            own_factors[left], rows = _factor_and_rows(product)
            own_powers[left] = first + second
            columns = sector_slices([part.shape[1] for part in parts])
            blocks |= {place: rows[:, part] for place, part in zip(places, columns, strict=True)}
        factors, powers = own_factors, own_powers
        if all(np.isinf(each).all() for each in powers.values()):
            raise vanishes_at(site)


def _rescaled(parts: list[Array], of_columns: list[Array]) -> tuple[list[Array], Array]:
    """The parts of a matrix whose columns have powers of two, as those of one whose rows have them.

    The largest entry of each row comes near 1. A row of zeros has the power -inf.
    """
    of_rows = np.full(len(parts[0]), -np.inf)
    for part, powers in zip(parts, of_columns, strict=True):
        sizes = np.maximum(abs(part.real), abs(part.imag))
        of_entries = np.frexp(sizes)[1] + powers
        of_rows = np.maximum(of_rows, of_entries.max(axis=1, initial=-np.inf, where=sizes > 0))
    scaled = []
    for part, powers in zip(parts, of_columns, strict=True):
        shifts = np.clip(powers - np.nan_to_num(of_rows, neginf=0)[:, None], -4096, 4096).astype(np.intc)
        real = np.ldexp(part.real, shifts)
        scaled.append(real + 1j * np.ldexp(part.imag, shifts) if np.iscomplexobj(part) else real)
    return scaled, of_rows


def _times(matrix: Array, factor: Array) -> Array:
    return np.asarray(matrix * factor if factor.ndim == 1 else matrix @ factor)


def _largest_terms(matrix: Array, factor: Array) -> Array:
    """Of the sums in each row of their product. A diagonal factor makes none."""
    if factor.ndim == 1:
        return np.zeros(len(matrix))
    return np.asarray((abs(matrix) * abs(factor).max(axis=1)).max(axis=1))


def _factor_and_rows(matrix: Array) -> tuple[Array, Array]:
    """L and Q, whose rows are orthonormal. If the rows only had the wrong lengths, L is those lengths."""
    lengths = np.linalg.norm(matrix, axis=1)
    if lengths.min() > 1e-100:  # Their squares have not underflowed.
        if _is_orthonormal(rows := matrix / lengths[:, None]):
            return lengths, rows
        # This is several times as fast as reflections. It is as exact only if the rows are far from parallel,
        # as those of a truncated state are, and the result shows whether they were.
        with suppress(np.linalg.LinAlgError), np.errstate(all="ignore"):
            triangle = np.linalg.cholesky(rows @ rows.conj().T)
            if _is_orthonormal(rows := np.linalg.inv(triangle) @ rows):
                return lengths[:, None] * triangle, rows
    columns, triangle = np.linalg.qr(matrix.T)
    return triangle.T, columns.T


def _is_orthonormal(rows: Array) -> bool:
    probe = _probe(len(rows))
    return bool(abs(rows @ (probe @ rows).conj() - probe).max() < ORTHONORMAL_WITHIN)


def _schmidt_basis(weighted: Array) -> tuple[Array, Array]:
    """The singular values that count, descending, and their right vectors.

    Where those are unit vectors, it gives only their numbers.
    """
    values, probe = np.linalg.norm(weighted, axis=0), _probe(weighted.shape[1])
    if np.linalg.norm((weighted @ probe).conj() @ weighted - values**2 * probe) < DIAGONAL_WITHIN:
        basis = np.arange(len(values))
    elif len(values) <= MOST_SVD_COLUMNS or len(weighted) < len(values):
        _, values, rows = np.linalg.svd(weighted, full_matrices=False)
        basis = rows.conj().T
    else:
        # The eigenvalues would give no Schmidt value below 1e-8. The lengths of the turned columns do.
        basis = np.linalg.eigh(weighted.conj().T @ weighted)[1]
        values = np.linalg.norm(weighted @ basis, axis=0)
    kept = np.argsort(-values, kind="stable")[: np.count_nonzero(values > LEAST_SCHMIDT_VALUE)]
    return values[kept], basis.take(kept, axis=-1)


def _in_basis(matrix: Array, basis: Array) -> Array:
    return np.asarray(matrix.take(basis, axis=1) if basis.ndim == 1 else matrix @ basis)


def _probe(length: int) -> Array:
    """Real numbers of no pattern, none of them small."""
    numbers = np.sin(np.sqrt(2) * np.arange(1, length + 1) ** 2)
    return np.asarray((numbers + np.sign(numbers)) / 2)
