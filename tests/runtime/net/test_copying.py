import io
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from functools import partial
from operator import methodcaller

import numpy as np
import pytest

from bondchain.mps.watch import Watch
from bondchain.protocol.files import FetchError, Transfer
from bondchain.protocol.permits import permit_for
from bondchain.runtime.disk import CHUNK_BYTES, Disk, FileSystem
from bondchain.runtime.net import copying
from bondchain.runtime.net.copying import Fetcher, WatchedFetches, fetch_file, file_service
from bondchain.runtime.net.precedence import COPY_BYTES_PER_S_BESIDE_SITES, INWARD, OUTWARD
from bondchain.runtime.net.slow_link import AHEAD_S, Wire
from bondchain.runtime.net.stream import Stream, StreamListener, frame
from bondchain.runtime.poured_file import poured_file
from tests.trusts import trust_of

HOST, TRUST = "127.0.0.1", trust_of("m0", "coordinator")
DATA = np.random.default_rng(0).bytes(10_000_001)


def serve(tmp_path) -> tuple[Transfer, Disk]:
    """A file that another machine has, and the disk of this one."""
    listener, there = StreamListener(TRUST, HOST, HOST, 0), FileSystem(tmp_path / "there")
    name = Disk(there).write("r1/input", ".program", lambda file: file.write(DATA))
    listener.start({copying.SERVICE: file_service(there)})
    return Transfer(name, name, listener.address), Disk(
        FileSystem(tmp_path / "here"), partial(fetch_file, TRUST)
    )


def test_files_are_copied_whole_and_only_from_the_folder(tmp_path):
    transfer, here = serve(tmp_path)
    here.obtain(transfer)
    assert (tmp_path / "here" / transfer.name).read_bytes() == DATA
    with pytest.raises(FetchError):
        here.obtain(Transfer(transfer.name.replace("r1", "r2"), f"../here/{transfer.name}", transfer.address))


def test_a_file_that_is_held_in_memory_is_served_like_any_other(tmp_path):
    listener = StreamListener(TRUST, HOST, HOST, 0)
    held = poured_file("r1/input", ".program", lambda file: file.write(DATA))
    listener.start({copying.SERVICE: file_service(FileSystem(tmp_path), {held.name: held}.get)})
    assert b"".join(fetch_file(TRUST, listener.address, held.name)) == DATA
    with pytest.raises(FileNotFoundError):
        list(fetch_file(trust_of("m1", "guest"), listener.address, held.name, "no permit"))


@pytest.mark.parametrize("end", ["source", "receiver"])
def test_a_pretended_link_slows_copies_and_they_delay_the_sites_that_cross_it(tmp_path, end):
    chunk_s, chunk_count = 0.01, len(DATA) // CHUNK_BYTES
    listener, wire = StreamListener(TRUST, HOST, HOST, 0), Wire(CHUNK_BYTES / chunk_s)
    name = Disk(there := FileSystem(tmp_path)).write("r1/input", ".program", lambda file: file.write(DATA))
    listener.start({copying.SERVICE: file_service(there, wire=wire if end == "source" else None)})
    streams = copying.FetchStreams(TRUST, wire if end == "receiver" else None)
    streams.use_watch(Watch())
    site, began_s = wire.book(10**6 * CHUNK_BYTES), time.monotonic()
    assert b"".join(streams.fetch(listener.address, name, "")) == DATA
    assert time.monotonic() - began_s > 2 * chunk_count * chunk_s - AHEAD_S  # It has half of the link.
    assert wire.crossed_s(site) - site.crossed_s == pytest.approx(len(DATA) / CHUNK_BYTES * chunk_s)


