"""What a cluster still owes its users while some of its machines are away."""

import secrets
from collections.abc import Callable, Collection

from tests.faults import record
from tests.faults.caller import UNSETTLED, Caller
from tests.faults.cluster import Cluster, countdown, wait_for
from tests.faults.jobs import Job
from tests.faults.load import RESEARCHERS
from tests.faults.record import Line

NEW_JOB = Job("lab", qubits=24, layers=120, max_bond=16)


def settled(what: str, call: Callable[[], Line], within_s: float = 240.0) -> Line:
    """Repeat a call until a leader answers it."""
    return wait_for(what, lambda: (line := call())["code"] not in UNSETTLED and line, within_s)


def runs_unless_stranded(
    cluster: Cluster, absent: Collection[str], left_s: Callable[[], float]
) -> dict[str, Line]:
    """Wait for runs that are under way. There may be none only if no researcher can get on to submit one."""
    operator, under_way = cluster.operator(), {}

    def look() -> bool:
        if (call := operator.runs())["code"] != 200:
            return False
        under_way.update({run["run"]: run for run in call["body"] if run["state"] in ("running", "paused")})
        return bool(under_way) or _all_wait_for_stranded_results(cluster, absent, left_s())

    wait_for("a run", look, left_s())
    return under_way


def _all_wait_for_stranded_results(cluster: Cluster, absent: Collection[str], within_s: float) -> bool:
    """Is every researcher asking again for a result that has a file only on the absent machines?"""
    saved = cluster.saved_files(within_s)
    stranded = _files_in_reach(cluster, ()) - _files_in_reach(cluster, absent)
    lines = record.read(cluster.folder / "record")
    latest = {line["who"]: line for line in lines if line["kind"] == "call"}
    cast = next((line["researchers"] for line in lines if line["kind"] == "cast"), RESEARCHERS)
    return all(
        (call := latest.get(who))
        and call["op"] == "result"
        and call["code"] in UNSETTLED
        and not stranded.isdisjoint(saved.get(call["run"], ()))
        for who in cast
    )


def expect_service_without(cluster: Cluster, absent: Collection[str], within_s: float) -> str:
    """A new run is confirmed and ends, and each result is served if all its files are on the other disks.

    The limit is for all of that together. The calls are recorded, so the checker holds every answer against
    the reference. Returns the new run.
    """
    operator, key = cluster.operator(), f"outage-{secrets.token_hex(4)}"
    away, left_s = ", ".join(absent), countdown(within_s)
    in_reach = _files_in_reach(cluster, absent)  # Deleting one of these must not excuse the cluster.
    submitted = settled(f"a submission without {away}", lambda: operator.submit(key, NEW_JOB), left_s())
    new_run = submitted["body"]["run"]

    def is_done() -> bool:
        call = operator.status(new_run)
        return call["code"] == 200 and call["body"]["state"] == "done"

    wait_for(f"{new_run} to end without {away}", is_done, left_s())
    settled(f"the history of {new_run}", lambda: operator.history(new_run), left_s())

    runs = settled("the runs", operator.runs, left_s())["body"]
    saved = cluster.saved_files(left_s())
    in_reach |= _files_in_reach(cluster, absent)
    finished = (each["run"] for each in runs if each["state"] == "done")
    owed = [run for run in finished if run == new_run or in_reach.issuperset(saved.get(run, ()))]

    def read_result(caller: Caller, run: str) -> Line:
        return settled(f"the result of {run} without {away}", lambda: caller.result(run), left_s())

    cluster.call_for_each(owed, read_result)
    return new_run


def expect_shut_out(cluster: Cluster, revoked: str, within_s: float) -> None:
    """The other machines hold two copies of everything, and the revoked one learns nothing of a new run."""
    cluster.wait_for_copies(2, without=revoked, within_s=within_s)
    new_run = expect_service_without(cluster, [revoked], within_s)
    machines = settled("the machines", cluster.operator().machines, within_s)["body"]
    if any(each["reachable"] for each in machines if each["name"] == revoked):
        cluster.record.add("trouble", what=f"{revoked} is revoked, and the leader still listens to it")
    if (cluster.files(revoked) / new_run).exists():
        cluster.record.add("trouble", what=f"{revoked} is revoked, and got files of {new_run}")


def _files_in_reach(cluster: Cluster, absent: Collection[str]) -> set[str]:
    return {name for files in cluster.intact_files(absent).values() for name in files}
