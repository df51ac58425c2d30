import pytest
from qiskit import QuantumCircuit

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
