"""A spread site is saved by two nodes side by side: see protocol/node/saving.py."""

from contextlib import contextmanager
from random import Random
from unittest.mock import patch

import pytest

from bondchain.protocol.node.fetching import BlockFetcher
from bondchain.protocol.tasks import FetchFile, WriteShard
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.members import shares_in
from tests.simulation.harness.hardware import NodeOnHardware
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.large_losses import PairingBalancer, large_job, lose_a_machine
from tests.simulation.test_large_sites import wait_for
from tests.simulation.test_members import HARMS, member_at

DO_TASK = NodeOnHardware._do_task
STAGES = {
    "gathering a second copy": lambda snapshot: snapshot.report().seconds_due and not snapshot.writes,
    "writing a second copy": lambda snapshot: any(each.is_second_copy for each in snapshot.writes),
    "with a second copy written": lambda snapshot: snapshot.report().second_copies,
    "writing a first copy": lambda snapshot: any(not each.is_second_copy for each in snapshot.writes),
}


@contextmanager
def job(machine_count=6, second_write=DO_TASK, **shape):
    """Gives the cluster once it has saved spread sites, and the files that have crossed links whole."""
    copied = set()

    def note_task(node, task):
        if isinstance(task, FetchFile) and node._weight_of(task):
            copied.add(task.transfer.name)
        (second_write if isinstance(task, WriteShard) and task.is_second_copy else DO_TASK)(node, task)

    tuning = Tuning(balance=False, checkpoint_every_s=1.0)
    with (
        patch.object(NodeOnHardware, "_do_task", note_task),
        large_job(machine_count, 9, tuning, groups=True, **shape) as cluster,
    ):
        wait_for(cluster, lambda: cluster.saved.newest_layer >= 4)
        yield cluster, copied


def inner_shards(cluster):
    """The newest checkpoint's files, but for the small ends of the chain, with their machines' numbers."""
    files = [each.file for each in cluster.saved.manifests[0].shards[2:-2]]
    return {file: [int(machine[1:]) for machine in cluster.saved.copies[file]] for file in files}


@pytest.mark.parametrize(("rack_count", "pairs_far_names"), [(0, True), (0, False), (2, True), (2, False)])
def test_no_shard_is_copied_and_its_writers_are_as_far_apart_as_copies_must_be(rack_count, pairs_far_names):
    with (
        patch.object(PairingBalancer, "pairs_far_names", pairs_far_names),
        job(8, rack_count=rack_count) as (cluster, copied),
    ):
        shards = inner_shards(cluster)
        assert len(shards) == 4 and copied.isdisjoint(shards)
        for one, other in shards.values():
            assert (one - other) % 2 if rack_count else 3 <= abs(one - other) <= 6


def write_other_bytes(node, task):
    task.is_raw = True
    DO_TASK(node, task)


@pytest.mark.parametrize("second_write", [lambda *_: None, write_other_bytes], ids=["hangs", "differs"])
def test_a_shard_is_copied_if_its_second_writer_fails_it(second_write):
    with job(second_write=second_write) as (cluster, copied):
        assert copied >= inner_shards(cluster).keys() != set() and cluster.run.attempt == 1


def test_a_node_that_is_short_of_memory_writes_no_second_copy():
    with constants_set_to({"SECOND_COPIES_UP_TO_SHARE": 0}), job(second_write=None) as (cluster, copied):
        assert copied >= inner_shards(cluster).keys() != set()


def test_a_gather_asks_for_nothing_while_the_next_gate_waits_for_blocks():
    fetch, asked = BlockFetcher.fetch, []

    def note_fetch(fetcher, excerpts, urgency, *arguments, lane="blocks"):
        if lane == "gathers":
            asked.append((fetcher.most_urgency, urgency))
        return fetch(fetcher, excerpts, urgency, *arguments, lane=lane)

    with patch.object(BlockFetcher, "fetch", note_fetch), job(gbit_per_s=2.0):
        assert len(asked) > 50 and all(of_gates < own for of_gates, own in asked)


def test_after_a_loss_no_node_waits_for_a_shard():
    with job() as (cluster, _):
        lose_a_machine(cluster, Random(0))
        plan = cluster.until(lambda: cluster.run.attempt == 2 and cluster.run.plan)
        for shard in cluster.saved.manifests[0].shards[2:-2]:
            (loader,) = (
                name for name, each in plan.participants.items() if shard.sites[0] in each.sites_to_load
            )
            assert cluster.machine_of[loader].volume.holds(shard.file)
        newest = cluster.saved.newest_layer
        wait_for(cluster, lambda: cluster.saved.newest_layer > newest)


DISK_HARMS = {
    "its disk fills": lambda cluster, node: ail(cluster, node, "full"),
    "its disk breaks": lambda cluster, node: ail(cluster, node, "broken"),
    "its power is cut": lambda cluster, node: (
        cluster.power_off(node.machine),
        cluster.world.after(1.0, cluster.power_on, node.machine),
    ),
}


def ail(cluster, node, how):
    setattr(node.machine.volume, how, True)
    cluster.world.after(3.0, setattr, node.machine.volume, how, False)


@pytest.mark.parametrize("harm", ["killed", "cut off", "paused for long", *DISK_HARMS])
@pytest.mark.parametrize("stage", STAGES)
def test_a_writer_that_comes_to_harm_costs_only_time(stage, harm):
    with member_at("gathering") as (cluster, _):

        def writers():
            shares = ((node, share) for node, share in shares_in(cluster) if node.name != "n0")
            return [node for node, share in shares if any(map(STAGES[stage], share.sites.saver.snapshots))]

        (HARMS | DISK_HARMS)[harm](cluster, cluster.until(writers)[0])
        cluster.finish()
        assert cluster.run.attempt == (2 if harm in ("killed", "paused for long", "its power is cut") else 1)
