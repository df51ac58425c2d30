"""What a researcher may ask for, at no cost to the others."""

import json
import time
from contextlib import suppress
from dataclasses import replace

import psutil

from tests.audit.cluster import GRACE_S
from tests.audit.faults import GENTLE, SINGLE, fault
from tests.audit.faults.nemesis import Nemesis
from tests.audit.load import POLL_S

EXTREME_TUNINGS = [
    {"max_unsaved_s": 1e18},
    {"checkpoint_every_s": 0, "run_ahead_layers": 2**31},
    {"checkpoint_every_s": 1e18, "run_ahead_layers": 1, "priority": -1000},
    {"checkpoint_every_s": 1e-300, "max_unsaved_s": 1e18, "balance": False, "priority": 1000},
]
NONSENSE = [
    {"tuning": {"max_unsaved_s": 1e300}},
    {"tuning": {"run_ahead_layers": 2**70}},
    {"tuning": {"checkpoint_every_s": -1}},
    {"truncation": {"max_bond": 0}},
    {"truncation": {"max_bond": 2**70}},
    {"truncation": {"max_bond": 8, "cutoff": 2}},
    {"ladder": {"caps": []}},
    {"ladder": {"caps": [8], "tolerance": -1}},
    {"request": {"shots": 10**18}},
    {"request": {"observables": ["Z" + "9" * 30]}},
    {"request": {"observables": ["e = 1e200 Z0"]}},
    {"name": "\x1b[2J"},
    {"key": "k" * 10**6},
]


@fault("long shots are cancelled", SINGLE, GENTLE)
@fault("long shots lose a worker, and are cancelled", SINGLE, loses="worker")
@fault("long shots lose a node, and are cancelled", SINGLE, loses="node")
def long_shots(nemesis: Nemesis, loses: str = "") -> None:
    """Each shot takes minutes, so unsaved work can be bounded only by saving in the middle of one."""
    visitor, cluster = nemesis.visitor, nemesis.cluster
    run = visitor.plan(nemesis.load.catalogue["long shots"], {"max_unsaved_s": 6})(intent="new")

    def watch(for_s: float) -> list[str]:
        """Returns the machines that have the shots in the end."""
        deadline_s, nodes = time.monotonic() + for_s, []
        while time.monotonic() < deadline_s:
            time.sleep(POLL_S)
            nodes = visitor.caller.ask("status", run)["body"]["nodes"]
        return sorted({node.rpartition("-")[0] for node in nodes})

    if machines := loses and watch(4 * GRACE_S):
        for process in cluster.with_role(loses, *nemesis.take(nemesis.rng.choice(machines)))[:1]:
            nemesis.kill_process(process)
    workers = cluster.with_role("worker", *watch(5 * GRACE_S))
    visitor.caller.ask("cancel", run)
    visitor.caller.ask("status", run)
    visitor.caller.ask("history", run)
    # Workers are shared with other jobs, but none of those keeps one busy for so long without a break.
    deadline_s = time.monotonic() + 30
    while (workers := list(filter(_is_busy, workers))) and time.monotonic() < deadline_s:
        time.sleep(0.01)
    nemesis.record.add("cancelled shots", run=run, busy_count=len(workers))


def _is_busy(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return process.status() == psutil.STATUS_RUNNING
    return False


@fault("an extension is cancelled", SINGLE, GENTLE)
def cancel_extension(nemesis: Nemesis) -> None:
    """The run must be done again, with its earlier result and its kept state."""
    visitor, job = nemesis.visitor, nemesis.load.catalogue["ladder"]
    run = (submit := visitor.plan(job, {"checkpoint_every_s": 0.3}))(intent="new")
    visitor.see_through(run, job)
    submit(replace(job, name="endless extension", caps=(*job.caps, 1024), has_reference=False), "extend")
    for _ in range(nemesis.rng.randrange(20)):
        visitor.caller.ask("status", run)
        time.sleep(POLL_S)
    visitor.caller.ask("cancel extension", run)
    nemesis.load.kept[run] = job.name
    nemesis.load.revive[run] = lambda: submit(job)
    visitor.see_through(run, job)


@fault("extreme settings", SINGLE, GENTLE)
def extreme_settings(nemesis: Nemesis) -> None:
    """What is allowed must give the reference's result, and what is not must be refused."""
    visitor, catalogue = nemesis.visitor, nemesis.load.catalogue
    tiny = catalogue["tiny"]
    for change in NONSENSE:
        key = f"nonsense-{next(nemesis.load.numbers)}"
        (_, settings), *parts = tiny.form(key, key, {})
        form = [("submission", json.dumps(json.loads(settings) | change).encode()), *parts]
        visitor.caller.insist("submit nonsense", "POST", "/runs", form, job=str(change)[:80])
    jobs = [
        replace(tiny, name="no truncation", caps=(4096,), cutoff=0.0),
        replace(tiny, name="no bonds", caps=(1,)),
        catalogue["one cap"],
        catalogue["sweep with bars"],
    ]
    tunings = nemesis.rng.sample(EXTREME_TUNINGS, len(jobs))
    for job, tuning in zip(jobs, tunings, strict=True):
        if run := visitor.plan(job, tuning)(intent="new"):
            visitor.see_through(run, job)
