"""Reads up to which entry of the log an etcd member has applied to its database.

A folder that is copied while etcd runs can have a database that is ahead of its log. etcd does not notice.
It skips as many new entries as it believes to have applied, and so holds other values than the other members.

The file is bbolt's: pages that form trees. The first two each name a root, and the newer counts. The root's
tree holds the *buckets*, each a tree of its own or, if it is small, a page inside its value.
"""

import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

_PAGE_HEADER_BYTES = _ELEMENT_BYTES = _BUCKET_HEADER_BYTES = 16
_BRANCH = 1  # A flag of a page.
_MOST_LEVELS = 4  # These trees have a dozen keys.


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


def _path(data_dir: Path) -> Path:
    return data_dir / "member" / "snap" / "db"


def _place_of_index(file: BinaryIO) -> int:
    (page_bytes,) = _unpack(file, _PAGE_HEADER_BYTES, "<8xI")
    heads = (_unpack(file, at + _PAGE_HEADER_BYTES, "<16xQ24xQ") for at in (0, page_bytes))
    root, _ = max(heads, key=lambda root_and_serial: root_and_serial[1])
    bucket = _place_of_value(file, root * page_bytes, page_bytes, b"meta")
    (own_root,) = _unpack(file, bucket, "<Q")
    page = own_root * page_bytes or bucket + _BUCKET_HEADER_BYTES
    return _place_of_value(file, page, page_bytes, b"consistent_index")


def _place_of_value(file: BinaryIO, page: int, page_bytes: int, key: bytes) -> int:
    for _ in range(_MOST_LEVELS):
        (flags, count), below = _unpack(file, page, "<8xHH"), 0
        for element in (page + _PAGE_HEADER_BYTES + _ELEMENT_BYTES * at for at in range(count)):
            key_at, key_bytes, child = _unpack(file, element, "<IIQ" if flags & _BRANCH else "<4xIII")
            own_key = os.pread(file.fileno(), min(key_bytes, page_bytes), element + key_at)
            if not flags & _BRANCH and own_key == key:
                return element + key_at + key_bytes
            if flags & _BRANCH and own_key <= key:
                below = child * page_bytes
        if not below:
            break
        page = below
    raise ValueError(f"{key!r} is not there")


def _unpack(file: BinaryIO, at: int, layout: str) -> tuple[int, ...]:
    return struct.unpack(layout, os.pread(file.fileno(), struct.calcsize(layout), at))
