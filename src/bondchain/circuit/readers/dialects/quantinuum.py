"""pytket's export for Quantinuum: OpenQASM 2 with `hqslib1.inc`, which adds gates and classical statements.

    if(a[0]==1) x q[1];     if(a>=2) x q[2];     b[0] = a[0] & a[1];     b = (a - b) * a;

OpenQASM 3 has those statements too, so a file with any of them is read as that. It must then keep its
meaning: in its angles all numbers are real and `^` is a power, and a register wraps only when it is assigned.
With `qelib1.inc`, PennyLane writes the first of them too.
"""

import re

from bondchain.circuit import library
from bondchain.circuit.readers.dialects.definitions import with_definitions
from bondchain.circuit.refusals import Refusal, line_at

INCLUDE = re.compile(rb'"hqslib1(?:_dev)?\.inc"')
# pytket's own copy of qelib1.inc has these too.
PYTKET_GATES = b"cs a,b { cu1(pi/2) a,b; }", b"csdg a,b { cu1(-pi/2) a,b; }"
_NATIVE_GATES = (
    b"hqs_Rz(phi) a { rz(phi) a; }",
    b"hqs_U1q(theta,phi) a { rz(-phi) a; rx(theta) a; rz(phi) a; }",
    b"hqs_ZZ a,b { rzz(pi/2) a,b; }",
    b"hqs_RZZ(phi) a,b { rzz(phi) a,b; }",
    b"hqs_Rxxyyzz(alpha,beta,gamma) a,b { rxx(alpha) a,b; sdg a; sdg b; rxx(beta) a,b; s a; s b;"
    b" rzz(gamma) a,b; }",
)
_ONLY_IN_2 = b"c3x a,b,c,d { ctrl(3) @ x a,b,c,d; }", b"c4x a,b,c,d,e { ctrl(4) @ x a,b,c,d,e; }"
_NATIVE_NAME = re.compile(rb"\b(?:Rz|U1q|R?ZZ|Rxxyyzz)\b")  # Qiskit lets no name begin with a capital.
_NATIVE_BARRIER = re.compile(rb"\b(?:order\d+|group\d+|sleep\s*\([^()]*\))(?=[ \t]+\w[^;=\n]*;)")
_BARRIER = re.compile(rb"\bbarrier[ \t]+(\w[^;=\n]*);")
CONDITION_ON_A_BIT = re.compile(rb"if\s*\(\s*\w+\s*\[")
_BITS = re.compile(rb"creg\s+(\w+)\s*\[\s*(\d{1,9})\s*\]")
_PLAIN_SIGNS = re.compile(rb"\bif\s*\(\s*\w+\s*==\s*\d+\s*\)|->")
_CONDITION = rb"(?:if\s*\([^()]*\)\s*)?"
_ANGLES = re.compile(rb"([;{}]\s*%b(?!if\b)\w+\s*)(\([^;{}=]*\))" % _CONDITION)
_WHOLE_NUMBER = re.compile(rb"(?<![\w.])(?<![\d.][eE][-+])\d+(?![\w.])")
_ASSIGNMENT = re.compile(rb"(?<=[;}])(\s*%b(\w+)\s*(?:\[\s*\d+\s*\]\s*)?=)([^;]*)" % _CONDITION)
_WHOLE_REGISTER = re.compile(rb"\b[a-zA-Z]\w*\b(?!\s*[\[(])")


def as_openqasm(text: bytes) -> tuple[bytes, int]:
    """And its version."""
    sizes = {name: int(size) for name, size in _BITS.findall(text)}
    gates: tuple[bytes, ...] = PYTKET_GATES
    if INCLUDE.search(text):
        text = _NATIVE_BARRIER.sub(b"barrier", _NATIVE_NAME.sub(rb"hqs_\g<0>", text))
        text, gates = INCLUDE.sub(b'"qelib1.inc"', text), _NATIVE_GATES + gates

    def on_qubits_only(barrier: re.Match[bytes]) -> bytes:
        qubits = [each for each in barrier[1].split(b",") if each.partition(b"[")[0].strip() not in sizes]
        return b"barrier %b;" % b",".join(qubits) if qubits else b""

    text = _BARRIER.sub(on_qubits_only, text)
    has_own_names = library.GATES.keys().isdisjoint(map(bytes.decode, sizes))  # OpenQASM 2 demands that.
    if has_own_names and not re.search(rb"[=<>]", _PLAIN_SIGNS.sub(b"", text)):
        return with_definitions(text, gates), 2

    def with_real_angles(call: re.Match[bytes]) -> bytes:
        angles = _WHOLE_NUMBER.sub(rb"\g<0>.0", call[2]).replace(b"^", b"**")
        return call[1] + re.sub(rb"\bln\b", b"log", angles)

    def without_early_wrapping(assignment: re.Match[bytes]) -> bytes:
        start, target, formula = assignment.groups()
        if not re.search(rb"[-+*~]|<<", formula):
            return assignment[0]
        if re.search(rb"[>/%=]|\*\*|(?<!<)<(?!<)|<<\s*[^\s\w]", formula):
            problem = "this formula's value depends on how many bits the machine computes with."
            fix = "assign its parts to registers, one after another."
            raise Refusal(problem, fix, line_at(assignment.string, assignment.end()))
        width = max(sizes.get(name, 1) for name in (target, *_WHOLE_REGISTER.findall(formula)))
        formula = _WHOLE_REGISTER.sub(rb"uint[%d](\g<0>)" % width, formula)
        # A program can add and multiply measured bits, but not subtract them.
        return start + formula.replace(b"-", b"+ uint[%d](-1) *" % width)

    text = _ASSIGNMENT.sub(without_early_wrapping, _ANGLES.sub(with_real_angles, text))
    text = re.sub(rb"OPENQASM[ \t]+[\d.]+", b"OPENQASM 3", text, count=1)
    return with_definitions(text.replace(b'"qelib1.inc"', b'"stdgates.inc"'), gates + _ONLY_IN_2), 3
