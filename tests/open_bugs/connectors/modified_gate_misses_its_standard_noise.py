"""dynamic-circuits.md: a library gate under a modifier gets the noise of the standard gate that it then is.

The scene: each call is a standard gate, after which the model flips qubit 0. None gets that flip.
The cause: `modifiers.as_standard` knows only whole powers of rotations, and takes no gate that we supply for
a standard one. The control writes the same gates without their modifiers.

Found by a model, in an independent test of the readers.
"""

from pathlib import Path

from qiskit_aer.noise import NoiseModel, pauli_error

from tests.open_bugs.scenes import CONTROL, main, run

# With a modifier and without, the model's name and error, and Z with that error.
CALLS = [
    ("inv @ ecr q[0], q[1]", "ecr q[0], q[1]", "ecr", "IX", 1),
    ("inv @ prx(pi, 0) q[0]", "prx(-pi, 0) q[0]", "r", "X", 1),
    ("pow(-1) @ s q[0]", "si q[0]", "sdg", "X", -1),
    ("pow(1) @ x q[0]", "x q[0]", "x", "X", 1),
    ("ctrl @ pow(1) @ x q[0], q[1]", "cnot q[0], q[1]", "cx", "IX", -1),
]


def scene():
    missed, path = [], Path("circuit.qasm")
    for modified, plain, name, letters, right in CALLS:
        path.write_text(f"OPENQASM 3.0;\nqubit[2] q;\n{plain if CONTROL else modified};\n")
        model = NoiseModel()
        model.add_all_qubit_quantum_error(pauli_error([(letters, 1)]), name)
        if abs(run(path, 4, "Z0", noise_model=model).values[0] - right) > 1e-9:
            missed.append(modified)
    return bool(missed), f"calls without their noise: {missed}"


main(scene)
