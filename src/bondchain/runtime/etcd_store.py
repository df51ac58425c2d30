"""The store of a cluster on several machines: etcd, with one member beside each coordinator.

    leader     a random token and the leader's name. The revision that wrote it is the term.
    pulse      rewritten by the leader to renew its lease. Others take over when it stands still.
    stamp      the term and serial number of the last commit. It only rises, so a commit that etcd gets
               twice, or after a later one, changes nothing.
    note/NAME  each coordinator's standing, which it alone writes.
    data/...   the callers' keys, with values compressed and checksummed.

The lease is ours because etcd's starts afresh after each election (journal/store-lease.md). It compares no
clocks, and only decides when to take over: what fences a deposed leader is the term.
"""

import itertools
import os
import sys
import threading
import time
import zlib
from bisect import bisect_right
from collections import Counter
from collections.abc import Collection, Iterator, Mapping, Sequence, Set
from contextlib import suppress
from typing import Any

import msgspec

from bondchain.runtime.config import Config, Coordinator
from bondchain.runtime.etcd_client import EtcdClient
from bondchain.runtime.store import DamagedValue, StoreError, seal, unseal

_LEADER, _PULSE, _STAMP, _NOTE, _DATA = b"leader", b"pulse", b"stamp", b"note/", b"data/"
_TOKEN_BYTES = 16
_SLOWEST_BYTES_PER_S = 1e6  # A large commit gets time in proportion, so that it is not sent again too soon.
_COMPRESS_FROM_BYTES = 512
_PAGE_KEYS = 16, 4096  # The fewest and the most in a page.
_PAGE_BYTES = 2**23
_STRETCH_KEYS = 1000
_PLAIN, _COMPRESSED = b"p", b"z"


class _Entry(msgspec.Struct):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0


class _Range(msgspec.Struct):
    kvs: list[_Entry] = []
    count: int = 0


class _Lease:
    """Tells when a pulse has stood still for `lease_s`."""

    def __init__(self, lease_s: float) -> None:
        self._lease_s = lease_s
        self._revision = -1
        self._deadline = 0.0
        self._looked_at: float | None = None
        self._on_last_chance = False

    def has_lapsed(self, pulse_revision: int) -> bool:
        now = time.monotonic()
        earlier_look, self._looked_at = self._looked_at or now, now
        if pulse_revision != self._revision:
            self._revision, self._on_last_chance = pulse_revision, False
            # A pulse first seen after one of etcd's elections may well date from before it.
            self._deadline = earlier_look + 0.75 * self._lease_s
        elif now >= self._deadline:
            if self._on_last_chance:
                return True
            # If it was etcd that stood still, the leader could not renew. We know that it can from now on.
            self._on_last_chance, self._deadline = True, now + 0.25 * self._lease_s
        return False


