"""A file that lies on no disk. Its bytes are made afresh, a chunk at a time, whenever somebody wants them.

They are those that a disk would have got, so the file has the same name. But whoever writes an archive goes
back to mend each member's header. A first pass therefore only notes those *patches*.
"""

import io
from collections.abc import Callable
from typing import IO, Any, cast

from bondchain.protocol.tasks import HeldFile, TakeChunk
from bondchain.runtime.disk import CHUNK_BYTES
from bondchain.schemas.shards import digest_like


def poured_file(folder: str, suffix: str, fill: Callable[[IO[bytes]], object]) -> HeldFile:
    """As `Disk.write`. Any number of threads may pour the result at once."""
    patches: dict[int, bytes] = {}

    def pour(take: TakeChunk) -> int:
        fill(cast(IO[bytes], spout := _Spout(take, patches)))
        return spout.finish()

    pour(len)
    size_bytes = pour((digest := digest_like("")).update)
    return HeldFile(f"{folder}/{digest.hexdigest()}-{size_bytes}{suffix}", pour)


class _Spout(io.RawIOBase):
    def __init__(self, take: TakeChunk, patches: dict[int, bytes]) -> None:
        self._take, self._patches = take, patches
        self._at = self._end = 0
        self._chunk = bytearray()

    def seek(self, offset: int, whence: int = io.SEEK_SET, /) -> int:
        self._at = offset + (0, self._at, self._end)[whence]
        return self._at

    def write(self, data: Any, /) -> int:
        at, size_bytes = self._at, memoryview(data).nbytes
        self._at += size_bytes
        if at < self._end:
            self._patches[at] = bytes(data)
        elif size_bytes:
            self._end, rest = self._at, memoryview(self._patches.get(at, data)).cast("B")
            assert len(rest) == size_bytes, "a patch replaces one whole write"
            while rest:
                room_bytes = CHUNK_BYTES - len(self._chunk)
                self._chunk += rest[:room_bytes]
                if rest := rest[room_bytes:]:
                    self.finish()
        return size_bytes

    def finish(self) -> int:
        """Hand over the chunk that has been begun, and return the size of the file."""
        chunk, self._chunk = bytes(self._chunk), bytearray()
        if chunk:
            self._take(chunk)
        return self._end
