"""The families of circuits on which error bars are tuned, and those on which they are then scored.

A family draws one circuit from a random generator. A circuit is a list of *steps*, and a step a list of
gates; observables are read after some of the steps. Every family has an exact answer (exact.py).
"""

import math
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import reduce

import numpy as np
import rustworkx
from scipy.linalg import expm
from scipy.stats import unitary_group

_ENTRIES = {"I": [1, 0, 0, 1], "X": [0, 1, 1, 0], "Y": [0, -1j, 1j, 0], "Z": [1, 0, 0, -1]}
PAULIS = {letter: np.array(entries, complex).reshape(2, 2) for letter, entries in _ENTRIES.items()}

Random = np.random.Generator
Edge = tuple[int, int]
Gate = tuple[tuple[int, ...], np.ndarray]  # Its qubits, the first most significant, and its matrix.
Steps = list[list[Gate]]


@dataclass(frozen=True)
class Family:
    build: Callable[[int, Random], Steps]
    qubits: int
    oracle: str  # "vector", "fermions" or "published".
    caps: Sequence[int]
    seeds: int = 3
    points: int = 8  # How often it is read.
    cutoff: float = 1e-14


def turn(**angles: float) -> np.ndarray:
    """exp(-i/2 Σ angle × Pauli string), as in turn(XX=0.1, ZI=0.2) or turn(X=0.3)."""
    terms = (angle * reduce(np.kron, map(PAULIS.get, letters)) for letters, angle in angles.items())
    return expm(-0.5j * sum(terms))


def hop(angle: float, **more: float) -> np.ndarray:
    """A fermion hops between the two qubits, unless more terms spoil that."""
    return turn(XX=angle, YY=angle, **more)


def random_turn(rng: Random, size: float, terms: str = "XX YY XY YX ZI IZ") -> np.ndarray:
    """A turn by a normally distributed angle about each term. The default terms give a matchgate."""
    return turn(**{term: rng.normal(0, size) for term in terms.split()})


def on_each(qubits: Iterable[int], matrix: np.ndarray) -> list[Gate]:
    return [((qubit,), matrix) for qubit in qubits]


def bricks(n: int) -> list[Edge]:
    """The even bonds of a chain, then the odd ones."""
    return [(left, left + 1) for first in (0, 1) for left in range(first, n - 1, 2)]


def evolve(start: list[Gate], count: int, step: Callable[[], list[Gate]]) -> Steps:
    return [start + step(), *(step() for _ in range(count - 1))]


def repeat(start: list[Gate], count: int, step: list[Gate]) -> Steps:
    return evolve(start, count, lambda: step)


def trotter(start: list[Gate], count: int, edges: Sequence[Edge], matrix: np.ndarray, kicks=()) -> Steps:
    return repeat(start, count, [*kicks, *((edge, matrix) for edge in edges)])


def random_bricks(n: int, start: list[Gate], count: int, draw: Callable[[], np.ndarray]) -> Steps:
    return evolve(start, count, lambda: [(edge, draw()) for edge in bricks(n)])


def neel(n: int) -> list[Gate]:
    return on_each(range(1, n, 2), PAULIS["X"])


def random_filling(n: int, rng: Random) -> list[Gate]:
    return on_each(np.flatnonzero(rng.random(n) < 0.5).tolist(), PAULIS["X"])


def grid(n: int, width: int) -> list[Edge]:
    across = [(a, b) for a, b in bricks(n) if b % width]
    return across + [(qubit, qubit + width) for qubit in range(n - width)]


def heavy_hex() -> list[Edge]:
    """The 127 qubits of IBM's Eagle: seven rows, and four bridges between each two, numbered row by row."""
    columns = [range(14), *[range(15)] * 5, range(1, 15)]
    places: list[tuple[int, int]] = []  # Rows are at even heights, and bridges at odd ones.
    for row, used in enumerate(columns):
        places += [(2 * row, column) for column in used]
        places += [(2 * row + 1, column) for column in range(2 * (row % 2), 15, 4) if row < 6]
    number = {place: qubit for qubit, place in enumerate(places)}
    pairs = [((y, x), other) for y, x in places for other in ((y, x + 1), (y + 1, x))]
    return [(number[a], number[b]) for a, b in pairs if b in number]