class EtcdStore:
    def __init__(self, config: Config, members: Sequence[Coordinator]) -> None:
        """Talks to these members, starting with the first."""
        self._client = EtcdClient(config, members)
        self._lease_lock = threading.Lock()
        self._lease = _Lease(config.lease_s)
        self._term: int | None = None
        self._commit_lock = threading.Lock()
        self._serials = itertools.count()

    def lead(self, name: str) -> int | None:
        with self._lease_lock:
            if self._term is not None:
                renewed, _, _ = self._transact([_written_at(_LEADER, self._term)], [_put(_PULSE, b"")])
                if renewed:
                    return self._term
                self._term = None
            leader, pulse = self._get(_LEADER, _PULSE)
            if not leader.mod_revision or self._lease.has_lapsed(pulse.mod_revision):
                claim = os.urandom(_TOKEN_BYTES) + name.encode()
                won, revision, leader = self._transact(
                    [_written_at(_LEADER, leader.mod_revision), _written_at(_PULSE, pulse.mod_revision)],
                    [_put(_LEADER, claim), _put(_PULSE, b""), _put(_STAMP, b"0")],
                    or_get=_LEADER,
                )
                if won or leader.value == claim:
                    self._term = revision if won else leader.mod_revision
            return self._term

    def resign(self) -> None:
        with self._lease_lock, suppress(StoreError):
            term, self._term = self._term, None
            if term is not None:
                self._transact([_written_at(_LEADER, term)], [_delete(_LEADER)])

    def leader(self) -> str | None:
        """A leader that died is named until another takes over."""
        (leader,) = self._get(_LEADER)
        return leader.value[_TOKEN_BYTES:].decode(errors="replace") if leader.mod_revision else None

    def exchange(self, name: str, note: bytes) -> dict[str, bytes]:
        own = _NOTE + name.encode()
        all_notes = {"request_range": {"key": _NOTE, "range_end": _NOTE + b"\xff"}}
        answer = self._client.call("kv/txn", {"success": [_put(own, seal(name, note)), all_notes]})
        notes: dict[str, bytes] = {}
        for entry in msgspec.convert(answer["responses"][1]["response_range"], _Range, strict=False).kvs:
            with suppress(DamagedValue):  # Its owner will soon write it again.
                notes.update([unseal(entry.key.removeprefix(_NOTE), entry.value)])
        notes.pop(name, None)
        return notes

    def read(self, prefix: str, *, stale: bool = False, limit: int = 0) -> dict[str, bytes]:
        return self._read_range(_span(prefix, _end_of(prefix)) | {"limit": limit}, stale)

    def read_keys(self, keys: Collection[str]) -> dict[str, bytes]:
        def parse(raw: bytes) -> dict[str, bytes]:
            entries = _entries(msgspec.json.decode(raw))
            return _unpack(_Range([entry for entry in entries if entry.mod_revision]))

        ranges = [{"request_range": {"key": _DATA + key.encode(), "serializable": True}} for key in keys]
        found: dict[str, bytes] = self._client.call(
            "kv/txn", {"success": ranges}, needs_quorum=False, slow_after_s=1.5, timeout_s=15, parse=parse
        )
        return found

    def pages(self, prefix: str, *, stale: bool = False) -> Iterator[dict[str, bytes]]:
        """As `read`, in bounded memory. Each page is of the revision at which it was asked for."""
        start, limit = prefix, _PAGE_KEYS[0]
        while page := self._read_range(_span(start, _end_of(prefix)) | {"limit": limit}, stale):
            yield page
            start = next(reversed(page)) + "\0"
            fitting_count = _PAGE_BYTES * len(page) // (1 + sum(map(len, page.values())))
            limit = max(_PAGE_KEYS[0], min(fitting_count, 4 * limit, _PAGE_KEYS[1]))

    def read_changes(self, prefix: str, since: int, keys: Set[str]) -> tuple[int, dict[str, bytes | None]]:
        if since:
            revision, changes = self._read_changes_since(prefix, since, keys)
            if revision >= since:
                return revision, changes
        revision, _ = self._read_ranges([_span(prefix, prefix + "\0")])
        values = {key: value for page in self.pages(prefix) for key, value in page.items()}
        revision, meanwhile = self._read_changes_since(prefix, revision, values.keys())
        return revision, dict.fromkeys(keys - values.keys()) | values | meanwhile

    def _read_changes_since(
        self, prefix: str, since: int, keys: Set[str]
    ) -> tuple[int, dict[str, bytes | None]]:
        """etcd names the keys that were written, but not those that were deleted.

        So it is also asked to count each stretch of the known keys, and to list those that come out short.
        """
        known = sorted(keys)
        starts = [prefix, *known[_STRETCH_KEYS::_STRETCH_KEYS]]
        spans = list(map(_span, starts, [*starts[1:], _end_of(prefix)]))
        written = _span(prefix, _end_of(prefix)) | {"min_mod_revision": since + 1}
        requests = [written, *(span | {"count_only": True} for span in spans)]
        revision, (found, *counted) = self._read_ranges(requests)
        changes: dict[str, bytes | None] = {**_unpack(found)}
        new_counts = Counter(bisect_right(starts, key) - 1 for key in changes if key not in keys)
        for number, span in enumerate(spans):
            stretch = known[number * _STRETCH_KEYS : (number + 1) * _STRETCH_KEYS]
            if counted[number].count < len(stretch) + new_counts[number]:
                _, [listed] = self._read_ranges([span | {"keys_only": True}])
                present = {entry.key for entry in listed.kvs}
                changes |= {key: None for key in stretch if _DATA + key.encode() not in present}
        return revision, changes

    def _read_range(self, request: dict[str, Any], stale: bool) -> dict[str, bytes]:
        entries: dict[str, bytes] = self._client.call(
            "kv/range",
            request | {"serializable": stale},
            needs_quorum=not stale,
            slow_after_s=1.5,
            timeout_s=15,
            parse=lambda answer: _unpack(msgspec.json.decode(answer, type=_Range, strict=False)),
        )
        return entries

    def _read_ranges(self, requests: list[dict[str, Any]]) -> tuple[int, list[_Range]]:
        """All at one revision, which is returned too."""

        def parse(raw: bytes) -> tuple[int, list[_Range]]:
            answer = msgspec.json.decode(raw)
            found = [response["response_range"] for response in answer["responses"]]
            ranges = msgspec.convert(found, list[_Range], strict=False)
            if not requests[0].get("keys_only"):
                _unpack(ranges[0])  # If this member's copy is damaged, another is asked.
            return int(answer["header"]["revision"]), ranges

        request = {"success": [{"request_range": each} for each in requests]}
        result: tuple[int, list[_Range]] = self._client.call(
            "kv/txn", request, slow_after_s=1.0, timeout_s=15, parse=parse
        )
        return result

    def commit(self, term: int, changes: Mapping[str, bytes | None]) -> int:
        writes, size_bytes = [], 0
        for key, value in changes.items():
            stored_key, packed = _DATA + key.encode(), b"" if value is None else _pack(key, value)
            writes.append(_delete(stored_key) if value is None else _put(stored_key, packed))
            size_bytes += len(stored_key) + len(packed) + 100
        with self._commit_lock:
            stamp = f"{term:020}.{next(self._serials):020}".encode()
            is_newer = {"key": _STAMP, "target": "VALUE", "result": "LESS", "value": stamp}
            applied, revision, last = self._transact(
                [_written_at(_LEADER, max(term, 1)), is_newer],  # Revision 0 would match a missing key.
                [_put(_STAMP, stamp), *writes],
                or_get=_STAMP,
                extra_s=size_bytes / _SLOWEST_BYTES_PER_S,
            )
        if not applied and last.value != stamp:
            raise StoreError(f"term {term} no longer leads")
        return revision if applied else last.mod_revision

    def close(self) -> None:
        self.resign()
        self._client.close()

    def _get(self, *keys: bytes) -> list[_Entry]:
        return _entries(self._client.call("kv/txn", {"success": [_range(key) for key in keys]}))

    def _transact(
        self, conditions: list[Any], writes: list[Any], or_get: bytes = _LEADER, extra_s: float = 0.0
    ) -> tuple[bool, int, _Entry]:
        """Returns whether the writes were made, the revision, and if they were not, the entry `or_get`."""
        request = {"compare": conditions, "success": writes, "failure": [_range(or_get)]}
        answer = self._client.call("kv/txn", request, slow_after_s=0.4 + extra_s, timeout_s=3 + 2 * extra_s)
        succeeded = answer.get("succeeded", False)
        return succeeded, int(answer["header"]["revision"]), _Entry() if succeeded else _entries(answer)[0]


