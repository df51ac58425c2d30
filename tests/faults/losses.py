"""The time that each kind of fault cost, as researchers saw it.

    python -m tests.faults.losses RECORD_FOLDER...       one folder for each cluster

A run stands still for as long as its status shows no gate beyond the most that it has ever shown. That
takes in the fault itself, noticing it, and doing lost work again. A fault is charged the longest standstill
of any run. The time until work *resumed* leaves out the work that is done again, and is what
`work_resumes_in_time` in promises/status.py limits.
"""

import math
import sys
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple

import numpy as np

from tests.faults import record
from tests.faults.promises.status import unexcused_s, waits
from tests.faults.promises.trial import ENDED, Trial

WORST_COUNT = 10


class Cost(NamedTuple):
    kind: str
    lasted_s: float
    lost_s: float
    resumed_s: float


def standstills(trial: Trial) -> Iterator[tuple[float, float]]:
    for run in (run for run, job in trial.jobs.items() if not job.tolerance):  # A ladder's gates start anew.
        most, since = 0, None
        for call in trial.answers["status", run]:
            status = call["body"]
            if status["gates_done"] > most or status["state"] in ENDED:
                if since is not None:
                    yield since, call["time"]
                most, since = status["gates_done"], call["time"]
            if status["state"] in ENDED:
                break


def time_lost(trial: Trial) -> Iterator[Cost]:
    """What each fault cost."""
    spells, faults = list(standstills(trial)), trial.lines["fault"]
    all_waits = [span for _, span in waits(trial)]
    for fault, until in zip(faults, [*(each["began"] for each in faults[1:]), math.inf], strict=False):
        began, until = fault["began"], min(until, fault["time"] + 120)
        overlaps = [min(end, until) - max(since, began) for since, end in spells]
        own_waits = [(max(a, began), min(b, until)) for a, b in all_waits if began < b and a < until]
        resumed_s = max((unexcused_s(trial, span) for span in own_waits), default=0.0)
        yield Cost(fault["fault"], fault["time"] - began, max([0.0, *overlaps]), resumed_s)


def tables(folders: Mapping[str, Path]) -> str:
    """One with a row for each kind of fault, and one of the worst cases. The folders are records, by name."""
    costs = [(name, cost) for name in folders for cost in time_lost(Trial(record.read(folders[name])))]
    by_kind = defaultdict(list)
    for _, (kind, *times_s) in sorted(costs, key=lambda each: each[1].kind):
        by_kind[kind].append(times_s)
    if of_faults := [times_s for _, (kind, *times_s) in costs if kind != record.CONTROL]:
        by_kind["**all faults**"] = of_faults
    lines = [
        "| Fault | Count | Lasted, median | Time lost, median | 99th percentile | Worst | Resumed, worst |",
        "|---" * 7 + "|",
    ]
    for kind, rows in by_kind.items():
        lasted_s, lost_s, resumed_s = np.array(rows).T
        times_s = [np.median(lasted_s), *np.percentile(lost_s, [50, 99, 100]), resumed_s.max()]
        lines.append(_row(kind, len(rows), times_s))
    lines += ["", "| Worst cases | Cluster | Lasted | Time lost | Resumed |", "|---" * 5 + "|"]
    for name, (kind, *times_s) in sorted(costs, key=lambda each: -each[1].lost_s)[:WORST_COUNT]:
        lines.append(_row(kind, name, times_s))
    return "\n".join(lines)


def _row(kind: str, second: object, times_s: list[float]) -> str:
    return f"| {kind} | {second} | " + " | ".join(f"{time_s:.1f} s" for time_s in times_s) + " |"


if __name__ == "__main__":
    print(tables({folder: Path(folder) for folder in sys.argv[1:]}))
