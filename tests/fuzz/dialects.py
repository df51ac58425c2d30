"""Random files in the dialects of other tools, against the definitions that those tools publish."""

import io
from random import Random

import numpy as np
import stim
from qiskit.quantum_info import Operator, Statevector, random_unitary
from scipy.linalg import expm

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from tests.circuit.programs import compiled_bytes

ONE, X, Y, Z = np.eye(2), np.array([[0, 1], [1, 0]]), np.array([[0, -1j], [1j, 0]]), np.diag([1, -1])
XX, YY, ZZ = (np.kron(each, each) for each in (X, Y, Z))
SWAP = np.eye(4)[[0, 2, 1, 3]]


def turned(angle, about):
    return expm(-0.5j * angle * about)


def axis(phi):
    return np.cos(phi) * X + np.sin(phi) * Y


def phases(*angles):
    return np.diag(np.exp(1j * np.array(angles)))


# The first qubit is the most significant.
BRAKET = {
    "iswap": lambda: SWAP @ np.diag([1, 1j, 1j, 1]),
    "pswap": lambda a: SWAP @ phases(0, a, a, 0),
    "xy": lambda a: turned(-a / 2, XX + YY),
    "cphaseshift00": lambda a: phases(a, 0, 0, 0),
    "cphaseshift01": lambda a: phases(0, a, 0, 0),
    "cphaseshift10": lambda a: phases(0, 0, a, 0),
    "ecr": lambda: (np.kron(X, ONE) - np.kron(Y, X)) / np.sqrt(2),
    "gpi": axis,
    "gpi2": lambda a: turned(np.pi / 2, axis(a)),
    "prx": lambda a, b: turned(a, axis(b)),
    "ms": lambda a, b, c: turned(c, np.kron(axis(a), axis(b))),
}
QUANTINUUM = {
    "U1q": BRAKET["prx"],
    "Rz": lambda a: turned(a, Z),
    "ZZ": lambda: turned(np.pi / 2, ZZ),
    "RZZ": lambda a: turned(a, ZZ),
    "Rxxyyzz": lambda a, b, c: turned(1, a * XX + b * YY + c * ZZ),
    "cs": lambda: phases(0, 0, 0, np.pi / 2),
}


def result_of(lines, **wanted):
    program = Program(io.BytesIO(compiled_bytes("\n".join(lines) + "\n")))
    return run_reference(program, Truncation(16, cutoff=1e-26), Request(**wanted))[0]


def random_call(random, gates):
    """Its text, its matrix and its qubits. The angles are fractions, as integers must not round them."""
    name, matrix_of = random.choice(list(gates.items()))
    angles = [random.randint(-30, 30) for _ in range(matrix_of.__code__.co_argcount)]
    matrix = matrix_of(*(each / 7 for each in angles))
    qubits = random.sample(range(4), len(matrix) // 2)
    written = ",".join(f"{each}/7" + ".0" * (gates is BRAKET) for each in angles)
    return f"{name}{f'({written})' if angles else ''} {operands(qubits)};", matrix, qubits


def operands(qubits):
    return ",".join(f"q[{qubit}]" for qubit in qubits)


def compared(lines, state):
    result = result_of(
        lines, amplitudes=tuple(f"{number:04b}"[::-1] for number in range(16)), shots=1, seed=0
    )
    np.testing.assert_allclose(result.amplitudes, np.asarray(state), rtol=0, atol=1e-10)
    return result


def braket(seed: int) -> str:
    random, state = Random(seed), Statevector.from_int(0, 16)
    lines = ["OPENQASM 3.0;", "gate global_phase(p0) {", "}", "qubit[4] q;"]  # That gate is Qiskit's.
    for _ in range(random.randint(1, 25)):
        line, matrix, qubits = random_call(random, BRAKET)
        if (kind := random.random()) < 0.04:
            matrix = random_unitary(len(matrix), seed=random.randrange(2**32)).data
            rows = str(matrix.tolist()).replace("j", "im").replace("(", "").replace(")", "")
            line = f"#pragma braket unitary({rows}) {operands(qubits)}"
        elif kind < 0.08:
            line, matrix = f"inv @ {line}", matrix.conj().T
        elif kind < 0.12:
            line, matrix = f"{line} global_phase(0.3) ;", np.exp(0.3j) * matrix
        lines += [line, *["#pragma braket result probability q[0]"] * (random.random() < 0.1)]
        state = state.evolve(Operator(matrix), qubits[::-1])
    compared(lines, state)
    return "compared"


def quantinuum(seed: int) -> str:
    random, state = Random(seed), Statevector.from_int(0, 16)
    sizes, values = {name: random.randint(1, 4) for name in "abc"}, dict.fromkeys("abc", 0)
    lines = ["OPENQASM 2.0;", 'include "hqslib1.inc";', "qreg q[4];"]
    lines += [f"creg {name}[{size}];" for name, size in sizes.items()]
    classical_share = random.choice([0, 0.5])

    def formula(depth):
        if not depth:
            return random.choice("abc")
        operator = random.choice(["+", "-", "*", "&", "|", "^", "<<"])
        right = random.choice(["1", formula(depth - 1)]) if operator != "<<" else "1"
        return f"({formula(depth - 1)} {operator} {right})"

    for _ in range(random.randint(1, 15)):
        line, matrix, qubits = random_call(random, QUANTINUUM)
        if random.random() < classical_share:
            name = random.choice("abc")
            text = random.choice([formula(random.randrange(3)), str(random.randrange(2 ** sizes[name]))])
            values[name] = eval(text, {}, values) % 2 ** sizes[name]
            condition = f"{name}{random.choice(['==', '!=', '<=', '>='])}{random.randrange(2 ** sizes[name])}"
            line = f"{name} = {text};\nif({condition}) {line}"
            matrix = matrix if eval(condition, {}, values) else np.eye(len(matrix))
        lines.append(line)
        state = state.evolve(Operator(matrix), qubits[::-1])
    bits = " ".join(f"{values[name]:0{sizes[name]}b}" for name in "cba")
    assert compared(lines, state).outcomes == {bits: 1}
    return "compared"


def subroutines(seed: int) -> str:
    """Stim exports its measurements as subroutines. Each outcome must be one that Stim finds possible."""
    random, circuit = Random(seed), stim.Circuit("M 3")
    for _ in range(random.randint(1, 25)):
        name = random.choice(["H", "S", "X", "CX", "ISWAP", "M", "MX", "MY"])
        circuit.append(name, random.sample(range(3), 1 + stim.gate_data(name).is_two_qubit_gate))
    outcomes = iter(result_of([circuit.to_qasm(open_qasm_version=3)], shots=1, seed=seed).classical_bits[0])
    simulator = stim.TableauSimulator()
    projections = {"M": simulator.postselect_z, "MX": simulator.postselect_x, "MY": simulator.postselect_y}
    for instruction in circuit:
        if instruction.name not in projections:
            simulator.do(instruction)
            continue
        for target in instruction.targets_copy():
            projections[instruction.name](target.value, desired_value=bool(next(outcomes)))
    assert next(outcomes, None) is None
    return "compared"


DIALECTS = braket, quantinuum, subroutines
