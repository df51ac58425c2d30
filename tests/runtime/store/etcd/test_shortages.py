"""A moment without memory costs the store's helpers a round, and not their process."""

import threading
from unittest.mock import Mock

import pytest

from bondchain.runtime.store.etcd.member import EtcdMember
from bondchain.runtime.store.etcd.padding import Padding
from tests.etcd_cluster import etcd_config, eventually

NO_THREAD = RuntimeError("can't start new thread")


def test_a_commit_does_not_fail_for_want_of_a_thread_to_pad_it(monkeypatch):
    padding = Padding(client := Mock())
    with monkeypatch.context() as patched:
        patched.setattr(threading.Thread, "start", Mock(side_effect=NO_THREAD))
        padding.follow(10**5)
    padding.follow(10**5)
    eventually(lambda: client.call.called)


def test_the_guard_tries_again_after_a_shortage_but_not_after_a_bug(tmp_path, monkeypatch):
    config = etcd_config(tmp_path)
    guard = EtcdMember(config, config.coordinators[0].name)
    errors = [MemoryError(), NO_THREAD, RuntimeError("a bug")]
    monkeypatch.setattr(guard, "_start_if_allowed", Mock(side_effect=errors))
    with pytest.raises(RuntimeError, match="a bug"):
        guard.run(threading.Event())
