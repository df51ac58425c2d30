"""Promised: a value's error bar holds the exact value, and the tables show a value to its estimate's digits.

The scene: `bondchain run --error-bars` reads an energy in joules, 3e-24 Z0, of a qubit in |1>. It prints
0.000000000000 with a bar below 1e-35. The report and the dashboard have the same table, and any probability
below 5e-13 is printed as 0 too. The JSON is right. The control has the weight 3.

The cause: `_number` and `_decimals` in results/tables.py give at most 12 decimals, and never an exponent.

Found by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

from tests.open_bugs.scenes import CONTROL, file_of, judge, must

WEIGHT = 3.0 if CONTROL else 3e-24


def scene():
    circuit = file_of('OPENQASM 2.0; include "qelib1.inc"; qreg q[2]; x q[0]; cx q[0],q[1];')
    printed = must("run", circuit, "--max-bond", 8, "--error-bars", "--observe", f"energy = {WEIGHT} Z0")
    (row,) = (line.split() for line in printed.splitlines() if line.startswith("energy"))
    value, bar = float(row[row.index("±") - 2]), float(row[-1])
    return "" if abs(value + WEIGHT) <= bar else f"it prints {value} ± {bar} for {-WEIGHT}"


judge(scene, "the printed bar holds the exact value")
