"""A dynamic program that lacks its staircases is accepted, and gives wrong values with no warning.

Promised: a program is checked whoever sends it (P62b), and an unsound one is refused (P20a).

Two qubits of a cat state are fully dephased. The compiled program is rewritten by the layout in formats.md,
so that this channel is given by its two projectors. It must be refused, or give the same values. The control
rewrites it unchanged.

Found in the project's own records.
"""

import base64
import itertools
import json
import zlib

import msgspec
import numpy as np
from blake3 import blake3
from qiskit import QuantumCircuit, qasm2
from qiskit.quantum_info import DensityMatrix, Kraus, Pauli
from qiskit_aer.noise import NoiseModel, pauli_error

from tests.open_bugs.scenes import CONTROL, call, must, no_scene, said, scratch, verdict

QUBITS, SHOTS, DEPHASED = 6, 20000, (0, 5)


def with_projectors(text):
    page = json.loads(text)
    matrices = [np.frombuffer(base64.b64decode(each), "<c16") for each in page.get("matrices", ())]
    for action in (each for recipe in page.get("recipes", ()) for each in recipe.get("actions", ())):
        if action.pop("chances", None):
            a, b = (matrices[k] for k in action["matrices"])
            action["matrices"] = [len(matrices), len(matrices) + 1]
            matrices += [(a + b) / 2, (a - b) / 2]
    page["matrices"] = [base64.b64encode(each.tobytes()).decode() for each in matrices]
    return json.dumps(page).encode()


def rewritten(data):
    index = msgspec.msgpack.decode(zlib.decompress(data[int.from_bytes(data[-8:], "little") : -8]))
    header, offsets = index["header"], np.frombuffer(index["page_offsets"], "<i8")
    digest = blake3(f"{header['qubit_count']} {tuple(header['barrier_layers'])}".encode())
    digest.update(data[data.index(b"\n") + 1 : offsets[0]])
    out, new_offsets = data[: offsets[0]], [offsets[0]]
    for start, stop in itertools.pairwise(offsets):
        page = zlib.decompress(data[start:stop])
        size = int.from_bytes(page[:4], "little")
        text = page[4 : 4 + size]
        text = text if CONTROL or not text else with_projectors(text)
        page = len(text).to_bytes(4, "little") + text + page[4 + size :]
        digest.update(page)
        out += zlib.compress(page)
        new_offsets.append(len(out))
    if not CONTROL and header["digest"] == digest.hexdigest():
        no_scene("the program has no channel")
    header["digest"], index["page_offsets"] = digest.hexdigest(), np.array(new_offsets, "<i8").tobytes()
    return out + zlib.compress(msgspec.msgpack.encode(index)) + len(out).to_bytes(8, "little")


before, after = QuantumCircuit(QUBITS), QuantumCircuit(QUBITS)
before.ry(1.3, 0)
before.cx(range(QUBITS - 1), range(1, QUBITS))
before.ry(0.5, range(QUBITS))
before.cz(range(QUBITS - 1, 0, -1), range(QUBITS - 2, -1, -1))
before.barrier()
before.t(DEPHASED)
after.cx([0, 5], [1, 4])
state, noise = DensityMatrix(before), NoiseModel()
noise.add_all_qubit_quantum_error(pauli_error([("I", 0.5), ("Z", 0.5)]), "t")
for qubit in DEPHASED:
    state = state.evolve(Kraus([np.diag([1, 0]), np.diag([0, 1])]), [qubit])
exact = state.evolve(after).expectation_value(Pauli("ZZ"), DEPHASED).real

with scratch() as folder:
    qasm2.dump(before.compose(after), folder / "a.qasm")
    (folder / "noise.json").write_text(json.dumps(noise.to_dict(True)))
    options = "--max-bond", 16, "--keep-order", "--observe", "Z0 Z5", "--seed", 1
    must(
        "run",
        folder / "a.qasm",
        *options,
        "--noise",
        folder / "noise.json",
        "--trajectory",
        0,
        "--dir",
        folder / "first",
    )
    (folder / "a.program").write_bytes(rewritten(next((folder / "first").rglob("*.program")).read_bytes()))
    done = call("run", folder / "a.program", *options, "--shots", SHOTS, "--out", folder / "out.json")
    if done.returncode != 0:
        verdict(
            CONTROL or "Traceback" in done.stderr or done.returncode is None, f"it is refused: {said(done)}"
        )
    result = json.loads((folder / "out.json").read_text())
    (value,), (error,) = result["observables"].values(), result["standard_errors"].values()
    verdict(
        abs(value - exact) > 0.04,
        f"Z0 Z5 is {value:.3f} ± {error:.3f}, and should be {exact:.3f}; warnings: {result['warnings']}",
    )
