"""Forty researchers begin to submit at once, beside a large run. Real processes on loopback, with etcd.

    python -m benchmarks.cluster.burst [--machines 48] [--seconds 30] [--jobs-each 3] [--rivals 3]

Each researcher keeps --jobs-each small jobs under way, through our client and TLS. Every result is compared
with the reference's. Half way through, a machine of the large run is frozen.

The leader and its front have the first --leader-cores. The stores, the followers, their compilers and the
researchers share the next --head-cores, and the nodes have the rest. With one core and --rivals, the leader
is starved, as by a host that takes its time. The rivals leave when the researchers stop submitting.
"""

import argparse
import json
import logging
import multiprocessing
import os
import secrets
import signal
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

os.environ["OPENBLAS_NUM_THREADS"] = "1"

import httpx
import psutil

from benchmarks import workloads
from benchmarks.cluster.busy_queue import reference_digest
from benchmarks.cluster.scale import COORDINATORS, GRACE_S, percentile
from bondchain.client import Client
from bondchain.errors import Unreachable
from bondchain.mps.gate import Truncation
from bondchain.schemas.submission import Submission
from tests.faults.cluster import Cluster, loopback_hosts, wait_for

RESEARCHERS, CALLING_PROCESSES = 40, 4
SMALL = 6, 4, 4  # Qubits, layers and cap.


class Outcome(NamedTuple):
    """Its times are by the wall clock. They are 0 if the client gave up."""

    sent: float
    confirmed: float = 0.0
    answered: float = 0.0
    digest: str = ""


def be_researchers(
    servers: list[str], ca: Path, tokens: list[str], circuit: Path, span: tuple[float, float], jobs_each: int
) -> list[Outcome]:
    logging.disable(logging.WARNING)

    def keep_submitting(client: Client) -> list[Outcome]:
        outcomes = []
        time.sleep(max(0.0, span[0] - time.time()))
        while (sent := time.time()) < span[1]:
            try:
                run = client.submit(circuit, Submission(secrets.token_hex(8), "small", Truncation(SMALL[2])))
            except Unreachable:
                outcomes.append(Outcome(sent))
                continue
            confirmed, digest = time.time(), client.wait(run).state_digest
            outcomes.append(Outcome(sent, confirmed, time.time(), digest))
        return outcomes

    clients = [Client(servers, token, ca=ca) for token in tokens] * jobs_each
    with ThreadPoolExecutor(len(clients)) as threads:
        return [each for own in threads.map(keep_submitting, clients) for each in own]


def pin(process: psutil.Process, cores: list[int]) -> None:
    for thread in process.threads():
        with suppress(OSError):
            os.sched_setaffinity(thread.id, cores)


