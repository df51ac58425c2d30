"""One seed: draw a cluster, some runs and some faults; let them loose; heal; require the right answers.

A seed's story depends on the order of its draws from the world's chance, here and everywhere else. So
whatever is added draws from `World.separate_stream`, or follows from the seed's number.
"""

from contextlib import contextmanager
from functools import partial

from msgspec.structs import replace

from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.backups import BESIDE_BACKUPS, DAY_S, BackupFaults, Owner
from tests.simulation.harm.deaths import DEATHS, HALF_SIGNS
from tests.simulation.harm.faults import ABSENCES, FIRST_RELEASE_KINDS, GENTLE_KINDS, KINDS, Faults
from tests.simulation.harm.full_nodes import SHORTAGES, MemoryFaults, draw_filling_workload, make_fillable
from tests.simulation.harm.handicaps import impose_handicap
from tests.simulation.harm.leavers import CALM_KINDS, LEAVINGS, LeavingFaults, WipingOperator
from tests.simulation.harm.members import GENTLE_TO_MEMBERS, HARSH_TO_MEMBERS, OWNERS, MemberFaults
from tests.simulation.harm.sick_disks import SICK_DISKS, play_with_sick_disks
from tests.simulation.harm.wrong_verdicts import WRONG_VERDICTS
from tests.simulation.harness.bras import draw_workload_with_bra
from tests.simulation.harness.cluster import Cluster, Shape
from tests.simulation.harness.groups import small_groups
from tests.simulation.harness.heirs import Ancestor
from tests.simulation.harness.large_bonds import large_bonds
from tests.simulation.harness.large_sites import large_sites
from tests.simulation.harness.limits import (
    DRAWN_BY_ALL,
    FIXED,
    OF_BATCHES,
    OF_EVACUATIONS,
    SMALL_READINGS,
    WINDOW_SITES,
    draw_small_limits,
)
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.random_groups import random_groups
from tests.simulation.harness.substitutes import overlapping_moves, substitutes
from tests.simulation.harness.workloads import (
    Workload,
    brickwork,
    draw_dynamic_workload,
    draw_ladder_workload,
    draw_list_workload,
    draw_shots_workload,
    draw_single_precision_workload,
    draw_symmetric_workload,
    draw_threshold_workload,
    draw_workload,
    draw_workload_for_readings,
    draw_workload_for_small_limits,
)
from tests.simulation.harness.world import World, require
from tests.simulation.promises.ending import finish

KEPT_RUNS_EVERY = 20  # One gentle seed in so many has thousands of files, which takes some seconds.
# Machines, and nodes on each.
SMALL_CLUSTERS = (1, 1), (1, 3), (2, 1), (2, 2), (3, 1), (3, 1), (3, 2), (4, 1), (5, 1)
WORKLOAD_COUNT = 256  # Few enough that each process soon has every reference.

