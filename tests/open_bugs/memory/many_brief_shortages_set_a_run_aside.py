"""P77: a run that fits the cluster's memory is not set aside for it.

In the simulator, a task is refused memory in each of 16 attempts, and then never again. The control has 8
such attempts.

Found in the project's own records.
"""

import pytest

from tests.open_bugs.scenes import CONTROL, verdict
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.world import Breach
from tests.simulation.memory.test_passing_shortages import miss_memory

COUNT = 8 if CONTROL else 16
miss_memory(pytest.MonkeyPatch(), lambda node, attempt, place: attempt <= COUNT)
with scene(machine_count=1) as cluster:
    cluster.submit()
    try:
        cluster.finish()
    except Breach as breach:
        assert "set aside" in str(breach)
        verdict(True, str(breach))
verdict(False, "the run has finished without being set aside")
