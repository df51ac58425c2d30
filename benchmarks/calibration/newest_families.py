"""The families on which the error estimates are scored. No factor of that rule was fitted to them.

They are everyday physics, on chains and on lattices, and some have a raised cutoff. Those of `FIFTH_TEST`
showed that a first rule was wider than it had to be. Those of `SIXTH_TEST` were first run after the present
rule had been fixed.
"""

import math

import numpy as np

from benchmarks.calibration.families import (
    Family,
    Gate,
    Random,
    Steps,
    alike,
    bricks,
    doubling,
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
from benchmarks.calibration.hard_families import chain, filled


def confined_ising(n: int, rng: Random) -> Steps:
    """A flipped domain, whose walls the longitudinal field holds together."""
    fields = on_each(range(n), turn(X=rng.uniform(0.2, 0.28), Z=0.06))
    return trotter(filled(range(n // 3, 2 * n // 3)), 64, bricks(n), turn(ZZ=0.3), fields)


def time_crystal(n: int, rng: Random) -> Steps:
    kicks = [((qubit,), turn(Z=rng.uniform(-3, 3)) @ turn(X=0.86 * math.pi)) for qubit in range(n)]
    couplings = [(edge, turn(ZZ=rng.uniform(0.8, 2.3))) for edge in bricks(n)]
    return repeat(random_filling(n, rng), 32, kicks + couplings)


def spin_glass_anneal(n: int, rng: Random) -> Steps:
    couplings = {edge: rng.normal(0, 0.4) for edge in grid(n, 3)}
    steps = [
        [(edge, turn(ZZ=done * size)) for edge, size in couplings.items()]
        + on_each(range(n), turn(X=-0.5 * (1 - done)))
        for done in np.linspace(0.05, 0.95, 16)
    ]
    return [on_each(range(n), turn(Y=math.pi / 2)) + steps[0], *steps[1:]]


def two_species(n: int, rng: Random) -> Steps:
    """Particles hop along the two legs of a ladder, and repel each other across its rungs."""
    hops = [((qubit, qubit + 2), hop(0.25)) for first in range(4) for qubit in range(first, n - 2, 4)]
    repulsion = turn(ZZ=rng.uniform(0.3, 0.6))
    start = filled(qubit for qubit in range(n) if qubit % 4 in (0, 3))
    return repeat(start, 12, hops + [((left, left + 1), repulsion) for left in range(0, n, 2)])


def twisted_heisenberg(n: int, rng: Random) -> Steps:
    twist = rng.uniform(0.08, 0.16)
    helix = [((qubit,), turn(Z=1.9 * qubit) @ turn(Y=1.1)) for qubit in range(n)]
    return trotter(helix, 40, bricks(n), hop(0.2, ZZ=0.2, XZ=twist, ZX=-twist))


def fine_driven_xxz(n: int, rng: Random) -> Steps:
    frequency = rng.uniform(0.04, 0.08)
    steps = [chain(n, hop(0.03, ZZ=0.04 * math.cos(frequency * at))) for at in range(160)]
    return [filled(qubit for qubit in range(n) if qubit % 4 < 2) + steps[0], *steps[1:]]


def random_ising_gates(n: int, rng: Random) -> Steps:
    return random_bricks(n, [], 16, lambda: random_turn(rng, 0.55, "ZZ XI IY"))


def kicked_ring(n: int, rng: Random) -> Steps:
    kicks = on_each(range(n), turn(Y=rng.uniform(0.45, 0.65), Z=0.3))
    return trotter([], 16, [*bricks(n), (0, n - 1)], turn(ZZ=0.7), kicks)


def critical_ramp(n: int, rng: Random) -> Steps:
    couplings = chain(n, turn(XX=0.25))
    fields = np.linspace(rng.uniform(0.7, 0.9), 0, 64)
    return [couplings + on_each(range(n), turn(Z=field)) for field in fields]


def bloch_oscillations(n: int, rng: Random) -> Steps:
    slope = rng.uniform(0.15, 0.25)
    return trotter(neel(n), 32, bricks(n), hop(0.25), [((at,), turn(Z=slope * at)) for at in range(n)])


def colliding_clouds(n: int, rng: Random) -> Steps:
    curvature = rng.uniform(4e-4, 8e-4)
    trap = [((qubit,), turn(Z=curvature * (qubit - n / 2) ** 2)) for qubit in range(n)]
    clouds = filled(qubit for qubit in range(n) if 4 < abs(qubit - n / 2) < 14)
    return trotter(clouds, 32, bricks(n), hop(0.35), trap)


def swapped_dimers(n: int, rng: Random) -> Steps:
    dimers = [((left, left + 1), turn(XY=-math.pi / 2)) for left in range(0, n, 2)]
    weak = dict.fromkeys(range(0, n, 2), hop(rng.uniform(0.1, 0.2)))
    return repeat(neel(n) + dimers, 24, chain(n, hop(0.35), weak))


def kicked_xy_chain(n: int, rng: Random) -> Steps:
    kicks = [((qubit,), turn(X=rng.uniform(0.2, 0.5), Z=0.4 * (qubit % 3))) for qubit in range(n)]
    return trotter([], 16, bricks(n), turn(XX=0.7, YY=0.25), kicks)


def easy_axis_quench(n: int, rng: Random) -> Steps:
    return trotter(neel(n), 48, bricks(n), hop(0.12, ZZ=rng.uniform(0.2, 0.3)))


def frustrated_ising(n: int, rng: Random) -> Steps:
    far = turn(ZZ=rng.uniform(0.1, 0.2))
    others = [((qubit, qubit + 2), far) for qubit in range(n - 2)] + on_each(range(n), turn(X=0.35))
    return trotter(on_each(range(n), turn(X=math.pi / 2)), 24, bricks(n), turn(ZZ=-0.35), others)


def melting_stripes(n: int, rng: Random) -> Steps:
    stripes = filled(qubit for qubit in range(n) if qubit // 3 % 2)
    return trotter(stripes, 12, grid(n, 3), hop(0.16, ZZ=rng.uniform(0.05, 0.2)))


def alternating_compass(n: int, rng: Random) -> Steps:
    step = chain(n, turn(XX=0.6), dict.fromkeys(range(1, n, 2), turn(YY=0.5)))
    field = rng.uniform(0.15, 0.25)
    return repeat(random_filling(n, rng), 20, step + on_each(range(n), turn(X=field, Y=field, Z=field)))


def random_exchange(n: int, rng: Random) -> Steps:
    return random_bricks(n, neel(n), 16, lambda: hop(angle := rng.uniform(0, 0.8), ZZ=angle))


def charge_pump(n: int, rng: Random) -> Steps:
    def step(phase: float) -> list[Gate]:
        odd = dict.fromkeys(range(1, n, 2), hop(0.25 - 0.15 * math.sin(phase)))
        fields = [((qubit,), turn(Z=0.3 * math.cos(phase) * (-1) ** qubit)) for qubit in range(n)]
        return chain(n, hop(0.25 + 0.15 * math.sin(phase)), odd) + fields

    first, *others = map(step, np.linspace(0, rng.uniform(4, 7), 20))
    return [neel(n) + first, *others]


def random_transverse_fields(n: int, rng: Random) -> Steps:
    fields = [((qubit,), turn(Z=rng.uniform(0.1, 0.5))) for qubit in range(n)]
    return trotter(random_filling(n, rng), 32, bricks(n), turn(XX=0.3), fields)


_CAPS = doubling(8, 128)
FIFTH_TEST = {
    **alike(18, "vector", _CAPS, confined_ising, time_crystal, spin_glass_anneal, seeds=2, points=4),
    **alike(18, "vector", _CAPS, two_species, twisted_heisenberg, fine_driven_xxz, seeds=2, points=4),
    **alike(18, "vector", _CAPS, random_ising_gates, kicked_ring, seeds=2, points=4),
    **alike(64, "fermions", _CAPS, critical_ramp, bloch_oscillations, colliding_clouds, seeds=2, points=4),
    "swapped_dimers": Family(swapped_dimers, 300, "fermions", _CAPS, seeds=1, points=4),
    "confined_ising_cutoff": Family(confined_ising, 18, "vector", _CAPS, 2, 4, cutoff=1e-8),
    "kicked_ring_cutoff": Family(kicked_ring, 18, "vector", _CAPS, 2, 4, cutoff=1e-5),
    "colliding_clouds_cutoff": Family(colliding_clouds, 64, "fermions", _CAPS, 2, 4, cutoff=1e-7),
}
SIXTH_TEST = {
    **alike(18, "vector", _CAPS, kicked_xy_chain, easy_axis_quench, frustrated_ising, seeds=2, points=4),
    **alike(18, "vector", _CAPS, melting_stripes, alternating_compass, random_exchange, seeds=2, points=4),
    **alike(48, "fermions", _CAPS, charge_pump, random_transverse_fields, seeds=2, points=4),
    "easy_axis_quench_cutoff": Family(easy_axis_quench, 18, "vector", _CAPS, 2, 4, cutoff=1e-8),
}
NEWEST = FIFTH_TEST | SIXTH_TEST
