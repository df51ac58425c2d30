"""Hold `bondchain plan` against the real runs of the same commands. Prints a Markdown table.

    python -m benchmarks.plans [tuning | held_out | wide] [--only NAME...] [--keep FOLDER] [--plans-only]

`tuning` has the jobs by which the planner's constants were chosen. `held_out` has twenty others, of ten
seconds to ten minutes on four cores, and `wide` a few for 32. `target` is too large but for --plans-only.
Memory is the sum of the resident sizes of all the command's processes. With --keep, real runs are made once.
"""

import argparse
import json
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
import psutil
from qiskit import qpy

from benchmarks import large_bonds, lattices, workloads
from benchmarks.lists import shots, sweeps
from benchmarks.quenches import KINDS, Quench
from bondchain.circuit.dynamic.noise import as_json

COMMAND = str(Path(sys.executable).absolute().with_name("bondchain"))
LOOK_EVERY_S = 0.05

Files = Callable[
    [Path], str
]  # It writes a job's files into a folder, and returns the arguments that name them.


def workload(name: str, qubits: int, layers: int, seeds=(0,), barriers: int = 0) -> Files:
    def write(folder: Path) -> str:
        paths = (
            workloads.write(folder / f"{name}{seed}.qasm", name, qubits, layers, seed, barriers)
            for seed in seeds
        )
        return " ".join(path.name for path in paths)

    return write


def quench(*arguments) -> Files:
    def write(folder: Path) -> str:
        large_bonds.write(made := Quench(*arguments), folder)
        return f"{made.kind}.qasm --observables {made.kind}.txt"

    return write


