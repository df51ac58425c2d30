import math
from functools import partial

import pytest
from qiskit import QuantumCircuit, qasm2, qasm3, transpile
from qiskit.circuit import Parameter
from qiskit.quantum_info import SparseObservable, SparsePauliOp, Statevector, random_unitary
from qiskit.transpiler import CouplingMap

import bondchain
from bondchain.errors import BadInput
from bondchain.frontend.operators import observable_texts
from bondchain.primitives import Estimator


def test_projectors_are_counted_before_they_are_written_out():
    assert observable_texts(SparseObservable("0X"), 2) == ("0.5 X0 + 0.5 X0 Z1",)
    (text,) = observable_texts(SparseObservable("1" * 18 + "0l"), None)
    product = "S+1 S-1 " + " ".join(f"n{qubit}" for qubit in range(2, 20))
    assert text == f"0.5 {product} + -0.5 Y0 {product}"
    for observable in SparseObservable("+" * 18), SparseObservable.from_list([("+" * 17, 1), ("r" * 17, 1)]):
        with pytest.raises(BadInput, match="projectors"):
            observable_texts(observable, None)


@pytest.mark.parametrize("unit", [1, 1e-13, 1e-30])
def test_an_imaginary_part_is_rounding_only_beside_the_operators_own_weights(unit):
    def complex_count(labels, weights):
        (text,) = observable_texts(SparsePauliOp(labels, [unit * each for each in weights]), 1)
        return text.count("j")

    assert complex_count(["X"], [1 + 2j]) == complex_count(["X", "Y"], [1, 1j]) == 1
    assert complex_count(["I", "Y"], [1e15, 1j]) == 1
    assert complex_count(["X", "Y", "Z"], [1 + 1e-17j, 1e-9 + 1e-17j, 1e-17j]) == 0


def test_the_rounding_of_a_large_constant_makes_no_weight_complex():
    turn = SparsePauliOp.from_operator(random_unitary(4, seed=1))
    assert "j" not in observable_texts(turn.adjoint() @ SparsePauliOp(["II", "IZ"], [100, 1e-4]) @ turn, 2)[0]


@pytest.mark.parametrize(("width", "count"), [(12, 40), (14, 8)], ids=["many terms", "long texts"])
def test_projectors_stay_whole_if_together_they_would_not_fit(width, count):
    projectors = [SparseObservable("1" * width)] * count
    product = " ".join(f"n{qubit}" for qubit in range(width))
    others = ["Z0", SparseObservable.from_list([("I" * (width - 1) + "+", 2)])]
    texts = observable_texts([*projectors, *others], width)
    assert texts == (*[product] * count, *observable_texts(others, width))


def test_the_estimator_gives_the_chances_of_many_bit_strings():
    circuit = QuantumCircuit(12)
    circuit.ry(0.8, range(12))
    projectors = [SparseObservable(f"{number:012b}") for number in range(40)]
    (result,) = Estimator(8).run([(circuit, projectors)]).result()
    assert result.data.evs == pytest.approx(Statevector(circuit).probabilities()[:40], abs=1e-12)


def moved_bell_pair(folder, dumps=qasm2.dumps):
    circuit = QuantumCircuit(2)
    circuit.h(0)
    circuit.cx(0, 1)
    circuit = transpile(circuit, coupling_map=CouplingMap.from_line(6), initial_layout=[2, 3])
    (path := folder / "bell.qasm").write_text(dumps(circuit))
    return path, circuit


@pytest.mark.parametrize("dumps", [qasm2.dumps, qasm3.dumps])
@pytest.mark.parametrize("light_cone", [False, True])
@pytest.mark.parametrize("form", ["one", "files", "mixed"])
def test_a_file_takes_an_operator_only_if_that_has_all_its_qubits(tmp_path, dumps, light_cone, form):
    """OpenQASM 3 names the device's qubits, so its file ends at the last one that is used."""
    path, circuit = moved_bell_pair(tmp_path, dumps)
    given = {"one": path, "files": [path, path], "mixed": [path, circuit]}[form]
    run = partial(bondchain.run, given, 4, light_cone=light_cone, progress=False)
    moved = (operator := SparsePauliOp("XX")).apply_layout(circuit.layout)
    result = run(iter([moved]))
    assert [each.values[0] for each in result.members or [result]] == pytest.approx(
        [1] * (1 + (form != "one"))
    )
    for observables in operator, {"a": moved, "b": operator}, iter(["Z0", operator]):
        with pytest.raises(BadInput, match="on 2 qubits"):
            run(observables)


def test_a_sweep_of_a_file_or_a_plan_takes_no_narrower_operator(tmp_path):
    circuit = QuantumCircuit(3)
    circuit.rx(Parameter("a"), 2)
    (path := tmp_path / "turn.qasm").write_text(qasm3.dumps(circuit))
    sweep = partial(bondchain.run, path, 2, parameters=[[0], [math.pi]], progress=False)
    assert [each.values[0] for each in sweep(SparsePauliOp("ZII")).members] == pytest.approx([1, -1])
    for call in sweep, partial(bondchain.plan, moved_bell_pair(tmp_path)[0], 2):
        with pytest.raises(BadInput, match="on 1 qubits"):
            call(SparsePauliOp("Z"))
