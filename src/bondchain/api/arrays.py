"""A result as NumPy arrays. Bond i joins qubits i and i+1, and column i of the samples is qubit i."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from bondchain.api.record import Record, write_json
from bondchain.api.tables import describe
from bondchain.mps import result as plain
from bondchain.mps.lanes import Amplitude
from bondchain.mps.request import observable_name
from bondchain.mps.wiring import sample_bits

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]


@dataclass(frozen=True, eq=False)
class Series:
    """What was read along the way. The first axis of every array is time."""

    layers: Integers
    values: Floats  # [point, observable]
    observables: dict[str, Floats]  # The columns of `values`, by name.
    errors: Floats  # The error bars of `values`, and below by name and of the tables: see `Result`.
    error_bars: dict[str, Floats]
    correlations: dict[str, Floats]  # [point, qubit, qubit]
    correlation_error_bars: dict[str, Floats]
    entropies: Floats  # [point, bond]
    spectra: dict[int, Floats]  # [point, value], padded with zeros.
    amplitudes: NDArray[np.complex128]  # [point, bit string]
    bond_dimensions: Integers  # [point, bond]
    truncation_error: Floats
    fidelity_estimate: Floats
    fidelity_pessimistic: Floats

    @classmethod
    def of(cls, result: plain.Result) -> "Series":
        series = result.series
        assert series is not None
        observables = _arrays(series.observables)
        amplitudes = [_complex(series.amplitudes[bits]) for bits in result.settings.request.amplitudes]
        unknown = [None] * len(series.layers)
        bars, no_bars = _arrays(series.error_bars), np.full(len(series.layers), np.nan)
        return cls(
            layers=np.array(series.layers, np.int64),
            values=np.array([observables[key] for key in _keys(result)]).T,
            observables=observables,
            errors=np.array([bars.get(key, no_bars) for key in _keys(result)]).T,
            error_bars=bars,
            correlations=_arrays(series.correlations),
            correlation_error_bars=_arrays(series.correlation_error_bars),
            entropies=np.array(series.entropies),
            spectra={bond: _padded(rows) for bond, rows in series.spectra.items()},
            amplitudes=np.array(amplitudes, complex).reshape(-1, len(series.layers)).T,
            bond_dimensions=np.array(series.bond_dimensions, np.int64),
            truncation_error=np.array(series.truncation_error),
            fidelity_estimate=np.exp(series.log_fidelity_estimate),
            fidelity_pessimistic=np.exp(np.array(series.log_fidelity_pessimistic or unknown, float)),
        )


@dataclass(frozen=True, eq=False, repr=False)
class Result:
    """What `bondchain.run` returns. With several bond caps it is the largest's, and `ladder` has them all."""

    values: Floats  # One for each observable, in the order given.
    observables: dict[str, float]  # The same, by name.
    errors: Floats  # The error bars of `values`. NaN if there was only one cap, or it has not converged.
    error_bars: dict[str, float | None]  # By name. Empty if there was only one cap; None if not converged.
    not_converged_from: dict[str, int]  # For each observable whose bar is None, the layer where it lost it.
    tolerance_met: bool | None  # Every bar is below the tolerance. None if none was given.
    correlations: dict[str, Floats]  # <P_i Q_j> over the table's qubits, with no means taken away.
    correlation_error_bars: dict[str, Floats]  # NaN where not converged.
    entropies: Floats  # In bits.
    spectra: dict[int, Floats]  # Schmidt values, not their squares.
    amplitudes: NDArray[np.complex128]  # In the order given. On a long chain they underflow to 0,
    log_magnitudes: Floats  # but their natural logarithms do not.
    samples: NDArray[np.uint8]  # [shot, qubit]
    outcomes: dict[str, int]  # The same shots in the circuit's classical bits, as Qiskit's `get_counts`.
    seed: int | None  # Give it again to draw the same samples.
    series: Series | None
    bond_dimensions: Integers
    max_bond: int
    truncation_error: float
    fidelity_estimate: float  # An estimate, not a bound: see docs/accuracy.md.
    fidelity_pessimistic: float  # The same, if the errors of each bond's gates all point one way.
    state_digest: str
    ladder: "tuple[Result, ...]"  # Smallest cap first. Empty if there was only one.
    drift: Floats  # How far `values` moved between the two largest caps. NaN if that is not known.
    record: Record  # Everything else: warnings, settings, timing, counts.

    @classmethod
    def of(cls, record: Record) -> "Result":
        keys, drift = _keys(record), record.drift()
        amplitudes = [record.amplitudes[bits] for bits in record.settings.request.amplitudes]
        logs = [-np.inf if each.log_magnitude is None else each.log_magnitude for each in amplitudes]
        return cls(
            values=np.array([record.observables[key] for key in keys]),
            observables=record.observables,
            errors=np.array([record.error_bars.get(key) for key in keys], float),
            error_bars=record.error_bars,
            tolerance_met=record.tolerance_met,
            not_converged_from=record.not_converged_from,
            correlations={key: np.array(table.values) for key, table in record.correlations.items()},
            correlation_error_bars=_arrays(record.correlation_error_bars),
            entropies=np.array(record.entropies),
            spectra={bond: np.array(values) for bond, values in record.spectra.items()},
            amplitudes=_complex(amplitudes),
            log_magnitudes=np.array(logs),
            samples=sample_bits(record.samples, record.qubit_count),
            outcomes=record.outcomes,
            seed=record.settings.request.seed,
            series=Series.of(record) if record.series else None,
            bond_dimensions=np.array(record.bond_dimensions, np.int64),
            max_bond=record.settings.max_bond,
            truncation_error=record.truncation_error,
            fidelity_estimate=record.fidelity_estimate,
            fidelity_pessimistic=record.fidelity_pessimistic,
            state_digest=record.state_digest,
            ladder=tuple(map(cls.of, record.ladder)),
            drift=np.array([drift.get(key, np.nan) for key in keys]),
            record=record,
        )

    def save(self, path: Path | str) -> None:
        """Write the JSON that `--out` writes, for `bondchain.load` and `bondchain report`."""
        write_json(self.record, Path(path))

    def __repr__(self) -> str:
        return describe(self.record, most_rows=12)


def _keys(result: plain.Result) -> list[str]:
    """In the order of the request, where one may have been given twice."""
    return list(map(observable_name, result.settings.request.observables)) or list(result.observables)


def _arrays(lists: Mapping[str, Sequence[object]]) -> dict[str, Floats]:
    """None becomes NaN."""
    return {key: np.array(numbers, float) for key, numbers in lists.items()}


def _complex(amplitudes: Iterable[Amplitude]) -> NDArray[np.complex128]:
    return np.array(list(map(complex, amplitudes)), np.complex128)


def _padded(rows: Sequence[list[float]]) -> Floats:
    width = max(map(len, rows))
    return np.array([row + [0.0] * (width - len(row)) for row in rows])
