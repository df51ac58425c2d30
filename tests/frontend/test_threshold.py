"""A threshold crossed with the other features, against a state vector and the reference's bits.

Set BONDCHAIN_DRAWN_CIRCUITS for more than the quick share.
"""

import os

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import SparsePauliOp, Statevector

import bondchain
from bondchain.errors import BadInput
from bondchain.primitives import Backend, Estimator, Sampler
from bondchain.report.page import command
from tests.command import bondchain as say
from tests.command import result_of, shared_cluster

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

QUBITS, SYMMETRIES = 14, ("none", "Z2", "U(1)")
SEEDS = range(int(os.environ.get("BONDCHAIN_DRAWN_CIRCUITS", "36")))
STRINGS = [("Z", [at]) for at in range(QUBITS)] + [("XX", [at, at + 1]) for at in range(QUBITS - 1)]
OPERATORS = [SparsePauliOp.from_sparse_list([(*each, 1)], QUBITS) for each in STRINGS]
OPERATORS.append(sum(OPERATORS[:QUBITS:2]))
FAR_STRING = SparsePauliOp.from_sparse_list([("ZZ", [1, QUBITS - 2], 1)], QUBITS)


def steps(symmetry, count, rng, is_first=True):
    """Each step ends in a barrier. One coupling in some circuits joins distant qubits."""
    circuits, size = [], rng.choice([0.3, 0.6, 0.9])
    pairs = [(left, left + 1) for parity in (0, 1) for left in range(parity, QUBITS - 1, 2)]
    pairs += [(3, 9)] * (rng.random() < 0.3)
    for number in range(count):
        circuits.append(step := QuantumCircuit(QUBITS))
        if is_first and not number:
            step.x(range(0, QUBITS, 2))
        for pair in pairs:
            step.rxx(angle := size * rng.uniform(0.7, 1.3), *pair)
            step.ryy(angle * (1 if symmetry == "U(1)" else 0.4), *pair)
            step.rzz(size * rng.uniform(0, 1), *pair)
            step.rz(rng.uniform(-1, 1), pair[0])
            if symmetry == "none":
                step.ry(rng.uniform(-1, 1), pair[1])
        step.barrier()
    return circuits


def joined(circuits):
    whole = QuantumCircuit(QUBITS)
    for each in circuits:
        whole.compose(each, inplace=True)
    return whole


def exact_series(circuits, operators):
    states = [Statevector.from_int(0, 2**QUBITS)]
    for each in circuits:
        states.append(states[-1].evolve(each))
    return np.array([[state.expectation_value(each).real for each in operators] for state in states[1:]])


def drawn_job(seed):
    """Its steps, its observables and its options."""
    rng = np.random.default_rng(seed)
    options = {
        "threshold": 10 ** rng.uniform(-9, -4),
        "max_bond": [None, None, 10**9, 40, (16, 48, 96)][rng.integers(5)],
        "error_bars": bool(rng.random() < 0.7),
        "exact_readout": bool(rng.random() < 0.5),
        "at_barriers": bool(rng.random() < 0.5),
        "truncation": rng.choice(["plain", "plain", "compensated"]).item(),
        "precision": rng.choice(["auto", "auto", "auto", "double"]).item(),
        "cutoff": rng.choice([1e-14, 1e-14, 1e-24, 1e-9]).item(),
        "progress": False,
    }
    options |= {"shots": 64, "seed": seed} if rng.random() < 0.3 else {}
    return steps(SYMMETRIES[seed % 3], 8, rng), OPERATORS + [FAR_STRING] * (rng.random() < 0.3), options


def assert_is_as_right_as_it_says(result, exact):
    """Bars hold. So does twice the amplitude of all that was counted, with or without a ladder."""
    read = result.series or result
    errors = abs(read.values - exact[-len(read.values) :] if result.series else read.values - exact[-1])
    scales = np.where(np.arange(exact.shape[1]) == len(STRINGS), QUBITS / 2, 1)
    assert np.all(errors <= scales * (2 * sum(result.discarded_amplitudes) + 1e-10))
    if result.ladder:
        assert not np.any(errors > read.errors)
        assert np.mean(errors <= read.estimated_errors) >= 0.9


