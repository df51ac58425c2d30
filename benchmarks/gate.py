"""Time one gate between bonds that are at the cap, beside what mps/cost.py expects. Prints a Markdown table.

python -m benchmarks.gate [--bonds 64 1024] [--threads 1 8]
"""

import argparse
import time

import numpy as np
from scipy.stats import unitary_group

from bondchain.mps.cost import gate_cost_s
from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import single_threaded
from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor

LEAST_REPEATS, LEAST_S = 3, 1.0


def saturated_sites(bond: int, rng: np.random.Generator) -> list[Site]:
    schmidt = np.exp(-2 * np.arange(bond) / bond)
    tensors = rng.normal(size=(2, bond, 2, 2 * bond)).view(complex) / (4 * bond) ** 0.5
    return [
        Site(index, BlockTensor.from_dense(tensor), schmidt / np.linalg.norm(schmidt))
        for index, tensor in enumerate(tensors)
    ]


def time_gate(bond: int, thread_counts: list[int], rng: np.random.Generator) -> None:
    sites, matrix, first = saturated_sites(bond, rng), unitary_group.rvs(4, 1, rng), None
    for threads in thread_counts:
        times_ms, end_s = [], time.monotonic() + LEAST_S
        while len(times_ms) < LEAST_REPEATS or time.monotonic() < end_s:
            began_s = time.perf_counter()
            left, _ = apply_gate(*sites, matrix, 0, Truncation(bond), threads)
            times_ms.append(1e3 * (time.perf_counter() - began_s))
        first = first or left
        assert np.array_equal(left.tensor, first.tensor), "the number of threads has changed the bits"
        measured = f"{np.median(times_ms):.4g} ({min(times_ms):.4g}-{max(times_ms):.4g})"
        print(f"| {bond} | {threads} | {measured} | {1e3 * gate_cost_s(bond, bond):.4g} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--bonds", type=int, nargs="+", default=[2, 16, 64, 128, 256, 1024])
    parser.add_argument("--threads", type=int, nargs="+", default=[1])
    arguments = parser.parse_args()
    print("| Bond | Threads | Milliseconds: median and range | Expected on one thread |\n|---|---|---|---|")
    with single_threaded():
        for bond in arguments.bonds:
            time_gate(bond, arguments.threads, np.random.default_rng())


if __name__ == "__main__":
    main()
