"""For the seeds in which one disk hangs or fills for good, at any kind of call, and memory may be tight.

Nobody mends the disk until a run's status names it as the reason for a pause. So each run must end or say so.
"""

from bondchain.protocol.leader.status import job_status
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.full_nodes import draw_filling_workload, make_fillable
from tests.simulation.harm.leavers import let_leave
from tests.simulation.harness.cluster import Cluster
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.substitutes import substitutes
from tests.simulation.harness.volume import CHANGES
from tests.simulation.harness.world import require
from tests.simulation.promises.ending import finish

SICK_DISKS = range(955 * 10**16, 956 * 10**16)
ENDS_WITHIN_S = 300.0


def play_with_sick_disks(world, shape):
    shape.machine_count, shape.memory_bytes = max(shape.machine_count, 3), 2**32
    if is_tight := world.chance(0.6):
        make_fillable(shape, world.random)
    world.say("seed", f"{world.seed}: {shape}")
    with substitutes(world, {"RESERVE_BYTES": 0}, None, True):
        cluster = Cluster(world, shape)
        tuning = Tuning(checkpoint_every_s=world.pick(None, 0.5, 2.0), balance=world.chance(0.5))
        workload = draw_filling_workload(world.random.randrange(64))
        researcher = Researcher(cluster, workload, "ada", tuning, world.chance(0.5))
        world.spawn(researcher.story())
        while not researcher.run:
            require(world.now_s < ENDS_WITHIN_S, "only speed may degrade", "the run was not confirmed")
            world.run_for(0.1)
        world.run_for(world.between(0.1, 8))

        sick, leaver = (world.pick(*cluster.machines.values()) for _ in range(2))
        ailment = world.pick("hanging_calls", "hanging_calls", "refused_calls")
        setattr(sick.volume, ailment, calls := world.pick(CHANGES, (world.pick(*CHANGES),)))
        world.say("fault", f"{sick.name} has {ailment.replace('_', ' ')}: {calls}")
        world.tally[ailment.replace("_", " ")] += 1
        if world.chance(0.4):
            world.after(world.between(0.1, 8), world.spawn, _reboot(cluster, leaver))
        _await_the_end_or_a_reason(cluster, researcher, sick, may_need_it=is_tight)

        setattr(sick.volume, ailment, ())
        finish(cluster, lambda: researcher.is_content and not leaver.outages)
    world.tally.update({"seeds": 1, "seeds with sick disks": 1, "virtual seconds": round(world.now_s)})
    return world.tally


def _reboot(cluster, machine):
    yield from let_leave(cluster, machine, notice_s=60.0)
    yield cluster.world.between(1, 30)
    cluster.power_on(machine)


def _await_the_end_or_a_reason(cluster, researcher, sick, may_need_it):
    world, reasons = cluster.world, set()
    while (run := cluster.observer.ledger.runs[researcher.run]).phase != "done":
        world.run_for(1.0)
        if world.now_s > ENDS_WITHIN_S and (leader := cluster.leader()):
            term, roster = leader.core.term, leader.core.roster
            if controller := term.controllers.get(run.id):
                reasons.add(controller.stall.reason if controller.stall else "")
            elif all(cluster.machine_of[name] is sick for name in cluster.coordinator_names):
                reasons.add(reason := job_status(term.ledger, run.id, roster, term.controllers).reason)
                may_need_it |= reason.startswith("the leader needs the run's circuit")  # No other can lead.
        if world.now_s > ENDS_WITHIN_S + 60:
            names = [sick.name, *sick.programs]
            is_named = any(name in reason for name in names for reason in reasons)
            require(may_need_it and is_named, "a sick disk costs only time, or is named", sorted(reasons))
            world.tally["runs that waited for a sick disk"] += 1
            return
