"""`bondchain.gradient` in the form that qiskit-algorithms asks for. That package is not imported."""

import threading
import uuid
from typing import Any, NamedTuple

from qiskit import QuantumCircuit

from bondchain.errors import BadInput
from bondchain.gradients.gradient import gradient
from bondchain.mps.tensor import Array
from bondchain.primitives.jobs import QiskitJob, snapshot


class GradientResult(NamedTuple):
    gradients: list[Array]
    metadata: list[dict[str, Any]]
    precision: float = 0.0


class EstimatorGradient:
    """For the `gradient` of qiskit-algorithms' VQE."""

    def __init__(self, max_bond: int, **options: Any) -> None:
        """The options are those of `bondchain.gradient`, such as `start_bits`."""
        self._options: dict[str, Any] = {"max_bond": max_bond, "progress": False} | options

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
        points, wanted = list(map(list, parameter_values)), parameters or [None] * len(circuits)
        if not len(circuits) == len(observables) == len(points) == len(wanted):
            raise BadInput(
                "the numbers of circuits, observables and points differ.", "give one of each for each."
            )

        def work() -> GradientResult:
            found = GradientResult([], [])
            for circuit, observable, point, own in zip(circuits, observables, points, wanted, strict=True):
                _, slopes = gradient(circuit, observable=observable, parameters=point, **self._options)
                own = circuit.parameters if own is None else own
                places = {parameter: at for at, parameter in enumerate(circuit.parameters)}
                found.gradients.append(slopes[[places[parameter] for parameter in own]])
                found.metadata.append({"parameters": own})
            return found

        return QiskitJob(None, str(uuid.uuid4()), work, threading.Event())
