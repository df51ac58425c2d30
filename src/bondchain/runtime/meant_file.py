"""A new file that notes a checksum of each write, so that what the disk gives back can be held against them.

A saved file is named after the bytes that are read back. Without this, a write that the disk has changed or
cut short would give a file that fits its name, and so passes every later check.
"""

import errno
import io
from collections.abc import Iterator
from typing import IO, Any

from xxhash import xxh3_64, xxh3_64_intdigest

from bondchain.schemas.shards import name_of_chunks

READ_BYTES = 2**20


class MeantFile(io.RawIOBase):
    """A writer may go back only to replace one whole write, as that of an archive does with a header."""

    def __init__(self, file: IO[bytes]) -> None:
        self._file, self._at = file, 0
        self._writes: dict[int, tuple[int, int]] = {}  # By offset, in order: the size and the checksum.
        self._are_patches_whole = True  # An archive that closes after an error breaks the rule.

    def writable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def tell(self) -> int:
        return self._at

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self._at = self._file.seek(offset, whence)
        return self._at

    def write(self, data: Any, /) -> int:
        if size_bytes := memoryview(data).nbytes:
            earlier_bytes, _ = self._writes.get(self._at, (size_bytes, 0))
            self._are_patches_whole &= earlier_bytes == size_bytes
            self._writes[self._at] = size_bytes, xxh3_64_intdigest(data)
            self._file.write(data)
            self._at += size_bytes
        return size_bytes

    def checked_name(self, suffix: str) -> str:
        """The name of its content. Raises OSError unless the file holds what was written, and no more."""
        assert self._are_patches_whole, "a patch replaces one whole write"
        return name_of_chunks(self._read_back(), suffix)

    def _read_back(self) -> Iterator[bytes]:
        self._file.seek(0)
        for left_bytes, checksum in self._writes.values():
            found = xxh3_64()
            while left_bytes > 0 and (chunk := self._file.read(min(left_bytes, READ_BYTES))):
                left_bytes -= len(chunk)
                found.update(chunk)
                yield chunk
            if found.intdigest() != checksum:
                raise changed_by_the_disk()
        if self._file.read(1):
            raise changed_by_the_disk()


def changed_by_the_disk() -> OSError:
    return OSError(errno.EIO, "it gave back other bytes than were written")
