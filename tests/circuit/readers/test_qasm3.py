from math import cos, pi, sin

import numpy as np
import pytest
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister, qasm3
from qiskit.circuit.classical import expr, types

from bondchain.circuit.readers import sweep
from tests.circuit.dynamic.mixtures import trajectory
from tests.circuit.programs import (
    QASM2,
    QASM3,
    assert_same_state,
    compiled,
    compiled_bytes,
    refusal,
    state_of,
)

WRITTEN_OUT = {
    "const int n = 2; qubit[n + 1] r; h r[n];": "qubit[3] r; h r[2];",
    "for int i in [0:2] { cx q[i], q[(i + 1) % 4]; }": "cx q[0], q[1]; cx q[1], q[2]; cx q[2], q[3];",
    "for uint i in [3:-2:0] rx(pi / 2**i) q[i];": "rx(pi / 8) q[3]; rx(pi / 2) q[1];",
    "for int i in {1, 3} { rx(i / 2) q[i / 2]; }": "rx(0.5) q[0]; rx(1.5) q[1];",
    "for int i in [1:2] { for int j in [i:2] cz q[0], q[j]; }": "cz q[0], q[1];",
    "for int i in [0:3] { if (i % 2 == 0 && i > 0) h q[i]; else s q[i]; }": "s q[0]; s q[1]; h q[2]; s q[3];",
    "const float d = sqrt(0.25); gate g(a) w { rx(a * d) w; } g(3) q[1 << 1];": "rx(1.5) q[2];",
    "int k = 1; for int i in [0:1] { k += 1; h q[k]; }": "h q[2]; h q[3];",
    "const uint[2] k = 7; switch (k) { case 1, 2 { h q[0]; } case 3 { h q[1]; } }": "h q[1];",
    "gate g w { h w; } switch (1) { case 1 { g q[1]; } default { g q[0]; } }": "h q[1];",
    "for int i in [0:1] { h q[i:i + 1]; t q[{i}]; }": "h q[0]; t q[0]; h q[2]; t q[1];",
    "for int i in [0:3] c[3 - i] = measure q[i];": "".join(f"c[{3 - i}] = measure q[{i}];" for i in range(4)),
}


@pytest.mark.parametrize(("text", "plain"), WRITTEN_OUT.items())
def test_what_is_known_beforehand_is_worked_out(text, plain):
    program, expected = (compiled(QASM3 + "ry(0.4) q; rz(0.3) q;" + each) for each in (text, plain))
    assert state_of(program) == pytest.approx(state_of(expected))
    assert program.header.wiring == expected.header.wiring


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("const int n = 4000000000; qubit[n] r;", "too large"),
        ("int[4] k = 7; k += 1; rx(k) q[0];", "8 does not fit an int[4]"),
        ("const int n = 4000000000; bit[n] d;", "too large"),
        ("x q[9 ** 9 ** 9];", "too large"),
        ("for int i in [0:10**6] { for int j in [0:10**6] x q[(i + j) % 4]; }", "unfolds"),
        ("for int i in [0:4] x q[i];", "range"),
        ("x q[0:4];", "out of range"),
        ("x q[-5:1];", "out of range"),
        ("x q[2:1];", "empty"),
        ("x q[0:0:3];", "step of zero"),
        ("x q[::2];", "first:step:last"),
        ("for int i in [1::2] x q[i];", "first:step:last"),
        ("c[0] = measure q[0]; c[0] ^= measure q[1];", "a bit of its own"),
        ("if (c[0]) { c |= measure q; }", "a bit of its own"),
        ("let twice = q ++ q[0:1];", "twice"),
        ("cx q[0:0], q[1:3];", "differ in size"),
        ("c = measure q[0];", "1 qubits but 4"),
        ("pow(1 / 2) @ x q[0];", "rounded down"),
        ("uint k = 5; rx(~k) q[0];", "needs digits"),
        ("rx(2.0 ^ 2) q[0];", "`**`"),
        ("float w = 1; gate g a { rx(w) a; } g q[0];", "not defined in this gate"),
        ("inv @ s q[0]; end;", "not supported"),
        ("array[int[8], 2] a = {1, 2};", "not supported"),
        ("complex[float] z = 1;", "not supported"),
        ("output bit d;", "not supported"),
        ("#pragma braket noise bit_flip(0.1) q[0]\n", "not supported"),
        ("x q[1 / 0];", "zero"),
        ("x q[c[0] + 1];", "not supported|unsupported"),
        ("const int n = 1; n = 2;", ""),
        ("int k; if (c[0]) k = 1; x q[k];", "not supported"),
        ("for int i in [0:3] { if (c[0]) break; }", "length"),
    ],
)
def test_refusals(text, words):
    message = refusal(QASM3 + text)
    assert message.startswith("job:4: ") and any(each in message for each in words.split("|"))


