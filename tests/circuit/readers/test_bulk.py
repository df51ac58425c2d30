"""The bulk reader against Qiskit's loaders, on generated files and on damaged ones."""

import random

import pytest
from hypothesis import assume, example, given, settings
from hypothesis import strategies as st
from qiskit import QuantumCircuit, qasm2, qasm3

from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers import qiskit as qiskit_reader
from bondchain.circuit.readers.bulk import NotPlain, read_plain
from bondchain.circuit.refusals import Refusal
from bondchain.errors import BadInput
from tests.circuit.programs import QASM2, QASM3, assert_same_state, compiled, refusal, state_of

STANDARD = {"h": (0, 1), "U": (3, 1), "rz": (1, 1), "u2": (2, 1), "cx": (0, 2), "crx": (1, 2), "ccx": (0, 3)}


def generate(rng, version):
    def blank():
        return rng.choice(["", "", " ", "\n\t", " // x q[0]; {\n", "\r\n"])

    def term():
        return rng.choice(["pi", "0.5", ".25", "3.", "1e-1", "2.5E+0", repr(rng.random() + 0.1)])

    def expression(names, depth=2):
        if depth == 0 or rng.random() < 0.4:
            return rng.choice([term(), f"{rng.randint(1, 9)}*pi/{rng.randint(1, 9)}", *names, *names])
        a, b = expression(names, depth - 1), expression(names, depth - 1)
        forms = [f"{a}+{b}", f"{a} - {b}", f"({a})*{term()}", f"-({a})", f"({a})/{term()}"]
        return rng.choice(
            forms + ([f"sin({a})", f"-{term()}^2", f"{a}*{b}/2", "2^.5^2"] if version == 2 else [])
        )

    def call(names, wires):
        name = rng.choice([name for name in gates if gates[name][1] <= len(wires)])
        angles = ",".join(expression(names) for _ in range(gates[name][0]))
        operands = f"{blank()},{blank()}".join(rng.sample(wires, gates[name][1]))
        return f"{name}{blank()}{f'({angles})' if angles else ''} {operands}{blank()};{blank()}"

    gates, lines = dict(STANDARD), [(QASM2 if version == 2 else QASM3).replace("4", "3")]
    for number in range(rng.randrange(4)):
        names, wires = (
            rng.sample(["lam", "z9", "a_1"], rng.randrange(4)),
            ["w", "v", "w2"][: rng.randint(1, 3)],
        )
        body = [call(names, wires) for _ in range(rng.randrange(4))] + [f"rz({name}) w;" for name in names]
        body += ["gphase(0.3);"] * (version == 3)
        lines.append(
            f"gate g{number}{f'({chr(44).join(names)})' * bool(names)} {','.join(wires)}{{{''.join(body)}}}"
        )
        gates[f"g{number}"] = len(names), len(wires)
    lines += ["qreg r[3];" if version == 2 else "qubit [3] r;", "h q; ry(0.3) r;"]
    wires = [f"{register}[{blank()}{index}]" for register in "qr" for index in range(3)]
    for _ in range(rng.randrange(12)):
        others = ["cx q,r;", "crx(1.5) r[1],q;", "barrier q,r[0];"]
        lines.append(call([], wires) if rng.random() < 0.8 else rng.choice(others))
    lines.append(rng.choice(["", "measure q -> c;" if version == 2 else "c[1] = measure r[2];"]))
    return "\n".join(lines)


@settings(deadline=None, max_examples=120)
@given(st.integers(0, 2**32), st.sampled_from([2, 2, 3]))
@example(483, 3)  # Two definitions share the name of a parameter.
@example(1002327, 3)
def test_plain_files_mean_what_they_mean_to_qiskit(seed, version):
    text = generate(random.Random(seed), version)
    read_plain(text.encode(), version, CompileOptions())  # Raises if it is left to Qiskit.
    try:
        circuit = qiskit_reader.load_qasm(text, version, set())
    except Refusal as error:
        assume("unbound parameters {}" not in error.problem)  # Qiskit's importer trips on some expressions.
        raise
    assert_same_state(compiled(text), circuit)


