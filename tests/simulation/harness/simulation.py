"""One seed: draw a cluster, some runs and some faults; let them loose; heal; require the right answers."""

import math
import sys
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from itertools import pairwise
from random import Random
from unittest.mock import patch

from msgspec.structs import replace

from bondchain.mps.gate import advance, single_threaded
from bondchain.mps.tiles import TileLoop, TilePace
from bondchain.protocol.files import folder_of
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.ledger import files_of
from bondchain.protocol.placement.balancer import Balancer, Move
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.cluster import Cluster, Shape
from tests.simulation.harness.faults import FIRST_RELEASE_KINDS, GENTLE_KINDS, KINDS, Faults
from tests.simulation.harness.handicaps import impose_handicap
from tests.simulation.harness.limits import (
    DRAWN_BY_ALL,
    SHORT_STRETCHES,
    WINDOW_SITES,
    constants_set_to,
    draw_small_limits,
)
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.workloads import (
    draw_ladder_workload,
    draw_single_precision_workload,
    draw_symmetric_workload,
    draw_workload,
    draw_workload_for_small_limits,
    draw_workload_for_stretches,
)
from tests.simulation.harness.world import Breach, World, require

KEPT_RUNS_EVERY = 20  # One gentle seed in so many has thousands of files, which takes some seconds.
WORKLOAD_COUNT = 256  # Few enough that each process soon has every reference.
FINISH_WITHIN_S = (
    600.0  # Of the healing. A task that spins is given ten times the patience, which may double.
)

# A seed's number says what kind of runs it has. From each of these on:
SYMMETRIC_FROM = 10**6  # their sites are in blocks;
STRETCHES_FROM = 10**8  # they are read in many stretches;
SINGLE_PRECISION_FROM = 10**12  # their bonds are also wide enough for single precision;
LADDERS_FROM = 10**15  # they have a tolerance or several caps;
SMALL_LIMITS_FROM = 10**18  # they are of any of these kinds, and meet all the limits of limits.py.


def node_count_of(seed):
    """Most seeds draw a small cluster. These have a large one."""
    if seed >= STRETCHES_FROM:
        return None
    return 1000 if seed % 25_000 == 1000 else 96 if seed % 500 == 96 else None


def simulate(seed, trace=None, as_first_release=False):
    """Raises Breach, or whatever the code under test raises. Returns a tally of what happened.

    With `as_first_release`, a seed below a million draws the cluster, the runs and the kinds of fault that it
    drew in release 0.1: no racks, no short bound on unsaved work, and none of the faults added since.
    """
    return play(World(seed, trace), as_first_release)


def play(world, as_first_release=False):
    seed, node_count = world.seed, node_count_of(world.seed)
    draw, limits = _workloads_and_limits(world)
    has_slow_cores = as_first_release or (
        seed >= SMALL_LIMITS_FROM and world.separate_stream("cores").random() < 0.5
    )
    is_gentle = world.chance(0.15)
    shape = _draw_shape(world, node_count, is_gentle)
    shape.rack_count = 0 if as_first_release else (0, 0, 1, 2, 2, 3, 4)[seed % 7]
    limits |= {name: world.pick(*values) for name, values in DRAWN_BY_ALL.items() if world.chance(0.4)}
    moves_per_s = world.pick(None, 0.3, 1, 3, 10) if node_count != 1000 else 0.1
    world.say("seed", f"{seed}: {shape} {limits}, forced moves a second: {moves_per_s}")

    with substitutes(world, limits, moves_per_s):
        cluster = Cluster(world, shape)
        cluster.observer.allows_rollback = not is_gentle
        faults, trouble_s = Faults(cluster, has_slow_cores), world.between(8, 30)
        researchers = _draw_researchers(cluster, node_count, trouble_s, draw, as_first_release)
        _let_loose(cluster, faults, trouble_s, is_gentle, FIRST_RELEASE_KINDS if as_first_release else KINDS)
        if not is_gentle and 3 <= shape.machine_count <= 100 and world.chance(0.3):
            world.spawn(impose_handicap(cluster, world.between(0.3, trouble_s), trouble_s))
        if is_gentle and seed % KEPT_RUNS_EVERY == 3 and not (node_count or as_first_release):
            faults.inflict(Faults.failover_with_kept_runs)
        with overlapping_moves(moves_per_s):
            while world.now_s < trouble_s and not _is_over(researchers, world):
                world.run_for(1.0)
        world.say("fault", "all is healed")
        faults.heal()
        finish(cluster, lambda: not faults.under_way and all(each.is_content for each in researchers))
    stepped_aside = world.tally["leaders that stepped aside"]
    require(not (is_gentle and stepped_aside), "no needless resignation", "no disk had failed")
    world.tally.update(
        {"seeds": 1, "virtual seconds": round(world.now_s), f"seeds of {node_count or 'few'} nodes": 1}
    )
    return world.tally


