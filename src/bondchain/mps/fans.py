"""A *fan*: one controlled phase between a qubit and each of the qubits on one side of it.

If every sector of a bond has a definite count of ones on that side, the fan is a phase on each block of the
qubit's site. It needs no swap and no decomposition, and it changes no Schmidt value.

    counts of the sectors:   0       0, 1     0, 1, 2
                             --[site 0]--[site 1]--[site 2]--      A fan on this qubit multiplies each of its
                                   |         |         |           blocks at 1 by phase ** count.

Sectors have no labels (tensor.py). So fans come in a *sweep* from one end of the chain, one step on each
bond, and each step hands the counts to the next in `Site.counts`. circuit/fans.py finds such sweeps.
"""

from itertools import accumulate, repeat
from operator import mul

from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor, Pattern
from bondchain.system.claims import claim

# Where the other qubits of a step's fan are. With LEFT, the fan is on the right site of the step's bond.
NO_FAN, LEFT, RIGHT = range(3)
UNREACHED = -1  # The count of a sector that truncation has cut off from that side. It adds nothing.
ENTRIES_AT_ONCE = 2**14


def apply_fan(left: Site, right: Site, side: int, phase: complex, site_count: int) -> tuple[Site, Site]:
    """Raises ValueError if a sector has no definite count, which the compiler has ruled out."""
    giver, taker = (left, right) if side == LEFT else (right, left)
    is_first = giver.index in (0, site_count - 1)
    counts = _counts_beyond(giver.tensor.pattern, (0,) if is_first else giver.counts, side)
    tensor = taker.tensor if phase == 1 else _with_phases(taker.tensor, counts, side, phase)
    giver, taker = replace(giver, counts=()), replace(taker, tensor=tensor, counts=counts)
    return (giver, taker) if side == LEFT else (taker, giver)


def has_definite_counts(patterns: list[Pattern]) -> bool:
    """Would a sweep from either end get through the chain of sites that have these patterns?"""
    try:
        for side, in_order in (LEFT, patterns), (RIGHT, patterns[::-1]):
            counts: tuple[int, ...] = (0,)
            for pattern in in_order:
                counts = _counts_beyond(pattern, counts, side)
    except ValueError:
        return False
    return True


def _counts_beyond(pattern: Pattern, counts: tuple[int, ...], side: int) -> tuple[int, ...]:
    """From the counts of a site's bond on this side, those of its other bond."""
    near_sizes, far_sizes, places = pattern
    if side == RIGHT:
        near_sizes, far_sizes, places = far_sizes, near_sizes, tuple(place[::-1] for place in places)
    if len(counts) != len(near_sizes):
        raise ValueError("a fan is not part of a sweep from an end of the chain")
    beyond = [UNREACHED] * len(far_sizes)
    for near, qubit, far in places:
        if counts[near] == UNREACHED:
            continue
        if beyond[far] not in (UNREACHED, counts[near] + qubit):
            raise ValueError("a fan needs a state with a definite count of ones")
        beyond[far] = counts[near] + qubit
    return tuple(beyond)


def _with_phases(tensor: BlockTensor, counts: tuple[int, ...], side: int, phase: complex) -> BlockTensor:
    powers = list(accumulate(repeat(phase, max(counts)), mul, initial=1 + 0j))
    claim(tensor.nbytes + 32 * ENTRIES_AT_ONCE)
    turned = replace(tensor, data=tensor.data.copy())
    for block in turned.blocks():
        count = counts[block.left if side == LEFT else block.right]
        if block.qubit == 1 and count > 0:
            _multiply(block.matrix, powers[count])
    return turned


def _multiply(matrix: Array, factor: complex) -> None:
    """In real arithmetic, because NumPy's complex products round differently on different processors."""
    step = max(1, ENTRIES_AT_ONCE // matrix.shape[1])
    for start in range(0, len(matrix), step):
        rows = matrix[start : start + step]
        real, imag = rows.real.astype(float), rows.imag.astype(float)
        rows.real = real * factor.real - imag * factor.imag
        rows.imag = real * factor.imag + imag * factor.real
