"""`bondchain.gradient` against differences of state vectors."""

import warnings
import weakref

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import Parameter, ParameterVector, library
from qiskit.quantum_info import SparsePauliOp, Statevector, random_pauli, random_unitary
from qiskit.transpiler import CouplingMap
from qiskit_aer.noise import NoiseModel, depolarizing_error
from qiskit_algorithms import VQE
from qiskit_algorithms.optimizers import L_BFGS_B
from scipy.optimize import minimize

import bondchain
from bondchain import BadInput
from bondchain.gradients import gradient as module
from bondchain.primitives import Estimator, EstimatorGradient

pytestmark = pytest.mark.filterwarnings("error::UserWarning")
GATES = [
    gate
    for name, gate in library.get_standard_gate_name_mapping().items()
    if gate.num_qubits and name not in ("measure", "reset", "delay")
]


def gradient(circuit, max_bond, *arguments, **options):
    return bondchain.gradient(circuit, max_bond, *arguments, progress=False, **options)


def by_differences(value_at, point, step=1e-3):
    """Of fourth order."""
    moves = step * np.eye(len(point))
    slopes = [
        sum(weight * value_at(point + k * move) for k, weight in [(1, 8), (-1, -8), (2, -1), (-2, 1)])
        for move in moves
    ]
    return value_at(point), np.array(slopes) / (12 * step)


def generated(count, rng):
    """Every kind of gate, on any qubits, with angles that are shared, in expressions or fixed."""
    circuit, names = QuantumCircuit(count, global_phase=Parameter("phase")), ParameterVector("v", 5)

    def angle():
        a, b = (names[at] for at in rng.choice(5, 2, replace=False))
        return [a, a, b, 0.3 - 2 * a, a * b, a.sin() + b / 3, (a * a + 1).log(), 0.7][rng.integers(8)]

    def standard():
        gate = GATES[rng.integers(len(GATES))]
        return gate.base_class(*(angle() for _ in gate.params))

    def with_angles():
        return gate if (gate := standard()).params else with_angles()

    def block():
        inner = QuantumCircuit(2, global_phase=angle())
        inner.rzx(angle(), 1, 0)
        inner.ry(angle(), 1)
        return inner.to_gate()

    def evolution():
        return library.PauliEvolutionGate(SparsePauliOp(["XYZ", "IZZ", "YII"], [0.5, -1, 0.3]), angle())

    makers = [
        *[standard, with_angles] * 4,
        block,
        evolution,
        lambda: block().control(1, annotated=False),
        lambda: library.RYGate(angle()).control(2, ctrl_state=1, annotated=True),
        lambda: block().inverse(annotated=bool(rng.integers(2))),
        lambda: block().power(int(rng.choice([-2, 2])), annotated=True),
        lambda: library.MCPhaseGate(angle(), 2),
        lambda: random_unitary(2 ** rng.integers(1, 4), rng).to_instruction(),
        lambda: library.Barrier(1),
    ]
    circuit.h(range(count))
    for maker in rng.choice(makers, 24):
        if (gate := maker()).num_qubits <= count:
            circuit.append(gate, rng.choice(count, gate.num_qubits, replace=False).tolist())
    return circuit


def vector_of(circuit, point, start):
    return start.evolve(circuit.assign_parameters(point).decompose("PauliEvolution"))


def some_state(count, rng):
    """With its qubits in another order."""
    circuit = generated(count, rng)
    circuit = circuit.assign_parameters(rng.normal(size=circuit.num_parameters)).decompose("PauliEvolution")
    state = bondchain.run(circuit, 64, keep_state=True, progress=False).state
    return state.in_order(rng.permutation(count).tolist()), Statevector(circuit)


