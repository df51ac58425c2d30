"""Angles and standard gates have the right values, and the same bits on every processor."""

import math
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from qiskit import QuantumCircuit, qasm2, qpy
from qiskit.circuit import AnnotatedOperation, ControlModifier, PowerModifier
from qiskit.circuit.library import RGate, UnitaryGate, XXPlusYYGate
from qiskit.quantum_info import random_statevector, random_unitary

from bondchain.circuit.library import turn
from bondchain.circuit.readers.functions import of_one_number
from tests.circuit.programs import assert_same_state, compiled, refusal

OLDER_PROCESSOR = {
    "GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2",
    "NPY_DISABLE_CPU_FEATURES": " ".join(np._core._multiarray_umath.__cpu_dispatch__),
}
NUMBERS = np.random.default_rng(0).uniform(0.01, 1, 3000).tolist()
QASM2 = 'OPENQASM 2.0; include "qelib1.inc"; qreg q[3];'


@pytest.mark.parametrize("name", ["sin", "cos", "tan", "exp", "ln", "asin", "acos", "atan"])
def test_each_function_agrees_with_the_c_library(name):
    numbers = [*NUMBERS[:200], 0, 1e-300, 1 - 2**-53, 1, 2, 700, 1e300, math.inf]
    for number in [*numbers, *(-each for each in numbers)]:
        try:
            expected = getattr(math, "log" if name == "ln" else name)(number)
        except (ValueError, OverflowError) as error:
            with pytest.raises(type(error)):
                of_one_number(name)(number)
        else:
            assert of_one_number(name)(number) == pytest.approx(expected, rel=1e-14, abs=1e-24), number


@pytest.mark.parametrize("name", ["sin", "cos", "tan", "exp", "asin", "acos", "atan"])
def test_nearly_always_to_the_last_bit(name):
    """So a point of a sweep nearly always has the angles that `assign_parameters` gives it."""
    numbers = [each * (1 if name.startswith("a") else -20) for each in NUMBERS[:1000]]
    assert sum(of_one_number(name)(each) != getattr(math, name)(each) for each in numbers) < 20


def test_huge_angles_lose_their_whole_turns_exactly():
    angles = np.array([1e6, -1234567.891, 1e22, -1e300, sys.float_info.max, 0.3])
    assert np.allclose(turn(angles), np.exp(1j * angles), rtol=0, atol=1e-15)
    assert np.isnan(turn(np.array([math.inf, math.nan]))).all()


def test_functions_keep_their_meaning_in_a_file_that_qiskit_loads():
    text = QASM2 + (
        "gate sin_(cos_) a { rx(sin (cos(cos_))+acos(cos_)) a; } gate arcsin(x) a { ry(ln(x)) a; }"
        "sin_(0.3) q[0]; arcsin(tan(0.4)) q[1]; rx(asin(0.2)+atan(3)+1/exp(1000)) q[2]; cx q[0],q[1];"
    )
    assert_same_state(compiled(text), qasm2.loads(text, custom_classical=qasm2.LEGACY_CUSTOM_CLASSICAL))
    assert ":2: " in refusal(QASM2 + "\nrx(ln(-1)) q[0];")


@pytest.mark.parametrize(
    "angle",
    [
        *["2^3^0.5", "-2^2", "2^-1^2*3", "2^-+-2/3", "(1+2)^(1/3)", "sin (1)^cos(2^2)", "1e-1^.5+1.^2"],
        *["pi^pi-(-2)^3", "1/10^400", "0^0", "2 ^\n2", "2*-(1.1)^2^-0.5"],
    ],
)
def test_powers_keep_their_meaning_in_a_file_that_qiskit_loads(angle):
    text = QASM2 + (
        f"gate pow_(pow,e) a {{ u(pow^e,-e^2,{angle}) a; }} gate g(x) a {{ pow_(x^2,1.5^x) a; }}"
        f"rx(asin(0)+{angle}) q[0]; g(0.7^2) q[1];"
    )
    known = {"custom_instructions": qasm2.LEGACY_CUSTOM_INSTRUCTIONS}
    assert_same_state(
        compiled(text), qasm2.loads(text, custom_classical=qasm2.LEGACY_CUSTOM_CLASSICAL, **known)
    )


