"""Large sites are saved every layer or two, and a restart finds them where they are.

The scenes have the links and disks of harness/hardware.py. The seeds are those of harness/large_sites.py.
"""

from collections import Counter
from contextlib import contextmanager
from itertools import pairwise
from random import Random

import pytest

from bondchain.protocol.files import CheckpointName, folder_of
from bondchain.protocol.leader.commands import Retune
from bondchain.protocol.run.participants import reports_on
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.sick_disks import SICK_DISKS
from tests.simulation.harness import simulation
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.large_losses import large_job, lose_a_machine

KINDS = {
    "plain": 0,
    "small limits": simulation.SMALL_LIMITS_FROM,
    "trajectories": simulation.DYNAMIC_FROM,
    "deaths": simulation.DEATHS_FROM,
    "wrong verdicts": simulation.WRONG_VERDICTS_FROM,
    "notices": simulation.LEAVERS_FROM,
    "full nodes": simulation.FULL_NODES_FROM,
    "backups": simulation.BACKUPS_FROM,
    "sick disks": SICK_DISKS.start,
}


@pytest.mark.parametrize("kind", KINDS)
def test_faults_change_only_the_speed_with_two_checkpoints_pending(kind):
    first = simulation.WITH_LARGE_SITES + KINDS[kind]
    assert sum(map(simulation.simulate, range(first, first + 3)), Counter())["seeds"] == 3


@contextmanager
def job(layer_count=10, **hardware):
    with large_job(5, layer_count, Tuning(balance=False, checkpoint_every_s=1.0), **hardware) as cluster:
        yield cluster


def wait_for(cluster, condition):
    for _ in range(1000):
        if condition():
            return
        cluster.world.run_for(1.0)
    pytest.fail("the awaited moment never came")


def has_two_pending(cluster):
    return cluster.saved.manifests and cluster.run.plan and len(cluster.run.plan.pending_checkpoints) == 2


def finish(cluster):
    wait_for(cluster, lambda: cluster.run.phase == "done")
    cluster.finish()


def checkpoints_on_disks(cluster):
    return {CheckpointName.parse(folder_of(name)).serial for _, name in cluster.files("/checkpoint-")}


def test_each_layer_or_the_next_is_saved_and_the_disks_hold_at_most_five_checkpoints():
    """Two are kept, two are pending, and one is being erased."""
    layers, counts = set(), set()

    def look():
        layers.add(cluster.saved.newest_layer)
        counts.add(len(checkpoints_on_disks(cluster)))
        return cluster.run.gates_done_at

    with job(14) as cluster:
        wait_for(cluster, look)
        steps = [after - before for before, after in pairwise(sorted(layers - {-1})[1:])]
        assert len(steps) >= 5 and max(steps) <= 2 and 4 <= max(counts) <= 5
        assert cluster.world.tally["checkpoints named while another was pending"] >= 5
        assert not cluster.world.tally["history: checkpoint_failed"]
        finish(cluster)


def test_disks_without_room_to_spare_get_one_checkpoint_at_a_time():
    with job() as cluster:
        for machine in cluster.machines.values():
            machine.volume.free_bytes = 10 * 2**30
        finish(cluster)
        assert cluster.run.checkpoint_count >= 2
        assert not cluster.world.tally["checkpoints named while another was pending"]


def test_a_new_leader_commits_both_checkpoints_that_it_finds_pending():
    with job(coordinator_count=3) as cluster:
        wait_for(cluster, lambda: has_two_pending(cluster))
        serials = {each.serial for each in cluster.run.plan.pending_checkpoints}
        cluster.crash(cluster.leader(), down_s=5)
        wait_for(cluster, lambda: cluster.saved.manifests[0].serial >= max(serials))
        assert {each.serial for each in cluster.saved.manifests} == serials and cluster.run.attempt == 1