@pytest.mark.parametrize("head", [QASM2, QASM3], ids=["2", "3"])
def test_a_leading_reset_costs_nothing_if_the_run_starts_from_zero(head):
    text = head + "h q[0]; reset q[1]; reset q[1]; cx q[0], q[1];"
    assert compiled(text).header.digest == compiled(head + "h q[0]; cx q[0], q[1];").header.digest
    assert "start from |0...0>" in refusal(compiled_bytes(text), has_start_ones=True)


def test_a_leading_initialize_prepares_the_state():
    circuit = QuantumCircuit(4)
    circuit.h(0)
    circuit.initialize([0.5, 0.5j, -0.5, 0.5], [3, 1])
    circuit.initialize("r", 2)
    assert_same_state(compiled(circuit), circuit)


@pytest.mark.parametrize(
    ("text", "flipped"),
    [
        ("x q[0:-1];", "1111"),
        ("x q[1:2:-1];", "0101"),
        ("x q[3:-1:0];", "1111"),
        ("x q[-1:-2:0];", "0101"),
        ("x q[:1]; x q[3:];", "1101"),
        ("x q[0:2:3];", "1010"),
        ("let turned = q[-2:-1] ++ q[0:1]; x turned[0];", "0010"),
        ("let one = q[1]; cx one, q[2:3]; x one;", "0100"),
        ('const bit[4] b = "0110"; if (b[-1:-1:1] == 6 && b[0:-1] == 6 && b[-2]) x q[0];', "1000"),
        ("for uint[2] i in [3:4] x q[i];", "1001"),
        ("for uint[8] i in [1:2] x q[-i];", "0011"),
        ("for int i in [0:1] { i += 2; x q[i]; }", "0011"),
        ("int k = 1; { int k = 2; x q[k]; } x q[k];", "0110"),
        ("gate a w { z w; } gate z w { x w; } a q[0]; z q[1:1];", "0100"),
    ],
)
def test_slices_and_scopes(text, flipped):
    assert abs(state_of(compiled(QASM3 + text))[int(flipped, 2)]) == pytest.approx(1)


@pytest.mark.parametrize(
    ("statements", "angle", "wanted"),
    [
        ("", "floor(3.7) / 2", 1.5),
        ("", "ceiling(0.2) / 2", 0.5),
        ("", "7 / 2 + 2 ** -1", 3.5),
        ("angle[4] a = 9 * (pi / 8);", "a << 2", pi / 2),
        ("angle[4] a = 9 * (pi / 8);", "a >> 2", pi / 4),
        ("angle[4] a = 7 * (pi / 8); uint[4] two = 2;", "a / two", 3 * pi / 8),
        ("angle[4] a = 7 * (pi / 8); angle[4] b = pi / 8;", "b - a", 5 * pi / 4),
        ("angle[4] a = 5 * (pi / 4); angle[4] b = pi / 8;", "a / b", 10),
        ("angle[4] a = 5 * (pi / 4);", "2 * a", pi / 2),
        ("angle[4] a = pi / 4;", "-a", 7 * pi / 4),
        ("angle[2] a = 1.0;", "a", pi / 2),
        ('angle[4] a = angle[4]("0011");', "~a", 3 * pi / 2),
        ("angle a = 3 * pi / 2; a += a;", "a", pi),
        ("float[16] f = 0.1;", "f", 0.0999755859375),
        ("uint[4] a = 5;", "~a", 10),
        ("uint[4] a = 13;", "(a << 1) + (a + a)", 4),
        ("uint[4] a = 13;", "a + 3", 16),
        ("const uint[8] n = 3;", "-n * 0.1", -0.3),
        ("const uint[32] n = 3;", "-n * 0.1", -0.3),
        ("uint[4] a = 3; uint[4] b = -a;", "b", 13),
        ("uint[4] a = 13;", "int[4](a)", -3),
        ("int[4] a = -1;", "popcount(a)", 4),
        ("float sum = 0; for float v in {1, 2.5} sum += v / 2;", "sum", 1.75),
    ],
)
def test_values_keep_their_types(statements, angle, wanted):
    state = state_of(compiled(f"{QASM3} {statements} ry({angle}) q[0];"))
    assert state[[0, 0b1000]] == pytest.approx([cos(wanted / 2), sin(wanted / 2)], abs=1e-12)


