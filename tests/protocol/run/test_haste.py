"""Which checkpoints are too far off to wait for. tests/simulation/test_long_gates.py has whole stories."""

from types import SimpleNamespace

import pytest

from bondchain.protocol.run.haste import is_far_off
from bondchain.schemas.long_task import LongTask

CASES = {
    "a long gate below it": (LongTask("gate", 0, 9, 10.0, 0.1), 9, 1.0, True),
    "a long gate has the thread that a slower site needs": (LongTask("gate", 0, 10, 10.0, 0.1), 9, 1.0, True),
    "a long reading below it": (LongTask("reading", 0, 8, 10.0, 0.1), 10, 0.0, True),
    "many gates have yet to begin": (LongTask("gate", 0, 9, 10.0, 0.9), 9, 60.0, True),
    "the last gate is nearly done": (LongTask("gate", 0, 9, 10.0, 0.9), 9, 1.0, False),
    "it only has to be written": (LongTask("gate", 0, 10, 10.0, 0.1), 10, 0.0, False),
    "no gate is long": (LongTask("write", 0, 9, 10.0, 0.1), 9, 60.0, False),
}


@pytest.mark.parametrize(("task", "slowest", "work_s", "is_far"), CASES.values(), ids=CASES)
def test_a_checkpoint_at_layer_10(task, slowest, work_s, is_far):
    progress = SimpleNamespace(long_tasks=[task], slowest=slowest)
    assert is_far_off(10, progress, SimpleNamespace(time_to_reach_s=lambda _: work_s)) == is_far
