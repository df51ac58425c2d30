"""Reads how far the log on an etcd member's disk goes and who votes in it.

etcd tells neither until it has a quorum, which is just what the guard must decide about first. The files
have had this format since etcd 2. They hold protocol buffers, of which we read these fields, by number:

    record        1 kind, 2 checksum, 3 data               metadata     1 member id
    entry         1 kind, 2 term, 3 index, 4 data          hard state   1 term, 3 commit index
    change        2 kind, 3 member id                      membership   1 voters, 2 learners
    snapshot      file: 1 checksum, 2 data, in which 2 is its metadata: 1 membership, 2 index, 3 term
    an ordinary entry's data: 1 its id, 5 a request to delete, in which 1 is the key

Only `leave_only_voter` changes anything.
"""

import os
import struct
from array import array
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress
from itertools import islice, pairwise
from pathlib import Path
from typing import Any, NamedTuple

import google_crc32c
from msgspec import Struct

from bondchain.runtime.store.etcd.database import fit_to_log, read_applied_index

_METADATA, _ENTRY, _HARD_STATE = 1, 2, 3  # Kinds of record.
_MEMBERSHIP_CHANGE = 1  # A kind of entry.
_ADD_VOTER, _REMOVE, _ADD_LEARNER = 0, 1, 3  # Kinds of membership change.
_FOUNDING_TERM = 1  # Holds only the list of founders. The first election makes term 2.
_TAIL_ENTRIES = 1000  # Minutes of an idle store, and fewer than lie between two snapshots.
_CHECKSUM_BYTES = 2  # For each of those. A whole report must fit into one frame.
_PIECE_BYTES = 2**22  # Of a file of 64 MB. The next is read only if frames go on there.
# Guards leave word in the log by deleting a key that never exists: one of these, and a coordinator's name.
IS_BACK, IS_GONE = b"member-is-back/", b"member-is-gone/"
LEADER_KEY = b"leader"  # Deleting it ends the term of the coordinator that leads: see store.py.
_MALFORMED = (ValueError, IndexError, TypeError)

LogPosition = tuple[int, int]  # A term and an index.
_Protobuf = defaultdict[int, list[Any]]  # The values of each field number.


class _MembershipChange(NamedTuple):
    at_index: int
    term: int
    kind: int
    member_id: int


class LogState(Struct, frozen=True):
    member_id: int
    term: int  # The last election that the member took part in.
    last_term: int  # Of its last entry.
    last_index: int
    commit_index: int  # The entries after this one may have been confirmed too, without its hearing so.
    committed_voters: frozenset[int]  # As of commit_index.
    latest_voters: frozenset[int]  # As of last_index.
    applied_index: int = 0  # Its database has the entries up to this one: see database.py.
    tail: bytes = b""  # Checksums of the entry at commit_index, and of some before it, newest first.
    returned: frozenset[str] = frozenset()  # Who has said that it is back, since that tail began.

    def is_recent(self, position: LogPosition) -> bool:
        """So recent that it is in the tail of the other voters' logs too."""
        return position[1] > self.last_index - _TAIL_ENTRIES // 2

    def contradicts(self, other: "LogState") -> bool:
        """Have they committed different entries at one index? Members of one store never do."""
        shared_index = min(self.commit_index, other.commit_index)
        tails = (log.tail[_CHECKSUM_BYTES * (log.commit_index - shared_index) :] for log in (self, other))
        return any(one != another for one, another in zip(*tails, strict=False))

    @property
    def progress(self) -> tuple[int, int, int]:
        """Raft's order: of a set of logs that holds a confirmed write, the greatest holds it."""
        return self.last_term, self.last_index, self.commit_index

    @property
    def end(self) -> LogPosition:
        return self.last_term, self.last_index

    @property
    def has_history(self) -> bool:
        return max(self.term, self.last_term) > _FOUNDING_TERM


def read_disk(data_dir: Path) -> LogState | None:
    """None if there is no log. A damaged log counts up to the damage, or raises OSError."""
    logs = sorted(data_dir.glob("member/wal/*.wal"))
    if not logs:
        return None
    try:
        return _read(data_dir, logs)
    except _MALFORMED as error:
        raise OSError(f"the log in {data_dir} is damaged") from error


