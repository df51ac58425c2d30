"""A site may be stored in another basis than the user's, so that a conserved charge shows as zeros.

A *basis* is named by its axis on the Bloch sphere. The stored site's |0> is the user's state that points
along that axis, so the user's own basis has the axis +Z. The compiler chooses the bases, in
circuit/symmetry/search.py, and writes the gates in them. Whatever reads or saves a site turns it back.

A saved site is in the user's basis, but its blocks still show the basis that it had: the two blocks between
one pair of sectors are multiples of one matrix. So a run that starts from it turns it into that basis again.
"""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Annotated

import numpy as np
from msgspec import UNSET, Meta, Struct, UnsetType
from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, Block, BlockTensor

Axis = tuple[float, float, float]
USERS_AXIS: Axis = 0.0, 0.0, 1.0
ROUNDING = 1e-14  # A block that is so much smaller than its twin is zero.
MOST_DISTANCE = 2.0  # Between two normalised states.
Distance = Annotated[float, Meta(ge=0, le=MOST_DISTANCE)]


class StartOutline(Struct, frozen=True):
    """What the compiler needs to know of a saved state that a run starts from, or has as its bra."""

    order: tuple[int, ...] = ()  # The qubit on each site. Empty: qubit i is on site i.
    axes: tuple[Axis, ...] = ()  # The bases of its blocks. Empty for the user's basis, or for a dense state.
    has_counts: bool = False  # In the user's basis, each of its sectors has a definite count of ones.
    lacks_phase: bool = False  # It comes from a trajectory, whose global phase means nothing.
    compiler_error: Distance = 0.0  # Of the programs that made it: see allowances.py.
    may_be_laid_out: bool = False  # A transpiler may have renumbered its qubits.
    had_warm_gates: bool | UnsetType = UNSET  # Then it cannot be read locally. Stored outlines leave it out.


class SiteBases(Struct, frozen=True):
    """The bases of a whole program."""

    start_axes: Array  # float64[site, 3]. They are USERS_AXIS unless the run starts from a saved state.
    axes: Array  # float64[:, 3]
    after_gates: Array  # [gate, 2]: the numbers of the axes that the gate leaves its left and right site in.


def are_axes(axes: Array) -> bool:
    """Are these unit vectors, and far from -Z, where the formula of `basis_matrices` has its pole?"""
    with np.errstate(all="ignore"):
        return bool(np.all(abs(np.sum(axes * axes, axis=1) - 1) < 1e-12) and np.all(axes[:, 2] > -0.5))


def lean(x: Array | float, y: Array | float, z: Array | float) -> Array:
    """Of an axis and its opposite, the one for which this is positive is used. It is far from -Z."""
    return np.asarray(0.2 * x + 0.13 * y + z)


def basis_matrices(axes: Array) -> Array:
    """For each axis, the shortest rotation F from +Z to it. The user's amplitudes are F @ the stored ones."""
    x, y, z = axes.T
    parts = np.stack([1 + z, 0 * z, -x, y, x, y, 1 + z, 0 * z], axis=1) / np.sqrt(2 + 2 * z)[:, None]
    return np.asarray(parts.view(complex).reshape(-1, 2, 2))


def basis_rotations(axes: Array) -> Array:
    """The same rotations on the Bloch sphere. Row i is the user's I, X, Y or Z in terms of the stored."""
    x, y, z = axes.T
    one, zero = np.ones_like(z), np.zeros_like(z)
    rows = [
        [one, zero, zero, zero],
        [zero, 1 - x * x / (1 + z), -x * y / (1 + z), x],
        [zero, -x * y / (1 + z), 1 - y * y / (1 + z), y],
        [zero, -x, -y, z],
    ]
    return np.array(rows).transpose(2, 0, 1)


def in_users_basis(site: Site, axis: Sequence[float]) -> Site:
    """From the basis with this axis. Each block then has both values of the qubit, so the site may double."""
    return site if tuple(axis) == USERS_AXIS else _turned(site, basis_matrices(np.array([axis]))[0])


def _turned(site: Site, basis: Array) -> Site:
    """The site with this 2x2 matrix applied to its qubit."""
    sums: dict[tuple[int, int, int], Array] = defaultdict(lambda: np.zeros((), complex))
    for left, stored, right, matrix in site.tensor.blocks():
        for qubit, factor in enumerate(basis[:, stored]):
            # By parts, because NumPy rounds a complex product differently on different processors.
            wide = matrix.astype(complex)
            turned = (wide.view(float) * factor.real + (1j * wide).view(float) * factor.imag).view(complex)
            sums[left, qubit, right] = sums[left, qubit, right] + turned
    left_sizes, right_sizes, _ = site.tensor.pattern
    blocks = [Block(*place, matrix.astype(site.tensor.data.dtype)) for place, matrix in sums.items()]
    return replace(site, tensor=BlockTensor.from_blocks(left_sizes, right_sizes, blocks))


def axis_of(site: Site) -> Axis | None:
    """The basis in which one block joins each pair of sectors, if any, judged by the blocks' first rows."""
    rows: dict[tuple[int, int], Array] = {}
    for left, qubit, right, matrix in site.tensor.blocks():
        rows.setdefault((left, right), np.zeros((2, matrix.shape[1]), complex))[qubit] = matrix[0]
    amplitudes = np.hstack(list(rows.values()))  # Each column points along the axis, or against it.
    (a, b), (c, d) = amplitudes.real, amplitudes.imag  # The two amplitudes are a + ic and b + id.
    weights = a * a + c * c + b * b + d * d
    arrows = np.stack([2 * (a * b + c * d), 2 * (a * d - c * b), a * a + c * c - b * b - d * d], axis=1)
    longest = arrows[weights.argmax()]  # The arrows are Bloch vectors, and must all be parallel.
    if not weights.max() > 0 or abs(np.cross(arrows, longest)).max() > ROUNDING * weights.max() ** 2:
        return None
    x, y, z = np.where(abs(longest) > ROUNDING * weights.max(), longest, 0).tolist()
    length = math.copysign(math.sqrt(x * x + y * y + z * z), lean(x, y, z))
    return x / length + 0.0, y / length + 0.0, z / length + 0.0


def in_basis(site: Site, axis: Axis) -> Site:
    """The reverse of `in_users_basis`, without the blocks that then hold only rounding."""
    if axis == USERS_AXIS:
        return site
    turned = _turned(site, basis_matrices(np.array([axis]))[0].conj().T).tensor
    sizes = {block[:3]: abs(block.matrix.view(block.matrix.real.dtype)).max() for block in turned.blocks()}
    blocks = [
        block
        for block in turned.blocks()
        if sizes[block[:3]] >= ROUNDING * sizes[block.left, 1 - block.qubit, block.right]
    ]
    return replace(site, tensor=BlockTensor.from_blocks(*turned.pattern[:2], blocks))
