"""Each point of a sweep gets the program that it would get alone, byte for byte."""

import io

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, qasm3
from qiskit.circuit import Parameter, ParameterVector
from qiskit.circuit.library import PauliEvolutionGate, efficient_su2
from qiskit.quantum_info import SparsePauliOp, random_unitary

import bondchain
from benchmarks.lists.sweeps import CASES
from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.shape import FixedCalls, SweptCalls, decode_shape, with_program
from bondchain.circuit.sweep import compile_points
from bondchain.errors import BadInput
from bondchain.mps import writer
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.results.members import ListedCircuit, write_list
from bondchain.runtime.members import MemberPool
from tests.versions.marks import needs_new_qiskit, with_new_qiskit

ANGLES = ParameterVector("a", 4)


def points_for(circuit, seed=0):
    """Ordinary points, and special ones: whole and quarter turns, and some angles of 0."""
    rng, count = np.random.default_rng(seed), circuit.num_parameters
    ordinary, quarters = rng.uniform(-4, 4, (6, count)), np.pi / 2 * rng.integers(-4, 5, (4, count))
    ordinary[3:] *= rng.integers(2, size=(3, count))
    return np.concatenate([np.zeros((1, count)), -np.zeros((1, count)), ordinary, quarters])


def compiled(source, values, request=None):
    request = request or Request()
    points = [ListedCircuit("c", request, None, row.tobytes()) for row in np.asarray(values, float)]
    return list(compile_points(source, points, CompileOptions.to_read(request, max_bond=8), Truncation(8)))


def assert_as_alone(circuit, has_shape=True, request=None):
    values, options = points_for(circuit), CompileOptions.to_read(request or Request(), max_bond=8)
    points = compiled(circuit, values, request)
    assert {bool(point.shape) for point in points} == {has_shape}
    for member, row in zip(list(map(with_program, points)), values, strict=True):
        writer._last_written.clear()  # The points have reused each other's pages, and this must not.
        assert member.data == program_of(circuit.assign_parameters(row), options)


def random_circuit(seed):
    rng = np.random.default_rng(seed)
    a, b, c, d = ANGLES
    angles = [a, b, c, d, 0.3, 2 * a, a * b + c, (a + 0.1) * 3 - d / 7, a * 0.3 * 0.7 + b + a, c.sin() * d]
    circuit = QuantumCircuit(6, global_phase=[0, 0.4, a - b, c][seed % 4])
    circuit.rx(d, 0)
    for _ in range(30):
        name = rng.choice(
            ["rz", "ry", "u", "rzz", "crx", "cp", "h", "cx", "swap", "ccx", "unitary", "barrier"]
        )
        qubits = rng.permutation(6)[: {"rz": 1, "ry": 1, "u": 1, "h": 1, "ccx": 3}.get(name, 2)].tolist()
        if name == "unitary":
            circuit.unitary(random_unitary(4, seed), qubits)
        else:
            count = {"rz": 1, "ry": 1, "u": 3, "rzz": 1, "crx": 1, "cp": 1}.get(name, 0)
            getattr(circuit, name)(*(angles[at] for at in rng.integers(len(angles), size=count)), *qubits)
    circuit.measure_all()
    return circuit


@pytest.mark.parametrize("seed", range(12))
@needs_new_qiskit("rounds otherwise when it binds these formulas")
def test_random_circuits(seed):
    requests = [Request(), Request(at_barriers=True), Request(observables=("Z1",), light_cone=True)]
    assert_as_alone(random_circuit(seed), request=requests[seed % 3])


def test_a_point_with_functions_has_the_program_of_a_sweep_of_that_point_alone():
    a, b, c, d = ANGLES
    circuit = random_circuit(0)
    circuit.remove_final_measurements()
    circuit.u(c.sin() * d, a**2, (b * 0.1).exp(), 2)
    circuit.global_phase = a.cos()
    values = points_for(circuit)
    points = compiled(circuit, values)
    assert all(point.shape for point in points)
    for point, row in zip(list(map(with_program, points)), values, strict=True):
        writer._last_written.clear()
        assert point.data == compiled(circuit, [row])[0].data


