"""Five quenches that fill any bond, with exact answers. They need only NumPy.

hubbard   Two spins that hop along a chain, with no repulsion: two U(1) charges.
grid      Fermions on a square grid, whose rows are woven into each other by fermionic swaps: U(1).
hot_spot  Two windows that heat up, cool down and move on, in a chain of small bonds: U(1).
ising     Small steps of a transverse Ising chain: Z2.
strong    Strong gates on a state with no symmetry.

All are free fermions, so the correlations of their Majorana operators give every value, and the Schmidt
values too. A quench goes on until its exact state has TAIL of its weight beyond the bond. To stay there, it
undoes its last steps and takes new ones, again and again. So the cap cuts at each gate, but only a little.
"""

import copy
import itertools
import math
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

KINDS = ("hubbard", "grid", "hot_spot", "ising", "strong")
TAIL = 1e-8
MOST_GROWING_STEPS = 400
SMALL_STEP, TURNING_STEP = 0.05, 0.01  # Beside a growing step.
LAYERS_IN_A_SPOT = 24  # Then the hot spots move.
DEFINITIONS = """OPENQASM 2.0;
include "qelib1.inc";
gate turn(xx,yy,f) a,b { rz(f) a; rxx(xx) a,b; sdg a; sdg b; rxx(yy) a,b; s a; s b; rz(f) a; }
gate fswap a,b { cx a,b; cx b,a; cx a,b; cz a,b; }"""


class Gate(NamedTuple):
    """`turn` on a qubit and the next, or with no angles `fswap`."""

    left: int
    angles: tuple[float, ...] = ()


Step = list[Gate]


def undone(steps: list[Step]) -> Step:
    return [Gate(left, tuple(-each for each in angles)) for left, angles in itertools.chain(*steps)][::-1]