def test_after_a_loss_the_cuts_stay_and_only_the_spare_waits_for_shards():
    with job() as cluster:
        wait_for(cluster, lambda: has_two_pending(cluster))
        before = cluster.run.plan.layout
        lose_a_machine(cluster, Random(0))
        cluster.until(lambda: cluster.run.attempt == 2)
        plan, shards = cluster.run.plan, cluster.saved.manifests[0].shards
        assert plan.layout.cuts == before.cuts
        (spare,) = plan.layout.by_node.keys() - before.by_node.keys()
        assert sum(old != new for old, new in zip(before.ranges, plan.layout.ranges, strict=True)) == 1
        lacking = {
            site: name
            for name, participant in plan.participants.items()
            for shard in shards
            for site in set(shard.sites).intersection(participant.sites_to_load)
            if name != spare and not cluster.machine_of[name].volume.holds(shard.file)
        }
        assert len(lacking) <= 1  # The lost machine may have saved its neighbour's first site.
        cluster.world.run_for(3)
        nodes = cluster.living(NodeProcess)
        fetched = {folder_of(each.name) for node in nodes for each in node.core._keeper.fetches()}
        assert fetched <= {folder for each in cluster.saved.manifests for folder in each.folders}
        wait_for(
            cluster, lambda: cluster.saved.newest_layer > plan.start_layer
        )  # The observer checks its bits.


def test_a_shard_is_copied_before_its_own_disk_has_it_but_does_not_count_until_then():
    with job() as cluster:
        wait_for(cluster, lambda: cluster.saved.newest_layer > 2)  # The observer checks both disks.
        assert cluster.world.tally["copies that began before their shard was durable"] >= 5


def test_values_that_only_writes_keep_count_as_the_runs_memory():
    with job() as cluster:
        nodes = cluster.living(NodeProcess)

        def share_with_pinned_values():
            shares = (node.core.run_shares.get(cluster.run.id) for node in nodes)
            return next(
                (each for each in shares if each and each.sites and each.sites.saver.pinned_bytes), None
            )

        share = cluster.until(share_with_pinned_values, within_s=300)
        site_bytes = sum(tracked.site.tensor.nbytes for tracked in share.sites.tracked_sites())
        assert share.held_bytes() >= site_bytes + share.sites.saver.pinned_bytes
        saver = share.sites.saver
        for write in [write for snapshot in saver.snapshots for write in snapshot.writes]:
            saver.finish(write, "its name")
        assert saver.pinned_bytes == 0  # At once: a task may be refused its memory before the next tick.


def test_copies_give_way_to_sites_only_until_somebody_waits_for_their_checkpoint():
    with job() as cluster:
        wait_for(cluster, lambda: has_two_pending(cluster))
        node = cluster.processes["n2"].core
        file = cluster.until(lambda: node.run_shares[cluster.run.id].report().shards)[0].file
        assert node.gives_way(file) and not node.gives_way(cluster.saved.manifests[0].shards[0].file)
        cluster.world.spawn(insist(cluster, Retune(cluster.run.id, held=True)))
        cluster.until(lambda: not node.gives_way(file), within_s=3)


def test_the_first_layer_after_a_restart_is_saved():
    with job() as cluster:
        wait_for(cluster, lambda: len(cluster.saved.manifests) == 2)
        lose_a_machine(cluster, Random(0))
        plan = cluster.until(lambda: cluster.run.attempt == 2 and cluster.run.plan)
        assert [each.layer for each in plan.pending_checkpoints] == [plan.start_layer + 1]
        wait_for(cluster, lambda: cluster.saved.newest_layer > plan.start_layer)
        assert cluster.saved.newest_layer == plan.start_layer + 1


def test_the_last_few_copies_of_a_checkpoint_give_way_to_nothing():
    def lacking_counts():
        """Of the shards that have one copy, while copies give way or do not. The next checkpoint is whole."""
        pending, roster = cluster.run.plan.pending_checkpoint, cluster.leader().core.roster
        savings = (
            pending and each.about(pending.serial) for each in reports_on(cluster.run, roster).values()
        )
        shards = [shard for saving in savings if saving for shard in saving.shards]
        if sum(len(shard.sites) for shard in shards) == cluster.run.spec.site_count:
            lacking = [each.file for each in shards if len(roster.machines.places(each.file)) < 2]
            counts[all(map(cluster.processes["n2"].core.gives_way, lacking))].append(len(lacking))
        return cluster.saved.newest_layer >= 6

    counts = {False: [], True: []}
    with large_job(12, 12, Tuning(balance=False, checkpoint_every_s=60.0), gbit_per_s=3.0) as cluster:
        wait_for(cluster, lacking_counts)
    assert counts[False] and max(counts[False]) < max(counts[True])
