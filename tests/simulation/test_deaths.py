"""A death costs seconds, and nothing that only looks like one costs more than time."""

import pytest

from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import DEATHS_FROM, simulate
from tests.simulation.test_saving import holders_without_the_leader, pause, switch_off

GRACE_S = 10.0


def start_a_run(cluster, checkpoint_every_s=20.0, qubit_count=16):
    cluster.submit(qubit_count, depth=2000, checkpoint_every_s=checkpoint_every_s)
    return cluster.until(lambda: cluster.saved and cluster.saved.manifests)[0]


def holders_of_newest(cluster):
    return [set(cluster.saved.copies[shard.file]) for shard in cluster.saved.manifests[0].shards]


@pytest.mark.parametrize("seed", range(DEATHS_FROM, DEATHS_FROM + 100))
def test_true_and_false_deaths_change_only_the_speed(seed):
    simulate(seed)


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_a_run_goes_on_at_once_without_a_machine_that_was_killed(coordinator_count):
    with scene(machine_count=5, coordinator_count=coordinator_count, grace_s=GRACE_S) as cluster:
        newest, term = start_a_run(cluster), cluster.store.term
        cluster.kill(cluster.machines["m4"])
        cluster.until(lambda: cluster.run.attempt == 2, within_s=1)
        assert cluster.run.plan.start == newest.serial and "n4" not in cluster.run.plan.participants
        cluster.until(lambda: not any("m4" in holders for holders in holders_of_newest(cluster)), 2)
        cluster.world.run_for(GRACE_S)
        assert cluster.store.term == term


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="between checkpoints, a site has one copy")
def test_a_node_that_is_killed_and_back_within_the_grace_period_costs_no_rollback():
    with scene(grace_s=GRACE_S) as cluster:
        start_a_run(cluster, 1.0)
        cluster.crash(cluster.processes["n2"], down_s=GRACE_S / 10)
        cluster.world.run_for(2 * GRACE_S)
        assert cluster.run.attempt == 1


@pytest.mark.parametrize("sign", ["a firewall rejects", "it hangs up", "both, with a report between"])
def test_half_a_sign_of_death_leaves_a_silent_node_its_grace_period(sign):
    with scene(grace_s=GRACE_S) as cluster:
        start_a_run(cluster, 1.0)
        node = cluster.processes["n2"]
        if sign == "both, with a report between":
            cluster.hang_up(node)
            cluster.world.run_for(1)
        if sign == "it hangs up":
            cluster.hang_up(node)
        else:
            cluster.network.rejected[node.core.identity.address] += 1
        pause(cluster, [node], for_s=GRACE_S / 2)
        cluster.world.run_for(GRACE_S)
        assert (cluster.status().state, cluster.run.attempt) == ("running", 1)


def test_no_file_is_given_up_when_both_its_holders_pass_for_dead():
    with scene(machine_count=4, grace_s=GRACE_S) as cluster:
        cluster.submit()
        holders = cluster.until(lambda: holders_without_the_leader(cluster))
        nodes = [cluster.processes[name.replace("m", "n")] for name in holders]
        for node in nodes:
            cluster.hang_up(node)
            cluster.network.rejected[node.core.identity.address] += 1
        pause(cluster, nodes, for_s=30 * GRACE_S)
        assert all(cluster.leader().core.roster.is_dead(node.name) for node in nodes)
        assert all(name in cluster.status().reason for name in holders)
        cluster.finish()
        assert cluster.run.attempt == 2 and not cluster.world.tally["history: retired"]


def test_the_grace_period_is_used_to_repair_the_copies_and_to_fetch_what_the_restart_needs():
    with scene(machine_count=8, grace_s=GRACE_S) as cluster:
        newest = start_a_run(cluster, qubit_count=32)
        switch_off(cluster, ["m4"])
        cluster.world.run_for(GRACE_S / 2)
        assert cluster.run.attempt == 1
        assert not any("m4" in holders for holders in holders_of_newest(cluster))
        fetched = set(cluster.files("checkpoint-"))
        cluster.until(lambda: cluster.run.attempt == 2)
        for name, participant in cluster.run.plan.participants.items():
            needed = {
                (cluster.machine_of[name], each.file)
                for each in newest.shards
                if set(each.sites).intersection(participant.sites_to_load)
            }
            assert needed <= fetched


def test_a_restart_is_not_placed_on_a_machine_that_is_about_to_fall_silent():
    with scene(machine_count=5, grace_s=GRACE_S) as cluster:
        start_a_run(cluster)
        other = next(name for name in ("m1", "m2", "m3") if {name, "m4"} not in holders_of_newest(cluster))
        switch_off(cluster, [other])
        cluster.world.run_for(1.2)
        cluster.kill(cluster.machines["m4"])
        cluster.world.run_for(2 * GRACE_S)
        assert (cluster.status().state, cluster.run.attempt) == ("running", 2)


def test_checkpoints_come_sooner_and_get_a_third_copy_while_machines_keep_dying():
    with scene(machine_count=7, grace_s=GRACE_S) as cluster:
        start_a_run(cluster, checkpoint_every_s=None)
        cluster.world.run_for(20)
        calm_count = cluster.run.checkpoint_count
        assert calm_count <= 3 and {len(holders) for holders in holders_of_newest(cluster)} == {2}
        for name in "m6", "m5":
            cluster.kill(cluster.machines[name])
            cluster.world.run_for(10)
        assert cluster.run.checkpoint_count >= calm_count + 6
        cluster.until(lambda: {len(holders) for holders in holders_of_newest(cluster)} == {3}, within_s=10)


def test_a_new_leader_goes_on_saving_often_after_a_loss():
    with scene(machine_count=7, coordinator_count=3, grace_s=GRACE_S) as cluster:
        start_a_run(cluster, checkpoint_every_s=None)
        cluster.kill(cluster.machines["m6"])
        cluster.until(lambda: cluster.run.attempt == 2)
        term = cluster.store.term
        pause(cluster, [cluster.leader()], for_s=GRACE_S)
        count = cluster.run.checkpoint_count
        cluster.world.run_for(20)
        assert cluster.store.term > term and cluster.run.attempt == 2
        assert cluster.run.checkpoint_count >= count + 5


def test_a_new_leader_goes_on_making_third_copies():
    with scene(machine_count=7, coordinator_count=3, grace_s=GRACE_S) as cluster:
        start_a_run(cluster, checkpoint_every_s=None)
        for name in "m6", "m5":
            cluster.kill(cluster.machines[name])
            cluster.world.run_for(10)
        pause(cluster, [old := cluster.leader()], for_s=GRACE_S)
        count = cluster.run.checkpoint_count
        cluster.until(lambda: cluster.run.checkpoint_count > count)
        cluster.until(lambda: {len(holders) for holders in holders_of_newest(cluster)} == {3}, within_s=15)
        assert cluster.leader() is not old
