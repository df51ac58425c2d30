"""A start state goes only where it is needed, and a job that cannot reach it says who holds it."""

from functools import cache

import pytest

from bondchain.mps.site import zero_site
from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.leader.status import job_status
from bondchain.readout.request import Request
from tests.simulation.files.test_finished_results import from_a_state
from tests.simulation.harness.owner import Owner
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import ShotsWorkload, random_chain


@cache
def shots(count, is_large=False):
    start = [zero_site(at) for at in range(4)]
    return ShotsWorkload([random_chain(1, 4, 2)], Request(shots=count, seed=1), 1, is_large, start)


JOBS = {"one circuit": from_a_state, "small shots": lambda: shots(60), "large shots": lambda: shots(3, True)}


@pytest.mark.parametrize("job", JOBS)
def test_only_its_holders_keep_the_state_of_a_finished_job(job):
    with scene(machine_count=5) as cluster:
        cluster.world.run_for(5)
        owner = Owner(cluster, JOBS[job](), keep_state=False)
        owner.submit()
        owner.wait_until("done")
        cluster.world.run_for(30)
        copies = cluster.saved.copies
        expected = {(each, shard.file) for shard in owner.job.start_shards for each in copies[shard.file]}
        assert {(machine.name, name) for machine, name in cluster.files(".npz")} == expected


@pytest.mark.parametrize("has_begun", [False, True])
@pytest.mark.parametrize("job", JOBS)
def test_a_job_without_its_state_names_the_holders_and_blames_no_node(job, has_begun):
    with scene(machine_count=4, coordinator_count=1, grace_s=10.0) as cluster:
        cluster.world.run_for(5)
        owner = Owner(cluster, JOBS[job](), keep_state=False)
        owner.stop_workers()
        for machine in "m0", "m3":
            owner.say(Declare(machine, "draining"))
        owner.submit()
        for machine, name in cluster.files(".npz"):
            if machine.name == "m0":  # It came in by way of the leader.
                machine.volume.take_away(name)
        cluster.world.run_for(5)
        for machine in "m1", "m2":
            cluster.power_off(cluster.machines[machine])
        cluster.world.run_for(0 if has_begun else 15)
        owner.say(Declare("m3", "serving"))
        cluster.crash(cluster.processes["n3"])  # It comes back with its threads.
        core = cluster.leader().core
        for _ in range(90):
            cluster.world.run_for(1)
            assert not core.roster.outages.aside()
        assert all(run.attempt <= has_begun for run in owner.ledger.runs.values())
        status = job_status(core.term.ledger, "r1", core.roster, core.term.controllers)
        assert status.state == "paused" and "m1, m2" in status.reason
        for machine in "m1", "m2":
            cluster.power_on(cluster.machines[machine])
        owner.wait_until("done")
