"""Mend or refuse what Qiskit's loaders of OpenQASM 2 and QPY would change."""

import dataclasses
import re

import numpy as np
from qiskit import QuantumCircuit, qasm2
from qiskit import circuit as qk

from bondchain.circuit.readers.functions import FUNCTIONS, INVERSES, of_one_number
from bondchain.circuit.refusals import Refusal

_MEASUREMENT_UNDER_IF = re.compile(r"\bif\s*\([^()]*\)\s*measure\b[^;>]*>\s*(\w+)\s*(\[)?")
_OTHER_DELAY = re.compile(r"\bopaque\s+(delay_[0-9]+)\s*\(\s*\w+\s*\)\s*\w+\s*;")
_BUILT_IN = "sin", "cos", "tan", "exp", "ln"
_BUILT_IN_CALL = re.compile(rf"\b({'|'.join(_BUILT_IN)})(?=\s*\()")
# Gates that Qiskit reads back as other gates, by the name of their class and the label that follows it.
_LOST_IN_QPY = {
    "an inverted StatePreparation": re.compile(rb"StatePreparation[^\0]{0,1000}? Dg"),
    "a QuadraticFormGate": re.compile(rb"QuadraticFormGate"),
    "an MCXVChain": re.compile(rb"MCXVChain"),
}


def check_qpy(data: bytes) -> None:
    for gate, trace in _LOST_IN_QPY.items():
        if trace.search(data):
            raise Refusal(
                f"the file holds {gate}, which Qiskit reads back from QPY as another gate.",
                "pass the QuantumCircuit itself, or decompose that gate before saving it.",
            )


def other_delays(text: str) -> list[qasm2.CustomInstruction]:
    """Qiskit exports each length of delay under a name of its own, and reads back only the first."""
    (delay,) = (each for each in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if each.name == "delay")
    return [dataclasses.replace(delay, name=name) for name in dict.fromkeys(_OTHER_DELAY.findall(text))]


def with_our_functions(text: str) -> tuple[str, list[qasm2.CustomClassical]]:
    """Those of Qiskit's loader round by the processor. It lets only new names be given a meaning."""
    suffix = "_"
    while any(name + suffix in text for name in _BUILT_IN):
        suffix += suffix
    ours = {name + suffix * (name in _BUILT_IN): of_one_number(name) for name in (*_BUILT_IN, *INVERSES)}
    ours["exp" + suffix] = lambda number: float(FUNCTIONS["exp"](np.array(number)))  # This one may overflow.
    functions = [qasm2.CustomClassical(name, 1, function) for name, function in ours.items()]
    return _BUILT_IN_CALL.sub(rf"\1{suffix}", text), functions


def with_whole_measurements(circuit: QuantumCircuit, text: str) -> QuantumCircuit:
    """`if (c==0) measure q -> c;` tests c once. Qiskit tests it again for each bit, as that changes it."""
    sizes = {register.name: register.size for register in circuit.cregs}
    statements = _MEASUREMENT_UNDER_IF.findall(text)
    counts = [count for name, has_index in statements if (count := 1 if has_index else sizes.get(name, 0))]
    if max(counts, default=0) <= 1:
        return circuit
    mended, items, count_of_next = circuit.copy_empty_like(), iter(circuit.data), iter(counts)
    for item in items:
        is_under_if = item.is_control_flow() and item.operation.blocks[0].data
        if not (is_under_if and isinstance(item.operation.blocks[0].data[0].operation, qk.Measure)):
            mended._append(item)
            continue
        with mended.if_test(item.operation.condition):
            for each in [item, *(next(items) for _ in range(next(count_of_next) - 1))]:
                mended.append(each.operation.blocks[0].data[0])
    return mended
