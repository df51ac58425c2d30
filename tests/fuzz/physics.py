"""Density matrices, ladder operators, rows, charges, samples and overlaps, against state vectors.

The states are routed, turned into other bases, and have a symmetry, each about half of the time.
"""

from functools import cache, partial, reduce
from operator import matmul
from random import Random

import numpy as np
from qiskit import QuantumCircuit, transpile
from qiskit.circuit.library import GlobalPhaseGate, XXPlusYYGate
from qiskit.quantum_info import Statevector
from scipy import sparse

import bondchain
from tests.fuzz import graphs

EXACT = {"cutoff": 1e-26, "precision": "double", "progress": False}
MATRICES = {
    "I": [[1, 0], [0, 1]],
    "X": [[0, 1], [1, 0]],
    "Y": [[0, -1j], [1j, 0]],
    "Z": [[1, 0], [0, -1]],
    "S+": [[0, 1], [0, 0]],
    "S-": [[0, 0], [1, 0]],
    "n": [[0, 0], [0, 1]],
    "c": [[0, 1], [0, 0]],
    "c+": [[0, 0], [1, 0]],
    "c†": [[0, 0], [1, 0]],
}


def assert_close(found, expected) -> None:
    np.testing.assert_allclose(found, expected, rtol=0, atol=1e-9)