def as_qpy(circuit, folder: Path) -> str:
    with (folder / "circuit.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    return "circuit.qpy"


def lattice(edges, step_count: int) -> Files:
    return lambda folder: as_qpy(lattices.ising(edges, step_count), folder)


def dynamic(name: str, qubits: int, seed: int = 0) -> Files:
    def write(folder: Path) -> str:
        circuit, model = shots.CIRCUITS[name](qubits, seed)
        if model:
            (folder / "noise.json").write_text(as_json(model))
        return as_qpy(circuit, folder) + " --noise noise.json" * bool(model)

    return write


def sweep(name: str, qubits: int, point_count: int) -> Files:
    def write(folder: Path) -> str:
        circuit, _ = sweeps.CASES[name](qubits, rng := np.random.default_rng(0))
        np.save(folder / "points.npy", rng.uniform(-1, 1, (point_count, circuit.num_parameters)))
        return f"{as_qpy(circuit, folder)} --parameters points.npy"

    return write


def after(first: Files, cap: int, second: Files) -> Files:
    def write(folder: Path) -> str:
        measure(f"run {first(folder)} --max-bond {cap} --save-state state", folder)
        return f"{second(folder)} --start-state state"

    return write


new = partial(workload, seeds=(7,))
JOBS: dict[str, dict[str, tuple[Files, str]]] = {
    "tuning": {
        "lab-64": (workload("lab", 600, 300), "--max-bond 64"),
        "lab-512": (workload("lab", 40, 30), "--max-bond 512"),
        "ising": (workload("ising", 100, 36), "--max-bond 256"),
        "heisenberg-series": (workload("heisenberg", 60, 60), "--max-bond 512 --every-layers 4"),
        "hubbard": (workload("hubbard", 36, 6), "--max-bond 3072"),
        "front": (workload("front", 80, 200), "--max-bond 8192"),
        "disordered": (workload("disordered", 400, 3000), "--max-bond 96 --cutoff 1e-10"),
        "hotspot": (workload("hotspot", 300, 300), "--max-bond 256 --cutoff 1e-10"),
        "windows": (new("windows", 400, 400), "--max-bond 256 --cutoff 1e-10"),
        "chain": (workload("chain", 40, 60), "--max-bond 256"),
        "grid": (quench("grid", 25, 1400, 10), "--max-bond 1400"),
        "table": (workload("fsim", 100, 14), "--max-bond 512 --correlations XX --shots 20000 --entropies"),
        "tolerance": (workload("heisenberg", 40, 70), "--tolerance 1e-2"),
        "tolerance-ising": (workload("ising", 40, 40), "--tolerance 1e-3"),
        "list": (workload("parity", 40, 40, seeds=range(10)), "--max-bond 256"),
        "sweep": (sweep("su2", 40, 10_000), "--max-bond 64"),
        "noisy": (dynamic("noisy", 30), "--max-bond 32 --shots 600"),
        "monitored": (dynamic("monitored", 30), "--max-bond 256 --shots 16"),
    },
    "held_out": {
        "long-brickwork": (new("distinct", 1500, 500), "--max-bond 48"),
        "staircase": (new("staircase", 60, 56), "--max-bond 384"),
        "idle": (new("idle", 240, 200), "--max-bond 200 --nodes 2 --threads 2"),
        "moving-spots": (new("moving", 240, 128), "--max-bond 1024 --cutoff 1e-10"),
        "small-steps": (new("steps_z2", 60, 3200), "--max-bond 4096 --cutoff 1e-12"),
        "capped-steps": (new("steps_u1", 160, 3000), "--max-bond 96"),
        "exact-quench": (new("hopping", 50, 32), "--max-bond 65536"),
        "threshold": (new("hopping", 60, 44), "--threshold 1e-8"),
        "two-charges": (quench("hubbard", 52, 8192, 10, 7), "--max-bond 8192"),
        "dense": (quench("strong", 34, 900, 6, 7), "--max-bond 900"),
        "torus-series": (lattice(lattices.grid(5, 6, wraps=True), 6), "--max-bond 600 --at-barriers"),
        "heavy-hex": (lattice(lattices.heavy_hex(7, 15), 8), "--max-bond 320 --truncation compensated"),
        "light-cone": (new("ising", 300, 50), "--max-bond 1024 --light-cone --observe Z150 --observe X155"),
        "error-bars": (new("heisenberg", 100, 64, barriers=8), "--max-bond 1100 --error-bars --at-barriers"),
        "tolerance-bars": (new("hopping", 60, 36), "--tolerance 1e-3 --max-bond 4096"),
        "tolerance-estimate": (new("parity", 80, 44), "--tolerance 1e-3 --trust estimate"),
        "samples": (new("distinct", 60, 24), "--max-bond 128 --shots 300000 --correlations ZZ"),
        "start-state": (after(new("hopping", 48, 26), 512, new("heisenberg", 48, 20)), "--max-bond 1024"),
        "list": (workload("disordered", 40, 600, seeds=range(7, 67)), "--max-bond 128 --cutoff 1e-12"),
        "sweep": (sweep("qaoa", 30, 4000), "--max-bond 64"),
        "damped-shots": (dynamic("damped", 24, 7), "--max-bond 48 --shots 400"),
    },
    "wide": {
        "brickwork": (workload("ising", 1000, 300, seeds=[8]), "--max-bond 64"),
        "one-charge": (workload("fsim", 44, 20, seeds=[8]), "--max-bond 2048"),
        "front": (workload("front", 100, 250, seeds=[8], barriers=25), "--max-bond 16384 --at-barriers"),
        "sweep": (sweep("xxz", 30, 16_000), "--max-bond 64"),
    },
    "target": {
        f"{kind}-{bond}": (quench(kind, qubits, bond, layers), f"--max-bond {bond} --cores 768")
        for kind, (qubits, bond, layers) in [
            *zip(KINDS, large_bonds.SIZES["target"], strict=True),
            ("hubbard", (120, 65536, 10)),
        ]
    },
}


def measure(arguments: str, folder: Path) -> tuple[float, int]:
    """The command's seconds and its peak memory. What it prints is left in the folder."""
    with (folder / "out").open("w") as out, (folder / "log").open("w") as log:
        began_s, peak_bytes, family, look_count = time.monotonic(), 0, [], 0
        process = psutil.Popen([COMMAND, *arguments.split()], cwd=folder, stdout=out, stderr=log)
        while process.poll() is None:
            with suppress(psutil.Error):
                if (look_count := look_count + 1) % 10 == 1:  # Finding the children is dear.
                    family = [process, *process.children(recursive=True)]
                peak_bytes = max(peak_bytes, sum(each.memory_info().rss for each in family))
            time.sleep(LOOK_EVERY_S)
    if process.returncode:
        sys.exit((folder / "log").read_text())
    return time.monotonic() - began_s, peak_bytes


def score(name: str, files: Files, options: str, folder: Path, plans_only: bool) -> tuple[bool, bool, bool]:
    """Prints a row. Returns whether the time, the memory and the plan's own cost are within their limits."""
    folder.mkdir(parents=True, exist_ok=True)
    named, real = folder / "arguments", folder / "real.json"
    if not named.exists():
        named.write_text(files(folder))
    arguments = f"{named.read_text()} {options}"
    plan_s, _ = measure(f"plan {arguments} --json", folder)
    (folder / "log").rename(folder / "plan.log")
    plan = json.loads((folder / "out").rename(folder / "plan.json").read_text())
    if not (real.exists() or plans_only):
        real.write_text(json.dumps(measure(f"run {arguments} --out result.json", folder)))
        (folder / "log").rename(folder / "progress")
    real_s, real_bytes = json.loads(real.read_text()) if real.exists() else (np.nan, np.nan)
    of_time, of_memory = plan["seconds"] / real_s, plan["peak_bytes"] / real_bytes
    cells = (
        name,
        f"{plan['largest_bond']:,}",
        f"{plan_s:.1f}",
        f"{plan['seconds']:,.0f}",
        f"{real_s:.0f}",
        f"{of_time:.2f}",
    )
    sizes = f"{plan['peak_bytes'] / 2**20:,.0f}", f"{real_bytes / 2**20:,.0f}", f"{of_memory:.2f}"
    print("|", " | ".join([*cells, *sizes]), "|", flush=True)
    return 0.5 <= of_time <= 2, 0.8 <= of_memory <= 2, real_s < 60 or plan_s <= real_s / 5


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("jobs", nargs="?", choices=list(JOBS), default="held_out")
    parser.add_argument("--only", nargs="+", metavar="NAME")
    parser.add_argument("--keep", type=Path, metavar="FOLDER")
    parser.add_argument("--plans-only", action="store_true")
    given = parser.parse_args()
    print("| Job | Bond | Plan took, s | Planned s | Real s | Ratio | Planned MiB | Real MiB | Ratio |")
    print("|---" * 9 + "|")
    with tempfile.TemporaryDirectory() as scratch:
        verdicts = [
            score(name, *JOBS[given.jobs][name], Path(given.keep or scratch, name), given.plans_only)
            for name in given.only or JOBS[given.jobs]
        ]
    if not given.plans_only:
        of_time, of_memory, of_cost = np.sum(verdicts, axis=0)
        print(f"Of {len(verdicts)}: time {of_time}, memory {of_memory}, cost {of_cost} within their limits.")


if __name__ == "__main__":
    main()
