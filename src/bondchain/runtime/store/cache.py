"""Each coordinator's own copy of the ledger, kept nearly current so that taking over needs little reading.

Reading and decoding the records of 40,000 runs takes seconds. A follower does that once, and from then on
asks the store every few seconds for what has changed. When it is elected it asks once more, after its term
has shut out all earlier leaders, so it leads with exactly what the store holds.

The copy is always in today's form. The first leader converts the store itself: see protocol/migration.py.
"""

import logging
import os
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from msgspec import msgpack
from xxhash import xxh3_64

from bondchain.errors import BadInput
from bondchain.protocol import migration
from bondchain.protocol.files import store_mark_folder
from bondchain.protocol.ledger import Changes, Ledger, id_in, job_key, run_key, saved_key
from bondchain.protocol.names import job_number
from bondchain.runtime.store.backup import new_backup_file, write_backup
from bondchain.runtime.store.reserve import Reserve
from bondchain.runtime.store.store import (
    CENSUS_KEY,
    DamagedValue,
    Store,
    StoreError,
    check_census,
    sparing_damage,
)
from bondchain.system.memory import free_unused_memory

log = logging.getLogger(__name__)

CATCH_UP_EVERY_S = 5.0
MANY_KEYS = JOBS_AT_ONCE = 10_000
# A store that an operator has restored from an older disk gives out its revisions a second time. That takes
# an outage, so after one the copy is read afresh.
TRUSTED_FOR_S = 20.0


