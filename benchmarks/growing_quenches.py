"""Quenches whose entanglement grows to the end, of each symmetry, with every Z, ZZ and XX known exactly.

Five are the free fermions of quenches.py. Four interact, and so have only as many qubits as a state vector.
"""

from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import numpy as np

from benchmarks.quenches import Gate, Quench

SPOT_WIDTH, SPOT_CONTRAST = (
    14,
    5,
)  # Further from the middle than this, the hot spot's gates are so much weaker.


class Circuit(NamedTuple):
    qubits: int
    qasm: str
    exact_values: Callable[[], dict[str, float]]

    @property
    def names(self) -> list[str]:
        pairs = (f"{letter}{left} {letter}{left + 1}" for left in range(self.qubits - 1) for letter in "XZ")
        return [*(f"Z{qubit}" for qubit in range(self.qubits)), *pairs]


def free(kind: str, qubits: int, step_count: int, seed: int) -> Circuit:
    def weakened(gate: Gate) -> Gate:
        heat = np.exp(-(((gate.left - qubits / 2) / SPOT_WIDTH) ** 4))
        return Gate(gate.left, tuple(np.multiply(gate.angles, heat + (1 - heat) / SPOT_CONTRAST)))

    quench = Quench(kind, qubits, None, 0, seed)
    steps = [quench.step(1) for _ in range(step_count)]
    quench = quench.with_steps([list(map(weakened, each)) for each in steps] if kind == "hot_spot" else steps)
    return Circuit(qubits, quench.qasm(), quench.exact_values)


def interacting(step: Callable[..., Iterator[str]], start_bits: str, step_count: int, seed: int) -> Circuit:
    """Each coupling and field is drawn within 15% of its usual value, and stays the same in all steps."""
    rng = np.random.default_rng(seed)
    lines = ['OPENQASM 2.0;\ninclude "qelib1.inc";', f"qreg q[{len(start_bits)}];"]
    lines += ["gate hop(t) a,b { rxx(t) a,b; sdg a; sdg b; rxx(t) a,b; s a; s b; }"]
    lines += [f"x q[{qubit}];" for qubit, bit in enumerate(start_bits) if bit == "1"]
    lines += [*step(len(start_bits), lambda angle: angle * rng.uniform(0.85, 1.15))] * step_count
    qasm = "\n".join([*lines, ""])
    return Circuit(len(start_bits), qasm, partial(_by_state_vector, qasm))


def _bricks(qubits: int) -> list[str]:
    return [f"q[{left}],q[{left + 1}];" for parity in (0, 1) for left in range(parity, qubits - 1, 2)]


def _xxz(qubits: int, near: Callable[[float], float]) -> Iterator[str]:
    yield from (f"hop({near(0.3)}) {pair} rzz({near(0.18)}) {pair}" for pair in _bricks(qubits))


def _ising(
    coupling: float, across: float, along: float, qubits: int, near: Callable[[float], float]
) -> Iterator[str]:
    yield from (f"rx({near(across)}) q[{qubit}]; rz({near(along)}) q[{qubit}];" for qubit in range(qubits))
    yield from (f"rzz({near(coupling)}) {pair}" for pair in _bricks(qubits))


def _square(qubits: int, near: Callable[[float], float], width: int = 4) -> Iterator[str]:
    edges = [(at, at + 1) for at in range(qubits) if (at + 1) % width]
    edges += [(at, at + width) for at in range(qubits - width)]
    yield from (f"rz({near(0.6)}) q[{qubit}];" for qubit in range(qubits))
    yield from (f"rxx({near(0.3)}) q[{one}],q[{other}];" for one, other in edges)


def _by_state_vector(qasm: str) -> dict[str, float]:
    from qiskit import QuantumCircuit
    from qiskit.quantum_info import Pauli
    from qiskit_aer import AerSimulator

    circuit = QuantumCircuit.from_qasm_str(qasm).decompose("hop")
    strings = [("Z", [qubit]) for qubit in range(circuit.num_qubits)]
    strings += [(two, [left, left + 1]) for left in range(circuit.num_qubits - 1) for two in ("XX", "ZZ")]
    for letters, qubits in strings:
        name = " ".join(f"{letter}{qubit}" for letter, qubit in zip(letters, qubits, strict=True))
        circuit.save_expectation_value(Pauli(letters), qubits, label=name)
    return dict(AerSimulator(method="statevector", max_parallel_threads=1).run(circuit).result().data())


class Family(NamedTuple):
    symmetry: str
    make: Callable[[int, int], Circuit]  # From a number of steps and a seed.
    step_count: int  # After so many, the cap leaves an error of about 1e-3,
    cap: int
    threshold: float  # and so does this.


_kicked, _tilted = partial(_ising, 1.0, 1.3, 0.7), partial(_ising, 0.6, 0.84, 0.54)
FAMILIES = {
    "strong": Family("none", partial(free, "strong", 32), 20, 1000, 8e-9),
    "ising": Family("Z2", partial(free, "ising", 40), 31, 1000, 3e-9),
    "grid": Family("U(1)", partial(free, "grid", 36), 9, 1000, 6e-9),
    "hubbard": Family("U(1) x U(1)", partial(free, "hubbard", 64), 8, 3000, 2e-10),
    "hot_spot": Family("U(1)", partial(free, "hot_spot", 120), 11, 2000, 3e-10),
    "tilted": Family("none", partial(interacting, _tilted, "0011" * 6), 31, 1000, 2e-7),
    "kicked": Family("none", partial(interacting, _kicked, "0" * 24), 20, 1000, 1e-7),
    "square": Family("Z2", partial(interacting, _square, "0" * 24), 15, 1000, 2e-9),
    "xxz": Family("U(1)", partial(interacting, _xxz, "01" * 12), 24, 1000, 4e-8),
}
