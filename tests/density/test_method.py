"""`--method density` through each interface, against density matrices that Qiskit works out."""

import json
import os
import warnings

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Parameter
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.quantum_info import (
    DensityMatrix,
    Kraus,
    Operator,
    SparsePauliOp,
    random_pauli,
    random_quantum_channel,
    random_unitary,
)
from qiskit_aer import noise as aer

import bondchain
from benchmarks import noisy_circuits as noisy
from bondchain import BadInput
from bondchain.density import ladder, meeting
from bondchain.frontend import density as front
from bondchain.primitives import Backend, Estimator, Sampler
from bondchain.report.repeating import command
from tests import command as cli

GATES = [
    gate
    for name, gate in get_standard_gate_name_mapping().items()
    if 0 < gate.num_qubits <= 3 and name not in ("measure", "reset", "delay")
]
GATES_BY_NAME = get_standard_gate_name_mapping()
DEPHASING = Kraus([np.diag([1, 0]), np.diag([0, 1])])


def run(circuit, max_bond=None, observables=None, **options):
    return bondchain.run(circuit, max_bond, observables, method="density", progress=False, **options)


def sparse_error(count, rng):
    terms = [
        ("".join(rng.choice(list("XYZ"), width)), rng.choice(count, width, replace=False), 1)
        for width in rng.integers(1, 3, 8)
    ]
    paulis = SparsePauliOp.from_sparse_list(terms, count).paulis
    paulis[0] = -paulis[0]
    return aer.PauliLindbladError(paulis, rng.uniform(0, 0.05, len(terms)))


def after(state, error, qubits):
    """Aer's own channel of a Pauli-Lindblad error is slow to make, and leaves out rare terms."""
    if not isinstance(error, aer.PauliLindbladError):
        return state.evolve(error.to_quantumchannel() if hasattr(error, "to_dict") else error, qubits)
    for generator, rate in zip(error.generators, error.rates, strict=True):
        chance = (1 - np.exp(-2 * rate)) / 2
        state = (1 - chance) * state + chance * state.evolve(Operator(generator), qubits)
    return state


def generated(count, rng):
    """A circuit with every kind of gate and channel, a model for it, start bits, and its density matrix."""
    circuit, model, bits = QuantumCircuit(count, count), aer.NoiseModel(), rng.integers(2, size=count)
    state = DensityMatrix.from_label("".join(map(str, bits[::-1])))
    errors = {
        "cx": aer.depolarizing_error(0.1, 2).compose(aer.amplitude_damping_error(0.2), [1]),
        "rzz": aer.PauliLindbladError(["XZ", "IY"], [0.03, 0.07]),
        "h": aer.thermal_relaxation_error(10, 15, 1),
        "ccx": aer.PauliLindbladError(["XIZ", "IYI"], [0.03, 0.07]),
    }
    for name, error in errors.items():
        model.add_all_qubit_quantum_error(error, name)
    named = [gate for gate in GATES if gate.name in errors]

    def gate_of(gates):
        gate = gates[rng.integers(len(gates))]
        return gate.base_class(*rng.uniform(-3, 3, len(gate.params)))

    makers = [
        *[lambda: gate_of(GATES)] * 6,
        *[lambda: gate_of(named)] * 3,
        lambda: random_unitary(2 ** rng.integers(1, 4), rng).to_instruction(),
        lambda: Kraus(random_quantum_channel(2 ** rng.integers(1, 3), rank=2, seed=rng)).to_instruction(),
        lambda: aer.coherent_unitary_error(random_unitary(2, rng)),
        lambda: aer.pauli_error([("XY", 0.1), ("II", 0.9)]),
        lambda: aer.reset_error(0.1, 0.2),
        lambda: sparse_error(max(3, count), rng),
        lambda: GATES_BY_NAME["reset"],
        lambda: GATES_BY_NAME["measure"],
    ]
    for maker in [*rng.choice(makers, 30), lambda: GATES_BY_NAME["h"]]:
        if (part := maker()).num_qubits > count:
            continue
        qubits, name = rng.choice(count, part.num_qubits, replace=False).tolist(), getattr(part, "name", "")
        circuit.append(part, qubits, qubits * (name == "measure"))
        circuit.barrier() if rng.random() < 0.1 else None
        if name == "measure":
            circuit.y(qubits)  # So it is not final.
            state = state.evolve(DEPHASING, qubits).evolve(GATES_BY_NAME["y"], qubits)
        else:
            state = after(state, part, qubits)
        state = after(state, errors[name], qubits) if name in errors else state
    return circuit, model, "".join(map(str, bits)), state


