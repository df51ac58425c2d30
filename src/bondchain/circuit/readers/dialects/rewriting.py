"""Rewrite the file of any tool that we know as plain OpenQASM."""

import re

from bondchain.circuit.readers.dialects import braket, stim, version_2
from bondchain.circuit.readers.dialects.definitions import (
    Rewritten,
    declared_gates,
    lacking,
    with_definitions,
)

# Qiskit defines a GlobalPhaseGate on no qubit and with no body. The angle of each call is the phase.
_QISKITS_PHASE = re.compile(rb"gate\s+(global_phase(?:_\d+)*)\s*\(\s*[^\s(),]+\s*\)\s*\{\s*\}")


def may_need_rewriting(text: bytes, version: int) -> bool:
    """A quick look, as most files are plain and some have gigabytes. This text may still have comments."""
    if version == 2:
        return version_2.may_need_rewriting(text)
    gates = stim.GATES if b'\ninclude "' in text[:4096] else stim.GATES + braket.GATES
    signs = b"pragma", b"global_phase", b"creg rec[", *(gate.name for gate in gates)
    return any(sign in text for sign in signs)


def as_openqasm(text: bytes, version: int) -> Rewritten:
    """Its version may then be another."""
    if version == 2:
        return version_2.Rewriter(text).rewritten()
    own_gates = declared_gates(text)
    text = stim.with_declared_feedback(braket.without_idle_pragmas(_with_qiskits_phases(text)), own_gates)
    gates = stim.GATES if b"stdgates.inc" in text else stim.GATES + braket.GATES
    return with_definitions(text, version, lacking(text, own_gates, gates), {})


def _with_qiskits_phases(text: bytes) -> bytes:
    if not (names := set(_QISKITS_PHASE.findall(text))):
        return text
    text = _QISKITS_PHASE.sub(lambda definition: b"\n" * definition[0].count(b"\n"), text)
    return re.sub(
        rb"\bglobal_phase\w*(?=\s*\()", lambda name: b"gphase" if name[0] in names else name[0], text
    )
