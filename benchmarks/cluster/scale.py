"""What many machines, or many researchers, cost the leader. Real processes on loopback, with etcd.

    python -m benchmarks.cluster.scale machines [--machines 96] [--seconds 40]
    python -m benchmarks.cluster.scale crowd [--machines 12] [--researchers 400] [--rate 10] [--seconds 40]

`machines` watches one run with 16 sites on each machine: the leader's CPU time, how long a status takes, and
how soon after its last copy a checkpoint shows as committed. A machine takes about 60 MiB.

`crowd` sends small jobs beside one large run, and kills a machine a third of the way through. Researcher k
sends a share 1/k of the jobs, and all but the first three are the light users. A job's time runs from when it
was due to be sent until its result has been fetched, and each result is compared with the reference's.

The leader has the first core to itself. The stores, the followers and the compilers share the next
--head-cores, and the nodes and the callers have the rest.
"""

import argparse
import hashlib
import http.client
import json
import os
import random
import secrets
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from tests.faults.cluster import Cluster, loopback_hosts, wait_for
from tests.faults.jobs import BONDCHAIN, Job

COORDINATORS = "c0", "c1", "c2"
GRACE_S = 10.0  # The default.
API_PORT = 7401
HEAVY_USERS = 3
SMALL_JOBS = [Job("lab", qubits=20, layers=20, max_bond=16, seed=seed) for seed in range(4)]
STATUS_EVERY_S = 0.1
STARTED_AT_ONCE = 24


class Rig:
    """A cluster, and calls to it from any number of threads. Each call has a connection of its own."""

    def __init__(self, folder: Path, machine_count: int, head_core_count: int) -> None:
        self._leader_core, *others = sorted(os.sched_getaffinity(0))
        head_cores, node_cores = others[:head_core_count], others[head_core_count:]
        os.sched_setaffinity(0, node_cores)

        def pinned(machine: str) -> list[str]:
            return [
                "taskset",
                "-c",
                ",".join(map(str, head_cores if machine in COORDINATORS else node_cores)),
            ]

        names = [*COORDINATORS, *(f"m{number}" for number in range(machine_count))]
        self.cluster = Cluster(folder, loopback_hosts(names), GRACE_S, launcher=pinned)
        self._asked = 0  # Which coordinator answered last.

    def start(self) -> None:
        cluster = self.cluster
        cluster.start(*COORDINATORS)
        for stop in range(STARTED_AT_ONCE, len(cluster.workers) + STARTED_AT_ONCE, STARTED_AT_ONCE):
            cluster.start(*(started := cluster.workers[:stop]))
            wait_for("the nodes", lambda started=started: self._count_nodes() >= len(started))
        leading = next(each for each in self.call("GET", "/coordinators") if each["leading"])
        self.leader = psutil.Process(leading["processes"][0]["pid"])
        pin = ["taskset", "-apc", str(self._leader_core), str(self.leader.pid)]
        wait_for(
            "the leader's core", lambda: not subprocess.run(pin, capture_output=True, check=False).returncode
        )

    def _count_nodes(self) -> int:
        nodes = (node for machine in self.call("GET", "/machines") for node in machine["nodes"])
        return sum(node["responsive"] and node["threads"] > 0 for node in nodes)

    def call(self, method: str, path: str, body: bytes = b"", token: str = "", kind: str = "") -> Any:
        """Ask until there is an answer, as a client would."""
        headers = {"Authorization": f"Bearer {token or self.cluster.token}", "Content-Type": kind}
        deadline_s = time.monotonic() + 240
        while time.monotonic() < deadline_s:
            asked, code = self._asked, 0
            link = http.client.HTTPConnection(self.cluster.hosts[COORDINATORS[asked]], API_PORT, timeout=120)
            with closing(link), suppress(OSError, http.client.HTTPException):
                link.request(method, path, body, headers)
                answer = link.getresponse()
                text, code = answer.read(), answer.status
            if code == 200:
                return (
                    list(map(json.loads, text.splitlines())) if path.endswith("history") else json.loads(text)
                )
            if code not in (0, 429, 503):
                raise RuntimeError(f"{method} {path}: {code} {text!r}")
            if code != 429:
                self._asked = (asked + 1) % len(COORDINATORS)
            time.sleep(0.2)
        raise TimeoutError(f"{method} {path} got no answer")

    def submit(self, circuit: bytes, max_bond: int, token: str = "") -> str:
        key = secrets.token_hex(16)
        settings = {
            "key": key,
            "name": key,
            "truncation": {"max_bond": max_bond, "cutoff": 1e-14},
        }
        body = b""
        for name, data in ("submission", json.dumps(settings).encode()), ("circuit", circuit):
            head = f'--{key}\r\nContent-Disposition: form-data; name="{name}"; filename="{name}"\r\n\r\n'
            body += head.encode() + data + b"\r\n"
        body += f"--{key}--\r\n".encode()
        return self.call("POST", "/runs", body, token, f"multipart/form-data; boundary={key}")["run"]

    def add_researcher(self, user: str) -> str:
        token = secrets.token_urlsafe(32)
        path = f"/tokens/digests/{hashlib.sha256(token.encode()).hexdigest()}"
        self.call("PUT", path, json.dumps({"user": user}).encode())
        return token

    def cpu_meter(self) -> Callable[[], float]:
        """The function that is returned gives the leader's share of its core since now."""
        began_s, used_s = time.monotonic(), sum(self.leader.cpu_times()[:2])
        return lambda: (sum(self.leader.cpu_times()[:2]) - used_s) / (time.monotonic() - began_s)


