import tracemalloc

import msgspec

from bondchain.mps.gate import Truncation
from bondchain.protocol.ledger import Inputs
from bondchain.protocol.tasks import LoadSites
from bondchain.readout.request import Request
from bondchain.results.members import SMALL_MEMBERS, Member, MemberList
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
