"""When a point of a series was read, as its user counts: by a Hamiltonian's time, or else by layers."""

from bisect import bisect_left
from collections.abc import Sequence

from bondchain.results.fields import ResultFields, Series


def axis_of(series: Series) -> tuple[str, Sequence[float]]:
    """The axis's title, and each point's place on it."""
    return ("time", series.plain_times) if series.plain_times else ("layer", series.plain_layers)


def place_of(series: Series, layer: int) -> float:
    """On that axis. Between two points of a Hamiltonian it is the later one's time."""
    if not (times := series.plain_times):
        return layer
    return times[min(bisect_left(series.plain_layers, layer), len(times) - 1)]


def moment_at(result: ResultFields, layer: int) -> str:
    """Such as "layer 1,200" or "t = 2.5"."""
    series = result.plain_series
    return f"t = {place_of(series, layer):.6g}" if series and series.plain_times else f"layer {layer:,}"
