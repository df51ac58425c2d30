"""Amazon Braket writes OpenQASM 3 with no include, with gates of its own, and with pragmas.

The gates here have the matrices of Braket's documentation, with their phases. Those that are standard gates
by another name are in library.BRAKET_NAMES.
"""

import re

from bondchain.circuit.readers.dialects.definitions import Supplied
from bondchain.circuit.refusals import Refusal, line_at

GATES = (
    Supplied(b"iswap a,b { s a; s b; cz a,b; swap a,b; }"),
    Supplied(b"pswap(phi) a,b { p(phi) a; p(phi) b; cp(-2*phi) a,b; swap a,b; }"),
    Supplied(b"xy(phi) a,b { rxx(-phi/2) a,b; ryy(-phi/2) a,b; }"),
    Supplied(b"cphaseshift00(phi) a,b { x a; x b; cp(phi) a,b; x a; x b; }"),
    Supplied(b"cphaseshift01(phi) a,b { x a; cp(phi) a,b; x a; }"),
    Supplied(b"cphaseshift10(phi) a,b { x b; cp(phi) a,b; x b; }"),
    Supplied(b"ecr a,b { rzx(pi/2) a,b; x a; }"),
    Supplied(b"gpi(phi) a { rz(-phi) a; x a; rz(phi) a; }"),
    Supplied(b"gpi2(phi) a { rz(-phi) a; rx(pi/2) a; rz(phi) a; }"),
    Supplied(b"prx(theta,phi) a { rz(-phi) a; rx(theta) a; rz(phi) a; }", "r"),
    Supplied(b"ms(phi,chi,theta) a,b { rz(-phi) a; rz(-chi) b; rxx(theta) a,b; rz(phi) a; rz(chi) b; }"),
)
PRAGMA = re.compile(rb"#?\bpragma\b[ \t]+([^\r\n]*)")


def without_idle_pragmas(text: bytes) -> bytes:
    """Those that ask for a result, or speak to Braket's compiler, change no state. A matrix is a gate."""

    def kept(pragma: re.Match[bytes]) -> bytes:
        match pragma[1].replace(b"(", b" (").split():
            case [b"braket", b"result" | b"verbatim", *_]:
                return b""
            case [b"braket", b"unitary", *_]:
                return pragma[0]
            case [b"braket", b"noise", *_]:
                fix = "leave these lines out, and give the noise as a model of Aer's, with --noise."
            case _:
                fix = "delete this line, if it does not change what the circuit does."
        raise Refusal("this pragma is not supported.", fix, line_at(text, pragma.start()))

    return PRAGMA.sub(kept, text) if b"pragma" in text else text
