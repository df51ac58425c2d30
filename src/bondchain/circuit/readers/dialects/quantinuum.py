"""pytket's export for Quantinuum: OpenQASM 2 with `hqslib1.inc`, which adds gates and classical statements.

    if(a[0]==1) x q[1];     if(a>=2) x q[2];     b[0] = a[0] & a[1];     b = (a - b) * a;

OpenQASM 3 has those statements too, so a file with any of them is read as that. It must then keep its
meaning: in its angles all numbers are real and `^` is a power, and a register wraps only when it is assigned.
With `qelib1.inc`, PennyLane writes the first of them too.
"""

import re
from collections.abc import Mapping

from bondchain.circuit.readers.dialects.definitions import Supplied, word
from bondchain.circuit.refusals import Refusal

INCLUDE = re.compile(rb'"hqslib1(?:_dev)?\.inc"')
# pytket's own copy of qelib1.inc has these too.
PYTKET_GATES = Supplied(b"cs a,b { cu1(pi/2) a,b; }"), Supplied(b"csdg a,b { cu1(-pi/2) a,b; }")
NATIVE_GATES = (
    Supplied(b"Rz(phi) a { rz(phi) a; }", "rz"),
    Supplied(b"U1q(theta,phi) a { rz(-phi) a; rx(theta) a; rz(phi) a; }", "r"),
    Supplied(b"ZZ a,b { rzz(pi/2) a,b; }"),
    Supplied(b"RZZ(phi) a,b { rzz(phi) a,b; }", "rzz"),
    Supplied(
        b"Rxxyyzz(alpha,beta,gamma) a,b { rxx(alpha) a,b; sdg a; sdg b; rxx(beta) a,b; s a; s b;"
        b" rzz(gamma) a,b; }"
    ),
)
NATIVE_BARRIER = re.compile(rb"sleep|(?:order|group)(?:[2-9]|[1-9]\d+)")
_OPAQUE = re.compile(word(b"opaque") + rb"\s+(\w++)[^;{}]*+;?")
_WHOLE_NUMBER = re.compile(rb"(?<![\w.])(?<![\d.][eE][-+])\d+(?![\w.])")
_WHOLE_REGISTER = re.compile(rb"\b[a-zA-Z]\w*\b(?!\s*[\[(])")


def without_native_declarations(text: bytes) -> bytes:
    """To declare one of the library's gates as `opaque` gives it no other meaning."""

    def kept(found: re.Match[bytes]) -> bytes:
        is_native = NATIVE_BARRIER.fullmatch(found[1]) or any(found[1] == gate.name for gate in NATIVE_GATES)
        return b"\n" * found[0].count(b"\n") if is_native and found[0].endswith(b";") else found[0]

    return _OPAQUE.sub(kept, text)


def with_real_numbers(angles: bytes) -> bytes:
    angles = re.sub(rb"\ba(?=(?:sin|cos|tan)\b)", b"arc", angles)
    return re.sub(rb"\bln\b", b"log", _WHOLE_NUMBER.sub(rb"\g<0>.0", angles).replace(b"^", b"**"))


def without_early_wrapping(formula: bytes, target: bytes, sizes: Mapping[bytes, int]) -> bytes:
    """`sizes` are those of the registers of bits."""
    if not re.search(rb"[-+*~]|<<", formula):
        return formula
    if re.search(rb"[>/%=]|\*\*|(?<!<)<(?!<)|<<\s*[^\s\w]", formula):
        problem = "this formula's value depends on how many bits the machine computes with."
        raise Refusal(problem, "assign its parts to registers, one after another.")
    width = max(sizes.get(name, 1) for name in (target, *_WHOLE_REGISTER.findall(formula)))
    formula = _WHOLE_REGISTER.sub(rb"uint[%d](\g<0>)" % width, formula)
    # A program can add and multiply measured bits, but not subtract them.
    return formula.replace(b"-", b"+ uint[%d](-1) *" % width)
