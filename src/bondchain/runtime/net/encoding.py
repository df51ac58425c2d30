"""A message as bytes: a frame with its msgpack, and then a packet's large arrays or its cargo, raw.

Those are sent from where they lie, which is safe because sites are immutable, and received in place. A
cargo's pieces may be small or strided. Its stream's thread copies those together, a portion at a time.
"""

import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import accumulate
from typing import Any

import msgspec
import numpy as np

from bondchain.mps.native import empty_in_pages
from bondchain.protocol.groups import Cargo
from bondchain.protocol.messages import Envelope, Message
from bondchain.runtime.net.precedence import INWARD
from bondchain.runtime.net.stream import Charge, Stream, frame, silent_s
from bondchain.system.shortage import packed

INLINE_BYTES = 2**17  # Smaller arrays are cheaper to copy into the msgpack than to send by themselves.
PORTION_BYTES = 2**20  # Between two portions of a cargo, others may get their turn on the link.
STALLED_AFTER_S = 0.25  # An array of which nothing has come for so long holds up no copy.
_NUMBER_TYPES = {dtype.str: dtype for dtype in map(np.dtype, "?bhilqBHILQfdFD")}
VALUE_BYTES = 96  # The most that one value of msgpack takes once it is decoded, although it may be one byte.
VALUES_PER_CHARGE = 2**12  # Counting them takes a millisecond.
DECODED_GROWTH = 4  # A guest's frame may grow to so many times the limit for a frame.
# By the first byte of a value of msgpack: how many more it always has, and how many of those give a length.
_FIXED_BYTES = {0xA0 + length: length for length in range(32)} | dict(
    zip(
        range(0xC4, 0xE0),
        [1, 2, 4, 2, 3, 5, 4, 8, *[1, 2, 4, 8] * 2, 2, 3, 5, 9, 17, 1, 2, 4, 2, 4, 2, 4],
        strict=True,
    )
)
_LENGTH_BYTES = dict(zip(b"\xc4\xc5\xc6\xc7\xc8\xc9\xd9\xda\xdb", [1, 2, 4] * 3, strict=True))
_TEXTS = {*range(0xA0, 0xC0), *range(0xD9, 0xDC)}


ReceiveArray = Callable[[Stream, memoryview, bool], None]  # Its last argument says whether that is a cargo.


def portions(data: memoryview) -> Iterator[memoryview]:
    return (data[start : start + PORTION_BYTES] for start in range(0, len(data), PORTION_BYTES))


def portions_of(cargo: Cargo) -> Iterator[memoryview]:
    """Each is valid until the next is taken."""
    buffer, used = np.empty(min(cargo.size_bytes, 2 * PORTION_BYTES), np.uint8), 0
    for run in (run for piece in cargo.pieces for run in _runs_of(piece)):
        is_sent_in_place = run.flags.c_contiguous and run.nbytes >= PORTION_BYTES // 4
        if used and (is_sent_in_place or used >= PORTION_BYTES):
            yield buffer[:used].data
            used = 0
        if is_sent_in_place:
            yield from portions(_bytes_of(run))
        else:
            buffer[used : used + run.nbytes].view(run.dtype).reshape(run.shape)[...] = run
            used += run.nbytes
    if used:
        yield buffer[:used].data


def _runs_of(piece: np.ndarray) -> Iterator[np.ndarray]:
    """Each is contiguous, or no larger than a portion."""
    if piece.flags.c_contiguous or piece.nbytes <= PORTION_BYTES:
        yield piece
    elif row_count := PORTION_BYTES // piece[0].nbytes:
        yield from (piece[top : top + row_count] for top in range(0, len(piece), row_count))
    else:
        yield from (run for row in piece for run in _runs_of(row))


class FrameWriter:
    """Call it from one thread at a time."""

    def __init__(self) -> None:
        self._arrays: list[memoryview] = []
        self._is_packet = False
        self._encoder = msgspec.msgpack.Encoder(enc_hook=self._set_aside)

    def pieces(self, message: Message) -> list[memoryview]:
        """What to write to a stream, one after another. The portions of any cargo must follow."""
        self._is_packet, self._arrays = isinstance(message, Envelope), []  # The last call may have raised.
        head = frame(packed(message, self._encoder))
        arrays, self._arrays = self._arrays, []
        return [head, *arrays]

    def _set_aside(self, array: np.ndarray | Cargo) -> tuple[object, ...]:
        """What stands for an array in the msgpack: its type, its shape, and its bytes unless they follow."""
        if isinstance(array, Cargo):
            return tuple((piece.dtype.str, piece.shape) for piece in array.pieces)
        data = _bytes_of(np.ascontiguousarray(array))
        if array.nbytes <= INLINE_BYTES or not self._is_packet:
            return array.dtype.str, array.shape, data
        self._arrays.append(data)
        return array.dtype.str, array.shape, None


