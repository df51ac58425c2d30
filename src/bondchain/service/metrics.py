"""The cluster in Prometheus' text format. Every figure is read at the time of asking."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from functools import partial

from prometheus_client import generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.schemas.answers import Caller
from bondchain.schemas.refusals import NotLeader
from bondchain.service.queries import Queries

_MetricType = type[GaugeMetricFamily | CounterMetricFamily]


class Metrics(Collector):
    def __init__(self, process: CoordinatorProcess, queries: Queries, caller: Caller) -> None:
        self._process, self._queries, self._caller = process, queries, caller

    def text(self) -> bytes:
        return generate_latest(self)

    def collect(self) -> Iterator[Metric]:
        process = self._process
        yield _gauge("leading", "Whether this coordinator leads.", "", {"": process.is_leading})
        if process.member:
            yield _gauge("store_serving", "Whether its etcd member votes.", "", {"": process.member.serving})
        yield _counter("events_total", "History events committed here.", "event", dict(process.event_counts))
        with suppress(NotLeader):
            yield from [*self._machines(), *self._queue(), *self._runs()]

    def _machines(self) -> Iterable[Metric]:
        machines = self._queries.machines(self._caller)
        threads = {m.name: sum(node.threads for node in m.nodes if node.responsive) for m in machines}
        failing = {machine.name: bool(machine.disk_error) for machine in machines}
        busy_s = {node.name: node.busy_s for machine in machines for node in machine.nodes}
        lent_s = {node.name: node.lent_s for machine in machines for node in machine.nodes}
        return [
            _gauge("machine_up", "Whether it answers.", "machine", {m.name: m.reachable for m in machines}),
            _gauge("machine_threads", "Threads of its nodes that answer.", "machine", threads),
            _gauge("disk_failing", "Whether it failed lately.", "machine", failing),
            _counter("node_busy_seconds_total", "Time spent computing.", "node", busy_s),
            _counter("node_lent_seconds_total", "The part of that for other nodes' gates.", "node", lent_s),
        ]

    def _queue(self) -> Iterable[Metric]:
        shares = self._queries.queue()
        return [
            _gauge(
                "runs_running",
                "Runs that compute.",
                "owner",
                {s.owner: s.running for s in shares},
            ),
            _gauge("runs_waiting", "Queued or paused runs.", "owner", {s.owner: s.waiting for s in shares}),
            _gauge("owner_threads", "Threads held.", "owner", {s.owner: s.threads for s in shares}),
        ]

    def _runs(self) -> Iterable[Metric]:
        """Only the unfinished runs that the caller may see."""
        runs = self._queries.runs(self._caller, limit=0)
        states = {"queued": 0, "running": 0, "paused": 0} | Counter(str(run.state) for run in runs)
        return [
            _gauge("runs", "Unfinished runs.", "state", states),
            _gauge("run_gates_done", "Gates applied.", "run", {run.run: run.gates_done for run in runs}),
            _gauge("run_gates", "Gates in all.", "run", {run.run: run.gate_count for run in runs}),
        ]


def _family(kind: _MetricType, name: str, meaning: str, label: str, values: Mapping[str, float]) -> Metric:
    """One metric, with a sample for each value of its label."""
    family = kind(f"bondchain_{name}", meaning, labels=[label] if label else [])
    for key, value in values.items():
        family.add_metric([key], value)
    return family


_gauge, _counter = partial(_family, GaugeMetricFamily), partial(_family, CounterMetricFamily)
