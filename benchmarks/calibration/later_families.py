"""The families of the fourth test, on which the present rule was tuned too, and those that are held out.

Both sets have the four kinds of hard_families.py, and the ordinary kinds of families.py.
"""

import math

import numpy as np
from scipy.stats import unitary_group

from benchmarks.calibration.families import (
    Family,
    Random,
    Steps,
    alike,
    bricks,
    doubling,
    eagle,
    evolve,
    grid,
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
from benchmarks.calibration.hard_families import CX, cat, chain, filled

# The families of the fourth test.


def three_weak_links(n: int, rng: Random) -> Steps:
    links = {bond: hop(rng.uniform(0.3, 0.5)) for bond in (n // 3, n // 2, 2 * n // 3)}
    step = chain(n, hop(0.65), links)
    return repeat(filled(range(n // 3 + 1)), 64, step)


def flickering_link(n: int, rng: Random) -> Steps:
    """Its strength is drawn anew at every step."""
    hops = hop(0.12)
    return evolve(filled(range(n // 2 + 1)), 240, lambda: chain(n, hops, {n // 2: hop(rng.uniform(0, 0.12))}))


def cloud_on_a_barrier(n: int, rng: Random) -> Steps:
    barrier = on_each(range(n // 2, n // 2 + 2), turn(Z=rng.uniform(0.4, 0.8)))
    step = chain(n, hop(0.45)) + barrier
    return repeat(filled(range(n // 2 - 30, n // 2 - 4)), 72, step)


def interacting_junction(n: int, rng: Random) -> Steps:
    """Only the left half interacts."""
    left = dict.fromkeys(range(n // 2 - 1), hop(0.4, ZZ=rng.uniform(0.3, 0.6)))
    step = chain(n, hop(0.4), left | {n // 2 - 1: hop(0.22)})
    return repeat(filled(range(0, n // 2, 2)), 32, step)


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
    return repeat(neel(n), 160, step)


def xxz_ladder(n: int, rng: Random) -> Steps:
    return trotter(random_filling(n, rng), 16, grid(n, 2), hop(rng.uniform(0.15, 0.25), ZZ=0.1))


def chiral_hopping(n: int, rng: Random) -> Steps:
    twist = rng.uniform(0.1, 0.3)
    fields = [((qubit,), turn(Z=rng.normal(0, 0.2))) for qubit in range(n)]
    return trotter(filled(range(0, n, 3)), 24, bricks(n), hop(0.3, XY=twist, YX=-twist), fields)


# The families that are held out. No rule has been fitted to them, and they were scored once.


def link_between_unlike_leads(n: int, rng: Random) -> Steps:
    slow = dict.fromkeys(range(n // 2, n), hop(0.45))
    step = chain(n, hop(0.7), slow | {n // 2 - 1: hop(rng.uniform(0.25, 0.4))})
    return repeat(filled(range(n // 2)), 56, step)


def moving_impurity(n: int, rng: Random) -> Steps:
    hops, kick = chain(n, hop(0.3)), turn(Z=rng.uniform(0.4, 0.7))
    steps = [[*hops, ((n // 2 + at // 12,), kick)] for at in range(96)]
    return [filled(range(n // 2 - 3)) + steps[0], *steps[1:]]


def deep_resonant_level(n: int, rng: Random) -> Steps:
    weak = dict.fromkeys([n // 2 - 1, n // 2], hop(rng.uniform(0.007, 0.01)))
    step = chain(n, hop(0.012), weak)
    return repeat(filled(range(n // 2)), 2000, step)


def xxz_with_a_weak_bond(n: int, rng: Random) -> Steps:
    step = chain(n, hop(0.3, ZZ=0.15), {n // 2 - 1: hop(rng.uniform(0.12, 0.2), ZZ=0.08)})
    return repeat(filled(range(n // 2 - 2)) + filled(range(n // 2 + 2, n, 4)), 40, step)


def cat_in_fine_steps(n: int, rng: Random) -> Steps:
    start = cat(n, [], {qubit for qubit in range(n) if qubit % 4 < 2}, share=rng.uniform(0.3, 0.7))
    return trotter(start, 80, bricks(n), hop(0.06))


def cat_under_dimerised_hops(n: int, rng: Random) -> Steps:
    step = chain(n, hop(0.45), dict.fromkeys(range(1, n, 2), hop(rng.uniform(0.2, 0.3))))
    return repeat(cat(n, [], range(0, n, 2), share=0.7), 16, step)


def ghz_in_a_transverse_field(n: int, rng: Random) -> Steps:
    field = on_each(range(n), turn(Z=rng.uniform(0.3, 0.45)))
    return trotter(
        cat(n, on_each(range(0, n, 4), np.eye(2)[::-1]), range(n)), 20, bricks(n), turn(XX=0.55), field
    )


def wide_quasiperiodic_chain(n: int, rng: Random) -> Steps:
    fields = [((qubit,), turn(Z=0.3 * math.cos(2.4 * qubit))) for qubit in range(n)]
    return trotter(random_filling(n, rng), 20, bricks(n), hop(0.35), fields)


def long_tilted_heisenberg(n: int, rng: Random) -> Steps:
    tilts = [((qubit,), turn(X=rng.uniform(0, math.pi))) for qubit in range(n)]
    return trotter(tilts, 40, bricks(n), hop(angle := rng.uniform(0.2, 0.3), ZZ=angle))


def first_cx_layers(n: int, rng: Random) -> Steps:
    return random_bricks(n, [], 8, lambda: CX @ turn(YI=rng.uniform(0, 1.5), IZ=rng.uniform(0, 3), IY=0.4))


def first_strong_matchgates(n: int, rng: Random) -> Steps:
    return random_bricks(n, [], 6, lambda: random_turn(rng, 0.8))


def first_kicks_near_duality(n: int, rng: Random) -> Steps:
    kicks = on_each(range(n), turn(X=rng.uniform(1.35, 1.55)) @ turn(Z=0.5))
    return trotter(on_each(range(n), turn(Y=0.8)), 8, bricks(n), turn(ZZ=rng.uniform(1.35, 1.55)), kicks)


def fine_tilted_xxz(n: int, rng: Random) -> Steps:
    slope = [((qubit,), turn(Z=0.004 * qubit)) for qubit in range(n)]
    return trotter(neel(n), 160, bricks(n), hop(0.035, ZZ=rng.uniform(0.01, 0.04)), slope)


def xy_in_a_transverse_field(n: int, rng: Random) -> Steps:
    field = on_each(range(n), turn(X=rng.uniform(0.15, 0.35)))
    return trotter(random_filling(n, rng), 24, bricks(n), turn(XX=0.3, YY=0.2), field)


def kicked_ladder(n: int, rng: Random) -> Steps:
    kicks = on_each(range(n), turn(X=rng.uniform(0.35, 0.55), Z=0.15))
    return trotter([], 16, grid(n, 2), turn(ZZ=0.5), kicks)


FOURTH_TEST = {
    "three_weak_links": Family(three_weak_links, 180, "fermions", doubling(8, 256), seeds=2),
    "flickering_link": Family(flickering_link, 110, "fermions", doubling(8, 128), seeds=2),
    "cloud_on_a_barrier": Family(cloud_on_a_barrier, 160, "fermions", doubling(8, 256), seeds=2),
    "interacting_junction": Family(interacting_junction, 20, "vector", doubling(8, 256)),
    **alike(1500, "fermions", doubling(8, 128), full_or_dilute, ghz_in_an_xy_chain, seeds=1, points=4),
    **alike(1500, "fermions", doubling(8, 128), cat_of_random_fillings, wide_kitaev_chain, seeds=1, points=4),
    "long_kicked_xxz": Family(long_kicked_xxz, 20, "vector", doubling(8, 256)),
    "first_root_iswaps": Family(first_root_iswaps, 18, "vector", doubling(4, 256), seeds=4, points=6),
    "first_strong_xxz_steps": Family(first_strong_xxz_steps, 18, "vector", doubling(4, 256), 4, 6),
    "first_critical_kicks": Family(first_critical_kicks, 40, "fermions", doubling(4, 256), 4, 10),
    "alternating_fields": Family(alternating_fields, 20, "vector", doubling(8, 256)),
    "fine_dimerised_xxz": Family(fine_dimerised_xxz, 20, "vector", doubling(8, 256)),
    "xxz_ladder": Family(xxz_ladder, 20, "vector", doubling(8, 256)),
    "chiral_hopping": Family(chiral_hopping, 100, "fermions", doubling(8, 256), seeds=2),
}
HELD_OUT = {
    "link_between_unlike_leads": Family(link_between_unlike_leads, 160, "fermions", doubling(8, 256), 2),
    "moving_impurity": Family(moving_impurity, 100, "fermions", doubling(8, 256), seeds=2),
    "deep_resonant_level": Family(deep_resonant_level, 90, "fermions", doubling(8, 64), seeds=2),
    "xxz_with_a_weak_bond": Family(xxz_with_a_weak_bond, 20, "vector", doubling(8, 256)),
    "cat_in_fine_steps": Family(cat_in_fine_steps, 1500, "fermions", doubling(8, 64), seeds=1, points=4),
    **alike(1500, "fermions", doubling(8, 128), cat_under_dimerised_hops, seeds=1, points=4),
    **alike(1500, "fermions", doubling(8, 128), ghz_in_a_transverse_field, seeds=1, points=4),
    **alike(1500, "fermions", doubling(8, 128), wide_quasiperiodic_chain, seeds=1, points=4),
    "long_tilted_heisenberg": Family(long_tilted_heisenberg, 20, "vector", doubling(8, 256)),
    "first_cx_layers": Family(first_cx_layers, 18, "vector", doubling(4, 256), seeds=4),
    "first_strong_matchgates": Family(first_strong_matchgates, 40, "fermions", doubling(4, 256), 4, 6),
    "first_kicks_near_duality": Family(first_kicks_near_duality, 18, "vector", doubling(4, 256), seeds=4),
    **alike(20, "vector", doubling(8, 256), fine_tilted_xxz, xy_in_a_transverse_field, kicked_ladder),
    "eagle": Family(eagle, 127, "published", doubling(16, 512), seeds=1, points=1),
}
