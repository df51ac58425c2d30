"""Frames: a site may be stored in another basis than the user's, so that a conserved charge shows as zeros.

A *frame* is named by its axis on the Bloch sphere. The stored site's |0> is the user's state that points
along that axis, so the user's own basis has the axis +Z. The compiler chooses the frames, in
circuit/symmetry.py, and writes the gates in them. Whatever reads or saves a site turns it back.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Literal

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from bondchain.mps.site import Array, Site
from bondchain.mps.tensor import Block, BlockTensor

Axis = tuple[float, float, float]
USERS_AXIS: Axis = 0.0, 0.0, 1.0


class Frames(Struct, frozen=True):
    """The frames of a whole program. Every site starts in the user's basis."""

    axes: Array  # float64[:, 3]. The first is USERS_AXIS.
    after_gates: Array  # [gate, 2]: the numbers of the axes that the gate leaves its left and right site in.


class Symmetry(Struct, frozen=True):
    """What the compiler found. It describes the gates: a start state without the charge gains nothing."""

    # U(1) if each conserving gate keeps a count, and Z2 if some keep only its parity.
    name: Literal["U(1)", "Z2", "none"] = "none"
    gate_count: int = 0  # How many gates conserve it.
    broken_at: tuple[int, int] | None = None  # The layer and the bond of the first gate that does not.

    def describe(self) -> str:
        if self.name == "none" or self.broken_at is None:
            return self.name
        layer, bond = self.broken_at
        return f"{self.name}, first broken in layer {layer:,} between sites {bond} and {bond + 1}"


def are_axes(axes: Array) -> bool:
    """Are these unit vectors, and far from -Z, where the formula of `frame_matrices` has its pole?"""
    with np.errstate(all="ignore"):
        return bool(np.all(abs(np.sum(axes * axes, axis=1) - 1) < 1e-12) and np.all(axes[:, 2] > -0.5))


def frame_matrices(axes: Array) -> Array:
    """For each axis, the shortest rotation F from +Z to it. The user's amplitudes are F @ the stored ones."""
    x, y, z = axes.T
    parts = np.stack([1 + z, 0 * z, -x, y, x, y, 1 + z, 0 * z], axis=1) / np.sqrt(2 + 2 * z)[:, None]
    return np.asarray(parts.view(complex).reshape(-1, 2, 2))


def frame_rotations(axes: Array) -> Array:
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


def frame_matrix(axis: Sequence[float]) -> Array | None:
    """None for the user's own basis."""
    return None if tuple(axis) == USERS_AXIS else frame_matrices(np.array([axis]))[0]


def in_users_basis(site: Site, frame: Array | None) -> Site:
    """Each block then has a part at both values of the qubit, so the site may be twice as large."""
    if frame is None:
        return site
    sums: dict[tuple[int, int, int], Array] = defaultdict(lambda: np.zeros((), complex))
    for left, stored, right, matrix in site.tensor.blocks():
        for qubit, factor in enumerate(frame[:, stored]):
            # By parts, because NumPy rounds a complex product differently on different processors.
            wide = matrix.astype(complex)
            turned = (wide.view(float) * factor.real + (1j * wide).view(float) * factor.imag).view(complex)
            sums[left, qubit, right] = sums[left, qubit, right] + turned
    left_sizes, right_sizes, _ = site.tensor.pattern
    blocks = [Block(*place, matrix.astype(site.tensor.data.dtype)) for place, matrix in sums.items()]
    return replace(site, tensor=BlockTensor.from_blocks(left_sizes, right_sizes, blocks))
