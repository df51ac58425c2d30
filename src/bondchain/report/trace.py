"""The traces of a cluster's nodes (runtime/trace.py), as a timeline for Perfetto and as a summary.

The summary accounts for all the time of each node's cores. What threads used is measured as CPU time. The
rest is *idle* as far as cores had no task, and *blocked* otherwise: a worker had a task, but waited for the
interpreter, for memory, for its helpers or for the operating system.
"""

from collections import defaultdict
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any, TypeVar

from msgspec.structs import asdict

from bondchain.errors import BadInput
from bondchain.results.tables import TextTable
from bondchain.runtime import trace
from bondchain.runtime.trace import Passed, Started, TraceEvent, Used, Waiting, Worked, kind_of_thread

T = TypeVar("T")
Seconds = defaultdict[str, float]
USES = ("gates", "reading", "helping", "deciding", "wire", "disk", "other", "blocked")
OWN_TASKS = (
    "own tasks"  # What a node's free cores wait for while others have a task. Only then can they help.
)


@dataclass
class NodeTrace:
    name: str
    cores: int
    events: list[TraceEvent]

    def of(self, kind: type[T]) -> list[T]:
        return [event for event in self.events if isinstance(event, kind)]


def load(folder: Path) -> list[NodeTrace]:
    """Read all traces in the folder and below it."""
    files = [trace.read_events(path) for path in folder.rglob(f"*{trace.SUFFIX}")]
    starts = ((event, events) for events in files for event in events if isinstance(event, Started))
    nodes = [NodeTrace(start.node, start.cores, events) for start, events in starts]
    if not any(span.label == "gates" for node in nodes for span in node.of(Worked)):
        raise BadInput(
            f"{folder} holds no trace of a gate.",
            f"start the nodes (or `bondchain run --nodes N`) with {trace.FOLDER_VARIABLE}={folder}.",
        )
    return sorted(nodes, key=lambda node: (len(node.name), node.name))


def phases(nodes: list[NodeTrace]) -> dict[str, tuple[float, float]]:
    """When each began and ended."""
    spans = [span for node in nodes for span in node.of(Worked)]
    first_s = min(span.at_s for span in spans if span.label == "gates")
    last_s = max(span.at_s + span.took_s for span in spans if span.label == "gates")
    end_s = max([last_s, *(span.at_s + span.took_s for span in spans if span.label == "reading")])
    return {"From the first gate to the last": (first_s, last_s), "The last reading": (last_s, end_s)}


def core_time(node: NodeTrace, start_s: float, stop_s: float) -> Seconds:
    """Core-seconds between two dates, by use. They add up to all that the node had, unless it took more."""

    def inside_s(begin_s: float, end_s: float) -> float:
        return max(0.0, min(end_s, stop_s) - max(begin_s, start_s))

    # Nodes note the CPU time of each kind of thread now and then.
    used: Seconds = defaultdict(float)
    for before, after in pairwise(node.of(Used)):
        share = inside_s(before.at_s, after.at_s) / (after.at_s - before.at_s)
        for kind, cpu_s in after.cpu_s.items():
            used[kind] += share * (cpu_s - before.cpu_s.get(kind, 0.0))
    # Gates and readings are timed one by one, so their time moves from their thread's kind to their own.
    for span in node.of(Worked):
        if span.label in USES and span.took_s > 0:
            cpu_s = span.cpu_s * inside_s(span.at_s, span.at_s + span.took_s) / span.took_s
            used[span.label] += cpu_s
            used[kind_of_thread(span.thread)] -= cpu_s

    # A core with no task of its own was idle, unless it helped with another thread's gate.
    without_task: Seconds = defaultdict(float)
    for state, following in pairwise([*node.of(Waiting), Waiting(node.events[-1].at_s, 0, "")]):
        without_task[state.reason] += state.cores * inside_s(state.at_s, following.at_s)
    unused_s = max(0.0, node.cores * inside_s(node.events[0].at_s, node.events[-1].at_s) - sum(used.values()))
    without_task[OWN_TASKS] = max(0.0, without_task[OWN_TASKS] - used["helping"])
    free_s = sum(without_task.values())
    idle_s = min(unused_s, free_s)
    used["blocked"] = unused_s - idle_s
    for reason, seconds in without_task.items():
        if seconds:
            used[f"idle: {reason}"] = idle_s * seconds / free_s
    return used


