"""Set each bar and estimate beside the true error of its value, and sum up how well they did."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, fields
from typing import Any, Self

import numpy as np

from benchmarks.calibration.collect import Ladder
from bondchain.results.error_bars import errors_over_time, with_error_bars
from bondchain.results.evidence import Comparison, Evidence
from bondchain.results.result import Result

NEGLIGIBLE = 1e-7  # Smaller errors are left out: a symmetry fixes the value, or no truncation has reached it.
GROSS_ERROR, GROSS_BARS = 0.03, 3  # No value is to be off by both.
KINDS = ["local", "string", "table", "sum"]


@dataclass(frozen=True)
class Cases(Evidence):
    """Values that truncation has changed: the rule's evidence about each, and the outcome."""

    error: np.ndarray
    bar: np.ndarray  # NaN where it was withheld.
    estimate: np.ndarray
    worst_error: np.ndarray  # Of its job, at the same cap and point: see `jobs_of`.
    kind: np.ndarray
    cap: np.ndarray
    smaller_cap: np.ndarray
    truncation_error: np.ndarray  # Of the whole chain.

    @classmethod
    def join(cls, parts: list[Self]) -> Self:
        return cls(*(np.concatenate([getattr(part, each.name) for part in parts]) for each in fields(cls)))

    def where(self, chosen: np.ndarray) -> Self:
        return type(self)(*(getattr(self, each.name)[chosen] for each in fields(self)))


def columns(observables: dict[str, list], tables: dict[str, list]) -> np.ndarray:
    """[point, value]: the observables of a series, and then its tables row by row. None becomes NaN."""
    flat = [np.array(table, float).reshape(len(table), -1) for table in tables.values()]
    return np.hstack([np.array(list(observables.values()), float).T, *flat])


def errors_of(ladder: Ladder, rung: Result) -> np.ndarray:
    exact = columns(ladder.exact_observables, ladder.exact_correlations)
    return columns(rung.series.observables, rung.series.correlations) - exact


def kinds_of(ladder: Ladder) -> tuple[np.ndarray, np.ndarray]:
    """The kind of each column, and whether it counts: the lower half of a ZZ table repeats the upper."""
    kinds = [name.split()[0] for name in ladder.exact_observables]
    counts = [True] * len(kinds)
    for tables in ladder.exact_correlations.values():
        kinds += ["table"] * np.size(tables[0])
        counts += np.triu(np.ones_like(tables[0], bool)).ravel().tolist()
    return np.array(kinds), np.array(counts)


def jobs_of(ladder: Ladder) -> np.ndarray:
    """For each column, the number of its *job*: one sum, one table, or one Pauli pattern along the chain."""
    names = ladder.exact_observables
    patterns = [name if name.startswith("sum") else name.rstrip().translate(_NO_DIGITS) for name in names]
    return np.unique(patterns + ["table"] * (len(kinds_of(ladder)[0]) - len(names)), return_inverse=True)[1]


def pairs_of(ladder: Ladder, most_ratio: float | None = None) -> Iterator[tuple[Result, Result]]:
    """Each cap with its half; or with every smaller cap down to `most_ratio` times smaller."""
    for larger in ladder.rungs:
        for smaller in ladder.rungs:
            ratio = larger.settings.max_bond / smaller.settings.max_bond
            if ratio == 2 or 1 < ratio <= (most_ratio or 0):
                yield smaller, larger


def cases_of(ladder: Ladder, most_ratio: float | None = None) -> Cases:
    (kinds, counts), jobs, parts = kinds_of(ladder), jobs_of(ladder), []
    for smaller, larger in pairs_of(ladder, most_ratio):
        comparison = Comparison(smaller, larger)
        bars, estimates = errors_over_time(comparison)
        caps = [np.full(len(kinds), rung.settings.max_bond) for rung in (larger, smaller)]
        for at, errors in enumerate(np.abs(errors_of(ladder, larger))):
            seen = comparison.evidence(at)
            evidence = (getattr(seen, each.name) for each in fields(Evidence))
            truncation_error = np.full(len(kinds), larger.series.truncation_error[at])
            np.maximum.at(by_job := np.zeros(jobs.max() + 1), jobs, errors)
            cases = Cases(
                *evidence, errors, bars[at], estimates[at], by_job[jobs], kinds, *caps, truncation_error
            )
            parts.append(cases.where(counts & (errors > NEGLIGIBLE)))
    return Cases.join(parts)


def summary(cases: Cases) -> dict[str, Any]:
    """Coverage is the share of the bars given that hold the exact value. Width is a bar over its error."""
    given = cases.where(~np.isnan(cases.bar))
    figures = {"cases": len(cases.bar), "bars": len(given.bar)}
    if not len(given.bar):
        return figures
    return figures | {
        "coverage": _rounded(np.mean(given.error <= given.bar)),
        "median_width": _rounded(np.median(given.bar / given.error)),
        "worst_miss": _rounded(np.max(given.error / given.bar)),
        "gross_misses": int(np.sum(given.error > np.maximum(GROSS_BARS * given.bar, GROSS_ERROR))),
        "coverage_of_last_step": _rounded(np.mean(given.error <= given.step)),
    }


def estimate_summary(cases: Cases) -> dict[str, Any]:
    """Of all values, also those that got no bar."""
    return {
        "coverage": _rounded(np.mean(cases.error <= cases.estimate)),
        "median_width": _rounded(np.median(cases.estimate / cases.error)),
        "median_over_worst": _rounded(np.median(cases.estimate / cases.worst_error)),
        "worst_miss": _rounded(np.max(cases.error / cases.estimate)),
    }


def breakdown(cases: Cases) -> dict[str, Any]:
    def of_both(own: Cases) -> dict[str, Any]:
        return summary(own) | ({"estimates": estimate_summary(own)} if len(own.error) else {})

    return of_both(cases) | {"by_kind": {kind: of_both(cases.where(cases.kind == kind)) for kind in KINDS}}


def by_decade(cases: Cases) -> dict[str, Any]:
    """Of the truncation error. Each key is the decade's lower end."""
    decades = np.floor(np.log10(np.maximum(cases.truncation_error, 1e-30)))
    return {f"1e{decade:.0f}": summary(cases.where(decades == decade)) for decade in np.unique(decades)}


def gate_counts(ladder: Ladder) -> Counter[str]:
    """Which routes of the kernel the ladder took."""
    return Counter(
        all=sum(rung.gate_count for rung in ladder.rungs),
        in_blocks=sum(rung.counts.block_gates for rung in ladder.rungs),
        in_single_precision=sum(rung.counts.single_precision_gates for rung in ladder.rungs),
    )


def each_bar(ladder: Ladder) -> dict[int, dict[str, Any]]:
    """For a circuit with one published value: at each cap, its error and its bar."""
    found = {}
    for smaller, larger in pairs_of(ladder):
        (bar,) = with_error_bars(smaller, larger).error_bars.values()
        found[larger.settings.max_bond] = {"error": _rounded(errors_of(ladder, larger).item()), "bar": bar}
    return found


_NO_DIGITS = str.maketrans("", "", "0123456789")


def _rounded(number: float) -> float:
    return float(f"{number:.4g}")
