"""Qiskit's V2 estimator."""

import copy
import math
import warnings
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from numbers import Real
from typing import Any

import numpy as np
from qiskit.circuit import Barrier, Delay, Gate, Instruction, QuantumCircuit
from qiskit.circuit.library import PauliEvolutionGate, UnitaryGate
from qiskit.primitives import BaseEstimatorV2, DataBin, PubResult
from qiskit.primitives.containers.estimator_pub import EstimatorPub

from bondchain.errors import BadInput
from bondchain.frontend.job import JobDescription, is_dynamic
from bondchain.frontend.operators import observable_texts
from bondchain.frontend.options import DEFAULT_LARGEST_CAP
from bondchain.mps.tensor import Array
from bondchain.primitives.jobs import (
    Launcher,
    PubPoint,
    PubWork,
    QiskitJob,
    points_of,
    pub_metadata,
    shots_run,
    snapshot,
)
from bondchain.primitives.small_weights import coerced_pub, hermitian_operators
from bondchain.results.fields import Trust, errors_of_means
from bondchain.results.ladder import check_trust
from bondchain.results.result import Result

PRECISION_OF_MEANS = 1 / 64  # Unless another is given. It is that of Qiskit's BackendEstimatorV2.
ACCEPTED_CLIMB = "The run was accepted at its error estimates. So those, and not bars, are the `stds`."
# Any other gate's definition may hold a reset.
_SURELY_UNITARY = (Barrier, Delay, PauliEvolutionGate, UnitaryGate)
# Optimisers find a slope by a step of about 1e-8. The usual cutoff would discard all that the step changes,
# and the rounding of single precision would bury it.
_FOR_SLOPES: dict[str, Any] = {"cutoff": 1e-24, "precision": "double", "exact_readout": True}


@dataclass(slots=True)
class EstimatorOptions:
    # With 0 there is no tolerance. `tolerance` in frontend/options.py says what one gains, why it is off and
    # when to turn it on. Journal: journal/readout/climb.md.
    default_precision: float = 0.0  # For a pub that has none, when `run` is given none.
    seed_simulator: Any = None  # The values of a unitary circuit do not depend on it.