# A seed's number says what kind of runs it has. From each of these on:
SYMMETRIC_FROM = 10**6  # their sites are in blocks;
READINGS_FROM = 10**8  # they read many kinds of value, in many steps;
DYNAMIC_FROM = 10**10  # they are trajectories, with measurements, feed-forward and noise;
SINGLE_PRECISION_FROM = 10**12  # their bonds are wide enough for single precision;
THRESHOLDS_FROM = 10**14  # they have a threshold;
LADDERS_FROM = 10**15  # they have a tolerance or several caps;
LISTS_FROM = 10**17  # they are lists of circuits;
SHOTS_FROM = 5 * 10**17  # they are the shots of dynamic circuits;
SMALL_LIMITS_FROM = 10**18  # they are of any kind but those two, and meet all the limits of limits.py.
ABSENCES_FROM = 2 * 10**18  # As those, but they also meet absent disks, and revocations that are undone.
DEATHS_FROM = 4 * 10**18  # As those, and machines are killed, or only seem to be: see harm/deaths.py.
WRONG_VERDICTS_FROM = 5 * 10**18  # As those or lists, and files that are judged lost come back.
LEAVERS_FROM = 6 * 10**18  # As those, but machines are drained or given notice, and wiped: harm/leavers.py.
FULL_NODES_FROM = 7 * 10**18  # Their runs really fill the nodes' memory: see harm/full_nodes.py.
BACKUPS_FROM = 9 * 10**18  # Of any kind, and copies of the store are swapped: see harm/backups.py.
WIPED_BACKUPS_FROM = BACKUPS_FROM + 10**17  # As those, and meanwhile machines are drained and wiped.
LONG_GATES_FROM = BACKUPS_FROM + 2 * 10**17  # Gates take minutes, and sites are GiBs: see large_bonds.py.
MEMBERS_FROM = BACKUPS_FROM + 3 * 10**17  # Gates are spread, and members are harmed: see harm/members.py.
WITH_GROUPS = 10**19  # Added to any of those, it gives another seed of that kind, in which gates are spread.
HEIRS = range(97 * 10**17, 98 * 10**17)  # In these, jobs start from the kept states of others: see heirs.py.
WITH_BRAS = 10**20  # Added to a seed below FULL_NODES_FROM, it gives one whose runs have a bra: see bras.py.
WITH_LARGE_SITES = 10**22  # Added to any seed, it gives one that is saved as in large_sites.py.


def node_count_of(seed):
    """Most seeds draw a small cluster. These have a large one."""
    if seed >= READINGS_FROM:
        return None
    return 1000 if seed % 25_000 == 1000 else 96 if seed % 500 == 96 else None


def simulate(seed, trace=None, as_first_release=False):
    """Raises Breach, or whatever the code under test raises. Returns a tally of what happened.

    With `as_first_release`, a seed below a million draws the cluster, the runs and the kinds of fault that it
    drew in release 0.1: no racks, no short bound on unsaved work, and none of the faults added since.
    """
    return play(World(seed, trace), as_first_release)


def play(world, as_first_release=False):
    """As `simulate`, for a caller who wants to look at the world afterwards."""
    if world.seed >= WITH_LARGE_SITES:
        world.seed -= WITH_LARGE_SITES
        with large_sites(world):
            return play(world, as_first_release)
    world.has_bras, world.seed = divmod(world.seed, WITH_BRAS)
    if world.seed >= WITH_GROUPS:
        world.seed, world.has_groups = world.seed - WITH_GROUPS, True
    if world.seed in HEIRS:
        return _play_with_heirs(world)
    if world.seed in SICK_DISKS:
        return play_with_sick_disks(world, _draw_shape(world, None, is_gentle=True))
    if world.seed >= MEMBERS_FROM:
        return _play_with_members(world)
    if world.seed >= LONG_GATES_FROM:
        return _play_with_long_gates(world)
    if world.seed >= BACKUPS_FROM:
        return _play_with_backups(world)
    seed, node_count = world.seed, node_count_of(world.seed)
    draw, limits = _workloads_and_limits(world)
    if world.has_bras:
        draw = partial(draw_workload_with_bra, limits=str(list(map(limits.get, SMALL_READINGS | FIXED))))
    fills_nodes = seed >= FULL_NODES_FROM
    has_leavers = LEAVERS_FROM <= seed < FULL_NODES_FROM
    # The faults of a gentle seed give no reason to roll a run back.
    is_gentle = world.chance(0.15) and not (fills_nodes or has_leavers)
    shape = _draw_shape(world, node_count, is_gentle)
    if has_leavers:
        shape.machine_count = max(shape.machine_count, world.pick(4, 5, 6, 8))
        shape.grace_s = max(shape.grace_s, 10.0 * _is_calm(seed))
    if fills_nodes:
        make_fillable(shape, world.separate_stream("memory"))
    shape.rack_count = 0 if as_first_release else (0, 0, 1, 2, 2, 3, 4)[seed % 7]
    limits |= {name: world.pick(*values) for name, values in DRAWN_BY_ALL.items() if world.chance(0.4)}
    moves_per_s = world.pick(None, 0.3, 1, 3, 10) if node_count != 1000 else 0.1
    world.say("seed", f"{seed}: {shape} {limits}, forced moves a second: {moves_per_s}")

    with substitutes(world, limits, moves_per_s, fills_nodes), _groups_if_any(world, shape.gate_s):
        cluster = Cluster(world, shape)
        cluster.observer.allows_rollback = not is_gentle
        has_slow_cores = as_first_release or _draws_slow_cores(world)
        faults = (MemoryFaults if fills_nodes else LeavingFaults if has_leavers else Faults)(
            cluster, has_slow_cores
        )
        if _is_calm(seed):
            world.spawn(faults.watch_files())
        trouble_s = world.between(8, 30)  # Until the faults are healed.
        researchers = _draw_researchers(cluster, node_count, trouble_s, draw, as_first_release)
        _let_loose(cluster, faults, trouble_s, is_gentle, FIRST_RELEASE_KINDS if as_first_release else KINDS)
        can_spare_a_machine = 3 <= shape.machine_count <= 100 and not (fills_nodes or has_leavers)
        if not is_gentle and can_spare_a_machine and world.chance(0.3):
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
    size = f"seeds of {node_count or 'few'} nodes"
    world.tally.update({"seeds": 1, size: 1, "virtual seconds": round(world.now_s)})
    return world.tally