@pytest.mark.parametrize("seed", range(36))
def test_generated_circuits_have_the_slopes_of_their_state_vectors(seed):
    rng, count, options = np.random.default_rng(seed), 1 + seed % 6, {}
    circuit, start = generated(count, rng), Statevector.from_int(0, 2**count)
    point = rng.normal(size=circuit.num_parameters) * (seed % 5 != 0)  # At 0, a slope raises the bonds.
    if seed % 7 < 2:
        options["start_state"], start = some_state(count, rng)
    elif seed % 7 < 4:
        options["start_bits"] = bits = "".join(rng.choice(["0", "1"], count))
        start = Statevector.from_label(bits[::-1])
    if seed // 6 % 2:
        options["target"], target = some_state(count, rng)
        exact = by_differences(lambda at: abs(target.inner(vector_of(circuit, at, start))) ** 2, point)
    else:
        paulis = [random_pauli(count, seed=rng) for _ in range(1 + seed % 9)]
        options["observable"] = sum_ = SparsePauliOp([*paulis, "I" * count], rng.normal(size=len(paulis) + 1))
        exact = by_differences(lambda at: vector_of(circuit, at, start).expectation_value(sum_).real, point)
    value, slopes = gradient(circuit, 16, parameters=point, **options)
    assert value == pytest.approx(exact[0], abs=1e-6) and slopes == pytest.approx(exact[1], abs=2e-6)


def heisenberg(count):
    return SparsePauliOp.from_sparse_list(
        [(2 * p, [i, i + 1], 1) for i in range(count - 1) for p in "XYZ"], count
    )


def conserving(count, steps):
    circuit, angles = QuantumCircuit(count), iter(ParameterVector("a", 2 * steps * (count - 1)))
    circuit.x(range(1, count, 2))
    for i in [*range(0, count - 1, 2), *range(1, count - 1, 2)] * steps:
        circuit.rxx(hop := next(angles), i, i + 1)
        circuit.ryy(hop, i, i + 1)
        circuit.rzz(next(angles), i, i + 1)
    return circuit


@pytest.mark.parametrize(
    "observable", [heisenberg(6), "X0 Y3 - 2 X2", "c+0 c4 + c+4 c0 + n1", "3 I", "0 Z1"], ids=str
)
def test_a_conserved_charge_with_observables_that_keep_or_break_it(observable):
    circuit = conserving(6, 2)
    point = np.random.default_rng(0).normal(size=circuit.num_parameters)
    shifts = np.concatenate([point + sign * 1e-5 * np.eye(len(point)) for sign in (1, -1)])
    means = bondchain.run(circuit, 8, observable, parameters=shifts, cutoff=1e-28, progress=False).values
    _, slopes = gradient(circuit, 8, observable, parameters=point)
    assert slopes == pytest.approx(np.subtract(*means.reshape(2, -1)) / 2e-5, abs=1e-6)


def test_a_target_of_another_charge_and_an_eigenstate_have_no_slopes():
    circuit, zeros = conserving(4, 1), bondchain.State.from_arrays([np.reshape([1, 0], (1, 2, 1))] * 4)
    value, slopes = gradient(circuit, 4, target=zeros, parameters=np.ones(6))
    assert value == 0 and not slopes.any()
    value, slopes = gradient(circuit, 4, "Z0 + Z1 + Z2 + Z3 + 5 I", parameters=np.ones(6))
    assert value == pytest.approx(5) and slopes == pytest.approx(0, abs=1e-12)


def test_loops_a_dictionary_and_no_parameters():
    circuit, a = QuantumCircuit(2, 2), Parameter("a")
    with circuit.for_loop(range(3)):
        circuit.rx(a, 0)
    with circuit.for_loop(range(3)) as k:
        circuit.rx(a * k, 0)
    circuit.measure(0, 0)
    value, (slope,) = gradient(circuit, 2, "Z0", parameters={a: 0.1})
    assert (value, slope) == pytest.approx((np.cos(0.6), -6 * np.sin(0.6)))
    value, slopes = gradient(QuantumCircuit(3), 2, "Z0")
    assert value == 1 and slopes.shape == (0,)


def test_truncation_warns_where_it_matters():
    circuit, energy = conserving(10, 4), heisenberg(10)
    point = np.random.default_rng(0).normal(0, 0.3, circuit.num_parameters)
    _, exact = gradient(circuit, 32, energy, parameters=point)
    with pytest.warns(UserWarning, match="slopes unreliable"):
        _, rough = gradient(circuit, 6, energy, parameters=point)
    _, close = gradient(circuit, 24, energy, parameters=point)
    assert 0 < abs(close - exact).max() < 0.01 * abs(exact).max() < abs(rough - exact).max()


