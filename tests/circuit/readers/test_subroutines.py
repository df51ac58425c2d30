"""Subroutines of OpenQASM 3, and the bits that blocks declare."""

import pytest

from bondchain import BadInput
from tests.circuit.readers.dialects.test_exports import run

START = 'OPENQASM 3.0; include "stdgates.inc"; const int n = 3; qubit[n] q;\n'
READ = "def read(qubit a) -> bit { return measure a; }"


@pytest.mark.parametrize(
    ("statements", "bits"),
    [
        ("def flip(qubit[n] r, int k) { x r[k]; } flip(q, 1); bit[3] c = measure q;", "010"),
        (READ + "x q[2]; read(q[0]); bit[2] c; bit[1] d; c[1] = read(q[2]);", "0 10"),
        (READ + "x q[0]; bit[2] c; c[0] = read(q[0]) ^ read(q[1]); c[1] = read(q[0]) ^ read(q[0]);", "01"),
        (READ + "x q[0]; if (read(q[0])) x q[1]; bit[3] c = measure q;", "011"),
        (
            READ + "def both(qubit a) -> bit[2] { bit[2] b; b[0] = read(a); x a; b[1] = read(a); return b; }"
            "bit[2] c = both(q[0]);",
            "10",
        ),
        (
            READ
            + "def unset() -> bit { bit b; return b; } x q; bit[2] c; c[0] = read(q[0]); c[1] = unset();",
            "01",
        ),
        (
            "def f(bit b, qubit a) { if (b) x a; b = 0; }"
            'bit[2] c = "01"; f(c[0], q[0]); c[1] = measure q[0];',
            "11",
        ),
        (
            "def f(qubit[3] r) { for int i in [0:2] { if (i == 2) return; x r[i]; } }"
            "f(q); bit[3] c = measure q;",
            "011",
        ),
        ("def f(qubit a) { for int i in [0:1] { x a; return; } } f(q[0]); bit[3] c = measure q;", "001"),
        (
            "def twice(float t) -> float { return 2 * t; } rx(twice(pi / 2)) q[0]; bit[3] c = measure q;",
            "001",
        ),
        (READ + "for int i in [0:2] { x q[0]; if (read(q[0])) x q[1]; } bit[3] c = measure q;", "001"),
        ("x q[0]; measure q; { bit b = measure q[0]; if (b) x q[2]; } bit[3] c = measure q;", "101"),
    ],
)
def test_a_call_does_what_its_body_says_and_its_own_bits_are_in_no_result(tmp_path, statements, bits):
    result = run(tmp_path, START + statements, shots=2)
    assert result.outcomes == {bits: 2} and result.classical_bits.shape == (2, len(bits.replace(" ", "")))


@pytest.mark.parametrize(
    ("statements", "words"),
    [
        ("def f(qubit a) { x q[0]; } f(q[1]);", "'q' is not defined"),
        ("def f(qubit a) { x a; } f(q);", "cannot take a qubit.3."),
        ("def f(qubit a) { x a; } f();", "takes 1 arguments"),
        ("def f(qubit a) { x a; } bit c = f(q[0]);", "returns no value"),
        ("def f(qubit a) { f(a); } f(q[0]);", "nested too deeply"),
        (READ + "def f(qubit a) { if (read(a)) return; x a; } f(q[0]);", "under a measured condition"),
        (READ + "if (read(q[0]) && read(q[1])) x q[2];", "use two `if`s"),
        (
            "def f0() { } " + "".join(f"def f{k + 1}() {{ f{k}(); f{k}(); }}" for k in range(40)),
            "unfolds into more",
        ),
    ],
)
def test_a_wrong_call_is_refused(tmp_path, statements, words):
    with pytest.raises(BadInput, match=words):
        run(tmp_path, START + statements)


def test_a_subroutine_in_the_index_of_a_target_runs_once(tmp_path):
    text = "def flip(qubit a) -> int { x a; return 0; } bit[2] c; c[flip(q[0])] ^= 1; c[1] = measure q[0];"
    assert run(tmp_path, START + text, shots=2).outcomes == {"11": 2}


def test_the_bits_of_a_loop_of_one_pass_are_in_no_result(tmp_path):
    text = "bit[1] c; x q[1]; for int i in [0:0] { bit b; b = measure q[1]; } c[0] = measure q[0];"
    assert run(tmp_path, START.replace("const int n = 3; qubit[n]", "qubit[3]") + text, shots=2).outcomes == {
        "0": 2
    }


def test_a_loop_that_is_left_by_return_no_longer_counts_towards_the_size(tmp_path):
    text = "def f(qubit a) { for int i in [0:99] { x a; return; } }" + "f(q[0]);" * 5
    assert run(tmp_path, START + text).values.tolist() == [-1, 1, 1]


@pytest.mark.parametrize(
    "setting",
    [
        "box { c[0] = measure q[0]; seen = c[0]; }",
        "box[100ns] { box { bit b = measure q[0]; seen = b; c[0] = b; } }",
        "def read(qubit a) -> bit { box { return measure a; } } c[0] = read(q[0]); seen = c[0];",
    ],
)
def test_a_measured_value_outlives_its_box(tmp_path, setting):
    start = 'OPENQASM 3.0; include "stdgates.inc"; qubit[2] q; bit[2] c; bool seen = false; x q[0];'
    text = f"{start} {setting} if (seen) x q[1]; c[1] = measure q[1];"
    assert run(tmp_path, text, shots=4, seed=1).outcomes == {"11": 4}
