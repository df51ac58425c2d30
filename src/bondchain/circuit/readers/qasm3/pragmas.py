"""Braket's pragma for a gate that is given by its matrix. dialects/braket.py has dealt with all others."""

import re
from ast import literal_eval
from typing import Any

import numpy as np
from qiskit.circuit.library import UnitaryGate

from bondchain.circuit.readers.gates import kinds
from bondchain.circuit.readers.qasm3 import syntax
from bondchain.circuit.refusals import Refusal


def gate_and_operands(command: str) -> tuple[UnitaryGate, list[Any]]:
    """The operands are reversed: Braket's first qubit is the most significant, and Qiskit's the least."""
    try:
        ((rows, operands),) = re.findall(r"^braket\s+unitary\s*\((.*)\)([^();]+)$", command.strip())
        matrix = np.array(literal_eval(re.sub(r"\s*im", "j", rows).strip()), complex)
        (barrier,) = vars(syntax.parse(f"barrier {operands};"))["statements"]
        gate = UnitaryGate(matrix, check_input=False, num_qubits=len(barrier.qubits))
    except (ValueError, TypeError, SyntaxError, Refusal):
        raise Refusal(
            "this pragma cannot be read.", "write it as `unitary([[0, 1im], [1, 0]]) q[0]`."
        ) from None
    exact = kinds.orthonormal(kinds.own_matrix(gate), "unitary")  # Braket prints only some of the digits.
    return UnitaryGate(exact, check_input=False), barrier.qubits[::-1]
