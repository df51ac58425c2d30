import gzip

import pytest

from tests.circuit.programs import QASM2, QASM3, compiled, compiled_bytes, refusal, state_of


def doubling(parameter):
    lines = (f"gate g{k + 1}{parameter} a {{ g{k}{parameter} a; g{k}{parameter} a; }} " for k in range(80))
    return f"gate g0{parameter} a {{ x a; }} {''.join(lines)}"


WRONG_IN_BOTH = {
    "rx(1e999) q[0];": "finite",
    "rx(1e999-1e999) q[0];": "finite",
    "gate g(t) a { rx(t*1e200) a; } g(1e200) q[0];": "",
    "rx(nan) q[0];": "nan",
    "rx(1.0/0) q[0];": "",
    "rx(theta) q[0];": "theta",
    "rx q[0];": "",
    "cx q[0],q[": "",
    "cx q[0],q[1]": "",
    "cx q[0],q[0];": "",
    "cx q[0],q[4];": "",
    "x q[1.5];": "",
    "x c[0];": "",
    "nothing q[0];": "nothing",
    "gate g a { g a; }": "",
    "gate g a { x a;": "",
    "qreg q[4];": "",
    "qreg big[4000000000];": "too large",
    "creg big[4000000000];": "too large",
    f"qreg big[{'9' * 5000}];": "too large",
    f"rx({'(' * 200_000}1{')' * 200_000}) q[0];": "operators",
    f"rx({'-' * 200_000}1) q[0];": "operators",
    f"rx({'1+' * 200_000}1) q[0];": "operators",
    doubling(""): "unfolds",
    doubling("(t)"): "unfolds",
    'include "/etc/passwd";': "outside",
    'include "missing.inc";': "no such",
    "x q[0]; \udcff;": "",
}


@pytest.mark.parametrize("head", [QASM2, QASM3], ids=["2", "3"])
@pytest.mark.parametrize(("statement", "words"), WRONG_IN_BOTH.items(), ids=lambda text: ascii(text[:25]))
def test_a_refusal_names_the_file_and_the_line(head, statement, words):
    text = f"{head}cx q[2],q[3];\n// reset q;\nrx(0.5) q[0];\n{statement}"
    message = refusal(text.encode(errors="surrogateescape"))
    assert message.startswith("job:7: ") and words in message


@pytest.mark.parametrize(
    ("text", "start"),
    [
        ("", "job: the file holds no circuit"),
        ("OPENQASM 2.0;", "job: the circuit has no qubits"),
        ("OPENQASM 4.0;", "job:1: "),
        (gzip.compress(QASM2.encode()), "job: this is not OpenQASM"),
        (QASM2 + "opaque o a;\no q[0];", "job:5: `o` has no definition"),
        (QASM3 + "input float[64] beta;\nrx(beta) q[0];", "job:4: `input` has unbound parameters: beta"),
        (QASM3 + "x q[0];\n/* x q[1];", "job:5: "),
        (QASM3 + "let a = q;\nqubit[4000000000] b;", "job:5: the registers are too large"),
        (QASM3 + "qubit[100000*100000] b;", "job:4: "),
        (QASM3 + "let a = q;\nwhile (c[0]) x a;", "job:5: `while`"),
        (QASM3 + "let a = q;\n" + doubling(""), "job:5: gate"),
        (QASM3 + "for int i in [0:1000000000000] { x q[0]; }", "job:4: the circuit unfolds"),
        (QASM3 + "inv @ s q[0];" + "x q[0];" * 300_000, "job:4: this statement needs"),
        ("OPENQASM 3; x $4000000000;", "job:1: the registers are too large"),
        ("qreg q[100000];" + "h q;" * 2000, "job: the circuit unfolds"),
    ],
    ids=lambda text: ascii(text[-25:]),
)
def test_other_refusals(text, start):
    assert refusal(text).startswith(start)


@pytest.mark.parametrize(
    ("text", "fix"),
    [
        (QASM3 + "xy(0.3) q[0], q[1];", "standard gates"),
        (QASM3 + "extern flip(bit) -> bit;", "extern"),
        (QASM2 + "gate d(a) b { x b; } d(0.5j) q[0];", "QPY"),
    ],
)
def test_what_other_tools_write_is_not_taken_for_a_slip(text, fix):
    assert fix in refusal(text).partition("To fix")[2]


