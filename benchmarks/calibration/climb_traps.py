"""Circuits that are built to fool a climb in the threshold. climbs.py runs them.

Each makes a loss that all rungs share, and most hide it beside one that shrinks. In most, all gates join
neighbours and iSWAPs carry the qubits, so no better order can undo a trap. A few are plain physics.
"""

import math
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import partial
from itertools import product

import numpy as np
from scipy.stats import unitary_group

from benchmarks.calibration.families import Gate, Random, bricks, hop, on_each, turn
from benchmarks.calibration.hard_families import CX, chain, filled
from benchmarks.calibration.traps import FERMIONIC_SWAP, Trap, spread_evenly
from bondchain.readout.request import PauliString

ISWAP = hop(math.pi / 2)
Sum = list[PauliString]  # Each term has the coefficient 1.


def _trap(n: int, gates: list[Gate], sums: list[Sum] | None = None, has_far_pair: bool = False) -> Trap:
    oracle, pairs = "vector" if n <= 20 else "fermions", [(0, n - 1)] * has_far_pair
    return Trap(n, gates, (8, 16), oracle, pairs, sums=sums or [])


def _undone(gates: list[Gate]) -> list[Gate]:
    return [(qubits, matrix.conj().T) for qubits, matrix in reversed(gates)]


def _carried(n: int, swap: np.ndarray = ISWAP) -> list[Gate]:
    """They take the first qubit next to the last."""
    return [((left, left + 1), swap) for left in range(n - 2)]


def _inside(n: int, layer_count: int, draw: Callable[[], np.ndarray]) -> list[Gate]:
    """A brickwork on all qubits but the two ends."""
    return [((left + 1, right + 1), draw()) for left, right in bricks(n - 2) * layer_count]


def _scrambled(rng: Random, n: int, layer_count: int) -> list[Gate]:
    return _inside(n, layer_count, partial(unitary_group.rvs, 4, random_state=rng))


def _weak_pair(rng: Random, n: int, angle: float, is_disguised: bool) -> list[Gate]:
    """Of the last two qubits. A disguise is two strong turns that nearly cancel, and cannot be fused."""
    if not is_disguised:
        return [((n - 2, n - 1), turn(XX=angle))]
    strong, between = rng.uniform(0.5, 1.2), [((n - 3, n - 2), turn(XX=0.7))]
    first, second = (((n - 2, n - 1), turn(XX=each)) for each in (strong, angle - strong))
    return [first, *between, second, *_undone(between)]


def _nested_bell_pairs(count: int, n: int, first_angle: float = math.pi / 2) -> list[Gate]:
    """Each is made in the middle, and carried outwards. The first ends up outermost."""
    middle, gates = n // 2 - 1, []
    for left in range(count):
        gates += [((middle, middle + 1), turn(XX=math.pi / 2 if left else first_angle))]
        gates += [((at, at + 1), ISWAP) for to in reversed(range(left, middle)) for at in (to, n - 2 - to)]
    return gates


def buried_pair(rng: Random, is_disguised: bool = False) -> Trap:
    """A weak pair lies around a scrambled block, so its states come far down the list."""
    n = int(rng.choice([12, 14, 16]))
    pair = _weak_pair(rng, n, spread_evenly(rng, 1e-4, 0.05), is_disguised)
    gates = _carried(n) + pair + _undone(_carried(n)) + _scrambled(rng, n, int(rng.integers(2, 7)))
    return _trap(n, gates + _carried(n) * int(rng.integers(2)), has_far_pair=True)


def deep_pair(rng: Random, is_disguised: bool = False) -> Trap:
    """The block is free fermions, too many to be held exactly. The pair is then brought together."""

    def draw() -> np.ndarray:
        return turn(XX=rng.uniform(0.7, 1.3), YY=rng.uniform(0.2, 0.6), ZI=rng.uniform(0.3, 1))

    n = int(rng.choice([22, 26, 30]))
    pair, swaps = (
        _weak_pair(rng, n, spread_evenly(rng, 3e-4, 0.03), is_disguised),
        _carried(n, FERMIONIC_SWAP),
    )
    return _trap(n, pair + swaps[::-1] + _inside(n, int(rng.integers(4, 9)), draw) + swaps)


