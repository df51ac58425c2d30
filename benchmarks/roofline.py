"""How near a dense gate comes to the peak of a core: alone, and with a copy of it on every core.

    .venv/bin/python PATH/TO/roofline.py [--seed 1] [--bonds 256 1024] [--at-once 1 32] [--peak 110]

The gate is the middle one of a random circuit that has filled its bonds. Its flops are counted as release 0.2
executed them, so a kernel that does less work gets credit for that. This can time any checkout from 0.2 on.
"""

import argparse
import os
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.site import Site, zero_site

CORES = len(os.sched_getaffinity(0))
LEAST_S = 1.0


def counted_flops(bond: int) -> float:
    """From bond 550 on, 0.2 reduced in two stages, and had to undo both."""
    return (139 if bond < 550 else 160) * bond**3


def random_gate(rng: np.random.Generator) -> np.ndarray:
    return np.linalg.qr(rng.normal(size=(4, 8)).view(complex)).Q


def filled_pair(bond: int, rng: np.random.Generator) -> list[Site]:
    """The two middle sites of a short chain, a few layers after their three bonds have reached the cap."""
    middle = (bond - 1).bit_length()
    sites = [zero_site(index, "") for index in range(2 * middle + 2)]

    def apply(index: int, matrix: np.ndarray) -> None:
        sites[index : index + 2] = apply_gate(*sites[index : index + 2], matrix, 0, Truncation(bond), CORES)

    with ThreadPoolExecutor(CORES) as pool:
        for layer in range(2 * (middle // 2) + 6):
            bonds = range((middle + layer) % 2, len(sites) - 1, 2)
            list(pool.map(apply, bonds, [random_gate(rng) for _ in bonds]))
    return [sites[middle], replace(sites[middle + 1], discarded=1.0)]  # That much allows single precision.


def time_gate(pair: list[Site], matrix: np.ndarray, truncation: Truncation, at_once: int) -> float:
    """The mean CPU seconds of a gate, while so many threads each repeat it."""

    def repeat(_: int) -> float:
        began_s, end_s, gate_count = time.thread_time(), time.monotonic() + LEAST_S, 0
        while time.monotonic() < end_s:
            right = apply_gate(*pair, matrix, 0, truncation)[1]
            gate_count += 1
        is_single = right.single_precision_gates > pair[1].single_precision_gates
        assert is_single == (truncation.precision == "auto"), "the gate has gone in the other precision"
        return (time.thread_time() - began_s) / gate_count

    with ThreadPoolExecutor(at_once) as pool:
        return float(np.mean(list(pool.map(repeat, range(at_once)))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1, help="another one gives new circuits")
    parser.add_argument("--bonds", type=int, nargs="+", default=[64, 128, 256, 512, 1024])
    parser.add_argument("--precisions", nargs="+", choices=["double", "single"], default=["double", "single"])
    parser.add_argument("--at-once", type=int, nargs="+", default=[1, CORES], help="numbers of gates")
    parser.add_argument("--peak", type=float, default=110, help="of one core, in GFlop/s of double precision")
    options = parser.parse_args()
    for bond in options.bonds:
        rng = np.random.default_rng([options.seed, bond])
        pair, matrix = filled_pair(bond, rng), random_gate(rng)
        for precision in options.precisions:
            truncation = Truncation(bond, precision="auto" if precision == "single" else precision)
            least_s = counted_flops(bond) / (1e9 * options.peak) / (2 if precision == "single" else 1)
            print(f"bond {bond:4} {precision}", end="")
            for at_once in options.at_once:
                took_s = time_gate(pair, matrix, truncation, at_once)
                print(f" | {at_once} at once: {1e3 * took_s:.5g} ms, {least_s / took_s:.0%}", end="")
            print(flush=True)


if __name__ == "__main__":
    main()
