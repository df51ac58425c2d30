"""Faults that make the leader judge saved files lost, although they come back.

Each is a function of a `Faults`. None of them may cost more than time: see promises/given_up.py.
"""

from bondchain.protocol.files import folder_of, run_of
from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.names import job_of
from bondchain.schemas.shards import content_of
from tests.simulation.harness.people import insist


def holders_are_wrongly_said_gone(faults):
    """All machines with a saved file are off, but for those of the store, on which the file is moved away."""
    cluster = faults._cluster
    names, holders = _some_saved_files(faults)
    of_store = {cluster.machine_of[name] for name in cluster.coordinator_names}
    off = [cluster.machines[name] for name in holders if cluster.machines[name] not in of_store]
    for machine in off:
        cluster.power_off(machine)
    away = _take_away(cluster, names, but_for=off)
    yield from _say_gone(faults, holders)
    _put_back(faults, away)
    for machine in off:
        cluster.power_on(machine)


def files_turn_up_on_another_machine(faults):
    """As when a disk is moved to a machine with a new name, after the old names were said gone."""
    cluster = faults._cluster
    names, holders = _some_saved_files(faults)
    away = _take_away(cluster, names)
    yield from _say_gone(faults, holders)
    volume = faults._world.pick(*(each for each in cluster.machines.values() if not each.guest)).volume
    _put_back(faults, [(volume, name, data) for _, name, data in away])


def files_read_wrongly_for_a_while(faults):
    """On every machine, as under a faulty driver."""
    names, _ = _some_saved_files(faults)
    mends = [volume.misread(name) for volume, name in _copies(faults._cluster, names)]
    yield from _until_given_up(faults, names)
    for mend in mends:
        mend()


def copying_back_is_broken_off(faults):
    """Every machine gets the first half of each file, and only later the whole."""
    names, _ = _some_saved_files(faults)
    away = _take_away(faults._cluster, names)
    for volume, name, data in away:
        volume.copy_in(name, data[: len(data) // 2], is_whole=False)
    yield from _until_given_up(faults, names)
    _put_back(faults, away)


WRONG_VERDICTS = [
    holders_are_wrongly_said_gone,
    files_turn_up_on_another_machine,
    files_read_wrongly_for_a_while,
    copying_back_is_broken_off,
]


def _some_saved_files(faults):
    """One saved file, or its folder, or all of its job; and their holders."""
    world, saved = faults._world, faults._cluster.observer.ledger.saved
    copies = {name: holders for each in saved.values() for name, holders in each.copies.items()}
    if not copies:
        return [], []
    group_of = world.pick(str, folder_of, lambda name: job_of(run_of(name)))
    group = group_of(world.pick(*copies))
    names = [name for name in copies if group_of(name) == group]
    return names, sorted({machine for name in names for machine in copies[name]})


def _copies(cluster, names, but_for=()):
    """Working copies too, since any file with the same bytes can stand in for another."""
    contents = set(map(content_of, names))
    volumes = (machine.volume for machine in cluster.machines.values() if machine not in but_for)
    return [
        (volume, name)
        for volume in volumes
        for name in volume.entries
        if content_of(name) in contents and volume.holds(name) and not name.startswith("incoming")
    ]


def _take_away(cluster, names, but_for=()):
    return [(volume, name, volume.take_away(name)) for volume, name in _copies(cluster, names, but_for)]


def _put_back(faults, away):
    destroyed = [machine.volume for machine in faults._destroyed]
    for volume, name, data in away:
        if volume not in destroyed:
            volume.copy_in(name, data)


def _say_gone(faults, holders):
    yield 3.0  # Until then they pass for answering, with all their files.
    for name in holders:
        faults._world.spawn(insist(faults._cluster, Declare(name, "gone")))
    yield from faults._a_while()


def _until_given_up(faults, names):
    """A file that nobody needs is read only every half minute. Then the fault lasts for a little longer."""
    saved, end_s = faults._cluster.observer.ledger.saved, faults._world.now_s + 40
    while faults._world.now_s < end_s and names and all(_is_saved(saved, name) for name in names):
        yield 0.5
    yield from faults._a_while()


def _is_saved(saved, name):
    return run_of(name) in saved and name in saved[run_of(name)].copies
