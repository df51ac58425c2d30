"""The adjoint method: how <bra|ket> depends on every gate that made the ket, in one pass back through them.

Each gate is undone on the bra, and the ket is taken from before that gate. With the gate's two qubits left
open, the two states then contract to a 4x4 matrix, which gives the slope by anything in the gate:

      ┌──[bra]──[bra]──┐
    left   p      q   right          between[pq, st] = <bra| |pq><st| |ket>
      │    s      t    │
      └──[ket]──[ket]──┘

An *environment*, left or right, is the contraction of all sites beyond a bond. A gate that both states undo
changes none but those of its own bond. So a gate costs the same however long the chain is.
"""

from collections.abc import Callable, Iterator, Sequence
from itertools import product
from typing import NamedTuple

import numpy as np

from bondchain.mps.contraction import Contractions, weights_of
from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.readout.environment import OUTERMOST

_OPERATORS = np.array([np.eye(2), [[1, 0], [0, 0]], [[0, 1], [0, 0]], [[0, 0], [1, 0]]])  # On an open qubit.
_ON_LEFT, _ON_RIGHT = list(map(weights_of, _OPERATORS)), [weights_of(each.T) for each in _OPERATORS]
_ENTRIES = np.linalg.inv(_OPERATORS.reshape(4, 4)).reshape(2, 2, 4)  # |p><s| as a sum of those.

Chain = Sequence[Site]


class SlopedGate(NamedTuple):
    bond: int
    matrix: Array
    number: int
    is_sloped: bool  # It depends on a parameter.


def size_of(chain: Chain) -> int:
    return sum(site.tensor.nbytes for site in chain)


def with_gates(chain: Chain, gates: Sequence[SlopedGate], truncation: Truncation) -> Chain:
    sites, truncation = list(chain), truncation.on_chain(len(chain))
    for bond, matrix, _, _ in gates:
        sites[bond : bond + 2] = apply_gate(sites[bond], sites[bond + 1], matrix, 0, truncation)
    return sites


def left_environments(bra: Chain, ket: Chain) -> list[BlockTensor]:
    """Of each bond, from the chain's left end to its right one."""
    work, found = Contractions(), list[int]()
    for own, other in zip(bra, ket, strict=True):
        half = work.left_half(found[-1] if found else OUTERMOST, other.tensor)
        found.append(work.close_left(half, own.tensor, is_hermitian=False))
    return [OUTERMOST, *map(work.run().tensor, found)]


def overlap(bra: Chain, ket: Chain) -> complex:
    return complex(left_environments(bra, ket)[-1].data.sum())


class WayBack:
    """The bra, and its environments with the ket."""

    def __init__(self, bra: Chain, ket: Chain) -> None:
        self.bra, self._lefts = bra, left_environments(bra, ket)
        self.overlap = complex(self._lefts[-1].data.sum())
        work, found = Contractions(), list[int]()
        for own, other in zip(bra[::-1], ket[::-1], strict=True):
            half = work.right_half(other.tensor, found[-1] if found else OUTERMOST)
            found.append(work.close_right(half, own.tensor, is_hermitian=False))
        self._rights = [*map(work.run().tensor, found[::-1]), OUTERMOST]

    def between(
        self,
        layers: Sequence[Sequence[SlopedGate]],
        kets: Iterator[Chain],
        truncation: Truncation,
        on_layer: Callable[[Chain, int], None],
    ) -> Array:
        """For each gate, or 0 if it has no slope. `kets` are those before each layer, the last one first."""
        found = np.zeros((sum(map(len, layers)), 4, 4), complex)
        for layer, ket in zip(reversed(_from_first_slopes(layers)), kets, strict=False):
            undoing = [gate._replace(matrix=gate.matrix.conj().T) for gate in layer]
            self.bra = with_gates(self.bra, undoing, truncation)
            found[[gate.number for gate in layer if gate.is_sloped]] = self._contract(layer, ket)
            on_layer(self.bra, len(layer))
        entries: Array = np.einsum("psa,qtb,gab->gpqst", _ENTRIES, _ENTRIES, found, optimize=True)
        return entries.reshape(-1, 4, 4)

    def _contract(self, layer: Sequence[SlopedGate], ket: Chain) -> Array:
        """Renew the environments of these gates' bonds. A sloped gate gets a number for any two operators."""
        work, made, joins = Contractions(), list[tuple[int, int, int]](), list[int]()
        for bond, _, _, is_sloped in layer:
            count, first, second = 4 if is_sloped else 1, self.bra[bond].tensor, self.bra[bond + 1].tensor
            half = work.left_half(self._lefts[bond], ket[bond].tensor)
            lefts = [work.close_left(half, first, each, is_hermitian=False) for each in _ON_LEFT[:count]]
            half = work.right_half(ket[bond + 1].tensor, self._rights[bond + 2])
            rights = [work.close_right(half, second, each, is_hermitian=False) for each in _ON_RIGHT[:count]]
            made.append((bond + 1, lefts[0], rights[0]))
            joins += [work.join(*pair, is_adjoint=False) for pair in product(lefts, rights) if is_sloped]
        done = work.run()
        for bond, left, right in made:
            self._lefts[bond], self._rights[bond] = done.tensor(left), done.tensor(right)
        return done.numbers[joins, 0, 0].reshape(-1, 4, 4)


def _from_first_slopes(layers: Sequence[Sequence[SlopedGate]]) -> list[list[SlopedGate]]:
    """A gate that no sloped one precedes need not be undone."""
    reached, kept = set[int](), list[list[SlopedGate]]()
    for layer in layers:
        own = [gate for gate in layer if gate.is_sloped or not reached.isdisjoint((gate.bond, gate.bond + 1))]
        reached.update(gate.bond + side for gate in own for side in (0, 1))
        kept += [own] * bool(reached)
    return kept
