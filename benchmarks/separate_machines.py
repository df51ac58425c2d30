"""Benchmarks for a cluster of separate machines, at $BONDCHAIN_SERVER, with an operator's token.

    separate_machines.py scaling lab --layers 300 -- --max-bond 128    16 sites a machine, on ever fewer
    separate_machines.py follow echo -- --max-bond 1024                one whole job, watched as it goes

What follows `--` goes to `bondchain submit`. While `follow` runs, kill machines, and it says what each cost.
"""

import argparse
import json
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

import free_fermions
import numpy as np
import workloads
from job import bondchain, timed_job

from bondchain.client import Client

SITES_PER_MACHINE = 16
STALL_LAYERS, LEAST_STALL_S = 3, 1.5  # A run that gets no further for both of these has lost time.
TOLD_EVENTS = ("paused", "restart", "resumed", "retired")


def serving_threads(client: Client) -> dict[str, int]:
    threads = {each.name: sum(n.threads for n in each.nodes if n.responsive) for each in client.machines()}
    return {machine: count for machine, count in threads.items() if count}


def scaling(client: Client, path: Path, args: argparse.Namespace, settings: list[str]) -> None:
    threads = serving_threads(client)
    machines, serving = list(threads), set(threads)
    try:
        for stride in (1, 2, 4, 8, 16):
            for machine in serving - set(machines[::stride]):
                client.declare(machine, "draining")
            serving = set(machines[::stride])
            workloads.write(path, args.workload, SITES_PER_MACHINE * len(serving), args.layers, args.seed)
            row = timed_job(path, settings, sum(map(threads.get, serving)), on_cluster=True)
            layer_ms, gate_ms = 1e3 * row["gates_s"] / args.layers, 1e3 * row["kernel_cpu_s"] / row["gates"]
            times = f"{layer_ms:.1f} ms a layer, {gate_ms:.2f} ms a gate"
            print(f"{len(serving)} machines: {times}, efficiency {row['efficiency']:.0%}")
    finally:
        for machine in set(machines) - serving:
            client.declare(machine, "serving")


def follow(client: Client, path: Path, args: argparse.Namespace, settings: list[str]) -> None:
    """Print the run's id, and at its end one line of JSON."""
    workloads.write(path, args.workload, args.qubits, args.layers, args.seed)
    cores, began_s = sum(serving_threads(client).values()), time.monotonic()
    print(run := bondchain("submit", path, *settings).split()[-1], flush=True)
    records = [(time.monotonic() - began_s, 0)]  # Each time that the run got further than ever, and how far.
    most_nodes = 0

    def on_status(status) -> None:
        nonlocal most_nodes
        most_nodes = max(most_nodes, len(status.nodes))
        if status.gates_done > records[-1][1]:
            records.append((time.monotonic() - began_s, status.gates_done))

    result = client.wait(run, on_status)
    wall_s, timing = time.monotonic() - began_s, result.timing
    times_s, gates = np.array(records).T
    # The time of a layer is taken between these shares of the gates, where bonds have stopped growing.
    from_s, to_s = np.interp([0.4 * result.gate_count, 0.9 * result.gate_count], gates, times_s)
    layer_s = (to_s - from_s) / (0.5 * result.depth)
    stall_s = max(LEAST_STALL_S, STALL_LAYERS * layer_s)
    events = [json.loads(line) for line in client.history(run).splitlines()]
    row = {
        "workload": " ".join(sys.argv[2:]),
        "cores": cores,
        "most_nodes": most_nodes,
        "gates": result.gate_count,
        "wall_s": wall_s,
        **{name: getattr(timing, name) for name in ("compile_s", "gates_s", "readout_s", "kernel_cpu_s")},
        "layer_s": layer_s,
        "busy": timing.kernel_cpu_s / cores / timing.gates_s,
        "efficiency": max(timing.kernel_cpu_s / cores, timing.critical_path_s) / timing.gates_s,
        "counts": str(result.counts),
        "median_bond": float(np.median(result.bond_dimensions)),
        "truncation_error": result.truncation_error,
        "digest": result.state_digest,
        "stalls_at_s_for_s": [(round(a), round(b - a, 1)) for a, b in pairwise(times_s) if b - a > stall_s],
        "events": [
            (round(each["time"] - events[0]["time"], 1), each["event"], each.get("reason", ""))
            for each in events
            if each["event"] in TOLD_EVENTS
        ],
    }
    if args.workload in workloads.FREE_FERMIONS:
        exact = free_fermions.exact_z(args.workload, args.qubits, args.layers, args.seed)
        row |= free_fermions.errors(result.observables, exact)
    print(json.dumps({name: float(f"{x:.4g}") if isinstance(x, float) else x for name, x in row.items()}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("benchmark", choices=["scaling", "follow"])
    parser.add_argument("workload", choices=workloads.NAMES)
    parser.add_argument("--qubits", type=int, default=1500)
    parser.add_argument("--layers", type=int)
    parser.add_argument("--seed", type=int, default=0)
    split = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    args, settings = parser.parse_args(sys.argv[1:split]), sys.argv[split + 1 :]
    args.layers = args.layers or workloads.DEFAULT_LAYERS.get(args.workload, 400)
    with tempfile.TemporaryDirectory() as scratch:
        benchmark = {"scaling": scaling, "follow": follow}[args.benchmark]
        benchmark(Client.from_environment(120), Path(scratch) / f"{args.workload}.qasm", args, settings)


if __name__ == "__main__":
    main()