def percentile(values: Iterable[float], percent: int) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, percent * len(ordered) // 100)]


def machines(rig: Rig, options: argparse.Namespace) -> None:
    time.sleep(3)
    cpu_share = rig.cpu_meter()
    time.sleep(3)
    print(f"idle: the leader uses {cpu_share():.0%} of its core", flush=True)
    job = Job("lab", qubits=16 * len(rig.cluster.workers), layers=1000, max_bond=64)
    path = f"/runs/{rig.submit(job.source(), job.max_bond)}"
    wait_for("the first gates", lambda: rig.call("GET", path)["gates_done"])

    print("watching", rig.leader.pid, flush=True)
    cpu_share, end_s = rig.cpu_meter(), time.monotonic() + options.seconds
    seen, took_s, lags_s = [rig.call("GET", path)], [], []
    while (began_s := time.monotonic()) < end_s:
        seen.append(rig.call("GET", path))
        took_s.append(time.monotonic() - began_s)
        if seen[-1]["checkpoint_count"] > seen[-2]["checkpoint_count"]:
            lags_s.append(time.time() - _time_of_last_copy(rig.call("GET", f"{path}/history")))
        time.sleep(STATUS_EVERY_S)
    paused_share = sum(each["state"] == "paused" for each in seen) / len(seen)
    print(
        f"running on {len(seen[-1]['nodes'])} nodes: the leader uses {cpu_share():.0%} of its core\n"
        f"{len(took_s)} statuses: {_median_and_tail([1e3 * each for each in took_s])} ms\n"
        f"from a checkpoint's last copy to its commit: {[round(each, 2) for each in lags_s]} s\n"
        f"{(seen[-1]['gates_done'] - seen[0]['gates_done']) / options.seconds:,.0f} gates a second, "
        f"paused {paused_share:.0%} of the time, {seen[-1]['restart_count']} restarts"
    )


def _time_of_last_copy(history: Sequence[dict[str, Any]]) -> float:
    """Of the newest checkpoint, as the files themselves tell."""
    newest = [event for event in history if event["event"] == "checkpoint"][-1]
    return max(Path(copy["path"]).stat().st_mtime for shard in newest["shards"] for copy in shard["copies"])


def _median_and_tail(values: Sequence[float]) -> str:
    median, tail = percentile(values, 50), percentile(values, 99)
    return f"median {median:.2f}, 99th percentile {tail:.2f}, most {max(values):.2f}"


class Outcome(NamedTuple):
    user: int
    confirmed_s: float
    answered_s: float


