"""A request or an answer as bytes. Its large arrays are not copied, on either side.

    checksum | length of the header | header, and the arrays' lengths | array | array ...

The checksum covers all that follows it. The header is msgpack, and each array begins at a multiple of 16.
"""

import struct
from collections.abc import Iterable, Sequence
from typing import TypeVar

import msgspec
import numpy as np
import xxhash

from bondchain.mps.tensor import Array

Parcel = tuple[Array, ...]  # Flat arrays of bytes. Only their concatenation matters.

ALIGNMENT = 16
_OPENING = struct.Struct("<QQ")

H = TypeVar("H")


class BadParcel(ValueError):
    """A request or an answer is damaged, or belongs to something else. Nothing has been changed."""


def as_bytes(array: Array) -> Array:
    return array.reshape(-1).view(np.uint8)


def pack(header: msgspec.Struct, arrays: Sequence[Sequence[Array]]) -> Parcel:
    """Each array is given in contiguous pieces."""
    lengths = [sum(piece.nbytes for piece in array) for array in arrays]
    head = np.frombuffer(msgspec.msgpack.encode((header, lengths)), np.uint8)
    pieces: list[Array] = []
    for array, length in zip([[head], *arrays], [head.size, *lengths], strict=True):
        pieces += *map(as_bytes, array), np.zeros(-length % ALIGNMENT, np.uint8)
    opening = np.frombuffer(_OPENING.pack(_checksum(head.size, pieces), head.size), np.uint8)
    return opening, *(piece for piece in pieces if piece.size)


def unpack(parcel: Parcel, kind: type[H]) -> tuple[H, list[Array]]:
    """The header, and the bytes of each array."""
    try:
        whole = as_bytes(parcel[0]) if len(parcel) == 1 else np.concatenate(list(map(as_bytes, parcel)))
        if whole.ctypes.data % ALIGNMENT:
            whole = whole.copy()
        checksum, head_bytes = _OPENING.unpack_from(whole.data)
        body = whole[_OPENING.size :]
        if checksum != _checksum(head_bytes, [body]):
            raise ValueError("its checksum is wrong")
        header, lengths = msgspec.msgpack.decode(body[:head_bytes].data, type=tuple[msgspec.Raw, list[int]])
        arrays, start = [], 0
        for length in head_bytes, *lengths:
            arrays.append(body[start : start + length])
            start += length + -length % ALIGNMENT
        if start != body.size or min(lengths, default=0) < 0:
            raise ValueError("its arrays do not fill it")
        return msgspec.msgpack.decode(header, type=kind), arrays[1:]
    except (ValueError, struct.error, msgspec.DecodeError) as error:
        raise BadParcel(f"a loan's parcel cannot be read: {error}") from error


def _checksum(head_bytes: int, pieces: Iterable[Array]) -> int:
    digest = xxhash.xxh3_64(seed=head_bytes)
    for piece in pieces:
        digest.update(piece.data)
    return digest.intdigest()
