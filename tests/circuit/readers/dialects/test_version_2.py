"""Each statement means what the file's declarations say, whichever reader takes the file."""

import numpy as np
import pytest

from tests.circuit.programs import compiled, refusal, state_of
from tests.circuit.readers.dialects.test_exports import run

QELIB, HQSLIB = (f'OPENQASM 2.0;\ninclude "{name}.inc";\n' for name in ("qelib1", "hqslib1"))
REGISTERS = "qreg q[2]; creg c[2];\n"
# Each leads to another reader: the bulk reader, Qiskit's loader and the parser of version 3.
BEGINNINGS = "", "if(c==1) x q[0];", "if(c[0]==1) x q[0];"


def outcome(tmp_path, text):
    (bits,) = run(tmp_path, text, shots=4, seed=1).outcomes
    return bits


@pytest.mark.parametrize("condition", ["c==1", "c[0]==1"])
@pytest.mark.parametrize("include", [QELIB, HQSLIB], ids=["qelib", "hqslib"])
def test_a_barrier_on_bits_takes_its_condition_with_it(tmp_path, include, condition):
    text = f"{include}{REGISTERS}measure q[0] -> c[0]; if({condition}) barrier c[1];\nx q[1]; measure q -> c;"
    assert outcome(tmp_path, text) == "10"


@pytest.mark.parametrize("barrier", ["barrier q[0],q[1]", "barrier q,\nc", "order2 q[0],q[1]"])
def test_a_barrier_may_have_a_condition_on_a_register(barrier):
    text = f"{HQSLIB}{REGISTERS}h q[0]; measure q[0] -> c[0]; if(c==1) {barrier}; x q[1];"
    assert len(compiled(text, keep_barriers=True).header.barrier_layers) == 1


@pytest.mark.parametrize("beginning", BEGINNINGS)
@pytest.mark.parametrize("name", ["group1", "order2", "sleep(t)", "ZZ", "rzz"])
def test_a_files_own_gate_wins_over_the_librarys(tmp_path, name, beginning):
    text = f"{HQSLIB}gate {name} a,b\n{{\nx a;\ncx a,b;\n}}\n{REGISTERS}{beginning}"
    calls = f"{name.replace('(t)', '(1)')} q[0],q[1]; RZZ(1) q[0],q[1]; measure q -> c;"
    assert outcome(tmp_path, text + calls) == "11"


@pytest.mark.parametrize("middle", ["cx x[0],x[1];", "reset x[1]; x x[1];", "if(s==1) x x[1];"])
@pytest.mark.parametrize("include", [QELIB, HQSLIB], ids=["qelib", "hqslib"])
def test_a_register_may_have_the_name_of_a_gate(tmp_path, include, middle):
    text = f"{include}qreg x[2]; creg s[2]; x x[0]; measure x[0] -> s[0]; {middle} measure x -> s;"
    assert outcome(tmp_path, text) == "11"


@pytest.mark.parametrize("name", ["output", "input", "bit", "ctrl", "angle", "tau", "im", "pragma"])
def test_any_name_may_be_a_keyword_of_version_3(tmp_path, name):
    text = "gate N(N) a { rx(N*pi) a; } qreg q[2]; creg N[2]; N(1) q[0]; measure q[0] -> N[0];"
    text += "if(N[0]==1) x q[1]; measure q[1] -> N[1]; N = N + N;"
    assert outcome(tmp_path, HQSLIB + text.replace("N", name)) == "10"


@pytest.mark.parametrize("beginning", ["", "if(c==1) ", "if(c[0]==1) "])
@pytest.mark.parametrize("call", ["id q[0],q[1];", "id ;"])
def test_pennylanes_identity_has_any_number_of_qubits(tmp_path, call, beginning):
    text = f"{QELIB}{REGISTERS}{beginning}{call} rx(0.4) q[0];"
    np.testing.assert_allclose(run(tmp_path, text).values, [np.cos(0.4), 1])


def test_each_statement_stays_on_its_line():
    assert "job:7: " in refusal(f"{HQSLIB}{REGISTERS}if(c==1)\nid q[0],\nq[1]; barrier\nc; group1 q[0];")


@pytest.mark.parametrize("beginning", BEGINNINGS)
def test_the_librarys_gates_may_be_declared_as_opaque(tmp_path, beginning):
    declarations = "opaque sleep(t) a; opaque order2\na,b; opaque U1q(a,b) q;"
    calls = "sleep(1) q[0]; order2 q[0],q[1]; U1q(pi,0) q[1]; measure q -> c;"
    assert outcome(tmp_path, HQSLIB + declarations + REGISTERS + beginning + calls) == "10"


@pytest.mark.parametrize(
    "statements",
    [
        "rccx q[0],q[1],q[2];",
        "rc3x q[0],q[1],q[2],q[3];",
        "c3sqrtx q[0],q[1],q[2],q[3];",
        "u0(2) q[0];",
        "rx(asin(0.3) + acos(1/4) * atan(2)) q[0];",
        "opaque delay(param0) q0; opaque delay_1(param0) q0; delay(100.0) q[0]; delay_1(20) q[1];",
        "opaque unused a;",
        "gate Mine a { h a; } Mine q[0];",
    ],
)
@pytest.mark.parametrize("beginning", ["reset q[0];", "if(c[0]==1) x q[0];"])
def test_no_other_statement_takes_away_what_version_2_has(beginning, statements):
    start = f"{QELIB}qreg q[4]; creg c[2];"
    found, wanted = (
        state_of(compiled(f"{start}{each} u(1,2,3) q; {statements}")) for each in (beginning, "")
    )
    np.testing.assert_allclose(found, wanted, atol=1e-12)
