"""Whole jobs at small bonds against an older release, where overheads count for more than arithmetic.

    python benchmarks/small_bonds.py PYTHON [--bonds 1 4] [--workloads lab] [--ways reference] [--pairs 3]

PYTHON is the interpreter of an environment that has the older release. The two run in turn, from the circuit
file to every <Z>, start-up and compiling included. A cell gives the old wall time, and then the new over the
old for wall time and for the CPU time of all processes, each the least of its runs. It needs Linux.
"""

import argparse
import ctypes
import itertools
import json
import os
import resource
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import workloads

PR_SET_CHILD_SUBREAPER = 36
WAYS = {"reference": ["reference"], "1-node": ["run", "--nodes", "1"], "3-nodes": ["run", "--nodes", "3"]}
QUBITS = 200
LAYERS = {1: 1600, 2: 1600, 4: 1600, 8: 800, 16: 240, 32: 80, 64: 40}  # By bond: a few seconds each.
SERIES_POINTS = 20


def timed(python: str, arguments: list[str], out: Path) -> tuple[float, float]:
    """The CPU time and the wall time of one command."""
    before, began_s = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    command = [python, "-m", "bondchain.cli", *arguments, "--out", out]
    subprocess.run(command, check=True, capture_output=True)
    wall_s = time.monotonic() - began_s
    with suppress(ChildProcessError):
        while True:
            os.wait()
    after = resource.getrusage(resource.RUSAGE_CHILDREN)
    return after.ru_utime + after.ru_stime - before.ru_utime - before.ru_stime, wall_s


def compare(old_python: str, arguments: list[str], pairs: int, scratch: Path) -> str:
    pythons = {"old": old_python, "new": sys.executable}
    times: dict[str, list[tuple[float, float]]] = {release: [] for release in pythons}
    for pair in range(pairs):
        for release in sorted(pythons, reverse=pair % 2 == 0):
            times[release].append(timed(pythons[release], arguments, scratch / f"{release}.json"))
    results = [json.loads((scratch / f"{release}.json").read_text()) for release in pythons]
    assert results[0]["gate_count"] == results[1]["gate_count"]
    assert results[0]["observables"].keys() == results[1]["observables"].keys()
    old, new = (np.min(times[release], axis=0) for release in pythons)
    return f"{old[1]:.1f} s: {new[1] / old[1]:.2f}, {new[0] / old[0]:.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("old_python")
    parser.add_argument("--bonds", nargs="+", type=int, choices=LAYERS, default=[*LAYERS])
    parser.add_argument("--workloads", nargs="+", default=["lab", "heisenberg", "parity"])
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=[*WAYS])
    parser.add_argument("--series", action="store_true", help=f"read every <Z> {SERIES_POINTS} times")
    parser.add_argument("--pairs", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)  # So that the time of orphaned nodes is counted.
    print("| Circuit | Way | Bond", " | ".join(map(str, args.bonds)), "|")
    with tempfile.TemporaryDirectory() as folder:
        scratch = Path(folder)
        os.environ.pop("PYTHONDONTWRITEBYTECODE", None)  # Both get bytecode, however they were installed.
        os.environ.setdefault("PYTHONPYCACHEPREFIX", str(scratch / "bytecode"))
        for name, way in itertools.product(args.workloads, args.ways):
            cells = []
            for bond in args.bonds:
                circuit = workloads.write(scratch / "circuit.qasm", name, QUBITS, LAYERS[bond], args.seed)
                arguments = [*WAYS[way], str(circuit), "--max-bond", str(bond)]
                arguments += ["--every-layers", str(LAYERS[bond] // SERIES_POINTS)] * args.series
                cells.append(compare(args.old_python, arguments, args.pairs, scratch))
            print(f"| `{name}` | {way} |", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