@pytest.mark.parametrize("seed", range(40))
def test_generated_circuits_have_the_means_of_their_density_matrices(seed):
    rng = np.random.default_rng(seed)
    circuit, model, bits, state = generated(count := 1 + seed % 6, rng)
    strings = [SparsePauliOp(random_pauli(count, seed=rng)) for _ in range(4)]
    local = SparsePauliOp.from_sparse_list([("Z", [count - 1], 1)], count)
    lowering = SparsePauliOp.from_sparse_list([("X", [0], 0.5), ("Y", [0], -0.5j)], count)
    wanted = [local] if seed % 3 == 0 else [*strings, 0.3 * strings[0] - 2 * local + local @ local, lowering]
    asked = [each if each is not lowering else "S-0" for each in wanted]
    result = run(circuit, 64, asked, noise_model=model, start_bits=bits, keep_order=seed % 4 == 0)
    errors = abs(result.values - [state.expectation_value(each) for each in wanted])
    assert np.all(errors <= result.estimated_errors + 1e-12) and result.estimated_errors.max() < 1e-6


@pytest.mark.parametrize("seed", range(4))
def test_trajectories_take_a_sparse_pauli_lindblad_error_on_a_layer(seed):
    rng, circuit = np.random.default_rng(seed), QuantumCircuit(5)
    state = DensityMatrix.from_label("00000")
    for _ in range(3):
        layer = QuantumCircuit(5)
        layer.ry(0.4, range(5))
        layer.cz([0, 2], [1, 3])
        error, qubits = sparse_error(5, rng), rng.permutation(5).tolist()
        circuit.compose(layer, inplace=True)
        circuit.append(error, qubits)
        state = after(state.evolve(layer), error, qubits)
    exact = [2 * state.probabilities([qubit])[0] - 1 for qubit in range(5)]
    result = bondchain.run(circuit, 4, shots=1000, seed=seed, progress=False)
    assert np.all(abs(result.values - exact) < 4 * result.errors) and result.errors.max() < 0.03
    assert run(circuit, 16).values == pytest.approx(exact, abs=1e-9)


def test_a_generator_on_three_qubits_is_refused():
    circuit = QuantumCircuit(4)
    circuit.append(aer.PauliLindbladError(["IXYZ"], [0.1]), range(4))
    with pytest.raises(BadInput, match="generator of a Pauli-Lindblad error acts on 3"):
        run(circuit, 4)


@pytest.mark.filterwarnings("ignore:At cap")
@pytest.mark.parametrize("family", ["ring", "grid", "scrambled"])
def test_estimates_hold_where_the_cap_cuts(family):
    circuit, texts = noisy.HELD_OUT[family](8, np.random.default_rng(1)), noisy.observables("Z X ZZ", 3)
    exact, result = noisy.exact_means(circuit, texts), run(circuit, [16, 32], texts)
    assert [rung.max_bond for rung in result.ladder] == [16, 32] and not result.error_bars
    for rung in result.ladder:
        assert np.all(abs(rung.values - exact) <= rung.estimated_errors)
    assert 1e-7 < abs(result.values - exact).max() < 0.05
    assert run(circuit, 32, texts, threads=1).observables == result.observables


@pytest.mark.parametrize("first", range(3))
def test_a_loss_between_two_looks_at_lengths_is_doubted(first, monkeypatch):
    """It counts by what the density matrix had dropped at its own time, and not at the next look."""
    rng, half = np.random.default_rng(0), QuantumCircuit(6)
    for edge in (noisy.bonds(6) * 3)[3 * first :]:
        half.unitary(random_unitary(4, rng), edge)
    monkeypatch.setattr(ladder, "estimate", lambda at_cap, cap: at_cap(cap).doubt)
    doubts = []
    for layers in 1, 100:
        monkeypatch.setattr(meeting, "LOOK_EVERY", layers)
        with warnings.catch_warnings(action="ignore"):
            doubts += run(noisy.there_and_back(half), 8, "Z2").error_estimates.values()
    assert 1e-4 < doubts[0] < 100 * doubts[1]


