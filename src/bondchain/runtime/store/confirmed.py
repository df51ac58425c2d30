"""How the SQLite store notices that it has lost commits.

SQLite takes a damaged frame of its write-ahead log for the end of the log, and goes on without the commits
that follow. So the last revision that was confirmed is kept outside the database, in two files. Where both
are gone, or an earlier release has kept none, the log itself is searched for commits that SQLite will skip.
"""

import struct
from collections.abc import Callable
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


def confirmed_by_log(store_path: Path, read_revision: Callable[[], int]) -> int:
    """The revision that a damaged log would have led to. 0 if the log is sound, or a record knows better."""
    if last_confirmed(store_path) or not _skipped_commits(store_path):
        return 0
    return read_revision() + _skipped_commits(store_path)  # Again: a commit under way looks damaged too.


def _skipped_commits(store_path: Path) -> int:
    """How many commits are in the log behind a damaged place. At least 1 if its header is damaged.

    The last commit counts even if only a power cut has torn it, as nothing here can tell that from damage.
    """
    if len(log := _read_log(store_path)) <= _LOG_HEADER.size:
        return 0
    if not _has_sound_header(log):
        return 1
    _, _, page_bytes, _, *salts, first_sum, second_sum = _LOG_HEADER.unpack_from(log)
    checksum, order = (first_sum, second_sum), _byte_order(log)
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


def is_log_void(store_path: Path) -> bool:
    """Is its header damaged? SQLite then ignores the log, but may fail to if it must not write."""
    header = _read_log(store_path, _LOG_HEADER.size)
    return len(header) == _LOG_HEADER.size and not _has_sound_header(header)


def _read_log(store_path: Path, size_bytes: int = -1) -> bytes:
    with suppress(FileNotFoundError), store_path.with_name(f"{store_path.name}-wal").open("rb") as file:
        return file.read(size_bytes)
    return b""


def _has_sound_header(log: bytes) -> bool:
    _, _, page_bytes, *_, first_sum, second_sum = _LOG_HEADER.unpack_from(log)
    return bool(page_bytes) and _checksum(log[:24], (0, 0), _byte_order(log)) == (first_sum, second_sum)


def _byte_order(log: bytes) -> str:
    """Of its checksums. The last bit of the magic number says which."""
    return ">" if log[3] & 1 else "<"


def _checksum(data: bytes, before: _Checksum, order: str) -> _Checksum:
    first, second = before
    for one, other in struct.iter_unpack(f"{order}2I", data):
        first = (first + one + second) & 0xFFFFFFFF
        second = (second + other + first) & 0xFFFFFFFF
    return first, second
