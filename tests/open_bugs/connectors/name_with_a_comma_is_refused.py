"""Promised: `observables` may be a dictionary that names them (docs/python.md).

The scene: the names `n0,up` and `Z0,Z1` are refused as several observables. The control has `_` for the
comma. Commit 7a6028b3 took them.

Found by a model, in an independent test of the fixes. The cause: `run_together.check_each_is_one` sees a
name only after it has been joined to its observable.
"""

# The outcome is deterministic, so the expected failure is strict.

from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, differs, judge, run_small


def scene():
    circuit, mark = QuantumCircuit(2), "_" if CONTROL else ","
    circuit.x(0)
    result = run_small(circuit, {f"n0{mark}up": "n0", f"Z0{mark}Z1": "Z0 Z1"})
    return differs("the values", result.values, [1, -1])


judge(scene, "the names are taken")
