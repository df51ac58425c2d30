"""The store: a small map that only the leader may change. Only coordinators talk to it."""

import zlib
from collections.abc import Callable, Collection, Iterable, Mapping, Set
from contextlib import AbstractContextManager
from typing import NamedTuple, Protocol

import msgspec

from bondchain.protocol.effects import StoreRoom
from bondchain.protocol.ledger import (
    Ledger,
    history_key,
    history_prefix,
    job_key,
    run_key,
    saved_key,
    timeline_key,
)
from bondchain.protocol.migration import upgraded
from bondchain.protocol.run.timeline import decode_frames
from bondchain.results.result import Frame

Read = Callable[[str], dict[str, bytes]]  # Gives all keys with a prefix, in order, and their values.
LEFT_OUT = "left_out"  # Of a gap in a history.

# The *census* is the number of the ledger's keys, itself included. No checksum shows that a key is missing,
# as one is that damage has moved out of a range. Its own key sorts first, so a range that ends early has it.
CENSUS_KEY = f"{Ledger.PREFIX}census"


class StoreError(Exception):
    """The store did not answer, or the caller no longer leads. A commit may or may not have happened."""


class DamagedValue(StoreError):
    """A key or its value is not what was committed."""


class CommitTooLarge(StoreError):
    """No member of the store would take it, however often it was sent. So it has not happened."""


class StoreFull(StoreError):
    """There is no room for this commit, and it has not happened."""


class StoreSnapshot(NamedTuple):
    """All the keys of a store, as they were at one revision."""

    revision: int
    entries: Iterable[tuple[str, bytes]]


class Store(Protocol):
    """Calls block for a bounded time, and may come from several threads."""

    def lead(self, name: str) -> int | None:
        """Take the lease if it is free, or renew ours. Call it several times a second.

        Returns our term, which is above every earlier term and revision, or None if another leads.
        """

    def resign(self) -> None:
        """Give up our term, so that `lead` never returns it again. Never raises."""

    def exchange(self, name: str, note: bytes) -> dict[str, bytes]:
        """Post a coordinator's note, whether it leads or not. Returns the last of each other coordinator."""

    def read(self, prefix: str, *, stale: bool = False, limit: int = 0) -> dict[str, bytes]:
        """The keys with this prefix at one revision, sorted: all, or the first `limit`.

        A stale read needs no quorum.
        """

    def read_keys(self, keys: Collection[str]) -> dict[str, bytes]:
        """Those of these keys that exist, in one stale read."""

    def read_changes(self, prefix: str, since: int, keys: Set[str]) -> tuple[int, dict[str, bytes | None]]:
        """For a caller that has `keys` as they were at revision `since`: a later revision, and the changes.

        Deleted keys have None. Unchanged keys may be among them, and with `since` 0 all are.
        """

    def snapshot(self) -> AbstractContextManager[StoreSnapshot]:
        """Its entries are read as they are needed, inside the block. Commits go on meanwhile."""

    def commit(self, term: int, changes: Mapping[str, bytes | None]) -> int:
        """Set keys, and delete those given None, all or nothing, if `term` still leads.

        Returns the new revision once the change is durable.
        """

    def room(self) -> StoreRoom:
        """How much is left. Call it every second or so, as it also renews what the store keeps in reserve."""

    def close(self) -> None: ...


def seal(key: str, value: bytes) -> bytes:
    """Add a checksum: neither SQLite nor etcd would notice a flipped bit in its database file."""
    return zlib.crc32(value, zlib.crc32(key.encode())).to_bytes(4) + value


def unseal(key: bytes, sealed: bytes) -> tuple[str, bytes]:
    value = sealed[4:]
    if zlib.crc32(value, zlib.crc32(key)).to_bytes(4) != sealed[:4]:
        raise DamagedValue(f"the store's copy of {key.decode(errors='replace')!r} is damaged")
    return key.decode(), value


def check_census(census: bytes | None, key_count: int) -> None:
    """Raises DamagedValue. A store that an earlier release has led has no census yet."""
    if census is not None and int(census) != key_count:
        raise DamagedValue(
            f"the store is damaged: its ledger has {key_count} keys, and should have {int(census)}"
        )


def without_stale_census(changes: Mapping[str, bytes | None]) -> Mapping[str, bytes | None]:
    """Whoever changes the ledger without counting its keys takes the census away."""
    changes_ledger = any(key.startswith(Ledger.PREFIX) for key in changes)
    return {CENSUS_KEY: None, **changes} if changes_ledger else changes


# Reading about runs straight from the store, for those who have no leader to ask.


def read_ledger(read: Read, job: str | None = None) -> Ledger:
    """All of it, or at least what it says of one job. A job that comes or goes meanwhile is left out.

    Raises BadInput for the store of a later release.
    """
    if job is None:
        return ledger_from(read(Ledger.PREFIX), read)
    keys = read(Ledger.VERSION_KEY) | read(job_key(job))
    found = ledger_from(keys, read)
    runs = list(found.jobs[job].runs.values()) if job in found.jobs else [job]
    for run in runs:
        keys |= read(run_key(run)) | read(saved_key(run))
    found = ledger_from(keys, read)
    return found if all(run in found.runs and run in found.saved for run in runs) else Ledger()


def ledger_from(keys: Mapping[str, bytes], read: Read) -> Ledger:
    """From keys that a store of any release has given. `Ledger.VERSION_KEY` must have been asked for too."""
    (found := Ledger()).apply(upgraded(keys, sparing_damage(read)))
    return found


def sparing_damage(read: Read) -> Read:
    """For the histories that the migration reads. One damaged event must not keep everybody from leading."""

    def read_if_sound(prefix: str) -> dict[str, bytes]:
        try:
            return read(prefix)
        except DamagedValue:
            return {}

    return read_if_sound


def read_history(read: Read, run: str) -> bytes:
    """JSON lines, oldest first. A line `left_out` stands for the events that were dropped between others."""
    lines, last = list[bytes](), 0
    for key, line in read(history_prefix(run)).items():
        if (serial := int(key.rpartition("/")[2])) > last + 1 > 1:
            gap = {"time": msgspec.json.decode(line)["time"], "event": LEFT_OUT, "count": serial - last - 1}
            lines.append(msgspec.json.encode(gap))
        lines.append(line)
        last = serial
    return b"".join(line + b"\n" for line in lines)


def read_history_page(read: Read, run: str, first: int, digits: int) -> dict[int, bytes]:
    """By serial: event `first`, and those after it whose serials differ only in their last `digits`."""
    page = read(history_key(run, first)[:-digits])
    return {serial: line for key, line in page.items() if (serial := int(key.rpartition("/")[2])) >= first}


def read_frames(read: Read, run: str) -> list[Frame]:
    return decode_frames(read(timeline_key(run)).get(timeline_key(run)))
