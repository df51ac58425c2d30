"""What lost machines cost a job whose layers take 30 s, and whose machines each hold 4 GiB of its state.

    python -m tests.simulation.large_losses [--machines 24] [--layers 60] [--losses-per-hour 8] [--seed 0]

All times are simulated: see harness/large_bonds.py. Here a shard also takes the time of its bytes to be
copied, at 2 Gbit/s. A lost machine falls silent and never returns, and an empty one joins in its place.
Gates in the outer thirds of the chain are four times as quick, unless `--outer-speedup` says otherwise.
"""

import argparse
from contextlib import contextmanager
from itertools import pairwise
from random import Random
from unittest.mock import patch

from bondchain.protocol.tasks import FetchFile, RunGate
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.large_bonds import STEP_S, WIDE_SITE_BYTES, LongTaskNode, large_bonds
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork

GATE_S = 25.0  # Gates vary, and wait for each other, so that a layer takes longer.
COPY_BYTES_PER_S, LINK_BYTES_PER_S = 2.5e8, 1.25e9
WIDE_SITES_ARE_NOT_RETAINED = {"ALWAYS_RETAINED_BYTES": 128, "LARGEST_RETAINED_SHARE": 0}


class CopyingNode(LongTaskNode):
    outer_speedup = 4

    def __init__(self, *arguments, **keywords):
        super().__init__(*arguments, **keywords)
        self._begun, self._busy_until_s = set(), 0.0

    def _carry_out(self, effect):
        """The outer thirds of the chain have cheap gates. A gate's time does not depend on when it runs."""
        super()._carry_out(effect)
        if isinstance(effect, RunGate) and effect.is_watched:
            is_in_middle = 1 / 3 <= effect.left.index / effect.program.site_count < 2 / 3
            spread = Random(f"{effect.left.index} {effect.left.clock}").uniform(0.7, 1.3)
            gate_s = effect.cost_s * spread / (1 if is_in_middle else self.outer_speedup)
            effect.watch._terms_of_try = round(gate_s / STEP_S) + 1

    def _do_task(self, task):
        if not (isinstance(task, FetchFile) and "checkpoint" in task.transfer.name) or task in self._begun:
            return super()._do_task(task)
        self._begun.add(task)
        self.machine.tasks.pop(task, None)
        self._busy_until_s = max(self.world.now_s, self._busy_until_s) + WIDE_SITE_BYTES / COPY_BYTES_PER_S
        return self.after(self._busy_until_s - self.world.now_s, self._end_copy, task)

    def _end_copy(self, task):
        self.machine.tasks[task] = self
        self._do_task(task)


@contextmanager
def large_job(machine_count, layer_count, tuning):
    @contextmanager
    def substitutes():
        with (
            large_bonds(GATE_S),
            constants_set_to(WIDE_SITES_ARE_NOT_RETAINED),
            patch("tests.simulation.harness.cluster.NodeProcess", CopyingNode),
            patch("tests.simulation.harness.large_bonds.LINK_BYTES_PER_S", LINK_BYTES_PER_S),
        ):
            yield

    shape = {"machine_count": machine_count, "memory_bytes": 2**35, "grace_s": 10.0, "tick_s": 0.45}
    with scene(beside=substitutes(), **shape) as cluster:
        cluster.world.trace = None
        cluster.world.run_for(3)
        site_count = 2 * machine_count
        cluster.submit_workload(
            Workload(site_count, brickwork(site_count, layer_count), Request(), 4), tuning
        )
        cluster.until(lambda: cluster.run and cluster.run.plan)
        yield cluster


def lose_a_machine(cluster, random):
    machines = [cluster.machine_of[name] for name in cluster.run.plan.layout.by_node]
    cluster.power_off(random.choice([each for each in machines if each is not cluster.leader().machine]))
    cluster.add_machine()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {
        "machines": 24,
        "layers": 60,
        "losses-per-hour": 8,
        "outer-speedup": 4,
        "seed": 0,
    }.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--run-ahead", type=int, help="layers, in place of the leader's choice")
    parser.add_argument("--checkpoint-every", type=float, help="seconds, in place of the leader's choice")
    options = parser.parse_args()
    CopyingNode.outer_speedup = options.outer_speedup
    tuning = Tuning(
        balance=False, run_ahead_layers=options.run_ahead, checkpoint_every_s=options.checkpoint_every
    )
    random, saved_layers, unsaved_gates, loss_count = Random(options.seed), {0: None}, [], 0
    with large_job(options.machines, options.layers, tuning) as cluster:
        began_s, next_loss = cluster.world.now_s, random.random()
        while cluster.run.gates_done_at is None:
            cluster.world.run_for(1.0)
            status, took_s = cluster.status(), cluster.world.now_s - began_s
            saved_layers[max(0, cluster.saved.newest_layer)] = None
            unsaved_gates.append(status.gates_done - (status.saved_gate_index or 0))
            if took_s * options.losses_per_hour / 3600 > next_loss and cluster.run.plan:
                lose_a_machine(cluster, random)
                loss_count += 1
                next_loss = loss_count + random.random()
        print(
            f"{took_s:.0f} s of gates on {len(status.nodes)} nodes, with {loss_count} losses. "
            f"Unsaved on average: {sum(unsaved_gates) / len(unsaved_gates) / options.machines:.1f} layers. "
            f"Layers between checkpoints: {[after - before for before, after in pairwise(saved_layers)]}"
        )


if __name__ == "__main__":
    main()
