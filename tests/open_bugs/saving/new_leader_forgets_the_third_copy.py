"""P112: the newest checkpoint gets a third copy once two machines have been lost within 30 s.

In the simulator, two machines die, and then the leader changes. The control keeps its leader.

Found in the project's own records.
"""

from tests.open_bugs.scenes import CONTROL, verdict
from tests.simulation.harness.scripted import scene
from tests.simulation.test_deaths import GRACE_S, holders_of_newest, start_a_run
from tests.simulation.test_saving import pause


def has_three_copies():
    return {len(holders) for holders in holders_of_newest(cluster)} == {3}


with scene(machine_count=7, coordinator_count=3, grace_s=GRACE_S) as cluster:
    start_a_run(cluster, checkpoint_every_s=None)
    for name in "m6", "m5":
        cluster.kill(cluster.machines[name])
        cluster.world.run_for(10)
    cluster.until(has_three_copies)
    pause(cluster, [] if CONTROL else [cluster.leader()], for_s=GRACE_S)
    count, seen = cluster.run.checkpoint_count, []
    cluster.until(lambda: cluster.run.checkpoint_count > count)
    cluster.until(lambda: seen.append(has_three_copies()) or cluster.run.checkpoint_count > count + 4)
verdict(not any(seen), f"of the next four checkpoints, {'some' if any(seen) else 'none'} got a third copy")
