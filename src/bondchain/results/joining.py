"""One series from two: that of a run, after that of the run which it continues.

following.py has seen to it that they fit. So joining only appends, and an error that one part lacks is None.
"""

from bisect import bisect_right
from collections.abc import Callable, Mapping, Sequence
from itertools import islice
from typing import Any, NamedTuple, get_args, get_origin

from msgspec import UNSET, Raw, msgpack
from msgspec.structs import asdict, fields, replace

from bondchain.results.error_bars import not_converged_warning
from bondchain.results.result import Result, Series

# The fields of a series that hold errors, each with the field of their values.
ERRORS_OF = {
    f"plain_{prefix}{kind}": values
    for prefix, values in (("", "plain_observables"), ("correlation_", "plain_correlations"))
    for kind in ("error_bars", "error_estimates", "standard_errors")
} | {"plain_entropy_standard_errors": "plain_entropies"}
# What only one of two runs may have, and what stands for it in the other. Old releases lack the last two.
MAY_BE_MISSING = dict.fromkeys(ERRORS_OF) | {"log_fidelity_pessimistic": None, "magnification": 1.0}
DOES_NOT_FIT = "The earlier run's series has other readings, so this series has only its own points."
LOST_EARLIER = "The tolerance is not met, as some values had lost their error bars in the earlier run."
_BARS = "plain_error_bars", "plain_correlation_error_bars"


class Column(NamedTuple):
    """Names a list in a series that has an entry for each point."""

    field: str
    key: Any = None  # If the field is a dictionary of such lists.


def columns_of(series: Series) -> dict[Column, Sequence[Any]]:
    """Those that it has."""
    return {
        Column(field, key): entries
        for field, own in asdict(series).items()
        if field != "request" and own is not UNSET
        for key, entries in (own.items() if isinstance(own, Mapping) else [(None, own)])
        if len(entries)
    }


def read_series(packed: bytes, shrink: Callable[[Any], Any]) -> Series:
    """From MessagePack. Each entry goes through `shrink` as it is read, so a long series stays small."""

    def read(raw: bytes | Raw, kind: Any) -> Any:
        *keys, inner = get_args(kind)
        if keys:
            by_key = msgpack.decode(raw, type=dict[Any, Raw])
            return {key: read(column, inner) for key, column in by_key.items()}
        if get_origin(inner) is not list:
            return shrink(msgpack.decode(raw, type=kind))
        decode = msgpack.Decoder(inner).decode
        return [shrink(decode(entry)) for entry in msgpack.decode(raw, type=list[Raw])]

    stored = msgpack.decode(packed, type=dict[str, Raw])
    stored.pop("request", None)
    own = (field for field in fields(Series) if field.encode_name in stored)
    return Series(**{field.name: read(stored[field.encode_name], field.type) for field in own})


def continued(earlier: Series | None, result: Result, ends_in_kick: bool = False) -> Result:
    """The result of a run that began where the earlier series ends, with that series before its own.

    A smaller cap of a ladder has only its own points, since the earlier ones are not what it would have read.
    If the earlier `ends_in_kick`, that kick opens the next layers, and its point is none of `every_layers`.
    """
    if not earlier or (own := result.plain_series) is None:
        return result
    idle_count = int(result.start_layer < 0)  # Within one circuit too, an idle step counts as a gate.
    first_layer, first_gate = earlier.plain_layers[-1] + idle_count, earlier.gate_indices[-1] + idle_count
    series, warnings = _counting_on(own, first_layer, first_gate), result.warnings
    if own and _values_in(own) != _values_in(earlier):  # A release that checked less has confirmed the job.
        warnings = [*warnings, DOES_NOT_FIT]
    else:
        repeated_count = bisect_right(own.plain_layers, result.start_layer)
        drops_last = bool(ends_in_kick and result.depth and result.settings.request.every_layers)
        series = _one_after_the_other(earlier, series, max(1, len(earlier) - drops_last), repeated_count)
    whole = _with_series(replace(result, warnings=warnings), series, first_layer)

    def counted_on(rung: Result) -> Result:
        return _with_series(
            rung, _counting_on(rung.plain_series or own, first_layer, first_gate), first_layer
        )

    largest = (_with_series(rung, series, first_layer) for rung in result.ladder[-1:])
    ladder = *map(counted_on, result.ladder[:-1]), *largest
    return replace(whole, ladder=ladder, ahead=tuple(map(counted_on, result.ahead)))


