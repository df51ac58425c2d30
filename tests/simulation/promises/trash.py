"""What must hold of the trash: only deleted jobs go there, with all their work, and they come back."""

from bondchain.protocol.files import folder_of, run_of
from bondchain.protocol.names import job_of
from tests.simulation.harness.world import require

PROMISE = "a deletion can be undone"


class TrashWatch:
    def __init__(self, cluster):
        self._cluster = cluster
        self.pruned = set()  # The folders and files that an operator has let go.
        self._deleted_jobs = set()  # By any store.
        self._deleted_files = set()  # What those had saved by then.

    def see_commit(self, ledger, saved_before):
        for run in saved_before.keys() - ledger.saved.keys():
            if job_of(run) in ledger.gone:
                self._deleted_jobs.add(job_of(run))
                self._deleted_files.update(saved_before[run].copies)

    def see_removal(self, ledger, machine, name, to_trash):
        job, others = job_of(run_of(name)), self._cluster.observer.other_stores
        if to_trash:
            is_deleted = job in self._deleted_jobs or job in ledger.gone
            require(is_deleted and not machine.guest, "only deleted jobs go to the trash", name)
            self._cluster.world.tally["files that went to the trash"] += 1
        elif job in ledger.gone and machine.volume.holds(name) and not machine.guest:
            is_owed = others and any(name in store.owed for store in others.shelf)
            is_pruned = name in self.pruned or folder_of(name) in self.pruned
            # A checkpoint that the job had got beyond may have been condemned before the deletion.
            is_needed = name in self._deleted_files or (is_owed and "/checkpoint-" not in name)
            is_late = others and others.is_late_erasure(name)
            require(not is_needed or is_pruned or is_late, PROMISE, f"{machine.name} erases {name}")


def left_in_the_trash(cluster):
    """Yields (promise, detail) for each job of the serving store that a machine has yet to take back."""
    for machine in (each for each in cluster.machines.values() if each not in cluster.crippled):
        for name in (name for entry in machine.volume.trash for name in entry):
            if job_of(run_of(name)) in cluster.observer.ledger.runs:
                yield PROMISE, f"{name} is still in the trash of {machine.name}"
