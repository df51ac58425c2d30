"""Libraries that run out of memory do not always raise MemoryError. Then a shortage would pass for a bug."""

import mmap

import msgspec

SPARE_BYTES = 2**28  # A process that could have so much more is not short of memory.

_encoder, _json_encoder = msgspec.msgpack.Encoder(), msgspec.json.Encoder()


def packed(value: object, encoder: msgspec.msgpack.Encoder | msgspec.json.Encoder = _encoder) -> bytearray:
    """As `msgpack.encode`, for a value that may be large.

    That function crashes the process if its output cannot grow (msgspec 0.23). This one raises MemoryError.
    """
    encoder.encode_into(value, data := bytearray())
    return data


def as_json(value: object) -> bytes:
    """Likewise, in place of `json.encode`."""
    return bytes(packed(value, _json_encoder))


def is_for_lack_of_memory(error: BaseException | None) -> bool:
    """Also if it only followed a MemoryError. A BytesIO that cannot grow is closed, to zipfile's surprise."""
    while error is not None and not isinstance(error, MemoryError):
        error = error.__cause__ or error.__context__
    return error is not None


def is_short_of_memory() -> bool:
    """If not, whoever was just refused memory had asked for too much. The test touches no page."""
    try:
        mmap.mmap(-1, SPARE_BYTES, flags=mmap.MAP_PRIVATE).close()
    except (OSError, MemoryError):
        return True
    return False
