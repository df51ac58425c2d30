"""Stale reads from the database of a member that may not start, as the store has no quorum.

Its disk may be old, or another store's. So it is read only if it has each commit that the nodes last heard
of. It is then as good as that of a member which has run all along, and was cut off together with those nodes.
"""

import struct
import threading
from bisect import bisect_left
from collections.abc import Collection, Iterator
from contextlib import contextmanager, suppress
from itertools import islice, takewhile
from pathlib import Path

import msgspec

from bondchain.protocol.ledger import Ledger
from bondchain.protocol.messages import ProgressNote
from bondchain.runtime.store.etcd.database import DatabasePlace, read_record, records
from bondchain.runtime.store.etcd.log import key_and_value
from bondchain.runtime.store.etcd.origin import last_logged_progress
from bondchain.runtime.store.etcd.store import STATUS_PREFIXES, stored_key, unpack_stored
from bondchain.runtime.store.store import CENSUS_KEY, StoreError, check_census


class RestingCopy:
    """For as long as etcd stays stopped. Any thread may call it."""

    def __init__(self, etcd_dir: Path) -> None:
        self._etcd_dir, self._lock = etcd_dir, threading.Lock()
        self._places: dict[bytes, DatabasePlace] = {}
        self._keys: list[bytes] = []  # Those of `_places`, in order.
        self._commit_counts: dict[str, int] | None = None  # Empty if the disk is blank or damaged.

    def has_all(self, heard: Collection[ProgressNote]) -> bool:
        """Read nothing unless this is so."""
        if not heard:
            return False
        with self._lock:
            if self._commit_counts is None:
                self._commit_counts = {}
                with suppress(StoreError), self._reading():
                    self._commit_counts = self._open()
            return all(0 < note.count <= self._commit_counts.get(note.term, 0) for note in heard)

    def read(self, prefix: str, limit: int = 0) -> dict[str, bytes]:
        start = stored_key(prefix)
        later = islice(self._keys, bisect_left(self._keys, start), None)
        keys = islice(takewhile(lambda key: key.startswith(start), later), limit or None)
        return dict(map(self._entry, keys))

    def read_keys(self, keys: Collection[str]) -> dict[str, bytes]:
        return dict(self._entry(key) for key in map(stored_key, keys) if key in self._places)

    def _entry(self, key: bytes) -> tuple[str, bytes]:
        with self._reading():
            found_key, value = key_and_value(read_record(self._etcd_dir, self._places[key]))
            if found_key != key:
                raise ValueError("it has changed")
            return unpack_stored(key, value)

    def _open(self) -> dict[str, int]:
        """Find and check each key's newest value. Returns how far each term has got on this disk."""
        prefixes = tuple(map(stored_key, STATUS_PREFIXES))
        for place, record, is_deletion in records(self._etcd_dir):
            key, value = key_and_value(record)
            if is_deletion:
                self._places.pop(key, None)
            elif key.startswith(prefixes):
                unpack_stored(key, value)
                self._places[key] = place
        self._keys = sorted(self._places)
        key_count = sum(key.startswith(stored_key(Ledger.PREFIX)) for key in self._keys)
        check_census(self.read_keys([CENSUS_KEY]).get(CENSUS_KEY), key_count)
        ledger = Ledger()
        ledger.apply(self.read_keys([Ledger.PROGRESS_KEY, Ledger.RECENT_TERMS_KEY]))
        term, count = last_logged_progress(self._etcd_dir)  # The database lags the log by a moment.
        return ledger.commit_counts | {term: max(count, ledger.commit_counts.get(term, 0))}

    @contextmanager
    def _reading(self) -> Iterator[None]:
        try:
            yield
        except (OSError, ValueError, OverflowError, struct.error, msgspec.DecodeError) as error:
            raise StoreError(f"the database in {self._etcd_dir} cannot be read: {error}") from error