@pytest.mark.parametrize("seed", SEEDS)
def test_a_run_is_as_right_as_it_says_whole_in_stages_and_in_a_list(seed):
    circuits, operators, options = drawn_job(seed)
    exact, whole = exact_series(circuits, operators), joined(circuits)
    result = bondchain.run(whole, observables=operators, **options)
    assert result.symmetry.name == SYMMETRIES[seed % 3] and result.settings.threshold == options["threshold"]
    assert_is_as_right_as_it_says(result, exact)
    assert len(result.samples) == options.get("shots", 0)

    if seed % 2:
        first = bondchain.run(joined(circuits[:5]), observables=operators, keep_state=True, **options)
        later = bondchain.run(joined(circuits[5:]), after=first, progress=False)
        assert (later.settings.threshold, later.max_bond) == (options["threshold"], result.max_bond)
        assert len(later.ladder) == len(result.ladder)
        assert_is_as_right_as_it_says(later, exact)
    else:
        listed = bondchain.run([joined(circuits[:2]), whole], observables=operators, **options)
        assert listed[1].state_digest == result.state_digest
        assert listed[1].error_bars == result.error_bars


@pytest.mark.parametrize(("seed", "nodes", "threads"), [(0, 3, 1), (4, 2, 2), (5, 4, 1)])
def test_any_layout_gives_the_bits_of_one_process(seed, nodes, threads):
    circuits, operators, options = drawn_job(seed)
    options |= {"threshold": 1e-6, "precision": "auto", "error_bars": True, "max_bond": None}
    here, there = (
        bondchain.run(joined(circuits), observables=operators, **options, **where)
        for where in ({}, {"nodes": nodes, "threads": threads})
    )
    assert [rung.state_digest for rung in here.ladder] == [rung.state_digest for rung in there.ladder]
    assert (here.observables, here.error_bars) == (there.observables, there.error_bars)
    assert here.counts.single_precision_gates == there.counts.single_precision_gates > 0


@pytest.mark.parametrize("symmetry", SYMMETRIES)
def test_a_hundredth_of_the_threshold_leaves_far_less_error_and_estimates_follow_it(symmetry):
    circuits = steps(symmetry, 8, np.random.default_rng(3))
    exact = exact_series(circuits, OPERATORS)[-1]
    coarse, fine = (
        bondchain.run(joined(circuits), None, OPERATORS, threshold=each, error_bars=True, progress=False)
        for each in (1e-4, 1e-6)
    )
    assert abs(fine.values - exact).max() < abs(coarse.values - exact).max() / 4
    assert np.median(fine.estimated_errors) < np.median(coarse.estimated_errors) / 4
    assert [rung.settings.threshold for rung in fine.ladder] == [16e-6, 1e-6]


def measuring(rng):
    circuit = QuantumCircuit(QUBITS, 1).compose(joined(steps("none", 4, rng)))
    circuit.measure(6, 0)
    with circuit.if_test((0, 1)):
        circuit.x(6)
    return circuit.compose(joined(steps("none", 1, rng, is_first=False)))


def test_trajectories_follow_those_without_a_threshold_and_keep_their_bits_on_nodes():
    circuit, options = measuring(np.random.default_rng(1)), {"shots": 6, "seed": 2, "progress": False}
    exact = bondchain.run(circuit, 128, precision="double", **options)
    here, there = (bondchain.run(circuit, threshold=1e-7, **options, **where) for where in ({}, {"nodes": 2}))
    assert here.outcomes == exact.outcomes and here.counts.single_precision_gates
    assert here.values == pytest.approx(exact.values, abs=1e-3) and here.observables == there.observables


