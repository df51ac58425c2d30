"""`bondchain.gradient` in the form that qiskit-algorithms asks for. That package is not imported."""

import threading
import uuid
from typing import Any, NamedTuple

import numpy as np
from qiskit import QuantumCircuit

from bondchain.errors import BadInput
from bondchain.frontend.keywords import keywords_in_errors
from bondchain.gradients.gradient import gradient_of_job
from bondchain.mps.tensor import Array
from bondchain.primitives.jobs import Launcher, QiskitJob, snapshot


class GradientResult(NamedTuple):
    gradients: list[Array]
    metadata: list[dict[str, Any]]
    precision: float = 0.0


class EstimatorGradient:
    """For the `gradient` of qiskit-algorithms' VQE."""

    def __init__(
        self,
        max_bond: int,
        *,
        progress: bool = False,
        start_bits: str | None = None,
        start_state: Any = None,
        cutoff: float | None = None,
        memory: str | int | None = None,
    ) -> None:
        """The options are those of `bondchain.gradient`. A start follows a layout as the Estimator's does."""
        self._launcher = Launcher(  # With a count of threads it asks for no cluster.
            max_bond, threads=1, start_bits=start_bits, start_state=start_state, cutoff=cutoff
        )
        self._progress, self._memory = progress, memory

    def run(
        self,
        circuits: Any,
        observables: Any,
        parameter_values: Any,
        parameters: Any = None,
        *,
        precision: Any = None,
    ) -> QiskitJob:
        """Each circuit has an observable and a point, and may name the `parameters` that are wanted."""
        circuits = list(map(snapshot, [circuits] if isinstance(circuits, QuantumCircuit) else circuits))
        observables = list(observables) if isinstance(observables, list | tuple) else [observables]
        values = list(parameter_values)
        is_one_point = len(circuits) == 1 and not any(map(np.iterable, values))
        points = list(map(list, [values] if is_one_point else values))
        wanted = parameters or [None] * len(circuits)
        if not len(circuits) == len(observables) == len(points) == len(wanted):
            raise BadInput(
                "the numbers of circuits, observables and points differ.", "give one of each for each."
            )

        @keywords_in_errors()
        def work() -> GradientResult:
            found = GradientResult([], [])
            for circuit, observable, point, own in zip(circuits, observables, points, wanted, strict=True):
                job = self._launcher.job((circuit, None))
                _, slopes = gradient_of_job(job, observable, None, point, self._progress, self._memory)
                own = circuit.parameters if own is None else own
                places = {parameter: at for at, parameter in enumerate(circuit.parameters)}
                found.gradients.append(slopes[[places[parameter] for parameter in own]])
                found.metadata.append({"parameters": own})
            return found

        return QiskitJob(None, str(uuid.uuid4()), work, threading.Event())
