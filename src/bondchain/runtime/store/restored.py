"""What a restore changes in the keys of a backup, and the record that it leaves among them.

The backup may be of an earlier release. Its keys stay in that form, and the first leader migrates them as it
would those of any store. So that release can open the restored store too, which is how to undo an upgrade.
"""

import time
from collections.abc import Mapping

import msgspec

from bondchain.protocol import restoration
from bondchain.protocol.ledger import Changes, Ledger, note_key
from bondchain.runtime.store.backup import Backup
from bondchain.runtime.store.store import CENSUS_KEY
from bondchain.runtime.store.tokens import revoking_all
from bondchain.schemas.status import Restoration

# A full id is never given twice anyway. This keeps the short ids of forgotten jobs from being given again.
SKIPPED_NUMBERS = 100_000


def restoring_changes(backup: Backup, last_known_job: int, keep_tokens: bool) -> tuple[Changes, int]:
    """Also returns the number of the first job after the restore.

    `last_known_job` is the highest number that the store to be replaced is known to have given out.
    """
    keys = backup.ledger_keys
    cluster = _cluster_in(keys)
    last_job = max(last_job_in(keys), last_known_job) + SKIPPED_NUMBERS
    record = Restoration(time.time(), backup.head.made_at, first_job=last_job + 1)
    # A release whose store has no id erases each run up to `last_run` that it lacks. So the migration skips.
    cluster["last_run"] = last_job if Ledger.STORE_KEY in keys else last_job_in(keys)
    changes = {
        Ledger.CLUSTER_KEY: msgspec.msgpack.encode(cluster),
        note_key(restoration.NOTE): msgspec.json.encode(record),
        CENSUS_KEY: None,  # The first leader counts the keys again.
        **({} if keep_tokens else revoking_all(keys)),
    }
    return changes, record.first_job


def last_job_in(keys: Mapping[str, bytes]) -> int:
    last_job = _cluster_in(keys).get("last_run")
    return last_job if isinstance(last_job, int) else 0


def _cluster_in(keys: Mapping[str, bytes]) -> dict[str, object]:
    raw = keys.get(Ledger.CLUSTER_KEY)
    return msgspec.msgpack.decode(raw, type=dict[str, object]) if raw else {}
