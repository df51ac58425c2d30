"""The store stays small: histories are bounded, and a deleted run leaves nothing."""

import shutil
import sys
from collections import Counter
from itertools import chain
from pathlib import Path

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.drafts import HISTORY_LENGTH, Draft, draft_job, erase
from bondchain.protocol.effects import Commit, Elected, Tick
from bondchain.protocol.leader.commands import Delete, carry_out
from bondchain.protocol.leader.coordinator import Coordinator
from bondchain.protocol.leader.upkeep import OLD_AFTER_S, OLD_HISTORY_LENGTH, WRONG_DATE_LASTS_S
from bondchain.protocol.ledger import Inputs, Ledger, Run, Saved, SavedPoint, Spec, saved_key
from bondchain.protocol.ledger.blocks import POINTS_PER_BLOCK
from bondchain.runtime.store.opening import open_store
from bondchain.runtime.store.store import read_history, read_ledger
from tests.etcd_cluster import EtcdCluster, etcd_config, eventually

LONGEST_HISTORY = HISTORY_LENGTH * 6 // 5


def with_events(draft: Draft, count: int, event: str = "resumed", **fields) -> Draft:
    """Each in a commit of its own. The draft that is returned has the keys of them all."""
    keys = dict(draft.extra)
    for _ in range(count):
        (draft := Draft(draft.run, draft.saved, 0.0)).record(event, **fields)
        keys |= draft.extra
    draft.extra = keys
    return draft


def new_run() -> Draft:
    spec = Spec("ada", "k", "long", Inputs("a-1.p", "b-1.r", Truncation(4)), 2, 1)
    return Draft(Run("r1", spec, 0.0), Saved(), 0.0)


def long_run() -> Draft:
    draft = with_events(with_events(new_run(), 1, "submitted"), LONGEST_HISTORY + 5)
    draft.end("cancelled")
    return draft


def kept_serials(draft: Draft) -> list[int]:
    serials = sorted(int(key.rpartition("/")[2]) for key, value in draft.extra.items() if value)
    assert serials == [serial for own in draft.run.kept_events for serial in own]
    return serials


def history_after(*dates: tuple[float, float]) -> list[bytes]:
    """What is left of a long run that ended at date 0, once its leader has believed each date for so long."""
    keys = long_run().changes(Ledger())
    coordinator = Coordinator("here", "m0", 10.0, 1)
    (stored := Ledger()).apply(keys)
    coordinator.handle(Elected(1, stored))
    for wall_s, lasts_s in dates:
        for step_s in (1.0, lasts_s):
            coordinator.clock.now_s += step_s
            for effect in coordinator.handle(Tick(0.0, wall_s)):
                keys |= effect.changes if isinstance(effect, Commit) else {}
    return [value for key, value in keys.items() if value and key.startswith("history/")]


def test_the_history_of_a_run_is_shortened_only_long_after_its_end():
    assert len(history_after((OLD_AFTER_S - 1, WRONG_DATE_LASTS_S + 1))) == LONGEST_HISTORY
    history = history_after((OLD_AFTER_S + 1, WRONG_DATE_LASTS_S + 1))
    assert len(history) == 10 + OLD_HISTORY_LENGTH
    assert b"submitted" in history[0] and b"cancelled" in history[-1]


def test_a_history_of_large_events_is_bounded_in_bytes():
    draft = with_events(new_run(), 400, "checkpoint", shards="x" * 260_000)
    assert 2**26 - 2**22 < sum(len(value or b"") for value in draft.extra.values()) <= 2**26 + 2**22
    assert kept_serials(draft)[:16] == list(range(1, 17))


def test_a_long_history_keeps_its_first_events_and_its_last_and_says_how_many_are_left_out():
    draft = long_run()
    assert kept_serials(draft) == [*range(1, 2001), *range(2008, 12008)]
    keys = {key: value for key, value in sorted(draft.extra.items()) if value}
    lines = read_history(lambda _: keys, "r1").splitlines()
    assert len(lines) == LONGEST_HISTORY + 1
    assert lines[2000] == b'{"time":0.0,"event":"left_out","count":7}'
    assert erase(draft.run).keys() >= keys.keys()


