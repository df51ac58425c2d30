"""Count the bodies that an HTTP client sends and receives, to tell a slow link from a dead one."""

import time
from collections import Counter
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any

import httpx

SLOWEST_BYTES_PER_S = 100_000
LONGEST_IN_BUFFERS_S = 120.0  # At that speed, ssh's window and the kernel's buffers on both sides of it.

Place = tuple[str, int | None]  # A host and a port.


class Traffic:
    def __init__(self) -> None:
        self._moved_bytes, self._drained_s = Counter[Place](), 0.0

    def moved_bytes(self, server: str) -> int:
        return self._moved_bytes[_place(httpx.URL(server))]

    @property
    def may_be_in_buffers(self) -> bool:
        """Would the slowest link still be carrying what was sent?"""
        return time.monotonic() < self._drained_s

    def watch_request(self, request: httpx.Request) -> None:
        request.stream = _Watched(request.stream, partial(self._note_sent, _place(request.url)))

    def watch_response(self, response: httpx.Response) -> None:
        if isinstance(sent := response.request.stream, _Watched):  # That has arrived.
            self._drained_s -= sent.size_bytes / SLOWEST_BYTES_PER_S
        response.stream = _Watched(response.stream, partial(self._note, _place(response.url)))

    def _note(self, place: Place, size_bytes: int) -> None:
        self._moved_bytes[place] += size_bytes

    def _note_sent(self, place: Place, size_bytes: int) -> None:
        self._note(place, size_bytes)
        now_s = time.monotonic()
        drained_s = max(now_s, self._drained_s) + size_bytes / SLOWEST_BYTES_PER_S
        self._drained_s = min(drained_s, now_s + LONGEST_IN_BUFFERS_S)


class _Watched(httpx.SyncByteStream):
    def __init__(self, stream: Any, note: Callable[[int], None]) -> None:
        self._stream, self._note, self.size_bytes = stream, note, 0

    def __iter__(self) -> Iterator[bytes]:
        for chunk in self._stream:
            self.size_bytes += len(chunk)
            self._note(len(chunk))
            yield chunk

    def close(self) -> None:
        self._stream.close()


def _place(url: httpx.URL) -> Place:
    return url.host, url.port
