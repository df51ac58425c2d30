"""How two copies of a store are related: whether they are one cluster's, and which of them knows more."""

from bondchain.protocol import migration
from bondchain.runtime.store.backup import Backup
from bondchain.runtime.store.store import ledger_from


def is_of_another_store(earlier: Backup, backup: Backup) -> bool:
    ids = set(migration.possible_ids(earlier.ledger_keys))
    return bool(ids) and ids.isdisjoint(migration.possible_ids(backup.ledger_keys))


def may_know_more(earlier: Backup, backup: Backup) -> bool:
    """Unless the store's count of commits shows that it has come by way of the earlier backup."""
    try:
        before, now = (ledger_from(each.ledger_keys, lambda prefix: {}) for each in (earlier, backup))
    except migration.NewerStore:
        return earlier.head.revision > backup.head.revision
    term, count = before.progress
    if term:
        return now.commit_counts.get(term, 0) < count
    return bool(before.cluster.last_run) and before != now
