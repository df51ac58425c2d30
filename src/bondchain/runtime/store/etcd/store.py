"""The store of a cluster on several machines: etcd, with one member beside each coordinator.

    leader     a random token and the leader's name. The revision that wrote it is the term.
    pulse      rewritten by the leader to renew its lease. Others take over when it stands still.
               Its value says whether that leader keeps the census, which those of earlier releases do not.
    stamp      the term and serial number of the last commit. It only rises, so a commit that etcd gets
               twice, or after a later one, changes nothing.
    founding   a random name for this store, which the guards go by: see origin.py.
    note/NAME  each coordinator's reachability, which it alone writes.
    full/NAME  is there while the disk of that coordinator's member is full.
    backup     is there while a backup reads an old revision, which the guards then do not compact.
    data/...   the callers' keys, with values compressed and checksummed.

The lease is ours because etcd's starts afresh after each election (journal/surviving/store-lease.md). It
compares no clocks, and only decides when to take over: what fences a deposed leader is the term.
"""

import itertools
import os
import sys
import threading
import time
import zlib
from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence, Set
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import msgspec

from bondchain.config.cluster import Config, CoordinatorConfig
from bondchain.protocol.effects import StoreRoom
from bondchain.protocol.ledger import Ledger
from bondchain.runtime.store.etcd.client import EtcdClient, EtcdRefused
from bondchain.runtime.store.etcd.log import LEADER_KEY, last_values
from bondchain.runtime.store.etcd.padding import Padding
from bondchain.runtime.store.etcd.room import Gauge
from bondchain.runtime.store.store import (
    CENSUS_KEY,
    CommitTooLarge,
    DamagedValue,
    StoreError,
    StoreSnapshot,
    check_census,
    seal,
    unseal,
    without_stale_census,
)

_LEADER, _PULSE, _STAMP, _NOTE, _DATA = LEADER_KEY, b"pulse", b"stamp", b"note/", b"data/"
_FOUNDING, _BACKUP, _FULL = b"founding", b"backup", b"full/"
_DISKS_ARE_FULL = "the store is full, as the disks of {} are. Make room there"
_BACKUP_LAPSES_S = 60  # After its last page, so that a backup which was killed holds nothing up for long.
_KEEPS_CENSUS = b"census"
_TOKEN_BYTES = 16
_SLOWEST_BYTES_PER_S = 1e6  # A large commit gets time in proportion, so that it is not sent again too soon.
_SLOWEST_KEYS_PER_S = 2000  # Likewise. etcd takes longer over a key than over its bytes.
_COMPRESS_FROM_BYTES = 512
_FEWEST_PAGE_KEYS, _MOST_PAGE_KEYS = 16, 4096
_PAGE_BYTES = 2**23
_MOST_WALKED_PAGES = 16  # Walking a key costs etcd far less than sending it.
_GROUP_KEYS = 1000
_READ_PATIENCE = {"slow_after_s": 1.5, "timeout_s": 15.0}
# Other refusals, as for want of space, may come after an earlier copy of the request has gone through.
_TOO_LARGE = "request is too large", "message larger than max", "too many operations"
_PLAIN, _COMPRESSED = b"p", b"z"
STATUS_PREFIXES = Ledger.PREFIX, "timeline/"  # All that a stand-in has. Histories have too many keys.

_Json = dict[str, Any]

# The ranges before and after the callers' keys. "0" is the character after "/", and an end of 0 is no end.
_OUTSIDE_DATA: list[_Json] = [{"key": b"\0", "range_end": _DATA}, {"key": b"data0", "range_end": b"\0"}]


class _KeyValue(msgspec.Struct):
    key: bytes = b""
    value: bytes = b""
    mod_revision: int = 0


class _ReplyHeader(msgspec.Struct):
    revision: int = 0


class _RangeReply(msgspec.Struct):
    header: _ReplyHeader | None = None
    kvs: list[_KeyValue] = []
    count: int = 0


class _KeyPage(NamedTuple):
    values: dict[str, bytes]
    walked_count: int  # All keys of the range, also those beyond the limit.


