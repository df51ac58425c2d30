"""JSON that a person may have written. Decoders keep only the last value of a key that is given twice."""

import json
from collections import Counter
from typing import Any

import msgspec


def decode_strictly(text: str | bytes, *, type: Any) -> Any:
    """As `msgspec.json.decode`, which raises DecodeError, but also for a key that an object has twice."""
    decoded = msgspec.json.decode(text, type=type)
    json.loads(text, object_pairs_hook=_check_keys, parse_int=len, parse_float=len)  # No number is needed.
    return decoded


def _check_keys(pairs: list[tuple[str, object]]) -> None:
    if len(dict(pairs)) < len(pairs):
        ((key, _),) = Counter(key for key, _ in pairs).most_common(1)
        raise msgspec.DecodeError(f"the key {key[:60]!r} is given twice")