class Quench:
    """`layers` is the least depth of what follows the growth of the bond. With none, it is empty."""

    def __init__(
        self, kind: str, qubits: int, bond: int | None, layers: int, seed: int = 0, tail: float = TAIL
    ) -> None:
        self.kind, self.qubits, self.bond, self.tail = kind, qubits, bond, tail
        self.gates: list[Gate] = []
        self._rng, self._depths = np.random.default_rng(seed), np.zeros(qubits, int)
        self._side = math.isqrt(qubits)
        self._bonds, self._middle = list(range(qubits - 1)), qubits // 2  # Of the part that is heated.
        self._correlations = self._at_the_start()  # <-i c[a] c[b]>. Qubit i has the operators 2i and 2i + 1.
        if bond is None:
            return
        if kind == "hot_spot":
            self._move_spots(layers)
        else:
            self._hold(self._grow(), layers)

    def qasm(self) -> str:
        start = ["h q;"] if self.kind == "strong" else [f"x q[{qubit}];" for qubit in self._ones()]
        calls = (
            f"{'turn({:.15f},{:.15f},{:.15f})'.format(*angles) if angles else 'fswap'} q[{i}],q[{i + 1}];"
            for i, angles in self.gates
        )
        return "\n".join([DEFINITIONS, f"qreg q[{self.qubits}];", *start, *calls, ""])

    def exact_values(self) -> dict[str, float]:
        """Every Z, and ZZ and XX on every bond."""
        values = {f"Z{i}": self._correlations[2 * i, 2 * i + 1] for i in range(self.qubits)}
        for i in range(self.qubits - 1):
            c = self._correlations[2 * i :, 2 * i :]
            values[f"X{i} X{i + 1}"] = c[1, 2]
            values[f"Z{i} Z{i + 1}"] = c[0, 1] * c[2, 3] - c[0, 2] * c[1, 3] + c[0, 3] * c[1, 2]
        return values

    def with_steps(self, steps: Iterable[Step]) -> "Quench":
        """The quench that takes these steps from the same start state."""
        again = copy.copy(self)
        again.gates, again._depths, again._correlations = [], 0 * self._depths, self._at_the_start()
        again._apply([*itertools.chain(*steps)])
        return again

    def modes_after_each(self, steps: Iterable[Step]) -> Iterator[list[np.ndarray]]:
        """Take these steps from the start state, and give the modes across every bond after each."""
        again = self.with_steps([])
        for step in steps:
            again._apply(step)
            yield [again._modes_across(left) for left in range(self.qubits - 1)]

    def _ones(self) -> list[int]:
        qubits = np.arange(self.qubits)
        rules = {"hubbard": (qubits + 3) // 2, "grid": qubits // self._side + qubits % self._side, "ising": 0}
        return np.flatnonzero(rules.get(self.kind, qubits) % 2).tolist()

    def _at_the_start(self) -> np.ndarray:
        above = np.zeros(2 * self.qubits - 1)  # Z on qubit 0, XX on the first bond, Z on qubit 1, ...
        if self.kind == "strong":
            above[1::2] = 1
        else:
            above[::2] = 1
            above[::2][self._ones()] = -1
        return np.diag(above, 1) - np.diag(above, -1)

    def step(self, size: float) -> Step:
        def turns(lefts: Iterable[int], angle: float, yy: float = 1, field: float = 0) -> Iterator[Gate]:
            for left in lefts:
                xx, z = angle * self._rng.uniform(0.85, 1.15), field + angle * self._rng.uniform(-0.2, 0.2)
                yield Gate(left, (size * xx, size * xx * yy, size * z))

        step, side = [], self._side
        for parity in 0, 1:
            lefts = [left for left in self._bonds if left % 2 == parity]
            if self.kind == "hubbard":
                for a in range(2 * parity, self.qubits - 3, 4):
                    step += [Gate(a + 1), *turns([a, a + 2], 0.45), Gate(a + 1)]
            elif self.kind == "grid":
                step += turns([left for left in lefts if (left + 1) % side], 0.08)
                for a in range(parity * side, self.qubits - 2 * side + 1, 2 * side):
                    weave = [Gate(a + side - 1 + k) for n in range(side - 1) for k in range(-n, n + 1, 2)]
                    step += [*weave, *turns(range(a, a + 2 * side, 2), 0.08), *weave[::-1]]
            else:
                shapes = {"hot_spot": (0.7, 1, 0), "ising": (0.5, 0, 0.25), "strong": (0.9, 0.5, 0.2)}
                step += turns(lefts, *shapes[self.kind])
        return step

    def _apply(self, step: Step) -> None:
        for left, angles in step:
            rotation = np.eye(4) if angles else np.roll(np.eye(4), 2, axis=0)
            xx, yy, z = angles or (0, 0, 0)
            for rows, angle in ([0, 1], z), ([1, 2], xx), ([0, 3], -yy), ([0, 1], z):
                cos, sin = math.cos(angle), math.sin(angle)
                rotation[rows] = np.array([[cos, -sin], [sin, cos]]) @ rotation[rows]
            moved = slice(2 * left, 2 * left + 4)
            self._correlations[moved] = rotation @ self._correlations[moved]
            self._correlations[:, moved] = self._correlations[:, moved] @ rotation.T
            self._depths[left : left + 2] = self._depths[left : left + 2].max() + 1
        self.gates += step

    def _grow(self) -> list[Step]:
        steps = []
        for _ in range(MOST_GROWING_STEPS):
            steps.append(self.step(1))
            cuts = []
            for gate in steps[-1]:
                self._apply([gate])
                if abs(gate.left - self._middle) <= 4:
                    cuts.append(self._modes_across(gate.left))
            if self._weight_beyond_the_bond(max(cuts, key=lambda modes: np.sum(modes**0.25))) > self.tail:
                return steps
        raise ValueError(f"{self.kind} does not fill a bond of {self.bond} on {self.qubits} qubits")

    def _modes_across(self, left: int) -> np.ndarray:
        """For each mode on the left of a bond, the weight of its less likely state."""
        block = self._correlations[: 2 * left + 2, : 2 * left + 2]
        weights = (1 - np.linalg.svd(block, compute_uv=False)[::2]) / 2
        return weights[weights > 1e-13]

    def _weight_beyond_the_bond(self, modes: np.ndarray) -> float:
        kept = np.ones(1)
        for weight in modes:
            kept = np.sort(np.concatenate([kept * (1 - weight), kept * weight]))[-self.bond :]
        return 1 - kept.sum()

    def _turn_back(self, steps: list[Step]) -> None:
        """Weak steps stand between a gate and its inverse, which would else be fused into nothing."""
        self._apply(self.step(TURNING_STEP) + undone(steps) + undone([self.step(TURNING_STEP)]))

    def _hold(self, steps: list[Step], layers: int) -> None:
        depth = self._depths[self._middle] + layers
        size, count = (SMALL_STEP, 4) if self.kind == "ising" else (1, 1 if self.kind == "grid" else 2)
        if self.kind == "ising":
            steps = []  # Its growing steps are large, and stay.
        while self._depths[self._middle] < depth:
            self._turn_back(steps[-count:])
            steps[-count:] = [self.step(size) for _ in range(count)]
            self._apply([*itertools.chain(*steps[-count:])])

    def _move_spots(self, layers: int) -> None:
        self._apply([gate for _ in range(2) for gate in self.step(1)])
        width, half = 2 * self.bond.bit_length() + 12, self.qubits // 2
        if half <= width:
            raise ValueError(f"two hot spots at bond {self.bond} need over {2 * width + 1} qubits")
        for _ in range(math.ceil(layers / LAYERS_IN_A_SPOT)):
            firsts = [start + int(self._rng.integers(half - width)) for start in (0, half)]
            self._bonds = [first + k for first in firsts for k in range(width - 1)]
            self._middle = firsts[0] + width // 2
            self._hold(steps := self._grow(), LAYERS_IN_A_SPOT)
            self._turn_back(steps)
