"""How the SQLite store notices that it has lost commits.

SQLite takes a damaged frame of its write-ahead log for the end of the log, and goes on without the commits
that follow. So the last revision that was confirmed is kept outside the database, in two files. Where both
are gone, or an earlier release has kept none, the log itself is searched for commits that SQLite will skip.
"""

import struct
from contextlib import suppress
from pathlib import Path

from bondchain.runtime.store.counter import Counter

# The format of the log: https://www.sqlite.org/fileformat2.html#walformat
_LOG_HEADER, _FRAME_HEADER = struct.Struct(">8I"), struct.Struct(">6I")

_Checksum = tuple[int, int]


def last_confirmed(store_path: Path) -> int:
    """0 if it is not known."""
    record, spare = _records(store_path)
    return record.read() or spare.read()


def note_confirmed(store_path: Path, revision: int) -> None:
    """Call it once the revision is durable, and before anybody is told of it."""
    record, spare = _records(store_path)
    record.raise_to(revision)
    with suppress(OSError):  # A spare that lags behind is still true, so it is not worth a sync or an error.
        spare.raise_to(revision, is_synced=False)


def _records(store_path: Path) -> list[Counter]:
    return [Counter(store_path.with_name(f"{store_path.name}-{name}")) for name in ("confirmed", "revision")]


def skipped_commits(store_path: Path) -> int:
    """How many commits are in the log behind a damaged place. At least 1 if its header is damaged.

    The last commit counts even if only a power cut has torn it, as nothing here can tell that from damage.
    """
    try:
        log = store_path.with_name(f"{store_path.name}-wal").read_bytes()
    except FileNotFoundError:
        return 0
    if len(log) <= _LOG_HEADER.size:
        return 0
    magic, _, page_bytes, _, *salts, first_sum, second_sum = _LOG_HEADER.unpack_from(log)
    order = ">" if magic & 1 else "<"
    if (checksum := _checksum(log[:24], (0, 0), order)) != (first_sum, second_sum) or not page_bytes:
        return 1
    count, is_sound, frame_bytes = 0, True, _FRAME_HEADER.size + page_bytes
    for at in range(_LOG_HEADER.size, len(log) - frame_bytes + 1, frame_bytes):
        _, is_commit, *own_salts, first_sum, second_sum = _FRAME_HEADER.unpack_from(log, at)
        if is_sound:
            covered = log[at : at + 8] + log[at + _FRAME_HEADER.size : at + frame_bytes]
            checksum = _checksum(covered, checksum, order)
            is_sound = own_salts == salts and checksum == (first_sum, second_sum)
        # A log is reused from its start, with new salts. In a frame of an earlier use, both differ.
        is_current = own_salts[0] == salts[0] or own_salts[1] == salts[1]
        count += bool(is_commit and is_current and not is_sound)
    return count


def _checksum(data: bytes, before: _Checksum, order: str) -> _Checksum:
    first, second = before
    for one, other in struct.iter_unpack(f"{order}2I", data):
        first = (first + one + second) & 0xFFFFFFFF
        second = (second + other + first) & 0xFFFFFFFF
    return first, second
