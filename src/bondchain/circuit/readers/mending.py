"""Mend or refuse what Qiskit's loaders of OpenQASM 2 and QPY would change."""

import dataclasses
import re
from collections.abc import Iterator
from typing import Any

import numpy as np
from qiskit import QuantumCircuit, qasm2
from qiskit import circuit as qk
from qiskit.circuit.library import Initialize, StatePreparation

from bondchain.circuit import qiskit_private as private
from bondchain.circuit.readers.functions import FUNCTIONS, INVERSES, of_one_number, power_of_numbers
from bondchain.circuit.readers.gates import choices
from bondchain.circuit.readers.gates.formulas import IS_QISKIT_OLD, QISKIT_VERSION
from bondchain.circuit.refusals import Refusal

_MEASUREMENT_UNDER_IF = re.compile(r"\bif\s*\([^()]*\)\s*measure\b[^;>]*>\s*(\w+)\s*(\[)?")
_OTHER_DELAY = re.compile(r"\bopaque\s+(delay_[0-9]+)\s*\(\s*\w+\s*\)\s*\w+\s*;")
_BUILT_IN = "sin", "cos", "tan", "exp", "ln"
_BUILT_IN_CALL = re.compile(rf"\b({'|'.join(_BUILT_IN)})(?=\s*\()")
# With the blanks before it: a number, an opening bracket with any name before it, a name, or any other sign.
_TOKEN = re.compile(r"\s*+(?:(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?|(?:\w++\s*+)?\(|\w+|.|$)")
_OPERAND = re.compile(r"\s*[\w.(]")
# Gates that Qiskit reads back as other gates, by the name of their class and the label that follows it.
_LOST_IN_QPY = {
    "an inverted StatePreparation": re.compile(rb"StatePreparation[^\0]{0,1000}? Dg"),
    "a QuadraticFormGate": re.compile(rb"QuadraticFormGate"),
    "an MCXVChain": re.compile(rb"MCXVChain"),
}
# The steps of a formula in QPY that an older Qiskit may misread. Each is a code and two operands.
_PARAMETER, _RESULT, _CONSTANT = rb"p.{16}", rb"n\0{16}", rb"[if]\0{8}.{8}"
_MISREAD_STEPS = (
    rb"[\x01\x04]%b%b" % (_PARAMETER, _RESULT),  # `-` and `**` get their operands swapped.
    rb"\x03(%b|%b|%b)(%b|%b)" % (_PARAMETER, _RESULT, _CONSTANT, _PARAMETER, _RESULT),  # `/` by no constant.
    rb"\x13(%b|%b)%b" % (_PARAMETER, _RESULT, _CONSTANT),  # The same, written from the right.
    rb"[\x00-\x04\x12-\x14]%b%b" % (_CONSTANT, _CONSTANT),  # This result is left over.
)
_STEP = re.compile(rb"([\x00-\x15\xff])([pfinc].{16})([pfinc].{16})", re.DOTALL)
_LONGER_FORMULA = re.compile(rb"(?:%b){3,}+" % _STEP.pattern, re.DOTALL)
_SUMS = b"\x00", b"\x01", b"\x12"  # The codes of `+`, `-`, and `-` from the right.
_OF_TWO_OPERANDS = *_SUMS, b"\x02", b"\x03", b"\x04", b"\x13", b"\x14"
_MANY_CONTROLS = re.compile(rb"\0{3}(.)(.{4})MC(?:X|Phase|U1)", re.DOTALL)  # Their number, and their state.
_ANNOTATED_QFT = re.compile(rb"annotated_[-0-9a-f]{36}.{33}QFTGate", re.DOTALL)  # It comes back on no qubit.
_QPY_HEADER = re.compile(rb"QISKIT[\x01-\x3e].{3}\0{7}[^\0]", re.DOTALL)  # Versions, and a count of circuits.


def check_qpy(data: bytes) -> None:
    if _QPY_HEADER.search(data, 1):
        raise Refusal(
            "the file was written by several calls of qpy.dump, and Qiskit reads only the first.",
            "give qpy.dump the list of all circuits in one call.",
        )
    for gate, trace in _LOST_IN_QPY.items():
        if trace.search(data):
            raise Refusal(
                f"the file holds {gate}, which Qiskit reads back from QPY as another gate.",
                choices.FIX,
            )
    if QISKIT_VERSION < (2, 5) and (misread := _misread_by_older_qiskit(data)):
        raise Refusal(
            f"the file holds {misread}, which Qiskit before 2.5 may read back as another.",
            "install a newer Qiskit, or pass the QuantumCircuit itself.",
        )


def check_integer_states(circuits: list[QuantumCircuit], data: bytes) -> None:
    """Qiskit's loader makes 2^32 - 1 of any larger integer that stands for a state."""
    for part in _parts(circuits) if b"Initialize" in data or b"StatePreparation" in data else ():
        is_wide_state = isinstance(part, Initialize | StatePreparation) and part.num_qubits > 32
        if is_wide_state and len(part.params) == 1 and _may_have_changed(part.params[0]):
            raise Refusal(
                "the file gives a state by a large integer, which Qiskit reads back from QPY as another.",
                'give the state by a label, such as "1000", or pass the QuantumCircuit itself.',
            )


def forget_names_of_inverses(circuits: list[QuantumCircuit], data: bytes) -> None:
    """As the newer loader does. Older ones restore half of what inverses.py goes by, which misleads it."""
    for part in _parts(circuits) if IS_QISKIT_OLD and b"_dg" in data else ():
        if type(part) is qk.Gate and part.name.endswith("_dg") and part.definition is not None:
            part.definition.name = "unnamed"


