"""What an operator can see of a cluster under faults, and the waits for it to recover.

A wait that runs out raises TimeoutError, which the campaign counts as a breach.
"""

import ssl
import time
from collections.abc import Callable
from contextlib import suppress

import httpx

from tests.faults.cluster import Cluster, wait_for
from tests.faults.record import Line

STORE_PORT = 7402
RECOVER_WITHIN_S = 120.0
NAMED_WITHIN_S = 60.0  # A slow machine shows only once it has been given work.

Runs = dict[str, Line]  # By id, as the list of runs describes them.


class Lookout:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster, self.operator = cluster, cluster.operator()
        keys = cluster.config.keys_dir
        tls = ssl.create_default_context(cafile=keys / "ca.crt")
        tls.load_cert_chain(keys / "store.crt", keys / "store.key")
        self._store = httpx.Client(verify=tls, timeout=1.0, trust_env=False)

    def runs(self, *states: str) -> Runs | None:
        """Those in any of these states. None if no leader answers."""
        call = self.operator.runs()
        if call["code"] != 200:
            return None
        return {run["run"]: run for run in call["body"] if run["state"] in states}

    def leader(self) -> str | None:
        call = self.operator.machines()
        by_server = dict(zip(self._cluster.servers, self._cluster.coordinators, strict=True))
        return by_server[call["server"]] if call["code"] == 200 else None

    def wait_for_leader(self) -> str:
        return wait_for("a leader", self.leader, RECOVER_WITHIN_S)

    def wait_until_well(self, before: Runs) -> None:
        """Every machine answers, every store member votes, and these runs have got further than they were."""
        wait_for("every machine to answer", self._all_answer, RECOVER_WITHIN_S)
        self._cluster.record.add("back")
        wait_for("every store member to vote", self._store_is_whole, RECOVER_WITHIN_S)
        self.wait_until_further(before, f"{', '.join(before)} to go on")

    def wait_for_progress(self, how: str) -> None:
        """Until every run that is under way now has got further. `how` is for the message if one does not."""
        before = wait_for("a run", lambda: self.runs("running", "paused"), RECOVER_WITHIN_S)
        self.wait_until_further(before, f"the runs to go on {how}")

    def wait_until_further(
        self, before: Runs, what: str, may_wait: Callable[[Line], bool] = lambda _: False
    ) -> None:
        began, standing = time.time(), list[Line]()

        def all_went_on() -> bool:
            standing.clear()
            if (live := self.runs("queued", "running", "paused")) is None:
                return False
            stayed = (live[name] for name in live.keys() & before)
            standing.extend(
                run
                for run in stayed
                if not (run["gates_done"] > before[run["run"]]["gates_done"] or may_wait(run))
            )
            return not standing

        try:
            wait_for(what, all_went_on, RECOVER_WITHIN_S)
        except TimeoutError:
            if not (standing and all(self._has_ended_a_rung(run, since=began) for run in standing)):
                raise

    def _has_ended_a_rung(self, run: Line, since: float) -> bool:
        """A ladder's gates are those of its largest cap. Once they are done, only its history shows more."""
        if (
            run["gates_done"] < run["gate_count"]
            or (call := self.operator.history(run["run"]))["code"] != 200
        ):
            return False
        return any(event["event"] == "rung_ended" and event["time"] > since for event in call["body"])

    def wait_for_warning(self, beginning: str) -> None:
        def is_given() -> bool:
            calls = (self.operator.status(run) for run in self.runs("running", "paused") or ())
            warnings = (text for call in calls if call["code"] == 200 for text in call["body"]["warnings"])
            return any(text.startswith(beginning) for text in warnings)

        wait_for(f"status to warn that {beginning}", is_given, NAMED_WITHIN_S)

    def wait_for_repairs(self) -> None:
        self._cluster.wait_for_copies(2, within_s=RECOVER_WITHIN_S, in_racks=bool(self._cluster.config.racks))

    def _all_answer(self) -> bool:
        cluster, call = self._cluster, self.operator.machines()
        if call["code"] != 200:
            return False
        nodes_per_worker = cluster.config.machine(cluster.workers[0]).nodes
        expected = len(cluster.coordinators) + nodes_per_worker * len(cluster.workers)
        return sum(node["responsive"] for machine in call["body"] for node in machine["nodes"]) == expected

    def _store_is_whole(self) -> bool:
        hosts = [self._cluster.hosts[name] for name in self._cluster.coordinators]
        with suppress(httpx.TransportError, ValueError):
            urls = (f"https://{host}:{STORE_PORT}/v3/maintenance/status" for host in hosts)
            statuses = [self._store.post(url, json={}).json() for url in urls]
            return all("leader" in status and not status.get("isLearner") for status in statuses)
        return False
