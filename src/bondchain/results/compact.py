"""Very large results in little memory, for the process that puts them together for a cluster.

A float in a list takes 32 bytes, and in an `array` 8. All that assembles and combines results takes either.
"""

from array import array
from collections.abc import Iterator
from typing import Any, TypeVar

import msgspec
from msgspec import Struct
from msgspec.structs import replace

SHORTEST_ROW = 16  # A shorter list is hardly larger than an array.
MOST_WALKED = 1024  # Of more items than this, each is so small on average that it is encoded whole.

T = TypeVar("T")

_CONTAINERS = Struct, dict, list, tuple, array
_encode = msgspec.json.Encoder(enc_hook=array.tolist).encode


def compacted(value: T) -> T:
    """A point or a result, with an array in place of each long list of floats."""
    found: Any = value
    if isinstance(value, Struct):
        fields = {name: getattr(value, name) for name in value.__struct_fields__}
        own = {name: compacted(each) for name, each in fields.items() if isinstance(each, _CONTAINERS)}
        changed = {name: each for name, each in own.items() if each is not fields[name]}
        found = replace(value, **changed) if changed else value
    elif isinstance(value, dict) and _holds_containers(value.values()):
        found = {key: compacted(each) for key, each in value.items()}
    elif isinstance(value, list) and _holds_containers(value):
        found = list(map(compacted, value))
    elif isinstance(value, list) and len(value) >= SHORTEST_ROW and set(map(type, value)) == {float}:
        found = array("d", value)
    result: T = found
    return result


def json_pieces(value: Any) -> Iterator[bytes]:
    """Together they are the value's JSON, which is never in memory as a whole."""
    if isinstance(value, Struct) and _is_plain_object(value):
        fields = zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True)
        yield from _object_pieces({key: each for key, each in fields if each is not msgspec.UNSET})
    elif isinstance(value, dict) and _holds_containers(value.values()):
        yield from _object_pieces(value)
    elif isinstance(value, list | tuple) and _holds_containers(value):
        for at, each in enumerate(value):
            yield b"," if at else b"["
            yield from json_pieces(each) if len(value) <= MOST_WALKED else [_encode(each)]
        yield b"]"
    else:
        yield _encode(value)


def _object_pieces(items: dict[Any, Any]) -> Iterator[bytes]:
    yield b"{"
    for at, (key, each) in enumerate(items.items()):
        yield b"," * bool(at) + _encode(str(key)) + b":"
        yield from json_pieces(each)
    yield b"}"


def _is_plain_object(value: Struct) -> bool:
    config = value.__struct_config__
    return not (config.array_like or config.omit_defaults or config.tag)


def _holds_containers(items: Any) -> bool:
    return isinstance(next(iter(items), None), _CONTAINERS)