def test_a_tolerance_is_met_by_the_estimates():
    circuit, texts = noisy.xxz(8, 10), ["Z3", "0.5 X3 X4 + 0.5 Y3 Y4"]
    result = run(circuit, None, texts, tolerance=1e-3, trust="estimate")
    exact = noisy.exact_means(circuit, ["Z3", "X3 X4", "Y3 Y4"]) @ [[1, 0], [0, 0.5], [0, 0.5]]
    assert result.tolerance_met and result.trust == "estimate" and 16 < result.max_bond < 256
    assert abs(result.values - exact).max() <= result.estimated_errors.max() <= 1e-3
    with pytest.warns(UserWarning, match="tolerance of 1e-06 is not met"):
        assert run(circuit, 32, texts, tolerance=1e-6, trust="estimate").tolerance_met is False


def test_a_cat_that_is_lost_forwards_is_found_backwards():
    assert run(noisy.cat(80), 4, "Z40").values == pytest.approx([0.998**158], abs=1e-9)


def test_a_condition_on_many_qubits_that_is_lost_backwards_is_found_forwards():
    """Each qubit is set if the one before is, and its own input. Only 2^-60 of all inputs set the last."""
    circuit = QuantumCircuit(121)
    circuit.x([0, *range(1, 121, 2)])
    circuit.ccx(range(0, 119, 2), range(1, 120, 2), range(2, 121, 2))
    circuit.append(aer.depolarizing_error(0.1, 1), [120])
    result = run(circuit, 16, "Z120")
    assert result.values == pytest.approx([-0.9], abs=1e-6) and result.estimated_errors[0] < 1e-6


@pytest.mark.parametrize(("count", "steps"), [(10, 12), (24, 7)])
def test_a_cat_that_is_hard_both_ways_has_a_wide_estimate_and_a_warning(count, steps):
    inside = noisy.there_and_back(noisy.ising(count, noisy.bonds(count), steps, 0, 1.2, 1.0))
    with pytest.warns(UserWarning, match="may be off by"):
        result = run(noisy.cat(count, inside=inside), 8, f"Z{count // 2}")
    assert 0.5 < abs(result.values[0] - 0.998 ** (2 * count - 2)) <= result.estimated_errors[0]


def test_little_memory_changes_no_value_and_too_little_is_refused():
    circuit, texts = noisy.xxz(8, 30), ["Z2", "Z3", "Z4", "Z5"]
    plain = run(circuit, 32, texts)
    assert run(circuit, 32, texts, memory=2 * 10**6).observables == plain.observables
    with pytest.raises(BadInput, match="outgrown the memory"):
        run(circuit, 32, texts, memory=10**5)


def swept():
    circuit, model = QuantumCircuit(3), aer.NoiseModel()
    circuit.ry(Parameter("a"), 0)
    circuit.cx(0, 2)
    model.add_all_qubit_quantum_error(aer.depolarizing_error(0.1, 2), "cx")
    return circuit, model


def test_the_estimator_and_sweeps():
    (circuit, model), angles = swept(), np.array([[0.3], [1.1]])
    exact = 0.9 * np.array([np.cos(angles[:, 0]), np.sin(angles[:, 0])])
    result = run(circuit, 4, ["Z2", "X0 X2"], parameters=angles, noise_model=model)
    assert result.values == pytest.approx(exact.T)
    for options in {}, {"default_precision": 1e-4, "trust": "estimate"}:
        estimator = Estimator(16, method="density", noise_model=model, **options)
        (found,) = estimator.run([(circuit, [["ZII"], ["XIX"]], angles)]).result()
        assert found.data.evs == pytest.approx(exact) and "shots" not in found.metadata
        assert np.all((found.data.stds > 0) & (found.data.stds < 1e-6))
    assert found.metadata["tolerance_met"].all()
    with pytest.raises(BadInput, match='trust="estimate"'):
        Estimator(16, method="density", noise_model=model).run(
            [(circuit, "ZII", [1])], precision=0.1
        ).result()
    for kind in Sampler, Backend:
        with pytest.raises(BadInput, match=r"no samples(.|\n)*trajectories"):
            kind(16, method="density")


