"""What groups gain: jobs with at most two large gates at a time, by default and with `--no-lend`.

    .venv/bin/python -m benchmarks.lending [CASE...] [--size small] [--link 10,0.2] [--only lend]

short_chain  A Hubbard chain that is just long enough to fill its bond: two U(1) charges.
hot_region   One such stretch in a long chain of small bonds: U(1).
wide_chain   A Hubbard chain whose large gates fill every node. Groups must cost it nothing.

Each job is checked against its exact values, and both ways must give the same bits. The links are slowed as
in runtime/net/slow_link.py. A size with fewer threads or smaller bonds has them slowed to match, so that a
gate and its bytes take their times in about the same proportion.
"""

import argparse
import os
import sys
from pathlib import Path
from typing import NamedTuple

from benchmarks.large_bonds import time_job, write
from benchmarks.quenches import SMALL_STEP, Quench, Step

CASES = ("short_chain", "hot_region", "wide_chain")
LARGE = 0.8  # A gate is large if both its outer bonds are this share of the cap.


class Size(NamedTuple):
    bonds: tuple[int, int, int]  # In the order of CASES.
    layers: int  # After the bond has grown.
    nodes: int
    threads: int
    link: str


SIZES = {
    "tiny": Size((64, 64, 32), 4, 2, 1, "10,0.2"),
    "small": Size((4096, 2048, 1024), 10, 4, 1, "5,0.2"),
    "full": Size((8192, 4096, 3072), 20, 8, 4, "10,0.2"),
}


class HeldQuench(Quench):
    """Small steps keep its bond full, so that it can be as shallow as a slow host needs."""

    def _hold(self, steps: list[Step], layers: int) -> None:
        depth = self._depths[self._middle] + layers
        while self._depths[self._middle] < depth:
            self._apply(self.step(SMALL_STEP))

    def _move_spots(self, layers: int) -> None:
        """One spot, which stays. Its bonds can only double from site to site, so few reach the cap."""
        self._apply(self.step(1))
        width = 2 * self.bond.bit_length() - 2
        self._bonds = list(range(self._middle - width // 2, self._middle + width // 2 - 1))
        self._hold(self._grow(), layers)


def quench_of(case: str, bond: int, layers: int, seed: int) -> Quench:
    qubits = 2 * bond.bit_length() + 2 if case == "short_chain" else 120
    return HeldQuench("hot_spot" if case == "hot_region" else "hubbard", qubits, bond, layers, seed)


def large_gates_abreast(bonds: list[int], cap: int) -> int:
    """At most. Neighbouring gates share a site, so only every second one can run at a time."""
    return (sum(min(outer) >= LARGE * cap for outer in zip(bonds, bonds[2:], strict=False)) + 1) // 2


def compare(case: str, quench: Quench, ways: list[str], options: list[str]) -> bool:
    jobs = {}
    for way in ways:
        print(f"{case} --{way}: ", end="")
        jobs[way] = job = time_job(quench, [*options, f"--{way}"])
        counts, abreast = (
            job.result["counts"],
            large_gates_abreast(job.result["bond_dimensions"], quench.bond),
        )
        print(
            f"    gates {job.result['timing']['gates_s']:.1f} s, {abreast} large at a time,",
            f"{counts['lent_tasks']} lent tasks, {counts['layout_epochs']} layouts,",
            f"{counts['restarts']} restarts, cuts",
            *dict.fromkeys(str(frame["cuts"]) for frame in job.result["timeline"]),
            flush=True,
        )
    are_equal = len({job.result["state_digest"] for job in jobs.values()}) == 1
    if len(jobs) == 2:
        alone, lent = jobs["no-lend"], jobs["lend"]
        of_gates = alone.result["timing"]["gates_s"] / lent.result["timing"]["gates_s"]
        bits = "equal bits" if are_equal else "OTHER BITS"
        print(f"{case}: {alone.wall_s / lent.wall_s:.2f} times as fast, its gates {of_gates:.2f}, {bits}")
    return are_equal and all(job.is_right for job in jobs.values())


def main(arguments: list[str]) -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help="by default all")
    parser.add_argument("--size", choices=list(SIZES), default="small", help="full needs 32 cores")
    for name in "--bond", "--layers", "--nodes", "--threads":
        parser.add_argument(name, type=int, help="instead of the size's")
    parser.add_argument("--link", help="likewise: Gbit/s, and a round trip in ms")
    parser.add_argument("--seed", type=int, default=0, help="another one gives new circuits")
    parser.add_argument("--only", choices=["lend", "no-lend"])
    parser.add_argument(
        "--write", type=Path, metavar="FOLDER", help="only write the circuits, to FOLDER/CASE"
    )
    given, are_right = parser.parse_args(arguments), True
    if unknown := set(given.cases) - set(CASES):
        parser.error(f"there is no case {unknown.pop()}")
    size = SIZES[given.size]
    os.environ["BONDCHAIN_LINK"] = given.link or size.link
    options = ["--nodes", str(given.nodes or size.nodes), "--threads", str(given.threads or size.threads)]
    for case in given.cases or CASES:
        layers = size.layers if given.layers is None else given.layers
        quench = quench_of(case, given.bond or size.bonds[CASES.index(case)], layers, given.seed)
        if given.write:
            write(quench, given.write / case)
        else:
            are_right &= compare(case, quench, [given.only] if given.only else ["no-lend", "lend"], options)
    return are_right


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
