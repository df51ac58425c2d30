"""What happens where one run goes on from another: to the points, and to the places of the qubits."""

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import Parameter
from qiskit.transpiler import CouplingMap

from bondchain import BadInput
from tests.stages import run

pytestmark = pytest.mark.filterwarnings("ignore")


def steps_read(stage, caps=4, **options):
    """How many turns by 0.3 each point of three stages has had."""
    result = run(stage, caps, "Z0", at_barriers=True, keep_state=True, **options)
    for _ in range(2):
        result = run(stage, after=result)
    assert all(np.diff(result.series.layers) > 0)
    return np.rint(np.arccos(result.series.values.ravel().clip(-1, 1)) / 0.3).tolist()


def stage_of(phase, waits):
    stage = QuantumCircuit(3, global_phase=phase)
    if waits:
        stage.delay(100, 0)
    stage.barrier()
    stage.rxx(0.3, 0, 1)
    stage.barrier()
    return stage


@pytest.mark.parametrize("form", ["plain", "ladder", "block", "dynamic"])
@pytest.mark.parametrize("phase", [0, 0.3])
@pytest.mark.parametrize("waits", [False, True])
def test_an_idle_first_step_has_a_point_and_a_phase_has_none(form, phase, waits):
    stage = stage_of(phase, waits)
    if form == "block":
        (stage := QuantumCircuit(3)).append(stage_of(phase, waits).to_instruction(), range(3))
    elif form == "dynamic":
        del stage.data[-1]
        stage.h(2), stage.reset(2), stage.barrier()
    assert steps_read(stage, [2, 4] if form == "ladder" else 4) == (
        [0, 1, 1, 2, 2, 3] if waits else [0, 1, 2, 3]
    )


@pytest.mark.parametrize(("phase", "waits", "count"), [(0, True, 4), (0.3, False, 3)])
def test_an_idle_first_step_has_a_point_and_a_phase_has_none_in_a_mean_of_shots(phase, waits, count):
    first = run(stage := stage_of(phase, waits), 4, "Z0", at_barriers=True, keep_state=True)
    del stage.data[-1]
    stage.h(2), stage.reset(2), stage.barrier()
    assert len(run(stage, after=first, shots=4).series) == count


@pytest.mark.parametrize(
    ("opening", "steps"),
    [
        ("gphase(0.3); barrier q;", [0, 1, 2, 3]),
        ("gate begin a { gphase(0.3); barrier a; } begin q[0];", [0, 1, 2, 3]),
        ("delay[100dt] q[0]; barrier q;", [0, 1, 1, 2, 2, 3]),
    ],
)
def test_an_idle_first_step_has_a_point_and_a_phase_has_none_in_a_plain_file(opening, steps, tmp_path):
    text = f'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; {opening} rx(0.3) q[0]; barrier q;'
    (tmp_path / "stage.qasm").write_text(text)
    assert steps_read(tmp_path / "stage.qasm") == steps


def test_a_stage_must_find_the_qubits_where_the_last_left_them():
    stage = stage_of(0, False)
    placed = transpile(stage, coupling_map=CouplingMap.from_line(3), initial_layout=[0, 1, 2][::-1])
    first = run(placed, 4, "Z2", keep_state=True)
    assert run(placed, after=first).values == pytest.approx([np.cos(0.6)])
    stage.swap(0, 2)
    first = run(without_swap := transpile(stage, optimization_level=2), 4, keep_state=True)
    for following in without_swap, stage:
        with pytest.raises(BadInput, match="left its qubit 0 on qubit 2"):
            run(following, after=first)


def mirrored():
    return transpile(stage_of(0, False), coupling_map=CouplingMap.from_line(3), initial_layout=[2, 1, 0])


def test_a_plain_stage_leaves_each_qubit_in_its_place():
    with pytest.raises(BadInput, match="left its qubit 0 on qubit 0"):
        run(mirrored(), after=run(stage_of(0, False), 4, keep_state=True))


def test_an_empty_stage_passes_the_layout_on():
    idle = run(QuantumCircuit(3), after=run(mirrored(), 4, "Z2", keep_state=True))
    assert idle.state.label.final_layout == (2, 1, 0)
    assert run(mirrored(), after=idle).values == pytest.approx([np.cos(0.6)])
    with pytest.raises(BadInput, match="left its qubit 0 on qubit 2"):
        run(stage_of(0, False), after=idle)


