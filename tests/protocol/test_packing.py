"""Jobs that have ended take little memory, and nothing that is done often has to decode them."""

import tracemalloc
from contextlib import closing
from hashlib import sha256

import pytest
from msgspec.structs import replace

from bondchain.config.cluster import UserLimits
from bondchain.protocol.drafts import Draft, draft_job, erase
from bondchain.protocol.files import Listing
from bondchain.protocol.leader.kept_limits import KeptLimits
from bondchain.protocol.leader.store_quota import stored_bytes
from bondchain.protocol.ledger import Ledger, Saved, SavedPoint, packing
from bondchain.protocol.ledger.committed import OwnersUsage
from bondchain.protocol.migration import VERSION
from bondchain.runtime.store.cache import LedgerCache
from bondchain.runtime.store.sqlite import SqliteStore
from bondchain.schemas.refusals import Refused
from tests.protocol.test_ledger import new_run

COUNT = 2 * packing.DECODED_ENTRIES


def digest(*words):
    return sha256(repr(words).encode())


def finished(number):
    name, spec = f"r{number}-kqxwbd", new_run().run.spec
    program, request = (f"{digest(number, kind).hexdigest()}-100.{kind}" for kind in ("program", "request"))
    spec = replace(
        spec,
        key=digest(number).hexdigest()[:24],
        inputs=replace(spec.inputs, program=program, request=request),
        upload_seal=digest(number, "upload").digest() + bytes(16),
        command_digest=digest(number, "command").hexdigest(),
    )
    draft = Draft(replace(new_run().run, id=name, spec=spec), Saved(), 1000.0 + number)
    point = f"{name}/points/{digest(number, 'point').hexdigest()}-100.1.kqxwbd.b2262d55274a_8_1.point"
    copies = dict.fromkeys([*draft.run.input_names, point], ("m0", "m1", "m2"))
    draft.save(copies, points=(SavedPoint(8, point, True),))
    draft.end("done")
    return draft


@pytest.fixture
def ledger():
    ledger = Ledger()
    for number in range(1, COUNT + 1):
        ledger.apply(finished(number).changes(ledger))
    return ledger


def forget_what_is_decoded():
    for unpack in packing._UNPACKERS.values():
        unpack.cache_clear()


def test_a_finished_job_and_three_copies_of_its_files_take_under_three_kibibytes():
    tracemalloc.start()
    ledger, strings = Ledger(), {}
    listings = [Listing(strings=strings) for _ in range(3)]
    for number in range(1, COUNT + 1):
        ledger.apply(finished(number).changes(ledger))
        for listing in listings:
            for name in finished(number).saved.copies:
                listing.add(name)
    forget_what_is_decoded()
    size_bytes, _ = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert size_bytes / COUNT < 3 * 1024


def test_a_ledger_that_is_read_in_portions_is_whole_and_in_order(ledger, tmp_path, monkeypatch):
    monkeypatch.setattr("bondchain.runtime.store.cache.JOBS_AT_ONCE", 300)
    changes = {}
    for number in range(1, COUNT + 1):
        changes |= finished(number).changes(Ledger())
    with closing(SqliteStore(tmp_path / "store", 1)) as store:
        store.commit(store.lead("c0"), changes | {Ledger.VERSION_KEY: b"%d" % VERSION})
        (cache := LedgerCache(store)).catch_up()
    assert list(cache.ledger.runs.items()) == list(ledger.runs.items())
    assert (cache.ledger.saved, cache.ledger.usage) == (ledger.saved, ledger.usage)
    assert not cache.ledger.saved.unpacked


def test_the_key_of_a_job_at_rest_changes_with_its_entry_and_with_its_files(ledger):
    keys = [ledger.packed_job(job := "r7-kqxwbd")]
    for change in (lambda draft: draft.update(ended_at=5.0), lambda draft: draft.save(points=())):
        change(draft := draft_job(ledger, job, 0.0))
        ledger.apply(draft.changes(ledger))
        keys.append(ledger.packed_job(job))
    assert all(keys) and len(set(keys)) == 3
    (draft := draft_job(ledger, job, 0.0)).reopen()
    ledger.apply(draft.changes(ledger))
    assert ledger.packed_job(job) is None


def test_a_job_that_is_decoded_again_is_the_same_and_is_not_committed_again(ledger):
    draft, expected = draft_job(ledger, "r7-kqxwbd", 0.0), finished(7)
    forget_what_is_decoded()
    assert (draft.run, draft.saved) == (expected.run, expected.saved)
    assert draft.changes(ledger) == {}
    draft.reopen()
    ledger.apply(draft.changes(ledger))
    assert ledger.unfinished_jobs() == ["r7-kqxwbd"]


def test_quotas_and_searches_decode_no_finished_job(ledger):
    forget_what_is_decoded()
    KeptLimits(COUNT + 1, 300 * COUNT + 1).check_allows_another("ada", ledger)
    for limits in KeptLimits(COUNT, 2**40), KeptLimits(2**40, 300 * COUNT):
        with pytest.raises(Refused, match=f"you keep {COUNT:,} runs"):
            limits.check_allows_another("ada", ledger)
    assert stored_bytes(ledger, "ada") > 750 * COUNT
    assert ledger.jobs_that_may_have("ada", upload_digest=digest(7, "upload").digest()) == ["r7-kqxwbd"]
    assert ledger.jobs_that_may_have("ada", command_digest=digest(8, "command").hexdigest()) == ["r8-kqxwbd"]
    assert ledger.ended_at("r9-kqxwbd") == 1009.0
    assert not any(unpack.cache_info().misses for unpack in packing._UNPACKERS.values())


def test_deleting_every_job_leaves_its_owner_no_usage(ledger):
    for job in ledger.job_ids():
        ledger.apply(erase(ledger.job(job)))
    assert ledger.usage == {"ada": OwnersUsage()}


def test_the_default_quota_holds_most_of_a_labs_year():
    assert UserLimits().kept_runs >= 120_000 / 2
