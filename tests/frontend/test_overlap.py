"""Overlaps, `bra=` and the readings that go with them, from Python, from the command line and on clusters."""

import warnings
from functools import partial, reduce
from random import Random

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter
from qiskit.circuit.library import GlobalPhaseGate
from qiskit.quantum_info import DensityMatrix, SparsePauliOp, Statevector, partial_trace

import bondchain
from bondchain import State, overlap
from bondchain.errors import BadInput
from bondchain.frontend import execution
from tests import command
from tests.fuzz import fans
from tests.fuzz.physics import EXACT, assert_close, joined, random_steps
from tests.fuzz.states import prepared, steps

run = partial(bondchain.run, **EXACT)
pytestmark = pytest.mark.filterwarnings("ignore")
READ = {
    "observables": ["Z3", "c+6 c1", "X0 Y7"],
    "correlations": "XZ 4 :",
    "density_matrices": [(5, 0), (3,)],
    "charge_distributions": [3, range(0, 8, 2)],
    **{"shots": 9, "seed": 1, "sample_series": True, "at_barriers": True},
}


@pytest.fixture(scope="module")
def server(tmp_path_factory):
    with command.shared_cluster(tmp_path_factory.mktemp("cluster")) as where:
        yield where


@pytest.fixture(autouse=True)
def patience(monkeypatch):
    """So that where a run takes place does not depend on this host's speed."""
    monkeypatch.setattr(execution, "CLUSTER_START_S", 60.0)


def turned(seed, count=2, is_routed=False):
    circuit = steps(Random(seed), "turned", 8, count, is_routed)
    circuit.global_phase = 0
    return circuit


def found(result):
    return [each.plain_series for each in result.members or [result]]


@pytest.mark.parametrize("place", ["own cluster", "uploaded", "kept on the cluster"])
def test_a_cluster_gives_the_same_bits(place, request):
    where = {"nodes": 3} if place == "own cluster" else request.getfixturevalue("server")

    def results(making, reading):
        state = run(prepared("turned", turned(1, 3, True)), 6, keep_state=True, **making).state
        asked = {"start_state": state, "bra": state, **READ, **reading}
        return (
            run(turned(2), 6, **asked),
            run([turned(2), turned(3)], 6, **asked),
            run(turned(4), [3, 6], bra=state, **READ, **reading),
        )

    here, there = results({}, {}), results(where if "kept" in place else {}, where)
    assert list(map(found, there)) == list(map(found, here))
    assert here[1].series.matrix_elements.shape == (2, 2, 3) and abs(here[0].overlap) > 1e-4
    assert here[1].density_matrices[3].shape == (2, 2, 2) and here[1].charge_distributions[3].shape == (2, 5)


def test_the_command_line(tmp_path, server, monkeypatch):
    bra, (bra_vector, *_) = joined(random_steps(Random(5), 7)[:1], 0.4)
    circuit, states = joined(random_steps(Random(6), 7), 2.0)
    run(bra, 64, save_state=tmp_path / "bra")
    with (path := tmp_path / "circuit.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    words = (
        "--max-bond=64",
        "--cutoff=1e-26",
        "--bra",
        tmp_path / "bra",
        "--observe=S+0 S-4",
        "--density-matrix=3 1",
    )
    words += "--charge-distribution=2", "--correlations=ZZ 2 : 0-6"
    printed = command.bondchain("run", path, *words, "--out", tmp_path / "here.json").stdout
    for text in (
        "matrix element with the bra",
        "Im S+0 S-4",
        "density matrix of qubits 3 1",
        "of the charge 2",
    ):
        assert text in printed
    here = bondchain.load(tmp_path / "here.json")
    assert_close(here.overlap, np.vdot(bra_vector, states[-1]))
    for name, value in server.items():
        monkeypatch.setenv(f"BONDCHAIN_{name.upper()}", value)
    name = command.bondchain("submit", path, *words).stdout.strip()
    command.bondchain("result", name, "--wait", "--out", tmp_path / "there.json")
    assert bondchain.load(tmp_path / "there.json").plain_matrix_elements == here.plain_matrix_elements
    command.bondchain("report", tmp_path / "here.json", "--out", tmp_path / "report.html")
    page = (tmp_path / "report.html").read_text()
    assert "--bra" in page and "matrix element" in page and "UNSET" not in page


def test_a_submission_is_repeated_after_the_run_that_kept_its_bra_is_deleted(tmp_path, server, monkeypatch):
    for name, value in server.items():
        monkeypatch.setenv(f"BONDCHAIN_{name.upper()}", value)
    (path := tmp_path / "c.qasm").write_text('OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; h q[0];')

    def say(*words):
        return command.bondchain(*words, check=True).stdout.strip()

    say("result", first := say("submit", path, "--max-bond=2", "--keep-state"), "--wait")
    second = say(*(words := ("submit", path, "--max-bond=2", f"--bra=run:{first}", "--key=echo")))
    say("delete", first)
    assert say(*words) == second


