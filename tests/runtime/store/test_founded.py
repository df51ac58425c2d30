"""The flag that a cluster has had a job. A coordinator goes on without it if its disk fails or hangs."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from bondchain.runtime.store import founded
from bondchain.runtime.store.counter import Counter
from bondchain.runtime.store.store import seal
from tests.etcd_cluster import etcd_config, eventually


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.delenv("BONDCHAIN_NOTES", raising=False)
    monkeypatch.setattr(founded, "HUNG_AFTER_S", None)
    return etcd_config(tmp_path)


def test_the_first_job_sets_it_and_a_blank_store_does_not_clear_it(config):
    flag = founded.FoundedFlag(config)
    flag.note(0)
    assert not flag.is_set()
    flag.note(1)
    (restarted := founded.FoundedFlag(config)).note(0)
    assert restarted.is_set()


def test_it_has_the_last_job_so_that_a_copy_of_a_running_store_lacks_it(config):
    flag = founded.FoundedFlag(config)
    for job in range(1, 6):
        flag.note(job)
    assert founded.FoundedFlag(config).last_job() == 5


@pytest.mark.parametrize("label", [b"", b"kept".ljust(40)])
def test_no_flipped_bit_clears_it_in_the_file_of_any_release(config, label):
    flag = founded.FoundedFlag(config)
    flag.path.write_bytes(2 * seal("confirmed", (7).to_bytes(8) + label))
    intact = flag.path.read_bytes()
    for bit in range(8 * len(intact)):
        flag.path.write_bytes((int.from_bytes(intact) ^ (1 << bit)).to_bytes(len(intact)))
        assert Counter(flag.path).read() == 7 and flag.is_set()
    flag.note(8)
    assert Counter(flag.path).read() == 8


def test_a_flag_that_cannot_be_kept_is_only_logged(config, caplog):
    flag = founded.FoundedFlag(config)
    flag.path.mkdir()
    flag.note(7)
    assert not flag.is_set() and "cannot keep a note" in caplog.text


@pytest.mark.parametrize("step", ["read", "raise_to"])
def test_a_hung_disk_holds_nobody_up_and_is_used_again_when_it_is_back(config, monkeypatch, caplog, step):
    flag, is_back, do = founded.FoundedFlag(config), threading.Event(), getattr(Counter, step)
    monkeypatch.setattr(Counter, step, lambda *args, **named: is_back.wait() and do(*args, **named))
    monkeypatch.setattr(founded, "HUNG_AFTER_S", 0.05)
    with ThreadPoolExecutor(1) as leader:
        try:
            leader.submit(lambda: [(flag.is_set(), flag.note(job)) for job in range(1, 4)]).result(30)
        finally:
            is_back.set()
    assert "cannot keep a note" in caplog.text
    eventually(lambda: flag.note(4) or flag.is_set())
