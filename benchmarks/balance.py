#!/usr/bin/env python3
"""What moving cuts gain on one host, with real processes and checkpoints on.

    balance.py [hotspot] [uneven] [even] [slow] [ahead] [jump] [--nodes N] [--seed S] [--reference]

hotspot  The hotspot circuit, with moving and with fixed cuts.
uneven   Unequal hot regions, a spreading front, idle stretches and a staircase, likewise.
even     What balancing costs where there is nothing to balance.
slow     One node is stopped for three quarters of the time.
ahead    Hotspot under several bounds on running ahead.
jump     A narrow region goes from bond 64 to 1,024: how soon the cuts follow.

There is one node for each core, and 47 qubits for each node. All runs of a circuit must end in the same
bits; with --reference, in those of the one-node reference too.
"""

import argparse
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import workloads

BONDCHAIN = Path(sys.executable).with_name("bondchain")
QUBITS_PER_NODE = 1500 / 32
HOT = ["--max-bond", "256", "--cutoff", "1e-10"]
CIRCUITS = {  # Layers, and options.
    "hotspot": (400, HOT),
    "regions": (600, HOT),
    "front": (800, ["--max-bond", "128", "--cutoff", "1e-10"]),
    "windows": (200, HOT),
    "idle": (2000, ["--max-bond", "64"]),
    "staircase": (600, ["--max-bond", "64"]),
    "lab": (600, ["--max-bond", "64"]),
}
JUMP_WIDTH = 24
Meddler = Callable[[subprocess.Popen, Path], None]


@dataclass
class Outcome:
    result: dict
    history: list[dict]
    nodes: int

    @property
    def gates_s(self) -> float:
        return self.result["timing"]["gates_s"]

    @property
    def limit_s(self) -> float:
        timing = self.result["timing"]
        return max(timing["kernel_cpu_s"] / self.nodes, timing["critical_path_s"])


class Bench:
    def __init__(self, folder: Path, nodes: int, seed: int, repeats: int, reference: bool) -> None:
        self.folder, self.nodes, self.seed, self.repeats = folder, nodes, seed, repeats
        self.qubits, self.reference = round(nodes * QUBITS_PER_NODE), reference
        self.digests: dict[Path, str] = {}

    def run(self, circuit: Path, options: list[str], tuning: list[str], meddle: Meddler | None) -> Outcome:
        with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
            out, cluster = Path(scratch, "result.json"), Path(scratch, "run")
            if self.reference and circuit not in self.digests:
                command("reference", circuit, *options, "--out", out)
                self.digests[circuit] = json.loads(out.read_text())["state_digest"]
            words = ["run", circuit, *options, *tuning, "--nodes", self.nodes, "--threads", 1, "--out", out]
            with Path(scratch, "log").open("w+") as log:
                process = subprocess.Popen(
                    [BONDCHAIN, *map(str, words), "--dir", cluster], stdout=log, stderr=log
                )
                if meddle:
                    meddle(process, cluster)
                if process.wait():
                    sys.exit(Path(log.name).read_text()[-2000:])
            result = json.loads(out.read_text())
            history = [json.loads(line) for line in command("history", "--dir", cluster).splitlines()]
        if self.digests.setdefault(circuit, result["state_digest"]) != result["state_digest"]:
            sys.exit(f"{circuit.name} {tuning}: the final state differs")
        return Outcome(result, history, self.nodes)

    def compare(self, name: str, variants: dict[str, tuple[list[str], Meddler | None]]) -> None:
        """Run the variants in turn, and print each one's median beside the first's."""
        layers, options = CIRCUITS[name]
        circuit = workloads.write(self.folder / f"{name}.qasm", name, self.qubits, layers, self.seed)
        rounds = [
            [self.run(circuit, options, *how) for how in variants.values()] for _ in range(self.repeats)
        ]
        first_s = statistics.median(outcomes[0].gates_s for outcomes in rounds)
        for label, outcomes in zip(variants, zip(*rounds, strict=True), strict=True):
            times_s = [outcome.gates_s for outcome in outcomes]
            median_s = statistics.median(times_s)
            efficiency = statistics.median(outcome.limit_s / outcome.gates_s for outcome in outcomes)
            counts = outcomes[0].result["counts"]
            print(
                f"{name:9} {label:15} {median_s:6.1f} s ({min(times_s):.1f}-{max(times_s):.1f})"
                f"  x{median_s / first_s:.2f}  efficiency {efficiency:3.0%}"
                f"  {counts['layout_epochs']} layouts, {counts['checkpoints']} checkpoints",
                flush=True,
            )

    def jump(self) -> None:
        first, seen_at = self.qubits // 3, []

        def watch(process: subprocess.Popen, cluster: Path) -> None:
            for status in statuses(process, cluster):
                if status["largest_bond"] > 64:
                    seen_at.append(time.time())
                    return

        rng = random.Random(self.seed)
        lines = [
            'OPENQASM 2.0; include "qelib1.inc";',
            *workloads.definitions(rng),
            f"qreg q[{self.qubits}];",
        ]
        lines += [f"{name} q[{left}],q[{left + 1}];" for name, left in jump_gates(self.qubits, first, rng)]
        circuit = self.folder / "jump.qasm"
        circuit.write_text("\n".join(lines))
        outcome = self.run(circuit, ["--max-bond", "1024", "--cutoff", "1e-10"], [], watch)
        print(
            f"jump to {max(outcome.result['bond_dimensions'])}: {outcome.gates_s:.1f} s against a limit of "
            f"{outcome.limit_s:.1f} s. Nodes on the region, by seconds since it began to grow:"
        )
        counts = [
            (
                event["time"],
                sum(r["start"] < first + JUMP_WIDTH and r["stop"] > first for r in event["ranges"]),
            )
            for event in outcome.history
            if event["event"] == "layout"
        ]
        changes = [now for before, now in zip([(0, 0), *counts], counts, strict=False) if now[1] != before[1]]
        print(*(f"{at - seen_at[0]:.1f}: {count}" for at, count in changes[:16]), sep=", ")


