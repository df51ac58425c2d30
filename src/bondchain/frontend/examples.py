"""Circuits to try bondchain on, as OpenQASM 2: what `bondchain example` writes.

The same name, size and seed always give the same file. benchmarks/workloads.py builds on these, so the
measured figures and the fault tests depend on the order in which the random numbers are drawn.
"""

import math
from collections.abc import Iterator
from random import Random
from typing import Literal

from bondchain.errors import BadInput

ExampleName = Literal["ising", "lab", "hotspot"]
PlacedGate = tuple[str, int]  # The name that `definitions` gives it, and the left one of its two qubits.
POOL = 64  # The number of distinct gates of each kind.
END_OF_LAYER = ""  # Marks the places where a barrier could go.


def statements(name: ExampleName, qubits: int, layers: int, seed: int) -> Iterator[str]:
    """The lines of the circuit's file."""
    rng = Random(seed)
    yield 'OPENQASM 2.0;\ninclude "qelib1.inc";'
    if name == "ising":
        yield f"qreg q[{qubits}];"
        yield from (line for line in ising(qubits, layers, rng) if line != END_OF_LAYER)
    else:
        yield from definitions(rng)
        yield f"qreg q[{qubits}];"
        gates = lab if name == "lab" else hotspot
        yield from (f"{gate} q[{left}],q[{left + 1}];" for gate, left in gates(qubits, layers, rng))


def ising(qubits: int, layers: int, rng: Random) -> Iterator[str]:
    """The kicked Ising chain in a tilted field, from all zeros."""
    coupling, kick, tilt = rng.uniform(0.7, 0.9), rng.uniform(0.5, 0.7), rng.uniform(0.2, 0.4)
    for layer in range(layers):
        if layer % 2 == 0:
            yield from (f"rx({kick!r}) q[{qubit}];\nrz({tilt!r}) q[{qubit}];" for qubit in range(qubits))
        for left in range(layer % 2, qubits - 1, 2):
            yield f"rzz({coupling!r}) q[{left}],q[{left + 1}];"
        yield END_OF_LAYER


def definitions(rng: Random) -> Iterator[str]:
    """Define three pools of random gates: s<k> scrambles, i<k> undoes s<k>, and w<k> is very weak."""

    def pauli_pair(basis: str, angle: float) -> str:
        turn = "h a; h b; " if basis == "x" else ""
        return f"{turn}cx a,b; rz({angle:.17f}) b; cx a,b; {turn}"

    for k in range(POOL):
        local = {wire: [rng.uniform(0, 2 * math.pi) for _ in range(3)] for wire in "ab"}
        xx, zz = rng.uniform(1.1, 1.5), rng.uniform(1.1, 1.5)
        weak = (-1) ** (k // 2) * rng.uniform(1e-8, 1e-7)
        do = "".join(f"u3({theta!r},{phi!r},{lam!r}) {wire}; " for wire, (theta, phi, lam) in local.items())
        undo = "".join(
            f"u3({-theta!r},{-lam!r},{-phi!r}) {wire}; " for wire, (theta, phi, lam) in local.items()
        )
        yield f"gate s{k} a,b {{ {do}{pauli_pair('x', xx)}{pauli_pair('z', zz)}}}"
        yield f"gate i{k} a,b {{ {pauli_pair('z', -zz)}{pauli_pair('x', -xx)}{undo}}}"
        yield f"gate w{k} a,b {{ {pauli_pair('xz'[k % 2], weak)}}}"


def lab(qubits: int, layers: int, rng: Random) -> Iterator[PlacedGate]:
    """Scrambling brickwork. Each layer doubles the largest bond, until every bond is at the cap."""
    for layer in range(layers):
        for left in range(layer % 2, qubits - 1, 2):
            yield f"s{rng.randrange(POOL)}", left


def hotspot(qubits: int, layers: int, rng: Random) -> Iterator[PlacedGate]:
    """Bonds of 32 and 64. Four times, a region of 4% of the chain jumps to 128 and 256, stays, and cools.

    All other gates are very weak. With a cutoff of 1e-10 they hold the bonds still, but each must be applied.
    """
    if layers < 30 or qubits < 5:
        raise BadInput("hotspot needs at least 30 layers and 5 qubits.")
    warm_up, episodes = 6, 4
    yield from lab(qubits, warm_up, rng)
    width, length = max(4, qubits // 25), (layers - warm_up) // episodes // 2 * 2
    strong: dict[tuple[int, int], str] = {}  # By layer and left qubit.
    for start in range(warm_up, warm_up + episodes * length, length):
        first = rng.randrange(qubits - width)
        for left in range(first, first + width):
            k = rng.randrange(POOL)
            strong[start + left % 2, left] = f"s{k}"
            strong[start + length - 2 - left % 2, left] = f"i{k}"  # Undone in reverse order.
    for layer in range(warm_up, layers):
        for left in range(layer % 2, qubits - 1, 2):
            yield strong.get((layer, left)) or f"w{rng.randrange(POOL)}", left
