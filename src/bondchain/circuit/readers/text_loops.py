"""Write out the loops of OpenQASM 3 that do not use their variable, for the bulk reader."""

import re

from bondchain.circuit.operations import Repeat
from bondchain.circuit.readers.expressions import Unusual

MAX_WRITTEN_OUT_BYTES = (
    2**29
)  # Longer loops are left to Qiskit, and so are those nested more than three deep.

_HEAD = rb"\bfor\s++u?int\s++(\w++)\s++in\s*+\[\s*+(\d{1,9})\s*+:\s*+(\d{1,9})\s*+\]\s*+\{"
_BODY = rb"(?:[^{}]++|\{(?:[^{}]++|\{[^{}]*+\})*+\})*+"  # It may hold braces, two deep.
_LOOP = re.compile(rb"%b(%b)\}" % (_HEAD, _BODY))  # Its variable, its first and last value, and its body.
# Written out, a body has no scope of its own. So it must declare nothing.
_DECLARATION = re.compile(rb"[{}]|\b(?:qubit|bit|qreg|creg|include|OPENQASM)\b")


def has_loop(text: bytes) -> bool:
    return _LOOP.search(text) is not None


def written_out(text: bytes, room_bytes: int = MAX_WRITTEN_OUT_BYTES) -> tuple[bytes, list[Repeat]]:
    """The new text, and where in it the outermost loops are. The given text has no comments.

    The later passes of a loop go on one line, so that line numbers stay true. It raises Unusual at a loop
    that needs the full parser, which is far slower.
    """
    repeats, growth = list[Repeat](), 0

    def write_out(loop: re.Match[bytes]) -> bytes:
        nonlocal growth
        variable, count = loop[1], int(loop[3]) - int(loop[2]) + 1
        body, _ = written_out(loop[4], room_bytes - growth)
        is_plain = body.rstrip().endswith(b";") and not (
            _DECLARATION.search(body) or re.search(rb"\b%b\b" % variable, body)
        )
        if not (is_plain and 0 < count * len(body) <= room_bytes - growth + len(loop[4])):
            raise Unusual
        line_ends = b"\n" * (loop[0].count(b"\n") - body.count(b"\n"))
        start = loop.start() + growth + len(line_ends)
        repeats.append(Repeat(start, start + count * len(body), count))
        growth += len(line_ends) + count * len(body) - len(loop[0])
        return line_ends + body + body.replace(b"\n", b" ") * (count - 1)

    return _LOOP.sub(write_out, text), repeats
