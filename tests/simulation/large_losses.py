"""What lost machines cost a job whose layers take 30 s, and whose machines each hold 4 GiB of its state.

    python -m tests.simulation.large_losses [--gbit 10] [--machines 24] [--losses-per-hour 8] [--seeds 4]
                                            [--groups [--group-size 5 --gate-s 80]]

It runs the job undisturbed, and then with losses for each seed, side by side. All times are simulated: see
harness/large_bonds.py and harness/hardware.py. A machine has 8 cores. A lost one falls silent and never
returns, and an empty one joins in its place. Gates in the outer thirds of the chain are four times as quick,
unless `--outer-speedup` says otherwise.

With `--groups`, half as many sites have the same machines, in groups of two, as in the target's job with two
charges. Gates have U(1) sectors, and are really spread. Groups of five are as in the job with one charge.
"""

import argparse
import os
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from functools import partial
from itertools import pairwise
from random import Random
from statistics import mean
from unittest.mock import patch

from msgspec.structs import replace

from bondchain.mps.spread.components import GatePart
from bondchain.mps.spread.dealing import deal_parts
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.balancer import Balancer, Move
from bondchain.protocol.placement.spares import Whereabouts, with_spares
from bondchain.protocol.tasks import RunGate, RunStep
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.hardware import Hardware, NodeOnHardware, hardware
from tests.simulation.harness.large_bonds import STEP_S, WIDE_SITE_BYTES, large_bonds
from tests.simulation.harness.large_sites import WIDE_SITES_ARE_NOT_RETAINED
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork

GATE_S = 25.0  # Gates vary, and wait for each other, so that a layer takes longer.


class UnevenNode(NodeOnHardware):
    outer_speedup, site_count = 4, 0

    def _carry_out(self, effect):
        """The outer thirds of the chain have cheap gates. A gate's time does not depend on when it runs."""
        super()._carry_out(effect)
        if isinstance(effect, RunGate | RunStep) and effect.is_watched:
            bond, count = effect.place.first_site, self.site_count
            clock = effect.left.clock if isinstance(effect, RunGate) else effect.name.clock
            spread = Random(f"{bond} {clock}").uniform(0.7, 1.3)
            took_s = effect.cost_s * spread / (1 if 1 / 3 <= bond / count < 2 / 3 else self.outer_speedup)
            effect.watch._terms_of_try = round(took_s / STEP_S) + isinstance(effect, RunGate)


class PairingBalancer(Balancer):
    """Each two sites have a group of `size`. A restart is laid out as ever."""

    pairs_far_names, size = True, 2

    def propose(self, now_s, chain, workers, current, checkpoint=None):
        names = [worker.name for worker in workers]
        if current and current.range_of.keys() <= set(names):
            return None
        if old := current or self.previous_layout:
            return Move(
                with_spares(checkpoint or Whereabouts(old, lambda _: {}), workers, chain, True), "a loss"
            )
        size, count = self.size, len(chain.layers) // 2
        names = sorted(names[: size * count])
        groups = (
            names[at::count] if self.pairs_far_names else names[at * size :][:size] for at in range(count)
        )
        ranges = (Range(node, 2 * at, 2 * at + 2, tuple(rest)) for at, (node, *rest) in enumerate(groups))
        return Move(Layout(tuple(ranges)), "first layout")


@contextmanager
def _in_groups(workload):
    third = workload.site_count // 3  # The sites near the ends are smaller.
    site_bytes = mean(site.tensor.nbytes for site in workload.final_sites[third:-third])

    def deal_as_if_large(attempt, components, catalogues, hands, *rest):
        parts = (GatePart(attempt, [own]) for own in components)
        speed = sum(part.weighing_s + part.writing_s for part in parts) / GATE_S
        scaled = (
            replace(
                hand, speed=speed, load_s=0.0, link_bytes_per_s=hand.link_bytes_per_s / Hardware.cargo_scale
            )
            for hand in hands
        )
        return deal_parts(attempt, components, catalogues, list(scaled), *rest)

    with (
        patch("bondchain.mps.spread.plan.deal_parts", deal_as_if_large),
        patch("bondchain.protocol.run.chain.Balancer", PairingBalancer),
        patch.object(Hardware, "cargo_scale", WIDE_SITE_BYTES / site_bytes),
        constants_set_to({"LEAST_SPREAD_GAIN": 0.0, "LEAST_UNWRITTEN_BYTES": site_bytes}),
        constants_set_to({"LEAST_KEPT_BYTES": site_bytes / 4}),
        constants_set_to({"MOST_EXCERPT_BYTES": int(site_bytes / 32), "WINDOW_BYTES": site_bytes / 16}),
    ):
        yield