def last_values(data_dir: Path, key: bytes, most: int) -> list[bytes]:
    """What the log's last entries would put under this key, newest first. They may have been refused.

    The bytes are only searched, so that a damaged log tells too. The caller must check each value.
    """
    values: list[bytes] = []
    opening = _encode({1: key}) + _as_varint(2 << 3 | 2)  # Of a request to put: 1 key, 2 value.
    for path in sorted(data_dir.glob("member/wal/*.wal"), reverse=True):
        log = path.read_bytes()
        at = len(log)
        while len(values) < most and (at := log.rfind(opening, 0, at)) >= 0:
            with suppress(*_MALFORMED):
                size, start = _varint(log, at + len(opening))
                values.append(log[start : start + size])
        if len(values) >= most:
            break
    return values


def key_and_value(record: bytes) -> tuple[bytes, bytes]:
    """Of a record of the database, in which they are the fields 1 and 5. Raises ValueError."""
    with suppress(*_MALFORMED):
        message = _decode(record)
        if isinstance(key := _one(message, 1), bytes) and isinstance(value := _one(message, 5, b""), bytes):
            return key, value
    raise ValueError("a record is damaged")


def leave_only_voter(data_dir: Path, term: int) -> None:
    """Append to a stopped member's log that all other voters are removed, and that all of it is committed.

    etcd's own --force-new-cluster would drop the entries beyond the commit index, which may be confirmed.
    The leading coordinator is deposed first, or it would go on to confirm writes that are on this disk alone.
    """
    disk = read_disk(data_dir)
    assert disk is not None
    index, deposal = disk.last_index + 1, _encode({1: 1, 5: _encode({1: LEADER_KEY})})
    records = [(_ENTRY, _encode({2: term, 3: index, 4: deposal}))]
    for other in sorted((disk.committed_voters | disk.latest_voters) - {disk.member_id}):
        index += 1
        change = _encode({2: _REMOVE, 3: other})
        records.append((_ENTRY, _encode({1: _MEMBERSHIP_CHANGE, 2: term, 3: index, 4: change})))
    records.append((_HARD_STATE, _encode({1: term, 3: index})))

    log = _LogFile(path := max(data_dir.glob("member/wal/*.wal")))
    count = log.intact_count()
    checksum, frames = _one(_decode(log.frame(count - 1)), 2), b""
    for kind, data in records:
        checksum = google_crc32c.extend(checksum, data)
        record = _encode({1: kind, 2: checksum, 3: data})
        padding = -len(record) % 8
        frames += (
            struct.pack("<Q", len(record) | (padding and 0x80 | padding) << 56) + record + bytes(padding)
        )
    with path.open("r+b") as file:
        file.truncate(file.seek(log.offsets[count]))
        file.write(frames)
        file.flush()
        os.fsync(file.fileno())
    if disk.applied_index > disk.last_index:
        fit_to_log(data_dir, disk.last_index, has_snapshot=bool(_newest_snapshot(data_dir)))


class _LogFile:
    """Each *frame* is preceded by 7 bytes of length and 1 of padding count. Zeros fill the rest."""

    def __init__(self, path: Path, is_start_enough: bool = False) -> None:
        """The spare room is not read, as guards without a quorum keep asking each other."""
        self._bytes = log = bytearray()
        self.offsets = array("Q", [offset := 0])  # Of each frame, and of the end of the last.
        with path.open("rb") as file:
            while offset + 8 > len(log) and (piece := file.read(_PIECE_BYTES)):
                log += piece
                while offset + 8 <= len(log) and (header := struct.unpack_from("<Q", log, offset)[0]):
                    offset += 8 + (header & (2**56 - 1)) + (header >> 56 & 7)
                    self.offsets.append(offset)
                if is_start_enough:
                    break
        self.frame_count = len(self.offsets) - 1

    def frame(self, number: int) -> bytes:
        start = self.offsets[number]
        end = start + 8 + int.from_bytes(self._bytes[start : start + 7], "little")
        return bytes(memoryview(self._bytes)[start + 8 : end])

    def intact_count(self) -> int:
        """Without a last frame that a kill has torn."""
        try:
            _verified(self.frame(self.frame_count - 2), self.frame(self.frame_count - 1))
        except _MALFORMED:
            return self.frame_count - 1
        return self.frame_count


