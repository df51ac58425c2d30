"""Which arithmetic a job depends on, and how a result names it.

A fingerprint (reference/fingerprint.py) has three parts, joined by dots. A job depends on those up to its
*scope*. A result that several machines or releases have shaped names the fingerprint of each, joined by `+`.
"""

from collections.abc import Iterable
from enum import IntEnum

from msgspec import Struct


class Scope(IntEnum):
    GATES = 1  # Gates and readings.
    RESULTS = 2  # Also error bars, the caps that a tolerance chooses, and means over shots.
    COMPILER = 3  # Also the compiler's passes, which a node makes for each point of a sweep.


class ArithmeticChange(Struct, frozen=True):
    """Its owner has let a run go on under another fingerprint."""

    gate_index: int  # So many gates were applied under `before`. Of a list, those of its finished members.
    before: str
    after: str


def from_parts(parts: Iterable[str]) -> str:
    return ".".join(parts)


def within(scope: Scope, fingerprint: str) -> str:
    """The parts that a job of this scope depends on."""
    return from_parts(fingerprint.split(".")[:scope])


def part_for(scope: Scope, fingerprint: str) -> str:
    """What this scope adds to the one before. It is empty if the fingerprint ends earlier."""
    return from_parts(fingerprint.split(".")[scope - 1 : scope])


def joined(names: Iterable[str]) -> str:
    """Each fingerprint once. One that is only the beginning of another adds nothing."""
    found = dict.fromkeys(each for name in names for each in name.split("+") if each)
    return "+".join(each for each in found if not any(other.startswith(f"{each}.") for other in found))
