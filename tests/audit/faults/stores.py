"""Backups, older stores that are put back, and pruning."""

import hashlib
import shutil
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import msgspec

from tests.audit.caller import Caller
from tests.audit.cluster import COORDINATORS, GRACE_S, SIDE_DOOR, Cluster, sh, wait_for
from tests.audit.faults import DISK, GENTLE, SINGLE, fault
from tests.audit.faults.nemesis import Nemesis
from tests.audit.jobs import Job
from tests.audit.record import Line
from tests.audit.witness import job_of

FIRST_LINE = b"bondchain store backup 1\n"


def _keys_in(backup: bytes) -> list[str] | None:
    """As docs/formats.md tells. None if the file is not whole."""
    if not backup.startswith(FIRST_LINE) or hashlib.sha256(backup[:-32]).digest() != backup[-32:]:
        return None
    records, at = [], len(FIRST_LINE)
    while at < len(backup) - 32:
        size = int.from_bytes(backup[at : at + 8], "big")
        records.append(msgspec.msgpack.decode(zlib.decompress(backup[at + 8 : at + 8 + size])))
        at += 8 + size
    return [key for record in records[1:] for key in record]


def _back_up(nemesis: Nemesis) -> Path:
    path, began = nemesis.cluster.folder / f"{next(nemesis.load.numbers)}.backup", time.time()
    done = nemesis.cluster.bondchain("store", "backup", str(path))
    keys = _keys_in(path.read_bytes()) if done.returncode == 0 else None
    words = {word.partition("_")[0] for key in keys or () for word in key.split("/")}
    is_whole = keys is not None and len(set(keys)) == len(keys)
    runs = sorted(word for word in words if word[:1] == "r" and word[1:2].isdigit())
    nemesis.record.add("backup", began=began, is_whole=is_whole, runs=runs, said=done.stderr[-500:])
    return path


@fault("back up the store", SINGLE, GENTLE)
def back_up(nemesis: Nemesis) -> None:
    for _ in range(3):
        _back_up(nemesis).unlink(missing_ok=True)


@fault("prune again and again", SINGLE, GENTLE)
@fault("prune again and again, after each of three leaders", leader_count=3)
def prune(nemesis: Nemesis, leader_count: int = 0) -> None:
    """Uploads and checkpoints are under way meanwhile, and the store has yet to hear of those."""

    def keep_pruning(for_s: float) -> None:
        deadline_s = time.monotonic() + for_s
        while time.monotonic() < deadline_s:
            nemesis.load.operator().prune()
            time.sleep(0.05)

    def is_store_whole() -> bool:
        keep_pruning(0.5)
        members = nemesis.load.operator().insist("coordinators", "GET", "/coordinators")["body"]
        return all(each["store"] == "serving" for each in members)

    nemesis.take(*COORDINATORS * bool(leader_count))
    for _ in range(leader_count):
        with nemesis.off(leader := nemesis.load.operator().leader()):
            keep_pruning(2 * GRACE_S)
        keep_pruning(3 * GRACE_S)
        # A restarted member has no vote until it has caught up, so a second death would stop the store.
        if not wait_for(is_store_whole, 90, 0.5):
            nemesis.trouble(f"the store was not whole 90 s after {leader} was started again")
    keep_pruning(4 * GRACE_S)


# An older store serves for a while, and then the newer one again.


def _stop(cluster: Cluster, machines: list[str]) -> None:
    with ThreadPoolExecutor() as pool:
        list(pool.map(cluster.shut_down, machines))


def _copy_stores(nemesis: Nemesis) -> Path:
    """Of one moment, as a snapshot of the disks would be."""
    cluster = nemesis.cluster
    (place := cluster.folder / "snapshots" / f"stores-{next(nemesis.load.numbers)}").mkdir(parents=True)
    with nemesis.frozen(cluster.processes(*COORDINATORS)):
        for name in COORDINATORS:
            sh(f"cp -a {cluster.disk(name)}/store {place}/{name}")
    return place


