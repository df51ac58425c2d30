"""A coordinator's own disk, which it gives up on when a read hangs, as it would on another machine.

No read can be called off. So each is made by a thread of its own, which is left behind if it hangs.
"""

import threading
from collections.abc import Callable
from concurrent.futures import Future, wait
from functools import partial
from typing import IO, Any, TypeVar, cast

from bondchain.mps.watch import Watch
from bondchain.protocol.files import size_of
from bondchain.runtime.checked_file import BLOCK_BYTES
from bondchain.runtime.disk import Disk

LOOK_EVERY_S = 0.25

T = TypeVar("T")


class ImpatientDisk(Disk):
    def open(self, name: str, watch: Watch | None = None) -> IO[bytes]:
        """This, and any read of the file, may raise ReadHangs."""
        file = self._unless_it_hangs(name, partial(super().open, name, watch))
        if size_of(name) <= BLOCK_BYTES:  # All of it is in memory now.
            return file
        return cast(IO[bytes], _ImpatientFile(file, partial(self._unless_it_hangs, name)))

    def _unless_it_hangs(self, name: str, read: Callable[[], T]) -> T:
        outcome: Future[T] = Future()

        def settle() -> None:
            try:
                outcome.set_result(read())
            except BaseException as error:
                outcome.set_exception(error)

        try:
            threading.Thread(target=settle, name="read", daemon=True).start()
        except RuntimeError:  # There is no memory for a thread.
            return read()
        while not wait([outcome], LOOK_EVERY_S).done:
            self._system.reads.check(name)
        return outcome.result()


class _ImpatientFile:
    def __init__(self, file: IO[bytes], unless_it_hangs: Callable[[Callable[[], bytes]], bytes]) -> None:
        self._file, self._unless_it_hangs = file, unless_it_hangs
        self._hang: TimeoutError | None = None

    def __getattr__(self, name: str) -> Any:
        if self._hang:  # The thread that was left behind may move the file's position at any time.
            raise self._hang
        return getattr(self._file, name)

    def read(self, size: int = -1) -> bytes:
        if self._hang:
            raise self._hang
        try:
            return self._unless_it_hangs(partial(self._file.read, size))
        except TimeoutError as error:
            self._hang = error
            raise

    def __enter__(self) -> "_ImpatientFile":
        return self

    def __exit__(self, *details: Any) -> None:
        if not self._hang:  # Closing would wait for the read.
            self._file.__exit__(*details)
