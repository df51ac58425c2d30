import io
import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.hang_timer import HangTimer, ReadTimer, TimedFile, TimedReads


@pytest.fixture
def wait(monkeypatch):
    """Lets so many seconds pass, with a look at the timer after each step, and gives its last answer."""
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr("bondchain.runtime.hang_timer.time", clock)

    def wait(timer, for_s, step_s=1):
        for _ in range(for_s // step_s):
            clock.now_s += step_s
            hung_s = timer.hung_read_s() if isinstance(timer, ReadTimer) else timer.hung_write_s()
        return hung_s

    return wait


@pytest.mark.parametrize(
    ("owner", "call"), [(Path, "mkdir"), (Path, "open"), (os, "fsync"), (Path, "replace"), (Path, "unlink")]
)
def test_each_call_that_changes_the_disk_is_timed(tmp_path, monkeypatch, wait, owner, call):
    system, real, seen_s = FileSystem(tmp_path), getattr(owner, call), []

    def hanging(*arguments, **options):
        seen_s.append(wait(system.changes, 20))
        return real(*arguments, **options)

    with monkeypatch.context() as patch:
        patch.setattr(owner, call, hanging)
        system.remove(Disk(system).write("r1/points", ".point", lambda file: file.write(b"values")))
    assert set(map(round, seen_s)) == {20}
    assert wait(system.changes, 1) == 0


@pytest.mark.parametrize("size_bytes", [10, 10**6])
def test_a_write_is_timed_whether_or_not_it_is_buffered(tmp_path, wait, size_bytes):
    timer, seen_s = HangTimer(), []

    class Hanging(io.FileIO):
        def write(self, data):
            seen_s.append(wait(timer, 20))
            return super().write(data)

    with TimedFile(Hanging(tmp_path / "file", "x+"), timer) as file:
        file.writelines([bytes(size_bytes)])
        file.seek(0)
    assert min(seen_s) > 19


def test_waiting_for_a_sender_is_not_held_against_the_disk(tmp_path, wait):
    system, seen_s = FileSystem(tmp_path), []

    def chunks():
        yield b"first"
        seen_s.append(wait(system.changes, 20))
        yield b"second"

    Disk(system).write("r1/points", ".point", lambda file: file.writelines(chunks()))
    assert seen_s == [0]


def test_a_disk_that_has_much_to_write_or_gets_on_does_not_hang(wait):
    timer = HangTimer()
    with timer.timing():
        with timer.timing(size_bytes=10**9):
            assert wait(timer, 100) == 0
        timer.see_synced_file()
        assert wait(timer, 2) == 2


def test_a_pause_of_the_process_is_not_held_against_the_disk(wait):
    timer = HangTimer()
    with timer.timing():
        assert wait(timer, 60, step_s=60) == 1


def test_a_read_hangs_although_other_reads_and_writes_get_on(tmp_path, wait):
    disk = Disk(system := FileSystem(tmp_path))
    with system.reads.timing("an old file"):
        for _ in range(20):
            disk.open(disk.write("r1/points", ".point", lambda file: file.write(b"values"))).close()
            hung_s = wait(system.reads, 1)
        assert hung_s == 20
    assert wait(system.reads, 1) == 0


def test_a_large_read_on_a_slow_disk_does_not_hang(tmp_path, wait):
    timer, seen_s = ReadTimer(HangTimer()), []

    class Slow(io.FileIO):
        def readinto(self, buffer):
            seen_s.append(wait(timer, 1 + len(buffer) // 10**6))
            return super().readinto(buffer)

    (tmp_path / "file").write_bytes(data := bytes(20 * 10**6))
    with io.BufferedReader(TimedReads(Slow(tmp_path / "file"), "file", timer)) as file:
        assert file.read(len(data)) == data
    assert max(seen_s) == 2


def test_neither_large_writes_nor_a_pause_make_a_read_hang(wait):
    timer = ReadTimer(changes := HangTimer())
    with timer.timing("file"):
        with changes.timing(size_bytes=10**9):
            assert wait(timer, 100) == 0
        assert wait(timer, 60, step_s=60) == 1
        timer.check("file")
