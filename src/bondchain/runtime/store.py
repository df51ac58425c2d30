"""The store: a small map that only the leader may change. Only coordinators talk to it."""

import zlib
from collections.abc import Collection, Mapping, Set
from typing import Protocol

from bondchain.runtime.config import Config


class StoreError(Exception):
    """The store did not answer, or the caller no longer leads. A commit may or may not have happened."""


class DamagedValue(StoreError):
    """A key or its value is not what was committed."""


class Store(Protocol):
    """Calls block for a bounded time, and may come from several threads."""

    def lead(self, name: str) -> int | None:
        """Take the lease if it is free, or renew ours. Call it several times a second.

        Returns our term, which is above every earlier term and revision, or None if another leads.
        """

    def resign(self) -> None:
        """Give up our term, so that `lead` never returns it again. Never raises."""

    def leader(self) -> str | None:
        """The name that the leader gave, if there is one."""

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

    def commit(self, term: int, changes: Mapping[str, bytes | None]) -> int:
        """Set keys, and delete those given None, all or nothing, if `term` still leads.

        Returns the new revision once the change is durable.
        """

    def close(self) -> None: ...


def open_store(config: Config, coordinator_name: str | None = None) -> Store:
    """The cluster's store, as seen from one coordinator, or with no name from a command that only reads."""
    # Imported here because both build on this module, and one host should not pay for loading httpx.
    if config.store == "sqlite":
        from bondchain.runtime.sqlite_store import SqliteStore

        return SqliteStore(config.coordinators[0].data_dir / "store.sqlite", config.lease_s)

    from bondchain.runtime.etcd_store import EtcdStore

    return EtcdStore(config, sorted(config.coordinators, key=lambda each: each.name != coordinator_name))


def seal(key: str, value: bytes) -> bytes:
    """Add a checksum: neither SQLite nor etcd would notice a flipped bit in its database file."""
    return zlib.crc32(value, zlib.crc32(key.encode())).to_bytes(4) + value


def unseal(key: bytes, sealed: bytes) -> tuple[str, bytes]:
    value = sealed[4:]
    if zlib.crc32(value, zlib.crc32(key)).to_bytes(4) != sealed[:4]:
        raise DamagedValue(f"the store's copy of {key.decode(errors='replace')!r} is damaged")
    return key.decode(), value
