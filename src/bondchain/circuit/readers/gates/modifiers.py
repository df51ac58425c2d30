"""Inverses, controls and powers of any gate, as OpenQASM 3 and Qiskit's annotated operations define them.

A modifier is applied to a gate's matrix if it has one. Otherwise it is passed on to the parts of the gate's
definition, whose barriers go: the whole is one gate.
"""

from collections.abc import Callable, Iterable, Sequence
from contextlib import nullcontext
from typing import Any, NamedTuple

import numpy as np
from qiskit import QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit import library as gates

from bondchain.circuit import qiskit_private as private
from bondchain.circuit import refusals
from bondchain.circuit.library import turn
from bondchain.circuit.operations import adjoint
from bondchain.circuit.readers.gates import algebra, deviations, kinds, synthesis
from bondchain.circuit.readers.gates.draws import while_inverting
from bondchain.circuit.readers.gates.kinds import SynthesisedGate
from bondchain.circuit.refusals import NotUnitary, Refusal
from bondchain.mps.tensor import Array

MOST_DENSE_QUBITS = 10  # The matrix of a wider block unfolds into millions of gates.
_ROTATIONS = {"rx", "ry", "rz", "p", "u1", "rxx", "ryy", "rzz", "rzx", "global_phase"}
_ROTATIONS |= {"crx", "cry", "crz", "cp", "cu1"}
# Whether Qiskit's own `control` gives these gates depends on its version.
_WITH_CONTROLS = {
    (name, count): gates.get_standard_gate_name_mapping()["c" * count + name].base_class
    for count, names in enumerate(["x y z h s sdg sx p rx ry rz u u1 u3 swap", "x z"], 1)
    for name in names.split()
}
_WITH_MANY_CONTROLS = {"x": gates.MCXGate, "p": gates.MCPhaseGate}

Part = tuple[Any, Sequence[int]]  # A gate and its qubits.


class Opener(NamedTuple):
    """How to look into a gate, which may itself have modifiers at any depth. definitions.py gives these."""

    parts: Callable[[Any, range], Iterable[tuple[Any, list[int]]]]  # Of its definition, on these qubits.
    matrix: Callable[[Any], Array]
    keeps_parts: bool = False  # A whole power repeats a block, even where its matrix would take fewer gates.


def applied(annotated: qk.AnnotatedOperation, opener: Opener) -> Any:
    """The same gate without modifiers, though its parts may have some."""
    with while_inverting() if any(map(_inverts, flattened(annotated)[1])) else nullcontext():
        return _applied(annotated, opener)


def _applied(annotated: qk.AnnotatedOperation, opener: Opener) -> Any:
    gate, given = flattened(annotated)
    if gate.num_clbits or isinstance(gate, qk.Reset):
        raise NotUnitary(gate.name)
    kinds.check_bound(gate.name, getattr(gate, "params", []))
    for modifier in given:
        gate = as_standard(gate, modifier) or _modified(gate, modifier, opener)
    return gate


def as_standard(gate: Any, modifier: Any) -> Any:
    """The standard gate that a modifier makes of another, as `ctrl @ x` is `cx`. None if there is none."""
    if not kinds.is_standard(gate):
        return None
    found: Any = None
    match modifier:
        case qk.InverseModifier():
            found = gate.inverse()
        case qk.ControlModifier(count, state) if count and gate.num_qubits:
            found = _standard_with_controls(gate, count, state)
        case qk.PowerModifier(power) if kinds.STANDARD_NAMES[gate.base_class] in _ROTATIONS:
            if _is_whole(power) and not private.has_open_controls(gate):
                found = gate.base_class(gate.params[0] * power)
    if not (kinds.is_standard(found) or type(found) in _WITH_MANY_CONTROLS.values()):
        return None
    if gate.label and found.base_class is gate.base_class:  # A noise model knows both by that label.
        found = found.to_mutable()
        found.label = gate.label
    return found


def flattened(operation: Any) -> tuple[Any, list[Any]]:
    """Its innermost base, and all modifiers in the order in which they apply."""
    given = list[Any]()
    while isinstance(operation, qk.AnnotatedOperation):
        operation, given = operation.base_op, [*operation.modifiers, *given]
    # A DiagonalGate gives the class in place of an instance.
    return operation, [each() if each is qk.InverseModifier else each for each in given]


def without_repeats(annotated: qk.AnnotatedOperation) -> qk.AnnotatedOperation:
    """A gate with the same kinds of parts, if its powers are whole: each of those is cut to 1 or -1."""
    base, given = flattened(annotated)
    for at, each in enumerate(given):
        if isinstance(each, qk.PowerModifier):
            given[at] = qk.PowerModifier(max(-1, min(each.power, 1)))
    return qk.AnnotatedOperation(base, given)


def is_root(modifier: Any) -> bool:
    return isinstance(modifier, qk.PowerModifier) and not _is_whole(modifier.power)


def _standard_with_controls(gate: Any, count: int, state: int) -> Any:
    """The new controls come before any that the gate has."""
    name = kinds.STANDARD_NAMES[gate.base_class]
    if isinstance(gate, qk.ControlledGate):
        name, state, count = name.lstrip("c"), state | gate.ctrl_state << count, count + gate.num_ctrl_qubits
    angles = [*gate.params, 0] if name == "u" else gate.params  # `cu` also takes a phase.
    if kind := _WITH_CONTROLS.get((name, count)):
        return kind(*angles, ctrl_state=state)
    return kind(*angles, count, ctrl_state=state) if (kind := _WITH_MANY_CONTROLS.get(name)) else None


