import tracemalloc

import msgspec

from bondchain.mps.gate import Truncation
from bondchain.protocol.ledger import Batch, Inputs
from bondchain.protocol.tasks import LoadSites, ReadBegunBatch, WriteBegunBatch
from bondchain.readout.request import Request
from bondchain.results.members import SMALL_MEMBERS, Member, MemberList, Paused
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.tasks import perform
from bondchain.schemas.shards import content_of


def test_a_node_does_not_decode_all_the_requests_of_a_list(tmp_path):
    requests = tuple(Request(("Z0",) * 2000 + (f"{k} Z0",)) for k in range(500))
    raw = msgspec.msgpack.encode(MemberList(tuple(Member("", 0, k) for k in range(500)), requests))
    disk = Disk(FileSystem(tmp_path))
    program = disk.write("r1/work", ".program", lambda file: file.write(b"x"))
    request = disk.write("r1/work", ".request", lambda file: file.write(raw))
    inputs = Inputs(content_of(program), content_of(request), Truncation(2), member=SMALL_MEMBERS)
    tracemalloc.start()
    opened = perform(LoadSites(inputs, (), range(0), 0, None, run="r1"), disk)
    size_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert size_bytes < 3 * len(raw) and opened.listed.requests[7] == requests[7]


def test_the_checkpoint_of_a_batch_is_written_with_no_copy_of_its_states(tmp_path):
    states = [Paused(bytes(size), 3, 0.5, 1) for size in (0, 2**16 - 1, 2**16, 2**24, 2**24)]
    results, batch, disk = [*states, b"done", *[None] * 20], Batch(0, 26), Disk(FileSystem(tmp_path))
    tracemalloc.start()
    name = perform(WriteBegunBatch(batch, results, 0, 1, run="r1"), disk)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 2**24
    assert (tmp_path / name).read_bytes() == msgspec.msgpack.encode(results)
    assert perform(ReadBegunBatch(batch, name, run="r1"), disk) == results
