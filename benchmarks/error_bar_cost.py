"""What `--error-bars` adds to the wall time of a whole job on this host. Prints one line of JSON.

error_bar_cost.py lab --qubits 64 --layers 100 --bond 256
"""

import argparse
import json
import os
import statistics
import tempfile
import time
from pathlib import Path

import workloads
from job import bondchain


def timed(circuit: Path, *options: object) -> dict[str, float]:
    """CPU time is that of all the job's processes. On a busy host it is the steadier figure."""
    began_s, before = time.monotonic(), os.times()
    bondchain("run", circuit, *options)
    after = os.times()
    cpu_s = after.children_user + after.children_system - before.children_user - before.children_system
    return {"wall_s": round(time.monotonic() - began_s, 2), "cpu_s": round(cpu_s, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("name", choices=workloads.NAMES)
    parser.add_argument("--qubits", type=int, default=64)
    parser.add_argument("--layers", type=int, default=100)
    parser.add_argument("--bond", type=int, default=256)
    parser.add_argument("--repeats", type=int, default=3)
    args, plain, with_bars = parser.parse_args(), [], []
    with tempfile.TemporaryDirectory() as folder:
        for seed in range(args.repeats):
            circuit = workloads.write(Path(folder, "circuit.qasm"), args.name, args.qubits, args.layers, seed)
            plain.append(timed(circuit, "--max-bond", args.bond))
            with_bars.append(timed(circuit, "--max-bond", args.bond, "--error-bars"))
    added = {
        key: round(statistics.median(b[key] / a[key] - 1 for a, b in zip(plain, with_bars, strict=True)), 3)
        for key in plain[0]
    }
    print(json.dumps(vars(args) | {"added": added, "plain": plain, "with_bars": with_bars}))


if __name__ == "__main__":
    main()
