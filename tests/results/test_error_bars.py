"""Error bars, against state vectors. benchmarks/calibration measures them at length."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import SparsePauliOp, Statevector

import bondchain
from bondchain.errors import BadInput
from bondchain.primitives import Estimator, Sampler
from bondchain.results.error_bars import smaller_cap

pytestmark = pytest.mark.filterwarnings("ignore:.*(pessimistic fidelity|Not converged|The run stopped)")
QUBITS = 14


def quench(steps: int, qubits: int = QUBITS, barrier_every: int = 0) -> QuantumCircuit:
    circuit = QuantumCircuit(qubits)
    for step in range(1, steps + 1):
        circuit.rx(0.6, range(qubits))
        circuit.rz(0.3, range(qubits))
        for first in 0, 1:
            circuit.rzz(0.8, range(first, qubits - 1, 2), range(first + 1, qubits, 2))
        if barrier_every and step % barrier_every == 0:
            circuit.barrier()
    return circuit


def run(circuit: QuantumCircuit, max_bond, observables=None, **settings) -> bondchain.Result:
    return bondchain.run(circuit, max_bond, observables, progress=False, **({"error_bars": True} | settings))


def operator(*terms: tuple[str, list[int], float]) -> SparsePauliOp:
    return SparsePauliOp.from_sparse_list(terms, QUBITS)


LOCAL = [operator((letters, [i, i + 1], 1)) for i in range(QUBITS - 1) for letters in ("ZI", "XI", "YY")]
STRINGS = [operator(("Z" * size, list(range(i, i + size)), 1)) for size in (4, 8) for i in range(6)]
SUMS = [operator(*((letter, [i], 50) for i in range(count))) for letter in "XZ" for count in (9, QUBITS)]


def exact(circuit: QuantumCircuit, operators: list[SparsePauliOp]) -> np.ndarray:
    state = Statevector(circuit)
    return np.array([state.expectation_value(each).real for each in operators])


def assert_calibrated(values: np.ndarray, bars: np.ndarray, truth: np.ndarray, widest: float = 800) -> None:
    errors = np.abs(values - truth)
    assert errors.max() > 1e-5, "nothing was truncated, so this shows nothing"
    assert np.mean(errors <= bars) >= 0.95
    assert np.median(bars / np.maximum(errors, 1e-12)) < widest


@pytest.mark.parametrize("caps", [16, 32, [24, 32], [30, 32], [4, 32]])
@pytest.mark.parametrize("operators", [LOCAL, STRINGS, SUMS], ids=["local", "strings", "sums"])
@pytest.mark.parametrize("exact_readout", [False, True])
def test_bars_hold_the_exact_values_and_are_not_far_wider(caps, operators, exact_readout):
    """Local values have about the same bars, and here up to three times smaller errors."""
    circuit, truth = quench(14), exact(quench(14), operators)
    result = run(circuit, caps, operators, error_bars=isinstance(caps, int), exact_readout=exact_readout)
    widest = (1000 if caps == [30, 32] else 800) * (1 if exact_readout else 3)
    assert_calibrated(result.values, result.errors, truth, widest)


def test_every_point_of_a_series_and_every_entry_of_a_table_has_its_own_bar():
    result = run(quench(15, barrier_every=3), 24, LOCAL, correlations="ZZ 0 3 4 9 13", at_barriers=True)
    series, qubits = result.series, [0, 3, 4, 9, 13]
    truth = np.array([exact(quench(steps), LOCAL) for steps in range(3, 16, 3)])
    assert_calibrated(series.values[2:], series.errors[2:], truth[2:])
    assert series.errors[0].max() < 1e-5 < series.errors[-1].min()
    assert np.array_equal(series.errors[-1], result.errors)

    (table,), (bars,) = result.correlations.values(), result.correlation_error_bars.values()
    pairs = [operator(("Z", [a], 1)) @ operator(("Z", [b], 1)) for a in qubits for b in qubits]
    apart = ~np.eye(5, dtype=bool)
    assert_calibrated(table[apart], bars[apart], exact(quench(15), pairs).reshape(5, 5)[apart])
    assert not bars.diagonal().any()
    assert np.array_equal(next(iter(series.correlation_error_bars.values()))[-1], bars)


def test_what_the_cutoff_takes_is_in_the_bar_though_both_caps_agree():
    result = run(quench(10), 128, LOCAL, cutoff=1e-5)
    assert not result.drift.any()
    assert_calibrated(result.values, result.errors, exact(quench(10), LOCAL), widest=300)


def test_a_bar_does_not_depend_on_what_else_is_read_nor_on_a_constant():
    alone, among = (
        run(quench(14), 16, {"z": "Z6"}),
        run(quench(14), 16, {"z": "Z6", "x": "X0", "c": "9 I + Z6"}),
    )
    assert alone.error_bars["z"] == among.error_bars["z"] == among.error_bars["c"]
    assert alone.observables["z"] == run(quench(14), 16, {"z": "Z6"}, error_bars=False).observables["z"]


def test_caps_that_agree_on_a_wrong_answer_give_no_bar_and_say_from_when():
    """Three Bell pairs across one bond need 8 Schmidt values. They are made halfway through.

    The other gates do next to nothing, but do not commute with them, so the compiler cannot make them sooner.
    """
    circuit = QuantumCircuit(60)
    for layer in range(160):
        circuit.rxx(1e-9, range(layer % 2, 59, 2), range(layer % 2 + 1, 60, 2))
        if layer == 79:
            circuit.h([0, 1, 2])
            circuit.cx([0, 1, 2], [5, 4, 3])
    with pytest.warns(UserWarning, match="Not converged: 1 of 2"):
        result = run(circuit, 2, {"pairs": "X0 X1 X2 X3 X4 X5", "far away": "Z59"})
    assert result.observables["pairs"] < 0.5 and result.drift[0] < 1e-9
    assert result.error_bars["pairs"] is None and np.isnan(result.errors[0])
    assert result.error_bars["far away"] < 0.05
    assert result.not_converged_from.keys() == {"pairs"} and 80 < result.not_converged_from["pairs"] < 120
    assert f"not converged from layer {result.not_converged_from['pairs']}" in repr(result)


def test_points_that_the_smaller_cap_did_not_reach_have_no_bars():
    result = run(quench(60), 16, "Z6", every_layers=4, stop_below_fidelity=0.9)
    reached = len(result.ladder[0].series.layers)
    assert (
        np.isfinite(result.series.errors[: reached - 1]).all()
        and np.isnan(result.series.errors[reached:]).all()
    )
    assert result.not_converged_from["Z6"] <= result.series.layers[reached]


@pytest.mark.parametrize(("qubits", "observable"), [(1, "Z0"), (2, "X0 Y1"), (3, "2 I")])
def test_a_circuit_that_is_never_truncated_has_bars_of_rounding_only(qubits, observable):
    circuit = QuantumCircuit(qubits)
    circuit.h(0)
    assert run(circuit, 4, observable).errors[0] < 1e-11


def test_the_estimator_gives_the_bars_as_its_stds():
    data = Estimator(16, error_bars=True).run([(quench(14), SUMS), (quench(2), SUMS[0])]).result()[0].data
    assert np.array_equal(data.stds, run(quench(14), 16, SUMS).errors)
    with pytest.raises(BadInput, match="no error bars"):
        Sampler(16, error_bars=True)


def test_the_rung_that_is_compared_is_near_but_not_too_near():
    assert smaller_cap([16, 32, 64, 120, 128], 128) == 64
    assert smaller_cap([100, 120, 128], 128) == 100
    assert smaller_cap([128], 128) is None
    assert [rung.max_bond for rung in run(quench(1), [30, 32]).ladder] == [16, 30, 32]
    with pytest.raises(BadInput, match="2 or more"):
        run(quench(1), 1)


def hopping(circuit: QuantumCircuit, steps: int, angles: np.ndarray) -> np.ndarray:
    """Adds a brickwork of hops. Returns the chance [to, from] that a free fermion goes from site to site."""
    count = circuit.num_qubits
    orbitals = np.eye(count, dtype=complex)
    for left in steps * [*range(0, count - 1, 2), *range(1, count - 1, 2)]:
        circuit.append(XXPlusYYGate(2 * angles[left]), [left, left + 1])
        stay, move = np.cos(angles[left]), -1j * np.sin(angles[left])
        orbitals[left : left + 2] = np.array([[stay, move], [move, stay]]) @ orbitals[left : left + 2]
    return np.abs(orbitals) ** 2


def weak_link(qubits: int, steps: int, angle: float) -> tuple[QuantumCircuit, np.ndarray]:
    """Fermions leak from the left half into the right. Returns the exact <Z> too."""
    circuit, angles = QuantumCircuit(qubits), np.full(qubits, angle)
    circuit.x(range(qubits // 2))
    angles[qubits // 2 - 1] /= 2
    return circuit, 1 - 2 * hopping(circuit, steps, angles)[:, : qubits // 2].sum(axis=1)


def assert_honest(result: bondchain.Result, truth: np.ndarray) -> None:
    errors, given = np.abs(result.values - truth), np.isfinite(result.errors)
    assert errors.max() > 0.05, "no value is far off, so this shows nothing"
    assert np.sum(errors[given] > result.errors[given]) <= 0.05 * len(errors)
    assert not np.any(errors[given] > np.maximum(3 * result.errors[given], 0.03))


@pytest.mark.parametrize(("qubits", "steps", "angle"), [(140, 48, 0.9), (80, 300, 0.08)])
def test_an_error_that_is_made_at_a_weak_link_is_known_far_downstream(qubits, steps, angle):
    circuit, truth = weak_link(qubits, steps, angle)
    assert_honest(run(circuit, 16), truth)


def test_a_tolerance_is_not_met_downstream_of_a_flow_that_every_cap_has_stopped():
    circuit, _ = weak_link(160, 56, 0.9)
    with pytest.warns(UserWarning, match="was not met"):
        result = run(circuit, 32, "Z120", tolerance=0.1)
    assert result.tolerance_met is False and result.error_bars["Z120"] is None


def test_an_error_travels_no_faster_than_weak_gates_carry_it():
    circuit, _ = weak_link(300, 120, 0.15)
    bars = run(circuit, 4, ["Z150", "Z299"]).error_bars
    assert bars["Z150"] is None and bars["Z299"] < 1e-3


def test_a_cat_state_that_loses_a_branch_all_along_the_chain_gets_no_small_bars():
    circuit = QuantumCircuit(600)
    circuit.h(0)
    circuit.cx(range(599), range(1, 600))
    circuit.cx(range(0, 600, 2), range(1, 600, 2))  # The branches are now 0000 and 1010.
    circuit.barrier()
    truth = 1 - hopping(circuit, 9, np.full(600, 0.3))[:, ::2].sum(axis=1)
    assert_honest(run(circuit, 16, exact_readout=True), truth)
    local = run(circuit, 16)
    assert not (abs(local.values - truth) > local.errors).any()


@pytest.mark.parametrize(("kicks", "cap"), [(5, 16), (6, 32), (7, 64)])
def test_the_first_cut_is_covered_though_its_error_is_far_above_the_weight_that_it_discards(kicks, cap):
    circuit = QuantumCircuit(16)
    circuit.ry(0.5, range(16))
    for _ in range(kicks):
        for first in 0, 1:
            circuit.rzz(np.pi / 2, range(first, 15, 2), range(first + 1, 16, 2))
        circuit.rz(0.6, range(16))
        circuit.rx(np.pi / 2, range(16))
    link = SparsePauliOp.from_sparse_list([("ZZ", [7, 8], 1)], 16)
    result = run(circuit, cap, link)
    assert abs(result.values[0] - exact(circuit, [link])[0]) < result.errors[0]


def test_a_value_that_has_not_converged_never_gets_its_bar_back():
    circuit, _ = weak_link(40, 300, 0.08)
    withheld = np.isnan(run(circuit, 8, every_layers=20).series.errors)
    assert withheld.any() and np.array_equal(withheld, np.maximum.accumulate(withheld))