@pytest.mark.parametrize("case", CASES)
def test_common_ansatze(case):
    assert_as_alone(CASES[case](8, np.random.default_rng(0))[0])


def test_a_parameter_inside_a_definition_or_in_a_dynamic_circuit_leaves_no_shape():
    evolved, dynamic = QuantumCircuit(3), QuantumCircuit(2, 1)
    evolved.append(PauliEvolutionGate(SparsePauliOp(["XXZ", "ZIY"]), ANGLES[0]), range(3))
    dynamic.ry(ANGLES[0], 0)
    dynamic.measure(0, 0)
    dynamic.cx(0, 1)
    for circuit in evolved, dynamic:
        assert_as_alone(circuit, has_shape=False)


@pytest.mark.parametrize(
    ("values", "words"),
    [([[1, 2]] * 2, "in this order: a"), ([[1], [np.nan]], "point 1"), ([[1], [0]], "c: ")],
)
def test_bad_values_are_refused(values, words):
    circuit = QuantumCircuit(2)
    circuit.rx(1 / ANGLES[0], 0)
    with pytest.raises(BadInput, match=words):
        compiled(circuit, values)


def test_a_forged_shape_is_refused():
    circuit = efficient_su2(3, reps=1)
    points = compiled(circuit, points_for(circuit))
    shape, angles = decode_shape(points[0].shape), [np.frombuffer(point.data) for point in points]
    assert compiled(shape.encoded(), angles) == points
    (fixed,) = (group for group in shape.groups if isinstance(group, FixedCalls))
    swept, *others = (group for group in shape.groups if isinstance(group, SweptCalls))

    def shifted(data, by):
        return (np.frombuffer(data, "<i4") + np.int32(by)).tobytes()

    forged_groups = [
        (replace(fixed, matrices=(2 * np.frombuffer(fixed.matrices, complex)).tobytes()), swept),
        (replace(fixed, rows=shifted(fixed.rows, 1)), swept),
        (replace(fixed, rows=bytes(len(fixed.rows))), swept),
        (replace(fixed, positions=shifted(fixed.positions, 1)), swept),
        *((fixed, replace(swept, **{name: b"123"})) for name in ("positions", "qubits", "angles")),
        *((fixed, replace(swept, qubits=shifted(swept.qubits, by))) for by in (-1, 1)),
        *((fixed, replace(swept, angles=shifted(swept.angles, by))) for by in (-1, 99)),
        *((fixed, replace(swept, gate=name)) for name in ("cx", "u3", "none")),
    ]
    forgeries = [replace(shape, groups=(*groups, *others)) for groups in forged_groups]
    forgeries += [replace(shape, qubit_count=count) for count in (0, 2, 10**9)]
    forgeries += [replace(shape, groups=()), replace(shape, angle_count=3), replace(shape, constants=b"1")]
    for data in [*(forgery.encoded() for forgery in forgeries), shape.encoded()[:-9]]:
        with pytest.raises(BadInput):
            compiled(data, angles)


@pytest.mark.parametrize("case", [*CASES, *range(4)])
def test_the_quick_look_for_an_axis_changes_no_program(case, monkeypatch):
    circuit = CASES[case](6, np.random.default_rng(0))[0] if case in CASES else random_circuit(case)
    bound = [circuit.assign_parameters(row) for row in points_for(circuit)]
    programs = [program_of(each, CompileOptions()) for each in bound]
    monkeypatch.setattr("bondchain.circuit.symmetry.search.may_carry_an_axis", lambda *_: True)
    assert programs == [program_of(each, CompileOptions()) for each in bound]