def _modified(gate: Any, modifier: Any, opener: Opener) -> Any:
    match modifier:
        case qk.InverseModifier():
            return _inverse(gate, opener)
        case qk.ControlModifier(count, state):
            return _controlled(gate, count, state, opener) if count else gate
        case qk.PowerModifier(power):
            (number,) = kinds.angles("pow", [power])
            exponent = power if isinstance(power, int) else number  # A float may lose its parity.
            with deviations.collected() as of_one:
                raised = _power(gate, exponent, opener)
            deviations.note(of_one.total * max(1.0, abs(number)))
            return raised
    raise Refusal(f"the modifier {modifier!r} is not known.", "use only inverses, controls and powers.")


def _inverse(gate: Any, opener: Opener) -> Any:
    if isinstance(gate, SynthesisedGate):
        return SynthesisedGate(gate.num_qubits, synthesis.inverted(gate.factors))
    if (matrix := _given_matrix(gate)) is not None:
        return _gate_of(adjoint(matrix))
    given = list(opener.parts(gate, range(gate.num_qubits)))
    parts = [(qk.AnnotatedOperation(part, qk.InverseModifier()), qubits) for part, qubits in given]
    return _block(gate.num_qubits, reversed(parts))


def _controlled(gate: Any, count: int, state: int, opener: Opener) -> Any:
    """The controls come first, and bit k of `state` is what control k must be."""
    controls, width = list(range(count)), count + gate.num_qubits
    refusals.check_qubit_count(width)
    if (matrix := _given_matrix(gate)) is None:
        closed, given = qk.ControlModifier(count), list(opener.parts(gate, range(count, width)))
        parts: list[Part] = [
            (qk.AnnotatedOperation(part, closed), controls + qubits) for part, qubits in given
        ]
    elif width <= 2:
        whole = np.eye(2**width, dtype=complex)
        whole[state :: 2**count, state :: 2**count] = matrix
        return _gate_of(whole)
    else:  # In the gate's eigenbasis, only phases need the controls.
        phases, vectors = synthesis.eigenphases(matrix)
        parts, targets = _controlled_phases(phases, controls), range(count, width)
        if not np.array_equal(vectors, np.eye(len(vectors))):
            parts = [(_gate_of(adjoint(vectors)), targets), *parts, (_gate_of(vectors), targets)]
    flips = [(gates.XGate(), [control]) for control in controls if not state >> control & 1]
    return _block(width, [*flips, *parts, *flips])


def _controlled_phases(phases: Array, controls: list[int]) -> list[Part]:
    """One phase gate for each set of targets, which acts where those and the controls are all 1."""
    target_count, angles = len(phases).bit_length() - 1, phases.copy()
    for target in range(target_count):
        pairs = angles.reshape(-1, 2, 2**target)
        pairs[:, 1] -= pairs[:, 0]
    parts = list[Part]()
    for targets in np.flatnonzero(angles).tolist():
        qubits = controls + [len(controls) + place for place in range(target_count) if targets >> place & 1]
        phase = gates.PhaseGate(angles[targets])
        parts.append((phase.control(len(qubits) - 1) if qubits[1:] else phase, qubits))
    return parts


def _power(gate: Any, power: float, opener: Opener) -> Any:
    """A fractional power is the principal one, with the gate's eigenphases in (-π, π]."""
    count = gate.num_qubits
    is_shorter_as_matrix = count <= MOST_DENSE_QUBITS and abs(power) > 4**count
    is_dense = _given_matrix(gate) is not None or (is_shorter_as_matrix and not opener.keeps_parts)
    if _is_whole(power) and not is_dense:
        refusals.check_gate_count(repeats := abs(int(power)))
        once = _inverse(gate, opener) if power < 0 else _block(count, opener.parts(gate, range(count)))
        body = kinds.circuit_of(once)
        return _block(count, [(qk.ForLoopOp(range(repeats), None, body), range(count))])
    if count > MOST_DENSE_QUBITS and not is_dense:
        raise Refusal(
            f"a fractional power of `{gate.name}` needs its matrix, and {count} qubits are too many.",
            "define the root itself in terms of other gates.",
        )
    matrix = opener.matrix(gate)
    if _is_whole(power):
        raised = algebra.power(adjoint(matrix) if power < 0 else matrix, abs(int(power)))
        return _gate_of(kinds.orthonormal(raised, f"pow({power:g}) @ {gate.name}"))
    phases, vectors = synthesis.eigenphases(matrix)
    return _gate_of(algebra.product(vectors, algebra.scaled(turn(power * phases), adjoint(vectors))))


def _inverts(modifier: Any) -> bool:
    if isinstance(modifier, qk.PowerModifier):
        return kinds.angles("pow", [modifier.power])[0] < 0
    return not isinstance(modifier, qk.ControlModifier)


def _is_whole(power: Any) -> bool:
    return isinstance(power, int) or (isinstance(power, float) and power.is_integer())


def _given_matrix(gate: Any) -> Array | None:
    if isinstance(gate, gates.UnitaryGate):
        return kinds.orthonormal(kinds.own_matrix(gate), gate.name)
    return kinds.small_matrix(gate)


def _gate_of(matrix: Array) -> Any:
    if len(matrix) == 1:
        return gates.GlobalPhaseGate(algebra.angles(matrix).item())
    return gates.UnitaryGate(matrix, check_input=False)


def _block(qubit_count: int, parts: Iterable[Part]) -> Any:
    block = qk.Gate("modified block", qubit_count, [])
    block.definition = body = QuantumCircuit(qubit_count)
    for part, qubits in parts:
        private.append(body, qk.CircuitInstruction(part, [body.qubits[qubit] for qubit in qubits]))
    return block
