"""Under every fault, a ladder chooses the reference's caps, and each rung has the bits of a run by itself."""

from collections import Counter

import pytest

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.leader.status import job_status
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import LADDERS_FROM, simulate
from tests.simulation.harness.workloads import LadderWorkload, brickwork


@pytest.mark.parametrize("first_seed", range(LADDERS_FROM, LADDERS_FROM + 45, 15))
def test_faults_change_only_the_speed_of_a_ladder(first_seed):
    tally = sum(map(simulate, range(first_seed, first_seed + 15)), Counter())
    assert tally["commits with rungs side by side"] and tally["commits with three rungs of a climb"]
    assert tally["history: extended"]


def submit(cluster, ladder, depth=60, keep_state=False):
    workload = LadderWorkload(ladder, 8, brickwork(8, depth), Request())
    cluster.submit_workload(workload, Tuning(checkpoint_every_s=1.0, balance=False), keep_state)
    return cluster.observer.ledger


def test_a_new_leader_adopts_all_rungs_that_run_side_by_side():
    with scene(machine_count=3, coordinator_count=3) as cluster:
        ledger = submit(cluster, Ladder((2, 3, 4)), depth=200)
        cluster.until(lambda: len(ledger.runs) == 3 and all(run.started_at for run in ledger.runs.values()))
        assert all(run.plan for run in ledger.runs.values())
        cluster.crash(cluster.leader())
        cluster.finish()
        assert [run.attempt for run in ledger.runs_in("r1")] == [1, 1, 1]


def test_the_time_left_is_that_of_the_slowest_rung():
    with scene() as cluster:
        submit(cluster, Ladder((2, 4)), depth=400)

        def times_left_s():
            term = cluster.leader() and cluster.leader().core.term
            if not term or len(term.controllers) < 2:
                return None
            ledger = term.ledger
            stages = [
                each.stage(ledger.runs[name], ledger.saved[name]) for name, each in term.controllers.items()
            ]
            status = job_status(ledger, "r1", cluster.leader().core.roster, term.controllers)
            return all(stage.left_s for stage in stages) and (status.time_left_s, [s.left_s for s in stages])

        of_job, of_rungs = cluster.until(times_left_s)
        assert of_job == max(of_rungs)


def test_a_finished_ladder_runs_again_only_the_rung_whose_reading_is_lost():
    with scene(machine_count=3) as cluster:
        ledger = submit(cluster, Ladder((2, 4)), depth=10, keep_state=True)
        cluster.finish()
        for machine, name in cluster.files("r1_2/points/"):
            machine.volume.rot(name)
        cluster.until(lambda: ledger.job("r1").phase == "active")
        cluster.finish()
        assert [run.attempt for run in ledger.runs_in("r1")] == [1, 2]


def test_many_damaged_readings_on_the_leaders_disk_hold_a_ladder_up_only_briefly():
    ladder = Ladder((4,), tolerance=0.1)
    workload = LadderWorkload(ladder, 4, brickwork(4, 100), Request(("Z0",), every_layers=1))
    with scene(machine_count=3) as cluster, constants_set_to({"SCRUB_EVERY_S": 30.0}):  # As it really is.
        cluster.submit_workload(workload, Tuning(balance=False))
        ledger, machine = cluster.observer.ledger, cluster.until(cluster.leader).machine

        def copies():
            return [name for name in machine.volume.entries if "/work/" in name and name.endswith(".point")]

        cluster.until(lambda: len(copies()) > 60)
        cluster.crash(cluster.leader())  # The next has to read them all.
        for name in copies():
            machine.volume.rot(name)
        cluster.until(lambda: cluster.run.phase == "done")
        cluster.until(lambda: len(ledger.runs_in("r1")) > 1, within_s=15)
        cluster.finish()


def test_a_ladder_is_paused_while_the_leader_has_no_room_for_its_readings():
    workload = LadderWorkload(Ladder((4,), tolerance=0.1), 4, brickwork(4, 100), Request(("Z0",)))
    with scene(machine_count=3) as cluster:
        cluster.submit_workload(workload, Tuning())
        cluster.until(lambda: cluster.run and cluster.run.plan and cluster.status().gates_done)
        (volume := cluster.leader().machine.volume).full = True
        cluster.until(lambda: cluster.run.phase == "done")
        cluster.world.run_for(15)
        core = cluster.leader().core
        status = job_status(core.term.ledger, "r1", core.roster, core.term.controllers)
        assert status.state == "paused" and "disk" in status.reason
        volume.full = False
        cluster.finish()


def test_a_ladder_is_not_called_paused_for_a_disk_that_has_room_again():
    workload = LadderWorkload(Ladder((4,), tolerance=0.1), 4, brickwork(4, 100), Request(("Z0",)))
    with scene(machine_count=3) as cluster:
        cluster.submit_workload(workload, Tuning(checkpoint_every_s=0.3))
        cluster.until(lambda: cluster.run and cluster.run.plan and cluster.status().gates_done)
        ledger, roster = cluster.observer.ledger, cluster.leader().core.roster
        (volume := cluster.leader().machine.volume).full = True
        cluster.until(lambda: roster.backoff.holds(roster.own_machine, Why.DISK_FAILED))
        volume.full = False
        cluster.until(lambda: ledger.job("r1").reason or ledger.job("r1").phase == "done")
        assert ledger.job("r1").phase == "done"
        cluster.finish()
