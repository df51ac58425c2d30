"""How much of its speed one long run keeps while machines are lost and replaced, with default settings.

    .venv/bin/python -m benchmarks.cluster.churn [SCENE...] [--circuit FILE --max-bond N]

    kill:S      every S seconds, all processes of a machine are killed, and its disk is wiped
    silent:S    the machine is frozen for good instead, so its connections stay open, as after a power cut
    burst:S     after S seconds, a twelfth of the machines are killed together

Each machine is a process with its own address and folder, and a fresh one replaces each that is lost. Every
scene is compared with an undisturbed run, and must end with that run's bits. Faults end after --window
seconds, so that a release which makes no progress under them still finishes. The speed is that of the time
with faults. It times the `bondchain` command beside this Python.
"""

import argparse
import http.client
import itertools
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, NamedTuple

from tests.disks import format_disk

BONDCHAIN = str(Path(sys.executable).absolute().with_name("bondchain"))
PORT, API_PORT = 7400, 7401
STUCK_AFTER_S = 20.0  # Of waiting for a checkpoint whose every copy was on lost machines.


class Cluster:
    """One coordinator, which has the last core to itself, and machines that share the others."""

    def __init__(self, folder: Path, cores: list[int], threads: int) -> None:
        self._folder, self._cores, self._threads = folder, cores, threads
        self._network = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(2))
        self._host, self._numbers = f"{self._network}.1", itertools.count(2)
        self._processes: dict[str, subprocess.Popen[bytes]] = {}
        folder.mkdir()
        (folder / "cluster.toml").write_text(
            f'store = "sqlite"\n[defaults]\ndata_dir = "data"\n'
            f'[[coordinators]]\nname = "c0"\nhost = "{self._host}"\nport = {PORT}\napi_port = {API_PORT}\n'
        )
        self._token = ""
        self.command("keys", "--config", "cluster.toml")
        self._token = (folder / "keys/operator.token").read_text().strip()
        self._start("c0", cores[-1:], "coordinator", "--name", "c0")

    def add_machine(self) -> None:
        number = next(self._numbers)
        options = "--host", f"{self._network}.{number}", "--nodes", "1", "--threads", str(self._threads)
        self._start(f"m{number:03}", self._cores[:-1], "node", "--machine", f"m{number:03}", *options)

    def lose(self, machine: str, is_silent: bool) -> None:
        os.killpg(self._processes[machine].pid, signal.SIGSTOP if is_silent else signal.SIGKILL)
        shutil.rmtree(self._folder / "data" / machine, ignore_errors=True)

    def command(self, *words: str) -> str:
        client = {"BONDCHAIN_SERVER": f"http://{self._host}:{API_PORT}", "BONDCHAIN_TOKEN": self._token}
        return subprocess.check_output(
            [BONDCHAIN, *words], cwd=self._folder, env=os.environ | client, text=True
        )

    def get(self, path: str) -> Any:
        """Asks again until a leader answers."""
        for _ in range(600):
            with suppress(OSError), closing(http.client.HTTPConnection(self._host, API_PORT, 30)) as link:
                link.request("GET", path, headers={"Authorization": f"Bearer {self._token}"})
                if (answer := link.getresponse()).status == 200:
                    return json.load(answer)
            time.sleep(0.1)
        raise TimeoutError(f"{path} was not answered")

    def close(self) -> None:
        for process in self._processes.values():
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        shutil.rmtree(self._folder, ignore_errors=True)

    def _start(self, name: str, cores: list[int], *words: str) -> None:
        format_disk(self._folder / "data" / name)
        pinned = ["taskset", "-c", ",".join(map(str, cores)), "setpriv", "--pdeathsig=KILL"]
        command = [*pinned, BONDCHAIN, *words, "--config", "cluster.toml"]
        with (self._folder / f"{name}.log").open("ab") as log:
            self._processes[name] = subprocess.Popen(
                command,
                cwd=self._folder,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
            )


class Outcome(NamedTuple):
    took_s: float
    discarded_s: list[float]  # At each fault: the work that was not saved.
    status: dict[str, Any]  # The last.
    digest: str  # Empty if the run did not finish.

    @property
    def fault_count(self) -> int:
        return len(self.discarded_s)


