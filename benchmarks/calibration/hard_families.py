"""Families in which two bond caps can be wrong in the same way.

There are four kinds: transport through a weak link or an impurity, where the error is made far from the
value; cat states, where one branch can be lost; runs whose truncation error passes 1; and the first layers
at the cap.
"""

import math
from collections.abc import Container, Iterable

import numpy as np
from scipy.stats import unitary_group

from benchmarks.calibration.families import (
    PAULIS,
    Family,
    Gate,
    Random,
    Steps,
    bricks,
    doubling,
    evolve,
    hop,
    neel,
    on_each,
    random_bricks,
    random_filling,
    random_turn,
    repeat,
    trotter,
    turn,
)

CX = np.eye(4)[[0, 1, 3, 2]]


def filled(qubits: Iterable[int]) -> list[Gate]:
    return on_each(qubits, PAULIS["X"])


def chain(n: int, matrix: np.ndarray, except_on: dict[int, np.ndarray] | None = None) -> list[Gate]:
    """One step of a brickwork, with other matrices on some bonds."""
    return [((a, b), (except_on or {}).get(a, matrix)) for a, b in bricks(n)]


def cat(n: int, first: list[Gate], ones: Container[int], share: float = 0.5) -> list[Gate]:
    """Two branches. One, with this share of the weight, flips `ones`, 0 among them. Both then do `first`."""
    ladder = [((qubit, qubit + 1), CX) for qubit in range(n - 1)]
    undone = [((qubit - 1, qubit), CX) for qubit in range(n - 1, 0, -1) if qubit not in ones]
    return [((0,), turn(Y=2 * math.asin(math.sqrt(share)))), *ladder, *undone, *first]


# For tuning.


