"""P20a, P126: a run that is continued is the unbroken run, and what cannot go on as one is refused.

The scene: the first stage measures an ancilla in the middle, and resets it. The second, given `after` it,
corrects a qubit by that very bit. The control runs both as one circuit. A warning is a sound answer too.

Found by a model, in an independent test of the clients and connectors. The cause: frontend/going_on.py
neither carries classical bits over, nor refuses a stage that reads a bit before writing it.
"""

from qiskit import QuantumCircuit

from bondchain import BadInput
from tests.open_bugs.scenes import CONTROL, main, refused, run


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
