"""What Qiskit would compute with the C library or with SciPy gives the same program on another processor.

Two real processors differ in few results. So the other one is also played by a C library that is a last bit
off in nearly all of them, and a SciPy that is too.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import scipy.linalg
from qiskit import QuantumCircuit, qasm2, qpy
from qiskit.circuit import AnnotatedOperation, ControlModifier, Parameter, PowerModifier
from qiskit.circuit import library as gates
from qiskit.quantum_info import Pauli, SparsePauliOp, Statevector, random_statevector
from qiskit.synthesis import MatrixExponential

from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers import sweep
from tests.circuit.programs import QASM2, QASM3, compiled, refusal
from tests.circuit.readers.test_functions import OLDER_PROCESSOR, differing_on_an_older_processor, in_qpy
from tests.versions.marks import needs_new_qiskit

OTHER_LIBRARY = """
#include <complex.h>
#include <dlfcn.h>
#include <math.h>
static double off(double exact) { return exact * 1024 == rint(exact * 1024) ? exact : nextafter(exact, 0); }
#define REAL(name, ...) ((double (*)(__VA_ARGS__))dlsym(dlopen("libm.so.6", RTLD_NOW), #name))
#define ONE(name) double name(double x) { return off(REAL(name, double)(x)); }
#define TWO(name) double name(double x, double y) { return off(REAL(name, double, double)(x, y)); }
ONE(sin) ONE(cos) ONE(tan) ONE(asin) ONE(acos) ONE(atan) ONE(exp) ONE(expm1) ONE(log) TWO(pow) TWO(atan2)
void sincos(double x, double *sine, double *cosine) { *sine = sin(x), *cosine = cos(x); }
double complex cexp(double complex z) { return exp(creal(z)) * CMPLX(cos(cimag(z)), sin(cimag(z))); }
"""
# Both processes must begin with the same numbers, so these are made with products and quotients alone.
VECTOR = np.array([1 + 2j, 3j, -2, 4 - 1j, 2 + 2j, -3 + 1j, 1 - 3j, 1j]) / 8
PHASES = [complex(a, b) / c for a, b, c in [(3, 4, 5), (-5, 12, 13), (8, -15, 17), (-20, -21, 29)]]
TERMS = SparsePauliOp(["XYZ", "ZZI", "IXX"], [0.3, -0.7, 1.1])
STATE = gates.StatePreparation(VECTOR)


def holding(gate, before=lambda circuit: None):
    circuit = QuantumCircuit(gate.num_qubits + 1)
    before(circuit)
    circuit.append(gate, range(gate.num_qubits))
    return circuit


def bound(angle_of, make=gates.RXGate):
    return sweep.bound(holding(make(angle_of(Parameter("x")))), np.array([0.3]))


def looped():
    circuit = QuantumCircuit(2)
    with circuit.for_loop(range(1, 4)) as step:
        circuit.rx((step * Parameter("x").exp()).sin(), 0)
    return sweep.bound(circuit, np.array([0.3]))


def reset_after_use(circuit):
    circuit.h(range(3))
    circuit.reset(range(3))


CASES = {
    "hamiltonian": lambda: holding(gates.HamiltonianGate(SparsePauliOp(["XY", "ZI"], [0.3, 0.8]), 0.9)),
    "wide hamiltonian": lambda: holding(gates.HamiltonianGate(TERMS, 0.9)),
    "exact evolution": lambda: holding(gates.PauliEvolutionGate(TERMS, 0.9, synthesis=MatrixExponential())),
    "root of an evolution": lambda: holding(
        AnnotatedOperation(gates.PauliEvolutionGate(TERMS, 0.9), PowerModifier(0.5))
    ),
    "diagonal": lambda: holding(gates.DiagonalGate(PHASES)),
    "rv": lambda: holding(gates.RVGate(0.3, 0.5, -0.9)),
    "qft": lambda: holding(gates.QFTGate(2)),
    "open control": lambda: holding(gates.CRXGate(0.3, ctrl_state=0)),
    "control": lambda: holding(AnnotatedOperation(gates.RZZGate(0.3), ControlModifier(2))),
    "modifiers in a file": lambda: QASM3 + "pow(0.3) @ rx(0.4) q[0]; ctrl(2) @ ry(0.7) q[0], q[1], q[2];",
    "state": lambda: holding(STATE),
    "state in a block": lambda: holding(holding(STATE).to_gate()),
    "state after a reset": lambda: holding(STATE, reset_after_use),
    "controlled state": lambda: holding(STATE.control(1, annotated=True), lambda circuit: circuit.h(0)),
    "isometry": lambda: holding(gates.Isometry(np.kron(VECTOR, np.eye(2)).T, 0, 0), lambda each: each.h(0)),
    "square isometry": lambda: holding(gates.Isometry(np.diag(PHASES)[::-1], 0, 0), lambda each: each.h(0)),
    "function": lambda: bound(lambda x: x.sin()),
    "power": lambda: bound(lambda x: x**1.7),
    "function as a time": lambda: bound(
        lambda x: x.exp(), lambda t: gates.PauliEvolutionGate(Pauli("XY"), t)
    ),
    "function in a loop": looped,
    "input": lambda: sweep.bound(
        sweep.load(QASM3.encode() + b"input float x; rx(arctan(x)) q[0];"), np.array([0.3])
    ),
    "power in a file": lambda: QASM2 + "gate g(x) a { rx(x^1.7) a; } g(0.3^0.6) q[0]; reset q[0];",
}
FLIP = {
    "type": "plerror",
    "operations": ["x"],
    "rates": [0.1],
    "instructions": [[{"name": "y", "qubits": [0]}]],
}


def digests():
    found = {name: compiled(make()).header.digest for name, make in CASES.items()}
    found["noise"] = compiled(QASM2 + "x q[0];", noise=json.dumps({"errors": [FLIP]})).header.digest
    swept = holding(gates.RXGate(Parameter("x").cos()))
    found["sweep"] = sweep.read_sweep(swept, np.array([[0.3], [0.4]]), CompileOptions())[1].tobytes().hex()
    found["Qiskit's own"] = qasm2.loads(QASM2 + "rx(sin(0.3)) q[0];").data[0].params[0].hex()
    return {name: str(digest) for name, digest in found.items()}


def print_digests_with_another_scipy():
    exact = scipy.linalg.expm
    scipy.linalg.expm = lambda matrix: exact(matrix) * (1 + 2**-52)
    print(json.dumps(digests()))


@pytest.fixture(scope="module")
def differing(tmp_path_factory):
    library = tmp_path_factory.mktemp("library") / "other.so"
    build = ["cc", "-xc", "-", "-shared", "-fPIC", "-fno-builtin", "-o", library, "-ldl", "-lm"]
    subprocess.run(build, input=OTHER_LIBRARY, text=True, check=True)
    script = "import tests.circuit.readers.gates.test_same_bits as t; t.print_digests_with_another_scipy()"
    other = os.environ | OLDER_PROCESSOR | {"LD_PRELOAD": str(library)}
    output = subprocess.check_output([sys.executable, "-c", script], cwd=Path(__file__).parents[4], env=other)
    return {name for name, _ in digests().items() - json.loads(output).items()}


@needs_new_qiskit("counts a loop's variable as a parameter")
def test_the_programs_are_the_same(differing):
    assert differing == {"Qiskit's own"}


def random_states():
    return [gates.StatePreparation(random_statevector(8, seed=seed)) for seed in range(300)]


def test_many_states_on_fresh_qubits_give_the_same_program_on_an_older_processor(tmp_path):
    circuit = QuantumCircuit(900)
    for at, state in enumerate(random_states()):
        circuit.append(state, range(3 * at, 3 * at + 3))
    with (tmp_path / "fresh").open("wb") as file:
        qpy.dump(circuit, file)
    assert not differing_on_an_older_processor(tmp_path / "fresh")


def test_a_file_with_states_on_qubits_that_have_been_used_is_refused(tmp_path):
    assert "Qiskit's choice" in refusal(in_qpy(tmp_path / "used", random_states()))


def test_such_a_gate_is_another_one_in_qiskit_itself_if_the_last_bits_change():
    """So no program that is the same everywhere can be Qiskit's gate everywhere."""
    changes = []
    for seed in range(20):
        vector = random_statevector(32, seed=seed).data
        nudged = vector * (1 + 2**-52 * np.random.default_rng(seed).integers(-1, 2, 32))
        found = [
            Statevector.from_int(31, 32).evolve(gates.StatePreparation(each)) for each in (vector, nudged)
        ]
        changes.append(np.linalg.norm(found[0].data - found[1].data))
    assert max(changes) > 0.1