def test_stages_that_have_done_nothing_may_be_followed_by_any_layout():
    first = run(QuantumCircuit(3), 4, start_bits="100", keep_state=True)
    unbroken = run(mirrored(), 4, start_bits="100")
    for earlier in first, run(QuantumCircuit(3), after=first):
        assert run(mirrored(), after=earlier).values == pytest.approx(unbroken.values)
    idle = run(QuantumCircuit(3), after=run(stage_of(0, False), after=first))
    with pytest.raises(BadInput, match="left its qubit 0 on qubit 0"):
        run(mirrored(), after=idle)


def test_a_stage_that_only_measures_or_swaps_is_not_an_empty_one():
    flip, measure, swap = (QuantumCircuit(3) for _ in range(3))
    flip.x(0), measure.measure_all(), swap.swap(0, 1)
    first = run(transpile(flip, initial_layout=[2, 1, 0]), 4, keep_state=True)
    assert run(transpile(measure, initial_layout=[2, 1, 0]), after=first, shots=5).outcomes == {"001": 5}
    for plain in measure, swap:
        with pytest.raises(BadInput, match="left its qubit 0 on qubit 2"):
            run(plain, after=first, shots=5)


def test_a_removed_swap_can_bring_the_qubits_home():
    (swap := QuantumCircuit(3)).swap(0, 2)
    home = transpile(swap, initial_layout=[2, 1, 0], optimization_level=2)
    second = run(home, after=run(mirrored(), 4, keep_state=True))
    third = run(stage_of(0, False), after=second)
    assert third.values == pytest.approx([np.cos(0.3), np.cos(0.3) ** 2, np.cos(0.3)])
    for earlier in second, third:
        with pytest.raises(BadInput, match="left its qubit 0 on qubit 0"):
            run(mirrored(), after=earlier)


def test_a_transpiled_stage_that_noted_no_layout_may_be_followed(tmp_path):
    first = run(mirrored(), 4, "Z2", save_state=tmp_path / "state")
    assert run(mirrored(), after=replace(first, final_layout=())).values == pytest.approx([np.cos(0.6)])


def test_a_unitary_run_from_a_reordered_state_has_entropies_and_shots():
    pairs, step = QuantumCircuit(6), QuantumCircuit(6)
    pairs.h(range(3))
    pairs.cx(range(3), range(3, 6))
    first = run(pairs, 16, keep_state=True)
    assert first.state.order
    step.rx(Parameter("t"), 0)
    asked = {"entropies": True, "shots": 10, "bra": first.state}
    swept = run(step, 16, start_state=first.state, parameters=[0.4, 0.4], **asked)
    for result in run(step.assign_parameters([0.4]), after=first, **asked), *swept.members:
        assert result.entropies == pytest.approx([1, 2, 3, 2, 1])
        assert result.overlap == pytest.approx(np.cos(0.2))


def test_reading_a_laid_out_state_tells_where_its_qubits_are():
    state = run(mirrored(), 4, keep_state=True).state
    with pytest.warns(UserWarning, match="on qubits 2, 1, 0"):
        (told,) = state.read().warnings
    assert "on qubits 2, 1, 0" in told
    assert not run(stage_of(0, False), 4, keep_state=True).state.read().warnings


@pytest.mark.parametrize("later_order", [[], [1, 3, 0, 2]])
@pytest.mark.parametrize("bra_order", [[], [2, 0, 3, 1], [3, 2, 0, 1]])
def test_a_series_goes_on_with_its_bra_whatever_the_order_of_its_starts(bra_order, later_order):
    step = QuantumCircuit(4)
    step.ry(0.7, range(4)), step.cx(range(3), range(1, 4)), step.barrier()
    state = run(step, 8, keep_state=True).state
    bra, start = state.in_order(bra_order), state.in_order([2, 0, 3, 1])
    asked = {"at_barriers": True, "entropies": True, "shots": 10, "keep_state": True}
    first = run(step, 8, start_state=start, bra=bra, **asked)
    both = run(step, after=first, start_state=first.state.in_order(later_order), bra=bra)
    whole = run(step.compose(step), 8, start_state=state, bra=state, **asked)
    assert both.series.overlap == pytest.approx(whole.series.overlap)