def test_the_command_line(tmp_path):
    circuit, model = swept()
    (path := tmp_path / "pair.qasm").write_text(qasm3.dumps(circuit.assign_parameters([0.3])))
    (noise := tmp_path / "noise.json").write_text(json.dumps(model.to_dict(serializable=True)))
    options = "--method", "density", "--noise", noise, "--max-bond", "8,16", "--observe", "Z2"
    for name in "run", "reference":
        found = cli.result_of(name, path, tmp_path, *options)
        assert found["observables"] == {"Z2": pytest.approx(0.9 * np.cos(0.3))}
        assert found["error_estimates"]["Z2"] < 1e-6 and found["settings"]["method"] == "density"
    result = bondchain.load(tmp_path / "run.json")
    assert "--method density" in " ".join(command(result)) and np.isnan(result.fidelity_estimate)
    assert "BLAS" in repr(result) and "fidelity" not in repr(result)
    done = cli.bondchain("report", tmp_path / "run.json", "--out", tmp_path / "page.html")
    assert done.returncode == 0, done.stderr
    for name, *more in ["plan"], ["run", "--nodes", 2], ["run", "--dir", tmp_path / "kept"]:
        done = cli.bondchain(name, path, *options, *more)
        assert done.returncode == 2 and "no cluster" in done.stderr and "trajectories" in done.stderr
    assert not (tmp_path / "kept").exists()


def test_a_shared_cluster_is_refused(tmp_path):
    (path := tmp_path / "pair.qasm").write_text(qasm3.dumps(swept()[0].assign_parameters([0.3])))
    with cli.shared_cluster(tmp_path / "cluster", nodes=1) as where:
        with pytest.raises(BadInput, match=r"no cluster(.|\n)*trajectories"):
            run(path, 8, **where)
        names = {f"BONDCHAIN_{name.upper()}": value for name, value in where.items()}
        done = cli.bondchain("submit", path, "--method", "density", "--max-bond", 8, env=os.environ | names)
        assert done.returncode == 2 and "trajectories" in done.stderr


ZEROS = bondchain.State.from_arrays([np.array([1, 0]).reshape(1, 2, 1)] * 4)


@pytest.mark.parametrize(
    "options",
    [
        *({name: True} for name in ("entropies", "keep_state", "at_barriers")),
        *({name: 1} for name in ("shots", "spectra", "every_layers", "density_matrices")),
        {"trajectory": 0},
        {"amplitudes": "0000"},
        {"correlations": "ZZ"},
        {"charge_distributions": "1"},
        {"stop_below_fidelity": 0.5},
        {"start_state": ZEROS},
        {"bra": ZEROS},
    ],
    ids=lambda options: next(iter(options)),
)
def test_what_needs_a_state_is_refused(options):
    with pytest.raises(BadInput, match=rf"{next(iter(options))}(.|\n)*trajectories"):
        run(noisy.xxz(4, 1), 8, **options)


def test_other_refusals():
    circuit = noisy.xxz(4, 1)
    for options, message in [
        ({"error_bars": True}, "no error bars"),
        ({"tolerance": 0.1}, "no error bars"),
        ({"threshold": 1e-6}, "own rule"),
        ({"truncation": "compensated"}, "own rule"),
        ({"noise_model": swept()[1]}, "none of the circuit's"),
        ({"observables": "Z4"}, "names qubit 4"),
        ({"start_bits": "01"}, "bit string"),
    ]:
        with pytest.raises(BadInput, match=message):
            run(circuit, 8, **options)
    with pytest.raises(BadInput, match="trajectories or density"):
        bondchain.run(circuit, 8, method="dense")
    circuit = QuantumCircuit(2, 1)
    circuit.h(0)
    circuit.measure(0, 0)
    with circuit.if_test((0, 1)):
        circuit.x(1)
    with pytest.raises(BadInput, match=r"condition(.|\n)*trajectories"):
        run(circuit, 8)


def test_shots_that_only_average_are_told_of_the_method(monkeypatch):
    monkeypatch.setattr(front, "LEAST_HINTED_S", 0)
    monkeypatch.setattr(front, "LEAST_HINTED_GAIN", 1e-6)
    circuit = noisy.xxz(4, 2)
    with pytest.warns(UserWarning, match='method "density"'):
        bondchain.run(circuit, 4, "Z1", shots=20, progress=False)
    with warnings.catch_warnings(action="error"):
        bondchain.run(circuit, 4, "Z1", shots=20, entropies=True, progress=False)
        bondchain.run(circuit, 4, shots=20, progress=False)
        bondchain.run(circuit.copy_empty_like(), 4, ["Z1"], shots=20, progress=False)
        monkeypatch.undo()
        bondchain.run(circuit, 4, "Z1", shots=20, progress=False)