def crowd(rig: Rig, options: argparse.Namespace) -> None:
    draw, circuits = random.Random(options.seed), {job: job.source() for job in SMALL_JOBS}
    digests = {job: _reference_digest(job, rig.cluster.folder) for job in SMALL_JOBS}

    def send(user: int, job: Job, due_s: float) -> Outcome:
        path = f"/runs/{rig.submit(circuits[job], job.max_bond, tokens[user])}"
        confirmed_s = time.monotonic() - due_s
        while rig.call("GET", f"{path}?wait_s=10", token=tokens[user])["ended_at"] is None:
            pass
        result = rig.call("GET", f"{path}/result", token=tokens[user])
        assert result["state_digest"] == digests[job], f"{path} has a wrong result"
        return Outcome(user, confirmed_s, time.monotonic() - due_s)

    with ThreadPoolExecutor(16) as callers:
        tokens = list(callers.map(rig.add_researcher, map("user{}".format, range(options.researchers))))
    large = Job("lab", qubits=200, layers=20_000, max_bond=64)
    large_path = f"/runs/{rig.submit(large.source(), large.max_bond)}"
    wait_for("the large run", lambda: rig.call("GET", large_path)["largest_bond"] == large.max_bond)

    print("watching", rig.leader.pid, flush=True)
    weights, sent = [1 / (user + 1) for user in range(len(tokens))], []
    cpu_share, gates_before = rig.cpu_meter(), rig.call("GET", large_path)["gates_done"]
    began_s = due_s = time.monotonic()
    death = None
    with ThreadPoolExecutor(1024) as callers:
        while (due_s := due_s + draw.expovariate(options.rate)) < began_s + options.seconds:
            time.sleep(max(0.0, due_s - time.monotonic()))
            [user] = draw.choices(range(len(tokens)), weights)
            sent.append(callers.submit(send, user, draw.choice(SMALL_JOBS), due_s))
            if not (death or options.no_death) and due_s > began_s + options.seconds / 3:
                death = callers.submit(_kill_busiest, rig)
        gates_per_s = (rig.call("GET", large_path)["gates_done"] - gates_before) / options.seconds
        print(f"the leader uses {cpu_share():.0%} of its core; the large run does {gates_per_s:,.0f} gates/s")
    outcomes = [each.result() for each in sent]
    print(f"all {len(outcomes)} results are right" + (f", and {death.result()} was killed" if death else ""))
    for kind, are_heavy in ("heavy", True), ("light", False):
        own = [each for each in outcomes if (each.user < HEAVY_USERS) == are_heavy]
        print(
            f"{len(own)} jobs of {kind} users, confirmed: {_median_and_tail([o.confirmed_s for o in own])} s"
        )
        print(f"{len(own)} jobs of {kind} users, answered: {_median_and_tail([o.answered_s for o in own])} s")


def _reference_digest(job: Job, folder: Path) -> str:
    (circuit := folder / "small.qasm").write_bytes(job.source())
    command = [
        *BONDCHAIN,
        "reference",
        circuit,
        "--max-bond",
        str(job.max_bond),
        "--out",
        folder / "small.json",
    ]
    subprocess.run(command, check=True, capture_output=True)
    return json.loads((folder / "small.json").read_text())["state_digest"]


def _kill_busiest(rig: Rig) -> str:
    """Kill the machine with most small jobs, at a moment when it has some. The large run is r1."""

    def find() -> str | None:
        counts = {
            machine["name"]: sum(run != "r1" for node in machine["nodes"] for run in node["runs"])
            for machine in rig.call("GET", "/machines")
        }
        return max(counts, key=counts.__getitem__) if any(counts.values()) else None

    rig.cluster.kill(victim := wait_for("a machine with small jobs", find))
    return victim


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("trial", choices=["machines", "crowd"])
    parser.add_argument("--machines", type=int, choices=range(2, 252), metavar="2..251")
    parser.add_argument("--researchers", type=int, default=400)
    parser.add_argument("--rate", type=float, default=10.0, help="small jobs a second")
    parser.add_argument("--seconds", type=float, default=40.0)
    parser.add_argument("--head-cores", type=int, default=2)
    parser.add_argument("--seed", type=int, help="of the crowd's traffic; by default a new one")
    parser.add_argument("--no-death", action="store_true")
    parser.add_argument("--python", default=BONDCHAIN[0], help="that of another installation, to time it")
    options = parser.parse_args()
    BONDCHAIN[0] = options.python
    trial, usual_count = {"machines": (machines, 96), "crowd": (crowd, 12)}[options.trial]
    with tempfile.TemporaryDirectory(prefix="scale-") as folder:
        rig = Rig(Path(folder), options.machines or usual_count, options.head_cores)
        try:
            rig.start()
            trial(rig, options)
            print(f"terms of leadership: {rig.cluster.count_in_logs('leading, in term')}")
            print(*rig.cluster.crashes(), sep="\n", end="")
        finally:
            rig.cluster.signal(signal.SIGKILL, *rig.cluster.hosts)  # Or they would starve what follows.
            rig.cluster.kill(*rig.cluster.hosts)


if __name__ == "__main__":
    main()
