"""The families that are held out. No rule has been fitted to them, and they were scored once.

They are of the four kinds in hard_families.py, and of the ordinary kinds in families.py.
"""

import math

import numpy as np
from scipy.stats import unitary_group

from benchmarks.calibration.families import (
    Family,
    Random,
    Steps,
    bricks,
    doubling,
    eagle,
    evolve,
    grid,
    neel,
    on_each,
    random_bricks,
    random_filling,
    trotter,
    turn,
)
from benchmarks.calibration.hard_families import cat, chain, filled, hop


def three_weak_links(n: int, rng: Random) -> Steps:
    links = {bond: hop(rng.uniform(0.3, 0.5)) for bond in (n // 3, n // 2, 2 * n // 3)}
    step = chain(n, hop(0.65), links)
    return evolve(filled(range(n // 3 + 1)), 64, lambda: step)


def flickering_link(n: int, rng: Random) -> Steps:
    """Its strength is drawn anew at every step."""
    hops = hop(0.12)
    return evolve(filled(range(n // 2 + 1)), 240, lambda: chain(n, hops, {n // 2: hop(rng.uniform(0, 0.12))}))


def cloud_on_a_barrier(n: int, rng: Random) -> Steps:
    barrier = on_each(range(n // 2, n // 2 + 2), turn(Z=rng.uniform(0.4, 0.8)))
    step = chain(n, hop(0.45)) + barrier
    return evolve(filled(range(n // 2 - 30, n // 2 - 4)), 72, lambda: step)


def interacting_junction(n: int, rng: Random) -> Steps:
    """Only the left half interacts."""
    left = dict.fromkeys(range(n // 2 - 1), hop(0.4, ZZ=rng.uniform(0.3, 0.6)))
    step = chain(n, hop(0.4), left | {n // 2 - 1: hop(0.22)})
    return evolve(filled(range(0, n // 2, 2)), 32, lambda: step)


def full_or_dilute(n: int, rng: Random) -> Steps:
    ones = {qubit for qubit in range(n) if qubit % 5 != 1}
    start = cat(n, filled(range(n)), ones, share=rng.uniform(0.3, 0.7))
    return trotter(start, 16, bricks(n), hop(rng.uniform(0.35, 0.45)))


def ghz_in_an_xy_chain(n: int, rng: Random) -> Steps:
    fields = [((qubit,), turn(Z=rng.uniform(0.2, 0.6))) for qubit in range(n)]
    return trotter(cat(n, [], range(n), share=0.35), 16, bricks(n), turn(XX=0.5, YY=-0.1), fields)


def cat_of_random_fillings(n: int, rng: Random) -> Steps:
    ones = {0, *np.flatnonzero(rng.random(n) < 0.35).tolist()}
    start = cat(n, on_each(np.flatnonzero(rng.random(n) < 0.1).tolist(), np.eye(2)[::-1]), ones)
    return trotter(start, 24, bricks(n), hop(0.2))


def wide_kitaev_chain(n: int, rng: Random) -> Steps:
    fields = [((qubit,), turn(Z=rng.uniform(0.3, 0.9))) for qubit in range(n)]
    return trotter(random_filling(n, rng), 20, bricks(n), turn(XX=0.5, YY=0.25), fields)


def long_kicked_xxz(n: int, rng: Random) -> Steps:
    kicks = on_each(range(n), turn(Y=rng.uniform(0.1, 0.25)))
    return trotter(neel(n), 40, bricks(n), hop(0.3, ZZ=rng.uniform(0.5, 0.8)), kicks)


def first_root_iswaps(n: int, rng: Random) -> Steps:
    def draw() -> np.ndarray:
        return hop(math.pi / 4) @ np.kron(*unitary_group.rvs(2, size=2, random_state=rng))

    return random_bricks(n, [], 6, draw)


def first_strong_xxz_steps(n: int, rng: Random) -> Steps:
    tilts = [((qubit,), turn(Y=rng.uniform(0, 0.6))) for qubit in range(n)]
    return trotter(neel(n) + tilts, 6, bricks(n), hop(rng.uniform(0.8, 1.4), ZZ=rng.uniform(0.3, 1.0)))


def first_critical_kicks(n: int, rng: Random) -> Steps:
    angle = rng.uniform(1.0, 1.5)
    return trotter([], 10, bricks(n), turn(XX=angle), on_each(range(n), turn(Z=angle)))


def alternating_fields(n: int, rng: Random) -> Steps:
    fields = [((qubit,), turn(X=rng.uniform(0.35, 0.45), Z=0.3 * (-1) ** qubit)) for qubit in range(n)]
    return trotter([], 32, bricks(n), turn(ZZ=0.5), fields)


def fine_dimerised_xxz(n: int, rng: Random) -> Steps:
    weak = dict.fromkeys(range(1, n, 2), hop(0.04 * rng.uniform(0.5, 0.8), ZZ=0.02))
    step = chain(n, hop(0.04, ZZ=0.03), weak)
    return evolve(neel(n), 160, lambda: step)


def xxz_ladder(n: int, rng: Random) -> Steps:
    return trotter(random_filling(n, rng), 16, grid(n, 2), hop(rng.uniform(0.15, 0.25), ZZ=0.1))


def chiral_hopping(n: int, rng: Random) -> Steps:
    twist = rng.uniform(0.1, 0.3)
    fields = [((qubit,), turn(Z=rng.normal(0, 0.2))) for qubit in range(n)]
    return trotter(filled(range(0, n, 3)), 24, bricks(n), hop(0.3, XY=twist, YX=-twist), fields)


HELD_OUT = {
    "three_weak_links": Family(three_weak_links, 180, "fermions", doubling(8, 256), seeds=2),
    "flickering_link": Family(flickering_link, 110, "fermions", doubling(8, 128), seeds=2),
    "cloud_on_a_barrier": Family(cloud_on_a_barrier, 160, "fermions", doubling(8, 256), seeds=2),
    "interacting_junction": Family(interacting_junction, 20, "vector", doubling(8, 256)),
    **{
        build.__name__: Family(build, 1500, "fermions", doubling(8, 128), seeds=1, points=4)
        for build in (full_or_dilute, ghz_in_an_xy_chain, cat_of_random_fillings, wide_kitaev_chain)
    },
    "long_kicked_xxz": Family(long_kicked_xxz, 20, "vector", doubling(8, 256)),
    "first_root_iswaps": Family(first_root_iswaps, 18, "vector", doubling(4, 256), seeds=4, points=6),
    "first_strong_xxz_steps": Family(first_strong_xxz_steps, 18, "vector", doubling(4, 256), 4, 6),
    "first_critical_kicks": Family(first_critical_kicks, 40, "fermions", doubling(4, 256), 4, 10),
    "alternating_fields": Family(alternating_fields, 20, "vector", doubling(8, 256)),
    "fine_dimerised_xxz": Family(fine_dimerised_xxz, 20, "vector", doubling(8, 256)),
    "xxz_ladder": Family(xxz_ladder, 20, "vector", doubling(8, 256)),
    "chiral_hopping": Family(chiral_hopping, 100, "fermions", doubling(8, 256), seeds=2),
    "eagle": Family(eagle, 127, "published", doubling(16, 512), seeds=1, points=1),
}
