"""Notice and drains, after which disks are wiped."""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext
from functools import partial

from tests.audit.cluster import GRACE_S, wait_for
from tests.audit.faults import DISK, GENTLE, fault
from tests.audit.faults.nemesis import Nemesis

TOO_SHORT = "could hand over"  # In a machine's log. The guide then says to keep its disk.


def _note_what_they_held(
    nemesis: Nemesis, leaving: list[str], least: int, since: dict[str, list[str]]
) -> None:
    """For each file that was on a leaving machine, the other machines that have it now."""
    now = nemesis.holders()
    held = (file for file, machines in since.items() if set(machines) & set(leaving))
    elsewhere = {file: sorted(set(now.get(file, ())) - set(leaving)) for file in held}
    nemesis.record.add("left", machines=leaving, least=least, elsewhere=elsewhere)


def _give_notice_and_wipe(nemesis: Nemesis, victims: list[str], kills_leader: bool = False) -> None:
    cluster = nemesis.cluster

    def complaints() -> dict[str, int]:
        return {name: (cluster.folder / f"{name}.log").read_text().count(TOO_SHORT) for name in victims}

    before, earlier = nemesis.holders(), complaints()
    leader = nemesis.pick("leader") if kills_leader else ""
    with ThreadPoolExecutor() as pool:
        ends = [pool.submit(cluster.shut_down, name) for name in victims]
        time.sleep(nemesis.rng.random())
        with nemesis.off(leader) if leader else nullcontext():
            for end in ends:
                end.result()
    if late := [name for name, count in complaints().items() if count > earlier[name]]:
        nemesis.trouble(f"60 s of notice were too short for {late}")
        return
    _note_what_they_held(nemesis, victims, 1, before)
    for name in victims:
        cluster.wipe(name)


@fault("two machines get notice, and are wiped", DISK, GENTLE, count=2)
@fault("three machines get notice, and are wiped", DISK, GENTLE, count=3)
@fault("three machines get notice as the leader dies", DISK, count=3, kills_leader=True)
def notice(nemesis: Nemesis, count: int, kills_leader: bool = False) -> None:
    _give_notice_and_wipe(nemesis, victims := [nemesis.pick("worker") for _ in range(count)], kills_leader)
    nemesis.last()
    nemesis.cluster.start(*victims)
    for name in victims:
        wait_for(lambda: nemesis.machine(name)["reachable"], 60, 1)  # noqa: B023
        nemesis.declare(name, "serving")  # This says that the disk is new.


@fault("every machine is taken back and replaced, two at a time", DISK)
def churn(nemesis: Nemesis) -> None:
    """As in a cloud. The next two get notice as soon as the new ones answer, with no time for repairs."""
    cluster = nemesis.cluster
    new = [f"s{next(nemesis.load.numbers)}" for _ in range(6)]
    for name in new:
        cluster.add_machine(name, threads=2)
    nemesis.take(*cluster.workers, *new[:2])
    for pair in new[:2], new[2:4], new[4:]:
        _give_notice_and_wipe(nemesis, old := cluster.workers[:2])
        cluster.workers[:] = [*cluster.workers[2:], *pair]
        cluster.start(*pair)
        for name in old:
            wait_for(lambda: nemesis.declare(name, "gone"), 30, 1)  # noqa: B023
        wait_for(lambda: all(nemesis.machine(name).get("reachable") for name in pair), 60, 1)  # noqa: B023


def drain_until_it_says_so(nemesis: Nemesis, victims: list[str]) -> bool:
    """This goes by the file alone, as the operator who wipes a disk is told to."""
    before = nemesis.holders()
    for name in victims:
        nemesis.drain(name)

    def all_say_so() -> bool:
        late = [name for name in victims if not (nemesis.cluster.files(name) / "DRAINED").exists()]
        for name in late:
            nemesis.give_up_what_was_destroyed(nemesis.machine(name))
        return not late

    if not wait_for(all_say_so, 120, 1):
        nemesis.trouble(f"{victims} did not say DRAINED in 120 s: {[*map(nemesis.machine, victims)]}")
        return False
    _note_what_they_held(nemesis, victims, 2, before)
    return True


def wipe_and_serve(nemesis: Nemesis, victims: list[str]) -> None:
    with nemesis.off(*victims):
        for name in victims:
            nemesis.cluster.wipe(name)
    time.sleep(GRACE_S)  # Or a new run could be given to a node that the leader has yet to miss.
    for name in victims:
        nemesis.declare(name, "serving")


@fault("drain a disk with a run that the store lacks", DISK, GENTLE)
def drain_a_stray(nemesis: Nemesis) -> None:
    """Its folder is on this disk alone. It has the number of another run, as an older store can give it."""
    cluster, victim = nemesis.cluster, nemesis.pick("worker")
    run = nemesis.visitor.plan(job := nemesis.load.own_copy("one cap"), {})(intent="new")
    nemesis.visitor.see_through(run, job)
    cluster.shut_down(victim)
    stray = f"{run.partition('-')[0]}-bcdfgh"
    files = {file: own[0] for file, own in nemesis.holders().items() if file.startswith(f"{run}/")}
    for file, machine in files.items():
        (copy := cluster.files(victim) / file.replace(run, stray)).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(cluster.files(machine) / file, copy)
    cluster.start(victim)
    nemesis.line["strays"] = [stray]
    if drain_until_it_says_so(nemesis, [victim]):
        nemesis.ask_by_short_id(nemesis.visitor.caller, run)
        wipe_and_serve(nemesis, [victim])
    nemesis.visitor.see_through(run, job)
    nemesis.declare(victim, "serving")


