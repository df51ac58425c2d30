"""What a node's process does when it is refused memory."""

import threading
from functools import partial
from unittest.mock import MagicMock, Mock, call

import pytest

from bondchain.errors import OutOfMemory
from bondchain.protocol.effects import Send, Tick
from bondchain.protocol.failures import classify
from bondchain.protocol.tasks import ComputeTask, FindRoomForPeer
from bondchain.runtime.net import peers
from bondchain.runtime.node import NodeProcess
from bondchain.system import memory
from tests.runtime.net.test_peers import ORDERS, SENDER, envelope


@pytest.fixture
def process():
    """Whatever its `_feed` raises ends the process, on any thread."""
    process = Mock(_lock=threading.Lock(), _tracer=None)
    process._post, process.feed = partial(NodeProcess._post, process), partial(NodeProcess._feed, process)
    return process


@pytest.mark.parametrize("is_packet", [True, False])
def test_no_memory_to_encode_a_message_costs_at_most_its_runs_attempt(process, is_packet):
    shares = process._node.run_shares = {"r1": Mock(), "r2": Mock()}
    message, next_peer = envelope(1, 2) if is_packet else ORDERS, Mock()
    process._node.handle.return_value = [Send("a:1", message), Send("b:1", ORDERS)]
    process._peers.post.side_effect = [MemoryError(), next_peer]
    process.feed(Tick(0.0))
    assert shares["r1"].fail.called == is_packet and not shares["r2"].fail.called
    assert next_peer.flush.called


def test_no_memory_to_write_a_message_only_ends_its_stream(monkeypatch):
    monkeypatch.setattr(peers, "start_thread", Mock())
    monkeypatch.setattr(peers, "has_hung_up", lambda _: False)
    peer, stream = peers.Peer(SENDER, "a:1", True, lambda _: True, Mock()), Mock()
    peer._stream, stream.write.side_effect = stream, MemoryError()
    peer._unsent.append(memoryview(b"the rest of a message"))
    peer.flush()
    assert stream.socket.close.called


def test_room_for_sites_stays_reserved_until_they_have_come(process):
    process._kept_bytes, process._node.promised_bytes = 0, 70
    process._budget.reserve_first.return_value = 100
    process._release_unpromised = partial(NodeProcess._release_unpromised, process)
    process._feed, process._node.handle.return_value = process.feed, []
    process._wishes.get.side_effect = [FindRoomForPeer(("a-0", 1), 100, memory_bytes=100), EOFError]
    with pytest.raises(EOFError):
        NodeProcess._find_room_for_wishes(process)
    assert process._budget.release.call_args_list == [call(30)]
    process._node.promised_bytes = 0
    process.feed(Tick(0.0)), process.feed(Tick(1.0))
    assert process._budget.release.call_args_list == [call(30), call(70)]


@pytest.fixture
def kind_of_refusal(process):
    def kind_for(run):
        with pytest.raises(OutOfMemory) as refusal:
            NodeProcess._perform(process, ComputeTask(run=run))
        return classify(refusal.value).kind

    def refuse(*_):
        raise OutOfMemory(2**29, 2**20, 2**30, False)

    process._first_limits, process._perform_noted = memory.FirstLimits(), refuse
    return kind_for


@pytest.mark.parametrize("limit", ["_address_limit", "total_bytes"])
def test_a_limit_that_is_lowered_is_not_held_against_the_jobs_that_came_before(
    kind_of_refusal, monkeypatch, limit
):
    assert kind_of_refusal("r1") == "too large"
    with monkeypatch.context() as lowered:
        lowered.setattr(memory, limit, lambda: 2**30)
        assert list(map(kind_of_refusal, ["r1", "r1_64", "r2"])) == ["squeezed", "squeezed", "too large"]
    assert kind_of_refusal("r1") == "too large"


@pytest.mark.xfail(reason="the lowered limit counts as the node's size", raises=AssertionError, strict=True)
@pytest.mark.parametrize("limit", ["_address_limit", "total_bytes"])
def test_a_limit_is_not_held_against_a_job_that_comes_while_it_is_lowered(
    kind_of_refusal, monkeypatch, limit
):
    """Nothing tells this from a node that has shrunk for good, whose verdict the test above requires."""
    kind_of_refusal("r1")  # The node has seen its usual limit.
    monkeypatch.setattr(memory, limit, lambda: 2**30)
    assert kind_of_refusal("r2") == "squeezed"


@pytest.mark.xfail(reason="its state may be half changed, so it ends", strict=True, raises=MemoryError)
def test_a_node_outlives_a_refusal_of_memory_in_a_decision_that_is_about_no_one_run(process):
    process._node.handle.side_effect = [MemoryError(), [], []]
    process.feed(Tick(0.0))


@pytest.mark.parametrize(("task_count", "awaiting_count", "rests"), [(1, 0, 0), (2, 1, 0), (2, 0, 2)])
def test_a_spare_worker_leaves_the_core_to_a_long_gate_between_its_tasks(
    process, monkeypatch, task_count, awaiting_count, rests
):
    monkeypatch.setattr("bondchain.runtime.node.kernel", kernel := MagicMock())
    process._let_others_compute = partial(NodeProcess._let_others_compute, process)
    process._node.identity.threads, process._node.compute_task_count = 1, task_count
    process._awaiting_memory = set(range(awaiting_count))
    process._tasks.get.side_effect = [ComputeTask(), EOFError]
    process._do_task.side_effect = [ComputeTask(), ComputeTask(), None]
    with pytest.raises(EOFError):
        NodeProcess._work(process)
    assert kernel.without_core.call_count == rests
