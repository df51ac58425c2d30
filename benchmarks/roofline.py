"""How near a dense gate comes to the peak of a core: alone, and with a copy of it on every core.

    .venv/bin/python PATH/TO/roofline.py [--seed 1] [--bonds 256 1024] [--at-once 1 32]

The gate is the middle one of a random circuit that has filled its bonds. Its flops are counted as release 0.2
executed them, so a kernel that does less work gets credit for that. This can time any checkout from 0.2 on.
The peak is measured with as many threads at once, as two virtual cores may share one core's multipliers.
"""

import argparse
import ctypes
import os
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from msgspec.structs import replace

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.site import Site, zero_site

CORES = len(os.sched_getaffinity(0))
LEAST_S = 1.0
MULTIPLY_ADDS = """
#ifdef __AVX512F__
typedef double Register __attribute__((vector_size(64)));
#else
typedef double Register __attribute__((vector_size(32)));
#endif
volatile Register numbers[12];
double count_flops(long rounds) {
    Register sums[12], factor = numbers[0];
    for (int i = 0; i < 12; i++) sums[i] = numbers[i];
    for (long done = 0; done < rounds; done++)
        _Pragma("GCC unroll 12") for (int i = 0; i < 12; i++) sums[i] = sums[i] * factor + factor;
    for (int i = 0; i < 12; i++) numbers[i] = sums[i];
    return rounds * 12.0 * 2 * sizeof(Register) / sizeof(double);
}
"""


def peak_flops_per_s(at_once: int) -> float:
    """In double precision, of each of so many threads that do nothing but fused multiply-adds."""
    with tempfile.TemporaryDirectory() as folder:
        options = "-O3 -march=native -mtune=generic --param=avoid-fma-max-bits=0 -shared -fPIC -x c - -o"
        subprocess.run(
            ["cc", *options.split(), f"{folder}/peak.so"], input=MULTIPLY_ADDS.encode(), check=True
        )
        library = ctypes.CDLL(f"{folder}/peak.so")
    count_flops = ctypes.CFUNCTYPE(ctypes.c_double, ctypes.c_long)(("count_flops", library))

    def measure(_: int) -> float:
        began_s = time.thread_time()
        return count_flops(300_000_000) / (time.thread_time() - began_s)

    with ThreadPoolExecutor(at_once) as pool:
        return float(np.mean(list(pool.map(measure, range(at_once)))))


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
    options = parser.parse_args()
    peaks = {at_once: peak_flops_per_s(at_once) for at_once in options.at_once}
    print(
        "peak of a core", *(f"| {count} at once: {peak / 1e9:.1f} GFlop/s" for count, peak in peaks.items())
    )
    for bond in options.bonds:
        rng = np.random.default_rng([options.seed, bond])
        pair, matrix = filled_pair(bond, rng), random_gate(rng)
        for precision in options.precisions:
            truncation = Truncation(bond, precision="auto" if precision == "single" else precision)
            print(f"bond {bond:4} {precision}", end="")
            for at_once in options.at_once:
                least_s = counted_flops(bond) / peaks[at_once] / (2 if precision == "single" else 1)
                took_s = time_gate(pair, matrix, truncation, at_once)
                print(f" | {at_once} at once: {1e3 * took_s:.5g} ms, {least_s / took_s:.0%}", end="")
            print(flush=True)


if __name__ == "__main__":
    main()
