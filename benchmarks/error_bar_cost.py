"""What `--error-bars` adds to the wall time of a whole job on this host. Prints one line of JSON.

error_bar_cost.py lab --qubits 64 --layers 100 --bond 256
"""

import argparse
import json
import statistics
import tempfile
import time
from pathlib import Path

import workloads
from job import bondchain


def wall_s(circuit: Path, *options: object) -> float:
    began_s = time.monotonic()
    bondchain("run", circuit, *options)
    return round(time.monotonic() - began_s, 2)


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
            plain.append(wall_s(circuit, "--max-bond", args.bond))
            with_bars.append(wall_s(circuit, "--max-bond", args.bond, "--error-bars"))
    added = statistics.median(after / before - 1 for before, after in zip(plain, with_bars, strict=True))
    print(json.dumps(vars(args) | {"plain_s": plain, "with_bars_s": with_bars, "added": round(added, 3)}))


if __name__ == "__main__":
    main()
