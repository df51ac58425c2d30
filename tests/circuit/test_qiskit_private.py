"""Each of Qiskit's private names still means what we take it to, and only the adapter names them."""

import ast
from pathlib import Path

import qiskit.circuit as qk
from qiskit import QuantumCircuit, qasm2, transpile
from qiskit.circuit import library as gates
from qiskit.circuit.parameterexpression import op_code_to_method
from qiskit.transpiler import Layout, TranspileLayout
from qiskit_aer.noise import depolarizing_error

import bondchain
from bondchain.circuit import qiskit_private as private


def test_the_loader_has_classes_for_a_defined_gate_and_for_u0():
    text = 'OPENQASM 2.0; include "qelib1.inc"; gate own a { h a; } qreg q[1]; own q[0]; u0(1) q[0];'
    own, wait = qasm2.loads(text, custom_instructions=qasm2.LEGACY_CUSTOM_INSTRUCTIONS).data
    assert type(own.operation) is private.DefinedGate and type(wait.operation) is private.U0Gate


def test_append_adds_the_very_gate():
    circuit, gate = QuantumCircuit(1), qk.Gate("own", 1, [qk.Parameter("a")])
    private.append(circuit, qk.CircuitInstruction(gate, circuit.qubits))
    assert circuit.data[0].operation is gate and circuit.num_parameters == 1


def test_the_appender_writes_into_the_open_block():
    circuit = QuantumCircuit(1, 1)
    with circuit.if_test((0, 1)):
        private.appender_in_scope(circuit)(qk.CircuitInstruction(gates.XGate(), circuit.qubits))
    (branch,) = circuit.data
    assert [each.name for each in branch.operation.blocks[0].data] == ["x"]


def test_the_base_name_outlasts_a_renaming():
    circuit = QuantumCircuit(1, name="first")
    circuit.name = "second"
    assert private.base_name(circuit) == "first"


def test_only_the_transpilers_layout_counts_as_transpiled():
    circuit = QuantumCircuit(2)
    circuit.cx(0, 1)
    assert private.was_transpiled(transpile(circuit, coupling_map=[[0, 1]]))
    assert not private.was_transpiled(circuit)
    places = {qubit: at for at, qubit in enumerate(circuit.qubits)}
    circuit._layout = TranspileLayout(Layout(places), places)  # As the loader of OpenQASM 3 does.
    assert circuit.layout and not private.was_transpiled(circuit)


def test_a_definition_is_kept_only_once_it_is_made():
    gate = gates.RZZGate(0.3)
    assert private.kept_definition(gate) is None and private.can_define_itself(gate)
    private.define(gate)
    assert private.kept_definition(gate) is gate.definition
    private.keep_definition(gate, other := QuantumCircuit(2))
    assert gate.definition is other
    assert not private.can_define_itself(qk.Gate("own", 1, []))


def test_open_controls_show_neither_in_the_kept_name_nor_in_the_kept_definition():
    opened, closed = (gates.RZZGate(0.3).control(1, ctrl_state=each, annotated=False) for each in (0, 1))
    assert private.has_open_controls(opened) and not private.has_open_controls(closed)
    assert private.kept_name(opened) == closed.name != opened.name
    assert private.kept_definition(opened) == closed.definition != opened.definition


def test_the_kept_parameters_are_those_of_the_gate_itself():
    private.keep_parameters(gate := gates.RXGate(0.1), [0.2])
    assert gate.params == private.kept_parameters(gate) == [0.2]
    private.keep_parameters(controlled := gates.CRXGate(0.1), [0.2])
    assert (controlled.params, private.kept_parameters(controlled)) == ([0.1], [0.2])


def test_a_preparation_knows_whether_it_is_inverted():
    gate = gates.StatePreparation([0.6, 0.8])
    assert private.is_inverted(gate.inverse()) and not private.is_inverted(gate)


def test_a_preparation_keeps_all_bits_of_an_integer():
    assert private.given_state(gates.StatePreparation(2**60 + 1, 61)) == 2**60 + 1


def test_an_expression_has_its_steps_in_order():
    first, second = private.steps_of((2 * (angle := qk.Parameter("a"))).sin())
    assert {first.lhs, first.rhs} == {2, angle}
    assert [op_code_to_method(each.op) for each in (first, second)] == ["__mul__", "sin"]


def test_an_error_of_aers_stays_with_its_instruction():
    (circuit := QuantumCircuit(1)).append(error := depolarizing_error(0.1, 1), [0])
    assert private.aer_error(circuit.data[0].operation) == error and private.aer_error(gates.XGate()) is None


def private_names_in(path):
    """The attributes with a leading underscore that it takes from other objects, or imports from Qiskit."""
    for node in ast.walk(ast.parse(path.read_text())):
        match node:
            case ast.Attribute(value, name) if ast.unparse(value) not in ("self", "cls", "super()"):
                yield name
            case ast.Call(ast.Name("getattr" | "hasattr" | "setattr"), [_, ast.Constant(name), *_]):
                yield name
            case ast.ImportFrom(str(module), names) if module.startswith("qiskit"):
                yield from (*module.split("."), *(each.name for each in names))


def test_no_other_file_that_knows_qiskit_uses_a_private_name():
    package = Path(bondchain.__file__).parent
    texts = {path: path.read_text() for path in package.rglob("*.py") if path.name != "qiskit_private.py"}
    not_qiskits = {"_replace", "_asdict", "_exit"}
    found = [
        f"{path.relative_to(package)}: {name}"
        for path, text in texts.items()
        if "from qiskit" in text or "import qiskit" in text
        for name in set(private_names_in(path)) - not_qiskits
        if name.startswith("_") and not name.startswith("__")
        if f"def {name}(" not in text and f"self.{name}" not in text
    ]
    assert found == []
