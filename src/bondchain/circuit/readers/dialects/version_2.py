"""Rewrite the OpenQASM 2 of pytket, PennyLane and Stim, one whole statement at a time.

What a name means follows from the file's declarations and from its place in the statement. The file's own
gate always wins over one that a tool takes for granted.
"""

import re
from collections.abc import Iterable, Mapping

from bondchain.circuit.readers.dialects import names, quantinuum, stim
from bondchain.circuit.readers.dialects.definitions import (
    Rewritten,
    Supplied,
    declared,
    declared_gates,
    lacking,
    with_definitions,
    word,
)
from bondchain.circuit.refusals import Refusal, line_at

_ONLY_IN_2 = (
    Supplied(b"c3x a,b,c,d { ctrl(3) @ x a,b,c,d; }", "mcx"),
    Supplied(b"c4x a,b,c,d,e { ctrl(4) @ x a,b,c,d,e; }", "mcx"),
    Supplied(b"c3sqrtx a,b,c,d { ctrl(3) @ sx a,b,c,d; }", "c3sx"),
    Supplied(b"rccx a,b,c { h c; t c; cx b,c; tdg c; cx a,c; t c; cx b,c; tdg c; h c; }"),
    Supplied(
        b"rc3x a,b,c,d { h d; t d; cx c,d; tdg d; h d; cx a,d; t d; cx b,d; tdg d; cx a,d; t d; cx b,d;"
        b" tdg d; h d; t d; cx c,d; tdg d; h d; }",
        "rcccx",
    ),
    Supplied(b"u0(gamma) a { id a; }"),
)
# Any text is a row of these: blanks, a condition, the first word, angles, the rest, and the closing sign.
_STATEMENT = re.compile(
    rb"(\s*+)((?:if\s*+\([^();{}]*+\)\s*+)?)(\w*+)((?:\s*+\([^;{}=]*\))?)([^;{}]*+)([;{}]|\Z)"
)
_NAME = re.compile(rb"(?<![\w.])[a-zA-Z_]\w*+(?!\s*\()")  # But not that of a function.
_BITS = re.compile(word(b"creg") + rb"\s+(\w+)\s*\[\s*(\d{1,9})\s*\]")
_WIDE_IDENTITY = re.compile(word(b"id") + rb"\b(?:\s*+;|[^;,\n]*+,)")
_CONDITION_ON_A_BIT = re.compile(word(b"if") + rb"\s*\(\s*\w+\s*\[")
_PLAIN_CONDITION = word(b"if") + rb"\s*\(\s*\w+\s*==\s*\d+\s*\)"
_DELAY = re.compile(rb"delay(?:_\d+)?")  # Qiskit exports each length of delay under a name of its own.
_UNDER_A_CONDITION = re.compile(_PLAIN_CONDITION + rb"\s*(\w+)")


def may_need_rewriting(text: bytes) -> bool:
    if any(sign in text for sign in (b"hqslib1", b"gphase", b"cs ", b"csdg", b"hyz", b"==")):
        return True
    gates, registers = declared_gates(text), declared(text, b"qreg", b"creg")
    if _WIDE_IDENTITY.search(text) or names.gates_to_rename(gates, (), 2):
        return True
    return any(names.is_taken(name, gates) for name in registers)


