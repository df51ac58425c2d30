"""The numbers that a coordinator skips, if a restore has not seen its note."""

import pytest
from msgspec import json

from bondchain.protocol import restoration
from bondchain.protocol.ledger import Ledger, note_key
from bondchain.runtime.store import restored
from bondchain.schemas.status import Restoration


def restored_after(last_job: int) -> Ledger:
    ledger, last_run = Ledger(), last_job + restored.SKIPPED_NUMBERS
    note = {note_key(restoration.NOTE): json.encode(Restoration(0.0, 0.0, first_job=last_run + 1))}
    ledger.apply(ledger.cluster_with(last_run=last_run) | note)
    return ledger


@pytest.mark.parametrize("last_job", [1, 2, 50])
def test_the_jobs_after_an_earlier_restore_are_skipped_whichever_backup_is_restored(last_job) -> None:
    assert restored.last_job_to_skip(restored_after(last_job), noted_job=100_002) == 200_002


def test_a_stores_own_note_makes_it_skip_no_more() -> None:
    ledger = restored_after(7)
    noted = restored.last_job_to_note(ledger, ledger.cluster.last_run)
    assert noted and restored.last_job_to_skip(ledger, noted) == ledger.cluster.last_run
    assert restored.last_job_to_note(ledger, 100_008) == 100_008


@pytest.mark.parametrize(("noted_job", "skipped"), [(6, 0), (7, 0), (8, 100_008)])
def test_a_plain_copy_skips_numbers_if_it_lacks_a_job_that_was_noted(noted_job, skipped) -> None:
    ledger = Ledger()
    ledger.apply(ledger.cluster_with(last_run=7))
    assert restored.last_job_to_skip(ledger, noted_job) == skipped