class Estimator(BaseEstimatorV2):  # type: ignore[misc]
    """Expectation values of the truncated state. They have no shot noise.

    The `precision` of a pub, or else of `run`, or else `default_precision`, is a tolerance: the threshold is
    lowered, within `max_bond` or else 1,024, until every error bar is below half of it. The metadata then has
    `tolerance_met` and the `max_bond` that each run came to. A precision of 0 asks for one run at
    `max_bond`.

    With a tolerance, `error_bars=True` or several bond caps, `stds` are the error bars of truncation, and NaN
    where a value has not converged. A bar is meant to hold the exact value 95 times in 100. Else they are 0.
    Beside the bars, the data has the tighter `error_estimates`. With `trust="estimate"`, those are the `stds`
    too, and a precision is met once they are below it.

    The values of a dynamic or noisy circuit are means over 1 / precision² trajectories, all at `max_bond`,
    and the data has their `standard_errors`. That of a Pauli string is then about the precision or less, and
    `stds` add the most that truncation can have done. Here a precision of 0 stands for 1/64. The metadata has
    the number of `shots` that were run. With `method="density"` there are no trajectories: `stds` are the
    error estimates, and a precision needs `trust="estimate"`.

    A result's metadata has `truncation_error`, `fidelity_estimate` and `fidelity_pessimistic`, each shaped
    like the parameter values.
    """

    def __init__(
        self,
        max_bond: int | Iterable[int] | None = None,
        *,
        default_precision: float = 0.0,
        seed: Any = None,
        options: Mapping[str, Any] | None = None,
        trust: Trust = "bars",
        **settings: Any,
    ) -> None:
        """`options` sets fields of `self.options`. The settings are those of `bondchain.run` for accuracy,
        such as `cutoff`, and for where to run, such as `server`. So that optimisers can take small steps,
        `cutoff` is 1e-24 and `precision` is "double", unless they are given. So that an energy is that of one
        state, `exact_readout` is on.
        """
        if isinstance(settings.get("precision"), Real):
            raise BadInput(
                'here `precision` is that of the arithmetic, such as "auto" or "double".',
                "give a target precision as default_precision, or to `run`.",
            )
        check_trust(trust, has_tolerance=True)  # Any pub may bring one.
        self._trust = trust
        given = {"default_precision": default_precision, "seed_simulator": seed, **(options or {})}
        self.options = EstimatorOptions(**given)
        self._needs_precision = max_bond is None and not (
            settings.get("threshold") or settings.get("tolerance")
        )
        max_bond = DEFAULT_LARGEST_CAP if self._needs_precision else max_bond
        self._launcher = Launcher(max_bond, **_FOR_SLOPES | settings)

    @property
    def default_precision(self) -> float:
        """The precision for a pub that has none, when `run` is given none."""
        return self.options.default_precision

    @property
    def seed(self) -> Any:
        """The seed of the trajectories. The values of a unitary circuit do not depend on it."""
        return self.options.seed_simulator

    def run(self, pubs: Iterable[Any], *, precision: float | None = None) -> QiskitJob:
        """Start one job for all pubs, and return at once. `precision` is for those that have none."""
        precision = self.default_precision if precision is None else precision
        rng, coerced = np.random.default_rng(self.seed), (coerced_pub(pub, precision) for pub in pubs)
        self._launcher.read_noise_again()
        launcher = copy.copy(self._launcher)  # The next call may find other noise.
        return launcher.start([self._work_for(pub, launcher, rng) for pub in coerced])

    def _work_for(self, pub: EstimatorPub, launcher: Launcher, rng: np.random.Generator) -> PubWork:
        pub = EstimatorPub(snapshot(pub.circuit), pub.observables, pub.parameter_values, pub.precision, False)
        points = points_of(pub)
        is_density = launcher.template.method == "density"
        doubtful, shots = () if is_density else self._may_be_dynamic(points), 0
        self._check_has_a_cap(is_climb=bool(pub.precision))
        operators = hermitian_operators(pub.observables)
        # Circuits and operators are broadcast against each other. Each run reads only the operators it meets.
        pairs = list(np.broadcast(_numbered(pub.parameter_values), _numbered(operators)))
        met: list[dict[int, Any]] = [{} for _ in points]
        for run, operator in pairs:
            met[run][int(operator)] = operators.flat[operator]
        requests = {tuple(own): own for own in met}  # Most runs meet the same operators.
        texts = {key: observable_texts(own, pub.circuit.num_qubits) for key, own in requests.items()}
        wanted = [texts[tuple(own)] for own in met]

        def finish(results: list[Result]) -> PubResult:
            def shaped(by_run: Sequence[Mapping[str, float | None]]) -> Array:
                numbers = [by_run[run].get(str(operator)) for run, operator in pairs]
                return np.array(numbers, float).reshape(pub.shape)

            errors = list(map(self._errors_of, results))
            fields = {"evs": shaped([result.observables for result in results]), "stds": shaped(errors)}
            for name in "error_estimates", "standard_errors":
                if any(by_run := [getattr(result, name) for result in results]):
                    fields[name] = shaped(by_run)
            data = DataBin(**fields, shape=pub.shape)
            of_a_tolerance = ("tolerance_met", "trust") if any(each.tolerance for each in results) else ()
            metadata = pub_metadata(pub, results, *of_a_tolerance) | {"target_precision": pub.precision}
            if of_a_tolerance:  # A climb's own `max_bond` is only a limit.
                bonds = [(each.rungs and each.rungs[-1].widest) or each.max_bond for each in results]
                metadata["max_bond"] = np.reshape(bonds, pub.parameter_values.shape)
            if any(each.tolerance and each.trust != self._trust for each in results):
                warnings.warn(ACCEPTED_CLIMB, stacklevel=1)
            if shots:
                metadata["shots"] = shots_run(
                    shots, filter(None, (each.trajectory_count for each in results))
                )
            return PubResult(data, metadata)

        def as_the_compiler_finds() -> Iterator[JobDescription]:
            nonlocal shots
            if not any(is_dynamic(launcher.job(point, observables=("I",))) for point in doubtful):
                yield from unitary_jobs
                return
            self._check_has_a_cap(is_climb=False)
            precision = max(pub.precision or PRECISION_OF_MEANS, 1e-9)  # So many shots are refused anyway.
            shots = max(2, math.ceil(precision**-2))
            for point, own, seed in zip(points, wanted, seeds, strict=True):
                yield launcher.job(point, observables=own, shots=shots, seed=seed)

        seeds = [int(rng.integers(2**63)) for _ in points if doubtful]  # Now, as `rng` may be the caller's.
        unitary_jobs = (
            launcher.job(point, pub.precision, self._trust, observables=own)
            for point, own in zip(points, wanted, strict=True)
        )
        return PubWork(as_the_compiler_finds() if doubtful else list(unitary_jobs), finish)

    def _errors_of(self, result: Result) -> Mapping[str, float | None]:
        """They go by what was run. A value with none gets NaN, unless the run was asked for no errors."""
        if result.trajectory_count:
            return errors_of_means(result, result.settings.request, result.qubit_count)
        if not (result.tolerance or result.ladder or result.error_estimates):
            return dict.fromkeys(result.observables, 0.0)
        trust = result.trust if result.tolerance else self._trust
        return result.error_estimates if trust == "estimate" or result.settings.method else result.error_bars

    def _check_has_a_cap(self, is_climb: bool) -> None:
        if self._needs_precision and not is_climb:
            raise BadInput(
                "a run needs a bond cap.",
                "give max_bond, such as 64, or a threshold. For a unitary circuit, a precision will do too.",
            )

    def _may_be_dynamic(self, points: Sequence[PubPoint]) -> Sequence[PubPoint]:
        """The points to ask the compiler about. Most circuits have only gates, and need no such question."""
        has_noise = bool(self._launcher.template.noise)
        parts = _coded_parts(points[0][0], {}) if points else ()
        doubtful = [part for part in parts if has_noise or type(part) not in _SURELY_UNITARY]
        if not (has_noise or doubtful):
            return ()
        # Such a part may choose its gates by its parameters, so then one point says nothing of the others.
        return points if any(map(_has_parameters, doubtful)) else points[:1]


def _coded_parts(circuit: QuantumCircuit, seen: dict[int, object]) -> Iterator[Any]:
    """The operations, at any depth, that are neither standard gates nor mere lists of others."""
    for part in (item.operation for item in circuit.data if not item.is_standard_gate()):
        if id(part) not in seen:
            seen[id(part)] = part
            is_list = type(part) in (Gate, Instruction) and part.definition is not None
            yield from _coded_parts(part.definition, seen) if is_list else [part]


def _has_parameters(operation: Any) -> bool:
    """The arguments of an operation may be expressions, or the blocks of a loop or a branch."""
    return any(getattr(each, "parameters", None) for each in getattr(operation, "params", ()))


def _numbered(array: Any) -> Array:
    return np.arange(array.size).reshape(array.shape)
