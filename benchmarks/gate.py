"""Time one gate between bonds that are at the cap, on each number of threads. Prints a Markdown table.

python -m benchmarks.gate [dense z2 u1 two_charges] [--bonds 64 1024 | --target] [--threads 1 8] [--single]

The sites have the sectors of the middle of a long quench, and are filled at random. With --apart, each thread
runs a gate of its own, which shows the most that the machine's cores can gain.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import product

import numpy as np
from scipy.stats import unitary_group
from xxhash import xxh3_64_intdigest

from bondchain.mps.cost import pair_cost_s
from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import single_threaded
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor, Pattern

LEAST_REPEATS, LEAST_S, MOST_S = 3, 1.0, 5.0  # After MOST_S, no further repeat begins.
TARGET_BONDS = {"dense": 4096, "z2": 8192, "u1": 16384, "two_charges": 32768}
# The standard deviation of each charge on a bond, as in XXZ at bond 4,096 and in Hubbard's model at 16,384.
SPREADS = {"u1": (1.5,), "two_charges": (1.35, 1.35)}
# The sets of two-qubit states that the gate mixes.
HOPPING = [[0], [1, 2], [3]]
MIXED = {"dense": [[0, 1, 2, 3]], "z2": [[0, 3], [1, 2]], "u1": HOPPING, "two_charges": HOPPING}

Charge = tuple[int, ...]
Gate = tuple[Site, Site, Array]


def sector_sizes(kind: str, bond: int, place: int) -> dict[Charge, int]:
    """Of the bond at this place. Each site is half filled, so it raises the first charge's mean by a half."""
    if kind not in SPREADS:
        return {(0,): bond} if kind == "dense" else {(0,): bond // 2, (1,): bond - bond // 2}
    charges = list(product(range(-8, 10), repeat=len(SPREADS[kind])))
    offsets = np.array(charges) - place / 2 * np.eye(len(SPREADS[kind]))[0]
    shares = np.exp(-((offsets / SPREADS[kind]) ** 2).sum(axis=1) / 2)
    sizes = np.diff(np.round(bond * shares.cumsum() / shares.sum()), prepend=0)
    return {charge: int(size) for charge, size in zip(charges, sizes, strict=True) if size}


def charge_after(kind: str, charge: Charge, qubit: int) -> Charge:
    if kind in SPREADS:
        return charge[0] + qubit, *charge[1:]
    return charge if kind == "dense" else (charge[0] ^ qubit,)


def random_site(kind: str, index: int, bonds: tuple[int, ...], is_single: bool) -> Site:
    left, right = (sector_sizes(kind, bonds[place], place) for place in (index, index + 1))
    places = [
        (sector, qubit, list(right).index(after))
        for (sector, charge), qubit in product(enumerate(left), (0, 1))
        if (after := charge_after(kind, charge, qubit)) in right
    ]
    pattern = Pattern(tuple(left.values()), tuple(right.values()), tuple(places))
    reals = np.random.default_rng(index).random(2 * pattern.entry_count, np.float32 if is_single else float)
    reals -= 0.5
    reals *= (6 * bonds[index] / pattern.entry_count) ** 0.5
    tensor = BlockTensor.from_table(pattern.table(), reals.view(np.complex64 if is_single else complex))
    schmidt = np.concatenate([np.exp(-2 * (np.arange(size) + 0.5) / size) for size in left.values()])
    return Site(index, tensor, schmidt / np.linalg.norm(schmidt), discarded=1.0)


def random_gate(kind: str, bonds: tuple[int, int, int], is_single: bool) -> Gate:
    matrix = np.eye(4, dtype=complex)
    for states in MIXED[kind]:
        if len(states) > 1:
            matrix[np.ix_(states, states)] = unitary_group.rvs(len(states), 1, states[0])
    with ThreadPoolExecutor() as pool:
        left, right = pool.map(lambda index: random_site(kind, index, bonds, is_single), (0, 1))
    return left, right, matrix


def time_gate(gate: Gate, threads: int, is_apart: bool) -> tuple[list[float], float, float, int]:
    """A gate's seconds in each repeat, its mean seconds of CPU and in the system, and a hash of its bits."""
    precision = "auto" if gate[0].tensor.is_single else "double"
    apply = partial(apply_gate, *gate, 0, Truncation(len(gate[1].schmidt), precision=precision))
    thread_counts = threads * [1] if is_apart else [threads]
    times_s, cpus_s, system_before_s, start_s = [], [], os.times().system, time.monotonic()
    with ThreadPoolExecutor(threads) as pool:
        while time.monotonic() < start_s + (MOST_S if len(times_s) < LEAST_REPEATS else LEAST_S):
            pairs = []  # The last repeat's sites are freed before the next one's are made.
            began_s = time.perf_counter()
            pairs = list(pool.map(apply, thread_counts)) if is_apart else [apply(threads)]
            times_s.append((time.perf_counter() - began_s) / len(pairs))
            cpus_s += [pair[1].cpu_s for pair in pairs]
    digest = sum(xxh3_64_intdigest(site.tensor.data) for site in pairs[0])
    return times_s, float(np.mean(cpus_s)), (os.times().system - system_before_s) / len(cpus_s), digest


def print_rows(kind: str, bond: int, arguments: argparse.Namespace) -> None:
    gate, first = random_gate(kind, (bond, bond, bond), arguments.single), None
    for threads in arguments.threads:
        times_s, cpu_s, system_s, digest = time_gate(gate, threads, arguments.apart)
        first_s, first_digest = first = first or (np.median(times_s), digest)
        assert digest == first_digest, "the number of threads has changed the bits"
        measured = f"{1e3 * np.median(times_s):.5g} ({1e3 * min(times_s):.5g}-{1e3 * max(times_s):.5g})"
        others_s = cpu_s, system_s, pair_cost_s(gate[0].tensor, gate[1].tensor)
        cells = kind, bond, threads, measured, f"{first_s / np.median(times_s):.1f}"
        print(
            "|", " | ".join([*map(str, cells), *(f"{1e3 * each:.5g}" for each in others_s)]), "|", flush=True
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kinds", nargs="*", default=["dense"])
    parser.add_argument("--bonds", type=int, nargs="+", default=[2, 16, 64, 128, 256, 1024])
    parser.add_argument("--target", action="store_true", help=f"in place of --bonds: {TARGET_BONDS}")
    parser.add_argument("--threads", type=int, nargs="+", default=[1])
    parser.add_argument("--single", action="store_true", help="in single precision")
    parser.add_argument("--apart", action="store_true")
    arguments = parser.parse_args()
    if not set(arguments.kinds) <= TARGET_BONDS.keys():
        parser.error(f"the kinds are {', '.join(TARGET_BONDS)}")
    print("| Kind | Bond | Threads | ms: median and range | Gain | CPU ms | System ms | ms by mps/cost.py |")
    print("|---" * 8 + "|")
    with single_threaded():
        for kind in arguments.kinds:
            for bond in [TARGET_BONDS[kind]] if arguments.target else arguments.bonds:
                print_rows(kind, bond, arguments)


if __name__ == "__main__":
    main()