def _workloads_and_limits(world):
    """How this seed draws its workloads, and the limits that go with them."""
    seed = world.seed
    limits = {"WINDOW_SITES": WINDOW_SITES[seed % len(WINDOW_SITES)]}
    if seed >= SMALL_LIMITS_FROM:
        in_stretches = world.separate_stream("stretches").random() < 0.5
        limits |= draw_small_limits(world) | (SHORT_STRETCHES if in_stretches else {})
        return partial(draw_workload_for_small_limits, in_stretches=in_stretches), limits
    if seed >= LADDERS_FROM:
        return draw_ladder_workload, limits | SHORT_STRETCHES
    if seed >= SINGLE_PRECISION_FROM:
        return draw_single_precision_workload, limits | SHORT_STRETCHES
    if seed >= STRETCHES_FROM:
        return draw_workload_for_stretches, limits | SHORT_STRETCHES
    return draw_symmetric_workload if seed >= SYMMETRIC_FROM else draw_workload, limits


def finish(cluster, all_are_content):
    world = cluster.world
    deadline_s = world.now_s + FINISH_WITHIN_S
    while flaw := (_flaw(cluster) if all_are_content() else ("never stuck", _states(cluster))):
        if world.now_s > deadline_s:
            raise Breach(*flaw)
        world.run_for(0.5)


@contextmanager
def substitutes(world, limits=None, moves_per_s=None):
    """The only changes to the code under test: its chance and its timings come from the seed."""
    is_timed = world.chance(0.5)  # Untimed sites make equal files in different attempts.

    apart = world.separate_stream("tiles")

    def timed(site):
        took_s = world.now_s * is_timed
        return replace(site, cpu_s=took_s, path_s=took_s)

    def seeded_advance(program, left, right, truncation, threads):
        return [timed(site) for site in advance(program, left, right, truncation)]

    class SeededLoop(TileLoop):
        """A stay has one gate or some dozens, in tiles of any size. No real clock plays a part."""

        def advance(self, pace, spent, most_sites):
            budget_s = 6e-4 * world.pick(0, 0, 0.01, 0.1)
            tiles_s = sorted(budget_s * apart.choice([0, 0.2, 0.5]) for _ in range(2))
            sites = super().advance(
                TilePace(budget_s, *tiles_s, apart.choice([0, math.inf]), 0), spent, most_sites
            )
            spent.cpu_s = spent.modelled_s
            for index in world.poisoned_sites:  # Harm strikes the task that runs a gate, so none may hide.
                self.call_back(range(index, index + 1))
                sites += self.take(sys.maxsize)
            return sites

        def take(self, most_sites):
            return [timed(site) if site.clock else site for site in super().take(most_sites)]

    constants = (limits or {}) | {
        "WIDEST_IN_TILES": apart.choice([2, 3, 8, 384, 384]),
        "STAGING_LIMIT_S": 60.0,
        "HUNG_AFTER_S": 15.0,
        "SCRUB_EVERY_S": 5.0,
    }
    changes = {
        "runtime.tasks.advance": seeded_advance,
        "protocol.node.gates.TileLoop": SeededLoop,
        "readout.reading.kernel.cpu_s": lambda: 0.0,
        "runtime.disk.secrets.token_hex": lambda size: world.random.randbytes(size).hex(),
    }
    if moves_per_s:
        changes["protocol.run.controller.Balancer"] = partial(RestlessBalancer, world, moves_per_s)
    with ExitStack() as stack, single_threaded(), constants_set_to(constants):
        for name, value in changes.items():
            stack.enter_context(patch(f"bondchain.{name}", value))
        yield


