"""Definitions, loops of gates, given matrices and evolution gates are read in bulk. No digest shows it."""

import hashlib
import random

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit.library import PauliEvolutionGate, UnitaryGate
from qiskit.quantum_info import Pauli, SparsePauliOp, random_unitary
from qiskit.synthesis import LieTrotter, SuzukiTrotter

from bondchain.circuit.compiler import compile_circuit
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers.qasm3.layers import GateLoops
from bondchain.errors import BadInput

HEAD = 'OPENQASM 3.0;\ninclude "stdgates.inc";\n'


def outcome(source, folder, **options):
    """A digest, or a refusal."""
    if isinstance(source, str):
        (folder / "c.qasm").write_text(source)
        source = folder / "c.qasm"
    try:
        return compile_circuit(source, folder / "program", CompileOptions(name="c", **options)).digest
    except BadInput as refusal:
        return str(refusal)


def nested_definitions(rng):
    gates = [
        ("rx", 1, 1),
        ("rz", 1, 1),
        ("h", 0, 1),
        ("cx", 0, 2),
        ("cp", 1, 2),
        ("crx", 1, 2),
        ("ccx", 0, 3),
    ]

    def calls(count, wires, parameters):
        for _ in range(count):
            name, angle_count, width = rng.choice([gate for gate in gates if gate[2] <= len(wires)])
            choices = ["0.5", "0.25", str(rng.random()), *(f"2.0 * {each}" for each in parameters)]
            angles = ", ".join(rng.choices(choices, k=angle_count))
            yield f"{name}{f'({angles})' if angles else ''} {', '.join(rng.sample(wires, width))}; "

    text = HEAD
    for number in range(4):
        wires, parameters = list("abcde"[: rng.randint(1, 5)]), ["u", "v"][: rng.randint(1, 2)]
        body = "".join(calls(rng.randint(0, 12), wires, parameters))
        text += f"gate g{number}({', '.join(parameters)}) {', '.join(wires)} {{ {body}}}\n"
        gates += [(f"g{number}", len(parameters), len(wires))] * 4
    return text + "qubit[6] q;\n" + "".join(calls(12, [f"q[{at}]" for at in range(6)], []))


def test_nested_definitions_keep_the_digests_of_release_0_3(tmp_path):
    texts = (nested_definitions(random.Random(seed)) for seed in range(60))
    digests = [outcome(text, tmp_path, keep_order=True) for text in texts]
    assert all(digest.isalnum() for digest in digests)
    assert hashlib.sha256("".join(digests).encode()).hexdigest()[:16] == "ec930acc17bd827f"


def ramping_loops(rng):
    def call():
        angle = rng.choice(["0.3", "J * s", "s / 7", "0.1 * i", "sin(0.1 * s + i)", "x * i", "twice(x)"])
        angle = rng.choice([angle, angle, "-i / 3 + s * J", "(7 / 2) * i - half * i", "i * wrapped", "i % 2"])
        angle = "1 / (i - 1)" if rng.random() < 0.02 else angle
        pairs = [("i", "i + 1"), ("i + k", "i + k + 1"), ("i", "7 - i"), ("s", "i + 4")]
        first, second = rng.choice([("i", "i"), ("i", "i + 6")] if rng.random() < 0.03 else pairs)
        name = rng.choice(["bond", "cp", "inv @ bond", "ctrl @ rx", "pow(i) @ crz"])
        pair = f"{name}({angle}) q[{first}], q[{second}];\n"
        return rng.choice([pair, pair, f"rx({angle}) q[{first}];\n", f"ry({angle}) q;\n"])

    text = HEAD + "gate bond(t) a, b { cx a, b; rz(t) b; cx a, b; }\n"
    text += "const float J = 0.3; qubit[8] q; bit c; float x = 0.1; int k = 0;\n"
    text += "float[16] half = 0.3; angle[8] wrapped = 3.0;\n"
    text += "def twice(float y) -> float { return 2 * y; }\n"
    text += "def layer(float t, qubit[4] r) { for int i in [0:2] { cp(t) r[i], r[i + 1]; } }\n"
    text += "for int s in [0:3] {\n"
    for _ in range(rng.randint(1, 3)):
        steps = rng.choice(["[0:2:3]", "[1:3]", "[0:s]", "[3:-1:0]", "[k:3]", "[2:1]"])
        text += f"for int i in {steps} {{\n{''.join(call() for _ in range(rng.randint(1, 3)))}}}\n"
        text += rng.choice(["", "x += 0.1;", "k = 1 - k;", "layer(x, q[k:k + 3]);", "c = measure q[0];"])
    return text + "}\n"


@pytest.mark.parametrize("seed", range(40))
def test_a_layer_gives_the_program_or_the_refusal_of_its_passes(seed, tmp_path, monkeypatch):
    text = ramping_loops(random.Random(seed))
    at_once = outcome(text, tmp_path)
    monkeypatch.setattr(GateLoops, "is_layer", lambda *_: False)
    assert outcome(text, tmp_path) == at_once


def test_copies_of_matrices_in_qpy_give_the_program_of_separate_gates(tmp_path):
    rng, circuit = random.Random(0), QuantumCircuit(5)
    pool = [random_unitary(size, seed=seed).data for seed, size in enumerate([2, 4, 4, 2, 4])]
    for _ in range(80):
        width, first = len(matrix := rng.choice(pool)) // 2, rng.randrange(4)
        circuit.append(UnitaryGate(matrix), rng.sample(range(first, first + width), width))
        circuit.rzz(rng.random(), first, first + 1) if rng.random() < 0.2 else None
    with (tmp_path / "c.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    assert outcome(tmp_path / "c.qpy", tmp_path) == outcome(circuit, tmp_path)
    circuit.append(UnitaryGate(np.diag([1, 1, 1, np.nan]), check_input=False), [0, 1])
    assert "the matrix of `unitary` is not unitary" in outcome(circuit, tmp_path)


@pytest.mark.parametrize("seed", range(12))
def test_an_evolution_gate_gives_the_program_of_qiskits_own_definition(seed, tmp_path):
    def circuit(is_defined):
        rng, whole = random.Random(seed), QuantumCircuit(5)

        def operator():
            labels = ["".join(rng.choices("IIIXYZ", k=5)) for _ in range(4)]
            return SparsePauliOp([*labels, "IIIII"], [rng.choice([1, 0.37, -2, 0]) for _ in range(5)])

        for _ in range(3):
            options = {"reps": rng.randint(1, 2), "preserve_order": rng.random() < 0.6}
            formula = rng.choice([None, LieTrotter(**options), SuzukiTrotter(rng.choice([2, 4]), **options)])
            terms = rng.choice([operator(), [operator(), operator()], Pauli("-XIZYI")])
            gate = PauliEvolutionGate(terms, rng.random(), synthesis=formula)
            if is_defined:
                gate.definition = gate.synthesis.synthesize(gate)
            whole.append(gate, range(5))
        return whole

    assert outcome(circuit(False), tmp_path) == outcome(circuit(True), tmp_path)
