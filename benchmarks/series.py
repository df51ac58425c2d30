"""What readings cost a whole job: a series, bars, samples, tables and strings, against one <Z> at the end.

    python benchmarks/series.py [CASE...] [--nodes N] [--threads T] [--pairs 3] [--seed 0]

The two run in turn, through `bondchain run`, and must end in the same state. CPU time is that of every
process. To time another checkout, run this file with that checkout's Python.
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil
import workloads

# A workload, its qubits and layers, the bond cap, and what is read. See `write_observables` for the braces.
CASES = {
    "lab": ("lab", 1500, 400, 64, "--every-layers 100 --observables {neighbours}"),
    "blocks-64": ("fsim", 256, 400, 64, "--every-layers 20"),
    "blocks-256": ("fsim", 256, 120, 256, "--every-layers 6"),
    "blocks-1024": ("fsim", 96, 20, 1024, ""),
    "dense-2": ("lab", 1500, 400, 2, "--every-layers 20"),
    "dense-16": ("lab", 1000, 200, 16, "--every-layers 10"),
    "dense-64": ("lab", 256, 120, 64, "--every-layers 6"),
    "dense-256": ("lab", 128, 20, 256, "--every-layers 2"),
    "dense-1024": ("lab", 96, 12, 1024, ""),
    "bars": ("fsim", 256, 400, 64, "--every-layers 20 --error-bars"),
    "blocks-shots": ("fsim", 256, 24, 128, "--shots 4096 --seed 1"),
    "dense-shots": ("lab", 500, 10, 64, "--shots 4096 --seed 1"),
    "blocks-table": ("fsim", 200, 24, 64, "--correlations ZZ"),
    "dense-table": ("lab", 200, 10, 64, "--correlations ZZ"),
    "string": ("lab", 256, 10, 256, "--observables {string}"),
    "far": ("lab", 256, 10, 256, "--observables {far}"),
}


def timed_run(circuit: Path, *arguments: object) -> tuple[float, float, dict]:
    out, began_s, cpu_s = circuit.with_suffix(".json"), time.monotonic(), {}
    command = [sys.executable, "-m", "bondchain.cli", "run", circuit, "--out", out, *map(str, arguments)]
    run = psutil.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    while run.poll() is None:
        with suppress(psutil.NoSuchProcess):  # Nobody waits for a node, so its time is not its parent's.
            cpu_s |= {each.pid: sum(each.cpu_times()[:2]) for each in [run, *run.children(recursive=True)]}
        with suppress(psutil.TimeoutExpired):
            run.wait(0.2)
    assert run.returncode == 0, "the run failed"
    return time.monotonic() - began_s, sum(cpu_s.values()), json.loads(out.read_text())


def write_observables(folder: Path, qubits: int) -> dict[str, Path]:
    lists = {
        "neighbours": [f"Z{i}" for i in range(qubits)] + [f"Z{i} Z{i + 1}" for i in range(qubits - 1)],
        "string": [" ".join(f"Z{i}" for i in range(10, qubits - 10))],
        "far": [f"Z10 Z{qubits - 11}"],
    }
    for name, lines in lists.items():
        (folder / name).write_text("\n".join(lines))
    return {name: folder / name for name in lists}


def compare(case: str, seed: int, shape: list[str], folder: Path) -> None:
    workload, qubits, layers, max_bond, wanted = CASES[case]
    circuit = workloads.write(folder / "circuit.qasm", workload, qubits, layers, seed)
    kinds = {"one <Z>": "--observe Z0", "all": wanted.format(**write_observables(folder, qubits))}
    digests = set()
    for kind in sorted(kinds, reverse=seed % 2 == 1):
        wall_s, cpu_s, result = timed_run(circuit, "--max-bond", max_bond, *shape, *kinds[kind].split())
        digests.add(result["state_digest"])
        timing = result["timing"]
        print(
            f"{case:13}{kind:8} wall {wall_s:6.2f} s, after the last gate {timing['readout_s']:5.2f} s   "
            f"CPU {cpu_s:6.1f} s, in gates {timing['kernel_cpu_s']:6.1f} s, "
            f"in readings {timing.get('reading_cpu_s', float('nan')):5.1f} s",
            flush=True,
        )
    assert len(digests) == 1, "reading has changed the state"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", help=f"by default, all: {', '.join(CASES)}")
    for name, default in {"nodes": None, "threads": None, "pairs": 3, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    shape = [f"--{name}={count}" for name in ("nodes", "threads") if (count := getattr(args, name))]
    with tempfile.TemporaryDirectory() as folder:
        for case in args.cases or CASES:
            for pair in range(args.pairs):
                compare(case, args.seed + pair, shape, Path(folder))


if __name__ == "__main__":
    main()
