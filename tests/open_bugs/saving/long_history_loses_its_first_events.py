"""P51a: runs keep their histories.

A history keeps 10,000 events, so a long run's first manifests and epochs cannot be checked from outside. In
the simulator, that limit is lowered to 5. The control leaves it.

Found in the project's own records.
"""

from tests.open_bugs.scenes import CONTROL, verdict
from tests.simulation.files.test_taking_back import history
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.scripted import scene

with constants_set_to({} if CONTROL else {"HISTORY_LENGTH": 5}), scene() as cluster:
    cluster.submit(depth=300)
    cluster.until(lambda: cluster.run and cluster.run.checkpoint_count == 8)
    kept = [each["event"] for each in history(cluster)].count("checkpoint")
verdict(kept < 8, f"the history has {kept} of 8 checkpoints")