@pytest.mark.parametrize("angle", ["2^", "^2", "2^^2", "2^*2", "2^(1", "2^1)", "(1,2)^2", "2^()", "2^x"])
def test_a_malformed_power_is_refused_on_its_line(angle):
    assert ":3: " in refusal(QASM2 + f"rx(2\n^2) q[0];\nrx({angle}) q[0];")


def in_qasm2(path, angle, before=""):
    calls = (f"rx({angle.format(x)}) q[1]; cx q[{at % 2}],q[{at % 2 + 1}];" for at, x in enumerate(NUMBERS))
    path.write_text(QASM2 + before + "".join(calls))
    return path


def in_qpy(path, gates):
    circuit = QuantumCircuit(3)
    for gate in gates:
        circuit.append(gate, range(gate.num_qubits))
        circuit.cx([0, 1], [1, 2])
    with path.open("wb") as file:
        qpy.dump(circuit, file)
    return path


def differing_on_an_older_processor(*paths):
    script = (
        "import sys; from tests.circuit.programs import *;"
        "print(*(compiled(Path(path)).header.digest for path in sys.argv[1:]))"
    )
    command, root = [sys.executable, "-c", script, *paths], Path(__file__).parents[3]
    digests = subprocess.check_output(command, cwd=root, env=os.environ | OLDER_PROCESSOR, text=True).split()
    pairs = zip(paths, digests, strict=True)
    return [path.name for path, digest in pairs if compiled(path).header.digest != digest]


def test_functions_and_standard_gates_give_the_same_program_on_an_older_processor(tmp_path):
    (loop := tmp_path / "loop").write_text(
        'OPENQASM 3.0; include "stdgates.inc"; qubit[3] q; for int i in [0:2000] {'
        "U(sin(i*0.001), exp(i*0.001), arctan(i*0.01)+1.01**(i*0.1)) q[1]; cx q[0],q[1]; cx q[2],q[1]; }"
    )
    assert not differing_on_an_older_processor(
        loop,
        in_qasm2(tmp_path / "inverse", "sin({0})+asin({0})"),
        in_qasm2(tmp_path / "dynamic", "cos({})", before="h q[0]; reset q[0];"),
        in_qasm2(tmp_path / "huge", "{}*1e9"),
        in_qpy(tmp_path / "r", [RGate(6 * x, 5 * x) for x in NUMBERS]),
        in_qpy(tmp_path / "hop", [XXPlusYYGate(6 * x, 5 * x) for x in NUMBERS]),
    )


def test_gates_that_must_be_synthesised_give_the_same_program_on_an_older_processor(tmp_path):
    def unitaries(size, *modifiers):
        gates = [random_unitary(size, seed=seed).to_instruction() for seed in range(30)]
        return [AnnotatedOperation(gate, list(modifiers)) for gate in gates] if modifiers else gates

    state = QuantumCircuit(8)
    state.initialize(random_statevector(2**8, seed=0))
    with (tmp_path / "state").open("wb") as file:
        qpy.dump(state, file)
    rounded = [UnitaryGate(gate.to_matrix().round(9), check_input=False) for gate in unitaries(8)]
    assert not differing_on_an_older_processor(
        tmp_path / "state",
        in_qpy(tmp_path / "wide", unitaries(8)),
        in_qpy(tmp_path / "rounded", rounded),
        in_qpy(tmp_path / "controlled", unitaries(4, ControlModifier(1))),
        in_qpy(tmp_path / "root", unitaries(8, PowerModifier(0.3))),
        in_qpy(tmp_path / "power", unitaries(4, PowerModifier(5))),
    )
