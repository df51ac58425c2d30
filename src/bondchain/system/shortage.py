"""Libraries that run out of memory do not always raise MemoryError. Then a shortage would pass for a bug."""

import msgspec

_encoder = msgspec.msgpack.Encoder()


def packed(value: object) -> bytearray:
    """As `msgpack.encode`, for a value that may be large.

    That function crashes the process if its output cannot grow (msgspec 0.23). This one raises MemoryError.
    """
    _encoder.encode_into(value, data := bytearray())
    return data


def is_for_lack_of_memory(error: BaseException | None) -> bool:
    """Also if it only followed a MemoryError. A BytesIO that cannot grow is closed, to zipfile's surprise."""
    while error is not None and not isinstance(error, MemoryError):
        error = error.__cause__ or error.__context__
    return error is not None