def random_steps(rng: Random, count: int, is_from_zero: bool = True) -> list[QuantumCircuit]:
    """Each step leaves the qubits in the same bases, so a conserved charge may lie along any axes."""
    symmetry, reach = rng.choice(["none", "Z2", "U(1)", "U(1)"]), rng.choice([1, count])
    turn = QuantumCircuit(count)
    for qubit in range(count) if rng.random() < 0.4 else ():
        turn.u(*rng.choice([(np.pi / 2, 0, np.pi), [rng.uniform(-3, 3) for _ in range(3)]]), qubit)
    steps = []
    for number in range(rng.randint(1, 3)):
        is_first = is_from_zero and number == 0
        step = QuantumCircuit(count) if is_first else turn.inverse()
        for qubit in rng.sample(range(count), count // 2 * is_first):
            step.x(qubit)
        for _ in range(rng.randint(1, 3 * count)):
            a, angle = rng.randrange(count), rng.uniform(-3, 3)
            rng.choice([step.rz, step.p, *[step.rx] * (symmetry == "none")])(angle, a)
            if partners := [b for b in range(count) if 0 < abs(a - b) <= reach]:
                step.append(XXPlusYYGate(rng.uniform(-3, 3), angle), [a, b := rng.choice(partners)])
                rng.choice([step.rzz, step.cp, *[step.rxx] * (symmetry != "U(1)")])(angle, a, b)
                if rng.random() < 0.1:
                    step.swap(a, b)
        steps.append(step.compose(turn))
    return steps


def joined(
    steps: list[QuantumCircuit], phase: float = 0, start=None
) -> tuple[QuantumCircuit, list[np.ndarray]]:
    """One circuit with a barrier after each step, and the state at each barrier."""
    circuit, states = QuantumCircuit(steps[0].num_qubits, global_phase=phase), []
    for step in steps:
        circuit.compose(step, inplace=True)
        circuit.barrier()
        states.append((Statevector(circuit) if start is None else Statevector(start).evolve(circuit)).data)
    return circuit, states


@cache
def matrix_of(name: str, qubit: int, count: int):
    below = "Z" if name.startswith("c") else "I"
    names = ["I"] * (count - 1 - qubit) + [name] + [below] * qubit
    factors = (sparse.csr_array(np.array(MATRICES[each], complex)) for each in names)
    return reduce(partial(sparse.kron, format="csr"), factors)


def random_operator(rng: Random, count: int):
    """Its text, and its matrix."""
    texts, total = [], 0
    for _ in range(rng.choice([1, 1, 2, 4])):
        weight = rng.choice([1, rng.uniform(-2, 2), 1j * rng.random(), complex(rng.gauss(), rng.gauss())])
        if rng.random() < 0.5:
            factors = [
                (rng.choice("IXYZ"), qubit) for qubit in rng.sample(range(count), rng.randint(1, count))
            ]
        else:
            names = [rng.choice(list(MATRICES)[4:]), *rng.choices(list(MATRICES), k=rng.randint(0, 3))]
            factors = [(name, rng.randrange(count)) for name in rng.sample(names, len(names))]
        texts.append(f"{weight!r} " + " ".join(f"{name}{qubit}" for name, qubit in factors))
        total = total + weight * reduce(matmul, (matrix_of(*factor, count) for factor in factors))
    return " + ".join(texts), total


def random_operators(rng: Random, count: int):
    """Their texts and their matrices. One row of a two-point function is among them."""
    found, row = [random_operator(rng, count) for _ in range(rng.randint(1, 6))], rng.randrange(count)
    first, second = rng.choice([("S+", "S-"), ("c+", "c"), ("n", "Z")])
    for column in range(count):
        found.append(
            (
                f"{first}{row} {second}{column}",
                matrix_of(first, row, count) @ matrix_of(second, column, count),
            )
        )
    return zip(*found, strict=True)


def density_matrix(state: np.ndarray, qubits: tuple[int, ...]) -> np.ndarray:
    count = len(state).bit_length() - 1
    legs = [count - 1 - qubit for qubit in reversed(qubits)]
    rows = np.moveaxis(state.reshape([2] * count), legs, range(len(legs))).reshape(2 ** len(legs), -1)
    return rows @ rows.conj().T


def charge_distribution(state: np.ndarray, letter: str, qubits) -> list[float]:
    count, parts = len(state).bit_length() - 1, state[None]
    for qubit in qubits:
        flipped = (matrix_of(letter, qubit, count) @ parts.T).T
        parts = np.pad(parts + flipped, ((0, 1), (0, 0))) / 2 + np.pad(parts - flipped, ((1, 0), (0, 0))) / 2
    return np.sum(abs(parts) ** 2, axis=1)


def physicists_readings(seed: int) -> str:
    rng = Random(seed)
    count = rng.choice([1, 2, 3, 5, 7, 8, 9, 11])
    circuit, states = joined(random_steps(rng, count))

    def some_qubits(most: int = count) -> tuple[int, ...]:
        return tuple(rng.sample(range(count), rng.randint(1, min(most, count))))

    def words(qubits) -> str:
        return " ".join(map(str, qubits))

    texts, operators = random_operators(rng, count)
    opened, bond, counted = [some_qubits(5) for _ in range(3)], rng.randrange(count), some_qubits()
    rows, columns, (p, q, letter) = some_qubits(3), some_qubits(), rng.choices("XYZ", k=3)
    table = f"{p}{q} {words(rows)} : {words(columns)}"
    charge = f"{letter} {counted[0]}-{words(counted)}"
    others = rng.choice([{"light_cone": True}, {"shots": 2000, "sample_series": True, "seed": seed}, {}])
    asked = {"density_matrices": opened, "charge_distributions": [bond, charge], "correlations": table}
    result = bondchain.run(circuit, 64, texts, at_barriers=True, **asked, **others, **EXACT)
    series = result.series
    if len(series) < len(states):  # A light cone has left nothing of a step.
        assert "light_cone" in others
        series, states = None, states[-1:]

    def check(read, exact) -> None:
        assert_close(read(result), exact(states[-1]))
        if series:
            assert_close(read(series), list(map(exact, states)))

    check(lambda part: part.values, lambda state: [np.vdot(state, each @ state) for each in operators])
    for qubits in opened:
        check(lambda part: part.density_matrices[qubits], lambda state: density_matrix(state, qubits))  # noqa: B023
    check(
        lambda part: part.charge_distributions[bond],
        lambda state: charge_distribution(state, "Z", range(bond + 1)),
    )
    check(
        lambda part: part.charge_distributions[charge],
        lambda state: charge_distribution(state, letter, counted),
    )
    products = [[matrix_of(p, i, count) @ matrix_of(q, j, count) for j in columns] for i in rows]
    check(
        lambda part: part.correlations[table],
        lambda state: [[np.vdot(state, each @ state).real for each in row] for row in products],
    )
    for shots, state in zip(series.samples, states, strict=True) if "shots" in others else ():
        shares = np.bincount(shots @ 2 ** np.arange(count), minlength=len(state)) / len(shots)
        assert np.all(abs(state[shares > 0]) > 1e-9), "an impossible sample was drawn"
        # By Dvoretzky, Kiefer and Wolfowitz, sound samples stray further once in 1e17 tries.
        assert abs(np.cumsum(shares - abs(state) ** 2)).max() < 0.1
    return "compared"


def woven_matrix_elements(seed: int) -> str:
    """A woven route has two orders of its own, but with a bra every point must be in the bra's."""
    rng = Random(seed)
    circuit = graphs._layers(rng)
    states = graphs._states(circuit, "0" * circuit.num_qubits)
    with graphs.always_woven():
        bra = bondchain.run(circuit, 1024, keep_state=True, **EXACT).state
        series = bondchain.run(circuit, 1024, bra=bra, at_barriers=True, **EXACT).series
    assert_close(series.overlap, [states[-1].inner(state) for state in states][: len(series)])
    return "compared"


def matrix_elements(seed: int) -> str:
    """The start state, the bra and the circuit each have their own order, bases, charge and global phase."""
    rng = Random(seed)
    count = rng.choice([1, 2, 3, 5, 7, 8, 9])

    def made() -> tuple[bondchain.State, np.ndarray]:
        circuit, states = joined(random_steps(rng, count), rng.uniform(0, 6))
        if rng.random() < 0.2:
            circuit = transpile(circuit, basis_gates=["cx", "u"], optimization_level=1)
        return bondchain.run(circuit, 64, keep_state=True, **EXACT).state, states[-1]

    start, start_vector = made() if rng.random() < 0.6 else (None, None)
    bra, bra_vector = (start, start_vector) if start and rng.random() < 0.4 else made()
    steps = random_steps(rng, count, is_from_zero=not start)
    for step in steps:
        step.append(GlobalPhaseGate(rng.uniform(0, 6)), [])
    circuit, states = joined(steps, rng.choice([0, 1.3]), start_vector)
    texts, operators = random_operators(rng, count)
    asked = {"start_state": start, "bra": bra, **EXACT}
    others = rng.choice([{"at_barriers": True}, {"at_barriers": True}, {}, {"entropies": not start}])
    result = bondchain.run(circuit, 64, texts, keep_state=True, **asked, **others)

    expected = [[np.vdot(bra_vector, each @ state) for each in operators] for state in states]
    overlaps = [np.vdot(bra_vector, state) for state in states]
    assert_close(result.matrix_elements, expected[-1])
    assert_close(result.values, [np.vdot(states[-1], each @ states[-1]) for each in operators])
    free = bondchain.run(circuit, 64, start_state=start, keep_state=True, **EXACT)  # It may end in any order.
    found = result.overlap, bondchain.overlap(bra, result), np.conj(bondchain.overlap(free, bra))
    assert_close(found, [overlaps[-1]] * 3)
    if result.series:
        assert_close(result.series.matrix_elements, expected)
        assert_close(result.series.overlap, overlaps)
    if rng.random() < 0.3:
        first, (state,) = joined(steps[:1], 0.7, start_vector)
        both = bondchain.run([circuit, first], 64, texts, **asked)
        assert_close(both.matrix_elements[0], expected[-1])
        assert_close(both.overlap, [overlaps[-1], np.vdot(bra_vector, state)])
    return "compared"
