"""What the leader keeps in order to save work must be what it would find by working it out afresh."""

from collections import defaultdict

from bondchain.protocol.files import sharing_key
from tests.simulation.harness.world import require


def check_indexes(core):
    _check_listers(core.roster.machines)
    _check_places(core.roster.machines)


def _check_places(machines):
    for file in list(machines._many_places[1]):
        holding = (
            (name, each) for name, each in machines.items() if each.is_listed and each.files.has_content(file)
        )
        fresh = sorted((name, each.files.name_for(file)) for name, each in holding)
        require(machines.places(file) == fresh, "stale index", f"the places of {file}")


def _check_listers(machines):
    fresh = defaultdict(set)
    for name, machine in machines.items():
        for run in machine.files.runs():
            for file in machine.files.of_run(run):
                fresh[sharing_key(file)].add(name)
    kept = {key: sorted(names) for key, names in machines._listers.items()}
    require(kept == {key: sorted(names) for key, names in fresh.items()}, "stale index", "who lists a file")
