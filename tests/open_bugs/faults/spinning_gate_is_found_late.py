"""P106: a gate that hangs is found soon.

In the simulator, a gate spins for ever. The run should be restarted, not only paused, within 30 s. In the
control the gate hangs without using its core.

Found in the project's own records.
"""

from tests.open_bugs.scenes import CONTROL, verdict
from tests.simulation.harness.scripted import scene

with scene(machine_count=1, grace_s=10.0) as cluster:
    cluster.submit(depth=300)
    cluster.until(lambda: cluster.saved and cluster.saved.manifests)
    began_s = cluster.world.now_s
    cluster.processes[min(cluster.run.plan.participants)].next_task = "hangs" if CONTROL else "spins"
    while cluster.run.attempt == 1 and cluster.world.now_s < began_s + 600:
        cluster.world.run_for(1)
    took_s = cluster.world.now_s - began_s
verdict(took_s > 30, f"the run was restarted after {took_s:.0f} s")
