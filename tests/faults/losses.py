"""The time that each kind of fault cost, as researchers saw it.

    python -m tests.faults.losses RECORD_FOLDER...       one folder for each cluster

A run stands still for as long as its status shows no gate beyond the most that it has ever shown. That
takes in the fault itself, noticing it, and doing lost work again. A fault is charged the longest standstill
of any run.
"""

import math
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np

from tests.faults import record
from tests.faults.promises.trial import ENDED, Trial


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


def time_lost(trial: Trial) -> Iterator[tuple[str, float, float]]:
    """Each fault's kind, how long it lasted, and its cost."""
    spells, faults = list(standstills(trial)), trial.lines["fault"]
    for fault, until in zip(faults, [*(each["began"] for each in faults[1:]), math.inf], strict=False):
        began, until = fault["began"], min(until, fault["time"] + 120)
        overlaps = [min(end, until) - max(since, began) for since, end in spells]
        yield fault["fault"], fault["time"] - began, max([0.0, *overlaps])


def table(trials: Iterable[Trial]) -> str:
    by_kind = defaultdict(list)
    for kind, *times_s in (row for trial in trials for row in time_lost(trial)):
        by_kind[kind].append(times_s)
    lines = [
        "| Fault | Count | Lasted, median | Time lost, median | 99th percentile | Worst |",
        "|---" * 6 + "|",
    ]
    for kind, rows in sorted(by_kind.items()):
        lasted_s, lost_s = np.array(rows).T
        figures = [np.median(lasted_s), *np.percentile(lost_s, [50, 99, 100])]
        lines.append(
            f"| {kind} | {len(rows)} | " + " | ".join(f"{figure:.1f} s" for figure in figures) + " |"
        )
    return "\n".join(lines)


if __name__ == "__main__":
    print(table(Trial(record.read(Path(folder))) for folder in sys.argv[1:]))