def _written_at(key: bytes, revision: int) -> dict[str, Any]:
    return {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": revision}


def _range(key: bytes) -> dict[str, Any]:
    return {"request_range": {"key": key}}


def _span(start: str, end: str) -> dict[str, Any]:
    """Of the callers' keys."""
    return {"key": _DATA + start.encode(), "range_end": _DATA + end.encode()}


def _end_of(prefix: str) -> str:
    return prefix + chr(sys.maxunicode)


def _put(key: bytes, value: bytes) -> dict[str, Any]:
    return {"request_put": {"key": key, "value": value}}


def _delete(key: bytes) -> dict[str, Any]:
    return {"request_delete_range": {"key": key}}


def _entries(answer: dict[str, Any]) -> list[_Entry]:
    found = [response["response_range"].get("kvs", [{}])[0] for response in answer["responses"]]
    return msgspec.convert(found, list[_Entry], strict=False)


def _pack(key: str, value: bytes) -> bytes:
    """etcd keeps its last 5,000 or more commits in memory, so every byte saved here is saved many times."""
    is_small = len(value) < _COMPRESS_FROM_BYTES
    return seal(key, _PLAIN + value if is_small else _COMPRESSED + zlib.compress(value, 1))


def _unpack(found: _Range) -> dict[str, bytes]:
    values = {}
    for entry in found.kvs:
        key, packed = unseal(entry.key.removeprefix(_DATA), entry.value)
        values[key] = packed[1:] if packed.startswith(_PLAIN) else zlib.decompress(packed[1:])
    return values