def wide_pair(rng: Random, is_disguised: bool = False) -> Trap:
    """The block's heaviest cuts are 10 to 100 times its own errors, and mask the pair."""
    pair = _weak_pair(rng, 20, spread_evenly(rng, 1e-3, 0.03), is_disguised)
    return _trap(
        20, pair + _carried(20)[::-1] + _scrambled(rng, 20, int(rng.integers(4, 7))), has_far_pair=True
    )


def flat_pair(rng: Random) -> Trap:
    """The block is Bell pairs, and so has up to 128 equal weights."""
    count = int(rng.integers(5, 9))
    gates = _nested_bell_pairs(count, 2 * count, spread_evenly(rng, 1e-4, 0.05))
    return _trap(2 * count, gates, has_far_pair=True)


def frozen_link(rng: Random) -> Trap:
    """One bond has thousands of tiny turns, and no new state is ever heavy enough to stay."""
    n, count = int(rng.choice([4, 6, 8])), int(spread_evenly(rng, 300, 3000))
    link = {n // 2 - 1: hop(spread_evenly(rng, 1e-3, 0.1) / count)}
    step = chain(n, turn(ZZ=spread_evenly(rng, 1e-3, 0.1), XX=1 / count), link)
    return _trap(n, filled(range(n // 2)) + step * count)


def spectators(rng: Random, is_disguised: bool = False) -> Trap:
    """The end qubits are coupled a little at every step, across a block whose own losses mask theirs."""
    n, count = int(rng.choice([12, 14])), int(spread_evenly(rng, 8, 100))
    pair, dt = (
        _weak_pair(rng, n, spread_evenly(rng, 3e-4, 0.1) / count, is_disguised),
        rng.uniform(2, 6) / count,
    )
    kicks = _inside(n, 1, partial(turn, ZZ=2 * dt, XI=1.4 * dt, IX=1.4 * dt, ZI=0.9 * dt, IZ=0.9 * dt))
    step = kicks + _carried(n) + pair + _undone(_carried(n))
    return _trap(n, step * count + _carried(n) * int(rng.integers(2)), has_far_pair=True)


def weak_ladder(rng: Random) -> Trap:
    """Two interleaved XXZ chains have weak rungs."""
    n, count = 14, int(rng.integers(8, 40))
    leg, rung = hop(3 / count, ZZ=rng.uniform(0, 3) / count), hop(spread_evenly(rng, 3e-4, 0.1) / count)
    step: list[Gate] = []
    for at in [*range(0, n - 3, 4), *range(2, n - 3, 4)]:
        swap = (at + 1, at + 2), FERMIONIC_SWAP
        step += [swap, ((at, at + 1), leg), ((at + 2, at + 3), leg), swap]
    step += [((at, at + 1), rung) for at in range(0, n, 2)]
    return _trap(n, filled(qubit for qubit in range(n) if qubit % 4 in (0, 3)) + step * count)


def rare_cat(rng: Random) -> Trap:
    """A rare branch is copied along the chain, which is scrambled and unscrambled. The two then interfere."""
    n = int(rng.choice([10, 12, 14]))
    there = [((left, left + 1), CX) for left in range(n - 1)] + _scrambled(rng, n, int(rng.integers(2, 6)))
    marks = [*on_each([0, n - 1], turn(Z=0.4)), ((n // 2 - 1, n // 2), turn(ZZ=rng.uniform(0.1, 0.3)))]
    return _trap(n, on_each([0], turn(Y=spread_evenly(rng, 1e-4, 0.05))) + there + marks + _undone(there))


def many_pairs(rng: Random) -> Trap:
    """Every bond has a pair that is too weak to matter. A sum and a long string add them all."""
    n = int(rng.integers(21, 100))
    gates = chain(n, turn(XX=spread_evenly(rng, 3e-6, 1e-3))) + chain(n, hop(spread_evenly(rng, 1e-3, 0.3)))
    current: Sum = [((left, "X"), (left + 1, "Y")) for left in range(n - 1)]
    return _trap(n, gates, [current, [tuple((qubit, "Z") for qubit in range(n // 2))]])


def tilted_string(rng: Random) -> Trap:
    """Those pairs are turned, so that one string along the whole chain feels each in first order."""
    n = int(rng.integers(10, 17))
    gates = chain(n, turn(XY=spread_evenly(rng, 3e-6, 3e-3))) * int(rng.integers(1, 6))
    gates += on_each(range(n), turn(Y=rng.uniform(0.2, 0.5)))
    return _trap(n, gates, [[tuple((qubit, "Z") for qubit in range(n))]])


def weak_term(rng: Random) -> Trap:
    """An XXZ quench breaks its symmetry a little, although no gate is weak."""
    n, count = int(rng.choice([14, 16])), int(rng.integers(8, 40))
    dt, term = rng.uniform(2, 5) / count, spread_evenly(rng, 1e-3, 0.1) / count
    breaking = [{"XX": dt + term, "YY": dt - term}, {"XI": term}, {"XZ": term}][rng.integers(3)]
    step = chain(n, turn(**{"XX": dt, "YY": dt, "ZZ": 0.6 * dt} | breaking))
    return _trap(n, filled(range(0, n, 2)) + step * count)


def _deep(rng: Random, n: int, step: list[Gate], count: int, far: list[tuple[int, int]]) -> Trap:
    """From a Néel state. The compiler may choose the order, as it does for a user."""
    options: dict[str, object] = {"keep_order": not rng.integers(4)}
    return Trap(n, filled(range(1, n, 2)) + step * count, (8, 16), "vector", far, options)


def _fields(angles: Iterable[float]) -> list[Gate]:
    return [((qubit,), turn(Z=angle)) for qubit, angle in enumerate(angles)]


def slow_resonance(rng: Random) -> Trap:
    """Spins in a superlattice hop by a power law. Only those a period apart are resonant, and weakly so."""
    n, count, period = 7, int(spread_evenly(rng, 1000, 2000)), 3
    nearest, power = spread_evenly(rng, 1e-3, 3e-3), rng.uniform(6, 7)
    step: list[Gate] = [
        ((left, left + distance), hop(nearest / distance**power))
        for distance in range(1, period + 1)
        for first in range(2 * distance)
        for left in range(first, n - distance, 2 * distance)
    ]
    step += _fields([0, 0.5, 1.2][qubit % period] for qubit in range(n))
    return _deep(rng, n, step, count, [(left, left + period) for left in range(n - period)])


def virtual_resonance(rng: Random) -> Trap:
    """Only neighbours hop, so no gate is as weak as the resonance, which is of second or third order."""
    n, count, period = 8, int(spread_evenly(rng, 400, 3000)), int(rng.choice([2, 3]))
    angle = (spread_evenly(rng, 2e-3, 0.1) / count) ** (1 / period) / 2
    step = chain(n, hop(angle)) + _fields([0, 0.5, 1.2][qubit % period] for qubit in range(n))
    trap = _deep(rng, n, step, count, [(left, left + period) for left in range(n - period)])
    return replace(trap, gates=filled([0, 1, 4]) + step * count)


def weakly_closed_ring(rng: Random) -> Trap:
    """A tilted chain is frozen, but a weak link joins its ends, which have the same field."""
    n, count = 8, int(spread_evenly(rng, 200, 3000))
    step = [*chain(n, hop(spread_evenly(rng, 3e-4, 0.03))), *_fields(0.6 * (q % (n - 1)) for q in range(n))]
    step.append(((0, n - 1), hop(spread_evenly(rng, 2e-3, 0.05) / count)))
    return _deep(rng, n, step, count, [(0, n - 1)])


def power_law(rng: Random) -> Trap:
    """An everyday Ising quench whose far couplings are weak. They must not make its climb much dearer."""
    n, count, power = 14, int(rng.integers(10, 40)), rng.choice([3, 6])
    dt = rng.uniform(1.5, 3) / count
    pairs = [(left, left + distance) for distance in range(1, 7) for left in range(n - distance)]
    step: list[Gate] = [((left, right), turn(ZZ=2 * dt / (right - left) ** power)) for left, right in pairs]
    return _deep(rng, n, step + on_each(range(n), turn(X=2 * dt)), count, [(4, 7), (2, 8)])


def ramped_resonance(rng: Random) -> Trap:
    """The hopping of a superlattice is ramped up. A resonant one is far weaker, and may be ramped too."""
    n, count, power = 7, int(spread_evenly(rng, 300, 1200)), rng.choice([1, 2])
    nearest, weak = spread_evenly(rng, 2e-3, 0.05), spread_evenly(rng, 2e-3, 0.05) / count
    fields, is_ramped = _fields([0, 0.5, 1.2][qubit % 3] for qubit in range(n)), rng.integers(2)
    gates, far = filled(range(1, n, 2)), [(left, left + 3) for left in range(n - 3)]
    for step in range(count):
        share = min(2 * (step + 0.5) / count, 1) ** power
        resonant = hop(weak * share**is_ramped)
        gates += [*chain(n, hop(nearest * share)), *((pair, resonant) for pair in far), *fields]
    return replace(_deep(rng, n, [], 0, far), gates=gates)


def pair_before_a_ramp(rng: Random) -> Trap:
    """A weak pair lies around a block. Both of its qubits then take part in a ramp."""
    n, count, top = 14, int(rng.integers(15, 50)), spread_evenly(rng, 0.02, 0.2)
    gates = _weak_pair(rng, n, spread_evenly(rng, 3e-4, 0.03), False) + _carried(n)[::-1]
    gates += _scrambled(rng, n, int(rng.integers(2, 5)))
    for step in range(count):
        gates += chain(n, turn(ZZ=top * ((step + 0.5) / count) ** 2))
    return _trap(n, gates, has_far_pair=True)


def weak_fields(rng: Random) -> Trap:
    """A hopping is undone, but for the weak fields in between. Those keep the count of ones."""
    n, count = 10, int(spread_evenly(rng, 5, 60))
    there = chain(n, hop(rng.uniform(0.2, 1.2), ZZ=0.3)) * int(rng.integers(1, 4))
    fields = _fields(rng.normal(0, spread_evenly(rng, 1e-3, 0.1) / count, n))
    return _deep(rng, n, there + fields + _undone(there), count, [(2, 6), (3, 8)])


def random_flips(rng: Random) -> Trap:
    """Each spin has a transverse field of its own, which flips it only if its neighbours differ."""
    n, count = 10, int(spread_evenly(rng, 100, 1500))
    angles = rng.uniform(-1, 1, n) * spread_evenly(rng, 0.03, 3) / count
    step = chain(n, turn(ZZ=rng.uniform(0.2, 0.8))) + [((at,), turn(X=own)) for at, own in enumerate(angles)]
    trap = _deep(rng, n, step, count, [(2, 5), (3, 7)])
    return replace(trap, gates=on_each(range(0, n, 3), turn(Y=math.pi / 2)) + trap.gates)


def tuned_mask(rng: Random, pad: int = 0) -> Trap:
    """A tiny turn adds up beneath one that alternates, and that only the finer rung keeps.

    Inside `pad` Bell pairs, no rung is cheap.
    """
    n, mask = 2 * pad + 4, spread_evenly(rng, *((0.02, 0.1) if pad else (5e-5, 2e-4)))
    small, count = mask / rng.uniform(4, 40 if pad else 8), int(spread_evenly(rng, 100, 300 if pad else 1500))
    bells: list[Gate] = [((pad + at, pad + at + 1), turn(XY=math.pi / 2)) for at in (0, 2)]
    step: list[Gate] = []
    for sign in 1, -1:
        step += [((pad + 1, pad + 2), turn(ZZ=small, XX=sign * mask)), ((pad, pad + 1), turn(XX=sign * 0.02))]
    across = (zip(range(pad, pad + 4), each, strict=True) for each in product("XYZ", "IXYZ", "IXYZ", "XYZ"))
    strings: list[Sum] = [[tuple(factor for factor in each if factor[1] != "I")] for each in across]
    return _trap(n, _nested_bell_pairs(pad, n) + bells + step * count + _undone(bells), strings)


_PAIRS = buried_pair, deep_pair, wide_pair, spectators
_OTHERS = flat_pair, frozen_link, weak_ladder, rare_cat, many_pairs, tilted_string, weak_term
_PHYSICS = slow_resonance, virtual_resonance, weakly_closed_ring, power_law
_PASSING = (
    ramped_resonance,
    pair_before_a_ramp,
    weak_fields,
    random_flips,
)  # Weak gates that do not all count.
FAMILIES: dict[str, Callable[[Random], Trap]] = {
    draw.__name__: draw for draw in (*_PAIRS, *_OTHERS, *_PHYSICS, *_PASSING)
}
# These are tuned against the estimates, and can fool them. The bars must hold them all the same.
TUNED: dict[str, Callable[[Random], Trap]] = {
    **{f"disguised_{draw.__name__}": partial(draw, is_disguised=True) for draw in _PAIRS},
    "tuned_mask": tuned_mask,
    "padded_mask": partial(tuned_mask, pad=6),
}