@contextmanager
def large_job(
    machine_count, layer_count, tuning, gbit_per_s=10.0, disk_mb_per_s=400.0, groups=False, **shape
):
    site_count = UnevenNode.site_count = 2 * (
        machine_count // PairingBalancer.size if groups else machine_count
    )
    places = brickwork(site_count, layer_count)
    if groups:
        workload = Workload(
            site_count, places, Request(start_bits="01" * (site_count // 2)), 12, seed=1, symmetry="U(1)"
        )
    else:
        workload = Workload(site_count, places, Request(), 4)

    @contextmanager
    def substitutes():
        with ExitStack() as stack:
            stack.enter_context(large_bonds(GATE_S))
            stack.enter_context(constants_set_to(WIDE_SITES_ARE_NOT_RETAINED))
            stack.enter_context(hardware(gbit_per_s * 1e9 / 8, disk_mb_per_s * 1e6, UnevenNode))
            if groups:
                stack.enter_context(_in_groups(workload))
            yield

    # With any longer tick, the leader would take itself for paused, and so wait beyond the grace period.
    shape = {"threads": (8,), "memory_bytes": 2**35, "grace_s": 10.0, "tick_s": 0.38} | shape
    with scene(beside=substitutes(), machine_count=machine_count + groups, **shape) as cluster:
        cluster.world.trace = None
        cluster.world.run_for(3)
        cluster.submit_workload(workload, replace(tuning, lend=groups))
        cluster.until(lambda: cluster.run and cluster.run.plan)
        yield cluster


def lose_a_machine(cluster, random, signal=None):
    names, leader = cluster.run.plan.layout.range_of, cluster.leader().machine
    name = random.choice([each for each in names if cluster.machine_of[each] is not leader])
    if signal:
        cluster.crash(cluster.processes[name], 2.0, signal)
    else:
        cluster.power_off(cluster.machine_of[name])
    cluster.add_machine()


def time_gates(options, losses_per_hour, seed):
    """Returns the seconds of gates, and the number of losses. The observer checks each checkpoint's bits."""
    UnevenNode.outer_speedup, PairingBalancer.pairs_far_names = options.outer_speedup, not options.neighbours
    PairingBalancer.size = options.group_size
    tuning = Tuning(
        balance=False, run_ahead_layers=options.run_ahead, checkpoint_every_s=options.checkpoint_every
    )
    random, saved_layers, unsaved_layers, loss_count = Random(seed), {0: None}, [], 0
    hardware = options.gbit, options.disk_mb, options.groups
    with (
        patch(f"{__name__}.GATE_S", options.gate_s),
        large_job(options.machines, options.layers, tuning, *hardware) as cluster,
    ):
        began_s, next_loss = cluster.world.now_s, random.random()
        while cluster.run.gates_done_at is None:
            cluster.world.run_for(1.0)
            took_s, saved_layer = cluster.world.now_s - began_s, max(0, cluster.saved.newest_layer)
            saved_layers[saved_layer] = None
            assert cluster.run.phase != "failed", cluster.run.reason
            if controller := cluster.leader().core.term.controllers.get(cluster.run.id):
                unsaved_layers.append(
                    2 * controller.progress.gates_done / (UnevenNode.site_count - 1) - saved_layer
                )
            if took_s * losses_per_hour / 3600 > next_loss and cluster.run.plan:
                lose_a_machine(cluster, random, options.signal)
                loss_count += 1
                next_loss = loss_count + random.random()
    print(
        f"{took_s:.0f} s of gates, with {loss_count} losses. "
        f"Unsaved on average: {sum(unsaved_layers) / len(unsaved_layers):.1f} layers. "
        f"Layers between checkpoints: {[after - before for before, after in pairwise(saved_layers)]}"
    )
    return took_s, loss_count


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    counts = {"machines": 24, "layers": 60, "losses-per-hour": 8, "outer-speedup": 4, "seed": 0, "seeds": 1}
    for name, default in (counts | {"group-size": 2}).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--gbit", type=float, default=10.0, help="of each machine's link, in a second")
    parser.add_argument("--gate-s", type=float, default=GATE_S, help="of a whole gate, on one machine")
    parser.add_argument("--disk-mb", type=float, default=400.0, help="of each machine's disk, in a second")
    parser.add_argument("--run-ahead", type=int, help="layers, in place of the leader's choice")
    parser.add_argument("--checkpoint-every", type=float, help="seconds, in place of the leader's choice")
    parser.add_argument("--signal", help="such as SIGKILL: only a process is lost, and it is started again")
    parser.add_argument(
        "--neighbours", action="store_true", help="groups whose names are too near for copies"
    )
    parser.add_argument("--groups", action="store_true")
    options = parser.parse_args()
    seeds = range(options.seed, options.seed + options.seeds * bool(options.losses_per_hour))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        rates = [0] + [options.losses_per_hour] * len(seeds)
        (calm_s, _), *disturbed = pool.map(partial(time_gates, options), rates, [0, *seeds])
    if loss_count := sum(count for _, count in disturbed):
        loss_s = sum(took_s - calm_s for took_s, _ in disturbed) / loss_count
        print(
            f"A loss costs {loss_s:.0f} s, so {options.losses_per_hour} an hour take "
            f"{loss_s * options.losses_per_hour / 3600:.1%} of the speed."
        )


if __name__ == "__main__":
    main()
