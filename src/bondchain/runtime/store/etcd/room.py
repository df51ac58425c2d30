"""How full etcd is. At its quota it takes no write, not even a lease, and so nobody could delete anything.

So the store stops short of it, in steps. Each is a share of the quota.
"""

import re
from contextlib import suppress
from typing import NamedTuple

from bondchain.protocol.effects import StoreRoom
from bondchain.runtime.store.etcd.client import EtcdClient
from bondchain.runtime.store.store import StoreError, StoreFull

_CROWDED_FROM = 0.6
_REFUSE_SUBMISSIONS_FROM = 0.65
_STOP_RUNS_FROM = 0.7
_ONLY_DELETE_FROM = 0.75  # This one goes by the size of the file, with its unused pages, as the quota does.
_MEASURE_AFTER_BYTES = 2**18  # Of commits, until the first measurement has shown how much room there is.
_GROWTH_FACTOR = 4  # A commit also makes etcd copy the pages that it touches.
_COMPACT_EVERY = 1 / 32  # At the latest, once commits have added up to this share.
_SHORTAGE = "the store is full. Fetch the results that you need, and `bondchain delete` some runs"
_METRICS = "mvcc_db_total_size_in_use_in_bytes", "mvcc_db_total_size_in_bytes", "server_quota_backend_bytes"


class Usage(NamedTuple):
    used_bytes: float
    file_bytes: float
    quota_bytes: float

    @property
    def needs_defragmenting(self) -> bool:
        """Unused pages alone must never keep the store from taking commits."""
        unused_share = (self.file_bytes - self.used_bytes) / self.quota_bytes
        is_nearly_full = self.file_bytes > _STOP_RUNS_FROM * self.quota_bytes
        return is_nearly_full and unused_share > (_ONLY_DELETE_FROM - _STOP_RUNS_FROM) / 2


def measure(client: EtcdClient) -> Usage:
    usage: Usage = client.call("/metrics", {}, needs_quorum=False, parse=_parse)
    return usage


def _parse(page: bytes) -> Usage:
    found = [re.search(rf"\netcd_{name} (\S+)".encode(), page) for name in _METRICS]
    values = [float(each[1]) for each in found if each]
    if len(values) < len(_METRICS) or not all(values):
        raise StoreError("etcd does not tell its size yet")
    return Usage(*values)


class Gauge:
    """Judges commits without measuring before each."""

    def __init__(self, client: EtcdClient) -> None:
        self._client = client
        self._sure_bytes: float = _MEASURE_AFTER_BYTES  # So much can be committed before we must look again.
        self._is_full = False
        self._quota_bytes: float | None = None  # Known from the first measurement on.
        self._marked_revision = 0
        self._bytes_since_mark = 0

    def room(self) -> StoreRoom:
        usage = self._measure()
        share = usage.used_bytes / usage.quota_bytes
        if self._is_full or share >= _REFUSE_SUBMISSIONS_FROM:
            return StoreRoom(_SHORTAGE, stops_runs=self._is_full or share >= _STOP_RUNS_FROM, is_crowded=True)
        return StoreRoom(is_crowded=share >= _CROWDED_FROM)

    def admit(self, size_bytes: int, deletes: bool) -> None:
        """Raises StoreFull. A commit that deletes something may use the last of the room."""
        if size_bytes > self._sure_bytes:
            with suppress(StoreError):  # Then the commit will hardly get through either.
                self._measure()
        if self._is_full and not deletes:
            raise StoreFull(_SHORTAGE)
        self._sure_bytes -= size_bytes

    def follow(self, size_bytes: int, revision: int) -> None:
        """Call it after each commit, to keep compactions small.

        A compaction copies every page that was written since the last one, so the file can grow by that much
        at a stroke. The guards compact by the clock, which alone would set no bound to it.
        """
        self._bytes_since_mark += size_bytes
        if self._quota_bytes is None or self._bytes_since_mark < _COMPACT_EVERY * self._quota_bytes:
            return
        if self._marked_revision:
            with suppress(StoreError):  # As a rule, a guard has long done it.
                self._client.call("kv/compaction", {"revision": self._marked_revision}, needs_quorum=False)
        self._marked_revision, self._bytes_since_mark = revision, 0

    def _measure(self) -> Usage:
        usage = measure(self._client)
        self._quota_bytes = usage.quota_bytes
        if self._is_full or self._marked_revision:
            # One member may lag, or have shrunk its file, and any that is over the quota stops them all.
            # But until we have written much, that is not worth a wait for one that hangs.
            for page in self._client.get_from_each("/metrics"):
                with suppress(StoreError):
                    usage = max(usage, _parse(page), key=lambda each: each.file_bytes)
        left_bytes = _ONLY_DELETE_FROM * usage.quota_bytes - usage.file_bytes
        self._sure_bytes, self._is_full = left_bytes / _GROWTH_FACTOR, left_bytes <= 0
        return usage
