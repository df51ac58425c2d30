"""What a restore changes in the keys of a backup, and the record that it leaves among them."""

import time
from collections.abc import Mapping

import msgspec

from bondchain.protocol import migration, restoration
from bondchain.protocol.ledger import Changes, Ledger, note_key
from bondchain.runtime.store.backup import Backup
from bondchain.runtime.store.store import CENSUS_KEY
from bondchain.runtime.store.tokens import revoking_all
from bondchain.schemas.status import Restoration

# A full id is never given twice anyway. This keeps the short ids of forgotten jobs from being given again.
SKIPPED_NUMBERS = 100_000


def restoring_changes(backup: Backup, last_job: int, store_id: str, keep_tokens: bool) -> tuple[Changes, int]:
    """Also returns the number of the first job after the restore.

    `last_job` is the highest number that is known to have been given out. `store_id` may be empty.
    """
    converted = migration.changes_for(backup.ledger_keys, backup.read, store_id.__eq__)
    keys = {key: value for key, value in {**backup.ledger_keys, **converted}.items() if value is not None}
    last_job = max(last_job_in(keys), last_job) + SKIPPED_NUMBERS
    record = Restoration(time.time(), backup.head.made_at, first_job=last_job + 1)
    changes = {
        note_key(restoration.NOTE): msgspec.json.encode(record),
        CENSUS_KEY: None,  # The first leader counts the keys again.
        Ledger.CLUSTER_KEY: msgspec.msgpack.encode(_cluster_in(keys) | {"last_run": last_job}),
        **({} if keep_tokens else revoking_all(keys)),
    }
    return converted | changes, record.first_job


def last_job_to_note(ledger: Ledger, last_run: int) -> int:
    """Skipped numbers count only once a job follows them, or they would pass for another store's jobs."""
    return max(0, last_run - SKIPPED_NUMBERS) if _awaits_first_job(ledger, last_run) else last_run


def last_job_to_skip(ledger: Ledger, noted_job: int) -> int:
    """The restore may have missed this note of a coordinator's, whose folder only its unit may name.

    A plain copy that is put back knows of no restore. It shows by lacking the job that was noted.
    """
    last_run = ledger.cluster.last_run
    is_put_back = _awaits_first_job(ledger, last_run) or 0 < last_run < noted_job
    return noted_job + SKIPPED_NUMBERS if is_put_back else 0


def _awaits_first_job(ledger: Ledger, last_run: int) -> bool:
    restored = restoration.last_restoration(ledger)
    return restored is not None and last_run < restored.first_job


def last_job_in(keys: Mapping[str, bytes]) -> int:
    last_job = _cluster_in(keys).get("last_run")
    return last_job if isinstance(last_job, int) else 0


def _cluster_in(keys: Mapping[str, bytes]) -> dict[str, object]:
    raw = keys.get(Ledger.CLUSTER_KEY)
    return msgspec.msgpack.decode(raw, type=dict[str, object]) if raw else {}
