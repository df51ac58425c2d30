"""Gates whose numbers leave a choice are refused in a file.

The numbers of a `StatePreparation` say only what it does to |0...0>. Qiskit chooses the rest, and its choice
depends on the processor. Other gates may count on that choice, as an inverse does that the transpiler has
unfolded. A circuit object is read by the Qiskit that built it. A file does not say what its writer chose.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

from qiskit import QuantumCircuit

from bondchain.circuit.refusals import Refusal

FIX = (
    "pass the QuantumCircuit itself to bondchain.run, or save it after "
    'transpile(circuit, basis_gates=["u", "cx"], optimization_level=0), which writes out every gate.'
)
_FROM_A_FILE = "bondchain: from a file"  # A key of a circuit's metadata, which its copies keep.
_is_refused = ContextVar("is_refused", default=False)


def mark_as_file(circuit: QuantumCircuit) -> None:
    circuit.metadata = {_FROM_A_FILE: True}


@contextmanager
def while_reading(circuit: QuantumCircuit) -> Iterator[None]:
    token = _is_refused.set(_FROM_A_FILE in circuit.metadata)
    try:
        yield
    finally:
        _is_refused.reset(token)


def check_may_choose(gate: str) -> None:
    """`gate` describes the gate that leaves a choice."""
    if _is_refused.get():
        raise Refusal(
            f"the file holds {gate}. What that does is partly Qiskit's choice, which depends on the "
            "processor and is not in the file.",
            FIX,
        )
