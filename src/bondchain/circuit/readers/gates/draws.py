"""A circuit with a random product formula is drawn as `decompose` would draw it, and each time alike.

Its first reading draws from the user's generator and moves that on, as in Qiskit. Otherwise all circuits that
share one `QDrift` would get the same gates, and their mean would not converge. Later readings begin where the
first did. So do those of the copies that we make. A copy that the user makes is a new circuit, as in Qiskit.

Each place of a gate has its own draw. So nothing says which draw an inverse is to undo, and it is refused.
"""

import copy
import weakref
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any, TypeVar

from numpy.random import Generator
from qiskit import QuantumCircuit
from qiskit.synthesis import QDrift

from bondchain.circuit import qiskit_private as private
from bondchain.circuit.refusals import Refusal

Returned = TypeVar("Returned")
Starts = dict[Generator, Generator]  # For each of the user's generators, a copy from before the first draw.

_starts: dict[int, Starts] = {}  # By the id of a living circuit.


class _IsRandom(Refusal):
    """A draw is needed, and `read_with_draws` has to begin again."""


class _Draws:
    def __init__(self, starts: Starts) -> None:
        self._starts, self._generators = starts, dict[Generator, Generator]()
        self._drawn: dict[int, tuple[Generator, object]] = {}  # The gate is kept so that its id is too.

    def generator_for(self, gate: Any) -> Generator:
        """A gate whose definition is asked for again gets a copy of the generator as it was then."""
        if id(gate) in self._drawn:
            return copy.deepcopy(self._drawn[id(gate)][0])
        users: Generator = gate.synthesis.rng
        if users not in self._generators:
            self._generators[users] = copy.deepcopy(self._starts.setdefault(users, copy.deepcopy(users)))
        if _next_number(self._generators[users]) == _next_number(users):  # No one has drawn further.
            self._generators[users] = users
        self._drawn[id(gate)] = copy.deepcopy(self._generators[users]), gate
        return self._generators[users]


_reading: ContextVar[_Draws | None] = ContextVar("reading", default=None)


def read_with_draws(circuit: QuantumCircuit, read: Callable[[QuantumCircuit], Returned]) -> Returned:
    """A random circuit is read from a copy, in which a gate that was appended many times is as many gates."""
    with suppress(_IsRandom):
        return read(circuit)
    token = _reading.set(_Draws(_starts_of(circuit, {})))
    try:
        return read(own_copy(circuit))
    finally:
        _reading.reset(token)


def copy_with_same_draw(operation: Any) -> Any:
    """A shallow copy, which is to be asked for its definition at once."""
    own = copy.copy(operation)
    if isinstance(formula := getattr(operation, "synthesis", None), QDrift):
        if (reading := _reading.get()) is None:
            raise _IsRandom(f"`{operation.name}` is random.", "call decompose() on the circuit first.")
        own.synthesis = copy.copy(formula)
        own.synthesis.rng = reading.generator_for(operation)
    return own


@contextmanager
def while_inverting() -> Iterator[None]:
    """Refuses any draw that is asked for meanwhile."""
    token = _reading.set(None)
    try:
        yield
    except _IsRandom:
        raise Refusal(
            "a gate with QDrift is drawn anew in each place, so its annotated inverse would not undo it.",
            "call decompose() on the steps until no such gate is left, and then invert that circuit.",
        ) from None
    finally:
        _reading.reset(token)


def share_draws(own: QuantumCircuit, original: QuantumCircuit) -> QuantumCircuit:
    """Returns `own`, a new copy that is from now on drawn as the original is."""
    _starts_of(own, _starts_of(original, {}))
    return own


def own_copy(circuit: QuantumCircuit) -> QuantumCircuit:
    """One with the same draws that the caller cannot change. Qiskit's shares the blocks of control flow."""
    if not circuit.has_control_flow_op():
        return share_draws(circuit.copy(), circuit)
    own = circuit.copy_empty_like()
    for item in circuit.copy().data:
        blocks = list(map(own_copy, item.operation.blocks)) if item.is_control_flow() else None
        private.append(own, item.replace(operation=item.operation.replace_blocks(blocks)) if blocks else item)
    return share_draws(own, circuit)


def _starts_of(circuit: QuantumCircuit, if_new: Starts) -> Starts:
    if (starts := _starts.setdefault(id(circuit), if_new)) is if_new:
        weakref.finalize(circuit, _starts.pop, id(circuit), None)
    return starts


def _next_number(generator: Generator) -> float:
    return copy.deepcopy(generator).random()