# The families for tuning.


def kicked_ising(n: int, rng: Random) -> Steps:
    kick = turn(Z=rng.uniform(0.2, 0.5)) @ turn(X=rng.uniform(0.5, 0.8))
    return trotter([], 24, bricks(n), turn(ZZ=rng.uniform(0.6, 1.0)), on_each(range(n), kick))


def heisenberg(n: int, rng: Random, step: float = 0.2) -> Steps:
    angle = step * rng.uniform(0.8, 1.2)
    return trotter(neel(n), round(4 / step), bricks(n), hop(angle, ZZ=angle))


def fine_heisenberg(n: int, rng: Random) -> Steps:
    return heisenberg(n, rng, step=0.025)


def domain_wall(n: int, rng: Random) -> Steps:
    wall = on_each(range(n // 2 - 1), PAULIS["X"])
    return trotter(wall, 64, bricks(n), hop(0.3, ZZ=rng.uniform(0.1, 0.35)))


def disordered(n: int, rng: Random) -> Steps:
    fields = [((qubit,), turn(Z=rng.uniform(-1.2, 1.2))) for qubit in range(n)]
    return trotter(neel(n), 48, bricks(n), hop(0.3, ZZ=0.3), fields)


def haar(n: int, rng: Random) -> Steps:
    return random_bricks(n, [], 8, lambda: unitary_group.rvs(4, random_state=rng))


def weak_random(n: int, rng: Random) -> Steps:
    return random_bricks(n, [], 24, lambda: random_turn(rng, 0.25, "XX YY ZZ XI IX ZI IZ"))


def doped_clifford(n: int, rng: Random) -> Steps:
    """Nearly flat Schmidt spectra."""

    def draw() -> np.ndarray:
        quarters = [turn(**{rng.choice(["XI", "ZI", "IX", "IZ"]): math.pi / 2}) for _ in range(8)]
        t_gate = turn(ZI=math.pi / 4 * (rng.random() < 0.2))
        return reduce(np.matmul, [turn(ZZ=math.pi / 2), *quarters, t_gate])

    return random_bricks(n, [], 16, draw)


def echo(n: int, rng: Random) -> Steps:
    """Forwards and back again: entanglement falls, but what was discarded stays lost."""
    forwards = kicked_ising(n, rng)[: rng.integers(9, 15)]
    return forwards + [[(on, matrix.conj().T) for on, matrix in step[::-1]] for step in forwards[::-1]]


def ising_grid(n: int, rng: Random, width: int = 4) -> Steps:
    kicks = on_each(range(n), turn(X=rng.uniform(0.3, 0.7)))
    return trotter([], 8, grid(n, width), turn(ZZ=rng.uniform(0.4, 1.5)), kicks)


def xx_chain(n: int, rng: Random, step: float = 0.25) -> Steps:
    return trotter(neel(n), round(5 / step), bricks(n), hop(step * rng.uniform(0.8, 1.2)))


def transverse_ising(n: int, rng: Random, step: float = 0.4) -> Steps:
    field = on_each(range(n), turn(Z=step * rng.uniform(0.6, 1.2)))
    return trotter([], round(10 / step), bricks(n), turn(XX=step), field)


def fine_transverse_ising(n: int, rng: Random) -> Steps:
    return transverse_ising(n, rng, step=0.06)


def matchgates(n: int, rng: Random) -> Steps:
    return random_bricks(n, [], 16, lambda: random_turn(rng, 0.3))


def expanding_cloud(n: int, rng: Random) -> Steps:
    """Entanglement begins in one region and spreads into an empty chain."""
    cloud = on_each(range(n // 3, n // 3 + 24, 2), PAULIS["X"])
    return trotter(cloud, 32, bricks(n), hop(rng.uniform(0.3, 0.5)))


# The families of the first test. The present rule was tuned on these too.


def fine_chaotic_ising(n: int, rng: Random) -> Steps:
    step = rng.uniform(0.04, 0.06)
    fields = on_each(range(n), turn(X=-1.05 * step, Z=0.5 * step))
    return trotter(on_each(range(n), turn(X=rng.uniform(0.8, 1.6))), 240, bricks(n), turn(ZZ=step), fields)


def fine_xxz(n: int, rng: Random) -> Steps:
    matrix = hop(0.02, ZZ=0.02 * rng.uniform(0.4, 1.8))
    return trotter(random_filling(n, rng), 240, bricks(n), matrix)


def xyz_spiral(n: int, rng: Random) -> Steps:
    pitch = rng.uniform(0.8, 2.0)
    spiral = [((qubit,), turn(Y=pitch * qubit)) for qubit in range(n)]
    return trotter(spiral, 24, bricks(n), turn(XX=0.35, YY=rng.uniform(0.1, 0.25), ZZ=-0.15))


def random_fsim(n: int, rng: Random) -> Steps:
    def draw() -> np.ndarray:
        return hop(rng.uniform(0.2, 0.9)) @ turn(ZZ=rng.uniform(0, 1), ZI=rng.uniform(-3, 3))

    return random_bricks(n, neel(n), 12, draw)


def variational(n: int, rng: Random) -> Steps:
    def draw() -> np.ndarray:
        return turn(ZZ=math.pi / 2) @ turn(YI=rng.normal(0, 0.5), IY=rng.normal(0, 0.5))

    return random_bricks(n, [], 16, draw)


def next_neighbours(n: int, rng: Random) -> Steps:
    near, far = 0.2, rng.uniform(0.06, 0.14)
    hops = [((qubit, qubit + 2), hop(far, ZZ=far)) for qubit in range(n - 2)]
    return trotter(neel(n), 16, bricks(n), hop(near, ZZ=near), hops)


def xy_grid(n: int, rng: Random, width: int = 3) -> Steps:
    chequered = on_each((qubit for qubit in range(n) if sum(divmod(qubit, width)) % 2), PAULIS["X"])
    return trotter(chequered, 12, grid(n, width), hop(rng.uniform(0.12, 0.2)))


def qaoa_graph(n: int, rng: Random) -> Steps:
    graph = rustworkx.undirected_gnm_random_graph(n, 5 * n // 4, seed=int(rng.integers(2**31)))
    mixer, cost = on_each(range(n), turn(X=rng.uniform(0.4, 0.7))), turn(ZZ=rng.uniform(0.3, 0.5))
    plus = on_each(range(n), turn(Y=math.pi / 2))
    return evolve(plus, 4, lambda: [*((edge, cost) for edge in graph.edge_list()), *mixer])


def dimerised_hopping(n: int, rng: Random, count: int = 12) -> Steps:
    strong, weak = hop(rng.uniform(0.45, 0.6)), hop(rng.uniform(0.3, 0.4))
    hops = [((a, b), weak if a % 2 else strong) for a, b in bricks(n)]
    return repeat(random_filling(n, rng), count, hops)


def quasiperiodic_hopping(n: int, rng: Random) -> Steps:
    phase = rng.uniform(0, 2 * math.pi)
    fields = [((qubit,), turn(Z=0.5 * math.cos(3.883 * qubit + phase))) for qubit in range(n)]
    return trotter(neel(n), 16, bricks(n), hop(0.5), fields)


def kitaev_chain(n: int, rng: Random) -> Steps:
    """It conserves parity, but not the number of fermions."""
    field = on_each(range(n), turn(Z=rng.uniform(0.2, 0.5)))
    return trotter(neel(n), 24, bricks(n), turn(XX=0.4, YY=rng.uniform(0.05, 0.25)), field)


# The families of the second test. The present rule was tuned on these too.


def fine_xyz_in_a_field(n: int, rng: Random) -> Steps:
    step, start = 0.03, on_each(range(n), turn(Y=rng.uniform(0.5, 1.3)))
    field = on_each(range(n), turn(X=step * rng.uniform(0.5, 1.0), Z=0.4 * step))
    return trotter(start + neel(n), 200, bricks(n), turn(XX=0.3 * step, YY=-0.5 * step, ZZ=step), field)


def fine_random_field_ising(n: int, rng: Random) -> Steps:
    fields = [((qubit,), turn(X=0.07, Z=rng.uniform(-0.05, 0.05))) for qubit in range(n)]
    return trotter(random_filling(n, rng), 160, bricks(n), turn(ZZ=0.07), fields)


def fine_xy_chain(n: int, rng: Random) -> Steps:
    field = on_each(range(n), turn(Z=rng.uniform(0.01, 0.04)))
    return trotter([], 200, bricks(n), turn(XX=0.05, YY=rng.uniform(-0.03, -0.01)), field)


def xxz_from_singlets(n: int, rng: Random) -> Steps:
    singlets = [((left, left + 1), turn(XY=-math.pi / 2)) for left in range(0, n - 1, 2)]
    return trotter(neel(n) + singlets, 24, bricks(n), hop(0.3, ZZ=rng.uniform(-0.2, 0.15)))


def one_random_gate(n: int, rng: Random) -> Steps:
    """The same gate on every bond and at every step."""
    terms = {left + right: rng.normal(0, 0.2) for left in "IXYZ" for right in "XYZ"}
    return trotter([], 24, bricks(n), turn(**terms))


def random_parity(n: int, rng: Random) -> Steps:
    return random_bricks(n, neel(n), 12, lambda: random_turn(rng, 0.45, "XX YY ZZ XY ZI IZ"))


def long_range_ising(n: int, rng: Random) -> Steps:
    coupling, field = rng.uniform(0.25, 0.35), on_each(range(n), turn(Z=0.3))
    pairs = [((a, a + gap), turn(XX=coupling / gap**1.5)) for gap in (1, 2, 3) for a in range(n - gap)]
    return repeat([], 24, pairs + field)


def heisenberg_triangles(n: int, rng: Random, width: int = 4) -> Steps:
    diagonals = [(qubit, qubit + width + 1) for qubit in range(n - width) if (qubit + 1) % width]
    angle = rng.uniform(0.07, 0.11)
    return trotter(random_filling(n, rng), 8, grid(n, width) + diagonals, hop(angle, ZZ=angle))


def kicked_cylinder(n: int, rng: Random, width: int = 4) -> Steps:
    seams = [(first, first + width - 1) for first in range(0, n, width)]
    kicks = on_each(range(n), turn(X=rng.uniform(0.3, 0.5), Z=0.2))
    return trotter([], 8, grid(n, width) + seams, turn(ZZ=rng.uniform(0.3, 0.6)), kicks)


def random_hopping(n: int, rng: Random) -> Steps:
    angles = rng.uniform(0.3, 0.6, n)
    hops = [((a, b), hop(angles[a])) for a, b in bricks(n)]
    return repeat(neel(n), 12, hops)


def staggered_hopping(n: int, rng: Random) -> Steps:
    mass = rng.uniform(0.1, 0.3)
    fields = [((qubit,), turn(Z=mass * (-1) ** qubit)) for qubit in range(n)]
    return trotter(random_filling(n, rng), 16, bricks(n), hop(0.5), fields)


def eagle(n: int, rng: Random) -> Steps:
    """The kicked Ising experiment of Kim et al., Nature 618, 500 (2023), with five kicks of π/4."""
    return trotter([], 5, heavy_hex(), turn(ZZ=-math.pi / 2), on_each(range(n), turn(X=math.pi / 4)))


def alike(qubits: int, oracle: str, caps: Sequence[int], *builds: Callable, **more) -> dict[str, Family]:
    """Families that differ only in their circuits, each under the name of its function."""
    return {build.__name__: Family(build, qubits, oracle, caps, **more) for build in builds}


def doubling(first: int, last: int) -> list[int]:
    return [first * 2**power for power in range((last // first).bit_length())]


CLOSE_CAPS = sorted(doubling(8, 128) + doubling(12, 96))  # To see ladders of other ratios than 2 as well.
TUNING = {
    **alike(20, "vector", CLOSE_CAPS, kicked_ising, heisenberg, domain_wall, disordered, haar, weak_random),
    **alike(20, "vector", CLOSE_CAPS, doped_clifford),
    **alike(20, "vector", CLOSE_CAPS, echo, ising_grid, fine_heisenberg),
    **alike(60, "fermions", CLOSE_CAPS, xx_chain, transverse_ising, fine_transverse_ising, seeds=2),
    **alike(60, "fermions", CLOSE_CAPS, matchgates, expanding_cloud, seeds=2),
    "long_xx_chain": Family(xx_chain, 40, "fermions", doubling(64, 512), seeds=1, points=5),
    "kicked_ising_cutoff": Family(kicked_ising, 20, "vector", doubling(16, 256), seeds=2, cutoff=1e-6),
    **{
        f"{build.__name__}_cutoff_{cutoff:.0e}": Family(build, 16, "vector", [64, 128], cutoff=cutoff)
        for build, cutoff in [
            (kicked_ising, 1e-4),
            (kicked_ising, 1e-5),
            (heisenberg, 1e-5),
            (weak_random, 1e-5),
            (fine_heisenberg, 1e-7),
            (ising_grid, 1e-10),
        ]
    },
    "xx_chain_cutoff": Family(xx_chain, 60, "fermions", doubling(16, 128), seeds=2, cutoff=1e-8),
}
FIRST_TEST = {
    "hopping_cap_1024": Family(quasiperiodic_hopping, 36, "fermions", doubling(128, 1024), seeds=1, points=4),
    "hopping_1000_qubits": Family(dimerised_hopping, 1000, "fermions", doubling(8, 128), seeds=1, points=4),
    "kitaev_chain": Family(kitaev_chain, 80, "fermions", doubling(8, 128)),
    **alike(22, "vector", doubling(8, 256), fine_chaotic_ising, fine_xxz, xyz_spiral, random_fsim),
    **alike(22, "vector", doubling(8, 256), variational, next_neighbours),
    "xy_grid": Family(xy_grid, 21, "vector", doubling(8, 256)),
    "qaoa_graph": Family(qaoa_graph, 20, "vector", doubling(8, 256), points=4),
    "xyz_spiral_cutoff": Family(xyz_spiral, 22, "vector", doubling(16, 256), seeds=2, cutoff=1e-7),
}
SECOND_TEST = {
    "staggered_hopping_cap_1024": Family(staggered_hopping, 36, "fermions", doubling(128, 1024), 1, 4),
    "random_hopping_1000_qubits": Family(random_hopping, 1000, "fermions", doubling(8, 256), 1, 4),
    "fine_xy_chain": Family(fine_xy_chain, 64, "fermions", doubling(8, 128)),
    **alike(20, "vector", doubling(8, 256), fine_xyz_in_a_field, fine_random_field_ising, xxz_from_singlets),
    **alike(20, "vector", doubling(8, 256), one_random_gate, random_parity, long_range_ising),
    **alike(20, "vector", doubling(8, 256), heisenberg_triangles, kicked_cylinder),
    "random_parity_cutoff": Family(random_parity, 20, "vector", doubling(16, 256), seeds=2, cutoff=1e-7),
}
