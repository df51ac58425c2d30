"""A message as bytes: a frame with its msgpack, and then the raw bytes of a packet's large arrays.

Those are sent from where they lie, which is safe because sites are immutable, and received in place.
"""

import math
from typing import Any

import msgspec
import numpy as np

from bondchain.protocol.messages import Envelope, Message
from bondchain.runtime.net.stream import Stream, frame

INLINE_BYTES = 2**17  # Smaller arrays are cheaper to copy into the msgpack than to send by themselves.
_NUMBER_TYPES = {dtype.str: dtype for dtype in map(np.dtype, "?bhilqBHILQfdFD")}


class FrameWriter:
    """Call it from one thread at a time."""

    def __init__(self) -> None:
        self._arrays: list[memoryview] = []
        self._is_packet = False
        self._encoder = msgspec.msgpack.Encoder(enc_hook=self._set_aside)

    def pieces(self, message: Message) -> list[memoryview]:
        """What to write to a stream, one after another."""
        self._is_packet = isinstance(message, Envelope)
        head = frame(self._encoder.encode(message))
        arrays, self._arrays = self._arrays, []
        return [head, *arrays]

    def _set_aside(self, array: np.ndarray) -> tuple[str, tuple[int, ...], memoryview | None]:
        """What stands for an array in the msgpack: its type, its shape, and its bytes unless they follow."""
        data = _bytes_of(np.ascontiguousarray(array))
        if array.nbytes <= INLINE_BYTES or not self._is_packet:
            return array.dtype.str, array.shape, data
        self._arrays.append(data)
        return array.dtype.str, array.shape, None


class FrameReader:
    def __init__(self, stream: Stream, most_bytes: int) -> None:
        self.stream, self._most_bytes, self._room_bytes = stream, most_bytes, 0
        self._decoder = msgspec.msgpack.Decoder(Message, dec_hook=self._read_array)

    def read(self) -> Message:
        """Raises OSError if the stream ends. Bytes that are no message may raise any exception."""
        self._room_bytes = self._most_bytes
        message: Message = self._decoder.decode(self.stream.receive(self._most_bytes))
        return message

    def _read_array(self, _: type, description: Any) -> np.ndarray:
        dtype, shape, inline = description
        self._room_bytes -= math.prod(map(int, shape)) * _NUMBER_TYPES[dtype].itemsize
        if self._room_bytes < 0:
            raise ValueError("its arrays are too large")
        array = np.empty(shape, _NUMBER_TYPES[dtype])
        if inline is None:
            self.stream.receive_into(_bytes_of(array))
        else:
            _bytes_of(array)[:] = inline
        return array


def _bytes_of(array: np.ndarray) -> memoryview:
    return array.reshape(-1).view(np.uint8).data