class _OperationReply(msgspec.Struct):
    response_range: _RangeReply = msgspec.field(default_factory=_RangeReply)  # Empty for a write.


class _TxnReply(msgspec.Struct):
    """etcd's answer to a transaction."""

    header: _ReplyHeader
    succeeded: bool = False  # Its conditions held.
    responses: list[_OperationReply] = []
    values: dict[str, bytes] = {}  # Not from etcd: `_read` puts the checked and unpacked values here.

    def found(self, index: int) -> _RangeReply:
        return self.responses[index].response_range

    def entry(self, index: int) -> _KeyValue:
        """The key that this operation asked for. One that does not exist has revision 0."""
        return next(iter(self.found(index).kvs), _KeyValue())


_parse = msgspec.json.Decoder(_TxnReply, strict=False).decode  # Not strict: etcd sends integers as text.


class StandIn(Protocol):
    """It answers stale reads in place of the members: see resting_copy.py."""

    def read(self, prefix: str, limit: int = 0) -> dict[str, bytes]: ...

    def read_keys(self, keys: Collection[str]) -> dict[str, bytes]: ...


class _LeaseWatch:
    """Tells a follower when the leader's pulse has stood still for `lease_s`.

    Three quarters of that time count from the look before the one that first saw the pulse. The last quarter
    begins only after a look that found it unchanged, so the leader surely had a working etcd to renew with.
    """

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
    """A `Store`: ../store.py says what each method promises."""

    def __init__(self, config: Config, members: Sequence[CoordinatorConfig], fewest_voters: int = 0) -> None:
        """Talks to these members, starting with the first.

        A store that is founded anew has one voter at first. Nobody leads it until `fewest_voters` vote,
        by default most of the coordinators.
        """
        self._coordinator_count = len(config.coordinators)
        self._fewest_voters = fewest_voters or max(2, self._coordinator_count // 2 + 1)
        self._client = EtcdClient(config, members)
        self.stand_in: Callable[[], StandIn | None] = lambda: None
        self._lease_lock = threading.Lock()
        self._lease = _LeaseWatch(config.lease_s)
        self._term: int | None = None
        self._commit_lock = threading.Lock()
        self._serials = itertools.count()
        self._gauge, self._padding = Gauge(self._client), Padding(self._client)

    def lead(self, name: str) -> int | None:
        with self._lease_lock:
            if self._term is not None:
                renewal = [_put(_PULSE, _KEEPS_CENSUS)]
                if self._transact(renewal, only_if=[_written_at(_LEADER, self._term)]).succeeded:
                    return self._term
                self._term = None
            seen = self._transact([_get(_LEADER), _get(_PULSE)])
            leader, pulse = seen.entry(0), seen.entry(1)
            is_free = not leader.mod_revision or self._lease.has_lapsed(pulse.mod_revision)
            if is_free and self._voter_count() >= self._fewest_voters:
                same_leader = _written_at(_LEADER, leader.mod_revision)
                same_pulse = _written_at(_PULSE, pulse.mod_revision)
                claim = os.urandom(_TOKEN_BYTES) + name.encode()
                writes = [_put(_LEADER, claim), _put(_PULSE, _KEEPS_CENSUS), _put(_STAMP, b"0")]
                if pulse.value != _KEEPS_CENSUS:
                    writes.append(_delete(_DATA + CENSUS_KEY.encode()))
                self._term = self._write_once(writes, only_if=[same_leader, same_pulse])
            return self._term

    def _voter_count(self) -> int:
        members = self._client.call("cluster/member/list", {})["members"]
        return sum(not member.get("isLearner") for member in members)

    def resign(self) -> None:
        with self._lease_lock, suppress(StoreError):
            term, self._term = self._term, None
            if term is not None:
                self._transact([_delete(_LEADER)], only_if=[_written_at(_LEADER, term)])

    def exchange(self, name: str, note: bytes) -> dict[str, bytes]:
        all_notes = {"request_range": {"key": _NOTE, "range_end": _NOTE + b"\xff"}}
        answer = self._transact([_put(_NOTE + name.encode(), seal(name, note)), all_notes])
        notes: dict[str, bytes] = {}
        for entry in answer.found(1).kvs:
            with suppress(DamagedValue):  # Its owner will soon write it again.
                notes.update([unseal(entry.key.removeprefix(_NOTE), entry.value)])
        notes.pop(name, None)
        return notes

    def founding(self) -> str:
        """The store's random name. It gets one when it is first asked."""

        def parse(raw: bytes) -> str:
            entry = _parse(raw).entry(0)
            return unseal(entry.key, entry.value)[1].hex() if entry.key else ""

        while not (name := self._client.call("kv/txn", {"success": [_get(_FOUNDING)]}, parse=parse)):
            sealed = seal(_FOUNDING.decode(), os.urandom(_TOKEN_BYTES))
            self._transact([_put(_FOUNDING, sealed)], only_if=[_written_at(_FOUNDING, 0)])
        return str(name)

    def read(self, prefix: str, *, stale: bool = False, limit: int = 0) -> dict[str, bytes]:
        if stale and prefix.startswith(STATUS_PREFIXES) and (stand_in := self.stand_in()):
            return stand_in.read(prefix, limit)
        return self._read_span(prefix, _end_of(prefix), limit, stale).values

    def read_keys(self, keys: Collection[str]) -> dict[str, bytes]:
        if all(key.startswith(STATUS_PREFIXES) for key in keys) and (stand_in := self.stand_in()):
            return stand_in.read_keys(keys)
        return self.read_keys_with_revision(keys)[1]

    def read_keys_with_revision(self, keys: Collection[str]) -> tuple[int, dict[str, bytes]]:
        answer = self._read([{"key": _DATA + key.encode()} for key in keys], stale=True)
        return answer.header.revision, answer.values

    def pages(self, prefix: str, *, stale: bool = False, start: str = "") -> Iterator[dict[str, bytes]]:
        """As `read`, in bounded memory. Each page is of the revision at which it was asked for."""
        return _paged(prefix, max(prefix, start), partial(self._read_span, stale=stale))

    @contextmanager
    def snapshot(self) -> Iterator[StoreSnapshot]:
        self._hold_off_compaction()
        held_s = time.monotonic()
        now = self._transact([_get(_PULSE), *({"request_range": each} for each in _OUTSIDE_DATA)])
        for index in range(len(_OUTSIDE_DATA)):
            _check_none_has_strayed(now.found(1 + index))
        stale_key = None if now.entry(0).value == _KEEPS_CENSUS else CENSUS_KEY

        def read_page(start: str, end: str, limit: int) -> _KeyPage:
            nonlocal held_s
            if time.monotonic() > held_s + _BACKUP_LAPSES_S / 6:
                self._hold_off_compaction()
                held_s = time.monotonic()
            return self._read_span(start, end, limit, stale=False, revision=now.header.revision)

        entries = (
            entry for page in _paged("", "", read_page) for entry in page.items() if entry[0] != stale_key
        )
        yield StoreSnapshot(now.header.revision, entries)

    def _hold_off_compaction(self) -> None:
        """The key goes by itself, with its lease. A store that is too full to take it can still be read."""
        with suppress(EtcdRefused):
            lease = self._client.call("lease/grant", {"TTL": _BACKUP_LAPSES_S})["ID"]
            self._client.call("kv/put", {"key": _BACKUP, "lease": lease})

    def is_being_backed_up(self) -> bool:
        return bool(self._transact([_get(_BACKUP)]).entry(0).key)

    def overrule(self, changes: Mapping[str, bytes | None]) -> None:
        """Make changes without leading. That ends the present term, whose leader would not know of them."""
        self._transact([_delete(_LEADER), *map(_as_write, without_stale_census(changes).items())])

    def check_keys(self) -> None:
        """Raise DamagedValue if keys are hidden from readers. It is for a store that talks to one member."""

        def ask(request: _Json) -> _RangeReply:
            parse = msgspec.json.Decoder(_RangeReply, strict=False).decode
            request = request | {"serializable": True}
            found: _RangeReply = self._client.call(
                "kv/range", request, parse=parse, needs_quorum=False, **_READ_PATIENCE
            )
            return found

        for outside in map(ask, _OUTSIDE_DATA):
            _check_none_has_strayed(outside)
            _check_founding(outside)
        pulse = ask({"key": _PULSE})
        if pulse.header and [each.value for each in pulse.kvs] == [_KEEPS_CENSUS]:
            then = {"revision": pulse.header.revision}
            census = dict(map(_unpack, ask({"key": _DATA + CENSUS_KEY.encode()} | then).kvs)).get(CENSUS_KEY)
            ledger = _span(Ledger.PREFIX, _end_of(Ledger.PREFIX))
            check_census(census, ask(ledger | then | {"count_only": True}).count)

    def read_changes(self, prefix: str, since: int, keys: Set[str]) -> tuple[int, dict[str, bytes | None]]:
        if since:
            revision, changes = self._read_changes_since(prefix, since, keys)
            if revision >= since:  # Otherwise the store has been restored from an older disk.
                return revision, changes
        # Read everything in pages, and then whatever has changed since before the first page.
        outside = self._transact([{"request_range": each} for each in _OUTSIDE_DATA])
        for index in range(len(_OUTSIDE_DATA)):
            _check_none_has_strayed(outside.found(index))
        revision = outside.header.revision
        values = {key: value for page in self.pages(prefix) for key, value in page.items()}
        revision, meanwhile = self._read_changes_since(prefix, revision, values.keys())
        return revision, dict.fromkeys(keys - values.keys()) | values | meanwhile

    def _read_changes_since(
        self, prefix: str, since: int, keys: Set[str]
    ) -> tuple[int, dict[str, bytes | None]]:
        """etcd names the keys that were written, but not those that were deleted.

        So it is also asked to count each group of the known keys, and to list those that come out short.
        """
        known = sorted(keys)
        starts = [prefix, *known[_GROUP_KEYS::_GROUP_KEYS]]
        spans = list(map(_span, starts, [*starts[1:], _end_of(prefix)]))
        written = _span(prefix, _end_of(prefix)) | {"min_mod_revision": since + 1}
        answer = self._read([*(span | {"count_only": True} for span in spans), written])
        changes: dict[str, bytes | None] = {**answer.values}
        new_counts = Counter(bisect_right(starts, key) - 1 for key in changes if key not in keys)
        for number, span in enumerate(spans):
            group = known[number * _GROUP_KEYS : (number + 1) * _GROUP_KEYS]
            if answer.found(number).count < len(group) + new_counts[number]:
                present = {entry.key for entry in self._read([span | {"keys_only": True}]).found(0).kvs}
                changes |= {key: None for key in group if _DATA + key.encode() not in present}
        return answer.header.revision, changes

    def commit(self, term: int, changes: Mapping[str, bytes | None]) -> int:
        writes = list(map(_as_write, without_stale_census(changes).items()))
        size_bytes = sum(map(_size_of, writes))
        with self._commit_lock:
            self._gauge.admit(size_bytes, deletes=None in changes.values())
            stamp = f"{term:020}.{next(self._serials):020}".encode()
            is_newer = {"key": _STAMP, "target": "VALUE", "result": "LESS", "value": stamp}
            still_leads = _written_at(_LEADER, max(term, 1))  # Revision 0 would match a missing key.
            extra_s = size_bytes / _SLOWEST_BYTES_PER_S + len(writes) / _SLOWEST_KEYS_PER_S
            try:
                revision = self._write_once([_put(_STAMP, stamp), *writes], [still_leads, is_newer], extra_s)
            except EtcdRefused as refusal:
                if any(words in str(refusal) for words in _TOO_LARGE):
                    raise CommitTooLarge(str(refusal)) from None
                raise
            if revision is None:
                raise StoreError(f"term {term} no longer leads")
            self._gauge.follow(size_bytes, revision)
        self._padding.follow(size_bytes)
        return revision

    def room(self) -> StoreRoom:
        """While most disks are full, the room that full_disk.py holds is kept for people's commands."""
        noted = self._transact([{"request_range": {"key": _FULL, "range_end": _FULL + b"\xff"}}]).found(0)
        names = [each.key.removeprefix(_FULL).decode(errors="replace") for each in noted.kvs]
        if 2 * len(names) > self._coordinator_count:
            return StoreRoom(_DISKS_ARE_FULL.format(", ".join(names)), stops_runs=True)
        return self._gauge.room()

    def note_disk(self, name: str, *, is_full: bool) -> None:
        key = _FULL + name.encode()
        self._transact([_put(key, b"") if is_full else _delete(key)])

    def close(self) -> None:
        self.resign()
        self._client.close()

    def _check_is_current(self, header: _ReplyHeader | None) -> None:
        """Before 3.4.42 and 3.5.28, etcd could answer a read with a quorum from a member that lags.

        A new leader would then build on an old ledger. Its term is the revision that shut out all others.
        """
        if header and header.revision < (term := self._term or 0):
            raise StoreError(f"a member has answered from revision {header.revision}, before term {term}")

    def _read_span(self, start: str, end: str, limit: int, stale: bool, revision: int = 0) -> _KeyPage:
        """This is no transaction, because a member that is still a learner would refuse one."""

        def parse(raw: bytes) -> _KeyPage:
            answer = msgspec.json.decode(raw, type=_RangeReply, strict=False)
            if not stale:
                self._check_is_current(answer.header)
            return _KeyPage(dict(map(_unpack, answer.kvs)), answer.count)

        request = _span(start, end) | {"limit": limit, "serializable": stale, "revision": revision}
        page: _KeyPage = self._client.call(
            "kv/range", request, parse=parse, needs_quorum=not stale, **_READ_PATIENCE
        )
        return page

    def _read(self, ranges: list[_Json], stale: bool = False) -> _TxnReply:
        """Read ranges of the callers' keys at one revision. If a member's copy is damaged, ask another."""

        def parse(raw: bytes) -> _TxnReply:
            answer = _parse(raw)
            if not stale:
                self._check_is_current(answer.header)
            for index, asked in enumerate(ranges):
                if not asked.get("keys_only"):
                    answer.values.update(map(_unpack, answer.found(index).kvs))
            return answer

        request = {"success": [{"request_range": each | {"serializable": stale}} for each in ranges]}
        answer: _TxnReply = self._client.call(
            "kv/txn", request, parse=parse, needs_quorum=not stale, **_READ_PATIENCE
        )
        return answer

    def _write_once(self, writes: list[_Json], only_if: list[_Json], extra_s: float = 0.0) -> int | None:
        """Return the revision at which the writes were made, or None if the conditions forbade them.

        etcd may get the request twice. The conditions then fail the second time, and that may be the answer
        that we hear. So the first write must put a value that is ours alone, by which we can tell.
        """
        own = writes[0]["request_put"]
        answer = self._transact(writes, only_if, otherwise=[_get(own["key"])], extra_s=extra_s)
        if answer.succeeded:
            return answer.header.revision
        return answer.entry(0).mod_revision if answer.entry(0).value == own["value"] else None

    def _transact(
        self,
        operations: list[_Json],
        only_if: Sequence[_Json] = (),
        otherwise: Sequence[_Json] = (),
        extra_s: float = 0.0,
    ) -> _TxnReply:
        request = {"compare": only_if, "success": operations, "failure": otherwise}
        answer: _TxnReply = self._client.call(
            "kv/txn", request, slow_after_s=0.4 + extra_s, timeout_s=3 + 2 * extra_s, parse=_parse
        )
        return answer


def _paged(
    prefix: str, start: str, read_page: Callable[[str, str, int], _KeyPage]
) -> Iterator[dict[str, bytes]]:
    """`read_page` is given the start and end of a range, and the most keys that are wanted.

    etcd walks all keys of a range, however few are wanted. So where they are many, we ask only for those that
    begin as the last page's did, and drop one character of that *stem* whenever they run out.
    """
    limit, stem = _FEWEST_PAGE_KEYS, prefix
    while True:
        page, walked_count = read_page(start, max(start, _end_of(stem)), limit)
        if page:
            yield page
        if len(page) >= limit:
            start = next(reversed(page)) + "\0"
            if walked_count > _MOST_WALKED_PAGES * _MOST_PAGE_KEYS:
                stem = os.path.commonprefix([next(iter(page)), start])  # noqa: RUF071 - keys are no paths
        elif stem == prefix:
            return
        else:
            start, stem = max(start, _end_of(stem)), stem[:-1]
        if page:
            fitting_count = _PAGE_BYTES * len(page) // (1 + sum(map(len, page.values())))
            limit = max(_FEWEST_PAGE_KEYS, min(fitting_count, 4 * limit, _MOST_PAGE_KEYS))


def _check_none_has_strayed(outside: _RangeReply) -> None:
    """A caller's key whose prefix is damaged still fits its checksum, and so gives itself away."""
    for entry in outside.kvs:
        try:
            key, _ = unseal(entry.key[len(_DATA) :], entry.value)
        except DamagedValue:
            continue
        if not entry.key.startswith(_NOTE):
            raise DamagedValue(f"the store's copy of the key {key!r} is damaged")


def _check_founding(outside: _RangeReply) -> None:
    """Its key must have a value that fits its checksum, and no other key may."""
    for entry in outside.kvs:
        is_founding = entry.value == seal(_FOUNDING.decode(), entry.value[-_TOKEN_BYTES:])
        if is_founding != (entry.key == _FOUNDING):
            raise DamagedValue("the store's copy of its own name is damaged")


def _written_at(key: bytes, revision: int) -> _Json:
    return {"key": key, "target": "MOD", "result": "EQUAL", "mod_revision": revision}


def _get(key: bytes) -> _Json:
    return {"request_range": {"key": key}}


def _span(start: str, end: str) -> _Json:
    """The callers' keys from `start` up to, but not including, `end`."""
    return {"key": _DATA + start.encode(), "range_end": _DATA + end.encode()}


def _end_of(prefix: str) -> str:
    return prefix + chr(sys.maxunicode)


def _put(key: bytes, value: bytes) -> _Json:
    return {"request_put": {"key": key, "value": value}}


def _delete(key: bytes) -> _Json:
    return {"request_delete_range": {"key": key}}


def _as_write(change: tuple[str, bytes | None]) -> _Json:
    key, value = change
    return _delete(_DATA + key.encode()) if value is None else _put(_DATA + key.encode(), _pack(key, value))


def _size_of(write: _Json) -> int:
    (request,) = write.values()
    return sum(map(len, request.values())) + 100  # The JSON around key and value takes about 100 bytes.


def _pack(key: str, value: bytes) -> bytes:
    """etcd keeps its last 5,000 or more commits in memory, so every byte saved here is saved many times."""
    is_small = len(value) < _COMPRESS_FROM_BYTES
    return seal(key, _PLAIN + value if is_small else _COMPRESSED + zlib.compress(value, 1))


def _unpack(entry: _KeyValue) -> tuple[str, bytes]:
    return unpack_stored(entry.key, entry.value)


def stored_key(key: str) -> bytes:
    return _DATA + key.encode()


def unpack_stored(etcd_key: bytes, value: bytes) -> tuple[str, bytes]:
    """The caller's key and value. Raises DamagedValue."""
    key, packed = unseal(etcd_key.removeprefix(_DATA), value)
    return key, packed[1:] if packed.startswith(_PLAIN) else zlib.decompress(packed[1:])


def logged_values(data_dir: Path, key: str, most: int) -> Iterator[bytes]:
    """The intact ones among the last that a stopped member was asked to commit under a caller's key."""
    for value in last_values(data_dir, stored_key(key), most):
        with suppress(DamagedValue):
            yield unpack_stored(stored_key(key), value)[1]
