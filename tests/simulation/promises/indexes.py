"""What the leader keeps in order to save work must be what it would find by working it out afresh."""

from collections import defaultdict

from bondchain.protocol.files import sharing_key
from tests.simulation.harness.world import require


def check_indexes(core):
    _check_listers(core.roster.machines)


def _check_listers(machines):
    fresh = defaultdict(set)
    for name, machine in machines.items():
        for run in machine.files.runs():
            for file in machine.files.of_run(run):
                fresh[sharing_key(file)].add(name)
    kept = {key: sorted(names) for key, names in machines._listers.items()}
    require(kept == {key: sorted(names) for key, names in fresh.items()}, "stale index", "who lists a file")
