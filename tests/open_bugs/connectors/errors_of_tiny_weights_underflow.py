"""Promised: a mean over shots has its standard error, and each value of a ladder has an error estimate.

The scene: Z and the same Z with a weight of 1e-200 are read side by side. The second has a standard error of
0, and an error estimate that is thousands of times too small. The control has a weight of 1e-100.

The cause: `joined` in results/mixture.py, `squared_jumps` in results/flips.py and the steps in
results/evidence.py square numbers of the weight's size. Below about 1e-160 those squares are 0.

Found by a model, in an independent test of the printing of small values.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, judge, run

QUBITS, WEIGHT = 10, 1e-100 if CONTROL else 1e-200
OBSERVABLES = {"plain": "Z3", "tiny": f"{WEIGHT} Z3"}


def scene():
    circuit = QuantumCircuit(QUBITS, 1)
    for _ in range(4):
        for qubit in range(QUBITS):
            circuit.rx(0.2 + qubit / 10, qubit)
        for qubit in *range(0, QUBITS - 1, 2), *range(1, QUBITS - 1, 2):
            circuit.rzz(0.7, qubit, qubit + 1)
    found = {"error estimate": run(circuit, [1, 2], OBSERVABLES).error_estimates}
    circuit.measure(3, 0)
    circuit.rx(0.3, 3)
    found["standard error"] = run(circuit, 8, OBSERVABLES, shots=20, seed=1).standard_errors
    return "; ".join(
        f"the {kind} is {errors['tiny']:.1e}, and not {WEIGHT * errors['plain']:.1e}"
        for kind, errors in found.items()
        if errors["tiny"] < WEIGHT * errors["plain"] / 2
    )


judge(scene, "the errors scale with the weight")