def _play_with_heirs(world):
    """In every third seed, machines are also drained or given notice, and wiped."""
    has_leavers, shape = world.seed % 3 == 0, _draw_shape(world, None, is_gentle=False)
    if has_leavers:
        shape.machine_count = max(shape.machine_count, world.pick(4, 5, 6))
    shape.gate_s /= 4  # So that most faults come after the first run has ended.
    world.say("seed", f"{world.seed}: {shape}")
    with substitutes(world, {}, world.pick(None, 0.3, 1)):
        cluster = Cluster(world, shape)
        faults, trouble_s = (LeavingFaults if has_leavers else Faults)(cluster), world.between(15, 40)
        tuning = Tuning(checkpoint_every_s=world.pick(None, 0.5), run_ahead_layers=world.pick(2, 8, None))
        ancestors = [Ancestor(cluster, world.random.randrange(32), tuning) for _ in range(world.pick(1, 2))]
        for ancestor in ancestors:
            world.spawn(ancestor.bequeath(world.between(0.01, 3)))
        cluster.network.loss = world.pick(0, world.between(0.005, 0.2))
        kinds = world.random.sample(KINDS, world.pick(1, 2, 4, 6)) + LEAVINGS * has_leavers
        world.after(world.between(1, 6), world.spawn, faults.strike(kinds, trouble_s / world.between(3, 20)))
        world.run_for(trouble_s)
        world.say("fault", "all is healed")
        faults.heal()
        finish(cluster, lambda: not faults.under_way and all(each.is_family_content for each in ancestors))
    world.tally.update({"seeds": 1, "seeds with heirs": 1, "virtual seconds": round(world.now_s)})
    return world.tally


