"""What an unsteady machine costs one long run, with default settings. It needs Linux, iproute2 and nftables.

    python -m benchmarks.cluster.unsteady [SCENE...] [--cores 4] [--window 64]

    flap:D:U    one of four workers loses its link for D seconds, has it for U, and so on
    crash:D:U   it loses power, with no packet to tell of it, and is started D seconds later for U seconds
    mend:S      the run needs the memory of both of two workers, whose link is cut for S seconds

Each worker has one thread. Each scene has a network and `--cores` of its own, which its workers share with
the coordinator. The speed is net of work that is done again. What a run has read must have the bits of an
undisturbed one.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from queue import SimpleQueue
from typing import Any

import tomli_w

from bondchain.client import Client
from tests.faults.cluster import Cluster, wait_for
from tests.faults.harm import namespaces
from tests.faults.jobs import Job

GRACE_S = 10.0  # The default.
CALM_S = 15.0  # The speed is measured for so long before the faults.
STEADY = Job("lab", qubits=64, layers=30_000, max_bond=64, every_layers=100)
LARGE, NODE_BYTES = Job("lab", qubits=220, layers=1000, max_bond=256, every_layers=8), 420 * 2**20


class Scene:
    def __init__(self, folder: Path, worker_count: int, job: Job, **settings: int) -> None:
        self.network = namespaces.Network(["c0", *(f"m{k}" for k in range(worker_count))])
        self.cluster = cluster = Cluster(folder, self.network.hosts, GRACE_S, launcher=namespaces.inside)
        config = folder / "cluster.toml"
        config.write_text(tomli_w.dumps(tomllib.loads(config.read_text()) | settings))
        cluster.start(*cluster.hosts)
        self._operator = operator = cluster.operator()
        wait_for("the machines", lambda: operator.machines()["code"] == 200)
        submitted = wait_for("a run", lambda: (call := operator.submit("long", job))["code"] == 200 and call)
        self._run = submitted["body"]["run"]
        wait_for("a first reading", lambda: self.status()["point_count"] > 1)

    def status(self) -> dict[str, Any]:
        call = wait_for(
            "a status", lambda: (call := self._operator.status(self._run))["code"] == 200 and call
        )
        assert call["body"]["state"] not in ("done", "failed"), f"the run has ended: {call['body']['reason']}"
        return call["body"]

    def cut_off(self, machine: str, others: list[str]) -> list[tuple[str, str]]:
        return self.network.drop([machine], others) + self.network.drop(others, [machine])

    def readings(self) -> list[float]:
        with closing(Client(self.cluster.servers, self.cluster.token, ca=self.cluster.ca)) as client:
            return client.result(self._run, partial=True).series.log_fidelity_estimate


def fail_by_turns(scene: Scene, is_crash: bool, down_s: float, up_s: float, window_s: float) -> str:
    began_s, first = time.monotonic(), scene.status()
    time.sleep(CALM_S)
    struck_s, before = time.monotonic(), scene.status()
    victim = before["nodes"][1].removesuffix("-0")
    while time.monotonic() < struck_s + window_s:
        tables = scene.cut_off(victim, [name for name in scene.cluster.hosts if name != victim])
        scene.cluster.kill(*[victim] * is_crash)
        time.sleep(down_s)
        scene.network.mend(tables)
        scene.cluster.start(victim)
        time.sleep(up_s)
    ended_s, after = time.monotonic(), scene.status()
    calm = (before["gates_done"] - first["gates_done"]) / (struck_s - began_s)
    speed = (after["gates_done"] - before["gates_done"]) / (ended_s - struck_s)
    is_named = any(each.startswith(f"{victim} is put aside") for each in after["warnings"])
    return (
        f"{speed / calm:.0%} of {calm:.0f} gates/s for {ended_s - struck_s:.0f} s, "
        f"{after['restart_count']} restarts, {'named' if is_named else 'NOT NAMED'} in a warning"
    )


def cut_and_mend(scene: Scene, cut_s: float) -> str:
    def has_got_on() -> bool:
        """Within one attempt, by more than one worker could do alone."""
        nonlocal first
        if (now := scene.status())["attempt"] != first["attempt"] or now["gates_done"] < first["gates_done"]:
            first = now
        return now["state"] == "running" and now["gates_done"] > first["gates_done"] + LARGE.qubits // 2

    before, tables = scene.status(), scene.cut_off("m0", ["m1"])
    time.sleep(cut_s)
    scene.network.mend(tables)
    mended_s, first = time.monotonic(), scene.status()
    assert first["gates_done"] < before["gates_done"] + 4 * LARGE.qubits, "the run did not need both workers"
    during = f"{first['state']} ({first['reason']}), {first['gates_done'] - before['gates_done']} gates on"
    wait_for("gates", has_got_on, 600)
    return f"gates flow {time.monotonic() - mended_s:.1f} s after the mending. Until then it was {during}"


def play(name: str, folder: Path, window_s: float) -> tuple[str, list[float]]:
    kind, *seconds = name.split(":")
    is_large = kind in ("mend", "calm and large")
    scene = Scene(folder, 2, LARGE, memory_bytes=NODE_BYTES) if is_large else Scene(folder, 4, STEADY)
    if kind == "mend":
        outcome = cut_and_mend(scene, float(seconds[0]))
    elif seconds:
        outcome = fail_by_turns(scene, kind == "crash", float(seconds[0]), float(seconds[1]), window_s)
    else:
        outcome = ""
        time.sleep(CALM_S + window_s + 10)
    if kind == "mend":
        point_count = scene.status()["point_count"]
        wait_for("another reading", lambda: scene.status()["point_count"] > point_count)
    return outcome, scene.readings()


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenes", nargs="*", default=["flap:8:1", "flap:6:2", "crash:15:8", "mend:200"])
    parser.add_argument("--cores", type=int, default=4, help="of each scene. As many play at once as fit")
    parser.add_argument("--window", type=float, default=64.0, help="seconds of flapping or crashing")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    given, cores, free = parser.parse_args(), sorted(os.sched_getaffinity(0)), SimpleQueue[list[int]]()
    if given.inside:
        print(json.dumps(play(given.scenes[0], given.inside, given.window)))
        return True
    for first in range(0, max(1, len(cores) - given.cores + 1), given.cores):
        free.put(cores[first : first + given.cores])

    def play_apart(name: str) -> tuple[str, list[float]]:
        with tempfile.TemporaryDirectory(prefix="unsteady-") as folder:
            pinned = "taskset", "--cpu-list", ",".join(map(str, own := free.get()))
            options = name, f"--window={given.window}", f"--inside={folder}"
            command = [*pinned, *namespaces.PRIVATE, sys.executable, "-m", __spec__.name, *options]
            try:
                return json.loads(subprocess.check_output(command))
            finally:
                free.put(own)

    controls = {name: "calm and large" if name.startswith("mend") else "calm" for name in given.scenes}
    names = [*controls, *set(controls.values())]
    with ThreadPoolExecutor(free.qsize()) as pool:
        outcomes = dict(zip(names, pool.map(play_apart, names), strict=True))
    are_right = True
    for name, control in controls.items():
        pairs = list(zip(outcomes[name][1], outcomes[control][1], strict=False))
        is_right = all(own == calm for own, calm in pairs)
        print(f"{name}: {outcomes[name][0]}; {len(pairs)} readings {'ok' if is_right else 'WRONG'}")
        are_right &= is_right
    return are_right


if __name__ == "__main__":
    sys.exit(not main())
