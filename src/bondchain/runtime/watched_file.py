"""A file whose reads and writes another thread can follow and stop, as it can a long gate (mps/watch.py)."""

from typing import IO, Any, cast

from bondchain.mps.watch import Stopped, Watch

STEP_BYTES = 2**22  # Bytes are counted so many at a time, so that a mere trickle does not pass for progress.


def watched(file: IO[bytes], watch: Watch) -> IO[bytes]:
    return cast(IO[bytes], _WatchedFile(file, watch))


class _WatchedFile:
    def __init__(self, file: IO[bytes], watch: Watch) -> None:
        self._file, self._watch, self._uncounted_bytes = file, watch, 0

    def __getattr__(self, name: str) -> Any:
        return getattr(self._file, name)

    def read(self, size: int = -1) -> bytes:
        self._count(len(data := self._file.read(size)))
        return data

    def write(self, data: bytes) -> int:
        self._count(size := self._file.write(data))
        return size

    def _count(self, size_bytes: int) -> None:
        self._uncounted_bytes += size_bytes
        if self._uncounted_bytes >= STEP_BYTES:
            self._watch.term_count += self._uncounted_bytes
            self._uncounted_bytes = 0
            if self._watch.is_stopped:
                raise Stopped
