"""Time one whole job, from the circuit file to the answer, and print one line of JSON.

    job.py lab --qubits 512 --layers 1000 --cores 32 -- --max-bond 64          on this host
    job.py lab --cores 96 --cluster -- --max-bond 128                          on $BONDCHAIN_SERVER

What follows `--` goes to `bondchain run` or `bondchain submit`. With --check, the answer is compared with
that of a single node, which is not timed. This host gets a node for each core, unless the settings name
--nodes or --threads, or --default-shape leaves the choice to bondchain. The release that is timed is that of
the Python which runs this script, so another checkout's .venv/bin/python times an older one.
A workload of free fermions is also held against its exact answer.

    busy       = kernel_cpu_s / cores / gates_s, which counts no spinning or waiting
    efficiency = the larger of busy and critical_path_s / gates_s
"""

import argparse
import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import free_fermions
import workloads

WORKLOADS = Path(__file__).with_name("workloads.py")


def bondchain(*arguments: object) -> str:
    command = [sys.executable, "-m", "bondchain.cli", *map(str, arguments)]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode:
        raise SystemExit(done.stderr)
    return done.stdout


def timed_job(circuit: Path, settings: list[str], cores: int, on_cluster: bool) -> dict[str, Any]:
    out, began_s = circuit.with_suffix(".json"), time.monotonic()
    if on_cluster:
        run = bondchain("submit", circuit, *settings).split()[-1]
        bondchain("result", run, "--wait", "--out", out)
    else:
        bondchain("run", circuit, *settings, "--out", out)
    wall_s, result = time.monotonic() - began_s, json.loads(out.read_text())
    timing = result["timing"] | {"wall_s": wall_s}
    limit_s = max(timing["kernel_cpu_s"] / cores, timing["critical_path_s"])
    figures = timing | {
        "efficiency": limit_s / timing["gates_s"],
        "busy": timing["kernel_cpu_s"] / cores / timing["gates_s"],
        "outside_gates": 1 - timing["gates_s"] / wall_s,
    }
    rounded = {name: round(value, 3) for name, value in figures.items()}
    return rounded | result["counts"] | {"gates": result["gate_count"], "digest": result["state_digest"]}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("workload")
    parser.add_argument("--qubits", type=int, default=1500)
    parser.add_argument("--layers", type=int)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--cores", type=int, required=True)
    parser.add_argument("--cluster", action="store_true")
    parser.add_argument("--check", action="store_true")
    parser.add_argument("--default-shape", action="store_true")
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args, settings = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]
    with tempfile.TemporaryDirectory() as scratch:
        circuit = Path(scratch) / f"{args.workload}.qasm"
        sizes = [
            f"--{name}={value}" for name in ("qubits", "layers", "seed") if (value := getattr(args, name))
        ]
        subprocess.run([sys.executable, WORKLOADS, args.workload, circuit, *sizes], check=True)
        has_shape = args.cluster or args.default_shape or {"--nodes", "--threads"} & set(settings)
        shape = [] if has_shape else ["--nodes", str(args.cores)]
        row = timed_job(circuit, [*shape, *settings], args.cores, args.cluster)
        if args.workload in workloads.FREE_FERMIONS:
            layers = args.layers or workloads.DEFAULT_LAYERS[args.workload]
            exact = free_fermions.exact_z(args.workload, args.qubits, layers, args.seed)
            found = json.loads(circuit.with_suffix(".json").read_text())["observables"]
            row |= free_fermions.errors(found, exact) if len(found) == len(exact) else {}
        if args.check:
            alone = timed_job(circuit, [*settings, "--nodes", "1", "--threads", str(args.cores)], 1, False)
            assert alone["digest"] == row["digest"], "one node gives another answer"
    print(json.dumps({"workload": " ".join([args.workload, *sizes, *settings])} | row))


if __name__ == "__main__":
    main()
