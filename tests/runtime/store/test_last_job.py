"""A coordinator goes on without its notes if they are damaged, or if their disk fails or hangs."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from bondchain.runtime.store import last_job
from bondchain.runtime.store.counter import Counter
from tests.etcd_cluster import etcd_config, eventually


@pytest.fixture
def note(tmp_path, monkeypatch):
    monkeypatch.delenv("BONDCHAIN_NOTES", raising=False)
    return last_job.LastCount(etcd_config(tmp_path), "c0")


def test_no_flipped_bit_changes_a_note(note):
    note.note(7)
    eventually(note.read)
    intact = note.path.read_bytes()
    for bit in range(8 * len(intact)):
        note.path.write_bytes((int.from_bytes(intact) ^ (1 << bit)).to_bytes(len(intact)))
        assert Counter(note.path).read() == 7


def test_a_note_of_an_earlier_release_is_read_and_then_gets_a_term(note):
    note.note(7)
    assert eventually(note.read) == 7 and note.read_with_label() == (7, "")
    note.note(8, "12_name")
    intact = eventually(lambda: note.read() == 8 and note.path.read_bytes())
    for bit in range(8 * len(intact)):
        note.path.write_bytes((int.from_bytes(intact) ^ (1 << bit)).to_bytes(len(intact)))
        assert Counter(note.path).read_with_label() == (8, "12_name")


def test_coordinators_that_share_sqlite_read_each_others_notes(tmp_path, monkeypatch):
    monkeypatch.delenv("BONDCHAIN_NOTES", raising=False)
    config = replace(etcd_config(tmp_path), store="sqlite")
    last_job.LastCount(config, "c1").note(8, "12_name")
    eventually(lambda: last_job.LastCount(config, "c0").highest_in_reach() == (8, "12_name"))


def test_a_note_that_cannot_be_kept_is_only_logged(note, caplog):
    note.path.mkdir()
    note.note(7)
    assert note.read() == 0 and "cannot keep a note" in caplog.text


@pytest.mark.parametrize("step", ["read_with_label", "raise_to"])
def test_a_hung_disk_holds_nobody_up_and_is_used_again_when_it_is_back(note, monkeypatch, caplog, step):
    is_back, do = threading.Event(), getattr(Counter, step)
    monkeypatch.setattr(Counter, step, lambda *arguments: is_back.wait() and do(*arguments))
    monkeypatch.setattr(last_job, "HUNG_AFTER_S", 0.05, raising=False)
    with ThreadPoolExecutor(1) as leader:
        try:
            leader.submit(lambda: [(note.read(), note.note(count)) for count in range(1, 4)]).result(30)
        finally:
            is_back.set()
    assert "cannot keep a note" in caplog.text
    eventually(lambda: note.note(4) or note.read() == 4)


def test_only_a_coordinator_that_first_meets_a_used_store_without_a_note_counts_as_new(tmp_path):
    config = etcd_config(tmp_path)
    first = last_job.LastJob(config)
    first.path.parent.mkdir(parents=True, exist_ok=True)
    for number in 0, 3:
        first.catch_up(number)
    (restarted := last_job.LastJob(config)).catch_up(5)
    first.path.unlink()
    on_a_new_host = last_job.LastJob(config)
    for number in 5, 6:
        on_a_new_host.catch_up(number)
    assert [each.unnoted_job for each in (first, restarted, on_a_new_host)] == [0, 0, 5]


def start_beside(config, *last_jobs, is_used=True):
    """A coordinator starts, and sees these as the store's last job. Does it count its note as lost?"""
    note = last_job.LastJob(config)
    for number in last_jobs:
        note.catch_up(number, is_used)
    return bool(note.unnoted_job)


@pytest.fixture
def config(tmp_path, monkeypatch):
    monkeypatch.delenv("BONDCHAIN_NOTES", raising=False)
    monkeypatch.setattr(last_job, "HUNG_AFTER_S", None)
    return etcd_config(tmp_path)


@pytest.mark.parametrize("backups", [(5, 5), (5, 3), (5, 7), (0, 0), (0, 2)])
def test_a_lost_note_counts_as_lost_across_restarts_until_an_id_is_given(config, backups):
    assert all(start_beside(config, number, number) for number in backups)
    assert start_beside(config, backups[-1], 100_000)
    assert not start_beside(config, 100_000)


def test_a_new_cluster_has_lost_no_note_though_it_restarts_between_its_first_token_and_its_first_run(config):
    assert not start_beside(config, 0, is_used=False)
    assert not start_beside(config, 0, 1)
    assert not start_beside(config, 1)


def test_a_start_beside_a_blank_store_does_not_make_up_for_a_lost_note(config):
    assert not start_beside(config, 0, is_used=False)
    assert start_beside(config, 5)
