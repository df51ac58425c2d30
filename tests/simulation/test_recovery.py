"""What is promised for each kind of failure, at the worst moment for it."""

import pytest

from bondchain.protocol.leader.commands import Declare
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import Fuse
from tests.simulation.harness.scripted import scene
from tests.simulation.test_saving import holders_without_the_leader


def test_a_torn_checkpoint_is_never_loaded():
    with scene() as cluster:
        cluster.submit()
        whole = cluster.until(lambda: cluster.saved and cluster.saved.manifests)[0]
        pending = cluster.until(lambda: cluster.run.plan.pending_checkpoint)
        folder = f"checkpoint-{pending.serial}-"
        cluster.until(lambda: sum(machine.volume.holds(name) for machine, name in cluster.files(folder)) >= 3)
        for machine in cluster.machines.values():
            cluster.power_off(machine)
            cluster.power_on(machine)
        cluster.until(lambda: cluster.run.attempt == 2)
        assert cluster.run.plan.start_layer == whole.layer < pending.layer
        cluster.finish()
        assert not cluster.files(folder)


def test_a_short_silence_pauses_the_run_and_a_long_one_restarts_it():
    with scene(grace_s=10.0) as cluster:
        cluster.submit()
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        node = cluster.processes["n2"]
        node.pauses += 1
        cluster.world.run_for(5)
        assert (cluster.status().state, cluster.status().unreachable) == ("paused", ("n2",))
        node.resume()
        cluster.until(lambda: cluster.status().state == "running")
        assert cluster.run.attempt == 1
        node.pauses += 1
        cluster.until(lambda: cluster.run.attempt == 2, within_s=12)
        node.resume()
        cluster.finish()


@pytest.mark.parametrize("fault", ["a node is paused", "a link is cut"])
def test_jumping_clocks_do_not_shorten_the_grace_period(fault):
    with scene(grace_s=10.0) as cluster:
        cluster.submit(depth=1000)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        node = cluster.processes["n2"]
        if fault == "a node is paused":
            node.pauses += 1
        else:
            cluster.network.cut({"m1"}, {"m2"})
        for _ in range(12):
            cluster.world.run_for(0.5)
            for process in cluster.living():
                process.clock_offset_s += 60
        node.resume() if fault == "a node is paused" else cluster.network.mend({"m1"}, {"m2"})
        cluster.world.run_for(5)
        assert (cluster.status().state, cluster.run.attempt) == ("running", 1)


def test_the_run_waits_for_both_holders_until_they_are_declared_gone():
    with scene(machine_count=4) as cluster:
        cluster.submit(depth=1000, checkpoint_every_s=70)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        holders = cluster.until(lambda: holders_without_the_leader(cluster))
        for name in holders:
            cluster.crippled.add(cluster.machines[name])
            cluster.power_off(cluster.machines[name])
        cluster.world.run_for(60)
        assert cluster.status().state == "paused" and not cluster.world.tally["history: retired"]
        assert all(name in cluster.status().reason for name in holders)
        for name in holders:
            cluster.world.spawn(insist(cluster, Declare(name, "gone")))
        cluster.finish()
        assert cluster.world.tally["history: retired"]


def test_leaders_that_die_in_mid_migration_cost_no_rollback():
    with scene(moves_per_s=5, coordinator_count=3, grace_s=10.0) as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.run and cluster.run.plan)
        for told_count in range(3):
            leader = cluster.until(cluster.leader)
            cluster.until(lambda epoch=cluster.run.epoch: cluster.run.epoch > epoch)
            leader.fuse = Fuse("Orders", told_count + 1, lambda leader=leader: cluster.crash(leader))
            cluster.until(lambda leader=leader: not leader.alive)
        cluster.finish()
        assert cluster.run.attempt == 1 and cluster.run.epoch > 10
