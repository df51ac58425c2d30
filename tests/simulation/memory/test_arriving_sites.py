"""Sites set out only once their receiver has found room for them."""

from contextlib import contextmanager

import pytest

from bondchain.errors import OutOfMemory
from bondchain.protocol.tasks import FindRoom, TaskDone
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene

GRACE_S = 10.0


@contextmanager
def run_whose_sites_are_all_large():
    with constants_set_to({"UNASKED_PAYLOAD_BYTES": 0}), scene(grace_s=GRACE_S) as cluster:
        cluster.submit(depth=400)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        yield cluster


def refuse_room(node, for_s):
    feed, until_s = node.feed, node.world.now_s + for_s

    def feed_with_refusals(event):
        if isinstance(event, TaskDone) and isinstance(event.task, FindRoom) and node.world.now_s < until_s:
            event = TaskDone(event.task, OutOfMemory(event.task.memory_bytes, 0, 1000, False))
            node.cluster.observer.see_inflicted(event.result)
        feed(event)

    node.feed = feed_with_refusals


def received_count(node):
    return sum(link.received for link in node.core.run_shares["r1"].links.by_peer.values())


def test_no_site_reaches_a_full_node_and_a_short_wait_costs_no_attempt():
    with run_whose_sites_are_all_large() as cluster:
        refuse_room(node := cluster.processes["n1"], for_s=4.5)
        cluster.world.run_for(0.5)
        count = received_count(node)
        cluster.world.run_for(3.5)
        assert received_count(node) == count > 0 and not node.core.promised_bytes
        assert "cut off" not in cluster.status().reason
        cluster.until(lambda: cluster.run.phase == "done")
        assert cluster.run.attempt == 1


def test_sites_may_wait_for_as_long_as_another_runs_gate_holds_the_memory():
    with run_whose_sites_are_all_large() as cluster:
        feed, waiting = (node := cluster.processes["n1"]).feed, []

        def hold_back_room(event):
            is_room = isinstance(event, TaskDone) and isinstance(event.task, FindRoom)
            (waiting.append if is_room else feed)(event)

        node.feed = hold_back_room
        cluster.world.run_for(5 * GRACE_S)
        assert waiting and cluster.run.attempt == 1
        node.feed = feed
        for event in waiting:
            feed(event)
        cluster.finish()


def test_full_nodes_do_not_wait_for_each_other_for_ever():
    with run_whose_sites_are_all_large() as cluster:
        for node in cluster.living(NodeProcess):
            refuse_room(node, for_s=GRACE_S)
        [record] = cluster.until(lambda: cluster.run.failure_history.failures, within_s=GRACE_S)
        assert record.failure.is_shortage
        cluster.finish()


@pytest.mark.parametrize("is_mended", [False, True])
def test_room_stays_promised_until_its_sites_have_come_or_their_attempt_is_over(is_mended):
    with run_whose_sites_are_all_large() as cluster:
        node, cut = cluster.processes["n1"].core, ({"m2"}, {"m1"})
        links = node.run_shares["r1"].links.by_peer
        cluster.until(lambda: any(name == "n2" and link.awaited_bytes for (name, _), link in links.items()))
        cluster.network.cut(*cut)
        cluster.world.run_for(GRACE_S / 2)
        assert node.promised_bytes
        if is_mended:
            cluster.network.mend(*cut)
        cluster.until(lambda: not node.promised_bytes, within_s=2 * GRACE_S)
        cluster.world.run_for(2)
        assert (cluster.run.attempt == 1) == is_mended