def weak_link(n: int, rng: Random, angle: float = 0.9, count: int = 64) -> Steps:
    step = chain(n, hop(angle), {n // 2 - 1: hop(angle * rng.uniform(0.25, 0.6))})
    return repeat(filled(range(n // 2)), count, step)


def fine_weak_link(n: int, rng: Random) -> Steps:
    return weak_link(n, rng, angle=0.08, count=400)


def impurity(n: int, rng: Random) -> Steps:
    step = [*chain(n, hop(0.5)), ((n // 2,), turn(Z=rng.uniform(0.5, 1.5)))]
    return repeat(filled(range(n // 2)), 64, step)


def source_of_pairs(n: int, rng: Random) -> Steps:
    """One bond makes pairs of fermions, which fly apart through an empty chain."""
    step = chain(n, hop(0.7), {n // 3: turn(XX=0.7, YY=rng.uniform(0.0, 0.4))})
    return repeat([], 64, step)


def interacting_weak_link(n: int, rng: Random) -> Steps:
    step = chain(n, hop(0.5, ZZ=rng.uniform(0.1, 0.4)), {n // 2 - 1: hop(0.2)})
    return repeat(filled(range(n // 2)), 32, step)


def hot_spot(n: int, rng: Random) -> Steps:
    """Strong random gates in the middle, and weak ones around them, so that errors hardly travel."""

    def draw(bond: int) -> np.ndarray:
        return random_turn(rng, 0.3 if abs(bond - n // 2) < 8 else 0.04)

    return evolve([], 32, lambda: [(edge, draw(edge[0])) for edge in bricks(n)])


def vacuum_or_neel(n: int, rng: Random) -> Steps:
    return trotter(cat(n, [], range(0, n, 2)), 16, bricks(n), hop(rng.uniform(0.25, 0.35)))


def uneven_ising_cat(n: int, rng: Random) -> Steps:
    start = cat(n, [], range(0, n, 3), share=rng.uniform(0.15, 0.85))
    return trotter(start, 16, bricks(n), turn(XX=0.45, YY=0.15), on_each(range(n), turn(Z=0.4)))


def long_hopping(n: int, rng: Random) -> Steps:
    return trotter(random_filling(n, rng), 40, bricks(n), hop(rng.uniform(0.3, 0.5)))


def localised(n: int, rng: Random, count: int = 400) -> Steps:
    fields = [((qubit,), turn(Z=rng.uniform(-1.5, 1.5))) for qubit in range(n)]
    return trotter(neel(n), count, bricks(n), hop(0.3), fields)


def self_dual_ising(n: int, rng: Random) -> Steps:
    kicks = on_each(range(n), turn(X=math.pi / 2) @ turn(Z=rng.uniform(0.3, 0.9)))
    step = chain(n, turn(ZZ=math.pi / 2)) + kicks
    return repeat(on_each(range(n), turn(Y=rng.uniform(0.3, 0.9))), 8, step)


def first_haar_layers(n: int, rng: Random) -> Steps:
    layers = (range(layer % 2, n - 1, 2) for layer in range(8))
    return [[((a, a + 1), unitary_group.rvs(4, random_state=rng)) for a in layer] for layer in layers]


def first_strong_hops(n: int, rng: Random) -> Steps:
    return trotter(random_filling(n, rng), 8, bricks(n), hop(rng.uniform(0.6, 1.3)))


def first_kicks(n: int, rng: Random) -> Steps:
    kicks = on_each(range(n), turn(X=rng.uniform(0.7, 1.3), Z=0.4))
    return trotter([], 10, bricks(n), turn(ZZ=rng.uniform(0.8, 1.4)), kicks)


def dying_branch(n: int, rng: Random) -> Steps:
    """The entangled branch has so little weight that every bond soon discards it."""
    start = cat(n, [], range(0, n, 2), share=rng.uniform(0.02, 0.15))
    return trotter(start, 24, bricks(n), hop(rng.uniform(0.3, 0.6)))


def half_filled_junction(n: int, rng: Random) -> Steps:
    step = chain(n, hop(0.2), {n // 2: hop(rng.uniform(0.05, 0.15))})
    return repeat(filled(range(0, n // 2, 6)), 200, step)


def finest_impurity(n: int, rng: Random) -> Steps:
    step = [*chain(n, hop(0.025)), ((n // 2,), turn(Z=rng.uniform(0.02, 0.06)))]
    return repeat(filled(range(n // 2)), 1200, step)


def kitaev_junction(n: int, rng: Random) -> Steps:
    step = chain(n, turn(XX=0.25, YY=0.2), {n // 2: hop(rng.uniform(0.08, 0.15))})
    return repeat(filled(range(n // 2 + 1)), 96, step + on_each(range(n), turn(Z=0.6)))


def deep_weak_matchgates(n: int, rng: Random) -> Steps:
    """Thousands of cuts that are unrelated to each other."""
    gates = [random_turn(rng, 0.035) for _ in range(1000)]
    return random_bricks(n, [], 2000, lambda: gates[rng.integers(len(gates))])


# The families of the third test. The present rule was tuned on these too.


def quantum_dot(n: int, rng: Random) -> Steps:
    """A few sites between two weak links, with a half-filled lead on one side."""
    weak = hop(rng.uniform(0.25, 0.45))
    step = chain(n, hop(0.75), {n // 2 - 2: weak, n // 2 + 1: weak})
    return repeat(filled(range(n // 2 - 1)) + filled(range(n // 2 + 2, n, 8)), 72, step)


def driven_impurity(n: int, rng: Random) -> Steps:
    hops, height, pace = chain(n, hop(0.25)), rng.uniform(0.4, 0.8), rng.uniform(0.1, 0.4)
    steps = [[*hops, ((2 * n // 5,), turn(Z=height * math.cos(pace * at)))] for at in range(160)]
    return [filled(range(2 * n // 5)) + steps[0], *steps[1:]]


def ising_defect(n: int, rng: Random) -> Steps:
    """A weak bond in a transverse Ising chain, between a hot half and a cold one."""
    step = chain(n, turn(XX=0.35), {n // 2: turn(XX=rng.uniform(0.1, 0.2))}) + on_each(range(n), turn(Z=1.1))
    return repeat(filled(range(n // 2 + 1)), 96, step)


def deep_weak_link(n: int, rng: Random) -> Steps:
    step = chain(n, hop(0.015), {n // 2: hop(rng.uniform(0.005, 0.01))})
    return repeat(filled(range(n // 2 + 1)), 2000, step)


def interacting_impurity(n: int, rng: Random) -> Steps:
    step = [*chain(n, hop(0.35, ZZ=-0.2)), ((n // 2,), turn(Z=rng.uniform(0.4, 0.9)))]
    return repeat(filled(range(n // 2)), 40, step)


def cat_of_two_fillings(n: int, rng: Random) -> Steps:
    """Both branches are half full, so their one-qubit values soon look alike."""
    ones = {qubit for qubit in range(n) if qubit % 4 in (0, 3)}
    return trotter(cat(n, neel(n), ones), 12, bricks(n), hop(rng.uniform(0.35, 0.45)))


def ghz_under_matchgates(n: int, rng: Random) -> Steps:
    return random_bricks(n, cat(n, [], range(n)), 16, lambda: random_turn(rng, 0.22))


def rare_branch(n: int, rng: Random) -> Steps:
    """The branch that truncation spares has little weight at first, and takes over."""
    start = cat(n, [], range(0, n, 3), share=rng.uniform(0.9, 0.97))
    return trotter(start, 32, bricks(n), hop(0.17), [((qubit,), turn(Z=0.1)) for qubit in range(0, n, 2)])


def wide_givens(n: int, rng: Random) -> Steps:
    def draw() -> np.ndarray:
        angle = rng.normal(0, 0.5)
        return turn(XY=angle, YX=-angle)

    return random_bricks(n, neel(n), 24, draw)


def long_xyz(n: int, rng: Random) -> Steps:
    fields = [((qubit,), turn(X=rng.uniform(0.1, 0.4), Z=rng.uniform(-0.3, 0.3))) for qubit in range(n)]
    return trotter(neel(n), 64, bricks(n), turn(XX=0.2, YY=0.1, ZZ=0.45), fields)


def first_dual_unitaries(n: int, rng: Random) -> Steps:
    def draw() -> np.ndarray:
        tilts = random_turn(rng, 0.4, "XI YI IX IY")
        return hop(math.pi / 2, ZZ=rng.uniform(0.2, 1.0)) @ tilts

    return [[((a, a + 1), draw()) for a in range(layer % 2, n - 1, 2)] for layer in range(10)]


def first_cz_layers(n: int, rng: Random) -> Steps:
    def step() -> list[Gate]:
        tilts = [((qubit,), turn(X=rng.normal(0, 0.8), Y=rng.normal(0, 0.8))) for qubit in range(n)]
        return tilts + chain(n, np.diag([1, 1, 1, -1]))

    return evolve([], 10, step)


def first_xy_steps(n: int, rng: Random) -> Steps:
    matrix = turn(XX=rng.uniform(0.9, 1.4), YY=rng.uniform(0.2, 0.6))
    return trotter(random_filling(n, rng), 8, bricks(n), matrix, on_each(range(n), turn(Z=0.7)))


TUNING = {
    "weak_link": Family(weak_link, 200, "fermions", doubling(8, 256)),
    "fine_weak_link": Family(fine_weak_link, 120, "fermions", doubling(8, 128), seeds=2),
    "impurity": Family(impurity, 140, "fermions", doubling(8, 256), seeds=2),
    "source_of_pairs": Family(source_of_pairs, 160, "fermions", doubling(8, 128), seeds=2),
    "interacting_weak_link": Family(interacting_weak_link, 20, "vector", doubling(4, 128)),
    "hot_spot": Family(hot_spot, 80, "fermions", doubling(8, 128), seeds=2),
    "vacuum_or_neel": Family(vacuum_or_neel, 1500, "fermions", doubling(8, 128), seeds=1, points=4),
    "uneven_ising_cat": Family(uneven_ising_cat, 500, "fermions", doubling(8, 64), seeds=2, points=4),
    "long_hopping": Family(long_hopping, 150, "fermions", doubling(8, 128), seeds=2),
    "localised": Family(localised, 60, "fermions", doubling(8, 64), seeds=2),
    "self_dual_ising": Family(self_dual_ising, 16, "vector", doubling(4, 128), seeds=6),
    "first_haar_layers": Family(first_haar_layers, 16, "vector", doubling(4, 128), seeds=4),
    "first_strong_hops": Family(first_strong_hops, 40, "fermions", doubling(4, 256), seeds=4),
    "first_kicks": Family(first_kicks, 16, "vector", doubling(4, 128), seeds=4, points=10),
    "dying_branch": Family(dying_branch, 200, "fermions", doubling(8, 128)),
    "half_filled_junction": Family(half_filled_junction, 100, "fermions", doubling(8, 128), seeds=2),
    "finest_impurity": Family(finest_impurity, 70, "fermions", doubling(8, 64), seeds=2),
    "kitaev_junction": Family(kitaev_junction, 70, "fermions", doubling(8, 128), seeds=2),
    "deep_weak_matchgates": Family(deep_weak_matchgates, 40, "fermions", doubling(8, 64), seeds=2),
}
THIRD_TEST = {
    "quantum_dot": Family(quantum_dot, 220, "fermions", doubling(8, 256), seeds=2),
    "driven_impurity": Family(driven_impurity, 160, "fermions", doubling(8, 128), seeds=2),
    "ising_defect": Family(ising_defect, 140, "fermions", doubling(8, 128), seeds=2),
    "deep_weak_link": Family(deep_weak_link, 100, "fermions", doubling(8, 64), seeds=2),
    "interacting_impurity": Family(interacting_impurity, 20, "vector", doubling(4, 128)),
    "cat_of_two_fillings": Family(cat_of_two_fillings, 1500, "fermions", doubling(8, 128), seeds=1, points=4),
    "ghz_under_matchgates": Family(
        ghz_under_matchgates, 1500, "fermions", doubling(8, 64), seeds=1, points=4
    ),
    "rare_branch": Family(rare_branch, 1500, "fermions", doubling(8, 128), seeds=1, points=4),
    "wide_givens": Family(wide_givens, 1500, "fermions", doubling(8, 128), seeds=1, points=4),
    "long_xyz": Family(long_xyz, 20, "vector", doubling(8, 256)),
    "first_dual_unitaries": Family(first_dual_unitaries, 18, "vector", doubling(4, 256), seeds=4, points=10),
    "first_cz_layers": Family(first_cz_layers, 18, "vector", doubling(4, 256), seeds=4, points=10),
    "first_xy_steps": Family(first_xy_steps, 48, "fermions", doubling(4, 256), seeds=4),
}