def _play_with_backups(world):
    draw = world.pick(draw_workload, draw_workload, draw_ladder_workload, draw_list_workload)
    limits = {"LEFTOVERS_STAY_S": DAY_S} | (SMALL_READINGS if draw is draw_ladder_workload else {})
    limits |= {name: world.pick(*values) for name, values in OF_BATCHES.items()}
    shape = _draw_shape(world, None, is_gentle=False)
    world.say("seed", f"{world.seed}: {shape} {limits}")
    wipes = world.seed >= WIPED_BACKUPS_FROM
    if wipes:
        shape.machine_count = shape.coordinator_count + world.pick(2, 3, 4)
    with substitutes(world, limits, world.pick(None, None, 0.3)), _groups_if_any(world, shape.gate_s):
        cluster = Cluster(world, shape)
        faults, trouble_s = BackupFaults(cluster), world.between(15, 60)
        for number in range(world.pick(1, 2, 3, 5)):
            tuning = Tuning(
                checkpoint_every_s=world.pick(0.1, 0.5, 2.0), run_ahead_layers=world.pick(1, 2, 8)
            )
            workload = draw(world.random.randrange(WORKLOAD_COUNT))
            faults.owners.append(owner := Owner(cluster, workload, "ada", tuning, world.chance(0.4)))
            cancel_s, suspend_s = (world.between(0.1, 20) if world.chance(0.2) else None for _ in range(2))
            begin_s = world.random.uniform(0, trouble_s) if number else 0.0
            world.spawn(owner.story(begin_s, cancel_s, suspend_s, deletes=world.chance(0.25)))
        if wipes:
            world.spawn(WipingOperator(cluster).story(trouble_s))
        if kinds := world.random.sample(BESIDE_BACKUPS, world.pick(0, 0, 1, 2, 4)):
            world.spawn(faults.strike(kinds, trouble_s / world.between(3, 10)))
        world.run_for(trouble_s)
        world.say("fault", "all is healed")
        faults.heal()
        finish(cluster, lambda: not faults.under_way)
    world.tally.update({"seeds": 1, "seeds with backups": 1, "virtual seconds": round(world.now_s)})
    return world.tally


def _play_with_long_gates(world):
    """One run with wide sites, and small ones beside it. Half of the faults ask a node to leave."""
    is_gentle, gate_s = world.chance(0.3), world.between(5, 150)
    shape = _draw_shape(world, None, is_gentle)
    shape.memory_bytes, shape.tick_s, shape.eagerness = 2**37, 0.3, 0
    world.say("seed", f"{world.seed}: {shape}, gates of {gate_s:.0f} s")
    qubit_count, depth, request = (
        world.pick(6, 7),
        world.pick(4, 5, 6),
        Request(every_layers=world.pick(None, 3), exact_readout=world.seed % 3 > 0),  # Or no step is long.
    )
    workload = Workload(qubit_count, brickwork(qubit_count, depth), request, 4)
    small_workload = Workload(4, brickwork(4, 6), Request(), 2)
    with (
        substitutes(world, {}, world.pick(None, 0.2 / (gate_s + 60))),
        large_bonds(gate_s),
        _groups_if_any(world),
    ):
        cluster = Cluster(world, shape)
        cluster.observer.allows_rollback = not is_gentle
        faults, trouble_s = Faults(cluster), gate_s * world.between(4, 10)
        tuning = Tuning(checkpoint_every_s=world.pick(None, 1.0), balance=world.chance(0.3))
        researchers = [Researcher(cluster, workload, "ada", tuning, world.chance(0.25))]
        cancel_s, suspend_s = (
            world.between(1, trouble_s) if world.chance(each) else None for each in (0.1, 0.4)
        )
        world.spawn(researchers[0].story(0.0, cancel_s, suspend_s))
        for _ in range(world.pick(0, 1, 3)):
            researchers.append(Researcher(cluster, small_workload, "bo"))
            world.spawn(researchers[-1].story(world.random.uniform(0, trouble_s)))
        kinds = world.random.sample(GENTLE_KINDS if is_gentle else KINDS, world.pick(1, 2, 4))
        kinds += [Faults.drain, Faults.drain if is_gentle else Faults.notice_to_leave]
        world.spawn(faults.strike(kinds, trouble_s / world.between(3, 15)))
        world.run_for(trouble_s)
        world.say("fault", "all is healed")
        faults.heal()
        work_s = 2 * (workload.gate_count + 3 * qubit_count) * (gate_s + 60)  # One after another, with links.
        finish(cluster, lambda: not faults.under_way and all(each.is_content for each in researchers), work_s)
    world.tally.update({"seeds": 1, "seeds with long gates": 1, "virtual seconds": round(world.now_s)})
    return world.tally


