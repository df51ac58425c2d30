"""States on their way in, through runs, and out again, against state vectors and with their phases."""

import tempfile
from pathlib import Path
from random import Random

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Pauli, Statevector, random_unitary

import bondchain
from bondchain import State

EXACT = {"cutoff": 1e-26, "precision": "double", "progress": False}
KINDS = "dense", "U(1)", "Z2", "turned"
FORMS = "arrays", "gauged", "shuffled", "quimb", "tenpy", "aer", "folder", "itself"


def steps(rng: Random, kind: str, count: int, step_count: int, is_routed: bool = False) -> QuantumCircuit:
    """A barrier ends each step. A turned circuit conserves a parity, but not in the user's basis."""
    circuit = QuantumCircuit(count, global_phase=rng.uniform(0, 6))
    pairs = [[at, at + 1] for at in [*range(0, count - 1, 2), *range(1, count - 1, 2)]]
    pairs = [rng.sample(range(count), 2) for _ in pairs] if is_routed else pairs
    for _ in range(step_count):
        for pair in pairs:
            if kind == "dense":
                circuit.unitary(random_unitary(4, rng.randrange(2**32)), pair)
            elif kind == "U(1)":
                circuit.append(XXPlusYYGate(rng.uniform(0.5, 2), rng.uniform(0, 2)), pair)
                circuit.rzz(0.4, *pair)
            else:
                (circuit.rxx if kind == "Z2" else circuit.rzz)(rng.uniform(0.5, 1.5), *pair)
        for qubit in range(count):
            (circuit.rx if kind in ("turned", "dense") else circuit.rz)(rng.uniform(0.3, 2), qubit)
        circuit.barrier()
    return circuit


def prepared(kind: str, circuit: QuantumCircuit) -> QuantumCircuit:
    """After gates that give a bit string the charge which such a circuit conserves."""
    start = QuantumCircuit(circuit.num_qubits)
    if kind == "turned":
        start.h(start.qubits)
    return start.compose(circuit)


def vector_of(tensors: list[np.ndarray]) -> np.ndarray:
    """In Qiskit's order."""
    whole = np.ones(1)
    for tensor in tensors:
        whole = np.tensordot(whole, tensor, axes=1)
    return whole.T.ravel()


def assert_holds(state: State, vector: Statevector | np.ndarray) -> None:
    np.testing.assert_allclose(vector_of(state.to_arrays()), np.asarray(vector), rtol=0, atol=1e-9)


def gauged(tensors: list[np.ndarray], seed: int) -> list[np.ndarray]:
    """The same state, with wider bonds, a random matrix and its inverse on each, and wild norms."""
    random, tensors = np.random.default_rng(seed), list(tensors)
    for at in range(1, len(tensors)):
        size = len(tensors[at])
        matrix = random.normal(size=(size, size + random.integers(1, 4), 2)) @ [1, 1j]
        tensors[at - 1] = tensors[at - 1] @ matrix * 10.0 ** random.uniform(-200, 200)
        tensors[at] = np.tensordot(np.linalg.pinv(matrix), tensors[at], axes=1)
    return tensors


def _shuffled(tensors: list[np.ndarray], seed: int) -> list[np.ndarray]:
    """This gauge keeps the zeros."""
    random, tensors = np.random.default_rng(seed), list(tensors)
    for at in range(1, len(tensors)):
        order, scales = (
            random.permutation(len(tensors[at])),
            10.0 ** random.uniform(-20, 20, len(tensors[at])),
        )
        tensors[at - 1] = tensors[at - 1][:, :, order] * scales
        tensors[at] = tensors[at][order] / scales[:, None, None]
    return tensors


def by_way_of(form: str, state: State, vector: Statevector, rng: Random) -> State:
    """Out and in again. What the other library sees on the way must be the vector too."""
    count = state.qubit_count
    match form:
        case "arrays":
            return State.from_arrays(state.to_arrays())
        case "gauged" | "shuffled":
            change = gauged if form == "gauged" else _shuffled
            return State.from_arrays(change(state.to_arrays(), rng.randrange(2**32)))
        case "quimb":
            theirs = state.to_quimb()
            np.testing.assert_allclose(theirs.to_dense().ravel(), vector.reverse_qargs().data, atol=1e-9)
            return State.from_quimb(theirs.canonicalize(rng.randrange(count)) if count > 1 else theirs)
        case "tenpy":
            theirs = state.to_tenpy()
            assert abs(theirs.norm_test()).max() < 1e-9
            np.testing.assert_allclose(theirs.expectation_value("Sigmaz"), _z_of(vector), atol=1e-9)
            theirs.convert_form([rng.choice(["A", "B", "C", "G"]) for _ in range(count)])
            return State.from_tenpy(theirs)
        case "aer":
            from qiskit_aer import AerSimulator

            # Aer's own decompositions are not so exact, so it gets the state in its form, and saves that.
            sites = State.from_arrays(state.to_arrays()).sites[:count]
            bonds = [site.schmidt for site in sites[1:]]
            gammas = [site.tensor.dense() / bond for site, bond in zip(sites, [*bonds, 1], strict=True)]
            circuit = QuantumCircuit(count)
            circuit.set_matrix_product_state(
                ([(each[:, 0].copy(), each[:, 1].copy()) for each in gammas], bonds)
            )
            circuit.save_matrix_product_state("it")
            simulator = AerSimulator(method="matrix_product_state", max_parallel_threads=1)
            return State.of(simulator.run(circuit).result().data()["it"])
        case "folder":
            with tempfile.TemporaryDirectory() as folder:
                state.save(Path(folder, "state"))
                return State.load(Path(folder, "state"))
    return state


