"""For tests that `make oldest` or `make newest` cannot run. `make test` runs them all."""

import sys

import pytest

from bondchain.circuit.readers.gates.formulas import IS_QISKIT_OLD


def needs_new_qiskit(reason: str) -> pytest.MarkDecorator:
    return pytest.mark.skipif(IS_QISKIT_OLD, reason=f"Qiskit 2.3 {reason}")


def with_new_qiskit(*values: object, reason: str) -> object:
    """One case of a parametrised test."""
    return pytest.param(*values, marks=needs_new_qiskit(reason))


NEEDS_QUIMB_OR_TENPY = pytest.mark.skipif(
    sys.version_info >= (3, 15), reason="tests/versions/tools.in leaves out quimb and TeNPy on this Python"
)
