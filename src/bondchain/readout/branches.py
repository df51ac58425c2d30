"""Carrying several environments over a site at once, as a matrix product operator would.

A *branch* is an environment with a number for a label. At a site it makes some *moves*: each closes the site
with an operator on its qubit, and adds the result to the branch with another label.

    label 0 ──┬── |0><0| ──> label 0          These moves count the ones. Others leave a qubit's two legs
              └── |1><1| ─┐                   open (densities.py), or spell out Pauli strings between two
    label 1 ──┬── |0><0| ─┴> label 1          different states (bra.py).
              └── |1><1| ──> label 2

A branch has only the blocks that its operators can reach. So where the label is a conserved charge, all the
branches together cost as much as one environment.
"""

from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import groupby
from operator import itemgetter
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from bondchain.errors import OutOfMemory
from bondchain.mps.contraction import Contractions, Operand
from bondchain.mps.cost import TERMS_PER_S
from bondchain.mps.native import count_work
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.readout.environment import Environment
from bondchain.readout.steps import LEFT
from bondchain.system.claims import claim, spend

ENTRIES_PER_CALL = 2**16  # Branches share a call of the kernel until their halves have so many between them.
BRANCH_S, BRANCH_BYTES = 1e-4, 1024  # What Python needs for a branch on one site, however small it is.

Branches = dict[int, Environment]


class BranchMove(NamedTuple):
    label: int  # Of the branch that it adds to.
    operator: bytes  # As `Contractions.close_left` or `close_right` takes it.
    is_hermitian: bool = False  # The branch that it makes is, so only half of it need be multiplied out.


class Crossing(NamedTuple):
    """One site, as the branches from one side meet it."""

    side: int
    tensor: BlockTensor  # A branch is first multiplied by this, which gives its half,
    other: BlockTensor  # and then by the adjoint of this. The two are the same unless there is a bra.
    factor: float = 1.0  # By which the new branches are scaled.
    far_half: BlockTensor | None = None  # From the other side, if the branches are also to be read here.


def cross_site(
    crossing: Crossing,
    branches: Branches,
    moves: Mapping[int, Sequence[BranchMove]],
    threads: int,
    are_halves: bool = False,
) -> tuple[Branches, dict[int, Array]]:
    """The branches beyond the site; and for each old one the qubit's density matrix, given a `far_half`.

    Branches that begin at this site `are_halves` already.
    """
    side, tensor, other, factor, far_half = crossing
    beyond, densities, labels = Branches(), dict[int, Array](), list(branches)
    per_call = max(1, ENTRIES_PER_CALL // max(tensor.data.size, other.data.size))
    for start in range(0, len(labels), per_call):
        work, closings, joins = Contractions(), [], {}
        close = work.close_left if side == LEFT else work.close_right
        for label in labels[start : start + per_call]:
            half: Operand = branches[label]
            if not are_halves:
                half = work.left_half(half, tensor) if side == LEFT else work.right_half(tensor, half)
            if far_half:
                joins[label] = work.join(half, far_half)
            for target, operator, is_hermitian in moves.get(label, ()):
                closings.append((target, close(half, other, operator, factor, is_hermitian=is_hermitian)))
        with _holding(branches, beyond):
            results = work.run(threads)
            for target, number in closings:
                made = results.tensor(number)
                beyond[target] = _sum(beyond[target], made) if target in beyond else made
        count_work(int(len(closings) * BRANCH_S * TERMS_PER_S))  # The kernel counts no small products.
        densities |= {label: results.numbers[number] for label, number in joins.items()}
    return beyond, densities


def labels_of(branches: Branches) -> Array:
    """For a `WalkState`, which carries the environments apart from them."""
    return np.array(list(branches), np.int64)


def labelled(labels: Array, environments: Sequence[Environment | None]) -> Branches:
    """The reverse of that. Any further environments are left out."""
    return {label: each for label, each in zip(labels.tolist(), environments, strict=False) if each}


@contextmanager
def _holding(*held: Branches) -> Iterator[None]:
    """A crossing needs all its branches at once. So a refusal counts those, and not only the last product."""
    try:
        yield
    except OutOfMemory as error:
        held_bytes = sum(each.nbytes for branches in held for each in branches.values())
        sizes_bytes = error.needed_bytes + held_bytes, error.room_bytes + held_bytes, error.limit_bytes
        raise OutOfMemory(*sizes_bytes, error.is_low_on_memory, error.is_squeezed) from None


def _sum(first: Environment, second: Environment) -> Environment:
    if first.table == second.table:
        claim(first.nbytes)
        total = replace(first, data=first.data + second.data)
    else:
        claim(3 * (first.nbytes + second.nbytes))
        in_first, in_second = set(first.pattern.places), set(second.pattern.places)
        pattern = first.pattern._replace(places=tuple(sorted(in_first | in_second)))
        sides, widths = list[int](), list[int]()  # Of each row of each block, in the order of the entries.
        for left, group in groupby(pattern.places, itemgetter(0)):
            row, height = list(group), pattern.left_sizes[left]
            sides += [(place in in_second) - (place in in_first) for place in row] * height
            widths += [pattern.right_sizes[right] for _, _, right in row] * height
        of_entries = np.array(sides, np.int8).repeat(widths)  # -1: only the first has it. 1: only the second.
        data = np.zeros(len(of_entries), complex)
        data[of_entries <= 0] = first.data
        data[of_entries >= 0] += second.data
        total = BlockTensor(first.shape, pattern.table(), data)
    spend(total.nbytes)
    return total
