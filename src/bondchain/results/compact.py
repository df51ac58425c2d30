"""Very large results in little memory, for the process that puts them together for a cluster.

A float in a list takes 32 bytes, and in an `array` 8. All that assembles and combines results takes either.
The members of a list are too many even so. They wait in a file, the *shelf*, until they are written out.
"""

from array import array
from collections.abc import Callable, Iterable, Iterator, Mapping
from itertools import islice
from typing import IO, Any, NamedTuple, TypeVar, cast

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.results.result import Result
from bondchain.results.tables import SERIES_COLUMNS

SHORTEST_ROW = 16  # A shorter list is hardly larger than an array.
MOST_WALKED = 1024  # Of more items than this, each is so small on average that it is encoded whole.
PIECE_NUMBERS = 2**14  # The short rows of a series are encoded together, up to about so many numbers.

T = TypeVar("T")

_COLLECTIONS = dict, list, tuple, array
_CONTAINERS = Struct, *_COLLECTIONS
_NO_REQUEST = Request()
_encode = msgspec.json.Encoder(enc_hook=array.tolist).encode


class _Shelved(NamedTuple):
    file: IO[bytes]
    start: int
    size_bytes: int

    def json(self) -> bytes:
        self.file.seek(self.start)
        return self.file.read(self.size_bytes)


class Shelf:
    def __init__(self, file: IO[bytes]) -> None:
        self._file = file
        self._by_id: dict[int, tuple[Result, _Shelved]] = {}  # It keeps each stand-in, and so its id.

    def put(self, member: Result) -> Result:
        """Returns a stand-in with no values, which has all that `result_of_list` reads."""
        start = self._file.tell()
        self._file.writelines(json_pieces(member))
        stand_in = _without_values(member)
        self._by_id[id(stand_in)] = stand_in, _Shelved(self._file, start, self._file.tell() - start)
        return stand_in

    def for_writing(self, whole: Result) -> Result:
        """`json_pieces` writes it with its members whole. It is of no other use."""
        found = (self._by_id[id(each)][1] if id(each) in self._by_id else each for each in whole.members)
        return replace(whole, members=tuple(found)) if self._by_id else whole


class FirstValues:
    """In place of a shelf, if only the table of a list's members is wanted."""

    def __init__(self) -> None:
        self._columns: list[str] | None = None

    def put(self, member: Result) -> Result:
        """Returns a stand-in with the values that the table can have, and one more if there are more."""
        own = list(islice(member.observables, SERIES_COLUMNS + 1))
        self._columns = own if self._columns is None else self._columns
        kept: dict[str, Any] = {"plain_bond_dimensions": [max(member.plain_bond_dimensions, default=1)]}
        for field in "observables", "standard_errors", "error_bars", "error_estimates":
            by_name = getattr(member, field)
            kept[field] = {name: by_name[name] for name in own + self._columns if name in by_name}
        return replace(_without_values(member), **kept)


def _without_values(member: Result) -> Result:
    fields = {name: getattr(member, name) for name in member.__struct_fields__ if name != "warnings"}
    emptied = {name: _empty(each) for name, each in fields.items() if isinstance(each, _COLLECTIONS)}
    settings = replace(member.settings, request=_NO_REQUEST)
    return replace(member, **emptied, plain_series=None, settings=settings)


def _empty(collection: object) -> object:
    return {} if isinstance(collection, dict) else ()


class _PointValues(Mapping[str, float]):
    """The observables of one point. The points of a series share one copy of their names."""

    def __init__(self, places: dict[str, int], values: Iterable[float]) -> None:
        self._places, self._values = places, array("d", values)

    def __getitem__(self, name: str) -> float:
        return self._values[self._places[name]]

    def __iter__(self) -> Iterator[str]:
        return iter(self._places)

    def __len__(self) -> int:
        return len(self._places)

    def values(self) -> Any:
        return self._values


def for_series(points: Iterable[Point], has_probes: bool, shrink: Callable[[Point], Point]) -> list[Point]:
    """The points of a run, in order. Those whose values a later one follows keep only what a series needs."""
    kept: list[Point] = []
    places: dict[str, int] = {}
    newest = None  # The place in `kept` of the last point with values, unless that is final.
    for point in points:
        if point.observables and newest is not None:
            older = kept[newest]
            if list(places) != list(older.observables):
                places = {name: place for place, name in enumerate(older.observables)}
            row = cast(dict[str, float], _PointValues(places, older.observables.values()))
            older = replace(older, observables=row, block_gates=[], last_block_layers=[])
            kept[newest] = shrink(
                older if has_probes else replace(older, discarded_weights=[], discarded_amplitudes=[])
            )
        if point.observables:
            newest = None if point.final else len(kept)
        kept.append(point if newest == len(kept) else shrink(point))
    return kept


def compacted(value: T) -> T:
    """A point or a result, with an array in place of each long list of floats."""
    found: Any = value
    if isinstance(value, Struct):
        fields = zip(value.__struct_fields__, msgspec.structs.astuple(value), strict=True)
        filled = ((name, each) for name, each in fields if isinstance(each, _CONTAINERS) and each)
        changed = {name: own for name, each in filled if (own := compacted(each)) is not each}
        found = replace(value, **changed) if changed else value
    elif isinstance(value, dict) and _holds_containers(value.values()):
        found = {key: compacted(each) for key, each in value.items()}
    elif isinstance(value, list) and _holds_containers(value):
        found = list(map(compacted, value))
    elif isinstance(value, list) and len(value) >= SHORTEST_ROW and isinstance(value[0], float):
        found = array("d", value) if set(map(type, value)) == {float} else value
    result: T = found
    return result


def json_pieces(value: Any) -> Iterator[bytes]:
    """Together they are the value's JSON, which is never in memory as a whole."""
    if isinstance(value, _Shelved):
        yield value.json()
    elif isinstance(value, Struct) and _is_plain_object(value):
        fields = zip(value.__struct_encode_fields__, msgspec.structs.astuple(value), strict=True)
        yield from _object_pieces({key: each for key, each in fields if each is not msgspec.UNSET})
    elif isinstance(value, dict) and _holds_containers(value.values()):
        first = next(iter(value.values()))
        is_of_rows = isinstance(first, list | array) and first and not _holds_containers(first)
        yield from (
            _pieces_of_rows(value, 1 + PIECE_NUMBERS // len(first)) if is_of_rows else _object_pieces(value)
        )
    elif isinstance(value, list | tuple) and _holds_containers(value):
        for at, each in enumerate(value):
            yield b"," if at else b"["
            is_walked = len(value) <= MOST_WALKED or isinstance(each, _Shelved)
            yield from json_pieces(each) if is_walked else [_encode(each)]
        yield b"]"
    else:
        yield _encode(value)


def _object_pieces(items: dict[Any, Any]) -> Iterator[bytes]:
    yield b"{"
    for at, (key, each) in enumerate(items.items()):
        yield b"," * bool(at) + _encode(str(key)) + b":"
        yield from json_pieces(each)
    yield b"}"


def _pieces_of_rows(rows: dict[Any, Any], count: int) -> Iterator[bytes]:
    """So many rows go into each."""
    items = iter(rows.items())
    for start in range(0, len(rows), count):
        yield (b"," if start else b"{") + _encode(dict(islice(items, count)))[1:-1]
    yield b"}"


def _is_plain_object(value: Struct) -> bool:
    config = value.__struct_config__
    return not (config.array_like or config.omit_defaults or config.tag)


def _holds_containers(items: Any) -> bool:
    return isinstance(next(iter(items), None), _CONTAINERS)
