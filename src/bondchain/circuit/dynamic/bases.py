"""Keep a conserved charge visible as exact zeros, if the events respect it too.

The search (symmetry/search.py) sees only the plain gates, each as a gate of its own. An event's matrices
are then written in the bases that its sites have at that point. If one of them mixes the two parities, as
measuring Z does to a parity along X, the charge would not last, and all is left as it was.
"""

import numpy as np
from msgspec.structs import replace

from bondchain.circuit.dynamic.events import IDENTITY, Matrices, is_fixed
from bondchain.circuit.dynamic.staircases import BondStep
from bondchain.circuit.operations import NONE, RoutedGates, adjoint, multiply
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.symmetry.charges import conserves_parity, patterns_of
from bondchain.circuit.symmetry.search import expose_symmetry
from bondchain.mps.basis import USERS_AXIS, SiteBases, basis_matrices
from bondchain.mps.charges import Charge, Symmetry, name_of
from bondchain.mps.tensor import Array

ROUNDING = 1e-14  # A smaller entry of an event's matrix is zero.
_ONES = np.array([0, 1, 1, 2])  # In |00>, |01>, |10> and |11>.


def with_symmetry(
    steps: list[BondStep],
    layers: Array,
    matrices: Matrices,
    site_count: int,
    is_transpiled: bool,
    options: CompileOptions,
) -> tuple[list[BondStep], SiteBases | None, Symmetry]:
    """As `expose_symmetry`. `layers` has those of the steps that are no barriers."""
    plain = [
        (at, step.bond, action.matrices[0])
        for at, step in enumerate(step for step in steps if step.bond != NONE)
        for action in step.actions
        if is_fixed(action)
    ]
    places, bonds, numbers = np.array(plain, np.int32).reshape(-1, 3).T
    given = RoutedGates(bonds, numbers, np.array(matrices.all), np.empty(0, int))
    gates, bases, symmetry = expose_symmetry(given, site_count, is_transpiled, options, may_rewrite=False)
    if symmetry.name == "none":
        return steps, None, symmetry

    turner = _Turner(matrices, gates, bases, site_count)
    turned = [step if step.bond == NONE else turner.turn(step) for step in steps]
    if not turner.keeps_parity:
        return steps, None, Symmetry()
    if not turner.keeps_count:
        charges = tuple(Charge("Z2", charge.qubits) for charge in symmetry.charges)
        symmetry = replace(symmetry, charges=charges, name=name_of(charges))
    gate_count, broken_at = len(layers), symmetry.broken_at
    if broken_at:  # It was counted in layers of the plain gates alone.
        is_that_gate = (gates.layers(site_count)[0] == broken_at[0]) & (bonds == broken_at[1])
        broken_at = layers.item(places[is_that_gate.argmax()]), broken_at[1]
        gate_count = int(np.sum(layers < broken_at[0]))
    symmetry = replace(symmetry, gate_count=gate_count, broken_at=broken_at)
    return turned, bases and SiteBases(bases.start_axes, turner.axes, np.array(turner.after_steps)), symmetry


class _Turner:
    """Goes through the steps in order, and gives them the plain gates that the search has written."""

    def __init__(
        self, matrices: Matrices, gates: RoutedGates, bases: SiteBases | None, site_count: int
    ) -> None:
        self.keeps_parity = self.keeps_count = True
        self.after_steps: list[tuple[int, int]] = []  # The numbers of the axes of each step's two sites.
        if bases is None:
            self.axes, self._present = np.array([USERS_AXIS]), [0] * site_count
            after_gates = np.zeros((len(gates.bonds), 2), int)
        else:
            self.axes, after_gates = np.concatenate([bases.axes, bases.start_axes]), bases.after_gates
            self._present = list(range(len(bases.axes), len(self.axes)))
        numbers = np.array(matrices.numbers(gates.matrices))[gates.numbers]
        self._gates = zip(numbers.tolist(), after_gates.tolist(), strict=True)
        self._matrices, self._known = matrices, dict[tuple[object, ...], tuple[int, ...]]()

    def turn(self, step: BondStep) -> BondStep:
        actions, pair = [], slice(step.bond, step.bond + 2)
        for action in step.actions:
            if is_fixed(action):
                number, self._present[pair] = next(self._gates)
                numbers: tuple[int, ...] = (number,)
            else:
                if (key := (action.matrices, *self._present[pair])) not in self._known:
                    self._known[key] = tuple(
                        self._turned(each, self._present[pair]) for each in action.matrices
                    )
                numbers = self._known[key]
            actions.append(replace(action, matrices=numbers))
        self.after_steps.append((self._present[step.bond], self._present[step.bond + 1]))
        return step._replace(actions=tuple(actions))

    def _turned(self, number: int, axis_numbers: list[int]) -> int:
        if number == IDENTITY or not self.keeps_parity:
            return number
        left, right = basis_matrices(self.axes[axis_numbers])
        basis = multiply(np.kron(left, np.eye(2)), np.kron(np.eye(2), right))
        matrix = multiply(adjoint(basis), multiply(self._matrices.all[number], basis))
        is_entry = matrix.real**2 + matrix.imag**2 > ROUNDING**2
        self.keeps_parity &= bool(conserves_parity(patterns_of(is_entry))[0])
        self.keeps_count &= len(set(np.subtract.outer(_ONES, _ONES)[is_entry].tolist())) <= 1
        return self._matrices.number(np.where(is_entry, matrix, 0))