def jump_gates(qubits: int, first: int, rng: random.Random) -> Iterator[workloads.Gate]:
    """Bond 64 everywhere, held by weak gates; then a region is scrambled for six layers, and held."""
    yield from workloads.lab(qubits, 6, rng)
    for layer in range(6, 84):
        for left in range(layer % 2, qubits - 1, 2):
            strong = 60 <= layer < 66 and first <= left < first + JUMP_WIDTH - 1
            yield f"{'s' if strong else 'w'}{rng.randrange(workloads.POOL)}", left


def command(*words: object) -> str:
    return subprocess.run([BONDCHAIN, *map(str, words)], check=True, capture_output=True, text=True).stdout


def statuses(process: subprocess.Popen, cluster: Path) -> Iterator[dict]:
    while process.poll() is None:
        with suppress(subprocess.CalledProcessError):
            yield json.loads(command("status", "--dir", cluster, "--json"))
        time.sleep(0.05)


def slow_one_node(process: subprocess.Popen, cluster: Path) -> None:
    for status in statuses(process, cluster):
        if status["state"] == "running":
            pids = [each["pid"] for each in status["processes"] if each["role"] == "node"]
            with suppress(ProcessLookupError):
                while process.poll() is None:
                    for number, wait_s in ((signal.SIGSTOP, 0.012), (signal.SIGCONT, 0.004)):
                        os.kill(pids[len(pids) // 2], number)
                        time.sleep(wait_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rows", nargs="*", default=["hotspot", "uneven", "even", "slow", "ahead", "jump"])
    parser.add_argument("--nodes", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--reference", action="store_true")
    parser.add_argument("--moving-only", action="store_true", help="skip the slow runs with fixed cuts")
    args = parser.parse_args()
    both: dict[str, tuple[list[str], Meddler | None]] = {"moving": ([], None)}
    slowed: dict[str, tuple[list[str], Meddler | None]] = both | {"slowed, moving": ([], slow_one_node)}
    if not args.moving_only:
        both["fixed"], slowed["slowed, fixed"] = (["--no-balance"], None), (["--no-balance"], slow_one_node)
    with tempfile.TemporaryDirectory() as folder:
        bench = Bench(Path(folder), args.nodes, args.seed, args.repeats, args.reference)
        for row in args.rows:
            match row:
                case "uneven":
                    for name in ("regions", "front", "windows", "idle", "staircase"):
                        bench.compare(name, both)
                case "slow":
                    bench.compare("lab", slowed)
                case "ahead":
                    bench.compare(
                        "hotspot",
                        {f"{n} ahead": (["--run-ahead", n], None) for n in ("128", "8", "32", "512")},
                    )
                case "jump":
                    bench.jump()
                case _:
                    bench.compare("lab" if row == "even" else row, both)


if __name__ == "__main__":
    main()
