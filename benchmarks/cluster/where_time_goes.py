"""Where a traced run's time went: against its limit, by phase, by what machines did, and who was last.

    python -m benchmarks.cluster.where_time_goes FOLDER [--layers 32 47]

FOLDER holds, at any depth, the run's `result.json`, each node's trace (BONDCHAIN_TRACE) and what
`machine_load.py` noted beside it. The tables are printed as Markdown.
"""

import argparse
import json
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path

import numpy as np

from benchmarks.cluster import machine_load
from bondchain.report.trace import NodeTrace, core_time, load, phases, transfers
from bondchain.runtime.trace import Worked

BUSY_LINK_BYTES_PER_S = 12.5e6  # A second with 0.1 Gbit/s either way counts as one of sending.
LARGE_BYTES = 10**7
LAST_SHOWN = 3


def print_table(heading: list[str], rows: Iterable[list[str]]) -> None:
    for row in (heading, ["---"] * len(heading), *rows):
        print("|", " | ".join(row), "|")
    print()


class Machine:
    def __init__(self, trace: NodeTrace, loads: list[machine_load.Load]) -> None:
        self.trace, self._loads = trace, loads
        self.gates = [span for span in trace.of(Worked) if span.label == "gates"]

    def finished_s(self, first_layer: float, stop_layer: float) -> float | None:
        """The end of its last work on those layers, if it had any."""
        own = (
            span for span in self.gates if span.place and first_layer <= span.place.last_layer < stop_layer
        )
        return max((span.at_s + span.took_s for span in own), default=None)

    def each_second(self, counter: str, start_s: float, stop_s: float) -> np.ndarray:
        """How much one of the load's counters grew."""
        dates, counts = zip(*((each.at_s, getattr(each, counter)) for each in self._loads), strict=True)
        return np.diff(np.interp(np.arange(start_s, stop_s + 1), dates, counts))

    def with_a_gate_share(self, start_s: float, stop_s: float) -> float:
        """The share of the time in which at least one thread was in a gate."""
        covered_s, until_s = 0.0, start_s
        for span in self.gates:
            end_s = min(stop_s, span.at_s + span.took_s)
            covered_s += max(0.0, end_s - max(span.at_s, until_s))
            until_s = max(until_s, end_s)
        return covered_s / (stop_s - start_s)

    def sending_share(self, start_s: float, stop_s: float) -> float:
        sent, received = (self.each_second(way, start_s, stop_s) for way in ("sent_bytes", "received_bytes"))
        return float(np.mean(np.maximum(sent, received) > BUSY_LINK_BYTES_PER_S))


def print_limit(timing: dict[str, float], machines: list[Machine]) -> None:
    cores = sum(machine.trace.cores for machine in machines)
    work_s = (timing["kernel_cpu_s"] + timing["reading_cpu_s"]) / cores
    rows = [
        ["From the submission to the answer", f"{timing['wall_s']:.0f}"],
        [f"Limit: the CPU time of gates and readings, over {cores} cores", f"{work_s:.0f}"],
        ["The longest chain of gates, as they were run", f"{timing['critical_path_s']:.0f}"],
    ]
    print_table(["", "Seconds"], rows)


