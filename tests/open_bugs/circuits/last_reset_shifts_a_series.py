"""If steps begin with a reset, one more reset at the end moves every point of the series behind the next
step's reset.

Promised: each point is the state at the end of a step, and the series is refused unless the circuit's two
ends show to which step a gate belongs (tutorial.md, P79).

Four steps each begin by resetting qubit 0, and are read every two layers. The control has no reset at the
end.

Found in the project's own records.
"""

from qiskit import QuantumCircuit
from qiskit.quantum_info import DensityMatrix, Pauli

import bondchain
from bondchain.errors import BadInput
from tests.open_bugs.scenes import CONTROL, verdict

if __name__ == "__main__":
    step, whole = QuantumCircuit(6), QuantumCircuit(6)
    step.reset(0)
    step.ry(1.2, range(6))
    for left in 0, 2, 4, 1, 3:
        step.rxx(0.5, left, left + 1)
    state, exact = DensityMatrix.from_label("0" * 6), []
    for _ in range(4):
        whole.compose(step, inplace=True)
        state = state.evolve(step)
        exact.append(state.expectation_value(Pauli("Z"), [0]).real)
    if not CONTROL:
        whole.reset(0)
    try:
        result = bondchain.run(whole, 16, "Z0", every_layers=2, shots=4000, seed=1, progress=False)
    except BadInput as refusal:
        verdict(CONTROL, f"it is refused: {' '.join(str(refusal).split())[:200]}")
    read = [round(float(each), 2) for each in result.series.observables["Z0"][1:4]]
    wanted = [round(float(each), 2) for each in exact[:3]]
    verdict(
        max(abs(a - b) for a, b in zip(read, wanted, strict=True)) > 0.08,
        f"Z0 after steps 1 to 3 reads {read}, and is {wanted}",
    )
