"""A shard that b0c0a14 has served passes for a saved state if it is stored under the usual name of a saved
shard.

Promised: a checkpoint's served shard never passes for another state (P99).

The API suggests no file name, so a user's script stores shard 0 as sites-000000.npz, as formats.md shows it.
A run starts from that folder. The shard is the real one in tests/release/data. The control starts from the
state that `result --save-state` made of it.

Found in the project's own records.
"""

# The outcome is deterministic, so the expected failure is strict.

import json

from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, Statevector

from tests.open_bugs.scenes import CONTROL, call, said, scratch, unpack, verdict

NEXT = "ry(0.3) q[0]; cx q[0],q[1];"

with scratch() as folder:
    unpack("b0c0a14-states", folder)
    (folder / "next.qasm").write_text(f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[8];\n{NEXT}')
    errors = {}
    for served in sorted(folder.glob("served-*")):
        kind = served.name.removeprefix("served-")
        for shard in served.glob("[0-9]*.npz"):
            shard.rename(served / f"sites-{int(shard.stem):06}.npz")
        start = folder / f"saved-{kind}" if CONTROL else served
        done = call(
            "run",
            folder / "next.qasm",
            "--max-bond",
            16,
            "--start-state",
            start,
            "--out",
            folder / "out.json",
        )
        if done.returncode == 0:
            state = Statevector(QuantumCircuit.from_qasm_str((folder / f"{kind}.qasm").read_text() + NEXT))
            values = json.loads((folder / "out.json").read_text())["observables"]
            errors[kind] = max(
                abs(values[f"Z{q}"] - state.expectation_value(Pauli("Z"), [q]).real) for q in range(8)
            )
        elif CONTROL or "Traceback" in done.stderr:
            verdict(True, said(done))
    off = ", ".join(f"{kind} {error:.2f}" for kind, error in errors.items())
    verdict(max(errors.values(), default=0) > 1e-5, f"{len(errors)} states are taken; Z is off by: {off}")
