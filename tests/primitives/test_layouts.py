"""A primitive's start is that of the user's qubits, wherever a transpiler has put them."""

import numpy as np
import pytest
from qiskit import QuantumCircuit, transpile
from qiskit.quantum_info import SparsePauliOp
from qiskit.transpiler import CouplingMap

from bondchain import BadInput, State
from bondchain.primitives import Estimator, Sampler
from tests.stages import run

LAYOUTS = [0, 1, 2], [1, 2, 0], [3, 0, 1]
STATE = State.from_arrays([np.eye(2)[bit].reshape(1, 2, 1) for bit in (0, 1, 0)])
STARTS = [{"start_bits": "010"}, {"start_state": STATE}, {"start_state": STATE, "keep_order": True}]


def placed(layout, is_measured=False):
    circuit = QuantumCircuit(3)
    circuit.cx([0, 2], [2, 1])
    if is_measured:
        circuit.measure_all()
    line = CouplingMap.from_line(max(layout) + 1)
    return transpile(
        circuit, coupling_map=line, initial_layout=layout, optimization_level=0, seed_transpiler=1
    )


@pytest.mark.parametrize("start", STARTS)
def test_the_start_follows_the_layout_of_each_pub(start):
    pubs = [
        (circuit, [SparsePauliOp(each).apply_layout(circuit.layout) for each in ("IIZ", "IZI", "ZII")])
        for circuit in map(placed, LAYOUTS)
    ]
    for result in Estimator(4, **start).run(pubs).result():
        assert result.data.evs == pytest.approx([1, -1, 1])
    for result in Sampler(4, **start).run([placed(each, True) for each in LAYOUTS], shots=5).result():
        assert result.data.meas.get_counts() == {"010": 5}


def test_a_start_that_covers_spare_qubits_has_the_numbers_of_the_device():
    (result,) = Sampler(4, start_bits="1000").run([placed([3, 0, 1], True)], shots=5).result()
    assert result.data.meas.get_counts() == {"010": 5}


def prepared(layout):
    """|010>, from a transpiled run."""
    (circuit := QuantumCircuit(3)).x(1)
    with pytest.warns(UserWarning, match="was transpiled"):
        return run(transpile(circuit, initial_layout=layout), 4, keep_state=True).state


def counts_from(state, layout):
    (result,) = Sampler(4, start_state=state).run([placed(layout, True)], shots=5).result()
    return result.data.meas.get_counts()


def test_the_state_of_a_transpiled_run_is_not_moved_again(tmp_path):
    (state := prepared([1, 2, 0])).save(tmp_path / "state")
    for given in state, state.in_order([2, 0, 1]), tmp_path / "state":
        assert counts_from(given, [1, 2, 0]) == {"010": 5}
        assert counts_from(given, [2, 0, 1]) == counts_from(given, [3, 0, 1]) == {"010": 5}


def test_a_circuit_that_may_have_either_numbering_is_refused_a_laid_out_state():
    with pytest.raises(BadInput, match="left its qubit 0 on qubit 1"):
        counts_from(prepared([1, 2, 0]), [0, 1, 2])


@pytest.mark.filterwarnings("ignore:The circuit was transpiled")
@pytest.mark.parametrize("left_on", [[0, 1, 2], [1, 2, 0], [3, 0, 1]])
@pytest.mark.parametrize("expected_on", [[0, 1, 2], [3, 0, 1]])
def test_a_transpiled_runs_state_follows_the_layout_on_a_device_with_a_spare_qubit(left_on, expected_on):
    first, second = QuantumCircuit(3), QuantumCircuit(3)
    first.x(1)
    second.measure_all()
    first, second = (
        transpile(circuit, coupling_map=CouplingMap.from_line(4), initial_layout=layout)
        for circuit, layout in ((first, left_on), (second, expected_on))
    )
    (result,) = Sampler(4, start_state=run(first, 4, keep_state=True)).run([second], shots=5).result()
    assert result.data.meas.get_counts() == {"010": 5}


def test_a_circuit_with_no_layout_takes_a_laid_out_state_as_it_is_and_warns():
    (circuit := QuantumCircuit(3)).measure_all()
    sampler = Sampler(4, start_state=prepared([1, 2, 0]))
    with pytest.warns(UserWarning, match="on qubits 1, 2, 0"):
        assert sampler.run([circuit], shots=5).result()[0].data.meas.get_counts() == {"100": 5}


def test_a_state_that_does_not_tell_of_its_layout_is_refused_only_where_that_matters(tmp_path):
    run(QuantumCircuit(3), 2, start_bits="010", keep_state=True).state.save(folder := tmp_path / "state")
    assert counts_from(folder, [1, 2, 0]) == {"010": 5}
    for shard in folder.glob("*.npz"):
        with np.load(shard) as arrays:
            as_before = {name: each for name, each in arrays.items() if name != "final_layout"}
        np.savez(shard, **as_before)
    with pytest.raises(BadInput, match="an earlier release"):
        counts_from(folder, [1, 2, 0])
    assert counts_from(folder, [0, 1, 2]) == {"010": 5}
    assert counts_from(State.from_arrays(State.load(folder).to_arrays()), [1, 2, 0]) == {"010": 5}


def test_a_state_that_descends_from_a_transpiled_run_is_not_taken_for_plain():
    def further(state):
        return run(QuantumCircuit(3), 2, start_state=state, keep_state=True).state

    with pytest.raises(BadInput, match="whether its qubits are laid out"):
        counts_from(further(further(prepared([1, 2, 0]))), [1, 2, 0])
    plain = run(QuantumCircuit(3), 2, start_bits="010", keep_state=True).state
    assert counts_from(further(plain), [1, 2, 0]) == {"010": 5}
