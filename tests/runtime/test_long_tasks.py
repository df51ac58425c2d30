"""Real tasks on large sites can be followed and stopped, and make no second copy of a site."""

import io
import tracemalloc
from functools import partial

import numpy as np
import pytest

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site, read_sites
from bondchain.mps.tensor import BlockTensor, Pattern
from bondchain.mps.watch import Stopped, Watch
from bondchain.protocol.files import Transfer
from bondchain.protocol.messages import Envelope, Packet, SiteBatch, TrackedSite
from bondchain.protocol.tasks import RunGate, WriteShard
from bondchain.readout.request import Request
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.net import copying
from bondchain.runtime.net.encoding import FrameWriter
from bondchain.runtime.net.stream import StreamListener
from bondchain.runtime.tasks import perform
from tests.simulation.harness.workloads import Workload, brickwork
from tests.trusts import trust_of

SITE_BYTES = 2**27
PATTERNS = {
    "dense": Pattern((2048,), (2048,), ((0, 0, 0), (0, 1, 0))),
    "blocks": Pattern((2048, 2048), (2048, 2048), ((0, 0, 0), (1, 1, 1))),
}


def large_site(kind):
    pattern = PATTERNS[kind]
    tensor = BlockTensor.from_table(pattern.table(), np.ones(pattern.entry_count, complex))
    assert tensor.nbytes == SITE_BYTES
    return Site(0, tensor, np.ones(pattern.shape[0]))


def with_peak(action):
    """Its result, and the most that it allocated, in sites."""
    tracemalloc.start()
    try:
        return action(), tracemalloc.get_traced_memory()[1] / SITE_BYTES
    finally:
        tracemalloc.stop()


@pytest.mark.parametrize("kind", PATTERNS)
def test_a_site_is_written_copied_loaded_and_sent_with_no_second_copy(tmp_path, kind):
    site, trust, there = large_site(kind), trust_of("m0", "coordinator"), FileSystem(tmp_path / "there")
    listener = StreamListener(trust, "127.0.0.1", "127.0.0.1", 0)
    listener.start({copying.SERVICE: copying.file_service(there)})
    here = Disk(FileSystem(tmp_path / "here"), partial(copying.fetch_file, trust))

    name, writing = with_peak(lambda: perform(WriteShard(1, [site], run="r1"), Disk(there)))
    _, fetching = with_peak(lambda: here.obtain(Transfer(name, name, listener.address)))
    with here.open(name) as file:
        [loaded], loading = with_peak(lambda: read_sites(file))
    packet = Packet(1, 1, SiteBatch([TrackedSite(site)]), True, 0, (), 0)
    _, sending = with_peak(lambda: FrameWriter().pieces(Envelope("r1", 1, 1, "n0", 1, "n1", 1, packet)))
    listener.close()
    assert np.array_equal(loaded.tensor.data, site.tensor.data)
    assert max(writing, fetching, loading - 1, sending) < 0.4


def test_writing_and_reading_a_shard_count_their_bytes_and_can_be_stopped(tmp_path):
    disk, write = Disk(FileSystem(tmp_path)), partial(WriteShard, 1, [large_site("blocks")], run="r1")
    (stopped := write()).watch.stop()
    with pytest.raises(Stopped):
        perform(stopped, disk)
    assert not disk.scan(())

    name = perform(whole := write(), disk)
    disk.open(name, watch := Watch()).close()
    assert [whole.watch.term_count, watch.term_count] == pytest.approx([SITE_BYTES] * 2, rel=0.05)
    with pytest.raises(Stopped):
        disk.open(name, stopped.watch)
    assert disk.scan(()) == {name}


def test_a_gate_that_costs_much_counts_its_work_and_can_be_stopped(tmp_path):
    program = Program(io.BytesIO(Workload(2, brickwork(2, 1), Request()).program_bytes))
    disk = Disk(FileSystem(tmp_path))
    tensors = np.random.default_rng(0).standard_normal((2, 400, 2, 800)).view(complex) / 40
    pair = [Site(at, BlockTensor.from_dense(each), np.full(400, 0.05)) for at, each in enumerate(tensors)]
    whole, stopped = (RunGate(program, *pair, Truncation(400), 1, cost_s=1.0) for _ in range(2))
    perform(whole, disk)
    assert whole.watch.fraction > 0.5
    stopped.watch.stop()
    with pytest.raises(Stopped):
        perform(stopped, disk)
