"""Status leaves out no machine, and promises no end that it cannot know."""

from collections import Counter

import pytest

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock
from bondchain.protocol.leader.commands import Cancel
from bondchain.protocol.leader.drains import Drains
from bondchain.protocol.leader.status import job_status, with_duties
from bondchain.protocol.ledger import Ledger, timeline_key
from bondchain.protocol.run.chain import RunController
from bondchain.protocol.run.progress import Stage
from bondchain.protocol.run.timeline import decode_frames
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.people import insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import LadderWorkload, brickwork


def test_a_dead_machine_is_listed_by_a_leader_that_has_never_heard_from_it():
    drains = Drains(Roster(Clock(), grace_s=3.0, copy_count=2), Ledger(), "1_term")
    found = with_duties([], [], Counter(holder=2), expected=["empty"], drains=drains)
    rows = [(each.name, each.reachable, each.copy_count) for each in found]
    assert rows == [("empty", False, 0), ("holder", False, 2)]


@pytest.mark.parametrize(("ladder", "is_lower_limit"), [(Ladder((8,), 1e-9), True), (Ladder((4, 8)), False)])
def test_the_time_left_is_a_lower_limit_while_a_larger_cap_may_follow(ladder, is_lower_limit, monkeypatch):
    monkeypatch.setattr(RunController, "stage", lambda *_: Stage("gates", 0.5, 10.0))
    with scene() as cluster:
        cluster.submit_workload(LadderWorkload(ladder, 8, brickwork(8, 60), Request()), Tuning())
        cluster.until(lambda: cluster.run and cluster.run.started_at)
        core = cluster.leader().core
        status = job_status(core.term.ledger, "r1", core.roster, core.term.controllers)
        assert status.time_left_s and status.is_slowing == is_lower_limit


@pytest.mark.parametrize("was_heard", [True, False])
@pytest.mark.parametrize("has_controller", [True, False])
def test_a_new_leader_calls_no_run_running_on_a_node_that_does_not_answer(has_controller, was_heard):
    with scene() as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.run and cluster.run.plan and cluster.run.started_at)
        core = cluster.leader().core
        roster, controllers = core.roster, core.term.controllers if has_controller else {}
        assert job_status(core.term.ledger, "r1", roster, controllers).state == "running"

        dead = next(iter(cluster.run.plan.participants))
        roster.nodes[dead].answered_s -= 6.0
        if not was_heard:
            del roster.nodes[dead]
        roster.begin_term(roster.term)
        status = job_status(core.term.ledger, "r1", roster, controllers)
        assert (status.state, status.reason) == ("paused", f"no answer from {dead}")
        assert status.unreachable == (dead,)


@pytest.mark.parametrize("is_revoked", [False, True])
def test_a_run_that_a_leader_has_yet_to_open_is_paused_for_what_keeps_its_node_away(is_revoked):
    with scene() as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.run and cluster.run.plan and cluster.run.started_at)
        cluster.world.run_for(3)
        core = cluster.leader().core
        core.roster.nodes["n1"].answered_s -= 6.0
        core.roster.declare({"m1": "revoked"} if is_revoked else {})
        status = job_status(core.term.ledger, "r1", core.roster, {})
        assert status.reason == ("m1 was revoked" if is_revoked else "no answer from n1")


@pytest.mark.parametrize("ladder", [None, Ladder((4, 8))])
def test_a_run_that_is_cancelled_before_any_checkpoint_keeps_its_gates_and_its_last_frame(ladder):
    with scene() as cluster:
        if ladder:
            work = LadderWorkload(ladder, 8, brickwork(8, 60), Request())
            cluster.submit_workload(work, Tuning(checkpoint_every_s=1000))
        else:
            cluster.submit(checkpoint_every_s=1000)

        def status():
            core = cluster.leader().core
            return job_status(core.term.ledger, "r1", core.roster, core.term.controllers)

        cluster.until(lambda: cluster.run and cluster.run.phase != "staging" and status().gates_done > 20)
        cluster.world.spawn(insist(cluster, Cancel("r1")))
        cluster.until(lambda: status().state == "cancelled")
        main = cluster.leader().core.term.ledger.main_run("r1")
        last = decode_frames(cluster.store.keys.get(timeline_key(main.id)))[-1]
        assert not main.checkpoint_count and last.gates_done == status().gates_done > 20
