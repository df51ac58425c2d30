"""New names for those of an OpenQASM 2 file that one of our readers would take for something else.

pytket keeps registers apart from gates, and Qiskit's loader does not. That also lets no name begin with a
capital. And a file that is read as OpenQASM 3 must avoid that language's keywords.
"""

from collections.abc import Iterable, Sequence, Set

from bondchain.circuit import library
from bondchain.circuit.readers.dialects.definitions import Supplied

_KEYWORDS = (
    b"OPENQASM include defcalgrammar def cal defcal gate opaque extern box let break continue if else end "
    b"return for while in switch case default nop pragma input output const readonly mutable qreg qubit creg "
    b"bool bit int uint float angle complex array void duration stretch gphase inv pow ctrl negctrl "
    b"durationof sizeof delay reset measure barrier true false im"
)
_IN_ANGLES = b"pi tau euler sin cos tan exp ln log sqrt asin acos atan"
_RESERVED = frozenset(_KEYWORDS.split() + _IN_ANGLES.split())
_STANDARD_GATES = frozenset(name.encode() for name in (*library.GATES, *library.WIDE_GATES, "u0"))


def is_taken(variable: bytes, gates: Set[bytes]) -> bool:
    """Does a register or a gate's argument need another name? `gates` are those that are not standard."""
    return _is_unusual(variable) or any(variable in each for each in (_RESERVED, _STANDARD_GATES, gates))


def gates_to_rename(own_gates: Set[bytes], supplied: Sequence[Supplied], version: int) -> list[bytes]:
    """The definitions that we supply mean the standard gates, whatever the file defines by those names."""
    taken = {name for gate in supplied for name in gate.callees}.union(_RESERVED if version == 3 else ())
    names = *own_gates, *(gate.name for gate in supplied)
    return [name for name in names if _is_unusual(name) or name in taken]


def unused_prefix(stem: bytes, text: bytes) -> bytes:
    marks = b"_"
    while stem + marks in text:
        marks += marks
    return stem + marks


def prefixed(prefix: bytes, names: Iterable[bytes]) -> dict[bytes, bytes]:
    return {name: prefix + name for name in names}


def _is_unusual(name: bytes) -> bool:
    return name[:1].isupper()