def test_a_large_shard_is_served_while_it_waits_for_the_disk_but_is_not_listed(tmp_path, monkeypatch):
    def sync(_):
        (name,) = early_names
        assert name not in Disk(there).scan(())
        fetched.append(b"".join(fetch_file(TRUST, listener.address, name)))

    listener, there, early_names, fetched = StreamListener(TRUST, HOST, HOST, 0), FileSystem(tmp_path), [], []
    listener.start({copying.SERVICE: file_service(there)})
    monkeypatch.setattr(there, "sync", sync)
    name = Disk(there).write("r1/checkpoint-1", ".npz", lambda file: file.write(DATA), "", early_names)
    assert fetched == [DATA] and early_names == [name] and Disk(there).scan(()) == {name}


def test_the_disk_begins_on_a_long_copy_before_its_end(tmp_path, monkeypatch):
    def begin_sync(system, file):
        real_begin_sync(system, file)
        positions.append(file.tell())

    real_begin_sync, positions = FileSystem.begin_sync, []
    monkeypatch.setattr("bondchain.runtime.disk.WRITE_OUT_CHUNKS", 4)
    monkeypatch.setattr(FileSystem, "begin_sync", begin_sync)
    transfer, here = serve(tmp_path)
    here.obtain(transfer)
    assert positions == [4 * CHUNK_BYTES, 8 * CHUNK_BYTES]
    assert (tmp_path / "here" / transfer.name).read_bytes() == DATA


@pytest.mark.parametrize("way", [OUTWARD, INWARD], ids=["source", "receiver"])
def test_a_copy_gives_way_to_a_site_that_never_ends_and_still_arrives(tmp_path, way):
    listener, there = StreamListener(TRUST, HOST, HOST, 0), FileSystem(tmp_path)
    name = Disk(there).write("r1/checkpoint-1", ".npz", lambda file: file.write(DATA))
    listener.start({copying.SERVICE: file_service(there, gives_way=name.__eq__)})
    streams, began_s = copying.FetchStreams(TRUST, gives_way=name.__eq__), time.monotonic()
    streams.use_watch(Watch())
    with way.crossing():
        assert b"".join(streams.fetch(listener.address, name, "")) == DATA
    assert time.monotonic() - began_s > 0.9 * len(DATA) / COPY_BYTES_PER_S_BESIDE_SITES


def test_a_fetch_can_be_followed_and_called_off_in_the_middle_of_a_frame(monkeypatch):
    def send_half_a_frame(stream):
        stream.set_patience(None)
        stream.receive()
        stream.write(frame(bytes(100_000))[:50_000])
        stream.receive()

    def fetch():
        streams.use_watch(watch)
        return list(streams.fetch(listener.address, f"r1/input/{'0' * 64}-100000.program", ""))

    monkeypatch.setattr(copying, "PATIENCE_S", 300.0)
    listener, streams, watch = StreamListener(TRUST, HOST, HOST, 0), copying.FetchStreams(TRUST), Watch()
    listener.start({copying.SERVICE: send_half_a_frame})
    with ThreadPoolExecutor() as pool:
        fetching = pool.submit(fetch)
        while not fetching.done():
            streams.tick()
            if watch.term_count >= 50_000:
                watch.stop()
            time.sleep(0.01)
    assert isinstance(fetching.exception(), ConnectionError) and 50_000 <= watch.term_count < 60_000


def test_a_fetch_counts_as_receiving_while_it_waits_for_its_source_and_not_while_it_writes():
    while_waiting = []

    def source(*_):
        for chunk in b"a", b"b":
            while_waiting.extend([fetches.is_receiving(), fetches.is_receiving()])
            yield chunk
        raise TimeoutError

    fetches = WatchedFetches(source)
    chunks = fetches.fetch("m:1", "name", "")
    for expected in b"a", b"b":
        assert next(chunks) == expected
        assert [fetches.is_receiving(), fetches.is_receiving()] == [True, False]
    with pytest.raises(TimeoutError):
        next(chunks)
    assert while_waiting == [True] * 4 and not fetches.is_receiving()