def _read(data_dir: Path, logs: list[Path]) -> LogState:
    applied_index = read_applied_index(data_dir)  # First, or a member that runs would seem to be ahead.
    snapshot = _newest_snapshot(data_dir)
    membership = _decode(_one(snapshot, 1, b""))
    snapshot_index, last_term = _one(snapshot, 2), _one(snapshot, 3)

    # A file is named SEQUENCE-INDEX, each of 16 hex digits. We begin with the one that holds the snapshot.
    first = max([i for i, log in enumerate(logs) if int(log.stem[17:], 16) <= snapshot_index], default=0)
    member_id = _member_id(_LogFile(logs[first], is_start_enough=True))

    term, last_index, commit_index = last_term, snapshot_index, snapshot_index
    changes: list[_MembershipChange] = []
    for kind, message in _records_after(logs[first:], snapshot_index):
        if kind == _HARD_STATE:
            term, commit_index = _one(message, 1), max(snapshot_index, _one(message, 3))
        elif kind == _ENTRY:
            if _one(message, 3) > last_index + 1:  # Nobody could tell who votes, and etcd could not run.
                raise ValueError("the snapshot that the entries follow is damaged")
            last_term, last_index = _one(message, 2), _one(message, 3)
            while changes and changes[-1].at_index >= last_index:  # A later leader overwrote them.
                changes.pop()
            if _one(message, 1) == _MEMBERSHIP_CHANGE:
                change = _decode(_one(message, 4, b""))
                changes.append(_MembershipChange(last_index, last_term, _one(change, 2), _one(change, 3)))

    committed = [change for change in changes if change.at_index <= commit_index]
    is_back: dict[str, bool] = {}
    frames = _noting_returns(_frames_backwards(logs), is_back)
    tail = b"".join(islice(_committed_checksums(frames, commit_index, snapshot), _TAIL_ENTRIES))
    return LogState(
        member_id=member_id,
        term=term,
        last_term=last_term,
        last_index=last_index,
        commit_index=commit_index,
        committed_voters=_voters(membership, committed),
        latest_voters=_voters(membership, changes),
        applied_index=applied_index,
        tail=tail,
        returned=frozenset(name for name in is_back if is_back[name]),
    )


def _noting_returns(frames_backwards: Iterator[bytes], is_back: dict[str, bool]) -> Iterator[bytes]:
    """Passes the frames on, and notes the last word that they have of each coordinator."""
    for frame in frames_backwards:
        for word in (each for each in (IS_BACK, IS_GONE) if each in frame):
            with suppress(*_MALFORMED):
                key = frame
                for field in 3, 4, 5, 1:
                    key = _one(_decode(key), field, b"")
                if key[: len(word)] == word:
                    is_back.setdefault(key[len(word) :].decode(), word == IS_BACK)
        yield frame


def _committed_checksums(
    frames_backwards: Iterator[bytes], index: int, snapshot: _Protobuf
) -> Iterator[bytes]:
    """Of the entries from `index` backwards, as far as they are surely those that were committed."""
    commit_index = index
    for frame, previous_frame in pairwise(frames_backwards):
        try:
            kind, entry = _verified(previous_frame, frame)
        except _MALFORMED:
            if index < commit_index:
                return
            continue  # Such as a torn end, after the commit.
        if kind != _ENTRY or _one(entry, 3) > index:
            continue
        term = _one(entry, 2)
        is_replaced = index == _one(snapshot, 2) and term != _one(snapshot, 3)  # By a leader's snapshot.
        if _one(entry, 3) < index or is_replaced or term == _FOUNDING_TERM:
            return
        yield google_crc32c.value(_one(entry, 4, b"") + term.to_bytes(8)).to_bytes(4)[:_CHECKSUM_BYTES]
        index -= 1


