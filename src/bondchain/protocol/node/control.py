"""The control, as in an experiment: work that is known to be harmless, done where a run has failed.

A run that fails at the same gate every time may be at fault. But a machine on which all work fails looks the
same, since every attempt begins with the same gate. So after a failure, each node of the next attempt first
runs a tiny circuit of its own. If that fails too, the machine is sick, and nothing is held against the run
(run/escalation.py).

If a node ran out of memory for no reason that could be seen, the control also asks for some. A node that has
that to give before it loads the run, and none afterwards, has been filled by the run.
"""

import io
from functools import cache

import numpy as np

from bondchain.mps.program import Program
from bondchain.mps.writer import write_program
from bondchain.protocol.failures import NEGLIGIBLE_SHARE, NOWHERE, ProgramPlace
from bondchain.protocol.node.context import AttemptContext
from bondchain.protocol.tasks import RunControl

ROUNDS = 8  # A machine on which only some tasks fail should seldom pass them all.
# It takes |00> to (|00> + |11>) / sqrt(2).
_ENTANGLING_GATE = np.array([[1, 0, 1, 0], [0, 1, 0, 1], [0, 1, 0, -1], [1, 0, -1, 0]], complex) / 2**0.5


class Control:
    """The rounds that one node has yet to pass, one after another, before it loads its share of a run."""

    def __init__(self, attempt: AttemptContext) -> None:
        self._attempt = attempt
        self._rounds_left = ROUNDS if attempt.plan.has_control else 0
        self.is_ready = not self.has_passed  # A round could start now.

    @property
    def has_passed(self) -> bool:
        return not self._rounds_left

    def next_task(self) -> RunControl:
        self.is_ready, run, data = False, self._attempt.run, _bell_pair_program()
        work = "member" if self._attempt.inputs.is_in_batches else "gates"
        place = ProgramPlace(run, work, NOWHERE, NOWHERE, NOWHERE, NOWHERE)
        task = RunControl(Program(io.BytesIO(data)), data, run=run, place=place)
        if self._attempt.plan.has_memory_control:
            task.memory_bytes = int(NEGLIGIBLE_SHARE * self._attempt.node.memory_bytes)
        return task

    def see_round_passed(self) -> None:
        self._rounds_left -= 1
        self.is_ready = not self.has_passed


@cache
def _bell_pair_program() -> bytes:
    file, zero = io.BytesIO(), np.zeros(1, np.int64)
    write_program(file, 2, layers=zero, bonds=zero, numbers=zero, matrices=_ENTANGLING_GATE[None])
    return file.getvalue()
