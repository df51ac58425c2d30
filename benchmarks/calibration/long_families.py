"""Circuits on which a climb is long: ramps in small steps, lattices, wide Hubbard chains and routed circuits.

Each comes with a cap that leaves an error of about 1e-4 to 1e-3. costs.py holds a climb against that run.
"""

import math
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from benchmarks.calibration.families import Edge, Gate, Random, bricks, grid, hop, neel, on_each, turn
from benchmarks.calibration.hard_families import filled
from benchmarks.calibration.traps import FERMIONIC_SWAP


class Case(NamedTuple):
    qubits: int
    gates: list[Gate]
    cap: int
    oracle: str = "fermions"


def _on(edges: Iterable[Edge], matrix: np.ndarray) -> list[Gate]:
    return [(edge, matrix) for edge in edges]


def _fields(angles: Iterable[float]) -> list[Gate]:
    return [((qubit,), turn(Z=angle)) for qubit, angle in enumerate(angles)]


def _far_hops(n: int, matrices: dict[Edge, np.ndarray]) -> list[Gate]:
    """Each pair of modes is brought together by fermionic swaps, which are then undone."""
    gates: list[Gate] = []
    for (left, right), matrix in matrices.items():
        swaps = [((at, at + 1), FERMIONIC_SWAP) for at in range(left, right - 1)]
        gates += [*swaps, ((right - 1, right), matrix), *swaps[::-1]]
    return gates


def mass_ramp(rng: Random) -> Case:
    """The hopping is switched on slowly, and a staggered mass then drifts through zero."""
    n, count, angle, mass = 64, 185, rng.uniform(0.11, 0.13), rng.uniform(0.35, 0.45)
    gates = neel(n)
    for step in range(count):
        share, drift = min((step + 0.5) / 60, 1), max(step - 60, 0) / 45
        gates += _on(bricks(n), hop(angle * math.sin(share * math.pi / 2) ** 2))
        gates += _fields(mass * (1 - drift) * (-1) ** qubit for qubit in range(n))
    return Case(n, gates, 128)


def ising_ramp(rng: Random) -> Case:
    """Through the critical point, and on for a while."""
    n, count, dt = 48, 215, rng.uniform(0.09, 0.11)
    gates: list[Gate] = []
    for step in range(count):
        share = min((step + 0.5) / 40, 1) * 0.7
        gates += _on(bricks(n), turn(XX=2 * dt * share)) + _fields([2 * dt * (1 - share)] * n)
    return Case(n, gates, 96)


def small_steps(rng: Random) -> Case:
    n, dt = 32, rng.uniform(0.028, 0.032)
    return Case(n, neel(n) + _on(bricks(n), hop(2 * dt)) * 86, 320)


