"""P125: overlaps have their true phase, or a warning that says why not.

The scene: the first stage is composed of steps with a global phase each, so its series of overlaps has wrong
phases, and a warning. The run `after` it has the same points. The control runs all steps as one circuit.
The warning that a stage was a single trajectory is dropped in the same way.

Found by a model, in an independent test of the clients and connectors. The cause: only the earlier result's
series is passed on, in frontend/job.py and results/joining.py.
"""

import numpy as np
from qiskit import QuantumCircuit

from bondchain import BadInput, State
from tests.open_bugs.scenes import CONTROL, main, refused, run


def steps(*phases):
    circuit = QuantumCircuit(2)
    for phase in phases:
        step = QuantumCircuit(2, global_phase=phase)
        step.rxx(0.2, 0, 1)
        step.barrier()
        circuit.compose(step, inplace=True)
    return circuit


def scene():
    bra = State.from_arrays([np.array([1, 0]).reshape(1, 2, 1)] * 2)
    options = {"bra": bra, "at_barriers": True, "keep_state": True}
    first = run(steps(0.5, 0.5, 0.5), 4, "Z0", **options)
    try:
        if CONTROL:
            result = run(steps(0.5, 0.5, 0.5, 0), 4, "Z0", **options)
        else:
            result = run(steps(0), after=first, bra=bra)
    except BadInput as error:
        return refused(error)
    phases = np.angle(result.series.overlap)
    is_off = not np.allclose(phases, [0.5, 1, 1.5, 1.5])
    seen = f"the phases are {phases.round(3)} for [0.5 1 1.5 1.5], with {len(result.warnings)} warnings"
    return is_off and not result.warnings, seen


main(scene)