def _play_with_members(world):
    """In every other pair of seeds, nothing happens that would be a reason to roll a run back."""
    is_gentle = world.seed % 4 < 2
    shape = _draw_shape(world, None, is_gentle)
    shape.machine_count, shape.coordinator_count, shape.memory_bytes = world.pick(3, 4, 6), 1, 2**32
    world.say("seed", f"{world.seed}: {shape}")
    draw = world.pick(draw_symmetric_workload, draw_symmetric_workload, draw_workload)
    draw = draw_single_precision_workload if world.chance(0.03) else draw
    with (
        substitutes(world, SMALL_READINGS if draw is draw_single_precision_workload else {}),
        random_groups(world, world.pick(3.0, 1e6), OWNERS),
        small_groups(world, shape.gate_s * world.pick(1, 3)),
    ):
        cluster = Cluster(world, shape)
        cluster.observer.allows_rollback = not is_gentle
        faults, trouble_s = MemberFaults(cluster, world.chance(0.5)), world.between(15, 60)
        tuning = Tuning(checkpoint_every_s=world.pick(None, 0.5, 2.0), balance=world.chance(0.3))
        researcher = Researcher(cluster, draw(world.random.randrange(WORKLOAD_COUNT)), "ada", tuning)
        cancel_s, suspend_s = (world.between(2, trouble_s) if world.chance(0.1) else None for _ in range(2))
        world.spawn(researcher.story(0.0, cancel_s, suspend_s))
        network = cluster.network
        network.loss, network.doubling, network.straggling = (
            world.pick(0, world.between(0.002, most)) for most in (0.02, 0.3, 0.02)
        )
        kinds = GENTLE_TO_MEMBERS + HARSH_TO_MEMBERS * (not is_gentle)
        kinds = world.random.sample(kinds, world.pick(1, 2, 4, len(kinds)))
        world.after(1.0, world.spawn, faults.strike(kinds, trouble_s / world.between(10, 40)))
        while world.now_s < trouble_s and not researcher.is_content:
            world.run_for(1.0)
        world.say("fault", "all is healed")
        faults.heal()
        people = [researcher, *faults.visitors]
        finish(cluster, lambda: not faults.under_way and all(each.is_content for each in people))
    world.tally.update({"seeds": 1, "seeds with members": 1, "virtual seconds": round(world.now_s)})
    return world.tally


@contextmanager
def _groups_if_any(world, gate_s=None):
    if not world.has_groups:
        yield
        return
    with (
        random_groups(world, world.separate_stream("steadiness").choice([1.0, 5.0, 1e6])),
        small_groups(world, gate_s),
    ):
        yield


def _workloads_and_limits(world):
    """How this seed draws its workloads, and the limits that go with them."""
    seed = world.seed
    limits = {"WINDOW_SITES": WINDOW_SITES[seed % len(WINDOW_SITES)]}
    if seed >= FULL_NODES_FROM:
        return draw_filling_workload, limits | {"RESERVE_BYTES": 0}
    if seed >= LEAVERS_FROM:
        random = world.separate_stream("evacuation")
        limits |= {name: random.choice(values) for name, values in OF_EVACUATIONS.items()}
    has_list = _has_wrong_verdicts(seed) and seed % 3 == 0
    if seed >= SMALL_LIMITS_FROM and not has_list:
        has_small_readings = world.separate_stream("stretches").random() < 0.5
        limits |= draw_small_limits(world) | (SMALL_READINGS if has_small_readings else {})
        return partial(draw_workload_for_small_limits, has_small_readings=has_small_readings), limits
    if seed >= LISTS_FROM:
        random = world.separate_stream("batches")
        limits |= {name: random.choice(values) for name, values in OF_BATCHES.items()}
        has_shots = seed % 2 if has_list else seed >= SHOTS_FROM
        return draw_shots_workload if has_shots else draw_list_workload, limits
    if seed >= LADDERS_FROM:
        return draw_ladder_workload, limits | SMALL_READINGS
    if seed >= THRESHOLDS_FROM:
        return draw_threshold_workload, limits | SMALL_READINGS
    if seed >= SINGLE_PRECISION_FROM:
        return draw_single_precision_workload, limits | SMALL_READINGS
    if seed >= DYNAMIC_FROM:
        return draw_dynamic_workload, limits
    if seed >= READINGS_FROM:
        return draw_workload_for_readings, limits | SMALL_READINGS
    return draw_symmetric_workload if seed >= SYMMETRIC_FROM else draw_workload, limits


