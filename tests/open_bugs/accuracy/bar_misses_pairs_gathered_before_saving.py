"""P29, P20a: a bar holds the exact value, also in a run that goes on from a saved state.

The cutoff drops many weak pairs, and gates gather them on one qubit. The state is saved, and a run of one
gate reads that qubit. The exact value is known to within 1e-4. The control has a cutoff that keeps the pairs.

Found in the project's own records.
"""

import numpy as np
from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, FOLDER, run, verdict
from tests.results.test_shared_errors import PAIR_AMPLITUDE, PAIR_COUNT, gathering, weak_pairs

first, state = weak_pairs().compose(gathering()), FOLDER / "state"
run(first, 16, "Z0", save_state=state, cutoff=1e-14 if CONTROL else 1e-8, keep_order=True)
circuit, exact = QuantumCircuit(2 * PAIR_COUNT), -np.sin(2 * PAIR_AMPLITUDE * np.sqrt(PAIR_COUNT))
circuit.cz(0, 1)
result = run(circuit, [32, 64], f"Y{2 * PAIR_COUNT - 1}", start_state=state, keep_order=True)
error, bar = abs(result.values[0] - exact), result.errors[0]
verdict(error > bar + 1e-4, f"the value is off by {error:.2g}, and its bar is {bar:.2g}")
