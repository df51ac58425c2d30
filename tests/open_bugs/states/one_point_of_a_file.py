"""Promised: a single point of `parameters` is an ordinary run.

An OpenQASM 3 file with two inputs is run at one point, with keep_state, with save_state and with on_series.
The control run gives the same circuit as a QuantumCircuit.

Found by a model, in an independent test of inputs and dependencies.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np
from qiskit import qasm3

from tests.open_bugs.circuit_files import QASM3, QELIB
from tests.open_bugs.scenes import CONTROL, FOLDER, compare, conclude, file_of, run_small

text = f"""{QASM3}input float a;
input float b;
qubit[2] q;
rx(a) q[0];
cx q[0], q[1];
barrier q;
ry(b) q[1];
cz q[0], q[1];
"""
source, point = qasm3.loads(text) if CONTROL else file_of(text), {"a": 0.4, "b": 1.1}
wanted = [np.cos(0.4), np.cos(0.4) * np.cos(1.1)]
reading = file_of(f"{QELIB}qreg q[2];\ncz q[0],q[1];\n", "reading.qasm")


def kept():
    return run_small(reading, start_state=run_small(source, parameters=point, keep_state=True).state).values


def saved():
    run_small(source, parameters=point, save_state=FOLDER / "state")
    return run_small(reading, start_state=FOLDER / "state").values


def followed():
    told = []
    run_small(source, parameters=point, at_barriers=True, on_series=told.append)
    return told[-1].values[-1]


ways = {"keep_state": kept, "save_state": saved, "on_series": followed}
conclude([compare(name, way, wanted) for name, way in ways.items()], "one point is an ordinary run")