def _has_wrong_verdicts(seed):
    return WRONG_VERDICTS_FROM <= seed < LEAVERS_FROM


def _is_calm(seed):
    """Every other seed with leavers has no other fault that harms a disk."""
    return LEAVERS_FROM <= seed < FULL_NODES_FROM and seed % 2 == 0


def _draws_slow_cores(world):
    return world.seed >= SMALL_LIMITS_FROM and world.separate_stream("cores").random() < 0.5


def _draw_shape(world, node_count, is_gentle):
    machine_count, nodes_per_machine = world.pick(*SMALL_CLUSTERS)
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
    """The first begins at once and seldom gives up. Returns those who will wait for an answer."""
    world, researchers = cluster.world, []
    for number in range(world.pick(1, 1, 1, 1, 2, 2, 3, 5)):
        is_first = number == 0
        if node_count and is_first:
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
        if _has_wrong_verdicts(world.seed):
            researcher.patience_s = world.pick(0.0, 30.0)
        begin_s = 0.0 if is_first else world.random.uniform(0, trouble_s / 2)
        cancel_after_s = world.between(0.01, trouble_s) if world.chance(0.03 if is_first else 0.2) else None
        suspend_after_s = world.between(0.01, trouble_s / 2) if world.chance(0.1) else None
        if not is_first and world.chance(0.05):
            world.spawn(researcher.walk_away(begin_s))
            continue
        world.spawn(researcher.story(begin_s, cancel_after_s, suspend_after_s, deletes=world.chance(0.2)))
        researchers.append(researcher)
    return researchers


def _let_loose(cluster, faults, trouble_s, is_gentle, kinds):
    """Make the network unreliable, and begin to strike with a few of these kinds of fault."""
    world, network = cluster.world, cluster.network
    network.loss, network.doubling, network.straggling = (
        world.pick(0, world.between(0.005, 0.05 if is_gentle else 0.2)) for _ in range(3)
    )
    kinds = GENTLE_KINDS if is_gentle else CALM_KINDS if _is_calm(world.seed) else kinds
    kinds = world.random.sample(kinds, min(len(kinds), world.pick(1, 2, 3, 4, 6, len(kinds))))
    if world.seed >= FULL_NODES_FROM:
        kinds += world.random.sample(SHORTAGES, world.pick(0, 1, 2, 3))
    elif world.seed >= LEAVERS_FROM:
        kinds += LEAVINGS * (1 + len(kinds) // 6)
    elif world.seed >= ABSENCES_FROM and not is_gentle:
        kinds += ABSENCES
        if _has_wrong_verdicts(world.seed):
            kinds += WRONG_VERDICTS * (1 + len(kinds) // 8)
    if DEATHS_FROM <= world.seed < WRONG_VERDICTS_FROM:
        kinds += [world.pick(*HALF_SIGNS)] if is_gentle else DEATHS * (1 + len(kinds) // 8)
    begin_s, mean_gap_s = world.between(0.1, 3), trouble_s / world.between(3, 20)
    world.after(begin_s, world.spawn, faults.strike(kinds, mean_gap_s))


def _is_over(researchers, world):
    """Faults go on for a little after the last result, since a saved result must survive them too."""
    return all(each.is_content for each in researchers) and world.chance(0.4)
