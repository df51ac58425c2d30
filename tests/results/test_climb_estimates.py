"""A climb's estimates make no false claim in its traps, and the bars hold what does fool them."""

import io

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Operator, Pauli, Statevector

import bondchain
from benchmarks.calibration.climbs import climb, try_climbs
from benchmarks.calibration.exact import add_gates, by_free_fermions
from benchmarks.calibration.families import on_each, turn
from benchmarks.calibration.hard_families import chain
from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.mps.cuts import unpack_cuts
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from bondchain.results import climb_estimates, tolerance
from tests.results.test_ladder import circuit

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def worst_claim(family, seed, trust="estimate"):
    """In tolerances, by the rule of large circuits."""
    finding = try_climbs(family, seed, trust, is_dear=True, limit_s=np.inf)
    assert finding.worst_in_bars <= 1
    return max(finding.claims, default=0)


def test_cuts_that_do_not_shrink_with_the_threshold_prevent_a_false_claim(monkeypatch):
    assert worst_claim("repeated_turns", 1) <= 1
    monkeypatch.setattr(climb_estimates, "STALLED_EXPONENT", -9)
    assert worst_claim("repeated_turns", 1) > 1


@pytest.mark.parametrize(
    ("family", "seed"),
    [("frozen_link", 0), ("buried_pair", 4), ("imported_cats", 0), ("first_xy_steps", 205)],
)
def test_a_coherent_error_a_saved_state_or_a_long_sum_makes_no_false_claim(family, seed):
    assert worst_claim(family, seed) <= 1


def test_the_bars_hold_a_tuned_mask():
    assert worst_claim("tuned_mask", 1, "bars") <= 1
    worst_claim("tuned_mask", 1)  # The rungs of a climb by estimates have bars too.


def test_a_distant_pair_under_small_steps_is_well_within_its_estimate(monkeypatch):
    def worst_in_estimates():
        climbs = (
            climb(built, 1024, ["Y10 Y15"], np.inf, tolerance=each, trust="estimate")
            for each in (3e-4, 1.2e-4, 5e-5, 2e-5)
        )
        right = exact(((10, "Y"), (15, "Y")))
        return max(abs(each.values[0] - right) / each.estimated_errors[0] for each in climbs)

    gates = (chain(28, turn(XX=0.0268)) + on_each(range(28), turn(Z=0.05092))) * 111
    add_gates(built := QuantumCircuit(28), gates)
    (exact,) = by_free_fermions(28, [gates])
    monkeypatch.setattr("bondchain.results.tolerance.CHEAP_S", 0)
    assert worst_in_estimates() < 0.5


@pytest.mark.parametrize("asked", [{}, {"every_layers": 3}, {"exact_readout": True}], ids=str)
def test_every_check_has_the_cuts_of_each_gate_so_far(asked):
    request, points = Request(("Z3",), probes=True, **asked), []
    run_reference(circuit(8, 40, 0.3), Truncation(64, threshold=1.0), request, on_point=points.append)
    assert [point.layer for point in points if point.cuts] == [8, 16, 24, 32, 40]
    for point in (each for each in points if each.cuts):
        by_layer = unpack_cuts(point.cuts)["by_layer"]
        assert by_layer.sum(axis=1) == pytest.approx(point.discarded_amplitudes, rel=1e-5)
        assert not by_layer[:, point.layer :].any() and not by_layer[1::2, ::2].any()


def test_the_compiler_notes_a_weak_turn_that_it_fuses_into_a_strong_gate_and_changes_no_gate():
    built = QuantumCircuit(2)
    built.h(0), built.rz(0.003, 0), built.cx(0, 1), built.rx(np.pi + 0.04, 1)
    plain, noted = (
        Program(io.BytesIO(program_of(built, CompileOptions(**more)))).header
        for more in ({}, {"notes_turns": True})
    )
    assert plain.turns is None and plain.digest == noted.digest
    assert {octave: total for octave, total in enumerate(noted.turns) if total and octave} == {
        5: 0.04,
        9: 0.003,
    }


def test_weak_gates_that_repeat_beneath_other_cuts_prevent_a_false_claim(monkeypatch):
    """Spins in a superlattice, in which only third neighbours are resonant."""
    count, repeats, step = 7, 1787, QuantumCircuit(7)
    for distance in 1, 2, 3:
        for first in range(2 * distance):
            for left in range(first, count - distance, 2 * distance):
                step.append(XXPlusYYGate(3e-3 / distance**7), [left, left + distance])
    for qubit in range(count):
        step.rz((0, 0.5, 1.2)[qubit % 3], qubit)
    built = QuantumCircuit(count)
    with built.for_loop(range(repeats)):
        built.compose(step, inplace=True)
    state = Statevector.from_label("0101010").evolve(Operator(step).power(repeats))
    exact = state.expectation_value(Pauli("YX"), [1, 4]).real

    def claim():
        options = {"tolerance": 2e-3, "trust": "estimate", "start_bits": "0101010", "progress": False}
        result = bondchain.run(built, observables="X1 Y4", threads=1, **options)
        assert result.tolerance_met
        return abs(result.values[0] - exact) / result.estimated_errors[0]

    monkeypatch.setattr(tolerance, "CHEAP_S", 0)
    assert claim() < 1
    monkeypatch.setattr(climb_estimates, "_repeated_turns", lambda _, cuts: 0 * cuts)
    assert claim() > 2


def test_a_wide_bond_of_the_start_state_that_gets_no_gate_does_not_end_the_climb():
    first, second = QuantumCircuit(16), QuantumCircuit(16)
    for built, qubits, angle, count in (first, range(10), 1, 12), (second, range(10, 16), 0.05, 30):
        for _ in range(count):
            built.rx(angle, qubits), built.rzz(angle, qubits[:-1], qubits[1:])
    start = bondchain.run(first, 32, cutoff=0, keep_state=True, progress=False).state
    result = bondchain.run(second, 16, "X11 Y13", start_state=start, tolerance=1e-4, progress=False)
    exact = Statevector(second).expectation_value(Pauli("YX"), [11, 13]).real
    assert max(start.bond_dimensions) > 16 >= max(rung.widest for rung in result.rungs)
    assert result.tolerance_met and abs(result.values[0] - exact) <= result.estimated_errors[0]