@pytest.mark.parametrize(
    ("statements", "condition"),
    [
        ("int[32] total = 1; total += uint[2](m);", "total == 4"),
        ("", "4 * uint[2](m) + uint[2](n) == 13"),
        ("uint[2] a = uint[2](m); uint[8] next = a + 1;", "next == 4"),
        ("", "uint[2](m) + uint[2](n) == 0"),
        ("", "int[2](m) < 0 && int[8](int[2](m)) == -1 && int(m) == 3"),
        ("", "int(n) > -1 && ~int(n) == -2"),
        ("", "(1 << uint[2](m)) == 8"),
        ('const bit[2] mask = "01";', '~mask == "10" && (m & ~mask) == 2'),
        ("m[0:1] = m[{1, 0}] ^ n;", "m == 2"),
        ("bit r; switch (int[2](m)) { case 3 { } case -1 { r = 1; } }", "r"),
        ("bit r; for bit b in {m[0], n[1]} r ^= b;", "r"),
    ],
)
def test_measured_values_keep_their_types(statements, condition):
    start = "bit[2] m; bit[2] n; x q[1:3]; m = measure q[1:2]; n[0] = measure q[3];"
    point, _ = trajectory(
        compiled(f"{QASM3}{start} {statements} if ({condition}) x q[0];"), observables=("Z0",)
    )
    assert point.observables == {"Z0": pytest.approx(-1)}


@pytest.mark.parametrize(
    ("text", "angles"),
    [
        ("input float f; if (f == 1.0) rx(2) q[0];", [0, 2]),
        ("input float f; if (!bool(f)) rx(2) q[0];", [2, 0]),
        ("input float f; switch (int(f)) { case 1 { rx(2) q[0]; } }", [0, 2]),
        ("input float f; gate g(a) w { rx(float(a != 0.0)) w; } g(f) q[0];", [0, 1]),
        ("input float f; pow(f) @ rx(2) q[0];", [0, 2]),
        ("input float f; ctrl @ inv @ h q[1], q[2]; inv @ rx(f / 2) q[0];", [0, -0.5]),
        ("input angle[2] f; rx(f) q[0];", [0, pi / 2]),
    ],
)
def test_an_input_has_its_value_at_each_point(text, angles):
    circuit = sweep.load((QASM3 + text).encode())
    for value, angle in enumerate(angles):
        state = state_of(compiled(sweep.bound(circuit, np.array([value], float))))
        assert state[[0, 0b1000]] == pytest.approx([cos(angle / 2), -1j * sin(angle / 2)])


def test_inputs_have_one_order_however_they_are_used():
    text = QASM3 + "input float z; input float _v_10_; input float _v_2_; input float unused;"
    for use in "rx(z + 2 * _v_10_ + 4 * _v_2_) q[0];", "if (z > 0) rx(z + 2 * _v_10_ + 4 * _v_2_) q[0];":
        circuit = sweep.bound(sweep.load((text + use).encode()), np.array([9, 0.1, 0.2, 0.7]))
        assert state_of(compiled(circuit))[0] == pytest.approx(cos(1.5 / 2))