def test_a_sweep_keeps_each_points_phase():
    circuit = QuantumCircuit(3, global_phase=2 * (angle := Parameter("a")))
    circuit.h(range(3)), circuit.rzz(angle, 0, 2), circuit.p(angle, 1)
    plus, rows = State.from_arrays([np.ones((1, 2, 1))] * 3), [[0.3], [1.0], [4.0]]
    expected = [Statevector(circuit.assign_parameters(row)).data.sum() / 8**0.5 for row in rows]
    for where in {}, {"nodes": 1}:
        assert_close(run(circuit, 4, parameters=rows, bra=plus, **where).overlap, expected)


@pytest.mark.parametrize("form", ["instruction", "loop", "gate", "gphase", "looped gphase"])
@pytest.mark.parametrize("when", [{"at_barriers": True}, {"every_layers": 2}])
def test_the_phase_of_each_step_stays_in_its_place(form, when, tmp_path):
    step, circuit = QuantumCircuit(4), QuantumCircuit(4)
    step.rx(0.4, range(4)), step.cp(0.7, [0, 2, 1], [1, 3, 2])
    phased = step.copy()
    phased.global_phase = 0.3
    if form == "loop":
        phased.barrier()
        circuit.for_loop(range(4), None, phased, range(4), [])
    elif "gphase" in form:
        body = (
            "rx(0.4) q; cp(0.7) q[0], q[1]; cp(0.7) q[2], q[3]; cp(0.7) q[1], q[2]; gphase(0.3); barrier q;\n"
        )
        steps = f"for int k in [1:4] {{ {body} }}" if "looped" in form else body * 4
        (circuit := tmp_path / "c.qasm").write_text(
            f'OPENQASM 3; include "stdgates.inc"; const int n = 4; qubit[n] q; {steps}'
        )
    else:
        for _ in range(4):
            circuit.append((step if form == "gate" else phased).to_instruction(), range(4))
            circuit.append(GlobalPhaseGate(0.3 * (form == "gate")), [])
            circuit.barrier()
    result = run(circuit, 4, bra=State.from_arrays([np.eye(1, 2)[..., None]] * 4), **when)
    expected = [Statevector(step.repeat(k)).data[0] * np.exp(0.3j * k) for k in range(1, 5)]
    assert_close(result.series.overlap[-4:], expected)
    assert not result.warnings


def test_a_phase_that_has_no_place_in_a_series_is_told_of():
    circuit, _ = joined(random_steps(Random(1), 3) * 2, phase=0.5)
    bra = run(QuantumCircuit(3), 1, keep_state=True)
    assert "global_phase" in run(circuit, 4, bra=bra, at_barriers=True).warnings[0]
    assert not run(circuit, 4, bra=bra).warnings


def test_fans_keep_the_phase():
    circuit, bra = QuantumCircuit(8), State.from_arrays([np.ones((1, 2, 1))] * 8)
    circuit.x(range(0, 8, 2))
    for seed in range(2):
        for left in [*range(0, 7, 2), *range(1, 7, 2)]:
            circuit.rxx(0.4, left, left + 1), circuit.ryy(0.4, left, left + 1)
        fans.add_layer(circuit, Random(seed))
    result = run(circuit, 16, bra=bra)
    assert result.swap_count == 0
    assert_close(result.overlap, Statevector(circuit).data.sum() / 16)


def test_a_state_from_a_trajectory_has_no_phase_and_says_so_in_every_later_use(tmp_path):
    drawn, more = QuantumCircuit(2, 1), QuantumCircuit(2)
    drawn.x(0), drawn.measure(0, 0), drawn.h(0), more.cx(0, 1)
    sound = run(more, 2, keep_state=True).state
    run(more, 2, start_state=run(drawn, 2, keep_state=True), save_state=(later := tmp_path / "later"))
    with pytest.warns(UserWarning, match="no global phase"):
        overlap(sound, later)
    for asked in {"bra": later}, {"bra": sound, "start_state": later}:
        assert "no global phase" in run(more, 2, **asked).warnings[0]
    with warnings.catch_warnings(action="error"):
        run(more, 2, bra=later, start_state=later)  # The phase cancels.
    with pytest.raises(BadInput, match="has no phase"):
        run(drawn, 2, bra=sound)
    with pytest.raises(BadInput, match="has no phase"):
        run([more, drawn], 2, bra=sound)


def test_states_that_truncation_has_left_unnormalised():
    first, second = (run(steps(Random(1), "dense", 8, 6), cap, keep_state=True).state for cap in (3, 5))
    vectors = [reduce(partial(np.tensordot, axes=1), each.to_arrays()).ravel() for each in (first, second)]
    assert_close([overlap(first, second), second.read(bra=first).overlap], [np.vdot(*vectors)] * 2)
    assert_close(overlap(first, first), 1)


def test_an_overlap_too_small_for_a_float_keeps_its_logarithm():
    result = run(QuantumCircuit(3000), 1, "X7", bra=State.from_arrays([np.ones((1, 2, 1))] * 3000))
    assert result.overlap == 0
    logs = [each.log_magnitude for each in (result.plain_overlap, result.plain_matrix_elements["X7"])]
    assert logs == pytest.approx([-1500 * np.log(2)] * 2)


