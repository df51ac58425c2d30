"""D131, states.md: `after=` takes a `start_state` if the state has moved, and that takes any form of a state.

The final state of a run comes back from `to_arrays`, as it would from TeNPy or quimb. Commit 7a6028b3 goes on
with the series. Today it is "not the one that the earlier run ended in", although it is:
`going_on._may_be_final_state` does not even read a state without `made_by`, if the result says where its own
was left. The control gives the state itself.
"""

from common import CONTROL, main, run
from qiskit import QuantumCircuit

from bondchain import BadInput


def scene():
    step = QuantumCircuit(3)
    step.rx(0.4, 0), step.cx(0, 1), step.cx(1, 2), step.barrier()
    first = run(step, 4, at_barriers=True, keep_state=True)
    try:
        both = run(step, after=first, start_state=first.state if CONTROL else first.state.to_arrays())
    except BadInput as error:
        return True, f"its own final state is refused: {' '.join(str(error).split())}"
    return False, f"the series has {len(both.series)} points"


main(scene)
