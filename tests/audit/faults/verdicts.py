"""`machine gone`, said rightly and wrongly.

The line of such a fault has `hidden`: the runs with a file of which no copy was in sight. Only those may give
anything up, and only while the fault lasts. `moved` has those whose files the audit took off the disks.
"""

import time
from collections.abc import Callable
from pathlib import Path

from tests.audit.cluster import GRACE_S, wait_for
from tests.audit.faults import DISK, fault
from tests.audit.faults.disks import write_off_missing_files
from tests.audit.faults.nemesis import Nemesis
from tests.audit.load import POLL_S
from tests.audit.promises.remains import short_of_a_third_copy
from tests.audit.record import Line
from tests.audit.witness import inventory, job_of

BACK_WITHIN_S = 60


def _hide_those_only_on(nemesis: Nemesis, machines: list[str]) -> None:
    """A file that only a working copy or a half-done checkpoint needs counts too, as a disk cannot tell."""
    files = (file for file, own in nemesis.holders().items() if set(own) <= set(machines))
    nemesis.line["hidden"] = sorted(set(map(job_of, files)))


@fault("three machines are wrongly called gone", DISK)
def wrongly_gone(nemesis: Nemesis) -> None:
    with nemesis.off(*(victims := [nemesis.pick("worker") for _ in range(3)])):
        _hide_those_only_on(nemesis, victims)
        for name in victims:
            if not wait_for(lambda: nemesis.declare(name, "gone"), 30, 1):  # noqa: B023
                nemesis.trouble(f"{name} could not be declared gone")
        nemesis.last(True)
    for name in victims:
        nemesis.declare(name, "serving")
    time.sleep(3 * GRACE_S)


@fault("two holders of a result lose their disks at once", DISK)
def lose_two_disks(nemesis: Nemesis) -> None:
    """The result has a third copy. Checkpoints have not, so some runs may have to go back."""
    cluster, visitor = nemesis.cluster, nemesis.visitor
    run = visitor.plan(job := nemesis.load.own_copy("exact series"), {})(intent="new")
    visitor.see_through(run, job)
    runs = [{"run": run, "state": "done"}]

    def own_files() -> dict[str, dict[str, bool]]:
        disks = inventory(cluster.folder / "disks").items()
        return {name: {file: own[file] for file in own if job_of(file) == run} for name, own in disks}

    wait_for(lambda: not any(short_of_a_third_copy(own_files(), runs)), 30, 0.5)
    nemesis.record.add("copies of a result", disks=(disks := own_files()), runs=runs)
    victims = nemesis.take(*sorted(cluster.workers, key=lambda name: -len(disks[name]))[:2])
    with nemesis.off(*victims):
        _hide_those_only_on(nemesis, victims)
        for name in victims:
            cluster.wipe(name)
        visitor.caller.ask("result", run, job=job.name)
        for name in victims:
            wait_for(lambda: nemesis.declare(name, "gone"), 30, 1)  # noqa: B023
        nemesis.last(True)
    for name in victims:
        nemesis.declare(name, "serving")
    time.sleep(3 * GRACE_S)


def _move_away(nemesis: Nemesis, pattern: str) -> Callable[[], None]:
    """These folders, on every disk, while all stand still. Returns how to put their files back."""
    cluster, moved = nemesis.cluster, list[tuple[Path, Path]]()
    with nemesis.frozen(cluster.processes(*nemesis.everybody())):
        for machine in nemesis.everybody():
            for folder in list(cluster.files(machine).glob(pattern)):
                away = cluster.disk(machine) / f"away-{next(nemesis.load.numbers)}"
                moved.append((folder.rename(away), folder))

    def put_back() -> None:
        for away, folder in moved:
            for path in [path for path in away.rglob("*") if path.is_file()]:
                (place := folder / path.relative_to(away)).parent.mkdir(parents=True, exist_ok=True)
                path.rename(place)

    return put_back


def _has(nemesis: Nemesis, run: str, *kinds: str) -> bool:
    return any(event["event"] in kinds for event in nemesis.visitor.caller.ask("history", run)["body"])


def _write_off(nemesis: Nemesis, run: str) -> None:
    """`verify` is asked first, once the run's own status tells that files are missing."""
    nemesis.line.update(hidden=[run], moved=[run])

    def is_missed() -> bool:
        status = nemesis.visitor.caller.ask("status", run)["body"]
        return "are missing there" in " ".join((status["reason"], *status["warnings"]))

    if not wait_for(is_missed, 90, 1):
        nemesis.trouble(f"the status of {run} did not tell in 90 s that its files are missing")
    verified = nemesis.cluster.bondchain("verify")
    said = [text for text in (verified.stdout + verified.stderr).splitlines() if ": ok;" not in text]
    nemesis.record.add("verify of a loss", run=run, code=verified.returncode, said=said)
    write_off_missing_files(nemesis, [run])
    nemesis.line["missed"] = not wait_for(lambda: _has(nemesis, run, "lost", "retired", "failed"), 30, 1)


def _note_return(nemesis: Nemesis, run: str, was: Line) -> None:
    def now() -> Line:
        status = nemesis.visitor.caller.ask("status", run)["body"]
        return {name: status[name] for name in was}

    wait_for(lambda: now() == was, BACK_WITHIN_S, 1)
    nemesis.record.add("turned up", run=run, was=was, now=now(), is_told=_has(nemesis, run, "taken_back"))


@fault("a finished run is written off, and turns up", DISK)
def finished_run_turns_up(nemesis: Nemesis) -> None:
    """With its circuit, so it cannot be computed again meanwhile."""
    visitor, job = nemesis.visitor, nemesis.load.own_copy("one cap")
    visitor.see_through(run := visitor.plan(job, {})(intent="new"), job)
    time.sleep(2 * GRACE_S)  # For its third copies, which would be made from files that are open.
    put_back = _move_away(nemesis, run)
    _write_off(nemesis, run)
    nemesis.last(True)
    put_back()
    _note_return(nemesis, run, {"state": "done"})
    visitor.see_through(run, job)


@fault("a checkpoint is written off, and turns up", DISK)
def checkpoint_turns_up(nemesis: Nemesis) -> None:
    """Its run is suspended, so it cannot get as far again meanwhile."""
    visitor, job = nemesis.visitor, nemesis.load.own_copy("long series")
    run = visitor.plan(job, {"checkpoint_every_s": 0.3})(intent="new")

    def status() -> Line:
        return visitor.caller.ask("status", run)["body"]

    wait_for(lambda: status()["saved_gate_index"], 120, POLL_S)
    visitor.caller.ask("suspend", run)
    wait_for(lambda: not status()["nodes"], 60, POLL_S)
    time.sleep(GRACE_S)
    nemesis.line["missed"] = (was := status())["state"] == "done"
    if not nemesis.line["missed"]:
        put_back = _move_away(nemesis, f"{run}/checkpoint-*")
        _write_off(nemesis, run)
        nemesis.last(True)
        put_back()
        _note_return(nemesis, run, {"saved_gate_index": was["saved_gate_index"]})
        visitor.caller.ask("resume", run)
    visitor.see_through(run, job)
