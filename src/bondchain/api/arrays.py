"""A result as NumPy arrays. Bond i joins qubits i and i+1, and column i of the samples is qubit i."""

from collections.abc import Iterable, Sequence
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
    correlations: dict[str, Floats]  # [point, qubit, qubit]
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
        observables = {key: np.array(values) for key, values in series.observables.items()}
        amplitudes = [_complex(series.amplitudes[bits]) for bits in result.settings.request.amplitudes]
        unknown = [None] * len(series.layers)
        return cls(
            layers=np.array(series.layers, np.int64),
            values=np.array([observables[key] for key in _keys(result)]).T,
            observables=observables,
            correlations={key: np.array(tables) for key, tables in series.correlations.items()},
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
    correlations: dict[str, Floats]  # <P_i Q_j> over the table's qubits, with no means taken away.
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
            correlations={key: np.array(table.values) for key, table in record.correlations.items()},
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


def _complex(amplitudes: Iterable[Amplitude]) -> NDArray[np.complex128]:
    return np.array(list(map(complex, amplitudes)), np.complex128)


def _padded(rows: Sequence[list[float]]) -> Floats:
    width = max(map(len, rows))
    return np.array([row + [0.0] * (width - len(row)) for row in rows])