def core_table(nodes: list[NodeTrace], start_s: float, stop_s: float) -> TextTable:
    """A row for each node and one for all of them, in per cent of their cores' time."""
    times = [core_time(node, start_s, stop_s) for node in nodes]
    uses = [*USES, *sorted({use for used in times for use in used} - set(USES))]

    def row(name: str, cores: int, used: Mapping[str, float]) -> list[str]:
        return [name, *(f"{100 * max(0, used[use]) / cores / (stop_s - start_s):.1f}" for use in uses)]

    rows = [row(node.name, node.cores, used) for node, used in zip(nodes, times, strict=True)]
    total = {use: sum(used[use] for used in times) for use in uses}
    return TextTable([*rows, row("all", sum(node.cores for node in nodes), total)], ["node", *uses])


def transfers(nodes: list[NodeTrace]) -> Iterator[tuple[Passed, float]]:
    """Each payload that arrived, with its time under way. That includes the offset between the two clocks."""
    sent: dict[object, Passed] = {}
    arrived: dict[object, Passed] = {}
    for node in nodes:
        for event in node.of(Passed):
            seen = sent if node.name == event.sender else arrived
            seen[event.sender, event.receiver, event.attempt, event.transmission] = event
    return ((event, arrived[key].at_s - event.at_s) for key, event in sent.items() if key in arrived)


def link_table(nodes: list[NodeTrace]) -> TextTable:
    links = defaultdict(list)
    for sent, took_s in transfers(nodes):
        links[f"{sent.sender} > {sent.receiver}"].append((sent.size_bytes / 1e6, 1e3 * took_s))
    rows = []
    for name, payloads in links.items():
        sizes_mb, times_ms = zip(*payloads, strict=True)
        figures = sum(sizes_mb), median(times_ms), max(times_ms)
        rows.append([name, str(len(payloads)), *(f"{figure:.2f}" for figure in figures)])
    return TextTable(rows, ["link", "parcels", "MB", "median ms", "longest ms"])


def timeline(nodes: list[NodeTrace]) -> list[dict[str, Any]]:
    """Events in Chrome's trace format: a process for each node, with its threads, counters and links.

    That format's *phases* are M for a name, X for a span, C for a counter, and b and e for a transfer's ends.
    """
    origin_s = min(node.events[0].at_s for node in nodes)
    events = []
    process_of = {node.name: number for number, node in enumerate(nodes, 1)}
    threads: dict[tuple[str, str], int] = {}

    def add(node: str, phase: str, name: str, at_s: float = origin_s, **more: Any) -> None:
        microseconds = round(1e6 * (at_s - origin_s), 1)
        events.append({"pid": process_of[node], "ph": phase, "name": name, "ts": microseconds, **more})

    for node in nodes:
        add(node.name, "M", "process_name", args={"name": node.name})
        for span in node.of(Worked):
            thread = threads.setdefault((node.name, span.thread), len(nodes) + 1 + len(threads))
            details = asdict(span.place) if span.place else {}
            add(node.name, "X", span.label, span.at_s, dur=1e6 * span.took_s, tid=thread, args=details)
        reasons = {state.reason: 0 for state in node.of(Waiting) if state.cores}
        for state in node.of(Waiting):
            counts = reasons | ({state.reason: state.cores} if state.cores else {})
            add(node.name, "C", "cores that wait for", state.at_s, args=counts)
        for before, after in pairwise(node.of(Used)):
            for kind in ("helping", "wire", "disk"):
                cores = (after.cpu_s.get(kind, 0) - before.cpu_s.get(kind, 0)) / (after.at_s - before.at_s)
                add(node.name, "C", "cores", before.at_s, args={kind: cores})
    for (name, thread_name), thread in threads.items():
        add(name, "M", "thread_name", tid=thread, args={"name": thread_name})
    for number, (sent, took_s) in enumerate(transfers(nodes)):
        details = {"content": sent.content, "bytes": sent.size_bytes}
        for phase, at_s in (("b", sent.at_s), ("e", sent.at_s + max(0, took_s))):
            add(sent.sender, phase, f"to {sent.receiver}", at_s, cat="link", id=number, args=details)
    return events
