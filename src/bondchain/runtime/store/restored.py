"""What a restore changes in the keys of a backup, and the record that it leaves among them.

The backup may be of an earlier release. Its keys stay in that form, and the first leader migrates them as it
would those of any store. So that release can open the restored store too, which is how to undo an upgrade.
"""

import time
from collections.abc import Collection, Mapping
from typing import NamedTuple

import msgspec

from bondchain.protocol import migration, restoration
from bondchain.protocol.ledger import Changes, Ledger, note_key
from bondchain.runtime.store.backup import Backup
from bondchain.runtime.store.store import CENSUS_KEY
from bondchain.runtime.store.tokens import revoking_all
from bondchain.schemas.status import Restoration

# A full id is never given twice anyway. This keeps the short ids of forgotten jobs from being given again.
SKIPPED_NUMBERS = 100_000
MOST_PLACEHOLDERS = 10_000  # A release before 0.2 holds each in memory, and lists it to the operator.


class Findings(NamedTuple):
    """What the host can tell of the cluster whose store is replaced."""

    last_job: int  # The highest number that is known to have been given out.
    given_numbers: Collection[int]  # Those that jobs may have had. Earlier restores have left gaps.
    store_id: str  # Empty if it is not known.


def restoring_changes(backup: Backup, found: Findings, keep_tokens: bool) -> tuple[Changes, int]:
    """Also returns the number of the first job after the restore."""
    keys, now_s = backup.ledger_keys, time.time()
    last_job = max(own := last_job_in(keys), found.last_job) + SKIPPED_NUMBERS
    record = Restoration(now_s, backup.head.made_at, first_job=last_job + 1)
    changes = {
        note_key(restoration.NOTE): msgspec.json.encode(record),
        CENSUS_KEY: None,  # The first leader counts the keys again.
        **({} if keep_tokens else revoking_all(keys)),
    }
    if Ledger.STORE_KEY not in keys:  # Its release needs a run for each number. The migration skips the rest.
        last_job = max([own, *(each for each in found.given_numbers if each <= own + MOST_PLACEHOLDERS)])
        changes |= migration.placeholders(range(own + 1, last_job + 1), now_s)
        changes |= migration.choosing_id(found.store_id) if found.store_id else {}
    changes[Ledger.CLUSTER_KEY] = msgspec.msgpack.encode(_cluster_in(keys) | {"last_run": last_job})
    return changes, record.first_job


def last_job_to_note(ledger: Ledger, last_run: int) -> int:
    """Skipped numbers count only once a job follows them, or they would pass for another store's jobs."""
    return max(0, last_run - SKIPPED_NUMBERS) if _awaits_first_job(ledger, last_run) else last_run


def last_job_to_skip(ledger: Ledger, noted_job: int) -> int:
    """The restore may have missed this note of a coordinator's, whose folder only its unit may name."""
    return noted_job + SKIPPED_NUMBERS if _awaits_first_job(ledger, ledger.cluster.last_run) else 0


def _awaits_first_job(ledger: Ledger, last_run: int) -> bool:
    restored = restoration.last_restoration(ledger)
    return restored is not None and last_run < restored.first_job


def last_job_in(keys: Mapping[str, bytes]) -> int:
    last_job = _cluster_in(keys).get("last_run")
    return last_job if isinstance(last_job, int) else 0


def _cluster_in(keys: Mapping[str, bytes]) -> dict[str, object]:
    raw = keys.get(Ledger.CLUSTER_KEY)
    return msgspec.msgpack.decode(raw, type=dict[str, object]) if raw else {}