@pytest.mark.parametrize("name", ["pauli_product_rotation", "pauli_product_measurement", "store"])
def test_a_gate_may_have_the_name_of_one_of_qiskits_own_instructions(name):
    program = compiled(QASM3 + f"gate {name}(a) w {{ rx(a) w; }} for int i in [0:1] {name}(0.3) q[i];")
    assert state_of(program) == pytest.approx(state_of(compiled(QASM3 + "rx(0.3) q[0]; rx(0.3) q[1];")))


@pytest.mark.parametrize("kind", ["measured", "known", "cast"])
def test_an_exported_sum_of_a_variable_and_a_literal_wraps_around_as_in_qiskit(kind):
    circuit = QuantumCircuit(QuantumRegister(3, "q"), bits := ClassicalRegister(2, "c"))
    circuit.x([1, 2])
    circuit.measure([1, 2], bits)
    three = expr.cast(bits, types.Uint(3)) if kind != "known" else expr.lift(3, types.Uint(3))
    three = three if kind == "cast" else circuit.add_var("v", three)
    with circuit.if_test(expr.equal(expr.add(three, 6), 1)):
        circuit.x(0)
    exported = qasm3.dumps(circuit)
    for source, wanted in (circuit, -1), (exported, -1), (exported.replace("\n", " "), 1):
        found = trajectory(compiled(source), observables=("Z0",))[0].observables["Z0"]
        assert found == pytest.approx(wanted)


def test_an_exported_complement_that_has_lost_its_width_is_refused():
    circuit = QuantumCircuit(1, 3)
    with circuit.if_test(expr.equal(expr.bit_not(expr.lift(7, types.Uint(3))), circuit.cregs[0])):
        circuit.x(0)
    assert "width" in refusal(qasm3.dumps(circuit))


def flipped_if(condition):
    """The register that the condition is given holds 3."""
    circuit = QuantumCircuit(QuantumRegister(3, "q"), bits := ClassicalRegister(2, "c"))
    circuit.x([1, 2])
    circuit.measure([1, 2], bits)
    with circuit.if_test(condition(bits)):
        circuit.x(0)
    return circuit


def is_flipped(source):
    return trajectory(compiled(source), observables=("Z0",))[0].observables["Z0"] < 0


def test_an_exported_literal_that_is_shifted_by_measured_bits_needs_a_cast():
    one = expr.lift(1, types.Uint(3))
    circuit = flipped_if(lambda bits: expr.equal(expr.shift_left(one, bits), 0))
    assert is_flipped(circuit)
    assert "width" in refusal(exported := qasm3.dumps(circuit))
    assert not is_flipped(exported.replace("\n", " "))
    cast = flipped_if(lambda bits: expr.equal(expr.shift_left(expr.cast(one, one.type), bits), 0))
    assert is_flipped(qasm3.dumps(cast))


@pytest.mark.parametrize(
    "condition",
    [
        lambda bits: expr.less(expr.add(5, 4), bits),
        lambda bits: expr.less(expr.mul(3, 3), bits),
        lambda bits: expr.greater_equal(expr.sub(2, 3), bits),
        lambda bits: expr.equal(expr.shift_right(expr.add(3, 3), 1), bits),
        lambda bits: expr.equal(expr.bit_not(expr.bit_xor(2, 2)), bits),
        lambda bits: expr.logic_and(expr.shift_left(1, 1), bits),
        lambda bits: expr.less(expr.add(expr.shift_right(31, bits), 30), 2),
    ],
)
def test_an_exported_formula_of_literals_that_may_have_wrapped_around_is_refused(condition):
    assert "width" in refusal(qasm3.dumps(flipped_if(condition)))


def test_a_switch_on_a_formula_of_literals_that_may_have_wrapped_around_is_refused():
    circuit = QuantumCircuit(1, 1)
    with circuit.switch(expr.add(5, 4)) as case, case(1):
        circuit.x(0)
    assert "width" in refusal(qasm3.dumps(circuit))


