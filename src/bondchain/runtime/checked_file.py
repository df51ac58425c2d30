"""An open file that gives only the bytes that were checked when it was opened.

A program may stay open for days, and is read a little at a time. So the check against its name also notes a
checksum of each block, and every later read compares the block that it takes from the disk with that.
"""

import io
from array import array
from collections.abc import Callable, Iterator
from typing import IO

from xxhash import xxh3_64_intdigest

from bondchain.errors import Corrupt
from bondchain.protocol.files import size_of
from bondchain.schemas.shards import content_of, name_of_chunks, suffix_of

BLOCK_BYTES = 2**16  # A read of any size costs at least this, and its checksum takes 8 bytes of memory.


class CheckedFile(io.BufferedIOBase):
    """As with any file, threads must take turns."""

    def __init__(self, file: IO[bytes], name: str, on_damage: Callable[[], None]) -> None:
        """Takes `file` over. Raises Corrupt unless it fits the name. `on_damage` is for later reads."""
        self._file, self._name, self._on_damage = file, name, on_damage
        self._size, self._position = size_of(name), 0
        self._checksums = array("Q")
        self._last_block = -1, b""  # Its number and its bytes.
        self._damage: Corrupt | None = None
        try:
            if name_of_chunks(self._noted_blocks(), suffix_of(name), like=name) != content_of(name):
                raise Corrupt(f"{name} was damaged")
        except BaseException:
            self.close()
            raise

    def read(self, size: int | None = -1) -> bytes:
        """Raises Corrupt if the disk no longer gives what was checked."""
        stop = self._size if size is None or size < 0 else min(self._size, self._position + size)
        pieces = []
        while self._position < stop:
            number, offset = divmod(self._position, BLOCK_BYTES)
            pieces.append(memoryview(self._block(number))[offset : offset + stop - self._position])
            self._position += len(pieces[-1])
        return b"".join(pieces)

    def seek(self, offset: int, whence: int = io.SEEK_SET) -> int:
        origin = {io.SEEK_SET: 0, io.SEEK_CUR: self._position, io.SEEK_END: self._size}[whence]
        self._position = max(0, origin + offset)
        return self._position

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def close(self) -> None:
        self._file.close()
        super().close()

    def __exit__(self, *_: object) -> None:
        """Damage is raised again here, since a reader such as zipfile turns it into an error of its own."""
        self.close()
        if self._damage:
            raise self._damage

    def _noted_blocks(self) -> Iterator[bytes]:
        """It asks for one block too many, which shows a file that has grown."""
        for number in range(self._size // BLOCK_BYTES + 2):
            if block := self._file.read(BLOCK_BYTES):
                self._checksums.append(xxh3_64_intdigest(block))
                self._last_block = number, block
                yield block

    def _block(self, number: int) -> bytes:
        if number != self._last_block[0]:
            try:
                self._file.seek(number * BLOCK_BYTES)
                block = self._file.read(BLOCK_BYTES)
                if xxh3_64_intdigest(block) != self._checksums[number]:
                    raise Corrupt("its bytes have changed")
            except OSError as error:
                self._damage = Corrupt(f"{self._name} was damaged while it was open: {error}")
                self._on_damage()
                raise self._damage from error
            self._last_block = number, block
        return self._last_block[1]
