"""Promised: a report draws the run's tables, and a table may be one row.

A GHZ state has <Z Z> = 1 for all pairs. The report's figure of the row "ZZ 5 : 0-11" must show those
values, as cells or as a curve: so it must differ from the figure of a state whose row has other signs.
The control asks for two rows.

Found by a model, in an independent test of the numerics.
"""

# The outcome is deterministic, so the expected failure is strict.

from matplotlib.image import imread
from qiskit import QuantumCircuit

from tests.open_bugs.scenes import CONTROL, no_scene, report, run, scratch, verdict

pictures = []
for flipped in [0], [0, 2, 3, 8, 10]:
    circuit = QuantumCircuit(12)
    circuit.h(0)
    circuit.cx(range(11), range(1, 12))
    circuit.x(flipped)
    with scratch() as here:
        result = run(circuit, 4, "Z0", correlations="ZZ 5 6 : 0-11" if CONTROL else "ZZ 5 : 0-11")
        report(result, here, "--figures", "figures")
        if not (path := here / "figures/correlations.png").exists():
            no_scene("the report has no figure of that name")
        pictures.append(imread(path))
one, other = pictures
differing = (abs(one - other).max(axis=2) > 0.1).sum() if one.shape == other.shape else one.size
verdict(differing < 100, f"the figures of two rows with four opposite signs differ in {differing} pixels")