def flux_lattice(rng: Random) -> Case:
    width, n, angle, flux = 4, 28, rng.uniform(0.14, 0.16), rng.uniform(0.5, 1.5)
    hops = {}
    for left, right in grid(n, width):
        phase = flux * (left % width) * (right - left > 1)
        cosine, sine = angle * math.cos(phase), angle * math.sin(phase)
        hops[left, right] = hop(cosine, XY=sine, YX=-sine)
    start = filled(qubit for qubit in range(n) if (qubit + qubit // width) % 2)
    return Case(n, start + _far_hops(n, hops) * 7, 384)


def free_hubbard(rng: Random) -> Case:
    """Two kinds of fermion take turns along the chain."""
    n, leg = 48, hop(rng.uniform(0.19, 0.21))
    step: list[Gate] = []
    for at in [*range(0, n - 3, 4), *range(2, n - 3, 4)]:
        swap = (at + 1, at + 2), FERMIONIC_SWAP
        step += [swap, ((at, at + 1), leg), ((at + 2, at + 3), leg), swap]
    return Case(n, filled(qubit for qubit in range(n) if qubit % 4 in (0, 3)) + step * 14, 640)


def ring_anneal(rng: Random) -> Case:
    n, count, dt = 20, 100, rng.uniform(0.18, 0.22)
    gates = on_each(range(n), turn(Y=math.pi / 2))
    for step in range(count):
        share = (step + 0.5) / count
        gates += on_each(range(n), turn(X=-2 * dt * (1 - share)))
        gates += [
            (edge, turn(ZZ=2 * dt * share * (1 + edge[0] % 3 / 4))) for edge in [*bricks(n), (0, n - 1)]
        ]
    return Case(n, gates, 48, "vector")


def routed_grid(rng: Random) -> Case:
    n, dt = 20, rng.uniform(0.09, 0.11)
    step = _on(grid(n, 4), turn(ZZ=2 * dt)) + on_each(range(n), turn(X=4 * dt))
    return Case(n, step * 13, 192, "vector")


def disordered(rng: Random) -> Case:
    n = 40
    step = _on(bricks(n), hop(0.25)) + _fields(rng.uniform(-0.6, 0.6, n))
    return Case(n, neel(n) + step * 42, 320)


def kicked(rng: Random) -> Case:
    n = 32
    step = _on(bricks(n), turn(XX=rng.uniform(0.5, 0.6))) + _fields([rng.uniform(0.5, 0.6)] * n)
    return Case(n, step * 21, 320)


def xxz_ramp(rng: Random) -> Case:
    n, count, dt = 20, 76, rng.uniform(0.11, 0.13)
    gates = neel(n)
    for step in range(count):
        gates += _on(bricks(n), hop(dt * min((step + 0.5) / 30, 1), ZZ=1.2 * dt))
    return Case(n, gates, 256, "vector")


# These had no part in the choice of the rules.


def pump(rng: Random) -> Case:
    """A Thouless pump, driven too fast."""
    n, count, dt = 64, 300, rng.uniform(0.11, 0.13)
    gates = neel(n)
    for step in range(count):
        phase = 2 * math.pi * step / 80
        gates += [(edge, hop(dt * (1 + (-1) ** edge[0] * math.sin(phase)) / 2)) for edge in bricks(n)]
        gates += _fields(2 * dt * math.cos(phase) * (-1) ** qubit for qubit in range(n))
    return Case(n, gates, 128)


def triangular(rng: Random) -> Case:
    width, n, matrix = 3, 30, hop(rng.uniform(0.14, 0.16))
    edges = grid(n, width) + [(at, at + width + 1) for at in range(n - width - 1) if (at + 1) % width]
    return Case(n, neel(n) + _far_hops(n, dict.fromkeys(edges, matrix)) * 8, 384)


def hubbard(rng: Random) -> Case:
    n, leg, contact = 24, hop(0.2), turn(ZZ=rng.uniform(0.3, 0.5))
    step = _on(((at, at + 1) for at in range(0, n, 2)), contact)
    for at in [*range(0, n - 3, 4), *range(2, n - 3, 4)]:
        swap = (at + 1, at + 2), FERMIONIC_SWAP
        step += [swap, ((at, at + 1), leg), ((at + 2, at + 3), leg), swap]
    return Case(n, filled(qubit for qubit in range(n) if qubit % 4 in (0, 3)) + step * 17, 1024, "vector")


def heisenberg_ladder(rng: Random) -> Case:
    n, angle = 22, rng.uniform(0.09, 0.11)
    start = filled(qubit for qubit in range(n) if qubit % 4 in (0, 3))
    return Case(n, start + _on(grid(n, 2), hop(angle, ZZ=angle)) * 22, 448, "vector")


def kitaev(rng: Random) -> Case:
    """Pairs are made up to three sites apart."""
    n, dt = 32, rng.uniform(0.09, 0.11)
    pairs = {(at, at + far): turn(XX=2 * dt / far**2) for far in (1, 2, 3) for at in range(n - far)}
    return Case(n, (_far_hops(n, pairs) + _fields([3 * dt] * n)) * 33, 96)


def domain_wall(rng: Random) -> Case:
    n = 120
    return Case(n, filled(range(n // 2)) + _on(bricks(n), hop(rng.uniform(0.1, 0.12), ZI=0.01)) * 300, 80)


def graph_anneal(rng: Random) -> Case:
    n, count, dt = 20, 40, 0.3
    edges = [*bricks(n), *((at, at + int(rng.integers(2, 6))) for at in range(0, n - 5, 2))]
    couplings, gates = rng.choice([-1, 1], len(edges)), on_each(range(n), turn(Y=math.pi / 2))
    for step in range(count):
        share = (step + 0.5) / count
        gates += on_each(range(n), turn(X=-2 * dt * (1 - share)))
        gates += [(edge, turn(ZZ=2 * dt * share * own)) for edge, own in zip(edges, couplings, strict=True)]
    return Case(n, gates, 40, "vector")


def _by_name(*draws: Callable[[Random], Case]) -> dict[str, Callable[[Random], Case]]:
    return {draw.__name__: draw for draw in draws}


TUNING = _by_name(mass_ramp, ising_ramp, small_steps, flux_lattice, free_hubbard)
TUNING |= _by_name(ring_anneal, routed_grid, disordered, kicked, xxz_ramp)
HELD_OUT = _by_name(pump, triangular, hubbard, heisenberg_ladder, kitaev, domain_wall, graph_anneal)
