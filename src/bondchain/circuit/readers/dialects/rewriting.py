"""Rewrite the file of any tool that we know as plain OpenQASM."""

import re

from bondchain.circuit.readers.dialects import braket, quantinuum
from bondchain.circuit.readers.dialects.definitions import is_defined, name_of, with_definitions

# Qiskit defines a GlobalPhaseGate on no qubit and with no body. The angle of each call is the phase.
_QISKITS_PHASE = re.compile(rb"gate\s+(global_phase(?:_\d+)*)\s*\(\s*[^\s(),]+\s*\)\s*\{\s*\}")
# In OpenQASM 2 only PennyLane writes `gphase`. It names any qubits, and means exp(-i angle).
_PENNYLANES_PHASE = re.compile(rb"\bgphase\s*(\([^;]*\))[^;()\n]*;")
# Stim's feedback calls its register `rec` by another name, and its Pauli gates by capitals.
_STIMS_FEEDBACK = re.compile(rb"if \((?:ms|(sweep))(\[\d+\]\) \{\s+[XYZ]) ")


def may_need_rewriting(text: bytes, version: int) -> bool:
    """A quick look, as most files are plain and some have gigabytes. This text may still have comments."""
    if version == 2:
        signs = [b"hqslib1", b"gphase", b"cs ", b"csdg", b"=="]
    else:
        signs = [b"pragma", b"global_phase", b"creg rec["]
        signs += [] if b'\ninclude "' in text[:4096] else map(name_of, braket.GATES)
    return any(sign in text for sign in signs)


def as_openqasm(text: bytes, version: int) -> tuple[bytes, int]:
    """And its version, which may now be another."""
    if version == 2 and quantinuum.INCLUDE.search(text):
        return quantinuum.as_openqasm(text)
    if version == 2:
        text = text if is_defined(b"gphase", text) else _PENNYLANES_PHASE.sub(rb"gphase(-\1);", text)
        if quantinuum.CONDITION_ON_A_BIT.search(text):
            return quantinuum.as_openqasm(text)
        return with_definitions(text, quantinuum.PYTKET_GATES), version
    text = braket.without_idle_pragmas(_with_qiskits_phases(text))
    if b"creg rec[" in text and not re.search(rb"creg\s+ms\b|\sms\s*[;=]|gate\s+[XYZ]\b", text):
        text = _STIMS_FEEDBACK.sub(lambda found: b"if (%b%b " % (found[1] or b"rec", found[2].lower()), text)
    return (text if b"stdgates.inc" in text else with_definitions(text, braket.GATES)), version


def _with_qiskits_phases(text: bytes) -> bytes:
    if not (names := set(_QISKITS_PHASE.findall(text))):
        return text
    text = _QISKITS_PHASE.sub(lambda definition: b"\n" * definition[0].count(b"\n"), text)
    return re.sub(
        rb"\bglobal_phase\w*(?=\s*\()", lambda name: b"gphase" if name[0] in names else name[0], text
    )
