"""One trajectory on real processes, which die while a staircase is passing them."""

from pathlib import Path

import pytest

from bondchain.mps.dynamic.recipes import Staircase
from tests.faults.cluster import wait_for
from tests.faults.jobs import Job
from tests.faults.scene import scene
from tests.mps.dynamic.chains import random_chain

JOB = Job("trajectory", qubits=24, layers=30, max_bond=16, seed=5)


@pytest.mark.parametrize("are_tasks_late", [False, True])
def test_nodes_die_in_the_middle_of_both_staircases(tmp_path: Path, are_tasks_late: bool) -> None:
    """Site 14 leaves the native loop only once. A tick must not hide it from the trap in a late task."""
    gates = random_chain(JOB.seed, JOB.qubits, JOB.layers).gates

    def step_on_bond_8(staircase: Staircase, after: int) -> int:
        steps = (gate for gate in gates if gate[1] == 8 and gate[3] and gate[3].staircase == staircase)
        return int(next(layer for layer, *_ in steps if layer > after))

    rightward = step_on_bond_8(Staircase.RIGHTWARD, after=200)
    leftward = step_on_bond_8(Staircase.LEFTWARD, after=rightward + 50)
    with scene(tmp_path, job=JOB) as s:
        if are_tasks_late:
            s.traps.put("late tasks")
        blows = (rightward, "^m2-0 .*site=14,", (13, 14)), (leftward, "^m0-0 ", range(5))
        for attempt, (layer, ahead, victims_bonds) in enumerate(blows, 2):
            saved = s.save_at(layer)  # The staircase stands on m1, and is about to reach the victim.
            s.traps.arm("gate", "kill", where=ahead)
            s.allow(layer + 8)
            s.traps.wait("gate")
            restart = s.wait_for_event("restart", lambda event, wanted=attempt: event["attempt"] == wanted)
            # A checkpoint may still be made of the layers before the staircase has reached the victim.
            newest = [each for each in s.events("checkpoint") if each["attempt"] < attempt][-1]
            assert restart["gate_index"] == newest["gate_index"] >= saved["gate_index"]
            assert newest["layer"] <= min(
                at for at, bond, *_ in gates if at >= layer and bond in victims_bonds
            )
        moves = len(s.events("layout"))
        s.traps.put("shuffle")
        s.traps.put("sizes")
        s.allow(leftward + 200)
        wait_for("a few moves", lambda: len(s.events("layout")) >= moves + 4)