def _parts(circuits: list[QuantumCircuit]) -> Iterator[Any]:
    """Each operation that is not standard, at any depth, once. No definition is computed."""
    waiting: list[Any] = [*circuits]
    seen: dict[int, object] = {}  # Each part is kept so that its id is too.
    while waiting:
        if (part := waiting.pop()) is None or id(part) in seen:
            continue
        seen[id(part)] = part
        if isinstance(part, QuantumCircuit):
            waiting += [item.operation for item in part.data if not item.is_standard_gate()]
        else:
            yield part
            waiting += getattr(part, "blocks", ())
            waiting += [getattr(part, name, None) for name in ("base_op", "base_gate")]
            waiting.append(private.kept_definition(part))


def with_annotated_parameters(circuit: QuantumCircuit) -> QuantumCircuit:
    """Qiskit's loader lists an annotated gate's modifiers as its parameters, so the circuit lacks those."""
    mended = circuit.copy_empty_like()
    for item in circuit.data:
        is_sound = item.is_standard_gate()
        private.append(
            mended,
            item if is_sound else qk.CircuitInstruction(_mended(item.operation), item.qubits, item.clbits),
        )
    return mended


def _mended(operation: Any) -> Any:
    if isinstance(operation, qk.ControlFlowOp):
        return operation.replace_blocks(list(map(with_annotated_parameters, operation.blocks)))
    if isinstance(operation, qk.AnnotatedOperation):
        return qk.AnnotatedOperation(_mended(operation.base_op), operation.modifiers)
    if type(operation) in (qk.Gate, qk.Instruction) and operation.definition is not None:
        operation.definition = with_annotated_parameters(operation.definition)
    return operation


def _may_have_changed(state: complex) -> bool:
    """An older loader keeps a large integer, but the file has only its first 53 bits."""
    return state == 2**32 - 1 or abs(state) >= 2**53


def _misread_by_older_qiskit(data: bytes) -> str | None:
    if any(re.search(step, data, re.DOTALL) for step in _MISREAD_STEPS):
        return "a formula like x / cos(y)"
    if any(_may_cancel(formula[0]) for formula in _LONGER_FORMULA.finditer(data)):
        return "a formula like 2 * x - (x + 2)"
    if any(int.from_bytes(state) + 1 != 2 ** ord(count) for count, state in _MANY_CONTROLS.findall(data)):
        return "a gate with many controls, some of them open"
    return "an annotated QFTGate" if _ANNOTATED_QFT.search(data) else None


def _may_cancel(formula: bytes) -> bool:
    """Does it add or subtract two results that are made of one and the same parameter? They may become 0."""
    results: list[set[bytes]] = []  # The parameters of each result that is still to be used.
    for code, *operands in _STEP.findall(formula):
        operands = operands if code in _OF_TWO_OPERANDS else operands[:1]
        earlier = [results.pop() for each in operands if each.startswith(b"n") and results]
        if code in _SUMS and len(earlier) == 2 and len(earlier[0] | earlier[1]) == 1:
            return True
        results.append({each for each in operands if each.startswith(b"p")}.union(*earlier))
    return False


def other_delays(text: str) -> list[qasm2.CustomInstruction]:
    """Qiskit exports each length of delay under a name of its own, and reads back only the first."""
    (delay,) = (each for each in qasm2.LEGACY_CUSTOM_INSTRUCTIONS if each.name == "delay")
    return [dataclasses.replace(delay, name=name) for name in dict.fromkeys(_OTHER_DELAY.findall(text))]


def with_our_functions(text: str) -> tuple[str, list[qasm2.CustomClassical]]:
    """Those of Qiskit's loader round by the processor. It lets only new names be given a meaning."""
    suffix = "_"
    while any(name + suffix in text for name in (*_BUILT_IN, "pow")):
        suffix += suffix
    ours = {name + suffix * (name in _BUILT_IN): of_one_number(name) for name in (*_BUILT_IN, *INVERSES)}
    ours["exp" + suffix] = lambda number: float(FUNCTIONS["exp"](np.array(number)))  # This one may overflow.
    functions = [qasm2.CustomClassical(name, 1, function) for name, function in ours.items()]
    functions.append(qasm2.CustomClassical("pow" + suffix, 2, power_of_numbers))
    text = _BUILT_IN_CALL.sub(rf"\1{suffix}", text)
    return ";".join(_with_powers_as_calls(each, "pow" + suffix) for each in text.split(";")), functions


def _with_powers_as_calls(statement: str, name: str) -> str:
    """`-a^-b^c` becomes `-name(a,-name(b,c))`. What is malformed is left for Qiskit to refuse."""
    if "^" not in statement:
        return statement
    levels: list[list[str]] = [[]]  # The parts within each open bracket. A closed bracket is one part.
    for token in _TOKEN.findall(statement):
        if token.endswith("("):
            levels.append([token])
        elif token.endswith(")") and len(levels) > 1:
            parts = levels.pop()
            levels[-1].append(parts[0] + _joined(parts[1:], name) + token)
        else:
            levels[-1].append(token)
    return "".join(part for parts in levels for part in parts)


def _joined(parts: list[str], name: str) -> str:
    for at in reversed(range(1, len(parts))):
        if parts[at].strip() == "^":
            last = next((k for k in range(at + 1, len(parts)) if parts[k].strip() not in ("+", "-")), at)
            if _OPERAND.match(parts[at - 1]) and _OPERAND.match(parts[last]):
                exponent = "".join(parts[at : last + 1]).replace("^", ",", 1)
                parts[at - 1 : last + 1] = [f" {name}({parts[at - 1]}{exponent})"]
    return "".join(parts)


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
            private.append(mended, item)
            continue
        with mended.if_test(item.operation.condition):
            for each in [item, *(next(items) for _ in range(next(count_of_next) - 1))]:
                mended.append(each.operation.blocks[0].data[0])
    return mended
