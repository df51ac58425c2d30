"""A message as frames: its length and its msgpack, and then the raw bytes of its large arrays.

Those are sent from where they lie, which is safe because sites are immutable, and received in place.
"""

from typing import Any, Protocol

import msgspec
import numpy as np

from bondchain.protocol.messages import Message
from bondchain.runtime.stream import FRAME_BYTES

INLINE_BYTES = FRAME_BYTES // 2  # Smaller arrays are cheaper to copy into the msgpack than to give a frame.
MALFORMED = ValueError, TypeError, MemoryError, RecursionError


class Source(Protocol):
    def receive(self) -> bytearray: ...
    def receive_into(self, data: memoryview) -> None: ...


class FrameWriter:
    """Call it from one thread at a time."""

    def __init__(self) -> None:
        self._array_frames: list[memoryview] = []
        self._encoder = msgspec.msgpack.Encoder(enc_hook=self._set_aside)

    def frames(self, message: Message) -> list[memoryview]:
        head = bytearray(8)
        self._encoder.encode_into(message, head, 8)
        head[:8] = (len(head) - 8).to_bytes(8)
        array_frames, self._array_frames = self._array_frames, []
        return _cut(memoryview(head)) + array_frames

    def _set_aside(self, array: np.ndarray) -> tuple[str, tuple[int, ...], memoryview | None]:
        data = _bytes_of(np.ascontiguousarray(array))
        if array.nbytes <= INLINE_BYTES:
            return array.dtype.str, array.shape, data
        self._array_frames += _cut(data)
        return array.dtype.str, array.shape, None


class FrameReader:
    def __init__(self, source: Source) -> None:
        self._source = source
        self._decoder: msgspec.msgpack.Decoder[Message] = msgspec.msgpack.Decoder(
            Message, dec_hook=self._read_array
        )

    def read(self, head: bytearray) -> Message:
        """The message that begins with this frame. It raises one of MALFORMED if there is none."""
        while len(head) < 8 + int.from_bytes(head[:8]):
            head += self._source.receive()
        return self._decoder.decode(memoryview(head)[8:])

    def _read_array(self, _: type, description: Any) -> np.ndarray:
        dtype, shape, inline = description
        array = np.empty(shape, dtype)
        if array.dtype.kind not in "biufc":
            raise ValueError(f"an array of {dtype}")
        if inline is not None:
            _bytes_of(array)[:] = inline
            return array
        for frame in _cut(_bytes_of(array)):
            self._source.receive_into(frame)
        return array


def _bytes_of(array: np.ndarray) -> memoryview:
    return array.reshape(-1).view(np.uint8).data


def _cut(view: memoryview) -> list[memoryview]:
    return [view[start : start + FRAME_BYTES] for start in range(0, len(view), FRAME_BYTES)]