def test_a_long_file_that_is_cut_short_is_not_given_to_qiskit(monkeypatch):
    from bondchain.circuit.readers import qiskit as qiskit_reader

    sizes, load = [], qiskit_reader.load_qasm
    monkeypatch.setattr(
        qiskit_reader, "load_qasm", lambda text, *rest: load(sizes.append(text.count(";")) or text, *rest)
    )
    assert refusal(QASM2 + "cx q[0],q[1];\n" * 10_000 + "cx q[0],").startswith("job:10004: ")
    assert sizes == [4]


def test_includes_stay_beside_or_below_the_circuit(tmp_path):
    (folder := tmp_path / "job" / "lib").mkdir(parents=True)
    for path in (folder / "gates.inc", tmp_path / "secret.inc"):
        path.write_text("// A flip.\ngate flip a {\n x a;\n}\n")
    (folder / "link.inc").symlink_to(tmp_path / "secret.inc")
    (folder / "loop.inc").write_text('include "lib/loop.inc";')
    (folder / "relay.inc").write_text('include "../secret.inc";')

    def including(name, rest="flip q[0];"):
        (source := folder.parent / "job.qasm").write_text(f'{QASM2}include "{name}"; // include "x";\n{rest}')
        return source

    assert state_of(compiled(including("lib/gates.inc")))[0b1000] == 1
    assert refusal(including("lib/gates.inc", "flop q;")).startswith("job:5: ")
    assert "one file" in refusal(including("lib/gates.inc"), allow_includes=False)
    assert "again" in refusal(including("lib/loop.inc"))
    for name in ("../secret.inc", "lib/link.inc", "lib/relay.inc", tmp_path / "secret.inc"):
        assert refusal(including(name)).startswith("job:4: ") and "outside" in refusal(including(name))


@pytest.mark.parametrize("ending", ["\n", "\r\n", "\r"], ids=repr)
@pytest.mark.parametrize(
    "head", [QASM2, QASM2 + "rz(asin(0)) q[0];", QASM3, QASM3 + "let a = q;"], ids=["2", "2+", "3", "3+"]
)
def test_every_line_ending_ends_a_comment_and_counts_as_a_line(head, ending, tmp_path):
    (tmp_path / "flip.inc").write_bytes(
        f"\N{BYTE ORDER MARK}// Flips.{ending}gate flip w {{ x w; }}".encode()
    )
    for flip in ("x", 'include "flip.inc"; flip'):
        text = f"// First.\n{head}x q[0]; // x q[1];\n{flip} q[2];\n".replace("\n", ending)
        (source := tmp_path / "job.qasm").write_bytes(text.encode())
        assert state_of(compiled(source))[0b1010] == 1
    assert refusal(f"{head}//\nflop q;".replace("\n", ending)).startswith("job:5: ")


def test_a_comment_that_tools_end_at_different_places_is_refused():
    assert state_of(compiled(QASM3 + "// Flip.\rx q[0];\n"))[0b1000] == 1
    assert refusal(QASM2 + "// Flip.\rx q[0];\n").startswith("job:4: this comment ends with a lone")
    assert state_of(compiled(QASM2 + "// Flip.\r\r\nx q[0];\r"))[0b1000] == 1


def test_a_loop_that_does_not_use_its_variable_is_read_in_bulk(monkeypatch):
    monkeypatch.setattr("bondchain.circuit.readers.qasm._read_with_qiskit", None)
    step = "rx(0.3) q; // for\n cx q[0], q[1];\n"
    looped = f"for int i in [1:3] {{ h q[2]; for uint j in [0:1] {{ {step} }} cz q[1], q[2]; }}\n"
    written_out = f"h q[2]; {step * 2} cz q[1], q[2];" * 3
    assert compiled_bytes(QASM3 + looped) == compiled_bytes(QASM3 + written_out)
    monkeypatch.undo()
    assert "job:7" in refusal(QASM3 + looped + "x q[4];")
