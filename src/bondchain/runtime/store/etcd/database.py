"""Reads up to which entry of the log an etcd member has applied to its database, and the records there.

A folder that is copied while etcd runs can have a database that is ahead of its log. etcd does not notice.
It skips as many new entries as it believes to have applied, and so holds other values than the other members.

The file is bbolt's: pages that form trees. The first two each name a root, and the newer counts. The root's
tree holds the *buckets*, each a tree of its own or, if it is small, a page inside its value.
"""

import os
import struct
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO, NamedTuple

_PAGE_HEADER_BYTES = _ELEMENT_BYTES = _BUCKET_HEADER_BYTES = 16
_BRANCH = 1  # A flag of a page.
_MOST_LEVELS = 8  # Enough for any tree, and a damaged one may go in circles.
_REVISION_BYTES = 17  # The key of a record. That of a deletion has one more.
_MOST_RECORD_BYTES = 2**26  # Twice the largest request.


class DatabasePlace(NamedTuple):
    at: int
    size_bytes: int


def read_applied_index(data_dir: Path) -> int:
    """0 if it cannot be told."""
    with suppress(OSError, ValueError, OverflowError, struct.error), _path(data_dir).open("rb") as file:
        return _unpack(file, _place_of_index(file), ">Q")[0]
    return 0


def fit_to_log(data_dir: Path, last_index: int, has_snapshot: bool) -> None:
    """Of a stopped member that is to be the only voter. Whoever joins it must come to the same values.

    They get a copy of its database if the log begins at a snapshot. Otherwise they go by the log, so it must.
    """
    if not has_snapshot:
        _path(data_dir).replace(data_dir / "database-ahead-of-log")
        return
    with _path(data_dir).open("r+b") as file:
        os.pwrite(file.fileno(), last_index.to_bytes(8), _place_of_index(file))
        os.fsync(file.fileno())


def records(data_dir: Path) -> Iterator[tuple[DatabasePlace, bytes, bool]]:
    """Each change that a stopped member keeps, oldest first, and whether it is a deletion."""
    with _path(data_dir).open("rb") as file:
        for revision, place in _bucket(file, b"key"):
            yield place, _read(file, place), len(revision) > _REVISION_BYTES


def read_record(data_dir: Path, place: DatabasePlace) -> bytes:
    with _path(data_dir).open("rb") as file:
        return _read(file, place)


def _path(data_dir: Path) -> Path:
    return data_dir / "member" / "snap" / "db"


def _place_of_index(file: BinaryIO) -> int:
    return _find(_bucket(file, b"meta"), b"consistent_index")


def _bucket(file: BinaryIO, name: bytes) -> Iterator[tuple[bytes, DatabasePlace]]:
    """Its keys in order, each with the place of its value."""
    (page_bytes,) = _unpack(file, _PAGE_HEADER_BYTES, "<8xI")
    seen: set[int] = set()

    def walk(page: int, level: int = 0) -> Iterator[tuple[bytes, DatabasePlace]]:
        if level > _MOST_LEVELS or page in seen:
            raise ValueError("its pages form no tree")
        seen.add(page)
        flags, count = _unpack(file, page, "<8xHH")
        for element in (page + _PAGE_HEADER_BYTES + _ELEMENT_BYTES * at for at in range(count)):
            if flags & _BRANCH:
                yield from walk(_unpack(file, element, "<8xQ")[0] * page_bytes, level + 1)
            else:
                key_at, key_bytes, value_bytes = _unpack(file, element, "<4xIII")
                key = _read(file, DatabasePlace(element + key_at, key_bytes))
                yield key, DatabasePlace(element + key_at + key_bytes, value_bytes)

    heads = (_unpack(file, at + _PAGE_HEADER_BYTES, "<16xQ24xQ") for at in (0, page_bytes))
    root, _ = max(heads, key=lambda root_and_serial: root_and_serial[1])
    bucket = _find(walk(root * page_bytes), name)
    (own_root,) = _unpack(file, bucket, "<Q")
    return walk(own_root * page_bytes or bucket + _BUCKET_HEADER_BYTES)


def _find(entries: Iterator[tuple[bytes, DatabasePlace]], wanted: bytes) -> int:
    for key, place in entries:
        if key == wanted:
            return place.at
    raise ValueError(f"{wanted!r} is not there")


def _read(file: BinaryIO, place: DatabasePlace) -> bytes:
    if place.size_bytes > _MOST_RECORD_BYTES:
        raise ValueError("a length is damaged")
    return os.pread(file.fileno(), place.size_bytes, place.at)


def _unpack(file: BinaryIO, at: int, layout: str) -> tuple[int, ...]:
    return struct.unpack(layout, os.pread(file.fileno(), struct.calcsize(layout), at))
