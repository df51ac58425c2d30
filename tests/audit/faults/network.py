"""Cuts in the network."""

import time

from tests.audit.cluster import GRACE_S, wait_for
from tests.audit.faults import ABSENT, GENTLE, OVERLAPS, SINGLE, fault
from tests.audit.faults.nemesis import Nemesis
from tests.audit.load import POLL_S


@fault("cut off a machine", SINGLE, ABSENT, OVERLAPS, who="worker")
@fault("cut off the leader", SINGLE, GENTLE, OVERLAPS, who="leader")
@fault("one-way cut at a machine", SINGLE, OVERLAPS, who="worker", both_ways=False)
@fault("one-way cut at the leader", SINGLE, OVERLAPS, who="leader", both_ways=False)
@fault("close a machine's ports", SINGLE, OVERLAPS, who="worker", both_ways=False, only="tcp dport 7400-7599")
@fault(
    "close the leader's ports",
    SINGLE,
    OVERLAPS,
    who="leader",
    both_ways=False,
    only="tcp dport 7400-7599",
)
@fault("lose a fifth of a machine's packets", OVERLAPS, who="worker", only="numgen random mod 5 0")
def cut_off(nemesis: Nemesis, who: str, both_ways: bool = True, only: str = "") -> None:
    sides = [nemesis.everybody(victim := nemesis.pick(who)), [victim]]
    with nemesis.apart(*(sides if only else nemesis.rng.sample(sides, 2)), both_ways, only):
        nemesis.last()


@fault("a firewall rejects a machine briefly", SINGLE, GENTLE, who="worker", is_long=False)
@fault("a firewall rejects a machine for long", SINGLE, ABSENT, who="worker", is_long=True)
@fault("a firewall rejects the leader", SINGLE, GENTLE, who="leader", is_long=True)
def reject(nemesis: Nemesis, who: str, is_long: bool) -> None:
    """Its connections are reset and new ones refused, both ways, although every process lives."""
    sides = [victim := nemesis.pick(who)], nemesis.everybody(victim)
    menders = [
        nemesis.cluster.cut(*way, "meta l4proto tcp", "reject with tcp reset") for way in (sides, sides[::-1])
    ]
    nemesis.last(is_long)
    for mend in menders:
        mend()


@fault("cut one link", OVERLAPS)
def cut_link(nemesis: Nemesis) -> None:
    with nemesis.apart([nemesis.pick("worker")], [nemesis.pick("worker")]):
        nemesis.last()


@fault("cut the leader from the nodes", SINGLE, GENTLE, OVERLAPS)
def cut_leader_from_nodes(nemesis: Nemesis) -> None:
    with nemesis.apart([nemesis.pick("leader")], list(nemesis.cluster.workers)):
        nemesis.last(True)


@fault("cut a follower from the nodes", SINGLE, GENTLE)
def deafen_follower(nemesis: Nemesis) -> None:
    """A visitor asks that follower and the leader in turn about a run that goes on."""
    caller, job = nemesis.visitor.caller, nemesis.load.catalogue["long shots"]
    run = nemesis.visitor.plan(job, {})(intent="new")
    wait_for(lambda: caller.ask("status", run)["body"]["gates_done"], 30, POLL_S)
    with nemesis.apart([victim := nemesis.pick("follower")], list(nemesis.cluster.workers)):
        deadline_s = time.monotonic() + 5 * GRACE_S
        while time.monotonic() < deadline_s:
            caller.once(victim, "status", "GET", f"/runs/{run}?stale=true", run=run)
            time.sleep(1)
            caller.ask("status", run)
    for op in "cancel", "status", "history":
        caller.ask(op, run)


@fault("split the cluster")
def split(nemesis: Nemesis) -> None:
    some = [nemesis.pick("coordinator"), nemesis.pick("worker"), nemesis.pick("worker")]
    with nemesis.apart(some, nemesis.everybody(*some)):
        nemesis.last(True)


@fault("revoke a token while a follower is cut off", SINGLE, GENTLE)
@fault("revoke a token while the cluster is split", worker_count=2)
def revoke_behind_a_cut(nemesis: Nemesis, worker_count: int = 0) -> None:
    guest = (operator := nemesis.load.operator()).create_token(f"guest{next(nemesis.load.numbers)}")
    time.sleep(1)
    some = [nemesis.pick(who) for who in ["follower", *["worker"] * worker_count]]
    with nemesis.apart(some, nemesis.everybody(*some)):
        operator.revoke(guest.who)
        time.sleep(12)
        nemesis.load.try_every_door(guest)