@pytest.mark.parametrize(
    "names",
    [
        ["t", "t2"],
        ["angle", "angle2"],
        *(
            with_new_qiskit(names, reason="exports names that OpenQASM forbids")
            for names in (["tau", "tau1"], ["a", "θ₁"])
        ),
        ["$\\theta$", "J"],
        ["x[10]", "x[2]"],
    ],
)
def test_an_export_whose_new_names_sort_otherwise_is_refused(names):
    circuit = QuantumCircuit(2)
    for qubit, name in enumerate(names):
        circuit.ry(Parameter(name), qubit)
    with pytest.raises(BadInput, match=r"(?s)renamed.*QPY"):
        compiled(qasm3.dumps(circuit).encode(), [[0.1, 2.0]])


@pytest.mark.parametrize("names", [["t_0", "u"], ["gamma_0", "beta_0"], ["b", "a"]])
def test_other_inputs_are_still_taken_by_their_names(names):
    circuit = QuantumCircuit(2)
    lines = ["OPENQASM 3.0;", 'include "stdgates.inc";', *(f"input float[64] {name};" for name in names)]
    lines.append("qubit[2] q;")
    for qubit, name in enumerate(names):
        circuit.ry(Parameter(name), qubit)
        lines.append(f"ry({name}) q[{qubit}];")
    original, written = (compiled(each, [[0.1, 2.0]]) for each in (circuit, "\n".join(lines).encode()))
    assert with_program(written[0]).data == with_program(original[0]).data


def test_an_exported_circuit_takes_its_values_in_the_order_of_the_original():
    circuit = QuantumCircuit(13)
    for qubit, parameter in enumerate([*ParameterVector("θ", 12), Parameter("b")]):
        circuit.ry(parameter, qubit)
    values = points_for(circuit)
    original, exported = (compiled(source, values) for source in (circuit, qasm3.dumps(circuit).encode()))
    assert [with_program(each).data for each in exported] == [with_program(each).data for each in original]


def test_a_point_that_outgrows_its_node_can_become_an_ordinary_run():
    circuit = efficient_su2(4, reps=1)
    points = compiled(circuit, points_for(circuit))
    assert all(member.can_be_spread for member in write_list(io.BytesIO(), points, Truncation(8)).members)
    workers = MemberPool()
    try:
        assert list(map(workers.compile, points)) == [with_program(each).data for each in points]
    finally:
        workers.stop()


def with_gathered_phase(field):
    circuit = QuantumCircuit(2, global_phase=field)
    for _ in range(2):
        circuit.rxx(0.3 + field, 0, 1)
        circuit.barrier()
    return circuit


def warns_of_phase(result):
    return any("global_phase" in warning for warning in result.warnings)


@pytest.mark.filterwarnings("ignore:.*global_phase")
@pytest.mark.parametrize("fields", [[0, 0.7], [0.7, 0]])
def test_each_point_warns_of_a_gathered_phase_as_it_would_alone(fields):
    bra = bondchain.State.from_arrays([np.array([1.0, 0.0]).reshape(1, 2, 1)] * 2)
    circuit, points = with_gathered_phase(Parameter("h")), [[each] for each in fields]
    result = bondchain.run(circuit, 4, parameters=points, bra=bra, at_barriers=True, progress=False)
    assert list(map(warns_of_phase, result.members)) == list(map(bool, fields))


@pytest.mark.filterwarnings("ignore:.*global_phase")
@pytest.mark.parametrize("at_barriers", [False, True])
def test_a_series_of_amplitudes_warns_of_it_too(at_barriers):
    circuit = with_gathered_phase(0.7)
    result = bondchain.run(circuit, 4, amplitudes=["00"], at_barriers=at_barriers, progress=False)
    assert warns_of_phase(result) == at_barriers
    assert not warns_of_phase(
        bondchain.run(circuit, 4, entropies=True, at_barriers=at_barriers, progress=False)
    )
