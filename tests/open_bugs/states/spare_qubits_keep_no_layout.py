"""Promised: a primitive's start follows the initial layout, and a stage with another is refused (P126).

The scene: a first stage of three qubits is transpiled onto the first three of five. A plain second stage
flips qubit 3. A circuit that has qubit 3 on qubit 4 then measures it as 0, both in the `Sampler` and as a
third stage. The control does not transpile the first stage.

The cause: `Past.passed_on` keeps the layout of three qubits through a stage of five, and `check_layout_suits`
compares only as many qubits as the shorter layout has.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

from contextlib import suppress

from qiskit import QuantumCircuit, transpile
from qiskit.transpiler import CouplingMap

from bondchain import BadInput
from bondchain.primitives import Sampler
from tests.open_bugs.scenes import CONTROL, conclude, run


def laid_out(circuit, layout):
    return transpile(circuit, coupling_map=CouplingMap.from_line(5), initial_layout=layout)


first, second, third = QuantumCircuit(5 if CONTROL else 3), QuantumCircuit(5), QuantumCircuit(5)
first.x(0), second.x(3), third.measure_all()
first, third = first if CONTROL else laid_out(first, [0, 1, 2]), laid_out(third, [0, 1, 2, 4, 3])
earlier = run(second, after=run(first, 4, keep_state=True))
sampled = Sampler(4, start_state=earlier.state).run([third], shots=5).result()
counts = {"the Sampler": sampled[0].data.meas.get_counts()}
with suppress(BadInput):
    counts["a third stage"] = run(third, after=earlier, shots=5).outcomes
wrong = [f"{who} gives {found}, and not 01001" for who, found in counts.items() if found != {"01001": 5}]
conclude(wrong, "qubit 3 is where the circuit expects it, or the circuit is refused")
