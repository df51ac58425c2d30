"""Dynamic programs written gate by gate, without the compiler."""

import io
from random import Random

import numpy as np

from bondchain.mps.dynamic.expressions import Formula, Register
from bondchain.mps.dynamic.recipes import NO_RECIPE, Action, Recipe, Staircase
from bondchain.mps.program import Program
from bondchain.mps.wiring import Wiring
from bondchain.mps.writer import write_program
from tests.mps.symmetries import symmetric_matrix

ONE, X, Y, Z = PAULIS = np.array([[[1, 0], [0, 1]], [[0, 1], [1, 0]], [[0, -1j], [1j, 0]], [[1, 0], [0, -1]]])
H, CX = (X + Z) / np.sqrt(2), np.eye(4)[[0, 1, 3, 2]]
MEASURE = np.array([[[1, 0], [0, 0]], [[0, 0], [0, 1]]])
RESET = np.array([[[1, 0], [0, 0]], [[0, 1], [0, 0]]])


def damping(chance):
    return np.array([[[1, 0], [0, np.sqrt(1 - chance)]], [[0, np.sqrt(chance)], [0, 0]]])


def on_left(matrices):
    return [np.kron(matrix, ONE) for matrix in matrices]


def on_right(matrices):
    return [np.kron(ONE, matrix) for matrix in matrices]


def haar(rng, size=4):
    return np.linalg.qr(rng.normal(size=(size, size, 2)) @ [1, 1j]).Q


class Chain:
    """Each gate goes into the lowest layer that it can. `gates` has (layer, bond, matrix number, recipe)."""

    def __init__(self, qubit_count):
        self.qubit_count, self.bit_count, self.gates, self.matrices = qubit_count, 0, [], []
        self._free_from, self._numbers = [0] * qubit_count, {}

    def number(self, matrix):
        matrix = np.array(matrix, complex)
        if (number := self._numbers.setdefault(matrix.tobytes(), len(self.matrices))) == len(self.matrices):
            self.matrices.append(matrix)
        return number

    def action(self, matrices=(), **fields):
        return Action(tuple(map(self.number, matrices)), **fields)

    def new_bit(self):
        self.bit_count += 1
        return self.bit_count - 1

    def gate(self, bond, matrix=None, recipe=None):
        layer = max(self._free_from[bond : bond + 2])
        self._free_from[bond : bond + 2] = layer + 1, layer + 1
        self.gates.append((layer, bond, self.number(np.eye(4) if matrix is None else matrix), recipe))

    def draw(self, recipes):
        """Recipes that draw from the state, by their bonds, and the two staircases around them."""
        for bond in range(self.qubit_count - 1):
            self.gate(bond, recipe=recipes.get(bond, Recipe(staircase=Staircase.RIGHTWARD)))
        for bond in reversed(range(max(recipes))):
            self.gate(bond, recipe=Recipe(staircase=Staircase.LEFTWARD))

    def channels(self, qubits, kraus=MEASURE, is_recorded=True):
        """The same one-qubit channel on these qubits. Returns their bits, each of which stays on its site."""
        bits, recipes = {qubit: (self.new_bit(),) if is_recorded else () for qubit in qubits}, {}
        for bond in {min(qubit, self.qubit_count - 2) for qubit in qubits}:
            sides = [(bond, on_left)] + [(bond + 1, on_right)] * (bond == self.qubit_count - 2)
            actions = [self.action(side(kraus), bits=bits[qubit]) for qubit, side in sides if qubit in bits]
            to_right = bits.get(bond + 1, ()) if len(sides) == 2 else ()
            recipes[bond] = Recipe(tuple(actions), to_left=bits.get(bond, ()), to_right=to_right)
        if recipes:
            self.draw(recipes)
        return [bit for own in bits.values() for bit in own]

    def carry(self, bits, start, end):
        for bond in range(start, end):
            self.gate(bond, recipe=Recipe(to_right=tuple(bits)))
        for bond in reversed(range(end, start)):
            self.gate(bond, recipe=Recipe(to_left=tuple(bits)))

    def conditional(self, qubit, matrix, condition):
        side = on_left if qubit < self.qubit_count - 1 else on_right
        action = self.action(side([matrix]), condition=condition)
        self.gate(min(qubit, self.qubit_count - 2), recipe=Recipe((action,)))

    def to_bytes(self, barrier_layers=()):
        layers, bonds, numbers, recipes = zip(*self.gates, strict=True)
        places = {recipe: place for place, recipe in enumerate(dict.fromkeys(filter(None, recipes)))}
        write_program(
            file := io.BytesIO(),
            self.qubit_count,
            *map(np.array, (layers, bonds, numbers, self.matrices)),
            barrier_layers=barrier_layers,
            recipes=list(places),
            recipe_numbers=np.array([places.get(recipe, NO_RECIPE) for recipe in recipes]),
            wiring=Wiring.of({}, self.bit_count, [self.bit_count]),
        )
        return file.getvalue()

    def program(self):
        return Program(io.BytesIO(self.to_bytes()))


def random_chain(number, qubit_count, round_count, symmetry=None):
    """Two layers of gates, and then one thing that is dynamic, again and again."""
    random, rng, chain = Random(number), np.random.default_rng(number), Chain(qubit_count)
    unitaries = [symmetric_matrix(symmetry, rng) if symmetry else haar(rng) for _ in range(5)]
    flip, bonds = Z if symmetry else X, range(qubit_count - 1)

    def measure_and_feed_forward():
        qubits, target = random.sample(range(qubit_count), 2), random.randrange(qubit_count)
        bits = chain.channels(qubits)
        for qubit, bit in zip(qubits, bits, strict=True):
            chain.carry([bit], qubit, target)
        chain.conditional(target, flip, Formula(random.choice(["==", "<"]), (Register(tuple(bits)), 2)))

    def reset_or_damp():
        qubits = random.sample(range(qubit_count), random.randint(1, 2))
        chain.channels(qubits, random.choice([RESET, damping(0.3)]), is_recorded=False)

    def add_pauli_noise():
        noise = chain.action(random.choice([on_left, on_right])([ONE, flip]), chances=(0.7, 0.3))
        actions = noise, chain.action(unitaries[:1]), noise
        chain.gate(random.choice(bonds), random.choice(unitaries), Recipe(actions))

    def measure_a_pair_badly():
        true, read = chain.new_bit(), chain.new_bit()
        parities = [np.diag(each) @ unitaries[1] for each in ([1, 0, 0, 1], [0, 1, 1, 0])]
        actions = [chain.action(parities, bits=(true,))]
        for value, chances in enumerate([(0.9, 0.1), (0.25, 0.75)]):
            condition = Formula("==", (Register((true,)), value))
            actions.append(Action(chances=chances, bits=(read,), condition=condition))
        chain.draw({random.choice(bonds): Recipe(tuple(actions), to_left=(true,), to_right=(read,))})

    kinds = [measure_and_feed_forward, reset_or_damp, add_pauli_noise, measure_a_pair_badly]
    for _ in range(round_count):
        for bond in [*bonds[::2], *bonds[1::2]]:
            chain.gate(bond, random.choice(unitaries))
        random.choice(kinds)()
    return chain
