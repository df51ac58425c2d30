"""Whether a job may give an earlier run more steps. A cluster and a run on this host both ask here.

All that the answer needs of the earlier run is its series and its `End`. That follows from its result alone,
so every release's results have one. It goes wherever the final state goes.
"""

from collections.abc import Iterator, Mapping
from typing import Any, Self

from blake3 import blake3
from msgspec import UNSET, Struct, json
from msgspec.structs import asdict

from bondchain.errors import BadInput
from bondchain.mps.program import Header
from bondchain.mps.wiring import UNMEASURED
from bondchain.readout.request import (
    MAX_POINTS,
    MAX_SAMPLED_BITS,
    MAX_SERIES_NUMBERS,
    MAX_SHOTS,
    Request,
    numbers_per_point,
    parse_request,
    series_layers,
)
from bondchain.results.assembly import start_layer_of
from bondchain.results.joining import ERRORS_OF, MAY_BE_MISSING, Column, columns_of
from bondchain.results.result import Result, Series, json_key

# The fields of a request that say where a run began or what it drew, or that are filled in for it.
OF_ONE_RUN = {"start_bits", "start_digest", "seed", "trajectory", "probes"}
# These too may differ between the parts of a series. The number of shots counts only by the samples' shape.
_FREE = OF_ONE_RUN | {"shots", "every_layers", "at_barriers", "stop_below_fidelity"}
_FREE |= {"exact_readout", "keep_order"}
NEW_SERIES = "For a new series, use start_state."

Shape = tuple[int | None, ...]  # Of a column's entry for one point. None stands for any length.


class End(Struct, frozen=True):
    """How a run of one circuit has ended."""

    digest: str  # Names its final state. A `state_digest` alone does not say in which bases and order.
    last_values: str  # A digest of the last point of its series. Empty if an earlier run read that.
    readings: dict[str, str]  # A digest of each field of its request that a series must keep.
    has_final_measurements: bool  # They were only sampled, so the state is the one before them.

    @classmethod
    def of(cls, result: Result) -> Self:
        """Raises BadInput if the result is a partial one."""
        if not result.state_digest:
            raise BadInput(
                "this result is a partial one, so no state is kept of its last point.",
                "fetch the result again once its run is done.",
            )
        is_measured = any(qubit != UNMEASURED for qubit in result.measured_qubits)
        return cls(
            _digest([result.state_digest, result.start_digest, result.final_axes, result.qubit_order]),
            _digest(dict(result.observables)) if result.depth else "",
            _readings(result.settings.request, result.qubit_count),
            is_measured or result.has_final_measurements,
        )

    def check_may_be_followed(self, series: Series | None, request: Request, qubit_count: int) -> None:
        """The part of `check_may_follow` that needs no compiled circuit."""
        if not series:
            return
        now = _readings(request, qubit_count)
        changed = [name for name in now | self.readings if now.get(name) != self.readings.get(name)]
        if "bra_digest" in changed:
            raise BadInput(
                "the series cannot go on as one, since the two runs do not have the same bra.",
                f"give the earlier run's bra again, as a result holds none. {NEW_SERIES}",
            )
        if changed or not request.wants_series:
            raise _other_readings((*changed, "times of reading")[0])
        last_values = {name: values[-1] for name, values in series.plain_observables.items() if values}
        if self.last_values not in ("", _digest(last_values)):
            raise BadInput(
                "the earlier series does not end in the start state.",
                f"give the whole series of the run and the bond cap that made that state. {NEW_SERIES}",
            )


def check_may_follow(end: End | None, series: Series | None, request: Request, header: Header) -> None:
    """Raises BadInput unless this job goes on where the earlier run ended, and the two series make one.

    `end` is None for a state that does not tell of its run, and for a job that may be stored already.
    """
    if end and end.has_final_measurements:
        raise ends_in_measurements()
    if end:
        end.check_may_be_followed(series, request, header.qubit_count)
    if series is not None and columns_of(series):
        _check_size(len(series), request, header)
        _check_columns(series, _shapes(request, header))


def ends_in_measurements() -> BadInput:
    return BadInput(
        "the earlier circuit ends in measurements, which were only sampled and are not in its state.",
        "move them to the start of the next circuit. To go on from the state before them, leave them "
        "out, or use start_state.",
    )


def not_its_state(run: str) -> BadInput:
    return BadInput(
        f"the state that run {run} keeps is not that of this result. The run was extended meanwhile, or the "
        "result is of a smaller cap or of another cluster's run.",
        "fetch its result and its state again.",
    )


