import threading
from queue import SimpleQueue
from unittest.mock import Mock

import pytest

from bondchain.system.threads import Threads


@pytest.fixture
def refuse_threads(monkeypatch):
    start = Mock(side_effect=RuntimeError("can't start new thread"))
    return lambda: monkeypatch.setattr(threading.Thread, "start", start) or start


def test_a_call_that_gets_no_new_thread_waits_for_an_old_one(refuse_threads):
    threads, may_go_on, done = Threads(8, "disk"), threading.Event(), SimpleQueue()
    threads.submit(may_go_on.wait)
    start = refuse_threads()
    try:
        threads.submit(done.put, "written")
    finally:
        may_go_on.set()
    assert start.called and done.get(timeout=60) == "written"


def test_a_call_that_no_thread_could_ever_take_is_refused(refuse_threads):
    refuse_threads()
    with pytest.raises(RuntimeError):
        Threads(8, "disk").submit(int)