def _voters(membership: _Protobuf, changes: list[_MembershipChange]) -> frozenset[int]:
    voters, learners = set(membership[1]), set(membership[2])
    for _, term, kind, member_id in changes:
        if kind == _ADD_LEARNER:
            learners.add(member_id)
        elif kind == _ADD_VOTER and (term == _FOUNDING_TERM or member_id in learners):
            voters.add(member_id)
        elif kind == _REMOVE:
            voters.discard(member_id)
            learners.discard(member_id)
    return frozenset(voters)


def _newest_snapshot(data_dir: Path) -> _Protobuf:
    """Its metadata: membership, index and term. All empty before the first snapshot."""
    for path in sorted(data_dir.glob("member/snap/*.snap"), reverse=True):
        with suppress(*_MALFORMED):
            file = _decode(path.read_bytes())
            if google_crc32c.value(file[2][0]) == _one(file, 1):
                return _decode(_decode(file[2][0])[2][0])
    return defaultdict(list)


def _member_id(log: _LogFile) -> int:
    if log.frame_count < 2:
        raise ValueError("no metadata")
    kind, metadata = _verified(log.frame(0), log.frame(1))
    if kind != _METADATA:
        raise ValueError("no metadata")
    return int(_one(metadata, 1))


def _frames_backwards(logs: list[Path]) -> Iterator[bytes]:
    """Only one file is in memory at a time."""
    for log in map(_LogFile, reversed(logs)):
        yield from map(log.frame, reversed(range(log.frame_count)))


def _records_after(logs: list[Path], index: int) -> list[tuple[int, _Protobuf]]:
    """Goes backwards, because a file holds up to a million records and only the last few thousand matter.

    The data of ordinary entries are left out: they can add up to gigabytes.
    """
    records: list[tuple[int, _Protobuf]] = []
    for frame, previous_frame in pairwise(_frames_backwards(logs)):
        try:
            kind, message = _verified(previous_frame, frame)
        except _MALFORMED:
            records.clear()  # What lies after damage does not count.
            continue
        if kind == _ENTRY and _one(message, 3) <= index:
            break
        if kind == _ENTRY and _one(message, 1) != _MEMBERSHIP_CHANGE:
            message.pop(4, None)
        records.append((kind, message))
    return records[::-1]


def _verified(previous_frame: bytes, frame: bytes) -> tuple[int, _Protobuf]:
    """A record is its kind, the checksum of all data so far, and its data."""
    record = _decode(frame)
    data = _one(record, 3, b"")
    if google_crc32c.extend(_one(_decode(previous_frame), 2), data) != _one(record, 2):
        raise ValueError("wrong checksum")
    return _one(record, 1), _decode(data)


def _encode(fields: dict[int, int | bytes]) -> bytes:
    return b"".join(
        _as_varint(field << 3) + _as_varint(value)
        if isinstance(value, int)
        else _as_varint(field << 3 | 2) + _as_varint(len(value)) + value
        for field, value in fields.items()
    )


def _as_varint(number: int) -> bytes:
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + _as_varint(number >> 7)


def _one(message: _Protobuf, field: int, default: Any = 0) -> Any:
    """The value of a field that is not repeated."""
    return message[field][-1] if message[field] else default


def _decode(data: bytes) -> _Protobuf:
    """A protocol buffer whose fields are all integers or bytes."""
    message: _Protobuf = defaultdict(list)
    offset = 0
    while offset < len(data):
        tag, offset = _varint(data, offset)
        if tag >> 3 == 0:  # A damaged length may have taken in the file's spare room, which is all zeros.
            raise ValueError("no field has the number 0")
        number, offset = _varint(data, offset)
        if tag & 7 == 0:
            message[tag >> 3].append(number)
        else:
            message[tag >> 3].append(data[offset : offset + number])
            offset += number
    return message


def _varint(data: bytes, offset: int) -> tuple[int, int]:
    number = 0
    for count in range(10):
        number |= (data[offset + count] & 0x7F) << 7 * count
        if data[offset + count] < 0x80:
            return number, offset + count + 1
    raise ValueError("integer too long")
