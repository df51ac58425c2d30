"""Where a circuit may be read before its end.

The layers of a program are not states of the user's circuit: the compiler folds one-qubit gates into their
neighbours, swaps distant qubits together, and moves every gate as early as it can go. None of that crosses a
barrier. So a compiled program is read only at its barriers, and this module places them before anything is
fused, at points that the user can name: the circuit's own barriers, or the ends of its steps (steps/).

Barriers also decide the order and the places of a dynamic circuit's draws, and so its outcomes. Such a
circuit keeps all its own and gets one after each step, read or not, so that reading leaves each shot as it
was. It can be read nowhere else.
"""

import numpy as np

from bondchain.circuit.dynamic.events import EventList
from bondchain.circuit.operations import NONE, Operations
from bondchain.circuit.refusals import Refusal
from bondchain.circuit.steps.adding import USE_BARRIERS
from bondchain.circuit.steps.marks import Marks
from bondchain.mps.tensor import Array


def place_barriers(
    gates: Operations, marks: Marks, events: EventList | None, reads_own: bool
) -> tuple[Operations, Array]:
    """The circuit with the barriers that it needs, and for each whether the state is read there.

    Only a dynamic circuit has any that are not read. `reads_own`: it is read at the user's barriers.
    """
    own, points = marks.barriers, marks.points
    places, is_read = points, np.ones(len(points), bool)
    if events or reads_own:
        places = np.sort(np.append(own, np.setdiff1d(marks.step_ends, own)))
        if not np.isin(points, places).all():
            raise Refusal(
                "reading between these layers would change the order of the circuit's draws, so a trajectory "
                "would not be that shot of a job that does not read there.",
                f"{USE_BARRIERS}, and read at the barriers.",
            )
        is_read = np.isin(places, own) & reads_own
        if events and events.ends_with_measure_all and len(own) > 1 and own[-1] == own[-2]:
            is_read[np.searchsorted(places, own[-1], "right") - 1] = False
        if events and events.hidden_barriers:
            hidden = np.array(events.hidden_barriers)
            is_between_branches = np.isin(points, np.setdiff1d(own, np.delete(own, hidden)))
            if (reads_own and events.unclear_barriers) or is_between_branches.any():
                raise Refusal(
                    "the circuit cannot be read at a barrier in one branch of an `if` or a `switch`, since "
                    "the shots of the other branches are then at no barrier of their own.",
                    "put the barrier after the whole statement, or one at the end of every branch.",
                )
            is_read[np.flatnonzero(np.isin(places, own))[hidden]] = False
        # Of several barriers at one place, each point takes the next.
        repeats = np.arange(len(points)) - np.searchsorted(points, points)
        is_read[np.searchsorted(places, points) + repeats] = True
    rows = np.insert(gates.rows, places, (NONE, NONE, 0), axis=0) if len(places) else gates.rows
    return Operations(rows, gates.matrices), is_read


def fill_idle_steps(
    operations: Operations, events: EventList | None, is_all_measured: bool
) -> tuple[Operations, EventList | None]:
    """Two barriers with no gate between them would be one point of a series. So an identity stands in.

    Not before the last barrier if every qubit has a final measurement, as `measure_all` adds that one.
    """
    is_barrier = operations.rows[:, 0] == NONE
    seconds = np.flatnonzero(is_barrier[:-1] & is_barrier[1:]) + 1
    if is_all_measured:
        seconds = seconds[seconds < len(is_barrier) - 1]
    if len(seconds) == 0:
        return operations, events
    if events:
        places = seconds - np.cumsum(is_barrier)[seconds - 1]
        shifts = np.searchsorted(places, [write.row for write in events.rewrites], "right").tolist()
        shifted = zip(events.rewrites, shifts, strict=True)
        events = events._replace(rewrites=[write._replace(row=write.row + by) for write, by in shifted])
    rows = np.insert(operations.rows, seconds, (0, NONE, len(operations.matrices)), axis=0)
    return Operations(rows, np.concatenate([operations.matrices, [np.diag([1, 1, 0, 0])]])), events
