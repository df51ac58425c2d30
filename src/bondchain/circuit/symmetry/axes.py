"""Carry each qubit's axis through the gates, and write the gates from basis to basis (mps/basis.py).

A qubit in a pure state is symmetric about one axis only: its own. So each wire starts with that axis, which
is Z unless the run starts from a saved state. With A and B the Pauli operators along the axes of its two
wires, a gate M *conserves parity* if

    M (A ⊗ B) M† = ± A' ⊗ B'

for some new axes A' and B'. Written from the old axes to the new, half of M's entries vanish. A conserved
count implies a conserved parity about the same axes, and only adds more zeros. Inside a ladder of CX gates,
an operator may also be the identity. A gate that conserves nothing *breaks* its wires. Those, and wires that
carry the identity, stay in the user's basis.

A change of basis is exact, whatever axes are chosen. A poor choice costs only time.

Each layer needs the axes of the one before, and NumPy takes half a millisecond for a layer however narrow it
is. So the tracer guesses the axes of many layers, checks them all at once, and goes on from the first
mistake. If it errs so often that it takes longer than blocks could save, it gives up.
"""

from collections.abc import Callable
from itertools import product

import numpy as np
from msgspec import Struct

from bondchain.circuit.library import times
from bondchain.circuit.operations import NONE, RoutedGates, adjoint, distinct, multiply
from bondchain.mps.basis import USERS_AXIS, SiteBases, basis_matrices, lean
from bondchain.mps.tensor import Array

LARGEST_NOISE = 2e-10  # In an entry of a gate. Qiskit's synthesis now and then leaves 5e-11.
BATCH = 2**11  # Matrices at a time: few enough to stay in the cache.
MOST_GUESSED_GATES = 2**17
ROUND_S = 3e-4  # What one round of guessing and checking takes, however few gates it has.
FREE_ROUNDS = 256  # Tracing may take so many before it has saved anything.
LEFT, RIGHT = 0, 1
BROKEN, IDENTITY = 0, 1  # The numbers of two operators. The others are those of axes.

# A CX gate onto a fresh qubit makes a state with three parities: a Bell pair has XX, YY and ZZ. Carrying both
# axes gives YY, and carrying one alone gives each of the others. Only later gates tell which is worth having.
# A *way* says which axis to leave out at the gates on two fresh qubits, and which at those on one.
Way = tuple[str, str]
WAYS: list[Way] = list(product(("neither", "left", "right"), ("neither", "fresh", "old")))