def overlapping_moves(moves_per_s):
    """Forced moves do not wait for the one before. Real moves overlap too, but only when nodes must go."""
    return (
        patch("bondchain.protocol.run.controller._has_settled", lambda *_: True)
        if moves_per_s
        else nullcontext()
    )


class RestlessBalancer(Balancer):
    """Any nodes, in any order, with any cuts and any swings."""

    def __init__(self, world, moves_per_s, program, *arguments):
        super().__init__(program, *arguments)
        self._world, self._moves_per_s, self._sites = world, moves_per_s, range(program.site_count)
        self._next_s = 0.0

    def useful_threads(self, chain):
        return len(self._sites)

    def propose(self, now_s, chain, workers, current):
        names, random = [worker.name for worker in workers], self._world.random
        if current and current.by_node.keys() <= set(names) and now_s < self._next_s:
            return None
        self._next_s = now_s + random.expovariate(self._moves_per_s)
        most = min(len(names), len(self._sites))
        names = random.sample(names, max(random.randint(1, most), random.randint(most * 3 // 4, most)))
        cuts = [0, *sorted(random.sample(self._sites[1:], len(names) - 1)), len(self._sites)]
        ranges = (Range(name, *ends) for name, ends in zip(names, pairwise(cuts), strict=True))
        apart = Random(f"{now_s} {cuts}")  # Drawing from the world would change the faults of every seed.
        swings = tuple(apart.choice([0, 2, 3, 4, 6]) for _ in names[1:])
        return Move(Layout(tuple(ranges), swings), "forced")


def _draw_shape(world, node_count, is_gentle):
    machine_count, nodes_per_machine = world.pick(
        (1, 1), (1, 3), (2, 1), (2, 2), (3, 1), (3, 1), (3, 2), (4, 1), (5, 1)
    )
    if node_count:
        nodes_per_machine = world.pick(1, 4, 8) if node_count < 1000 else 8
        machine_count = node_count // nodes_per_machine
    return Shape(
        machine_count,
        nodes_per_machine,
        threads=world.pick((1,), (1,), (2,), (1, 2, 4)),
        memory_bytes=world.pick(2**32, 2**32, 2**32, 4096) if not node_count else 2**32,
        coordinator_count=world.pick(*(count for count in (1, 3, 3, 5) if count <= machine_count)),
        fixed_ports=world.chance(0.5),
        grace_s=10.0 if is_gentle else world.pick(3.0, 3.0, 4.0, 10.0),
        lease_s=world.pick(1.0, 2.0),
        tick_s=world.pick(0.1, 0.2, 0.3, 0.3) if not node_count else 0.3,
        eagerness=world.pick(0, 0, 0.05, 0.3) if not node_count else 0,
        gate_s=world.between(0.03, 0.4),
        disk_s=world.between(0.001, 0.05),
        store_s=world.between(0.001, 0.05),
    )


def _draw_researchers(cluster, node_count, trouble_s, draw, as_first_release):
    world, researchers = cluster.world, []
    for number in range(world.pick(1, 1, 1, 1, 2, 2, 3, 5)):
        if node_count and not number:
            workload = draw_workload(world.random.randrange(2), 2 * node_count)
        else:
            workload = draw(world.random.randrange(WORKLOAD_COUNT))
        tuning = Tuning(
            priority=world.pick(0, 0, 1),
            checkpoint_every_s=world.pick(None, 0.1, 0.5, 1.0, 2.0),
            balance=world.chance(0.3),
            run_ahead_layers=world.pick(1, 2, 4, 8, None),
        )
        if not as_first_release:  # Short bounds bring retained values in.
            tuning = replace(tuning, max_unsaved_s=(300.0, 1.0, 4.0)[workload.gate_count % 3])
        researcher = Researcher(cluster, workload, world.pick("ada", "bo", "cy"), tuning, world.chance(0.25))
        begin_s = world.random.uniform(0, trouble_s / 2) if number else 0.0
        cancel_after_s = world.between(0.01, trouble_s) if world.chance(0.2 if number else 0.03) else None
        suspend_after_s = world.between(0.01, trouble_s / 2) if world.chance(0.1) else None
        if number and world.chance(0.05):
            world.spawn(researcher.walk_away(begin_s))
            continue
        world.spawn(researcher.story(begin_s, cancel_after_s, suspend_after_s, deletes=world.chance(0.2)))
        researchers.append(researcher)
    return researchers


def _let_loose(cluster, faults, trouble_s, is_gentle, kinds):
    world, network = cluster.world, cluster.network
    network.loss, network.doubling, network.straggling = (
        world.pick(0, world.between(0.005, 0.05 if is_gentle else 0.2)) for _ in range(3)
    )
    kinds = GENTLE_KINDS if is_gentle else kinds
    kinds = world.random.sample(kinds, min(len(kinds), world.pick(1, 2, 3, 4, 6, len(kinds))))
    world.after(world.between(0.1, 3), world.spawn, faults.strike(kinds, trouble_s / world.between(3, 20)))


def _is_over(researchers, world):
    """Faults go on for a little after the last result, for it must outlast them."""
    return all(each.is_content for each in researchers) and world.chance(0.4)


def _flaw(cluster):
    """What has still to be put right: every saved file has its copies again, and nothing else piles up."""
    ledger = cluster.observer.ledger
    for name, saved in ledger.saved.items():
        if ledger.runs[name].phase in ("staging", "active"):
            return "never stuck", _states(cluster)
        for file, machines in saved.copies.items():
            if not all(_serves(cluster.machines[machine], file) for machine in machines):
                return "copies are made again", f"{file} on {machines}"
            if _could_be_farther_apart(cluster, machines):
                return "two racks", f"{file} on {machines}"
    for machine in (each for each in cluster.machines.values() if each not in cluster.crippled):
        for folder in sorted({folder_of(file) for file in machine.volume.entries}):
            name, _, kind = folder.partition("/")
            if name.startswith("incoming"):
                continue
            if name not in ledger.runs or not (
                kind in ("input", "points")
                or ledger.runs[name].phase == "failed"
                or folder in map(folder_of, files_of(ledger.saved[name].manifests))
            ):
                return "disks do not fill up", f"{machine.name} still has {folder}"
    owners = {key.split("/")[1] for key in cluster.store.keys if not key.startswith("ledger/")}
    return ("the store does not fill up", owners) if not owners <= ledger.runs.keys() else None


def _could_be_farther_apart(cluster, holders):
    """The copies share a rack, although every machine is well and another rack has one that is no guest."""
    racks = {each.rack for each in cluster.machines.values() if not (each.guest or each.outages)}
    used = {cluster.machines[name].rack for name in holders}
    return len(used) < min(len(holders), len(racks)) and not cluster.crippled


def _serves(machine, file):
    return machine.volume.holds(file) and not machine.outages and machine.volume.lasting in (None, "full")


def _states(cluster):
    return "; ".join(f"{run.id} is {run.phase} {run.reason}" for run in cluster.observer.ledger.runs.values())
