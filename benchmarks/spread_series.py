"""A series at large bonds: the jobs of lending.py, read after every step at the cap, and only at the end.

    BONDCHAIN_LINK=1,0.2 python -m benchmarks.spread_series short_chain --bond 4096 -- --nodes 16 --threads 2

Each way reads every Z, and all but `Z` also ZZ and XX on every bond. The last values are checked.
"""

import argparse
import sys

from benchmarks.large_bonds import time_job
from benchmarks.lending import CASES, HeldQuench, quench_of
from benchmarks.quenches import SMALL_STEP, Step

WAYS = "end", "Z", "all"


class SteppedQuench(HeldQuench):
    reads_pairs = True

    def _hold(self, steps: list[Step], layers: int) -> None:
        self.step_ends, depth = [], self._depths[self._middle] + layers
        while self._depths[self._middle] < depth:
            self.step_ends.append(len(self.gates))
            self._apply(self.step(SMALL_STEP))
        # A short chain may overshoot its bond by far, and the check goes by this.
        self.tail = max(self.tail, self._weight_beyond_the_bond(self._modes_across(self._middle - 1)))

    def qasm(self) -> str:
        lines = super().qasm().splitlines()
        first = len(lines) - len(self.gates)
        for end in reversed(self.step_ends):
            lines.insert(first + end, "barrier q;")
        return "\n".join([*lines, ""])

    def exact_values(self) -> dict[str, float]:
        return {
            name: value
            for name, value in super().exact_values().items()
            if self.reads_pairs or " " not in name
        }


def main(arguments: list[str]) -> bool:
    own = arguments[: arguments.index("--")] if "--" in arguments else arguments
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("--bond", type=int, default=4096)
    parser.add_argument("--layers", type=int, default=24)
    parser.add_argument("--seed", type=int, default=0, help="another one gives a new circuit")
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    given, are_right = parser.parse_args(own), True
    plain = quench_of(given.case, given.bond, 0, given.seed)
    quench = SteppedQuench(plain.kind, plain.qubits, given.bond, given.layers, given.seed)
    for way in given.ways:
        print(f"{way}: ", end="")
        quench.reads_pairs = way != "Z"
        job = time_job(quench, arguments[len(own) + 1 :] + ["--at-barriers"] * (way != "end"))
        timing, are_right = job.result["timing"], are_right and job.is_right
        print(f"    gates {timing['gates_s']:.1f} s, readings' CPU {timing['reading_cpu_s']:.1f},", end=" ")
        print(job.result["counts"]["lent_tasks"], "lent tasks", flush=True)
    return are_right


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