def _values_in(series: Series) -> set[Column]:
    return {each for each in columns_of(series) if each.field not in MAY_BE_MISSING}


def _counting_on(later: Series, first_layer: int, first_gate: int) -> Series:
    return replace(
        later,
        plain_layers=[first_layer + layer for layer in later.plain_layers],
        gate_indices=[first_gate + index for index in later.gate_indices],
    )


def _one_after_the_other(earlier: Series, later: Series, kept_count: int, repeated_count: int) -> Series:
    """The earlier's first points are kept. The later's first only repeat the earlier's last."""
    firsts, seconds = columns_of(earlier), columns_of(later)
    last_compared = max((at for at, is_so in enumerate(earlier.is_compared) if is_so), default=None)
    patterns = {each: entries[-1] for each, entries in (seconds | firsts).items()}
    # Wherever there are bars, the estimates must tell which points were compared at all.
    patterns |= {
        each._replace(field=each.field.replace("bars", "estimates")): pattern
        for each, pattern in patterns.items()
        if each.field in _BARS
    }
    joined: dict[str, Any] = {
        field: {} if isinstance(own, Mapping) else []
        for field, own in asdict(later).items()
        if own is not UNSET
    }
    joined.pop("request", None)
    for each, pattern in patterns.items():
        first, second = firsts.get(each), seconds.get(each)
        if first and second and each.field in _BARS and last_compared is not None:
            second = [_still_withheld(first[last_compared], bars) for bars in second]
        if first and second and each.field == "plain_samples":  # The later may have been ended early.
            first = [shots[: len(second[0])] for shots in first]
        if not (first and second):
            blank = _filled(pattern, MAY_BE_MISSING[each.field]) if each.field in MAY_BE_MISSING else None
            first, second = first or [blank] * len(earlier), second or [blank] * len(later)
        entries = [*islice(first, kept_count), *second[repeated_count:]]
        if each.key is None:
            joined[each.field] = entries
        else:
            joined[each.field][each.key] = entries
    return Series(**joined)


def _still_withheld(before: Any, bars: Any) -> Any:
    """A value that has once lost its bar stays without, as it does within one run."""
    if hasattr(before, "__len__"):
        return list(map(_still_withheld, before, bars)) if _lacks_any(before) else bars
    return None if before is None else bars


def _lacks_any(bars: Any) -> bool:
    return any(map(_lacks_any, bars)) if isinstance(bars, list) else bars is None


def _filled(entry: Any, filler: object) -> object:
    """It has the shape of the entry."""
    return [_filled(each, filler) for each in entry] if hasattr(entry, "__len__") else filler


def _with_series(result: Result, series: Series, first_layer: int) -> Result:
    """What the result says of convergence follows from the whole series. Its own begins at `first_layer`."""
    if not result.error_bars:
        return replace(result, plain_series=series)
    compared = [at for at, is_so in enumerate(series.is_compared) if is_so]
    lost_from = {name: first_layer + layer for name, layer in result.not_converged_from.items()}
    for name, bars in series.plain_error_bars.items():
        if compared and bars[compared[-1]] is None:
            layer = next(series.plain_layers[at] for at in compared if bars[at] is None)
            lost_from[name] = min(layer, lost_from.get(name, layer))
    of_tables = {
        key: _still_withheld(series.plain_correlation_error_bars[key][compared[-1]], bars)
        if compared
        else bars
        for key, bars in result.plain_correlation_error_bars.items()
    }
    outdated = not_converged_warning(result, result.not_converged_from)
    warnings = [each for each in result.warnings if each not in outdated]
    warnings += not_converged_warning(result, lost_from)
    lacks_bars = bool(lost_from) or _lacks_any(list(of_tables.values()))
    until, had_lost_bars = result.tolerance_met_until, result.trust == "bars" and lacks_bars
    misses_tolerance = lacks_bars and result.tolerance_met and result.trust == "bars"
    return replace(
        result,
        plain_series=series,
        error_bars=result.error_bars | dict.fromkeys(lost_from),
        plain_correlation_error_bars=of_tables,
        not_converged_from={name: lost_from[name] for name in result.observables if name in lost_from},
        tolerance_met=False if misses_tolerance else result.tolerance_met,
        tolerance_met_until=None if until is None or had_lost_bars else first_layer + until,
        warnings=[*warnings, LOST_EARLIER] if misses_tolerance else warnings,
    )
