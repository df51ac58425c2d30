"""What Stim's exports use without declaring it."""

import re
from collections.abc import Set

from bondchain.circuit.readers.dialects.definitions import Supplied

GATES = (Supplied(b"hyz a { U(pi/2, pi/2, pi/2) a; }"),)  # It is missing where a Pauli product has a Y.
# Its feedback calls the register `rec` by another name, and the Pauli gates by capitals.
_FEEDBACK = re.compile(rb"if \((?:ms|(sweep))(\[\d+\]\) \{\s+[XYZ]) ")


def with_declared_feedback(text: bytes, own_gates: Set[bytes]) -> bytes:
    if (
        b"creg rec[" not in text
        or own_gates & {b"X", b"Y", b"Z"}
        or re.search(rb"creg\s+ms\b|\sms\s*[;=]", text)
    ):
        return text
    return _FEEDBACK.sub(lambda found: b"if (%b%b " % (found[1] or b"rec", found[2].lower()), text)