class FrameReader:
    def __init__(
        self,
        stream: Stream,
        most_bytes: int,
        charge: Charge | None = None,
        receive_array: ReceiveArray | None = None,
    ) -> None:
        """`charge` is for a guest. It is told of the frame, of what that decodes to, and of each array.

        Only then is there also a limit on what the frame decodes to.
        """
        self.stream, self._most_bytes, self._room_bytes, self._charge = stream, most_bytes, 0, charge
        self._receive_array = receive_array  # A pretended link's.
        self._decoder = msgspec.msgpack.Decoder(Message, dec_hook=self._read_array)

    def read(self) -> Message:
        """Raises OSError if the stream ends. Bytes that are no message may raise any exception."""
        return self.decode(self.next_frame())

    def next_frame(self) -> memoryview:
        """Nothing follows that of a report. Any other must be decoded before the next is read."""
        if self._charge is None:
            data = self.stream.receive(self._most_bytes)
        else:
            data = self.stream.receive(self._most_bytes, self._charge)
            self._room_bytes = DECODED_GROWTH * self._most_bytes
            for size_bytes in decoded_sizes(data):
                self._take(size_bytes)
        return data

    def decode(self, data: memoryview) -> Message:
        self._room_bytes = self._most_bytes
        message: Message = self._decoder.decode(data)
        return message

    def _read_array(self, kind: type, description: Any) -> np.ndarray | Cargo:
        if kind is Cargo:
            return self._read_cargo(description)
        dtype, shape, inline = description
        self._take(math.prod(map(int, shape)) * _NUMBER_TYPES[dtype].itemsize)
        if inline is not None:
            array = np.empty(shape, _NUMBER_TYPES[dtype])
            _bytes_of(array)[:] = inline
        else:
            array = empty_in_pages(math.prod(shape), _NUMBER_TYPES[dtype]).reshape(shape)
            with INWARD.crossing(self._is_moving):
                self._receive(_bytes_of(array), is_cargo=False)
        return array

    def _read_cargo(self, forms: list[tuple[str, list[int]]]) -> Cargo:
        sizes = [math.prod(map(int, shape)) * _NUMBER_TYPES[dtype].itemsize for dtype, shape in forms]
        self._take(sum(sizes))
        data = empty_in_pages(sum(sizes))
        if data.size:
            with INWARD.crossing(self._is_moving):
                self._receive(data.data, is_cargo=True)
        starts = accumulate(sizes, initial=0)
        return Cargo(
            [
                np.ndarray(shape, dtype, data, start)
                for (dtype, shape), start in zip(forms, starts, strict=False)
            ]
        )

    def _is_moving(self) -> bool:
        with suppress(OSError):  # Another thread may close it at any moment.
            return silent_s(self.stream.socket) < STALLED_AFTER_S
        return False

    def _receive(self, data: memoryview, is_cargo: bool) -> None:
        if self._receive_array:
            self._receive_array(self.stream, data, is_cargo)
        else:
            self.stream.receive_into(data)

    def _take(self, size_bytes: int) -> None:
        if not 0 <= size_bytes <= self._room_bytes:
            raise ValueError("it is too large")
        self._room_bytes -= size_bytes
        if self._charge:
            self._charge(size_bytes)


def decoded_sizes(data: memoryview) -> Iterator[int]:
    """The most memory that this msgpack takes when decoded, in parts, so that counting can end early."""
    at = value_count = text_bytes = 0
    while at < len(data):
        first, value_count = data[at], value_count + 1
        if value_count == VALUES_PER_CHARGE:
            yield VALUE_BYTES * value_count
            value_count = 0
        size_bytes = _FIXED_BYTES.get(first, 0)
        if width := _LENGTH_BYTES.get(first):
            size_bytes += int.from_bytes(data[at + 1 : at + 1 + width])
        at, text_bytes = at + 1 + size_bytes, text_bytes + size_bytes * (first in _TEXTS)
    if at > len(data):
        raise ValueError("it is cut short")
    yield len(data) + 3 * text_bytes + VALUE_BYTES * value_count  # One wide character widens a whole text.


def _bytes_of(array: np.ndarray) -> memoryview:
    return array.reshape(-1).view(np.uint8).data