@pytest.mark.parametrize(
    "condition",
    [
        lambda bits: expr.equal(expr.add(1, 2), bits),
        lambda bits: expr.equal(expr.add(expr.add(1, 2), bits), 2),
        lambda bits: expr.equal(expr.bit_and(expr.shift_right(8, bits), 1), 1),
        lambda bits: expr.equal(expr.add(expr.div(expr.cast(expr.lift(6), types.Uint(3)), 2), 6), 1),
    ],
)
def test_one_that_has_a_single_meaning_is_read(condition):
    assert is_flipped(flipped_if(condition)) and is_flipped(qasm3.dumps(flipped_if(condition)))


@pytest.mark.parametrize(
    "statement",
    [
        "if (c > 1 << 1) x q[0];",
        "for int i in [1:1] if ((c & (1 << i)) != 0) x q[0];",
        "int n; n = 5 + 4; if (n == 5 + 4) x q[0];",
        "rx(pi * (5 + 4)) q[(1 + 1) * 0];",
    ],
)
def test_a_file_by_hand_may_have_the_exporters_form(statement):
    start = "OPENQASM 3.0; bit[2] c; qubit[3] q; x q[1:2]; c = measure q[1:2]; reset q[1];"
    assert is_flipped(f"{start} {statement}".replace("; ", ";\n"))


BRAKET = "OPENQASM 3.0; qubit[4] q; bit[4] c;"


@pytest.mark.parametrize("rest", ["inv @ z q[0]; z q[0];", "c[0] = measure q[3]; reset q[3];"])
def test_a_file_that_is_not_plain_knows_the_same_gates_as_a_plain_one(rest):
    theirs = "h q[0]; v q[1]; cnot q[0], q[1]; yy(0.4) q[1], q[2]; ccnot q[0], q[1], q[2]; si q[2];"
    ours = "h q[0]; sx q[1]; cx q[0], q[1]; ryy(0.4) q[1], q[2]; ccx q[0], q[1], q[2]; sdg q[2];"
    read = {"observables": ("Y0", "Z1", "Y2", "Z0 X1 Z2")}
    wanted = trajectory(compiled(QASM3 + ours), **read)[0].observables
    for text in BRAKET + theirs, QASM3 + ours:
        assert trajectory(compiled(text + rest), **read)[0].observables == pytest.approx(wanted)
    assert "'v' is not defined" in refusal(QASM3 + rest + theirs)


def test_a_file_of_brakets_may_have_inputs():
    circuit = sweep.load((BRAKET + "input float a; xx(a) q[0], q[1];").encode())
    assert state_of(compiled(sweep.bound(circuit, np.array([0.6]))))[0] == pytest.approx(cos(0.3))


SPECIFIED = "gate X a { U(pi, 0, pi) a; gphase(-pi / 2); } gate R(t) a { gphase(-t / 2); U(t, 0, 0) a; }"


@pytest.mark.parametrize(
    "call",
    [
        "ctrl @ X q[0], q[1];",
        "negctrl @ inv @ R(1) q[0], q[1];",
        "pow(0.5) @ X q[0];",
        "gate g a { X a; h a; } ctrl @ g q[0], q[1];",
        "gate CX a, b { ctrl @ X a, b; } CX q[0], q[1];",
    ],
)
def test_a_gate_that_counts_on_another_phase_of_u_is_refused_where_that_matters(call):
    assert "leave out that `gphase`" in refusal(QASM3 + SPECIFIED + call)


def test_elsewhere_it_runs_and_so_do_other_phases():
    other = "gate g(t) a { U(t, 0, 0) a; gphase(0.4); } gate Z(t) a { gphase(-t / 2); U(0, 0, t) a; }"
    calls = "pow(3) @ inv @ X q[0]; ctrl @ g(-0.8) q[0], q[1]; ctrl @ Z(1) q[0], q[2];"
    assert abs(state_of(compiled(QASM3 + SPECIFIED + other + calls))[0b1000]) == pytest.approx(cos(0.4))
