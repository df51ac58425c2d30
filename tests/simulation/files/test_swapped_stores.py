"""Backups are put back at random, and so are the stores that they replaced. Planted bugs must be caught."""

import pytest

from bondchain.protocol import names
from bondchain.protocol.cluster import leftovers, unneeded
from bondchain.protocol.leader.term import Term
from bondchain.protocol.leader.tidying import Tidier
from tests.simulation.files import test_restored_store as stories
from tests.simulation.harness.simulation import BACKUPS_FROM, simulate
from tests.simulation.harness.world import Breach
from tests.simulation.promises.other_stores import ADOPTION, PROMISE
from tests.simulation.test_planted_bugs import plant

ONCE_FAILED = [9_100_000_000_000_100_082, 9_100_000_000_000_930_076, 9_100_000_000_000_931_156]


@pytest.mark.parametrize("seed", [*range(BACKUPS_FROM, BACKUPS_FROM + 60), *ONCE_FAILED])
def test_swapping_stores_loses_no_confirmed_file_and_gives_no_id_twice(seed):
    simulate(seed)


# The promise that must be found broken, the function, and the text in it that is replaced.
BUGS = {
    "an id has no tag": ("no id twice", names.job_id, 'tagged(f"r{number}", tag)', 'f"r{number}"'),
    "a leader erases what other terms have named": (
        PROMISE,
        unneeded.find_unneeded,
        "tag != own_tag",
        "False",
    ),
    "a leader erases the runs that it does not know": (
        PROMISE,
        unneeded.find_unneeded,
        "job in ledger.gone or is_own_abandoned_upload",
        "True",
    ),
    "a full disk loses checkpoints that are further on": (
        PROMISE,
        leftovers.is_made_up_for,
        "folder.layer < saved.newest_layer",
        "True",
    ),
    "readings go as checkpoints do": (
        PROMISE,
        leftovers.is_made_up_for,
        "return False",
        'return run.phase == "done"',
    ),
    "no run adopts anything": (ADOPTION, Tidier.files_to_adopt, "return files", "return set()"),
    "leftovers go as soon as their job is over": (PROMISE, Tidier._expired_jobs, "LEFTOVERS_STAY_S", "0"),
    "every disk counts as short of room": (PROMISE, Tidier.sweep, "name in short_of_room", "True"),
}


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(bug, monkeypatch):
    promise, *change = BUGS[bug]
    plant(monkeypatch, *change)
    with pytest.raises(Breach, match=promise):
        for seed in range(BACKUPS_FROM, BACKUPS_FROM + 400):
            simulate(seed)


def test_a_planted_tombstone_for_an_abandoned_upload_is_caught_in_a_scripted_story(monkeypatch):
    """Seeds seldom keep a job's circuit out of reach for as long as an upload is waited for."""
    tombstone = 'erase(job.entry) | {f"ledger/gone/{name}": b"deleted"}'
    plant(monkeypatch, Term._decide_about_job, "erase(job.entry)", tombstone)
    with pytest.raises(AssertionError, match="lost"):
        stories.test_the_files_of_a_job_that_a_backup_has_taken_for_an_abandoned_upload_are_kept()
