"""Keep all terms of a pub's observables. Qiskit's coercion drops those up to 1e-8, whatever their units."""

from collections.abc import Mapping
from typing import Any

import numpy as np
from qiskit.primitives.containers.estimator_pub import EstimatorPub
from qiskit.primitives.containers.observables_array import ObservablesArray
from qiskit.quantum_info import Pauli, SparseObservable, SparsePauliOp

from bondchain.frontend.operators import collected

_QISKITS_ZERO = 1e-8  # Here it is only a share, and only of imaginary parts.


def coerced_pub(pub: Any, precision: float) -> EstimatorPub:
    if isinstance(pub, tuple | list) and len(pub) > 1 and not isinstance(pub[1], ObservablesArray):
        pub = pub[0], _WholeObservables(pub[1]), *pub[2:]
    return EstimatorPub.coerce(pub, precision)


def hermitian_operators(observables: ObservablesArray) -> Any:
    """As an array of `SparseObservable`. It may have been made without Qiskit's validation."""
    operators = observables.sparse_observables_array().copy()
    for at, each in np.ndenumerate(operators):
        if isinstance(each, Pauli | SparsePauliOp | SparseObservable):
            whole = SparseObservable(each)
            if np.imag(np.array(whole.coeffs)).any():
                operators[at] = _WholeObservables.coerce_observable(whole)
    return operators


class _WholeObservables(ObservablesArray):  # type: ignore[misc]
    @classmethod
    def coerce_observable(cls, observable: Any) -> SparseObservable:
        if isinstance(observable, Mapping) and observable:
            whole, *others = (SparseObservable(term) * weight for term, weight in observable.items())
            for other in others:
                whole += other
        elif isinstance(observable, SparsePauliOp | SparseObservable):
            whole = SparseObservable(observable)
        else:
            return super().coerce_observable(observable)
        weights = np.array((whole := collected(whole)).coeffs)
        if not weights.any():
            return super().coerce_observable(whole)
        if abs(weights.imag).max() > _QISKITS_ZERO * min(1, abs(weights).max()):
            raise ValueError("Non-Hermitian input observable: it has weights with an imaginary part.")
        whole.coeffs[:] = weights.real
        return whole