def _digest(value: object) -> str:
    return blake3(json.encode(value, order="deterministic")).hexdigest(16)


def _readings(request: Request, qubit_count: int) -> dict[str, str]:
    asked = asdict(request)
    asked["observables"] = request.observables or tuple(f"Z{qubit}" for qubit in range(qubit_count))
    return {
        name: _digest(set(each) if isinstance(each, tuple) else each)
        for name, each in asked.items()
        if name not in _FREE and each is not UNSET and each
    }


def _other_readings(name: str) -> BadInput:
    return BadInput(
        f"the series cannot go on as one, since this run has other {name}.",
        f"leave those out, and they are taken over. {NEW_SERIES}",
    )


def _check_size(earlier_count: int, request: Request, header: Header) -> None:
    """The joined series has the limits of any other."""
    count = earlier_count + len({*series_layers(request, header), header.depth} - {start_layer_of(header)})
    most = min(MAX_POINTS, MAX_SERIES_NUMBERS // numbers_per_point(request, header))
    if request.sample_series:
        most = min(most, min(MAX_SHOTS, MAX_SAMPLED_BITS // header.qubit_count) // max(1, request.shots))
    if count > most:
        raise BadInput(
            f"the two series together would have {count:,} points, and with these readings the most is "
            f"{most:,}.",
            "begin a new series, with start_state.",
        )


def _shapes(request: Request, header: Header) -> dict[Column, Shape]:
    """Of each column that the job may have."""
    asked, bonds = parse_request(request, header), (header.qubit_count - 1,)
    plain: dict[str, Shape] = dict.fromkeys(
        ("plain_layers", "gate_indices", "plain_truncation_error", "log_fidelity_estimate"), ()
    )
    plain |= {"log_fidelity_pessimistic": (), "magnification": (), "plain_bond_dimensions": bonds}
    if request.entropies:
        plain["plain_entropies"] = bonds
    if request.bra_digest:
        plain["plain_overlap"] = ()
    if request.sample_series:
        plain["plain_samples"] = request.shots, header.qubit_count
    by_key: dict[str, Mapping[Any, Shape]] = {
        "plain_observables": dict.fromkeys(asked.observables, ()),
        "plain_correlations": {
            key: (len(table.qubits), len(table.columns)) for key, table in asked.correlations.items()
        },
        "plain_spectra": dict.fromkeys(request.spectra, (None,)),
        "plain_amplitudes": dict.fromkeys(request.amplitudes, ()),
        "plain_density_matrices": {
            key: (2, 2 ** len(qubits), 2 ** len(qubits)) for key, qubits in asked.density_matrices.items()
        },
        "plain_charge_distributions": {key: (len(each.qubits) + 1,) for key, each in asked.charges.items()},
        "plain_matrix_elements": dict.fromkeys(asked.operators, ()),
        "plain_entropies": {None: (0,)},  # A run that reads none has an empty row at each point.
    }
    by_key |= {field: {None: shape} for field, shape in plain.items()}
    by_key |= {errors: by_key[values] for errors, values in ERRORS_OF.items()}
    return {Column(field, key): shape for field, shapes in by_key.items() for key, shape in shapes.items()}


def _check_columns(series: Series, shapes: Mapping[Column, Shape]) -> None:
    columns = columns_of(series)
    is_rectangular = all(len(entries) == len(series) for entries in (series.gate_indices, *columns.values()))
    if not (is_rectangular and all(0 <= at < 2**62 for at in series.plain_layers + series.gate_indices)):
        raise BadInput(
            "the columns of the earlier series do not fit together.",
            "send the `series` of the earlier run's result, as it is.",
        )

    def unfit() -> Iterator[Column]:
        yield from (each for each in shapes if each not in columns and each.field not in MAY_BE_MISSING)
        for each, entries in columns.items():
            if each not in shapes or not _has_shape(entries, (None, *shapes[each])):
                yield each

    if column := next(unfit(), None):
        names = {"plain_samples": "shots at each point", "plain_bond_dimensions": "qubits"}
        raise _other_readings(names.get(column.field, json_key(column.field)))


def _has_shape(entry: Any, shape: Shape) -> bool:
    inner = shape[1:]
    return shape[0] in (None, len(entry)) and (not inner or all(_has_shape(each, inner) for each in entry))
