"""P126: point k is after k × `every_layers` layers. A continued series is one, or is refused.

The scene: a series is read every 4 layers, over two stages of 6 layers each. The documents say to go by k,
and not by `series.layers`. The control has stages of 8 and 4 layers. A warning is a sound answer too.

Found by a model, in an independent test of the clients and connectors. The cause: results/joining.py keeps
the first stage's end, where the spacing begins anew, and frontend/going_on.py does not check that the earlier
series ended on its grid.
"""

from qiskit import QuantumCircuit

from bondchain import BadInput
from tests.open_bugs.scenes import CONTROL, main, refused, run


def steps(count):
    """Each has two layers."""
    circuit = QuantumCircuit(6)
    for _ in range(count):
        circuit.rx(0.5, range(6))
        circuit.rzz(0.2, [0, 2, 4, 1, 3], [1, 3, 5, 2, 4])
        circuit.barrier()
    return circuit


def scene():
    count = 4 if CONTROL else 3
    wanted = run(steps(6), 8, "Z2", every_layers=4).series.values[:, 0]
    first = run(steps(count), 8, "Z2", every_layers=4, keep_state=True)
    try:
        both = run(steps(6 - count), after=first)
    except BadInput as error:
        return refused(error)
    found = both.series.values[:, 0]
    is_off = abs(found[: len(wanted)] - wanted).max() > 1e-6
    return is_off and not both.warnings, f"in two stages {found.round(3)}, and unbroken {wanted.round(3)}"


main(scene)
