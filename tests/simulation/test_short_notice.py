"""A cluster that is stopped saves its runs first, but only if a checkpoint fits in the time that it waits."""

import pytest

from bondchain.launch.one_host import SAVE_WITHIN_S
from tests.simulation.harm.leavers import let_leave
from tests.simulation.harness.scripted import scene

TOO_SLOW = pytest.mark.xfail(reason="the wait ends before the checkpoint", raises=AssertionError, strict=True)


def give_notice_to_all(cluster):
    """As at a reboot, or at Slurm's limit."""
    for machine in cluster.machines.values():
        cluster.world.spawn(let_leave(cluster, machine, 60))
    cluster.until(lambda: all(each.outages for each in cluster.machines.values()))


def interrupt(cluster):
    """As the supervisor of one host does at Ctrl-C."""
    deadline_s, core = cluster.world.now_s + SAVE_WITHIN_S, cluster.leader().core
    while not core.close() and cluster.world.now_s < deadline_s:
        cluster.world.run_for(0.1)


@pytest.mark.parametrize("stop", [give_notice_to_all, interrupt])
@pytest.mark.parametrize("write_s", [0.1, pytest.param(1000, marks=TOO_SLOW)])
def test_stopping_costs_no_work(stop, write_s):
    """`write_s` is what each task for a disk typically takes."""
    with scene() as cluster:
        cluster.submit(depth=600, checkpoint_every_s=1000)
        cluster.until(lambda: cluster.run and cluster.status().gates_done > 50)
        gates_done = cluster.status().gates_done
        for machine in cluster.machines.values():
            machine.volume.slowness = write_s / cluster.shape.disk_s
        stop(cluster)
        assert max((each.gate_index for each in cluster.saved.manifests), default=0) >= gates_done
