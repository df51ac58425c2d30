"""P29: bars hold the exact value 95 times in 100, and the truncation error is what was discarded.

Three Bell pairs fill a bond of 8, and random gates scramble each half. One RZZ of 2e-8 across that bond is
then cut by the cap. Its weight, 1e-16, is within the rounding of the gate's eigenvalues. Nine values in each
of 12 such circuits are held against state vectors. The control has an angle of 2e-6.

Found by a model, in an independent test of the numerics.
"""

from itertools import product

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import random_unitary

from tests.open_bugs.circuit_files import exact_value
from tests.open_bugs.scenes import CONTROL, run, verdict

NAMES = [f"{left}3 {right}4" for left, right in product("XYZ", repeat=2)]
errors, bars = [], []
for seed in range(12):
    circuit = QuantumCircuit(8)
    for pair in range(3):
        circuit.h(3)
        circuit.cx(3, 4)
        for qubit in range(3, pair, -1):
            circuit.swap([qubit, 7 - qubit], [qubit - 1, 8 - qubit])
    for left in 0, 6, 1, 5, 2, 4:
        circuit.unitary(random_unitary(4, seed=10 * seed + left), [left, left + 1])
    circuit.rzz(2e-6 if CONTROL else 2e-8, 3, 4)
    result = run(circuit, 8, NAMES, error_bars=True, keep_order=True)
    errors += list(abs(result.values - [exact_value(circuit, name) for name in NAMES]))
    bars += list(result.errors)
in_bars = np.nan_to_num(np.divide(errors, bars))
worst = in_bars.argmax()
verdict(
    np.mean(in_bars > 1) > 0.05,
    f"{np.sum(in_bars > 1)} of {len(bars)} values lie outside their bars; "
    f"the worst is off by {errors[worst]:.1e}, with a bar of {bars[worst]:.1e}",
)
