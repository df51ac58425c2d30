"""Small circuits that are built to fool the error bars. search.py runs them.

Each function draws one *trap*: a circuit, its settings, and the strings that are most likely to be wrong.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, field, replace

import numpy as np
from scipy.stats import unitary_group

from benchmarks.calibration.families import Edge, Gate, Random, bricks, hop, on_each, random_turn, turn
from benchmarks.calibration.hard_families import CX, cat, chain, filled
from bondchain.readout.request import PauliString

SWAP = np.eye(4)[[0, 2, 1, 3]]
FERMIONIC_SWAP = SWAP @ np.diag([1, 1, 1, -1])
HIDDEN_QUBITS = 12
HADAMARD = np.array([[1, 1], [1, -1]]) / math.sqrt(2)


@dataclass(frozen=True)
class Trap:
    qubits: int
    gates: list[Gate]
    caps: tuple[int, int]
    oracle: str = "vector"
    distant_pairs: list[tuple[int, int]] = field(default_factory=list)  # Read besides all neighbours.
    options: dict[str, object] = field(default_factory=dict)
    saved_after: int = 0  # So many gates run first, at the smaller cap, and their state is saved.
    is_turned: bool = False  # It runs with X and Z exchanged, which the oracle need not know.
    is_imported: bool = False  # The saved state comes back as bare tensors, and the first part cuts nothing.
    sums: list[list[PauliString]] = field(default_factory=list)  # Only climbs.py reads these.


def spread_evenly(rng: Random, low: float, high: float) -> float:
    """Each decade is as likely as any other."""
    return math.exp(rng.uniform(math.log(low), math.log(high)))


def cap_and_half(rng: Random, *caps: int) -> tuple[int, int]:
    cap = int(rng.choice(caps))
    return cap // 2, cap


def some_pairs(n: int, rng: Random) -> list[tuple[int, int]]:
    return [tuple(sorted(rng.choice(n, 2, replace=False).tolist())) for _ in range(4)]


def cats(rng: Random) -> Trap:
    """One branch is empty. The other is full, but for a patch in which it entangles until it is lost."""
    n, size = int(rng.integers(70, 130)), int(rng.integers(10, 20))
    first = int(rng.choice([1, n // 2, n - size, n - size]))
    ones = set(range(n)) - set(range(first, first + size, 2))
    share = 0.5 if rng.random() < 0.4 else spread_evenly(rng, 0.003, 0.5)
    angle = rng.choice([0.04, 0.3, 0.8])
    step = chain(n, hop(angle))
    if rng.random() < 0.4:  # The rest of the chain is idle.
        step = [gate for gate in step if first <= gate[0][0] < first + size - 1]
    gates = cat(n, [], ones, share) + step * int(rng.uniform(0.5, 1) * min(100, 16 / angle))
    return Trap(n, gates, cap_and_half(rng, 4, 8, 16), "fermions", is_turned=rng.random() < 0.3)


def nested_pairs(rng: Random) -> Trap:
    """Pairs of all strengths share the middle bond. They may then be blurred, and be brought together."""
    count = int(rng.integers(3, 7))
    n, gates = 2 * count, []
    for left in rng.permutation(count).tolist():
        angle = math.pi / 2 if rng.random() < 0.6 else spread_evenly(rng, 0.01, 1.5)
        gates += [((left,), turn(Y=angle)), ((left, n - 1 - left), CX)]
    if rng.random() < 0.5:
        gates += [((qubit,), unitary_group.rvs(2, random_state=rng)) for qubit in range(n)]
    if rng.random() < 0.4:
        size = spread_evenly(rng, 1e-4, 0.1)
        gates += [(edge, random_turn(rng, size, "XX YY ZZ XZ")) for edge in bricks(n)]
    if rng.random() < 0.4:
        left = int(rng.integers(count))
        gates += [((at, at + 1), SWAP) for at in range(left, n - 2 - left)]
        gates += [((n - 2 - left, n - 1 - left), CX)] * int(rng.integers(2))
    pairs = [(left, n - 1 - left) for left in range(count)]
    return Trap(n, gates, cap_and_half(rng, 2 ** (count - 1), 2 ** (count - 2)), distant_pairs=pairs)


def in_a_row(swap: np.ndarray) -> list[Gate]:
    """They take the first qubit of a hidden pair to the site before the last."""
    return [((left, left + 1), swap) for left in range(HIDDEN_QUBITS - 2)]


def stir(rng: Random, edges: list[Edge], size: float) -> list[Gate]:
    return [(edge, random_turn(rng, size, "XX YY ZZ XZ YI IX")) for edge in edges]


def hidden_pairs(rng: Random, carrying: list[Gate] | None = None) -> Trap:
    """A weak pair lies around a block that loses much else. It is brought together, and then stirred."""
    n, size = HIDDEN_QUBITS, spread_evenly(rng, 0.1, 0.6)
    inside = [(left + 1, right + 1) for left, right in bricks(n - 2)]
    gates = stir(rng, inside * int(rng.integers(2, 6)), size)
    gates += [((0,), turn(Y=spread_evenly(rng, 0.003, 0.2))), ((0, n - 1), CX)]
    gates += stir(rng, inside * int(rng.integers(3)), size)
    gates += carrying or in_a_row(SWAP)
    gates += [((n - 2, n - 1), CX)] * int(rng.integers(2))
    gates += stir(rng, bricks(n), spread_evenly(rng, 1e-3, 0.5))
    return Trap(n, gates, cap_and_half(rng, 8, 16, 32))


def near_iswap(rng: Random) -> Trap:
    """As `hidden_pairs`, but the gates that bring the pair together cannot be told from any others."""
    angle = rng.uniform(1.15, 1.55)
    return hidden_pairs(rng, in_a_row(turn(YY=angle, ZZ=angle)))


def drifting_pairs(rng: Random) -> Trap:
    """Here many weak gates bring it together. Their couplings are those of a perfect state transfer."""
    n, step_count = HIDDEN_QUBITS - 1, int(rng.choice([10, 20, 40]))
    angles = [math.pi / 2 * math.sqrt(count * (n - count)) / step_count for count in range(1, n)]
    step = [(edge, turn(YY=angles[edge[0]], ZZ=angles[edge[0]])) for edge in bricks(n)]
    trap = hidden_pairs(rng, step * step_count)
    is_calm = rng.random() < 0.5  # The block then begins in a state that these gates leave alone.
    return replace(trap, gates=on_each(range(1, n * is_calm), HADAMARD) + trap.gates)


def returning_pairs(rng: Random) -> Trap:
    """Weak gates part a weak pair and bring it back, while a block between them is stirred."""
    n, step_count = HIDDEN_QUBITS, int(rng.choice([10, 20]))

    def undone(gates: list[Gate]) -> list[Gate]:
        return [(qubits, matrix.conj().T) for qubits, matrix in reversed(gates)]

    angles = [math.pi / 2 * math.sqrt(count * (n - 1 - count)) / step_count for count in range(1, n - 1)]
    drift = [(edge, turn(YY=angles[edge[0]], XX=angles[edge[0]])) for edge in bricks(n - 1)] * step_count
    inside = [(left + 1, right + 1) for left, right in bricks(n - 2)]
    block = stir(rng, inside * int(rng.integers(2, 7)), spread_evenly(rng, 0.05, 0.6))
    pair = [((n - 2, n - 1), turn(XX=spread_evenly(rng, 0.003, 0.3)))]
    gates = pair + drift + block + undone(block) * int(rng.integers(2)) + undone(drift)
    gates += stir(rng, bricks(n), spread_evenly(rng, 1e-3, 0.5))
    return Trap(n, gates, cap_and_half(rng, 4, 8, 16, 32))


def carried_pairs(rng: Random) -> Trap:
    """A pair moves along the chain. On each bond it is coupled a little, and the cutoff undoes that."""
    n, cutoff, gates = int(rng.integers(20, 120)), spread_evenly(rng, 1e-8, 1e-4), []
    coupling = turn(XX=2 * math.sqrt(cutoff) * rng.uniform(0.3, 1.1))
    for left in range(n - 2):
        gates += [((left, left + 1), coupling)]
        gates += [((left + 1, left + 2), FERMIONIC_SWAP), ((left, left + 1), FERMIONIC_SWAP)]
    return Trap(n, gates, (8, 16), "fermions", options={"cutoff": cutoff})


def weak_links(rng: Random) -> Trap:
    n, angle = int(rng.integers(24, 60)), rng.choice([0.08, 0.4, 0.9])
    step = chain(n, hop(angle), {n // 2 - 1: hop(angle * spread_evenly(rng, 0.02, 0.7))})
    gates = filled(range(n // 2)) + step * int(rng.uniform(3, 10) / angle)
    return Trap(n, gates, cap_and_half(rng, 4, 8, 16, 32), "fermions", some_pairs(n, rng))


def quench(n: int, rng: Random, step_size: float, steps: int) -> list[Gate]:
    terms = rng.choice(["XX ZI IZ", "XX YY ZZ", "ZZ XI IX ZI", "XX YY ZZ XZ YI"])
    start = filled(range(0, n, int(rng.choice([2, 3, n]))))
    return start + chain(n, random_turn(rng, step_size, terms)) * steps


def small_steps(rng: Random) -> Trap:
    n, steps = int(rng.integers(6, 11)), int(spread_evenly(rng, 100, 1000))
    gates, cutoff = quench(n, rng, rng.uniform(1, 3) / steps, steps), rng.choice([1e-14, 1e-11, 1e-8])
    caps = cap_and_half(rng, 4, 8, 16, 64)
    return Trap(n, gates, caps, distant_pairs=some_pairs(n, rng), options={"cutoff": float(cutoff)})


def quenches(rng: Random) -> Trap:
    """No trap at all. These show what the others cost."""
    n, size = int(rng.integers(10, 15)), spread_evenly(rng, 0.1, 0.8)
    gates = quench(n, rng, size, int(rng.uniform(2, 6) / size))
    return Trap(n, gates, cap_and_half(rng, 8, 16, 32), distant_pairs=some_pairs(n, rng))


def raised_cutoffs(rng: Random) -> Trap:
    return replace(quenches(rng), options={"cutoff": spread_evenly(rng, 1e-9, 1e-3)})


def repeated_turns(rng: Random, is_masked: bool = False) -> Trap:
    """Three pairs fill the middle bond. Qubit 3 is turned in small steps, each while it is copied across."""
    angle, blur = spread_evenly(rng, 1e-3, 0.05), turn(ZZ=spread_evenly(rng, 1e-3, 0.1))
    gates = []
    for left, strength in enumerate([math.pi / 2, math.pi / 2, angle * spread_evenly(rng, 1, 30)]):
        made_at = 3 if is_masked else left
        gates += [((made_at,), turn(Y=strength)), ((made_at, 7 - made_at), CX)]
        gates += [((at, at + 1), SWAP) for to in reversed(range(left, made_at)) for at in (to, 6 - to)]
    copy, blurs = ((3, 4), CX), [((2, 3), blur), ((4, 5), blur)]
    gates += [copy, ((3,), turn(Y=angle)), *blurs, copy, *blurs] * int(rng.integers(4, 60))
    gates += [copy, ((2, 3), turn(XX=rng.random(), YY=rng.random()))]
    return Trap(8, gates, (int(rng.choice([4, 6])), 8))


def masked_turns(rng: Random) -> Trap:
    """The pairs are made in the middle, so the smaller cap loses far more on the bond that cuts the turns."""
    return repeated_turns(rng, is_masked=True)


def close_caps(rng: Random) -> Trap:
    trap = quenches(rng)
    return replace(trap, caps=(trap.caps[1] - int(rng.integers(1, 3)), trap.caps[1]))


def sparse_circuits(rng: Random) -> Trap:
    """Few gates, between any two qubits. Most Pauli strings are exactly 0, and spectra are flat."""
    n, gates = int(rng.integers(8, 13)), []
    for _ in range(int(rng.integers(n, 4 * n))):
        control, target = rng.choice(n, 2, replace=False).tolist()
        turns = HADAMARD, turn(Y=spread_evenly(rng, 0.05, 1.5)), turn(Z=math.pi / 4)
        gates += [((control,), turns[rng.integers(3)]), ((control, target), CX)]
    pairs = [qubits for qubits, _ in gates[1::2]][-12:]
    options = {"keep_order": bool(rng.integers(2))}
    return Trap(n, gates, cap_and_half(rng, 4, 8, 16), "vector", pairs, options)


def continued_states(rng: Random) -> Trap:
    """A state is saved with its errors, perhaps after a qubit has carried them far away."""
    if rng.random() < 0.5:
        trap = [quenches, nested_pairs, cats][rng.integers(3)](rng)
        count = int(len(trap.gates) * rng.uniform(0.7, 1))
        return replace(trap, saved_after=count, caps=(trap.caps[1], 2 * trap.caps[1]))
    n, block, size = int(rng.integers(40, 70)), 10, rng.uniform(0.1, 0.6)
    gates = [(edge, random_turn(rng, size)) for _ in range(6) for edge in bricks(block)]
    gates += [((left, left + 1), FERMIONIC_SWAP) for left in range(block - 1, n - 1)]
    more = [*on_each([n - 1], turn(Z=0.2)), ((n - 2, n - 1), hop(0.1))]
    return Trap(n, gates + more, cap_and_half(rng, 8, 16), "fermions", saved_after=len(gates))


def imported_cats(rng: Random) -> Trap:
    """Both caps lose one branch in a patch. Very weak gates carry nothing, but hand its Schmidt values on."""
    n, size = int(rng.integers(70, 130)), 14
    first, share = int(rng.choice([0, n - size])), spread_evenly(rng, 0.01, 0.3)
    start = cat(n, [], set(range(n)) - set(range(first + 1, first + size, 2)), share)
    patch = [gate for gate in chain(n, hop(0.8)) if first <= gate[0][0] < first + size - 1]
    gates = start + patch * 12 + chain(n, hop(0.001)) * int(rng.integers(20, 50))
    return Trap(n, gates, (4, 8), "fermions", saved_after=len(start), is_imported=True)


FAMILIES: dict[str, Callable[[Random], Trap]] = {
    draw.__name__: draw
    for draw in (
        *(cats, nested_pairs, hidden_pairs, near_iswap, drifting_pairs, returning_pairs, carried_pairs),
        *(weak_links, small_steps, raised_cutoffs, close_caps, continued_states, sparse_circuits, quenches),
        *(repeated_turns, masked_turns, imported_cats),
    )
}