class LedgerCache:
    """Call it from one thread. While the coordinator leads, it applies its own commits to `ledger`."""

    def __init__(self, store: Store, data_dir: Path | None = None) -> None:
        """The marks in the coordinator's `data_dir` tell a store that has no id which one to take."""
        self._store, self._data_dir = store, data_dir
        self.ledger = Ledger()
        self._keys: set[str] = set()
        self._census: bytes | None = None
        self._revision = 0
        self._current_s = 0.0  # When the ledger was last known to be as the store had it.
        self._version: int | None = None  # The store's, if we have seen it and can read it.
        self._migration: Changes = {}  # What `ledger` has, and the store lacks until a leader commits it.

    def catch_up(self) -> None:
        """Raises StoreError, and then changes nothing."""
        is_trusted = time.monotonic() - self._current_s < TRUSTED_FOR_S and not self._migration
        revision, changes = self._store.read_changes(
            Ledger.PREFIX, self._revision if is_trusted else 0, self._keys
        )
        # Only a store of today's version is read in part, and then that key may not be among the changes.
        unchanged = (
            {Ledger.VERSION_KEY: b"%d" % migration.VERSION} if Ledger.VERSION_KEY in self._keys else {}
        )
        keys = unchanged | changes
        try:
            self._note_version(keys)
            self._check_no_key_is_missing(changes)
            self._migration = migration.changes_for(keys, sparing_damage(self._store.read), self._is_marked)
        except StoreError:
            self._revision = 0  # The next reading is a whole one, perhaps of a sound member.
            raise
        del keys
        self.note_applied(revision, changes)
        changes |= self._migration
        are_many = len(changes) > MANY_KEYS
        for portion in _take_by_jobs(changes):
            self.ledger.apply(portion)
            if are_many:
                portion.clear()
                free_unused_memory()
        self._current_s = time.monotonic()  # Or a ledger that takes long to read would be read for ever.

    def _is_marked(self, store_id: str) -> bool:
        return bool(self._data_dir and os.path.exists(self._data_dir / store_mark_folder(store_id)))  # noqa: PTH110

    def commit_migration(self, term: int, own_folder: Path) -> None:
        """For a new leader that has just caught up. Raises StoreError, and the next leader then goes on.

        It first leaves a backup in the coordinator's `own_folder`, unless the store is blank.
        """
        if self._migration and self._keys:
            self._back_up(own_folder)
        for portion in migration.portions(self._migration, self._version or 0):
            counted = self.with_census(portion)
            self.note_applied(self._store.commit(term, counted), counted)
        self._migration = {}

    def _back_up(self, folder: Path) -> None:
        """The name follows from all that the store has, so a leader that tries again finds its backup."""
        digest = xxh3_64()
        with self._store.snapshot() as snapshot:
            for entry in snapshot.entries:
                digest.update(msgpack.encode(entry))
        try:
            if (path := folder / f"before-upgrade-{digest.hexdigest()}.backup").exists():
                path.touch()  # Whoever switches back takes the newest.
            else:
                self._write_backup(path)
        except (BadInput, OSError) as error:
            raise StoreError(f"the store is not upgraded until it has a backup: {error}") from None
        log.info("upgrading the store. Its backup is %s", path)

    def _write_backup(self, path: Path) -> None:
        """On a full disk it may use the reserve, as nothing can be deleted until there is a leader."""

        def write() -> None:
            with new_backup_file(path) as file, self._store.snapshot() as snapshot:
                write_backup(file, snapshot, path.parent)

        try:
            write()
        except (BadInput, StoreError):
            with Reserve(path.parent / "store.sqlite").lent():
                write()

    def check_is_not_newer(self) -> None:
        """Raises StoreError. Ask on any thread, before taking the lease, which changes the store too."""
        if self._version is None:
            self._note_version(self._store.read(Ledger.VERSION_KEY, stale=True))

    def _note_version(self, keys: migration.Keys) -> None:
        try:
            self._version = migration.version_of(keys)
        except migration.NewerStore as error:
            self._version = None
            raise StoreError(str(error)) from None

    def with_census(self, changes: Changes) -> Changes:
        """What to commit for these changes, which must be the next."""
        return changes | {CENSUS_KEY: b"%d" % self._key_count_after(changes | {CENSUS_KEY: b""})}

    def note_unsure(self, changes: Changes) -> None:
        """These were committed, and `ledger` may or may not have them. The next catching up puts it right."""
        self._keys.update(key for key in changes if key.startswith(Ledger.PREFIX))

    def note_applied(self, revision: int, changes: Changes) -> None:
        for key, value in changes.items():
            if value is None:
                self._keys.discard(key)
            elif key.startswith(Ledger.PREFIX):
                self._keys.add(key)
        self._census = changes.get(CENSUS_KEY, self._census)
        self._revision, self._current_s = revision, time.monotonic()

    def _key_count_after(self, changes: Changes) -> int:
        own = ((key, value) for key, value in changes.items() if key.startswith(Ledger.PREFIX))
        return len(self._keys) + sum((value is not None) - (key in self._keys) for key, value in own)

    def _check_no_key_is_missing(self, changes: Changes) -> None:
        """A run's two keys come and go together, which can be checked where there is no census yet."""
        check_census(changes.get(CENSUS_KEY, self._census), self._key_count_after(changes))

        def is_there(key: str) -> bool:
            return changes[key] is not None if key in changes else key in self._keys

        of_runs = (key for key in changes if key.startswith((run_key(""), saved_key(""))))
        for run in (id_in(key) for key in of_runs if key != Ledger.VERSION_KEY):
            if is_there(run_key(run)) != is_there(saved_key(run)):
                raise DamagedValue(f"the store is damaged: a key of run {run} is missing")


def _take_by_jobs(changes: Changes) -> Iterator[Changes]:
    """Empty them: all that is of no job, and then the jobs, oldest first.

    Their values take more room than the ledger does, so the two must not be held together.
    """
    portions, of_jobs = defaultdict[int, list[str]](list), (run_key(""), saved_key(""), job_key(""))
    for key in changes:
        portions[job_number(id_in(key)) // JOBS_AT_ONCE if key.startswith(of_jobs) else -1].append(key)
    for number in sorted(portions):
        yield {key: changes.pop(key) for key in portions.pop(number)}
