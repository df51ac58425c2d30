"""How two copies of a store are related: whether they are one cluster's, and which of them knows more."""

from collections.abc import Callable

from bondchain.protocol import migration
from bondchain.protocol.cluster.tombstones import PLAIN_TOMBSTONE, knows_result_of
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.names import job_number, job_of
from bondchain.protocol.restoration import last_restoration
from bondchain.runtime.store.backup import Backup

Keys = dict[str, bytes]  # Those of a ledger.


def is_of_another_store(earlier: Keys, now: Keys) -> bool:
    """A store that has no id is known by its jobs."""
    if earlier_id := earlier.get(Ledger.STORE_KEY):
        return earlier_id != now.get(Ledger.STORE_KEY)
    ids = set(migration.possible_ids(earlier))
    if not ids or ids.intersection(migration.possible_ids(now)):
        return False
    return _submissions_in(earlier).items().isdisjoint(_submissions_in(now).items())


def are_strangers(one: Keys, other: Keys) -> bool:
    """They have no job in common, and have given one number to two jobs."""
    ours, theirs = _submissions_in(one), _submissions_in(other)
    return ours.items().isdisjoint(theirs.items()) and not ours.keys().isdisjoint(theirs)


def knows_more(earlier: Backup, backup: Backup, may_have_readings: Callable[[str], bool]) -> bool:
    """Is there a sign that the store has not come by way of the earlier backup?"""
    try:
        before, now = _ledger_in(earlier.ledger_keys), _ledger_in(backup.ledger_keys)
    except migration.NewerStore:
        return earlier.head.revision > backup.head.revision
    term, count = before.progress  # Only a release before 0.2 does not count its commits.
    if term and now.commit_counts.get(term, 0) < count:
        return True
    if not term and (_has_deleted_without_its_result(before, now) or _has_gone_back(before, now)):
        return True
    forgotten = [] if term else [job for job in before.job_ids() if not (job in now.runs or job in now.gone)]
    newest = max(before.job_ids(), key=job_number, default="")  # Whoever has had it has had the others.
    if newest in forgotten and any(map(may_have_readings, forgotten)):
        return True  # Those releases leave no tombstone, but do erase the files.
    if (restored := last_restoration(now)) != last_restoration(before):
        if restored is None or restored.backup_made_at < earlier.head.made_at:
            return True
        if restored.backup_made_at > earlier.head.made_at and newest in forgotten:
            return True  # A later backup may be of an older store.
    elif earlier.head.revision > backup.head.revision or before.cluster.last_run > now.cluster.last_run:
        return True
    ids = {job_number(name): job_of(name) for name in now.runs}
    return any(
        ids.get(job_number(name), job_of(name)) != job_of(name)
        or now.runs.get(name, run).attempt < run.attempt
        for name, run in before.runs.items()
    )


def _has_deleted_without_its_result(before: Ledger, now: Ledger) -> bool:
    """Of any run that the earlier backup has finished."""
    finished = (name for name, run in before.runs.items() if run.phase == "done")
    return not all(knows_result_of(now.gone.get(job_of(name), PLAIN_TOMBSTONE), name) for name in finished)


def _has_gone_back(before: Ledger, now: Ledger) -> bool:
    """Does an id now mean another job, or one that no longer has its result?"""
    pairs = ((run, now.runs[name]) for name, run in before.runs.items() if name in now.runs)
    return any(
        old.submitted_at != new.submitted_at
        or (old.phase == "done" != new.phase and not now.saved[new.id].is_read)
        for old, new in pairs
    )


def _submissions_in(keys: Keys) -> dict[int, float]:
    """When each job came, by its number."""
    ledger = _ledger_in(keys)
    return {job_number(job): ledger.runs[job].submitted_at for job in ledger.job_ids()}


def _ledger_in(keys: dict[str, bytes]) -> Ledger:
    (ledger := Ledger()).apply(migration.upgraded(keys, lambda prefix: {}))
    return ledger
