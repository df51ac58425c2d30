"""Recognise Qiskit's gates in a file that Qiskit exported.

Its exporters write a definition for each gate that the include file lacks, such as `ecr`. Such a gate is one
gate to a noise model, as it was before the export, if it has both the name and the matrix of Qiskit's.
"""

import re
from typing import Any

import numpy as np
from qiskit.circuit import library as gates

from bondchain.circuit.readers.gates import kinds, synthesis
from bondchain.circuit.readers.gates.definitions import MOST_CHECKED_QUBITS, applied_to

_KINDS = {name: kind for kind, name in kinds.STANDARD_NAMES.items()}
_ANGLE_COUNTS = {name: len(gate.params) for name, gate in gates.get_standard_gate_name_mapping().items()}
# An open control adds its state to a gate's name, and an exporter adds a number to a name that is taken.
_EXPORTED_NAME = re.compile(r"(?P<name>(?P<kind>.+?)(?:_o(?P<state>[0-9]{1,9}))?)(?:_[0-9]+)?")
_EXPORTED_UNITARY = re.compile(r"unitary(?:_[0-9]+)?")
_EXPORTED_WITH_MANY_CONTROLS = re.compile(r"mc(?:x|x_gray|phase|u1)(?:_[0-9]+)?")
_PRINTED_DIGITS = 1e-6


def qiskits_name(operation: Any, written: str) -> str | None:
    """The name of the gate that a file's definition stands for. None if it is the user's own."""
    if _EXPORTED_UNITARY.fullmatch(written) and not operation.params:
        return "unitary"  # Any matrix is one.
    if not (parts := _EXPORTED_NAME.fullmatch(written)) or operation.num_qubits > MOST_CHECKED_QUBITS:
        return None
    angles = kinds.angles(parts["kind"], operation.params)
    if (gate := gate_called(parts["kind"], parts["state"], angles, operation.num_qubits)) is None:
        return None
    probe = synthesis.generic_state(2**operation.num_qubits)
    found, wanted = applied_to(operation, probe), applied_to(gate, probe)
    # Exports drop phases.
    is_same = np.linalg.norm(found - np.vdot(wanted, found) * wanted) < _PRINTED_DIGITS
    return parts["name"] if is_same else None


def is_too_wide_to_tell(operation: Any) -> bool:
    """Is it a file's definition with the name of Qiskit's gate, whose matrix is too large to compare?"""
    has_name = kinds.is_from_file(operation) and _EXPORTED_WITH_MANY_CONTROLS.fullmatch(operation.name)
    return bool(has_name) and operation.num_qubits > MOST_CHECKED_QUBITS


def has_standard_name(name: str) -> bool:
    return bool((parts := _EXPORTED_NAME.fullmatch(name)) and parts["kind"] in _KINDS)


def gate_called(name: str, state: str | None, angles: list[Any], count: int) -> Any:
    """Qiskit's gate on so many qubits, with this state of its controls. None if it has none."""
    if name in ("mcx", "mcx_gray") and count > 1 and not angles:
        gate = gates.MCXGate(count - 1)
    elif name in ("mcphase", "mcu1") and count > 1 and len(angles) == 1:
        gate = gates.MCPhaseGate(angles[0], count - 1)
    elif name in _KINDS and len(angles) == _ANGLE_COUNTS[name]:
        gate = _KINDS[name](*angles).to_mutable()
    else:
        return None
    if state is not None:
        if int(state) + 1 >= 2 ** getattr(gate, "num_ctrl_qubits", 0):
            return None
        gate.ctrl_state = int(state)
    return gate if gate.num_qubits == count else None
