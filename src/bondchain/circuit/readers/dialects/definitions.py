"""What a file declares, and the gates that it calls without defining them."""

import re
from collections.abc import Iterable, Mapping, Set
from typing import NamedTuple

_OPENING = re.compile(rb'(?:\s*(?:OPENQASM\s[^;]*|include\s*"[^"]*"\s*);)*')


class WrittenGate(NamedTuple):
    """What a noise model needs to know of a gate that the rewritten text defines."""

    name: str  # As the file wrote it.
    qiskits_name: str | None = None  # If Qiskit has the same gate.
    is_block: bool = True  # The user wrote its parts.


class Rewritten(NamedTuple):
    """A file as plain OpenQASM."""

    text: bytes
    version: int
    gates: Mapping[str, WrittenGate] = {}  # Those that were supplied or renamed, by their names in the text.


class Supplied(NamedTuple):
    """A gate that some tool takes for granted."""

    definition: bytes  # On one line, and without the word `gate`.
    qiskits_name: str | None = None  # If Qiskit has the same gate by another name.

    @property
    def name(self) -> bytes:
        return re.split(rb"[ (]", self.definition)[0]

    @property
    def callees(self) -> list[bytes]:
        return re.findall(rb"[{;@] (\w+)", self.definition)


def word(letters: bytes) -> bytes:
    """A pattern for the beginning of a word. It is found many times as fast as one that begins with `\\b`."""
    return rb"%b(?<!\w%b)" % (letters, letters)


def declared(text: bytes, *keywords: bytes) -> set[bytes]:
    """The names that follow these keywords."""
    return {name for keyword in keywords for name in re.findall(word(keyword) + rb"\s+(\w+)", text)}


def declared_gates(text: bytes) -> set[bytes]:
    return declared(text, b"gate", b"opaque", b"def")


def lacking(text: bytes, own_gates: Set[bytes], gates: Iterable[Supplied]) -> list[Supplied]:
    """Those that it calls, and does not define."""
    others = (gate for gate in gates if gate.name not in own_gates)
    return [gate for gate in others if re.search(word(gate.name) + rb"(?:\s*\(|\s+[\w$])", text)]


def with_definitions(
    text: bytes, version: int, gates: Iterable[Supplied], new_names: Mapping[bytes, bytes]
) -> Rewritten:
    """`new_names` has those of the gates that go by another name in the text than in the file."""
    added, written = b"", {new.decode(): WrittenGate(old.decode()) for old, new in new_names.items()}
    for gate in gates:
        name = new_names.get(gate.name, gate.name)
        added += b" gate %b%b " % (name, gate.definition.removeprefix(gate.name))
        written[name.decode()] = WrittenGate(gate.name.decode(), gate.qiskits_name, is_block=False)
    text = _OPENING.sub(lambda opening: opening[0] + added, text, count=1) if added else text
    return Rewritten(text, version, written)