def _put_back(nemesis: Nemesis, place: Path) -> None:
    for name in COORDINATORS:
        shutil.rmtree(store := nemesis.cluster.disk(name) / "store")
        sh(f"cp -a {place}/{name} {store}")
    shutil.rmtree(place)


def _restore(nemesis: Nemesis, backup: Path) -> None:
    """The stores that this sets aside are removed at once, since each takes an eighth of a disk."""
    for name in nemesis.rng.sample(COORDINATORS, len(COORDINATORS)):
        done = nemesis.cluster.bondchain("store", "restore", str(backup), "--keep-tokens", on=name)
        asides = list((nemesis.cluster.disk(name) / "store").glob("aside-*"))
        if done.returncode or not asides:
            nemesis.trouble(f"`store restore` on {name} failed, or set nothing aside: {done.stderr[-500:]}")
        for aside in asides:
            shutil.rmtree(aside)


def _unseeded(nemesis: Nemesis) -> Job:
    return replace(nemesis.load.catalogue["tiny"], name="no seed", request={"shots": 20}, has_reference=False)


def _note_seed(nemesis: Nemesis, operator: Caller, run: str) -> None:
    def result() -> Line | None:
        call = operator.insist("aside", "GET", f"/runs/{run}/result")
        return call["body"] if call["code"] == 200 else None

    if found := wait_for(result, 90, 0.5):
        nemesis.record.add("drawn seed", run=run, seed=found["settings"]["request"]["seed"])
    else:
        nemesis.trouble(f"{run} had no result in 90 s")


def _look_at_older_store(nemesis: Nemesis, later_run: str, guest: Caller, machine: str) -> Line:
    """By the side door. After its making, `later_run` was done, and `guest` and `machine` were revoked."""
    cluster = nemesis.cluster
    operator = Caller(cluster, "operator", cluster.token, SIDE_DOOR)

    def machines() -> dict[str, Line]:
        return {each["name"]: each for each in operator.insist("aside", "GET", "/machines")["body"]}

    if not wait_for(lambda: all(machines()[name]["reachable"] for name in cluster.workers), 90, 0.5):
        nemesis.trouble("the machines did not join the older store in 90 s")
    time.sleep(2 * GRACE_S)
    nemesis.load.try_every_door(Caller(cluster, guest.who, guest.token, SIDE_DOOR))
    seen = {"revoked_machine": machines()[machine], "later_run": later_run, "ids": []}
    seen["later_code"] = operator.insist("aside", "GET", f"/runs/{later_run}")["code"]
    for number in range(3):
        form = _unseeded(nemesis).form(key := f"older-{later_run}-{number}", key, {})
        answer = operator.insist("aside", "POST", "/runs", form)
        if answer["code"] != 200:
            nemesis.trouble(f"the older store refused a submission: {answer['body']}")
        seen["ids"] += [answer["body"]["run"]] if answer["code"] == 200 else []
    for run in seen["ids"][:2]:
        _note_seed(nemesis, operator, run)
    for run in seen["ids"]:
        nemesis.ask_by_short_id(operator, run)
    time.sleep(3 * GRACE_S)  # Its runs go on, and it has time to erase whatever it wants to.
    return seen


