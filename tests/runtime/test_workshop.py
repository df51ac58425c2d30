"""A coordinator's child that stands still is killed. One that computes is not."""

import os
import signal
import time
from contextlib import suppress

import psutil
import pytest

from bondchain.runtime import workshop
from bondchain.runtime.workshop import WorkshopChild


def has_ended(pid):
    """The coordinator does not wait long for its death, which may be slow on a crowded host."""
    with suppress(psutil.NoSuchProcess):
        psutil.Process(pid).wait(120)
    return not psutil.pid_exists(pid)


@pytest.mark.parametrize("size_bytes", [1, 2**24])  # The larger does not even fit into the socket.
def test_a_child_that_is_frozen_is_killed(size_bytes):
    pid = (worker := WorkshopChild(len)).call(os.getpid)
    os.kill(pid, signal.SIGSTOP)
    with pytest.raises(OSError, match="stood still"):
        worker.call(len, bytes(size_bytes))
    assert has_ended(pid)


def test_a_child_that_waits_for_ever_is_killed(monkeypatch):
    pid = (worker := WorkshopChild(len)).call(os.getpid)
    monkeypatch.setattr(workshop, "MOTIONLESS_S", 0.5)
    with pytest.raises(OSError, match="stood still"):
        worker.call(time.sleep, 3600)
    assert has_ended(pid)


def test_a_child_that_computes_is_left_to_it(monkeypatch):
    (worker := WorkshopChild(len)).call(os.getpid)
    monkeypatch.setattr(workshop, "MOTIONLESS_S", 1.0)
    spin = "import time\nend_s = time.monotonic() + 2\nwhile time.monotonic() < end_s: pass"
    assert worker.call(exec, spin, {}) is None
    worker.end()
