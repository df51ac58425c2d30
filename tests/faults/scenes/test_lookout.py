"""The campaign's wait for progress gives up on a run that stands still, and only on such a run."""

import math
from contextlib import nullcontext
from types import SimpleNamespace

import pytest

from tests.faults import lookout


@pytest.mark.parametrize(
    ("gates_done", "event", "stands_still"),
    [
        (10, {"event": "rung_ended", "time": math.inf}, False),
        (10, {"event": "rung_ended", "time": 0}, True),
        (10, {"event": "restart", "time": math.inf}, True),
        (9, {"event": "rung_ended", "time": math.inf}, True),
    ],
)
def test_a_ladder_with_no_gate_left_must_end_another_rung(monkeypatch, gates_done, event, stands_still):
    run = {"run": "r1", "state": "running", "gates_done": gates_done, "gate_count": 10}
    watcher = object.__new__(lookout.Lookout)
    watcher.operator = SimpleNamespace(
        runs=lambda: {"code": 200, "body": [run]}, history=lambda _: {"code": 200, "body": [event]}
    )
    monkeypatch.setattr(lookout, "RECOVER_WITHIN_S", 0.01)
    with pytest.raises(TimeoutError) if stands_still else nullcontext():
        watcher.wait_until_further({"r1": run}, "r1 to go on")
