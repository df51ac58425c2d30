"""A coordinator holds the entries of runs that have ended as bytes, and decodes one when it is asked for.

A year of a lab has over 100,000 jobs, which as objects would take 5 KiB each. The entries that are still
in use are held *unpacked*. So whatever the leader does often must go through those only, or through the
`header` of each packed one. See journal/surviving/kept-runs.md.
"""

import struct
import zlib
from collections.abc import Callable, Iterator, Mapping, MutableMapping
from functools import lru_cache
from typing import Any, Generic, TypeVar

import msgspec

from bondchain.mps.gate import Truncation
from bondchain.protocol.ledger.entries import Inputs, Job, LedgerEntry, Run, Saved, SavedPoint, Spec

MOST_PACKED_BYTES = 2**13  # A larger entry would take long to decode at each look.
DECODED_ENTRIES = 1024  # So many of each kind stay decoded after they were last asked for.

T = TypeVar("T")

_HEADER = struct.Struct("<dII")
_WINDOW_BITS, _MEMORY_LEVEL = -11, 4  # Small, as setting up zlib takes longer than compressing an entry.
# Most of an entry is the names of its fields, and their defaults.
_USUAL_BYTES = msgspec.msgpack.encode(
    (
        Saved(
            points=(SavedPoint(0, "/points/.point", True),), copies={"/input/.program": (), ".request": ()}
        ),
        Run("", Spec("", "", "", Inputs("", "", Truncation(1), may_read_locally=True), 0, 0), 0.0, "done"),
    )
)


class Entries(MutableMapping[str, T], Generic[T]):
    """By id, in the order in which they were first put. Any thread may read it."""

    def __init__(self, kind: type[T]) -> None:
        self._all: dict[str, T | bytes] = {}
        self.unpacked: dict[str, T] = {}
        self._kind = kind  # And not its unpacker, since an excerpt of the ledger is pickled for a child.

    @property
    def _unpack(self) -> Callable[[bytes], T]:
        return _UNPACKERS[self._kind]

    def put(self, name: str, value: T, encoded: bytes, may_pack: bool) -> None:
        if may_pack and len(encoded) <= MOST_PACKED_BYTES:
            packer = zlib.compressobj(1, zlib.DEFLATED, _WINDOW_BITS, _MEMORY_LEVEL, zdict=_USUAL_BYTES)
            self._all[name] = _HEADER.pack(*_header_of(value)) + packer.compress(encoded) + packer.flush()
            self.unpacked.pop(name, None)
        else:
            self[name] = value

    def holds(self, name: str, value: T) -> bool:
        """Is this the very value that it has given? One that is decoded again can only be an equal one."""
        return self.unpacked[name] is value if name in self.unpacked else self.get(name) == value

    def packed(self, name: str) -> bytes:
        """Empty if it is held unpacked."""
        return found if isinstance(found := self._all[name], bytes) else b""

    def header(self, name: str) -> tuple[float, int, int] | None:
        """Of a job or a run: when it ended, and `digest_of` its upload and of its command."""
        if (found := self._all.get(name)) is None:
            return None
        return _HEADER.unpack_from(found) if isinstance(found, bytes) else _header_of(found)

    def __getitem__(self, name: str) -> T:
        found = self._all[name]
        return self._unpack(found) if isinstance(found, bytes) else found

    def get(self, name: str, default: Any = None) -> Any:
        found = self._all.get(name, default)
        return self._unpack(found) if isinstance(found, bytes) else found

    def __setitem__(self, name: str, value: T) -> None:
        self._all[name] = self.unpacked[name] = value

    def __delitem__(self, name: str) -> None:
        del self._all[name]
        self.unpacked.pop(name, None)

    def __contains__(self, name: object) -> bool:
        return name in self._all

    def __iter__(self) -> Iterator[str]:
        return iter(self._all)

    def __len__(self) -> int:
        return len(self._all)

    def copy(self) -> Mapping[str, T]:
        copy = object.__new__(Entries)
        copy._all, copy.unpacked, copy._kind = self._all.copy(), self.unpacked.copy(), self._kind
        return copy


def digest_of(seal_or_command: bytes) -> int:
    """It only narrows a search. A seal begins with the upload's own digest."""
    return zlib.crc32(seal_or_command[:16])


def _header_of(value: object) -> tuple[float, int, int]:
    if not isinstance(value, LedgerEntry):
        return 0.0, 0, 0
    command = (value.spec.command_digest or "").encode()
    return value.ended_at or 0.0, digest_of(value.spec.upload_seal), digest_of(command)


def _unpacker_of(kind: type[T]) -> Callable[[bytes], T]:
    decode = msgspec.msgpack.Decoder(kind).decode

    @lru_cache(DECODED_ENTRIES)
    def unpack(packed: bytes) -> T:
        return decode(zlib.decompressobj(_WINDOW_BITS, _USUAL_BYTES).decompress(packed[_HEADER.size :]))

    return unpack


_UNPACKERS: dict[type, Callable[[bytes], Any]] = {kind: _unpacker_of(kind) for kind in (Run, Saved, Job)}