def print_phases(machines: list[Machine], edges: list[int], origin_s: float) -> list[tuple[float, float]]:
    """Return, for each phase, when it began and when 90% of its machines had finished it."""
    rows, lasts, stretches, start_s = [], [], [], origin_s
    for first, stop in zip([0, *edges], [*edges, np.inf], strict=True):
        name = f"{first} to {stop - 1}" if stop < np.inf else f"From {first}"
        finished = {each: at_s for each in machines if (at_s := each.finished_s(first, stop))}
        half_s, most_s, last_s = np.quantile(list(finished.values()), [0.5, 0.9, 1])
        figures = (half_s - origin_s, most_s - origin_s, last_s - origin_s, last_s - most_s)
        rows.append([name, str(len(finished)), *(f"{figure:.0f}" for figure in figures)])
        stretches.append((start_s, most_s))
        work_s = {each: core_time(each.trace, start_s, last_s) for each in finished}
        gates_s = {each: used["gates"] + used["helping"] for each, used in work_s.items()}
        for each in sorted(finished, key=finished.__getitem__)[-LAST_SHOWN:]:
            stolen = each.each_second("stolen_core_s", start_s, last_s).mean() / each.trace.cores
            shares = each.with_a_gate_share(start_s, last_s), each.sending_share(start_s, last_s), stolen
            work = gates_s[each] / np.median(list(gates_s.values()))
            lasts.append([name, each.trace.name, f"{work:.2f}", *(f"{share:.0%}" for share in shares)])
        start_s = most_s
    print_table(["Layers", "Machines", "Half done, s", "90%", "Last", "Tail"], rows)
    print_table(["Layers", "Last machines", "Work, over the median", "In a gate", "Sending", "Stolen"], lasts)
    return stretches


def print_uses(machines: list[Machine], stretches: list[tuple[float, float]]) -> None:
    """A machine that was lost counts until its trace ends."""
    columns = []
    for start_s, stop_s in stretches:
        used: dict[str, float] = defaultdict(float)
        for machine in machines:
            for use, seconds in core_time(machine.trace, start_s, stop_s).items():
                used[f"Cores: {use}"] += max(0.0, seconds)
        column = {use: f"{seconds / sum(used.values()):.1%}" for use, seconds in used.items()}
        disk, sent = (
            np.array([machine.each_second(counter, start_s, stop_s).mean() for machine in machines])
            for counter in ("disk_busy_s", "sent_bytes")
        )
        shares = {
            "in a gate": [machine.with_a_gate_share(start_s, stop_s) for machine in machines],
            "sending or receiving": [machine.sending_share(start_s, stop_s) for machine in machines],
            "disk busy": disk,
        }
        column |= {
            f"Machines: {use}, mean; most": f"{np.mean(s):.0%}; {max(s):.0%}" for use, s in shares.items()
        }
        column["Machines: Gbit/s sent, mean; most"] = f"{8e-9 * sent.mean():.2f}; {8e-9 * sent.max():.2f}"
        columns.append(column)
    uses = sorted({use for column in columns for use in column})
    heading = ["Up to the 90%", *(f"Phase {number + 1}" for number in range(len(columns)))]
    print_table(heading, ([use, *(column.get(use, "") for column in columns)] for use in uses))


def print_single_requests(machines: list[Machine]) -> None:
    passed = list(transfers([machine.trace for machine in machines]))
    kinds = {
        "A gate's task": [span.took_s for machine in machines for span in machine.gates],
        "A payload of 10 MB or more": [took_s for sent, took_s in passed if sent.size_bytes >= LARGE_BYTES],
        "A smaller one": [took_s for sent, took_s in passed if sent.size_bytes < LARGE_BYTES],
    }
    rows = (
        [kind, f"{len(times):,}", *(f"{each:.3f}" for each in np.quantile(times, [0.5, 0.99]))]
        for kind, times in kinds.items()
        if times
    )
    print_table(["", "Count", "Typical, s", "Slowest 1%, from"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--layers", type=int, nargs="*", default=[], help="at which later phases begin")
    given = parser.parse_args()
    traces = load(given.folder)
    loads = {
        path.stem: machine_load.read_loads(path) for path in given.folder.rglob(f"*{machine_load.SUFFIX}")
    }
    machines = [Machine(trace, loads[trace.name]) for trace in traces]
    for result in given.folder.rglob("result.json"):  # A run that was stopped has none.
        print_limit(json.loads(result.read_text())["timing"], machines)
    origin_s = min(start_s for start_s, _ in phases(traces).values())
    print_uses(machines, print_phases(machines, given.layers, origin_s))
    print_single_requests(machines)


if __name__ == "__main__":
    main()
