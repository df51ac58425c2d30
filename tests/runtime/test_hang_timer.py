import io
import os
from pathlib import Path
from types import SimpleNamespace

import pytest

from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.hang_timer import HangTimer, TimedFile


@pytest.fixture
def wait(monkeypatch):
    """Lets so many seconds pass, with a look at the timer after each step, and gives its last answer."""
    clock = SimpleNamespace(now_s=0.0, monotonic=lambda: clock.now_s)
    monkeypatch.setattr("bondchain.runtime.hang_timer.time", clock)

    def wait(timer, for_s, step_s=1):
        for _ in range(for_s // step_s):
            clock.now_s += step_s
            hung_s = timer.hung_write_s()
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