@fault("drain two machines as the leader dies", DISK)
def drain_in_a_failover(nemesis: Nemesis) -> None:
    victims, leader = [nemesis.pick("worker"), nemesis.pick("worker")], nemesis.pick("leader")

    def kill_leader(after_s: float) -> None:
        time.sleep(after_s)
        with nemesis.off(leader):
            time.sleep(GRACE_S)

    with ThreadPoolExecutor(1) as pool:
        killing = pool.submit(kill_leader, nemesis.rng.uniform(0.5, 2))
        if drain_until_it_says_so(nemesis, victims):
            wipe_and_serve(nemesis, victims)
        killing.result()
    for name in victims:
        nemesis.declare(name, "serving")


@fault("a drained disk comes back, and is wiped", DISK)
def drained_disk_returns(nemesis: Nemesis) -> None:
    """Its machine has meanwhile served on another disk, so the store does not take it for drained."""
    cluster, victim = nemesis.cluster, nemesis.pick("worker")
    if not drain_until_it_says_so(nemesis, [victim]):
        nemesis.declare(victim, "serving")
        return
    with nemesis.off(victim):
        cluster.snapshot(victim)
        cluster.wipe(victim)
        time.sleep(2 * GRACE_S)
        nemesis.record.add(
            "out of sight", machine=victim, is_called_drained=nemesis.machine(victim)["drained"]
        )
    wait_for(lambda: nemesis.machine(victim)["reachable"], 60, 1)
    nemesis.declare(victim, "serving")
    nemesis.last(True)
    cluster.shut_down(victim)
    cluster.restore(victim)
    time.sleep(2 * GRACE_S)  # For the checkpoints that were under way, with copies on the other disk.
    began, mark = time.time(), cluster.files(victim) / "DRAINED"
    cluster.start(victim)
    time.sleep(8 * GRACE_S)
    nemesis.record.add("said drained", machine=victim, began=began, still_says_so=mark.exists())
    wipe_and_serve(nemesis, [victim])


@fault("a drained disk comes back under another name, and is wiped", DISK)
def drained_disk_is_renamed(nemesis: Nemesis) -> None:
    cluster, new = nemesis.cluster, f"s{next(nemesis.load.numbers)}"
    cluster.add_machine(new, threads=2)
    if not drain_until_it_says_so(nemesis, [old := nemesis.pick("worker")]):
        nemesis.declare(old, "serving")
        return
    cluster.kill(old)
    shutil.move(cluster.files(old), cluster.files(new))
    nemesis.declare(old, "gone")
    cluster.workers[cluster.workers.index(old)] = new
    began, mark = time.time(), cluster.files(new) / "DRAINED"
    cluster.start(new)
    time.sleep(8 * GRACE_S)
    nemesis.record.add("said drained", machine=new, began=began, still_says_so=mark.exists())
    wipe_and_serve(nemesis, [new])


@fault("drain a machine that is off", DISK)
def drain_unseen(nemesis: Nemesis) -> None:
    """Its files are soon made again from their other copies, but nobody can speak for its disk."""
    with nemesis.off(victim := nemesis.pick("worker")):
        nemesis.declare(victim, "draining")
        waited = nemesis.cluster.bondchain("machine", "drain", victim, "--wait")
        time.sleep(2 * GRACE_S)
        is_called_drained = waited.returncode == 0 or nemesis.machine(victim)["drained"]
        nemesis.record.add("out of sight", machine=victim, is_called_drained=is_called_drained)
        nemesis.declare(victim, "serving")


@fault("a drained machine is called gone, and serves again", DISK, GENTLE, states=("gone", "serving"))
@fault("a drained machine is told to serve, and called gone", DISK, GENTLE, states=("serving", "gone"))
def serve_and_call_gone(nemesis: Nemesis, states: tuple[str, str]) -> None:
    """It is off when both are said, and comes back with the disk that says DRAINED."""
    if not drain_until_it_says_so(nemesis, [victim := nemesis.pick("worker")]):
        nemesis.declare(victim, "serving")
        return
    with nemesis.off(victim):
        for after_s, state in zip((0, GRACE_S), states, strict=True):
            time.sleep(after_s)
            if not wait_for(partial(nemesis.declare, victim, state), 30 if state == "gone" else 0, 1):
                nemesis.trouble(f"{victim} could not be declared {state}")
    says_drained = (nemesis.cluster.files(victim) / "DRAINED").exists
    if not wait_for(lambda: not says_drained(), 60) or nemesis.machine(victim)["state"] != "serving":
        nemesis.trouble(f"{victim} was still drained 60 s after `machine serve`")
