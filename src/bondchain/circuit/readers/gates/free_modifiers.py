"""Inverses, controls and whole powers of a gate whose parameters have no values yet, for a gradient.

The modifiers are passed on to the parts of the gate's definition, as modifiers.py does it. Qiskit's own
`inverse`, `control` and `power` give other gates for some, and leave definitions behind in the user's gate.
"""

import math
from collections.abc import Iterable
from contextlib import nullcontext
from typing import Any

from qiskit import QuantumCircuit
from qiskit import circuit as qk
from qiskit.circuit import library as gates

from bondchain.circuit import qiskit_private as private
from bondchain.circuit import refusals
from bondchain.circuit.readers.gates import kinds
from bondchain.circuit.readers.gates.definitions import definition_of, parts_of
from bondchain.circuit.readers.gates.draws import while_inverting
from bondchain.circuit.readers.gates.modifiers import Part, as_standard, flattened, is_root


def opened(operation: Any) -> QuantumCircuit:
    """The same gate in parts, which may have modifiers of their own. Raises ValueError for a root."""
    gate, given = flattened(operation)
    if not given:
        return definition_of(gate)
    power, count, state = 1, 0, 0  # All these modifiers commute. Later controls come before earlier ones.
    for modifier in given:
        if isinstance(modifier, qk.ControlModifier):
            count += modifier.num_ctrl_qubits
            state = modifier.ctrl_state | state << modifier.num_ctrl_qubits
        elif is_root(modifier):
            raise ValueError
        else:
            power *= -1 if isinstance(modifier, qk.InverseModifier) else int(modifier.power)
    with while_inverting() if power < 0 else nullcontext():
        once = list(_once(gate, count, is_inverted=power < 0))
    refusals.check_gate_count(abs(power) * max(1, len(once)))
    flips = [(gates.XGate(), [control]) for control in range(count) if not state >> control & 1]
    circuit = QuantumCircuit(count + gate.num_qubits)
    for part, qubits in [*flips, *abs(power) * once, *flips]:
        private.append(circuit, qk.CircuitInstruction(part, [circuit.qubits[qubit] for qubit in qubits]))
    return circuit


def _once(gate: Any, count: int, is_inverted: bool) -> Iterable[Part]:
    """The gate or its inverse, under so many closed controls."""
    controls, targets = list(range(count)), list(range(count, count + gate.num_qubits))
    modifiers = [qk.InverseModifier()] * is_inverted + ([qk.ControlModifier(count)] if count else [])
    if kinds.is_standard(gate) and gate.base_class is gates.GlobalPhaseGate:
        if not count:
            return []
        angle = -gate.params[0] if is_inverted else gate.params[0]
        return [(gates.MCPhaseGate(angle, count - 1) if count > 1 else gates.PhaseGate(angle), controls)]
    standard = gate
    for modifier in modifiers:
        standard = as_standard(standard, modifier)
    if standard is not None:
        return [(standard, controls + targets)]
    if kinds.is_standard(gate) and gate.base_class is gates.UGate:  # It has no definition.
        theta, phi, lam = gate.params
        phase, turn = gates.PhaseGate, gates.RXGate
        ry = [turn(math.pi / 2), gates.RZGate(theta), turn(-math.pi / 2)]
        parts = [(each, targets) for each in (phase(lam), *ry, phase(phi))]
    elif kinds.is_standard(gate) and gate.base_class is gates.RZGate:  # Its definition may lead to `u`.
        parts = [(gates.GlobalPhaseGate(gate.params[0] / -2), []), (gates.PhaseGate(*gate.params), targets)]
    else:
        parts = list(parts_of(definition_of(gate), targets))
    in_order = reversed(parts) if is_inverted else parts
    return [(qk.AnnotatedOperation(part, list(modifiers)), controls + qubits) for part, qubits in in_order]
