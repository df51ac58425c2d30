"""Which store a member's disk holds, so that no disk is given up for a store that lacks what it has.

A member that restarts takes a fresh copy from the others (start_rules.py). But they may serve another store:
a blank one that was founded while the disks were not mounted, or a backup that was put back. etcd cannot
tell, as its ids follow from the addresses. So each guard notes the *origin* of its store on its own disk.
"""

import zlib
from collections.abc import Mapping
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from bondchain.protocol.ledger import Ledger
from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.etcd.store import EtcdStore, logged_values
from bondchain.system.files import sync

NOTE_BYTES = 4096  # One block, which is written in place, and so also on a full disk.
NOTED_TERMS = 64  # So many fit in it.
_LAST_COMMITS = 8  # A log need not end with its newest, as an old one may arrive late.
_KEYS = Ledger.PROGRESS_KEY, Ledger.RECENT_TERMS_KEY, Ledger.CLUSTER_KEY


class StoreOrigin(msgspec.Struct, frozen=True):
    founding: str  # Random, and the same for all members of one store.
    last_job: int = 0
    # As in protocol/leader/commit_count.py: the count that each term got to, oldest first.
    counts: dict[str, int] = {}
    revision: int = 0  # etcd's, at which all this was so. Only a note has it.
    indexes: tuple[int, int] = (0, 0)  # Likewise, those of the log between which that moment lies.

    def is_further_than(self, other: "StoreOrigin") -> bool:
        """In the log. The revisions of two stores need not tell, as some entries make none."""
        return self.indexes[0] >= other.indexes[1] > 0

    def descends_from(self, other: "StoreOrigin") -> bool:
        """Is it the same store, at the same moment or a later one?"""
        term, count = next(reversed(other.counts.items()), ("", 0))
        is_before_our_notes = count <= min(self.counts.values(), default=0) and term not in self.counts
        has_its_commits = count <= self.counts.get(term, 0) or (is_before_our_notes and self._is_abridged)
        return self.founding == other.founding and self.last_job >= other.last_job and has_its_commits

    @property
    def _is_abridged(self) -> bool:
        return "" not in self.counts  # That is the name of the time before the first term.


def origin_of(store: EtcdStore) -> StoreOrigin:
    """As a quorum has it, with all terms. Each key is read after those that it must not be older than."""
    keys: dict[str, bytes] = {}
    for prefix in (*_KEYS, Ledger.OLD_TERMS_PREFIX):
        keys |= store.read(prefix)
    return _origin(store.founding(), keys)


def last_logged_progress(etcd_dir: Path) -> tuple[str, int]:
    """The term and count of the last commit in a log. It does not lag, but may have been refused."""
    values = logged_values(etcd_dir, Ledger.PROGRESS_KEY, _LAST_COMMITS)
    found = (msgspec.msgpack.decode(each, type=tuple[str, int]) for each in values)
    return max(found, key=lambda progress: progress[1], default=("", 0))


def _origin(founding: str, keys: Mapping[str, bytes], most_terms: int = 0, revision: int = 0) -> StoreOrigin:
    ledger = Ledger()
    ledger.apply(keys)
    oldest_first = sorted(ledger.commit_counts.items(), key=lambda item: item[1])
    return StoreOrigin(founding, ledger.cluster.last_run, dict(oldest_first[-most_terms:]), revision)


class OriginNote:
    """It lies in etcd's own folder, and so goes wherever that is moved or copied. It may lag a moment."""

    def __init__(self, etcd_dir: Path) -> None:
        self._path = etcd_dir / "origin.json"
        self._written: StoreOrigin | None = None  # Since etcd was last started.

    def read(self) -> StoreOrigin | None:
        """None if it is damaged, or if the disk has not served yet, or only under an earlier release."""
        with suppress(OSError, ValueError, msgspec.DecodeError):
            checksum, text = msgspec.json.decode(self._path.read_bytes(), type=tuple[int, msgspec.Raw])
            if checksum == zlib.crc32(text):
                return msgspec.json.decode(text, type=StoreOrigin)
        return None

    def begin(self) -> None:
        """Call it whenever etcd is started."""
        self._written = None

    def make_durable(self) -> None:
        """Raises OSError if it could not be written."""
        sync(self._path)
        sync(self._path.parent)

    def update(self, own_member: EtcdStore, client: EtcdClient) -> None:
        """A disk that is mounted under a running member keeps its own note."""
        before = self._written
        founding = before.founding if before else own_member.founding()
        status = partial(client.call, "maintenance/status", {}, needs_quorum=False, timeout_s=1)
        applied_index = int(status().get("raftAppliedIndex", 0))
        revision, keys = own_member.read_keys_with_revision(_KEYS)
        indexes = applied_index, int(status().get("raftIndex", 0))
        origin = replace(_origin(founding, keys, NOTED_TERMS, revision), indexes=indexes)
        checksum = zlib.crc32(msgspec.json.encode(origin))
        if before is None or (origin != before and self.read() == before):
            with suppress(OSError), self._path.open("r+b" if self._path.exists() else "wb") as file:
                file.write(msgspec.json.encode((checksum, origin)).ljust(NOTE_BYTES))
                file.flush()
                self._written = origin
