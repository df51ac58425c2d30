"""What the leader keeps in order to save work must be what it would find by working it out afresh."""

from collections import defaultdict

from bondchain.protocol.files import sharing_key
from bondchain.protocol.ledger import UNFINISHED
from tests.simulation.harness.world import require


def check_indexes(core):
    _check_listers(core.roster.machines)
    _check_places(core.roster.machines)
    if core.term:
        _check_ledger(core.term.ledger)


def _check_ledger(ledger):
    unfinished = [job for job in ledger.job_ids() if ledger.job(job).phase in UNFINISHED]
    require(ledger.unfinished_jobs() == unfinished, "stale index", "the unfinished jobs")
    for owner, usage in ledger.usage.items():
        own = [ledger.saved[name] for name, run in ledger.runs.items() if run.spec.owner == owner]
        fresh = sum(each.size_bytes for each in own), sum(len(each.copies) for each in own)
        require((usage.saved_bytes, usage.file_count) == fresh, "stale index", f"what {owner} keeps")
    with_given_up = {name for name, saved in ledger.saved.items() if saved.given_up.files}
    require(with_given_up <= ledger.saved.unpacked.keys(), "stale index", "the work that is given up")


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