@pytest.mark.parametrize("role", ["guest", "node"])
def test_a_machine_gets_a_file_only_with_the_permit_for_it(tmp_path, role):
    transfer, _ = serve(tmp_path)
    name, fetch = transfer.name, partial(fetch_file, own := trust_of("m1", role), transfer.address)
    with pytest.raises(FileNotFoundError):
        b"".join(fetch(name))
    for wrong in (
        permit_for(TRUST.permit_key, name.replace("r1", "r2")),
        permit_for(own.permit_key, name),
        "é",
    ):
        with pytest.raises(FileNotFoundError):
            b"".join(fetch(name, wrong))
    assert b"".join(fetch(name, permit_for(TRUST.permit_key, name))) == DATA


@pytest.mark.parametrize("damaged", [DATA[::-1], DATA[:-1], DATA + b"."], ids=["other", "shorter", "longer"])
def test_damage_is_never_copied_and_its_file_is_set_aside(tmp_path, damaged):
    transfer, here = serve(tmp_path)
    assert b"".join(here.read(transfer)) == DATA
    (source := tmp_path / "there" / transfer.name).write_bytes(damaged)
    with pytest.raises(FetchError, match="does not have it"):
        here.obtain(transfer)
    assert not here.scan(()) and not source.exists()


def test_a_file_begins_to_arrive_before_its_source_has_read_it_all(tmp_path):
    """A fetcher gives up after five silent seconds, and a shard of gigabytes takes longer to read."""

    class SlowFile(io.BytesIO):
        def read(self, size):
            assert self.tell() < len(DATA) // 2 or has_begun.wait(60)
            return super().read(size)

    listener, there, has_begun = StreamListener(TRUST, HOST, HOST, 0), FileSystem(tmp_path), threading.Event()
    name = Disk(there).write("r1/input", ".program", lambda file: file.write(DATA))
    there.open = lambda _: SlowFile(DATA)
    listener.start({copying.SERVICE: file_service(there)})
    frames = fetch_file(TRUST, listener.address, name)
    first = next(frames)
    has_begun.set()
    assert first + b"".join(frames) == DATA


def test_a_fetcher_that_is_paused_does_not_hold_a_thread_for_ever(tmp_path, monkeypatch):
    monkeypatch.setattr(copying, "SERVING_PATIENCE_S", 0.5)
    listener, there, has_left = StreamListener(TRUST, HOST, HOST, 0), FileSystem(tmp_path), threading.Event()
    name = Disk(there).write("r1/input", ".program", lambda file: file.write(DATA * 5))

    def service(stream: Stream) -> None:
        with pytest.raises(TimeoutError):
            file_service(there)(stream)
        has_left.set()

    listener.start({copying.SERVICE: service})
    with closing(fetch_file(TRUST, listener.address, name)) as frames:
        next(frames)
        assert has_left.wait(60)


def test_many_files_come_over_one_stream_and_a_failure_is_noted(tmp_path):
    listener, there, streams = StreamListener(TRUST, HOST, HOST, 0), FileSystem(tmp_path), []
    contents = [b"a", DATA, b"c"]
    names = [Disk(there).write("r1/input", ".program", methodcaller("write", each)) for each in contents]
    listener.start({copying.SERVICE: lambda stream: (streams.append(stream), file_service(there)(stream))})
    with closing(Fetcher(TRUST)) as fetcher:
        fetch = partial(fetcher.fetch, listener.address)
        assert [b"".join(fetch(name)) for name in names] == contents
        assert len(streams) == 1 and not fetcher.failed

        with closing(fetch(names[1])) as frames:  # The rest of it must not pass for the next file.
            next(frames)
        assert b"".join(fetch(names[0])) == b"a"
        with pytest.raises(FileNotFoundError):
            b"".join(fetch(names[0].replace("r1", "r2")))
        assert fetcher.failed == {listener.address} and b"".join(fetch(names[2])) == b"c"