def play(scene: str, cluster: Cluster, given: argparse.Namespace) -> Outcome:
    kind, _, period = scene.partition(":")
    for _ in range(given.machines):
        cluster.add_machine()
    while len(cluster.get("/machines")) <= given.machines:
        time.sleep(0.2)
    run = cluster.command("submit", str(given.circuit), "--max-bond", str(given.max_bond)).split()[-1]
    began_s, chance, lost = time.monotonic(), random.Random(given.seed), set[str]()
    count = 0 if kind == "calm" else 1 if kind == "burst" else int(given.window / float(period))
    # Each fault comes near the middle of its period, and not in step with the checkpoints.
    moments_s = [
        float(period) * (1 if kind == "burst" else k + chance.uniform(0.4, 0.6)) for k in range(count)
    ]
    reachable_s, discarded_s = 0.0, list[float]()
    while (status := cluster.get(f"/runs/{run}"))["state"] not in ("done", "failed"):
        now_s = time.monotonic() - began_s
        reachable_s = reachable_s if "saved only on" in status["reason"] else now_s
        if now_s - reachable_s > STUCK_AFTER_S:
            break
        in_use = sorted({node.removesuffix("-0") for node in status["nodes"]} - lost)
        if len(discarded_s) < count and now_s >= moments_s[len(discarded_s)] and in_use:
            discarded_s.append(status["unsaved_s"])
            victims = chance.sample(in_use, max(1, given.machines // 12) if kind == "burst" else 1)
            lost.update(victims)
            for victim in victims:
                cluster.lose(victim, is_silent=kind == "silent")
            for _ in victims:
                cluster.add_machine()
        time.sleep(0.2)
    took_s = time.monotonic() - began_s
    digest = cluster.get(f"/runs/{run}/result")["state_digest"] if status["state"] == "done" else ""
    return Outcome(took_s, discarded_s, status, digest)


def describe(scene: str, own: Outcome, calm: Outcome, window_s: float) -> str:
    if not own.digest:
        return f"{scene}: STOPPED after {own.fault_count} faults: {own.status['reason'][:80]}"
    lost_s = own.took_s - calm.took_s
    return (
        f"{scene}: {own.took_s:.1f} s, speed {max(0, 1 - lost_s / min(own.took_s, window_s)):.0%}, "
        f"{own.fault_count} faults of {lost_s / max(1, own.fault_count):.1f} s each, "
        f"discarding {[round(each, 1) for each in own.discarded_s]} s, "
        f"{own.status['restart_count']} restarts, {own.status['checkpoint_count']} checkpoints, "
        f"digest {own.digest[:8]} {'ok' if own.digest == calm.digest else 'WRONG'}"
    )


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenes", nargs="*", default=["kill:20", "kill:10", "silent:20", "burst:25"])
    parser.add_argument(
        "--circuit", type=lambda name: Path(name).absolute(), help="by default the example `lab`"
    )
    parser.add_argument("--layers", type=int, default=600, help="of that example, which has 320 qubits")
    parser.add_argument("--max-bond", type=int, default=128)
    parser.add_argument("--machines", type=int, default=12)
    parser.add_argument("--threads", type=int, default=1, help="of each machine")
    parser.add_argument("--window", type=float, default=160.0)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument(
        "--side-by-side", action="store_true", help="all scenes at once, each on its own cores"
    )
    given, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    scenes = ["calm", *given.scenes]
    at_once = len(scenes) if given.side_by_side else 1
    if any(scene.partition(":")[0] not in ("kill", "silent", "burst") for scene in given.scenes):
        parser.error("a scene is kill:S, silent:S or burst:S")
    if (share := len(cores) // at_once) < 2:
        parser.error("each scene needs at least two cores")

    def play_on_own_cores(number: int) -> Outcome:
        own_cores = cores[number % at_once * share :][:share]
        with closing(Cluster(Path(folder, str(number)), own_cores, given.threads)) as cluster:
            return play(scenes[number], cluster, given)

    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
        ThreadPoolExecutor(at_once) as pool,
    ):
        if given.circuit is None:
            given.circuit = Path(folder, "lab.qasm")
            example = "example", "lab", given.circuit, "--qubits", "320", "--layers", str(given.layers)
            subprocess.run([BONDCHAIN, *example], check=True, capture_output=True)
        outcomes = list(pool.map(play_on_own_cores, range(len(scenes))))
    for scene, outcome in zip(scenes, outcomes, strict=True):
        print(describe(scene, outcome, outcomes[0], given.window))
    return bool(outcomes[0].digest) and all(each.digest == outcomes[0].digest for each in outcomes)


if __name__ == "__main__":
    sys.exit(not main())