def test_a_history_whose_beginning_an_earlier_release_has_dropped_goes_on_dropping_from_there():
    old = replace(new_run().run, event=HISTORY_LENGTH + 5, forgotten=5)
    draft = with_events(Draft(old, Saved(), 0.0), 2)
    assert [int(key[-3:]) for key, value in draft.extra.items() if value is None] == [6, 7]
    assert draft.run.kept_events == (range(0), range(8, HISTORY_LENGTH + 8))


def test_a_wrong_date_on_the_leader_costs_no_history():
    wrong, right = (30 * OLD_AFTER_S, 60.0), (1.0, WRONG_DATE_LASTS_S)
    assert len(history_after(wrong, right, wrong)) == LONGEST_HISTORY


@pytest.mark.needs(Path(shutil.which("etcd") or Path(sys.executable).with_name("etcd")), "etcd")
def test_a_run_with_the_longest_history_leaves_etcd_in_one_commit(tmp_path):
    cluster, draft = EtcdCluster(etcd_config(tmp_path)), long_run()
    cluster.start(*cluster.names)
    try:
        cluster.wait_until_serving()
        store = open_store(cluster.config, "c0")
        term = eventually(lambda: store.lead("c0"))
        eventually(lambda: store.commit(term, draft.changes(Ledger())))
        assert len(store.read("history/")) == LONGEST_HISTORY
        eventually(lambda: store.commit(term, erase(draft.run)))  # A busy etcd may not answer in time.
        assert store.read("") == {}
    finally:
        cluster.kill(*cluster.names)


class Series:
    """A run whose points are committed to a dictionary of keys."""

    def __init__(self) -> None:
        self.keys, self.ledger, self.written_bytes = {}, Ledger(), 0
        self.commit(Draft(replace(new_run().run, phase="cancelled"), Saved(), 0.0).changes(self.ledger))

    def commit(self, changes) -> None:
        self.ledger.apply(changes)
        self.keys = {key: value for key, value in (self.keys | changes).items() if value is not None}
        self.written_bytes += sum(len(value or b"") for value in changes.values())

    def draft(self, point_count: int, holders=("m0", "m1"), **more_copies) -> Draft:
        points = tuple(SavedPoint(layer, f"{layer}-1.point", False) for layer in range(point_count))
        draft = draft_job(self.ledger, "r1", 0.0)
        draft.save({point.file: holders for point in points} | more_copies, points=points)
        return draft


def test_the_writes_for_a_series_grow_no_faster_than_its_points():
    series, totals = Series(), []
    for count in range(1, 20 * POINTS_PER_BLOCK + 1):
        series.commit(series.draft(count).changes(series.ledger))
        totals.append(series.written_bytes)
    assert totals[-1] < 11 * totals[2 * POINTS_PER_BLOCK - 1]


def test_a_series_is_read_back_whole_as_it_grows_is_repaired_and_is_cut_back():
    series = Series()
    # Earlier releases kept all points under one key.
    series.commit({saved_key("r1"): msgpack.encode(series.draft(200).saved)})
    assert len(series.ledger.saved["r1"].points) == 200
    for count, copies in (201, {}), (201, {"40-1.point": ("m2", "m1")}), (64, {}), (3, {}), (100, {}):
        draft = series.draft(count, **copies)
        series.commit(draft.changes(series.ledger.excerpt(["r1"])))
        read = read_ledger(
            lambda prefix: {k: v for k, v in series.keys.items() if k.startswith(prefix)}, "r1"
        )
        for ledger in series.ledger, read:
            assert ledger.saved == {"r1": draft.saved}
            assert list(ledger.saved["r1"].copies) == list(draft.saved.copies)
            assert +ledger.copy_counts == Counter(chain(*draft.saved.copies.values()))
    series.commit(carry_out(Delete("r1"), series.ledger.excerpt(["r1"]), 0.0, bool)[0])
    assert list(series.keys) == ["ledger/gone/r1"]
    assert not (series.ledger.saved or series.ledger.saved_parts or +series.ledger.copy_counts)