def test_a_deep_circuit_stays_within_its_memory(monkeypatch):
    circuit, limit, sizes = library.efficient_su2(10, reps=100), 600_000, []
    point = np.random.default_rng(0).normal(size=circuit.num_parameters)
    value, slopes = gradient(circuit, 32, "Z4 + X5 X6", parameters=point)
    alive, plain_step = weakref.WeakSet(), module.with_gates

    class Counted(list):
        __hash__ = object.__hash__
        __eq__ = object.__eq__

    def counted_step(*arguments):
        alive.add(chain := Counted(plain_step(*arguments)))
        sizes.append(sum(map(module.size_of, alive)))
        return chain

    monkeypatch.setattr(module, "with_gates", counted_step)
    again = gradient(circuit, 32, "Z4 + X5 X6", parameters=point, memory=4 * limit)
    assert again[0] == value and np.array_equal(again[1], slopes)
    assert max(sizes) < 2 * limit and len(sizes) < 1000
    with pytest.raises(BadInput, match="outgrown the memory"):
        gradient(circuit, 32, "Z4", parameters=point, memory=limit // 10)


def test_scipy_and_qiskit_algorithms_find_a_ground_state():
    circuit, energy = library.real_amplitudes(4, reps=3), heisenberg(4)
    start, lowest = np.random.default_rng(0).normal(size=16), np.linalg.eigvalsh(energy.to_matrix())[0]
    found = minimize(lambda point: gradient(circuit, 4, energy, parameters=point), start, jac=True)
    vqe = VQE(Estimator(4), circuit, L_BFGS_B(), gradient=EstimatorGradient(4), initial_point=start)
    assert [found.fun, vqe.compute_minimum_eigenvalue(energy).eigenvalue] == pytest.approx(
        [lowest] * 2, abs=1e-5
    )
    some = EstimatorGradient(4).run(circuit, energy, [start], [circuit.parameters[:2][::-1]]).result()
    assert some.gradients[0] == pytest.approx(gradient(circuit, 4, energy, parameters=start)[1][1::-1])


@pytest.mark.parametrize("kind", ["measure", "reset", "noise", "condition"])
def test_dynamic_and_noisy_circuits_are_refused(kind):
    circuit = QuantumCircuit(2, 1)
    circuit.rx(Parameter("a"), 0)
    if kind == "condition":
        with circuit.if_test((0, 1)):
            circuit.x(1)
    else:
        parts = {"measure": library.Measure(), "reset": library.Reset(), "noise": depolarizing_error(0.1, 1)}
        circuit.append(parts[kind], [0], [0] * (kind == "measure"))
    circuit.cx(0, 1)
    with pytest.raises(BadInput, match="needs a unitary circuit"):
        gradient(circuit, 2, "Z0", parameters=[1])


def test_other_refusals():
    circuit, a, b = QuantumCircuit(2), Parameter("a"), Parameter("b")
    circuit.rx(a**0.5, 0)
    circuit.ry(b, 1)
    (by_matrix := QuantumCircuit(1)).append(library.HamiltonianGate(np.eye(2), a), [0])
    wide = bondchain.State.from_arrays([np.ones((1, 2, 1))] * 3)
    for options, message in [
        ({"noise_model": NoiseModel()}, "no noise model"),
        ({"observable": None}, "give one of them"),
        ({"target": wide}, "give one of them"),
        ({"observable": None, "target": wide}, "3 qubits"),
        ({"observable": ["Z0", "Z1"]}, "one Hermitian"),
        ({"observable": "S+0"}, "one Hermitian"),
        ({"observable": "Z2"}, "names qubit 2"),
        ({"parameters": None}, "has 2 parameters"),
        ({"parameters": [1, 2, 3]}, "has 2 parameters"),
        ({"parameters": [[1, 2], [3, 4]]}, "one point"),
        ({"parameters": [1, np.nan]}, "one point"),
        ({"parameters": [0, 1]}, "no finite real value and slope"),
        ({"parameters": [-1, 1]}, "no finite real value and slope"),
        ({"max_bond": [2, 4]}, "one bond cap"),
        ({"max_bond": 0}, "bond cap"),
        ({"start_bits": "1"}, "bit string"),
        ({"circuit": by_matrix, "parameters": [1]}, "no definition that says"),
        ({"circuit": "a.qasm"}, "needs a QuantumCircuit"),
    ]:
        with pytest.raises(BadInput, match=message):
            gradient(
                **{"circuit": circuit, "max_bond": 2, "observable": "Z0", "parameters": [1, 2]} | options
            )


@pytest.mark.parametrize("seed", range(12))
def test_slopes_are_close_or_come_with_a_warning(seed, recwarn):
    """Small angles give small slopes, which a small discarded weight can hide."""
    rng, count = np.random.default_rng(seed), 10
    warnings.simplefilter("always")
    circuit = library.efficient_su2(count, reps=3, entanglement=["pairwise", "circular"][seed % 2])
    point = rng.normal(size=circuit.num_parameters) * [0.02, 0.05, 0.2][seed % 3]
    observable = ["Z0", "Y2 Y7", heisenberg(count)][seed // 4]
    _, exact = gradient(circuit, 32, observable, parameters=point)
    assert not recwarn
    for cap in 4, 8, 16:
        recwarn.clear()
        _, slopes = gradient(circuit, cap, observable, parameters=point)
        assert recwarn or np.linalg.norm(slopes - exact) < 3e-3 * np.linalg.norm(exact)


def test_slopes_that_the_cap_has_cut_away_altogether_get_a_warning():
    terms = [("XX", [at, at + far], size) for far, size in [(1, 1), (2, 0.04)] for at in range(8 - far)]
    circuit = QuantumCircuit(8)
    for at, angle in enumerate(ParameterVector("angle", 6)):
        circuit.s(at + 2), circuit.rxx(angle, at, at + 2), circuit.sdg(at + 2)
    with pytest.warns(UserWarning, match="slopes unreliable"):
        gradient(circuit, 4, SparsePauliOp.from_sparse_list(terms, 8), parameters=np.zeros(6))


@pytest.mark.parametrize("kind", ["start_bits", "start_state"])
def test_the_estimators_gradient_starts_where_the_estimator_does(kind):
    layout = {"initial_layout": [3, 1, 0, 2], "coupling_map": CouplingMap.from_line(5), "seed_transpiler": 0}
    ansatz = library.real_amplitudes(4, reps=1)
    circuit = transpile(ansatz, basis_gates=["ry", "cx"], qubits_initially_zero=False, **layout)
    energy = SparsePauliOp(["IIZZ", "IZXI", "ZIII"], [1, 0.5, 0.7])
    state = bondchain.run(QuantumCircuit(4), 2, start_bits="1100", keep_state=True, progress=False).state
    point, start = np.linspace(0.2, 1.1, 8), {kind: "1100" if kind == "start_bits" else state}
    found = EstimatorGradient(8, **start).run(circuit, energy.apply_layout(circuit.layout), point).result()
    _, exact = gradient(ansatz, 8, energy, parameters=point, start_bits="1100")
    assert found.gradients[0] == pytest.approx(exact, abs=1e-6)


def test_a_long_circuit_hides_no_cut_of_the_cap():
    circuit = QuantumCircuit(4)
    for _ in range(500):
        circuit.rzz(0.3, range(3), range(1, 4))
    circuit.rxx(1e-4 + Parameter("x"), 1, 2)
    assert gradient(circuit, 4, "Z1", parameters=[0])[1] == pytest.approx([-1e-4], rel=1e-3)
    with pytest.warns(UserWarning, match="slopes unreliable"):
        gradient(circuit, 1, "Z1", parameters=[0])


def test_the_estimators_gradient_takes_any_iterable_and_needs_no_cluster(monkeypatch):
    monkeypatch.setenv("BONDCHAIN_SERVER", "no address")
    (circuit := QuantumCircuit(2)).ry(Parameter("x"), 0)
    found = EstimatorGradient(2).run([circuit], ["Z0"], iter([[0.3]])).result()
    assert found.gradients[0] == pytest.approx([-np.sin(0.3)])