def test_the_primitives_take_a_threshold_in_place_of_a_cap():
    circuit = joined(steps("U(1)", 6, np.random.default_rng(0)))
    (pub,) = Estimator(threshold=1e-3).run([(circuit, OPERATORS)]).result()
    as_its_defaults = {"precision": "double", "exact_readout": True, "progress": False}
    alone = bondchain.run(circuit, None, OPERATORS, threshold=1e-3, **as_its_defaults)
    assert pub.data.evs == pytest.approx(alone.values, abs=1e-6) and alone.truncation_error > 1e-5
    with pytest.raises(BadInput, match="tolerance cannot be given with a threshold"):
        Estimator(threshold=1e-3).run([(circuit, OPERATORS)], precision=0.01).result()
    circuit.measure_all()
    sampled = Sampler(threshold=1e-3).run([circuit], shots=8).result()[0].data.meas.get_counts()
    counted = Backend(threshold=1e-3).run(circuit, shots=8).result().get_counts()
    assert {bits.count("1") for bits in sampled | counted} == {QUBITS // 2}


@pytest.mark.parametrize(
    ("options", "words"),
    [
        *(({"threshold": bad}, "threshold cannot be") for bad in (-1e-9, 2, np.nan, np.inf, "fine", True)),
        pytest.param({"threshold": 10**400}, "threshold cannot be", id="no float"),
        ({"threshold": 0}, "needs a bond cap"),
        ({"threshold": 1e-8, "tolerance": 1e-3}, "tolerance cannot be given with a threshold"),
    ],
)
def test_bad_thresholds_are_refused(options, words):
    with pytest.raises(BadInput, match=words):
        bondchain.run(QuantumCircuit(2), progress=False, **options)


def test_a_later_stage_may_exchange_a_threshold_for_a_tolerance_and_back():
    first, second, third = steps("Z2", 3, np.random.default_rng(0))
    result = bondchain.run(first, threshold=1e-8, keep_state=True, progress=False)
    result = bondchain.run(second, after=result, tolerance=1e-2, progress=False)
    assert result.tolerance_met and result.settings.threshold == result.rungs[-1].threshold != 1e-8
    result = bondchain.run(third, after=result, threshold=1e-7, progress=False)
    assert result.tolerance is None and result.settings.threshold == 1e-7


def test_a_list_with_error_bars_is_not_refused_for_bonds_that_it_will_never_have():
    circuit = QuantumCircuit(200)
    for layer in range(60):
        circuit.rx(0.01, range(200))
        circuit.rzz(0.01, range(layer % 2, 199, 2), range(layer % 2 + 1, 200, 2))
    with pytest.raises(BadInput, match="too large"):
        bondchain.run([circuit] * 2, 2**20, "Z100", error_bars=True, progress=False)
    result = bondchain.run([circuit] * 2, 2**20, "Z100", error_bars=True, threshold=1e-9, progress=False)
    assert result[1].estimated_errors.item() < 1e-3


def test_a_plan_goes_by_the_bonds_that_the_threshold_leaves():
    circuit = joined(steps("none", 8, np.random.default_rng(3)))
    plan, result = (
        bondchain.plan(circuit, threshold=1e-2),
        bondchain.run(circuit, threshold=1e-2, progress=False),
    )
    assert plan.cap_binds_at_layer is None and not plan.warnings
    assert max(result.bond_dimensions) <= plan.largest_bond < 128


def test_folders_keys_and_reports_tell_thresholds_apart(tmp_path):
    path = tmp_path / "quench.qasm"
    qasm2.dump(joined(steps("U(1)", 5, np.random.default_rng(0))), path)
    expected = result_of("reference", path, tmp_path, "--threshold=1e-5")
    in_folder = "--max-bond=64,128", f"--dir={tmp_path / 'run'}"
    ladder = result_of("run", path, tmp_path, "--threshold=1e-5", *in_folder)
    assert ladder["state_digest"] == expected["state_digest"]
    assert "--threshold 1e-05" in " ".join(command(bondchain.load(tmp_path / "run.json")))
    assert "0.00016, 1e-05" in say("run", path, "--threshold=1e-5", *in_folder).stdout
    for other in ["--threshold=2e-5"], [], ["--threshold=1e-5", "--max-bond=64,128,256"]:
        assert "own --dir" in say("run", path, *in_folder, *other).stderr
    extended = result_of("run", path, tmp_path, "--threshold=1e-5", *in_folder, "--max-bond=32,64,128")
    assert [rung["settings"]["threshold"] for rung in extended["ladder"]] == [256e-5, 16e-5, 1e-5]
    assert extended["ladder"][1]["state_digest"] == ladder["ladder"][0]["state_digest"]

    with shared_cluster(tmp_path / "cluster") as access:
        env = os.environ | {f"BONDCHAIN_{name.upper()}": value for name, value in access.items()}
        run = say("submit", path, "--threshold=1e-5", "--key=k", env=env, check=True).stdout.strip()
        assert expected["state_digest"][:32] in say("result", run, "--wait", env=env).stdout
        assert "own --dir or --key" in say("submit", path, "--threshold=2e-5", "--key=k", env=env).stderr
