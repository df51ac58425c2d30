"""Faults that are never healed. A cluster that has machines to spare must finish its runs all the same.

Each kind is given the cluster, the machine to cripple and one other machine. It returns what undoes the harm.
"""


def impose_handicap(cluster, begin_s, trouble_s):
    """Cripple one machine for good, unless it turns out that the others cannot do without it."""
    world, machines = cluster.world, list(cluster.machines.values())
    if cluster.shape.coordinator_count == 1:
        machines.remove(cluster.machine_of["c0"])
    yield begin_s
    leader = cluster.leader()
    at_leader = leader and leader.machine in machines and world.chance(0.3)
    machine = leader.machine if at_leader else world.pick(*machines)
    other = world.pick(*(each for each in cluster.machines.values() if each is not machine))
    kind = world.pick(*KINDS)
    world.say("fault", f"for good: {kind.__name__.replace('_', ' ')} on {machine.name}")
    world.tally[f"for good: {kind.__name__}"] += 1
    cluster.crippled = {machine, other} if kind is cut_link else {machine}
    undo = kind(cluster, machine, other)

    yield trouble_s + 20
    while not any(_is_needed(cluster, each) for each in cluster.crippled):
        yield 5.0
    world.say("operator", f"has to repair {machine.name}")
    world.tally["for good, but the operator had to repair it"] += 1
    cluster.crippled = set()
    undo()


def _is_needed(cluster, machine):
    """It has the last copy of something, or a researcher was told to ask the operator about its full disk."""
    if machine.volume.lasting == "full" and machine.has_refused_an_upload:
        return True
    return any(
        not any(name != machine.name and cluster.machines[name].volume.holds(file) for name in holders)
        for saved in cluster.observer.ledger.saved.values()
        for file, holders in saved.copies.items()
    )


def no_power(cluster, machine, other):
    cluster.power_off(machine)
    return lambda: cluster.power_on(machine)


def full_disk(cluster, machine, other):
    return _afflict(machine.volume, "full")


def broken_disk(cluster, machine, other):
    return _afflict(machine.volume, "broken")


def hung_disk(cluster, machine, other):
    return _afflict(machine.volume, "hung")


def slow_disks_everywhere(cluster, machine, other):
    cluster.shape.disk_s = cluster.world.between(0.3, 1.2)
    return lambda: None


def slow_store(cluster, machine, other):
    cluster.shape.store_s = cluster.world.between(0.1, 0.4)
    return lambda: None


def slow_network(cluster, machine, other):
    cluster.network.latency_s = cluster.world.between(0.1, 0.5)
    return lambda: None


def deafness(cluster, machine, other):
    return _cut(cluster, _all_but(machine), {machine.name})


def muteness(cluster, machine, other):
    return _cut(cluster, {machine.name}, _all_but(machine))


def cut_link(cluster, machine, other):
    return _cut(cluster, {machine.name}, {other.name})


def _afflict(volume, ailment):
    volume.lasting = ailment
    return lambda: setattr(volume, "lasting", None)


def _all_but(machine):
    return {f"m{number}" for number in range(200)} - {machine.name}  # Also those that have yet to join.


def _cut(cluster, senders, receivers):
    cluster.network.cut(senders, receivers)
    return lambda: cluster.network.mend(senders, receivers)


KINDS = [no_power, full_disk, broken_disk, hung_disk, deafness, muteness, cut_link]
KINDS += [slow_disks_everywhere, slow_store, slow_network]