@pytest.mark.filterwarnings("ignore:At cap")
@pytest.mark.parametrize("seed", [2, 3, 4, 7, 8, 2134, 2155])
def test_estimates_hold_on_mirror_circuits_with_distant_gates(seed):
    circuit = noisy.mirror(7, np.random.default_rng([seed, 11]), reach=7)
    texts = ["Z0", "Z3", "Z6", "Z1 Z2", *noisy.observables("Z" * 7, 0)]
    exact = noisy.exact_means(circuit, texts)
    for rung in run(circuit, [8, 16], texts).ladder:
        assert np.all(abs(rung.values - exact) <= rung.estimated_errors)


def flagged_cat(count, spare=0):
    """It is made, turned, dephased and undone, and a ladder of Toffolis flags its return."""
    data, making = list(range(0, 2 * count, 2)), QuantumCircuit(2 * count + spare)
    making.h(0)
    making.cx(data[:-1], data[1:])
    (circuit := making.copy()).rz(0.002, data)
    for qubit in data:
        circuit.append(aer.pauli_error([("Z", 0.001), ("I", 0.999)]), [qubit])
    circuit.compose(making.inverse(), inplace=True)
    circuit.x(data)
    circuit.cx(0, 1)
    for qubit in data[1:]:
        circuit.ccx(qubit - 1, qubit, qubit + 1)
    return circuit


@pytest.mark.parametrize(("count", "cap"), [(56, 16), (90, 64)])
def test_a_cat_that_the_cutoff_takes_from_both_directions_is_found(count, cap):
    with pytest.warns(UserWarning, match="may be off by"):
        result = run(flagged_cat(count), cap, f"Z{2 * count - 1}")
    assert result.values == pytest.approx([-(0.998**count) * np.cos(0.002 * count)], abs=1e-6)


def test_that_cat_is_found_though_the_cap_cuts_the_cone_of_another_observable():
    circuit = flagged_cat(56, spare=6)
    for _ in range(6):
        circuit.rx(0.7, range(112, 118))
        circuit.rzz(0.9, range(112, 117), range(113, 118))
    with pytest.warns(UserWarning, match="may be off by"):
        result = run(circuit, 16, ["Z111", "Z115"])
    assert result.values[0] == pytest.approx(-(0.998**56) * np.cos(0.002 * 56), abs=1e-6)


def test_that_cat_is_found_under_a_raised_cutoff():
    model = aer.NoiseModel()
    model.add_all_qubit_quantum_error(aer.depolarizing_error(0.001, 2), "cx")
    exact = run(flagged_cat(30), 16, "Z59", noise_model=model)
    found = run(flagged_cat(30), 16, "Z59", noise_model=model, cutoff=1e-9)
    assert exact.estimated_errors[0] < 1e-4
    assert abs(found.values[0] - exact.values[0]) <= found.estimated_errors[0] + 1e-4


def beside_kicks(circuit, count):
    """The last `count` qubits are entangled beyond any small cap, and then touch the flag."""
    flag, end = circuit.num_qubits - count - 1, circuit.num_qubits
    for _ in range(8):
        circuit.rx(0.7, range(flag + 1, end))
        circuit.rzz(0.9, range(flag + 1, end - 1), range(flag + 2, end))
    circuit.rxx(0.3, flag, flag + 1)
    return circuit


@pytest.mark.parametrize("is_parity", [False, True])
def test_that_cat_is_found_though_its_flag_has_an_entangled_neighbour(is_parity):
    """Without its coherence, the first qubit is so mixed that the parity hides even the loss of the flag."""
    circuit = flagged_cat(56, spare=8)
    if is_parity:  # The flag then asks only for the other qubits.
        at = next(at for at, item in enumerate(circuit.data) if item.name == "ccx") - 1
        circuit.data[at] = circuit.data[at].replace(GATES_BY_NAME["x"], [circuit.qubits[1]])
    with pytest.warns(UserWarning, match="may be off by"):
        result = run(beside_kicks(circuit, 8), 16, "Z0 Z111" if is_parity else "Z111")
    coherence = 0.998**56 * np.cos(0.002 * 56) * np.cos(0.3)
    assert result.values == pytest.approx([coherence if is_parity else -coherence], abs=1e-4)
