"""What a cluster still owes its users while some of its machines are away."""

import secrets
from collections.abc import Callable, Collection

from tests.faults.caller import UNSETTLED, Caller
from tests.faults.cluster import Cluster, wait_for
from tests.faults.jobs import Job
from tests.faults.record import Line

NEW_JOB = Job("lab", qubits=24, layers=120, max_bond=16)


def settled(what: str, call: Callable[[], Line], within_s: float = 240.0) -> Line:
    """Repeat a call until a leader answers it."""
    return wait_for(what, lambda: (line := call())["code"] not in UNSETTLED and line, within_s)


def expect_service_without(cluster: Cluster, absent: Collection[str], within_s: float) -> str:
    """A new run is confirmed and ends, and each result is served if all its files are on the other disks.

    The calls are recorded, so the checker holds every answer against the reference. Returns the new run.
    """
    operator, key = cluster.operator(), f"outage-{secrets.token_hex(4)}"
    away = ", ".join(absent)
    submitted = settled(f"a submission without {away}", lambda: operator.submit(key, NEW_JOB), within_s)
    new_run = submitted["body"]["run"]

    def is_done() -> bool:
        call = operator.status(new_run)
        return call["code"] == 200 and call["body"]["state"] == "done"

    wait_for(f"{new_run} to end without {away}", is_done, within_s)
    settled(f"the history of {new_run}", lambda: operator.history(new_run), within_s)

    runs = settled("the runs", operator.runs, within_s)["body"]
    saved = cluster.saved_files()
    in_reach = {name for files in cluster.intact_files(absent).values() for name in files}
    finished = (each["run"] for each in runs if each["state"] == "done")
    owed = [run for run in finished if run == new_run or in_reach.issuperset(saved.get(run, ()))]

    def read_result(caller: Caller, run: str) -> Line:
        return settled(f"the result of {run} without {away}", lambda: caller.result(run), within_s)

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