def test_a_series_with_a_bra_goes_on_only_with_that_bra():
    bra, other = (run(prepared("turned", turned(seed)), 16, keep_state=True) for seed in (1, 2))
    first = run(turned(3), 16, start_state=bra, bra=bra, keep_state=True, **READ)
    whole = run(turned(3).compose(turned(4)), 16, start_state=bra, bra=bra, **READ).series
    series = run(turned(4), after=first, bra=bra).series
    assert_close(series.matrix_elements, whole.matrix_elements)
    assert_close(series.density_matrices[5, 0], whole.density_matrices[5, 0])
    assert series.samples.shape == (4, 9, 8)
    for wrong in None, other:
        with pytest.raises(BadInput, match="same bra"):
            run(turned(4), after=first, bra=wrong)


@pytest.mark.parametrize(
    ("asked", "message"),
    [
        ({"bra": 3}, "not a matrix product state"),
        ({"bra": [np.ones((1, 2, 1))] * 3}, "the bra is a state of 3 qubits"),
        ({"bra": [np.ones((1, 2, 1))] * 12, "light_cone": True}, "light cone"),
        ({"density_matrices": [range(9)]}, "has 9 qubits"),
        ({"density_matrices": [(1, 1)]}, "twice"),
        ({"density_matrices": [(0.5, -1)]}, "neither a qubit nor a range"),
        ({"charge_distributions": 12}, "names qubit 12"),
        ({"charge_distributions": "X"}, "names no qubits"),
        ({"sample_series": True, "shots": 5}, "need shots and a series"),
    ],
)
def test_bad_input(asked, message):
    with pytest.raises(BadInput, match=message):
        run(QuantumCircuit(12), 2, **asked)


def test_density_matrices_and_complex_operators_are_qiskits():
    circuit, operator = turned(1, 2, True), SparsePauliOp(["IIIIIXIY", "ZIIIIIII"], [1 - 2j, 0.5j])
    result, state = (
        run(circuit, 16, [operator, "Z0"], density_matrices=[(3, 7), range(8)]),
        Statevector(circuit),
    )
    assert_close(result.density_matrices[3, 7], partial_trace(state, [0, 1, 2, 4, 5, 6]).data)
    assert_close(result.density_matrices[tuple(range(8))], DensityMatrix(state).data)
    assert_close(result.values[0], state.expectation_value(operator))


def test_rows_and_complex_values_get_error_bars():
    result = run(turned(1, 3), [8, 16], ["S+2 S-5", "Z0"], correlations="ZX 3 1 : 0-4", at_barriers=True)
    assert result.errors.shape == (2,) and result.series.errors.shape == (3, 2)
    assert result.errors[0] == pytest.approx(
        np.hypot(*(result.error_bars[f"{p} S+2 S-5"] for p in ("Re", "Im")))
    )
    assert result.correlation_error_bars["ZX 3 1 : 0-4"].shape == (2, 5)


def test_shots_of_a_dynamic_circuit_give_a_mixed_state_and_their_own_samples_at_each_point():
    circuit = QuantumCircuit(6, 1)
    (
        circuit.h([0, 2]),
        circuit.barrier(),
        circuit.measure(0, 0),
        circuit.cx(0, 1),
        circuit.barrier(),
        circuit.z(0),
    )
    asked = {"density_matrices": [(0, 1), (5,)], "charge_distributions": 1, "shots": 200, "seed": 3}
    asked |= {"at_barriers": True, "sample_series": True}
    result = run(circuit, 4, **asked)
    ones, samples = result.samples[:, 0].mean(), result.series.samples
    assert_close(result.density_matrices[0, 1], np.diag([1 - ones, 0, 0, ones]))
    assert_close(result.charge_distributions[1], [1 - ones, 0, ones])
    assert samples.shape == (3, 200, 6) and np.all(abs(samples[:, :, 2].mean(axis=1) - 0.5) < 0.15)
    assert np.array_equal(samples[-1], result.samples) and not np.array_equal(*samples[:2, :, 2])
    assert np.array_equal(
        run(circuit, 4, **asked | {"shots": 1, "trajectory": 77}).series.samples[:, 0], samples[:, 77]
    )
    assert np.array_equal(run(circuit, 4, **asked | {"sample_series": False}).samples, result.samples)


def test_the_tables_of_a_series_and_of_a_list_show_the_overlap():
    circuit, zero = QuantumCircuit(2), np.eye(2)[[0, 0]].reshape(2, 1, 2, 1)
    for _ in range(2):
        circuit.rxx(1, 0, 1), circuit.barrier()
    assert f"{np.cos(0.5):.6e}" in repr(bondchain.run(circuit, 2, bra=zero, at_barriers=True))
    assert repr(bondchain.run([circuit] * 2, 2, bra=zero)).count(f"{np.cos(1):.6e}") == 2
