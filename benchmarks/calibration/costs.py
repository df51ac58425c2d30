"""What does a climb by estimates cost, against the one run at a cap that is enough?

    python -m benchmarks.calibration.costs [--seed 1] [--only FAMILY ...] [--held-out]

Each circuit of long_families.py runs at its cap. The tolerance is 2.5 times that run's worst error, and the
climb may use twice the cap. Times are the CPU seconds of the gates, on one core each. An error above the
tolerance that is called met fails the benchmark.
"""

import argparse
import math
import os
import sys
import warnings
import zlib
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from qiskit import QuantumCircuit

from benchmarks.calibration.climbs import climb
from benchmarks.calibration.exact import ORACLES, add_gates
from benchmarks.calibration.long_families import HELD_OUT, TUNING

TOLERANCE_PER_ERROR = 2.5
FAMILIES = TUNING | HELD_OUT


def compare(family: str, seed: int) -> tuple[str, float, bool]:
    """The family's row, the climb's time in capped runs, and whether its claim is false."""
    warnings.simplefilter("ignore", UserWarning)
    case = FAMILIES[family](np.random.default_rng([seed, zlib.crc32(family.encode())]))
    add_gates(circuit := QuantumCircuit(case.qubits), case.gates)
    strings = [((qubit, "Z"),) for qubit in range(case.qubits)]
    strings += [((at, a), (at + 1, b)) for at in range(0, case.qubits - 1, 3) for a, b in ("XX", "XY", "ZZ")]
    texts = [" ".join(f"{letter}{qubit}" for qubit, letter in string) for string in strings]
    (oracle,) = ORACLES[case.oracle](case.qubits, [case.gates])
    exact = np.array(list(map(oracle, strings)))

    capped = climb(circuit, case.cap, texts, math.inf)
    tolerance = float(f"{TOLERANCE_PER_ERROR * abs(capped.values - exact).max():.2g}")
    result = climb(circuit, 2 * case.cap, texts, math.inf, tolerance=tolerance, trust="estimate")
    error, capped_s = abs(result.values - exact).max(), capped.timing.kernel_cpu_s
    cost = sum(each.timing.kernel_cpu_s for each in result.ladder or [result]) / capped_s
    cells = [family, case.cap, f"{capped_s:.1f}", f"{tolerance:.1e}", "yes" if result.tolerance_met else "no"]
    cells += [len(result.rungs), f"{cost:.2f}", f"{result.estimated_errors.max() / error:.0f}"]
    return f"| {' | '.join(map(str, cells))} |", cost, bool(result.tolerance_met and error > tolerance)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=FAMILIES, default=list(FAMILIES), metavar="FAMILY")
    parser.add_argument("--held-out", dest="only", action="store_const", const=list(HELD_OUT))
    options = parser.parse_args()
    print("| Family | Cap | Its seconds | Tolerance | Met | Rungs | Climb ÷ cap | Largest estimate ÷ error |")
    print("|---" * 8 + "|")
    costs, is_any_false = [], False
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for row, cost, is_false in pool.map(partial(compare, seed=options.seed), options.only):
            print(row, flush=True)
            costs.append(cost)
            is_any_false |= is_false
    print(f"| Mean | | | | | | {np.mean(costs):.2f} | |")
    sys.exit("A tolerance was met falsely." if is_any_false else 0)


if __name__ == "__main__":
    main()