class Rewriter:
    def __init__(self, text: bytes) -> None:
        text, self._has_hqslib = quantinuum.INCLUDE.subn(b'"qelib1.inc"', text)
        text = quantinuum.without_native_declarations(text) if self._has_hqslib else text
        self._text, self._own_gates = text, declared_gates(text)
        self._version = 3 if self._needs_version_3() else 2
        opaque = declared(text, b"opaque") if self._version == 3 else ()
        self._delays = set(filter(_DELAY.fullmatch, opaque))  # Version 3 has a statement for these.
        offered = quantinuum.NATIVE_GATES if self._has_hqslib else ()
        only_in_2 = _ONLY_IN_2 if self._version == 3 else ()
        self._supplied = lacking(
            text, self._own_gates, (*offered, *quantinuum.PYTKET_GATES, *stim.GATES, *only_in_2)
        )
        self._gates = self._own_gates | {gate.name for gate in self._supplied}
        renamed = names.gates_to_rename(self._own_gates, self._supplied, self._version)
        self._new_gates = names.prefixed(names.unused_prefix(b"gate", text), renamed)
        self._prefix = names.unused_prefix(b"own", text)
        self._new_registers = self._new_variables(declared(text, b"qreg", b"creg"))
        self._new_arguments: Mapping[bytes, bytes] | None = None  # Inside a definition.
        self._sizes = {self._new_registers.get(name, name): int(size) for name, size in _BITS.findall(text)}

    def rewritten(self) -> Rewritten:
        pieces = bytearray()  # A list of millions of statements would take many times their size.
        for statement in _STATEMENT.finditer(self._text):
            try:
                pieces += self._statement(*statement.groups())
            except Refusal as refusal:
                raise Refusal(refusal.problem, refusal.fix, line_at(self._text, statement.end())) from None
        return with_definitions(bytes(pieces), self._version, self._supplied, self._new_gates)

    def _needs_version_3(self) -> bool:
        """Qiskit's loader of version 2 has no barrier under a condition, and no classical statements."""
        if any(map(self._is_barrier, set(_UNDER_A_CONDITION.findall(self._text)))):
            return True
        if not (self._has_hqslib or _CONDITION_ON_A_BIT.search(self._text)):
            return False
        rest = re.sub(_PLAIN_CONDITION, b"", self._text).replace(b"->", b"")
        return any(sign in rest for sign in b"=<>")

    def _new_variables(self, variables: Iterable[bytes]) -> dict[bytes, bytes]:
        return names.prefixed(self._prefix, (each for each in variables if names.is_taken(each, self._gates)))

    def _is_barrier(self, name: bytes) -> bool:
        is_native = self._has_hqslib and name not in self._own_gates
        return name == b"barrier" or bool(is_native and quantinuum.NATIVE_BARRIER.fullmatch(name))

    def _statement(
        self, blanks: bytes, condition: bytes, first: bytes, angles: bytes, rest: bytes, end: bytes
    ) -> bytes:
        if b"=" in rest:
            return blanks + self._assignment(condition, first, angles + rest) + end
        if first == b"opaque" and self._version == 3:  # A call of it is then refused as not defined.
            return blanks + b"\n" * (angles + rest).count(b"\n")
        if first in (b"gate", b"opaque"):
            return blanks + condition + first + self._heading(angles + rest, has_body=end == b"{") + end
        if first in (b"OPENQASM", b"include"):
            if self._version == 3:
                rest = re.sub(rb"(?<=\s)2[\d.]*", b"3", rest).replace(b'"qelib1.inc"', b'"stdgates.inc"')
            return blanks + condition + first + angles + rest + end
        if self._new_arguments is not None:
            angles, rest = _renamed(angles, self._new_arguments), _renamed(rest, self._new_arguments)
        elif self._new_registers:
            condition, rest = _renamed(condition, self._new_registers), _renamed(rest, self._new_registers)
        if end != b";":  # A definition ends. Anything before that sign is for a reader to refuse.
            self._new_arguments = None
            return blanks + condition + first + angles + rest + end
        if angles and self._version == 3:
            angles = quantinuum.with_real_numbers(angles)
        if first in self._delays and angles:
            return blanks + condition + b"delay[%bdt]" % angles.strip()[1:-1].strip() + rest + end
        if first in self._gates or (calls := self._in_place_of(first, angles, rest)) is None:
            return blanks + condition + self._new_gates.get(first, first) + angles + rest + end
        on_one_line = b"".join(condition + call + end for call in calls).replace(b"\n", b" ")
        return blanks + on_one_line + b"\n" * (condition + angles + rest).count(b"\n")

    def _in_place_of(self, name: bytes, angles: bytes, operands: bytes) -> list[bytes] | None:
        """The calls that do what a tool means by this one. None if it is plain."""
        if name == b"gphase" and angles:  # Only PennyLane writes it, on any qubits. It means exp(-i angle).
            return [b"gphase(-%b)" % angles]
        if name == b"id":  # PennyLane gives it any number of qubits.
            return [b"id%b %b" % (angles, each) for each in operands.split(b",")] if operands.strip() else []
        if not (self._is_barrier(name) and operands.strip()):
            return None
        bits = self._sizes if self._new_arguments is None else {}  # pytket's barriers may name those too.
        qubits = [each for each in operands.split(b",") if each.partition(b"[")[0].strip() not in bits]
        return [b"barrier " + b",".join(qubits)] if qubits else []

    def _heading(self, heading: bytes, has_body: bool) -> bytes:
        """A definition's name and its arguments."""
        if not (parts := re.fullmatch(rb"(\s+)(\w+)(.*)", heading, re.DOTALL)):
            return heading
        blanks, name, arguments = parts.groups()
        new_arguments = self._new_variables(_NAME.findall(arguments))
        self._new_arguments = new_arguments if has_body else None
        return blanks + self._new_gates.get(name, name) + _renamed(arguments, new_arguments)

    def _assignment(self, *parts: bytes) -> bytes:
        condition, target, rest = (_renamed(part, self._new_registers) for part in parts)
        index, _, formula = rest.partition(b"=")
        if self._version == 3:
            formula = quantinuum.without_early_wrapping(formula, target, self._sizes)
        return b"%b%b%b=%b" % (condition, target, index, formula)


def _renamed(text: bytes, new_names: Mapping[bytes, bytes]) -> bytes:
    return _NAME.sub(lambda name: new_names.get(name[0], name[0]), text) if new_names and text else text
