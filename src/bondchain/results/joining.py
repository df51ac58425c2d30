"""One series from two: that of a run, after that of the run which it continues."""

from collections.abc import Mapping
from typing import Any

from msgspec.structs import fields, replace

from bondchain.results.result import Result, Series

_NO_FILLER = object()


def continued(earlier: Series | None, result: Result) -> Result:
    """The result of a run that began where the earlier series ends, with that series before its own.

    Every rung of a ladder began from the same state, and so gets the same past.
    """
    if not earlier or result.plain_series is None:
        return result
    return replace(
        result,
        plain_series=_one_after_the_other(earlier, result.plain_series),
        not_converged_from={
            name: earlier.plain_layers[-1] + at for name, at in result.not_converged_from.items()
        },
        ladder=tuple(continued(earlier, rung) for rung in result.ladder),
    )


def is_rectangular(series: Series) -> bool:
    """Does each column that it has have an entry for each point?"""
    columns = (getattr(series, field.name) for field in fields(Series) if field.name != "request")
    lengths = {len(each) for one in columns for each in (one.values() if isinstance(one, dict) else [one])}
    return lengths <= {0, len(series)} and len(series.gate_indices) == len(series)


def _one_after_the_other(earlier: Series, later: Series) -> Series:
    repeated_count = list(later.plain_layers[:1]).count(0)  # A point before any gate is the earlier's last.

    def join(first: Any, second: Any, filler: object) -> Any:
        if isinstance(second, Mapping):
            by_key = {
                key: join(first.get(key, []), second.get(key, []), filler) for key in {**second, **first}
            }
            return {key: column for key, column in by_key.items() if column}
        if filler is not _NO_FILLER and (first or second):
            blank = _filled((first or second)[-1], filler)
            first, second = first or [blank] * len(earlier), second or [blank] * len(later)
        return [*first, *second[repeated_count:]] if first and len(second) == len(later) else []

    later = replace(
        later,
        plain_layers=[earlier.plain_layers[-1] + layer for layer in later.plain_layers],
        gate_indices=[earlier.gate_indices[-1] + index for index in later.gate_indices],
    )
    columns = {
        field.name: join(
            getattr(earlier, field.name), getattr(later, field.name), _filler(field.name, field.type)
        )
        for field in fields(Series)
        if field.name != "request"
    }
    return Series(**columns)


def _filler(name: str, kind: object) -> object:
    """For a column that only one of the two runs has, as when the second has error bars or draws outcomes."""
    if name.endswith("standard_errors"):
        return 0.0
    return None if "None" in str(kind) else _NO_FILLER


def _filled(entry: Any, filler: object) -> object:
    """It has the shape of the entry."""
    return [_filled(entry[at], filler) for at in range(len(entry))] if hasattr(entry, "__len__") else filler