def start_rivals(count: int, core: int, stack: ExitStack) -> None:
    """Each has a session of its own, since the kernel may share a core among sessions first."""
    command = ["setpriv", "--pdeathsig=KILL", "taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]
    for _ in range(count):
        stack.callback(stack.enter_context(subprocess.Popen(command, start_new_session=True)).kill)


def probe(url: str, ca: Path, stop: threading.Event) -> list[float]:
    """How long a newcomer's handshake and `/health` take."""
    took_s, trust = [], httpx.create_ssl_context(verify=True)
    trust.load_verify_locations(ca)
    while not stop.wait(0.2):
        began_s = time.monotonic()
        with suppress(httpx.HTTPError):
            httpx.get(f"{url}/health", verify=trust, timeout=30, trust_env=False)
        took_s.append(time.monotonic() - began_s)
    return took_s


def freeze_a_machine(cluster: Cluster, operator: Client, run: str, at: float) -> float:
    """How long it took until the run had given it up, by the run's history."""
    time.sleep(at - time.time())
    status = wait_for("the large run's nodes", lambda: (now := operator.status(run)).nodes and now)
    cluster.signal(signal.SIGSTOP, status.nodes[0].rpartition("-")[0])
    frozen = time.time()

    def given_up_s() -> float | None:
        time.sleep(1)
        events = map(json.loads, operator.history(run).splitlines())
        later = (each["time"] - frozen for each in events if each["event"] == "restart")
        return next((each for each in later if each > 0), None)

    with suppress(TimeoutError):
        return wait_for("the restart", given_up_s, 60)
    return float("inf")


def play(options: argparse.Namespace, cluster: Cluster, leader_cores: list[int], stack: ExitStack) -> None:
    folder, ca = cluster.folder, cluster.folder / "keys" / "ca.crt"
    operator = Client.as_operator(cluster.config, 240)
    wait_for(
        "the nodes",
        lambda: (
            sum(node.threads > 0 for each in operator.machines() for node in each.nodes) >= options.machines
        ),
    )
    leading = wait_for("a leader", lambda: [each for each in operator.coordinators() if each.leading])[0]
    leader = psutil.Process(leading.processes[0].pid)
    serving = [each for each in leader.children() if each.cmdline() == leader.cmdline()]
    for each in leader, *serving:
        pin(each, leader_cores)
    servers = [each.replace("http:", "https:") for each in dict.fromkeys([leading.url, *cluster.servers])]
    tokens = [operator.create_token(f"user{number}") for number in range(RESEARCHERS)]
    small = workloads.write(folder / "small.qasm", "lab", *SMALL[:2])
    large = workloads.write(folder / "large.qasm", "lab", 8 * options.machines, 1500)
    large_run = operator.submit(large, Submission("large", "large", Truncation(64)))
    wait_for("the large run", lambda: operator.status(large_run).gates_done)

    stop, began = threading.Event(), time.time() + 4
    span = began, began + options.seconds
    spawning = multiprocessing.get_context("spawn")
    with ProcessPoolExecutor(CALLING_PROCESSES, spawning) as callers, ThreadPoolExecutor(3) as threads:
        shares = [tokens[at::CALLING_PROCESSES] for at in range(CALLING_PROCESSES)]
        calls = [
            callers.submit(be_researchers, servers, ca, own, small, span, options.jobs_each) for own in shares
        ]
        time.sleep(began - time.time())
        print("leader", leader.pid, *(each.pid for each in serving), flush=True)
        cpu_before_s = [sum(each.cpu_times()[:2]) for each in (leader, *serving)]
        start_rivals(options.rivals, leader_cores[0], stack)
        probes = threads.submit(probe, servers[0], ca, stop)
        loss = threads.submit(freeze_a_machine, cluster, operator, large_run, began + options.seconds / 2)
        try:
            time.sleep(options.seconds)
            cpu_s = [
                sum(each.cpu_times()[:2]) - was
                for each, was in zip((leader, *serving), cpu_before_s, strict=True)
            ]
            stack.close()
            outcomes = sorted(each for call in calls for each in call.result())
            given_up_s = loss.result()
        finally:
            stop.set()

    done = [each for each in outcomes if each.answered]
    assert done, f"none of {len(outcomes)} calls was answered: the head has too few cores"
    assert {each.digest for each in done} == {reference_digest(small, SMALL[2])}, "a result is wrong"
    first = outcomes[: RESEARCHERS * options.jobs_each]
    took_s = [each.answered - each.sent for each in done]
    print(
        f"the burst's last confirmation {max(each.confirmed for each in first) - began:.1f} s; "
        f"{len(outcomes) - len(done)} calls gave up; "
        f"{sum(each.answered <= span[1] for each in done) / options.seconds:.1f} jobs a second; "
        f"a job {percentile(took_s, 50):.1f} s, the slowest 1% {percentile(took_s, 99):.1f} s; "
        f"a newcomer's /health {percentile(probes.result(), 50):.2f} s, "
        f"at most {max(probes.result()):.2f} s; "
        f"the frozen machine was given up after {given_up_s:.1f} s; "
        f"the leader's cores {' + '.join(f'{each / options.seconds:.2f}' for each in cpu_s)}; "
        f"{cluster.count_in_logs('leading, in term')} terms"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--machines", type=int, default=48)
    parser.add_argument("--seconds", type=float, default=30.0)
    parser.add_argument("--jobs-each", type=int, default=3)
    parser.add_argument("--head-cores", type=int, default=2)
    parser.add_argument("--leader-cores", type=int, default=2)
    parser.add_argument("--rivals", type=int, default=0, help="busy processes on the leader's first core")
    options, cores = parser.parse_args(), sorted(os.sched_getaffinity(0))
    leader_cores, others = cores[: options.leader_cores], cores[options.leader_cores :]
    head_cores, node_cores = others[: options.head_cores], others[options.head_cores :]
    os.sched_setaffinity(0, head_cores)

    def pinned(machine: str) -> list[str]:
        return ["taskset", "-c", ",".join(map(str, head_cores if machine in COORDINATORS else node_cores))]

    hosts = loopback_hosts([*COORDINATORS, *(f"m{number}" for number in range(options.machines))])
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder, ExitStack() as stack:
        cluster = Cluster(Path(folder), hosts, GRACE_S, launcher=pinned)
        try:
            cluster.start(*hosts)
            play(options, cluster, leader_cores, stack)
        finally:
            cluster.kill(*hosts)


if __name__ == "__main__":
    main()