@settings(deadline=None, max_examples=400, derandomize=True)
@given(st.integers(0, 2**32), st.sampled_from([2, 2, 2, 2, 3]))
def test_damaged_files_are_refused_or_mean_what_they_mean_to_qiskit(seed, version):
    rng = random.Random(seed)
    text = generate(rng, version)
    at = rng.randrange(len(text))
    noise = rng.choice(["", *"0179;,()[]{}-*/^.e$\"' \0\1qπ", "->", "/*", "1e999"])
    text = text[:at] + noise + rng.choice([text[at:], text[at + 1 :], text[at + 5 :], ""])
    try:
        program = compiled(text)
        circuit = qiskit_reader.load_qasm(text, version, set())
    except (BadInput, Refusal):
        return  # We are more lenient than Qiskit in places, for example about a missing include.
    if circuit.num_qubits < 16:
        assert_same_state(program, circuit)


@pytest.mark.parametrize("language", [qasm2, qasm3])
def test_delays_are_plain(language):
    circuit = QuantumCircuit(2)
    circuit.delay(20, 1)
    circuit.delay(30, 0)
    assert not any(
        len(piece.rows)
        for piece in read_plain(
            language.dumps(circuit).encode(), int(language.__name__[-1]), CompileOptions()
        )[1]
    )


def test_a_global_phase_as_pennylane_writes_it():
    assert state_of(compiled(f"{QASM2}gphase(pi) ;\nx q[0];"))[0b1000] == pytest.approx(-1)


def test_brakets_names_count_only_where_nothing_is_included():
    theirs = "v q[0]; cnot q[0], q[1]; yy(0.4) q[1], q[2]; ccnot q[0], q[1], q[3]; si q[3];"
    ours = "sx q[0]; cx q[0], q[1]; ryy(0.4) q[1], q[2]; ccx q[0], q[1], q[3]; sdg q[3];"
    head = "OPENQASM 3.0; qubit[4] q;"
    assert (state_of(compiled(head + theirs)) == state_of(compiled(head + ours))).all()
    assert "'v' is not defined" in refusal(QASM3 + theirs)


def test_physical_qubits_as_the_transpiler_writes_them():
    text = 'OPENQASM 3.0; include "stdgates.inc"; bit[1] c; x $1; cx $1, $3; c[0] = measure $3;'
    assert read_plain(text.encode(), 3, CompileOptions())[0] == 4
    assert state_of(compiled(text))[0b0101] == 1


@pytest.mark.parametrize("statement", ["rx(1/2) q[0];", "inv @ s q[0];", "x q[-1];", "x q[0:1];"])
def test_what_differs_between_the_languages_is_left_to_qiskit(statement):
    with pytest.raises(NotPlain):
        read_plain((QASM3 + statement).encode(), 3, CompileOptions())
    text = f"{QASM3}h q[0]; {statement} cx q[0],q[1];"
    assert_same_state(compiled(text), qiskit_reader.load_qasm(text, 3, set()))


@pytest.mark.parametrize("rest", ["", "opaque unused a;"])
def test_a_files_own_definition_wins_over_the_legacy_gate(rest):
    assert state_of(compiled(f"{QASM2}{rest} gate swap a,b {{ x a; }} swap q[0],q[1];"))[0b1000] == 1


def test_a_measurement_is_remembered_from_batch_to_batch():
    text = QASM2 + "measure q[1] -> c[1];\n" + "x q[0];\n" * 300_000
    assert compiled(text + "measure q[1] -> c[0]; barrier q;").header.gate_count == 1
    with pytest.raises(NotPlain) as stop:
        read_plain(f"{text}cx q[0],q[1];".encode(), 2, CompileOptions())
    assert stop.value.line == 300_005
