#!/usr/bin/env python3
"""What the dashboard's viewers cost a coordinator: its CPU time with and without them.

    viewers.py DIR [--viewers 40] [--machines 96] [--ended 5000] [--events 2000]

A real cluster on this host, with idle nodes. The ended runs are written straight into its store. The
viewers ask what the pages ask, as an operator, who is shown the most.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import httpx
import msgspec
import psutil

from bondchain.client import Client
from bondchain.mps.gate import Truncation
from bondchain.mps.result import Frame
from bondchain.protocol.ledger import Cluster, Draft, Inputs, Ledger, Run, Saved, Spec, timeline_key
from bondchain.protocol.timeline import COLUMNS, FRAMES
from bondchain.runtime import local
from bondchain.runtime.keys import load_operator_token
from bondchain.runtime.store import Store, open_store

REST_S = 2.0
ROUNDS = 10


def fill(store: Store, ended: int, events: int) -> None:
    """The first run has the history and the timeline of a long one on 96 machines."""
    now = time.time()
    changes: dict[str, bytes | None] = {"ledger/cluster": msgspec.msgpack.encode(Cluster(ended))}
    copies = [{"machine": "m0", "path": "/srv/bondchain/r1/checkpoint-1/" + "0" * 60}] * 2
    shards = [{"sites": list(range(16)), "gate_index": 1, "copies": copies}] * 96
    for number in range(1, ended + 1):
        spec = Spec(f"user{number % 40}", str(number), "run", Inputs("0-0", "1-0", Truncation(64)), 1500, 1)
        draft = Draft(Run(f"r{number}", spec, now), Saved(), now)
        for _ in range(events - 1 if number == 1 else 0):
            draft.record("checkpoint", gate_index=1, shards=shards)
        draft.end("cancelled")
        changes |= draft.changes(Ledger())
    frames = [Frame(now + k, k, 1e-9, (1024,) * COLUMNS, tuple(range(95))) for k in range(FRAMES)]
    changes[timeline_key("r1")] = msgspec.msgpack.encode(frames)
    term = store.lead("filler")
    store.commit(term, changes)
    store.close()


def pages(events: int) -> dict[str, dict[str, int]]:
    """Each page's requests, and every how many refreshes it makes them."""
    return {
        "nobody": {},
        "queue": {"/queue": 1, "/runs?limit=16": 1, "/machines": 5},
        "machines": {"/machines": 1, "/coordinators": 1, "/health": 1},
        "run": {"/runs/r1": 1, "/runs/r1/timeline?after=1e11": 1, f"/runs/r1/events?after={events}": 1},
    }


def measure(http: httpx.Client, coordinator: psutil.Process, viewers: int, page: dict[str, int]) -> str:
    def view(number: int) -> int:
        received = 0
        for turn in range(ROUNDS):
            time.sleep(max(0.0, began + REST_S * (turn + number / viewers) - time.monotonic()))
            for path in (path for path, every in page.items() if (turn + number) % every == 0):
                received += len(http.get(path).raise_for_status().content)
        return received

    began, cpu_s = time.monotonic(), sum(coordinator.cpu_times()[:2])
    with ThreadPoolExecutor(viewers) as pool:
        received = sum(pool.map(view, range(viewers)))
    load = (sum(coordinator.cpu_times()[:2]) - cpu_s) / (time.monotonic() - began)
    return f"{load:.1%} of a core, {received / viewers / ROUNDS / 1000:.1f} kB a refresh"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("dir", type=Path)
    for name, default in {"viewers": 40, "machines": 96, "ended": 5000, "events": 2000}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    args = parser.parse_args()
    with local.running(args.dir, 1) as (config, _):
        Client.as_operator(config).queue()
    fill(open_store(config), args.ended, args.events)
    with local.running(args.dir, args.machines, machines=args.machines) as (config, _):
        client = Client.as_operator(config, patience_s=120)
        while sum(machine.reachable for machine in client.machines()) < args.machines:
            time.sleep(1)
        coordinator = psutil.Process(client.coordinators()[0].processes[0].pid)
        headers = {"Authorization": f"Bearer {load_operator_token(config)}"}
        http = httpx.Client(base_url=config.api_url(config.coordinators[0]), headers=headers, timeout=60)
        for name, page in pages(args.events).items():
            print(f"{name:10}{measure(http, coordinator, args.viewers, page)}", flush=True)
        for path in ("/runs", "/runs/r1/timeline", "/runs/r1/history"):
            print(f"the whole of {path}: {len(http.get(path).content) / 1000:,.0f} kB")


if __name__ == "__main__":
    main()
