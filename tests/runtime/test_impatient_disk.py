import threading
from contextlib import contextmanager
from unittest.mock import Mock

import pytest

from bondchain.protocol.files import FetchError, Transfer
from bondchain.runtime import hang_timer
from bondchain.runtime.disk import CHUNK_BYTES, FileSystem
from bondchain.runtime.hang_timer import ReadHangs
from bondchain.runtime.impatient_disk import ImpatientDisk
from bondchain.service.assembling import Results

DATA = bytes(range(256)) * (3 * CHUNK_BYTES // 256)


@pytest.fixture
def system(tmp_path):
    return FileSystem(tmp_path)


@pytest.fixture
def disk(system):
    return ImpatientDisk(system, fetch=lambda *_: [DATA])


@pytest.fixture
def sources(disk):
    name = disk.write("r1/points", ".point", lambda file: file.write(DATA))
    return [Transfer(name, name, None), Transfer(name, name, "another machine")]


@pytest.fixture
def hang(system, monkeypatch):
    """Call it to make reads hang until the test ends. It returns the list of those that do."""
    is_over, timing, hung = threading.Event(), system.reads.timing, []

    @contextmanager
    def hanging(name):
        with timing(name):
            hung.append(threading.current_thread())
            is_over.wait()
            yield

    def hang():
        monkeypatch.setattr(hang_timer, "HUNG_READ_S", 0.01)
        monkeypatch.setattr(system.reads, "timing", hanging)
        return hung

    yield hang
    is_over.set()
    for thread in set(hung):
        thread.join()


def test_a_file_whose_read_hangs_comes_from_another_machine_and_is_not_set_aside(disk, sources, hang):
    hung = hang()
    assert [disk.load(sources) for _ in range(3)] == [DATA] * 3
    assert len(hung) == 1
    assert disk.scan(()) == {sources[0].name}
    with pytest.raises(ReadHangs):
        disk.open(sources[0].name)


def test_a_read_that_hangs_in_the_middle_of_a_file_is_given_up(disk, sources, hang):
    chunks = disk.read(sources[0])
    assert next(chunks) == DATA[:CHUNK_BYTES]
    hang()
    with pytest.raises(FetchError, match="has waited"):
        next(chunks)


def test_work_begins_again_with_another_copy_if_a_bit_flips_after_the_check(system, sources):
    def work(copies, _):
        (system.root / name).write_bytes(bytes([DATA[0] ^ 1]) + DATA[1:])
        return copies[name].read()

    process = Mock(file_system=system, disk_root=system.root, scratch_folder="incoming")
    process.fetcher.return_value = Mock(fetch=lambda *_: [DATA], failed=set())
    name = sources[0].name
    assert Results(process, lambda _: sources).work_on([name], work) == DATA


def test_a_large_result_is_built_from_other_copies(system, sources, hang):
    process = Mock(file_system=system, disk_root=system.root, scratch_folder="incoming")
    process.fetcher.return_value = Mock(fetch=lambda *_: [DATA], failed=set())
    hang()
    results, name = Results(process, lambda _: sources), sources[0].name
    found = results.work_on([name], lambda copies, _: copies[name].read())
    assert found == DATA
