"""Qiskit's V2 estimator."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from numbers import Real
from typing import Any

import numpy as np
from qiskit.primitives import BaseEstimatorV2, DataBin, PubResult
from qiskit.primitives.containers.estimator_pub import EstimatorPub

from bondchain.errors import BadInput
from bondchain.frontend.operators import observable_texts
from bondchain.mps.tensor import Array
from bondchain.primitives.jobs import Launcher, PubWork, QiskitJob, pub_metadata
from bondchain.results.result import Result


@dataclass(slots=True)
class EstimatorOptions:
    default_precision: float = 0.0  # For a pub that has none, when `run` is given none.
    seed_simulator: Any = None  # The values of a unitary circuit do not depend on it.


class Estimator(BaseEstimatorV2):  # type: ignore[misc]
    """Expectation values of the truncated state. They have no shot noise.

    The `precision` of a pub, or else of `run`, or else `default_precision`, is a tolerance: the cap is
    raised, up to `max_bond`, until every error bar is below it. The metadata then has `tolerance_met` and the
    `max_bond` that each run ended with. A precision of 0 asks for one run at `max_bond`.

    With a tolerance, `error_bars=True` or several bond caps, `stds` are the error bars of truncation, and NaN
    where a value has not converged. A bar is meant to hold the exact value 95 times in 100. Else they are 0.

    A result's metadata has `truncation_error`, `fidelity_estimate` and `fidelity_pessimistic`, each shaped
    like the parameter values.
    """

    def __init__(
        self,
        max_bond: int | Iterable[int],
        *,
        default_precision: float = 0.0,
        seed: Any = None,
        options: Mapping[str, Any] | None = None,
        **settings: Any,
    ) -> None:
        """`options` sets fields of `self.options`. The settings are those of `bondchain.run` for accuracy,
        such as `cutoff`, and for where to run, such as `server`.
        """
        if isinstance(settings.get("precision"), Real):
            raise BadInput(
                'here `precision` is that of the arithmetic, "auto" or "double".',
                "give a target precision as default_precision, or to `run`.",
            )
        given = {"default_precision": default_precision, "seed_simulator": seed, **(options or {})}
        self.options = EstimatorOptions(**given)
        self._launcher = Launcher(max_bond, **settings)

    @property
    def default_precision(self) -> float:
        return self.options.default_precision

    @property
    def seed(self) -> Any:
        return self.options.seed_simulator

    def run(self, pubs: Iterable[Any], *, precision: float | None = None) -> QiskitJob:
        precision = self.default_precision if precision is None else precision
        return self._launcher.start([self._work_for(EstimatorPub.coerce(pub, precision)) for pub in pubs])

    def _work_for(self, pub: EstimatorPub) -> PubWork:
        circuits = pub.parameter_values.bind_all(pub.circuit)
        operators = pub.observables.sparse_observables_array()
        texts = observable_texts(dict(enumerate(operators.flat)), pub.circuit.num_qubits)
        # Circuits and operators are broadcast against each other. Each run reads only the operators it meets.
        pairs = list(np.broadcast(_numbered(circuits), _numbered(operators)))
        wanted: list[dict[str, None]] = [{} for _ in range(circuits.size)]  # Sets that keep their order.
        for run, operator in pairs:
            wanted[run][texts[operator]] = None

        def finish(results: list[Result]) -> PubResult:
            values = [results[run].observables[str(operator)] for run, operator in pairs]
            bars = np.array([results[run].error_bars.get(str(operator), 0) for run, operator in pairs], float)
            data = DataBin(evs=np.reshape(values, pub.shape), stds=bars.reshape(pub.shape), shape=pub.shape)
            of_a_tolerance = ("tolerance_met", "max_bond") if any(each.tolerance for each in results) else ()
            metadata = pub_metadata(pub, results, *of_a_tolerance) | {"target_precision": pub.precision}
            return PubResult(data, metadata)

        jobs = [
            self._launcher.job(circuit, pub.precision, observables=tuple(own))
            for circuit, own in zip(circuits.flat, wanted, strict=True)
        ]
        return PubWork(jobs, finish)


def _numbered(array: Array) -> Array:
    return np.arange(array.size).reshape(array.shape)