@fault("an older store is restored, and then the newer", DISK, save=_back_up, load=_restore)
@fault("an older store is copied back, and then the newer", DISK, save=_copy_stores, load=_put_back)
@fault(
    "an older store is copied back to new hosts, and then the newer",
    DISK,
    save=_copy_stores,
    load=_put_back,
    loses_notes=True,
)
def older_store(
    nemesis: Nemesis,
    save: Callable[[Nemesis], Path],
    load: Callable[[Nemesis, Path], None],
    loses_notes: bool = False,
) -> None:
    """Without the coordinators' notes beside the keys, only the machines remember what was revoked."""
    cluster, operator, visitor = nemesis.cluster, nemesis.load.operator(), nemesis.visitor
    cluster.add_machine(machine := f"x{next(nemesis.load.numbers)}", threads=1)
    cluster.start(*nemesis.take(machine))
    wait_for(lambda: nemesis.machine(machine), 60, 0.5)
    guest = operator.create_token(f"guest{next(nemesis.load.numbers)}")
    older = save(nemesis)

    form = _unseeded(nemesis).form(key := f"newer-{next(nemesis.load.numbers)}", key, {})
    _note_seed(nemesis, operator, unseeded := operator.insist("aside", "POST", "/runs", form)["body"]["run"])
    later_run = visitor.plan(job := nemesis.load.own_copy("one cap"), {})(intent="new")
    visitor.see_through(later_run, job)
    operator.revoke(guest.who)
    nemesis.declare(machine, "revoked")
    nemesis.last(True)

    with cluster.researchers_shut_out():
        everybody = nemesis.take(*nemesis.everybody())
        _stop(cluster, cluster.workers) if load is _restore else cluster.kill(*everybody)
        newer = save(nemesis)
        cluster.kill(*everybody)
        before = nemesis.holders()
        load(nemesis, older)
        for note in [*cluster.ca.parent.glob("revocations-*"), cluster.ca.parent / "last-job"] * loses_notes:
            note.unlink()
        cluster.start(*everybody)
        try:
            seen = _look_at_older_store(nemesis, later_run, guest, machine)
        finally:
            cluster.kill(*everybody, machine)
            after = nemesis.holders()
            load(nemesis, newer)
            cluster.start(*everybody)
        copy_counts = {file: [len(own), len(after.get(file, ()))] for file, own in before.items()}
        nemesis.record.add("older store", copy_counts=copy_counts, **seen)
    cluster.wipe(machine)
    nemesis.load.try_every_door(guest)
    operator.insist("aside", "DELETE", f"/runs/{unseeded}")
    visitor.see_through(later_run, job)


@fault("deletions are undone by restores", DISK)
def undo_deletions(nemesis: Nemesis) -> None:
    """Each of two stores deletes a job that the other has. The older one has seen its job only begun."""
    cluster, visitor = nemesis.cluster, nemesis.visitor
    series, state = nemesis.load.own_copy("local series"), nemesis.load.own_copy("threshold")
    visitor.see_through(deleted := visitor.plan(series, {})(intent="new"), series)
    begun = visitor.plan(state, {"checkpoint_every_s": 0.3})(intent="new")
    older = _back_up(nemesis)
    visitor.see_through(begun, state)
    before = visitor.caller.ask("result", deleted, job=series.name)["body"]
    history = visitor.caller.ask("history", deleted)["body"]
    visitor.caller.ask("delete", deleted)
    nemesis.load.kept.pop(deleted)
    if not wait_for(lambda: deleted not in map(job_of, nemesis.holders()), 60, 0.5):
        nemesis.trouble(f"the files of {deleted} were still in place 60 s after its deletion")

    with cluster.researchers_shut_out():
        everybody = nemesis.take(*nemesis.everybody())
        _stop(cluster, cluster.workers)
        newer = _back_up(nemesis)
        cluster.kill(*everybody)
        _restore(nemesis, older)
        cluster.start(*everybody)
        operator = Caller(cluster, "operator", cluster.token, SIDE_DOOR)

        def result() -> Line | None:
            call = operator.insist("aside", "GET", f"/runs/{deleted}/result")
            return call["body"] if call["code"] == 200 else None

        try:
            time.sleep(nemesis.rng.uniform(0, 2 * GRACE_S))
            with nemesis.off(nemesis.rng.choice(cluster.workers)):
                time.sleep(GRACE_S)
            after = wait_for(result, 90, 0.5)
            events = operator.insist("aside history", "GET", f"/runs/{deleted}/history")["body"]
            operator.insist("aside", "POST", f"/runs/{begun}/cancel")
            wait_for(lambda: operator.insist("aside", "DELETE", f"/runs/{begun}")["code"] < 300, 30, 0.5)
            time.sleep(3 * GRACE_S)
        finally:
            cluster.kill(*everybody)
            _restore(nemesis, newer)
            cluster.start(*everybody)
        later = [event["event"] for event in events[len(history) :]]
        nemesis.record.add("undone deletion", run=deleted, before=before, after=after, later_events=later)
    visitor.caller.ask("status", deleted)
    visitor.see_through(begun, state)
