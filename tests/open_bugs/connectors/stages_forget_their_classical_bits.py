"""P20a, P126: a run that is continued is the unbroken run, and what cannot go on as one is refused.

The scene: the first stage measures an ancilla in the middle, and resets it. The second, given `after` it,
corrects a qubit by that very bit. The control runs both as one circuit. A warning is a sound answer too.
"""

from common import CONTROL, main, refused, run
from qiskit import QuantumCircuit

from bondchain import BadInput


def scene():
    first = QuantumCircuit(2, 1)
    first.x(0)
    first.cx(0, 1)
    first.measure(1, 0)
    first.reset(1)
    second = first.copy_empty_like()
    with second.if_test((0, 1)):
        second.x(0)
    earlier = run(first, 4, "Z0", keep_state=True)
    try:
        result = run(first.compose(second), 4, "Z0") if CONTROL else run(second, after=earlier)
    except BadInput as error:
        return refused(error)
    news = set(result.warnings) - set(earlier.warnings)
    return result.values[0] < 0 and not news, f"the corrected qubit has Z = {result.values[0]:g}, for 1"


main(scene)
