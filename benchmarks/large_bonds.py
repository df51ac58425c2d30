"""Whole jobs at large bonds: the quenches of quenches.py, in sizes from seconds up to the target.

    .venv/bin/python -m benchmarks.large_bonds [KIND...] [--size small] [--bond N] [-- OPTIONS OF run]

It times the `bondchain` command beside this Python, so another checkout's Python times that checkout.
Each job reads every Z, and ZZ and XX on every bond, and all are checked against their exact values.
With --write FOLDER it only writes KIND.qasm, KIND.txt (the observables) and KIND.json (their values).
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.quenches import KINDS, TAIL, Quench

# Qubits, bond and layers at that bond, in the order of KINDS.
SIZES = {
    "tiny": [(24, 64, 10), (16, 48, 10), (56, 64, 24), (20, 32, 10), (20, 32, 10)],
    "small": [(48, 1024, 12), (36, 512, 20), (96, 512, 48), (48, 256, 40), (32, 256, 20)],  # CPU seconds.
    "medium": [(64, 4096, 12), (36, 2048, 20), (120, 1024, 96), (64, 512, 60), (40, 512, 40)],
    "host": [(120, 8192, 12), (64, 2560, 20), (200, 2048, 96), (100, 1024, 60), (48, 1024, 80)],  # 32 cores.
    "target": [(120, 32768, 30), (64, 16384, 50), (200, 16384, 48), (80, 8192, 50), (56, 4096, 60)],
}
SYMMETRIES = {"hubbard": "U(1)xU(1)", "grid": "U(1)", "hot_spot": "U(1)", "ising": "Z2", "strong": "none"}
ERROR_PER_ROOT_OF_TAIL = 10  # At most. Truncation leaves up to about 1.


class TimedJob(NamedTuple):
    result: dict[str, Any]
    wall_s: float
    is_right: bool  # Its answers are, and it was of the kind that was meant.


def write(quench: Quench, folder: Path) -> None:
    values = quench.exact_values()
    folder.mkdir(parents=True, exist_ok=True)
    (folder / f"{quench.kind}.qasm").write_text(quench.qasm())
    (folder / f"{quench.kind}.txt").write_text("\n".join(values))
    (folder / f"{quench.kind}.json").write_text(json.dumps(values))


def time_job(quench: Quench, options: list[str]) -> TimedJob:
    """Prints one line."""
    kind = quench.kind
    job = f"run {kind}.qasm --observables {kind}.txt --max-bond {quench.bond} --dir run --out result.json"
    command = [str(Path(sys.executable).absolute().with_name("bondchain")), *job.split(), *options]
    with tempfile.TemporaryDirectory() as folder:
        write(quench, Path(folder))
        began_s, system_s = time.monotonic(), os.times().children_system
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        wall_s, system_s = time.monotonic() - began_s, os.times().children_system - system_s
        if done.returncode:
            sys.exit(done.stderr)
        result = json.loads(Path(folder, "result.json").read_text())
    error = max(abs(result["observables"][name] - value) for name, value in quench.exact_values().items())
    found = max(result["bond_dimensions"]), result["symmetry"]["name"]
    is_right = error < ERROR_PER_ROOT_OF_TAIL * quench.tail**0.5 and found == (quench.bond, SYMMETRIES[kind])
    timing, cores = result["timing"], len(os.sched_getaffinity(0))
    print(
        f"{kind} {quench.qubits}q bond {found[0]} {found[1]}: {wall_s:.1f} s,",
        f"busy {timing['kernel_cpu_s'] / cores / wall_s:.0%}, gate CPU {timing['kernel_cpu_s']:.0f},",
        f"chain {timing['critical_path_s']:.1f}, reading {timing['readout_s']:.1f}, system {system_s:.0f},",
        f"single {result['counts']['single_precision_gates']}/{result['gate_count']},",
        f"digest {result['state_digest'][:8]}, error {error:.0e} {'ok' if is_right else 'WRONG'}",
        flush=True,
    )
    return TimedJob(result, wall_s, is_right)


def main(arguments: list[str]) -> bool:
    own = arguments[: arguments.index("--")] if "--" in arguments else arguments
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kinds", nargs="*", metavar="KIND", help=f"of {', '.join(KINDS)}; by default all")
    parser.add_argument("--size", choices=list(SIZES), default="small")
    for name in "--qubits", "--bond", "--layers":
        parser.add_argument(name, type=int, help="instead of the size's")
    parser.add_argument("--seed", type=int, default=0, help="another one gives new circuits")
    parser.add_argument("--tail", type=float, default=TAIL, help="a larger one truncates harder")
    parser.add_argument("--write", type=Path, metavar="FOLDER")
    given, are_right = parser.parse_args(own), True
    if unknown := set(given.kinds) - set(KINDS):
        parser.error(f"there is no kind {unknown.pop()}")
    for kind in given.kinds or KINDS:
        qubits, bond, layers = SIZES[given.size][KINDS.index(kind)]
        layers = layers if given.layers is None else given.layers
        quench = Quench(kind, given.qubits or qubits, given.bond or bond, layers, given.seed, given.tail)
        if given.write:
            write(quench, given.write)
        else:
            are_right &= time_job(quench, arguments[len(own) + 1 :]).is_right
    return are_right


if __name__ == "__main__":
    sys.exit(not main(sys.argv[1:]))