def _z_of(vector: Statevector) -> list[float]:
    return [vector.expectation_value(Pauli("Z"), [qubit]).real for qubit in range(vector.num_qubits)]


def held_states(seed: int) -> str:
    rng = Random(seed)
    kind, count = rng.choice(KINDS), rng.choice([1, 2, 3, *range(4, 10), *range(4, 10)])
    bits, first = (
        "".join(rng.choices("01", k=count)),
        steps(rng, kind, count, rng.randint(0, 5), rng.random() < 0.4),
    )
    first = prepared(kind, first)
    state = bondchain.run(first, 64, start_bits=bits, keep_state=True, **EXACT).state
    vector = Statevector.from_label(bits[::-1]).evolve(first)
    for form in rng.choices(FORMS, k=2):
        state = by_way_of(form, state, vector, rng)
        assert_holds(state, vector)
    if kind in ("U(1)", "Z2"):
        assert state.to_tenpy().sites[0].conserve in (("Sz",) if kind == "U(1)" else ("Sz", "parity"))
    if rng.random() < 0.4:
        added, at = rng.randint(1, 2), rng.randint(0, count)
        state, count, wider = (
            state.add_qubits(added, at=at),
            count + added,
            np.zeros(2 ** (count + added), complex),
        )
        wider.reshape(-1, 2**added, 2**at)[:, 0] = vector.data.reshape(-1, 2**at)
        assert_holds(state, vector := Statevector(wider))
    _check_runs_from(rng, rng.choice([kind, kind, *KINDS]), state, vector)
    return "compared"


def _check_runs_from(rng: Random, kind: str, state: State, vector: Statevector) -> None:
    count = state.qubit_count
    strings = [
        ("".join(rng.choices("XYZ", k=k)), rng.sample(range(count), k)) for k in range(1, min(count, 3) + 1)
    ]
    texts = [" ".join(map("{}{}".format, *string)) for string in strings]

    def check(found: np.ndarray, vectors: list[Statevector]) -> None:
        wanted = [[each.expectation_value(Pauli(a[::-1]), b).real for a, b in strings] for each in vectors]
        np.testing.assert_allclose(found, wanted, rtol=0, atol=1e-9)

    check([state.read(texts, entropies=rng.random() < 0.3).values], [vector])
    circuits = [steps(rng, each, count, 1, rng.random() < 0.4) for each in (kind, kind, rng.choice(KINDS))]
    match rng.randrange(3):
        case 0:
            branches = bondchain.run(circuits, 64, texts, start_state=state, at_barriers=True, **EXACT)
            check(branches.series.values[:, -1], [vector.evolve(each) for each in circuits])
        case 1:
            swept, angle, values = QuantumCircuit(count), Parameter("angle"), [0, rng.random(), -2.0]
            for qubit in range(count):
                (swept.rx if kind in ("turned", "dense") else swept.rz)(angle, qubit)
                for other in rng.sample(range(qubit), min(qubit, 1)):
                    (swept.rxx if kind in ("Z2", "dense") else swept.rzz)(angle + 0.2, other, qubit)
            sweep = bondchain.run(swept, 64, texts, start_state=state, parameters={angle: values}, **EXACT)
            check(sweep.values, [vector.evolve(swept.assign_parameters([each])) for each in values])
        case _:
            result = bondchain.run(
                circuits[0], 64, texts, start_state=state, at_barriers=True, keep_state=True, **EXACT
            )
            vectors = [vector.evolve(circuits[0])]
            for more in circuits[1:]:
                result = bondchain.run(more, after=result, progress=False)
                vectors.append(vectors[-1].evolve(more))
            check(result.series.values, vectors)
            assert_holds(result.state, vectors[-1])