_PAULIS = np.array([np.eye(2), [[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])
_PAULI_PAIRS = np.array([np.kron(a, b) for a in _PAULIS for b in _PAULIS]).view(float).reshape(16, 32)
_PAIR_PLACES = np.nonzero(_PAULI_PAIRS)[1].reshape(16, 4)  # Each has four real entries, of 1 or -1.
_PAIR_SIGNS = np.take_along_axis(_PAULI_PAIRS, _PAIR_PLACES, axis=1)


class RebasedCircuit(Struct, frozen=True):
    gates: RoutedGates  # From basis to basis.
    bases: SiteBases
    is_alive: Array  # For each gate: it conserves the parity, and so does every gate before it on its wires.
    has_axes: Array  # For each gate: both of its wires have an axis after it.


class NotWorthIt(Exception):
    """Tracing the axes takes longer than blocks could save."""


def may_carry_an_axis(gates: RoutedGates, site_count: int) -> bool:
    """A quick look, for a start from |0...0>. If it says no, a tracer would find every wire broken.

    Every axis descends from Z on a fresh qubit. So some gate on a fresh qubit must turn that Z, alone or with
    the other qubit's, into a product. The margin is so wide that NumPy's rounding cannot change a program.
    """
    first_gates = gates.first_on_sites(site_count)
    sites = np.flatnonzero(first_gates < len(gates.bonds))
    chosen = first_gates[sites]
    z_alone = np.where((gates.bonds[chosen] == sites)[:, None], [1, 1, -1, -1], [1, -1, 1, -1])
    on_two_fresh = chosen[1:][chosen[1:] == chosen[:-1]]
    diagonals = np.concatenate([z_alone, np.tile([1, -1, -1, 1], (len(on_two_fresh), 1))])
    matrices = gates.matrices[gates.numbers[np.append(chosen, on_two_fresh)]]
    images = matrices * diagonals[:, None] @ adjoint(matrices)
    # With the left qubit's indices as the row, a product is a matrix of rank one, whose square is then pure.
    by_qubit = images.reshape(-1, 2, 2, 2, 2).swapaxes(2, 3).reshape(-1, 4, 4)
    squares = by_qubit @ adjoint(by_qubit)
    purities = np.sum(abs(squares) ** 2, axis=(1, 2)) / np.sum(abs(by_qubit) ** 2, axis=(1, 2)) ** 2
    return not np.all(purities < 1 - 1e-12)


class AxisTracer:
    """Finds the operator on every leg: the coefficients of 1, X, Y and Z, or zeros if the wire is broken."""

    def __init__(self, gates: RoutedGates, start_axes: Array, savings_s: Array, way: Way = WAYS[0]) -> None:
        """`savings_s` is, for each bond, the most that blocks could save on one of its gates."""
        self._gates, self._start_axes = gates, start_axes
        self._operators = np.array([[0.0, 0, 0, 0], [1, 0, 0, 0]])  # With room for more at its end.
        self._operator_numbers = {tuple(each): at for at, each in enumerate(self._operators.tolist())}
        count, site_count = len(gates.bonds), len(start_axes)

        # The operator after each leg, and then the one that each site starts with.
        self._legs = np.zeros(2 * count + site_count, np.int32)
        self._legs[2 * count :] = self._number(np.insert(start_axes, 0, 0, axis=1))
        self._after = self._legs[: 2 * count].reshape(-1, 2)
        # For each gate and side, the leg whose operator it receives.
        self._sources = 2 * count + gates.bonds[:, None] + np.arange(2, dtype=np.int32)
        earlier_legs, later_legs = gates.neighbours()
        self._sources.reshape(-1)[later_legs] = earlier_legs
        self._is_fresh = self._sources >= 2 * count
        self._trace(way, savings_s)

    def has_other_ways(self) -> bool:
        """Would leaving out an axis give other axes at any gate on a fresh qubit?"""
        chosen = np.flatnonzero(self._is_fresh.any(axis=1))
        before, after = self._legs[self._sources[chosen]], self._after[chosen]
        numbers = self._gates.numbers[chosen]
        return any(
            np.any(self._cross(numbers, before, after, np.full(len(chosen), side)) != after)
            for side in (LEFT, RIGHT)
        )

    def rebased(self) -> RebasedCircuit:
        gates, operators = self._gates, self._operators[: len(self._operator_numbers)]
        axes = operators[:, 1:].copy()
        axes[[BROKEN, IDENTITY]] = USERS_AXIS
        cases = np.column_stack([gates.numbers, self._legs[self._sources], self._after])
        kept, which = distinct(cases)  # Each matrix is turned once for all gates with the same four axes.
        matrices = np.empty((len(kept), 4, 4), complex)
        for first in range(0, len(kept), BATCH):
            some = cases[kept[first : first + BATCH]]
            before, after = (_pairs(basis_matrices, axes, numbers) for numbers in (some[:, 1:3], some[:, 3:]))
            from_before = multiply(gates.matrices[some[:, 0]], before)
            matrices[first : first + BATCH] = multiply(adjoint(after), from_before)
        turned = RoutedGates(gates.bonds, which.astype(np.int32), matrices, gates.barriers)
        bases, lesser = SiteBases(self._start_axes, axes, self._after), np.minimum(*self._after.T)
        return RebasedCircuit(turned, bases, is_alive=lesser > BROKEN, has_axes=lesser > IDENTITY)

    def _trace(self, way: Way, savings_s: Array) -> None:
        gates, site_count = self._gates, len(self._start_axes)
        layers, _ = gates.layers(site_count)
        order = np.argsort(layers, kind="stable")
        layer_ends = np.cumsum(np.bincount(layers))
        left_out = self._left_out(way)
        # A gate is guessed to give the axes that its matrix last gave, or else those that its bond last had,
        # or else those of the latest gate.
        by_matrix = np.full((len(gates.matrices), 2), NONE, np.int32)
        by_bond = np.full((site_count, 2), NONE, np.int32)

        done, span, credit_s = 0, 1, FREE_ROUNDS * ROUND_S
        while done < len(order):
            if credit_s < 0:
                raise NotWorthIt
            last_layer = layers[order[min(done + span, len(order)) - 1]]
            chosen = order[done : layer_ends[last_layer]]  # About `span` gates, in whole layers.
            numbers, bonds = gates.numbers[chosen], gates.bonds[chosen]
            of_matrix, of_bond = by_matrix[numbers], by_bond[bonds]
            guesses = np.where((of_matrix == NONE) | (of_bond == BROKEN), of_bond, of_matrix)
            guesses = np.where(guesses == NONE, self._after[order[done - 1]], guesses)
            self._after[chosen] = guesses
            found = self._cross(numbers, self._legs[self._sources[chosen]], guesses, left_out[chosen])

            # The gates up to the end of the first layer with a mistake have had the right axes before them.
            (mistakes,) = np.nonzero(np.any(found != guesses, axis=1))
            count = layer_ends[layers[chosen[mistakes[0]]]] - done if len(mistakes) else len(chosen)
            found, is_alive = found[:count], found[:count, LEFT] != BROKEN
            self._after[chosen[:count]] = by_bond[bonds[:count]] = found
            by_matrix[numbers[:count][is_alive]] = found[is_alive]
            credit_s += np.sum(savings_s[bonds[:count][is_alive]]) - ROUND_S
            done, span = done + count, min((1 if len(mistakes) else 4) * count + 1, MOST_GUESSED_GATES)

    def _left_out(self, way: Way) -> Array:
        """For each gate, the side whose axis it tries to leave out, or NONE."""
        left_out = np.full(len(self._is_fresh), NONE, np.int32)
        (on_left, on_right), (on_two_fresh, on_one_fresh) = self._is_fresh.T, way
        left_out[on_left & on_right] = {"left": LEFT, "right": RIGHT}.get(on_two_fresh, NONE)
        left_out[on_left & ~on_right] = {"fresh": LEFT, "old": RIGHT}.get(on_one_fresh, NONE)
        left_out[~on_left & on_right] = {"fresh": RIGHT, "old": LEFT}.get(on_one_fresh, NONE)
        return left_out

    def _cross(self, numbers: Array, before: Array, guesses: Array, left_out: Array) -> Array:
        """As `_carry`, but leaving some axes out. That is done only if both wires then still get one."""
        found = self._carry(numbers, before, guesses)
        if len(chosen := np.flatnonzero(left_out != NONE)):
            alone = np.where(left_out[chosen, None] == (LEFT, RIGHT), IDENTITY, before[chosen])
            others = self._carry(numbers[chosen], alone, guesses[chosen])
            has_two_axes = others.min(axis=1) > IDENTITY
            found[chosen[has_two_axes]] = others[has_two_axes]
        return found

    def _carry(self, numbers: Array, before: Array, guesses: Array) -> Array:
        """The operators after some gates, given those before them.

        A guess stays if it fits, so that rounding cannot make the axes drift or equal gates differ.
        """
        found = np.full_like(guesses, BROKEN)
        (alive,) = np.nonzero((before[:, LEFT] != BROKEN) & (before[:, RIGHT] != BROKEN))
        kept, which = distinct(np.column_stack([numbers, before, guesses])[alive])
        for first in range(0, len(kept), BATCH):
            some = alive[kept[first : first + BATCH]]
            matrices = self._gates.matrices[numbers[some]]
            operators = _pairs(_as_matrices, self._operators, before[some])
            # Expand M (A ⊗ B) M† in pairs of Pauli matrices, and see if that table is a product again.
            images = multiply(multiply(matrices, operators), adjoint(matrices)).view(float).reshape(-1, 32)
            tables = np.sum(images[:, _PAIR_PLACES] * _PAIR_SIGNS, axis=2).reshape(-1, 4, 4) / 4
            fits = _is_product(tables, self._operators[guesses[some]])
            found[some[fits]] = guesses[some[fits]]
            if not fits.all():
                factors = _factors(tables[~fits])
                factors[~_is_product(tables[~fits], factors)] = 0
                found[some[~fits]] = self._number(factors.reshape(-1, 4)).reshape(-1, 2)
        found[alive] = found[alive[kept]][which]
        return found

    def _number(self, operators: Array) -> Array:
        """The number of each operator. New ones are added to the table."""
        known = self._operator_numbers
        numbers = np.array([known.setdefault(tuple(each), len(known)) for each in operators.tolist()])
        if len(known) > len(self._operators):
            self._operators = np.resize(self._operators, (2 * len(known), 4))
        self._operators[numbers] = operators
        return numbers


def _as_matrices(operators: Array) -> Array:
    one, x, y, z = operators.T
    return np.stack([one + z, x - 1j * y, x + 1j * y, one - z], axis=1).reshape(-1, 2, 2)


def _pairs(as_matrices: Callable[[Array], Array], table: Array, numbers: Array) -> Array:
    """The tensor product for each pair of a table's rows. Most pairs come many times."""
    kept, which = distinct(numbers)
    left, right = as_matrices(table[numbers[kept, LEFT]]), as_matrices(table[numbers[kept, RIGHT]])
    return np.asarray(times(left[:, :, None, :, None], right[:, None, :, None, :]).reshape(-1, 4, 4)[which])


def _factors(tables: Array) -> Array:
    """A product's table is a column times a row. Take those through each table's largest entry."""
    rows, columns = np.divmod(abs(tables).reshape(-1, 16).argmax(axis=1), 4)
    each = np.arange(len(tables))
    factors = np.stack([tables[each, :, columns], tables[each, rows]], axis=1)
    one, x, y, z = factors.transpose(2, 0, 1)
    lengths = np.copysign(np.sqrt(one * one + x * x + y * y + z * z), one + lean(x, y, z))
    return np.where(abs(factors) <= LARGEST_NOISE / 2, 0, factors / lengths[:, :, None])


def _is_product(tables: Array, factors: Array) -> Array:
    products = factors[:, LEFT, :, None] * factors[:, RIGHT, None, :]
    errors = np.minimum(abs(tables - products).max(axis=(1, 2)), abs(tables + products).max(axis=(1, 2)))
    return np.asarray(errors <= LARGEST_NOISE)
