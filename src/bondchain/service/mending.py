"""Submitting a job again whose files the ledger names, but no disk has.

That happens if a job is deleted, and an earlier backup is restored. The leader copies the missing inputs from
the upload (protocol/leader/upkeep.py). The job keeps its phase, so only the disks show when that is over.
"""

import time

from bondchain.protocol.cluster.losses import missing_inputs, missing_readings_of_backup
from bondchain.protocol.cluster.reach import erased_since_backup, programs_to_compile_again
from bondchain.protocol.leader.commands import Retune, Ticket
from bondchain.protocol.leader.upkeep import copying_s
from bondchain.protocol.ledger import Spec
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.schemas.refusals import NotLeader

LOOK_EVERY_S = 0.1


class Mending:
    """Each method takes the coordinator's lock, so call it on a thread."""

    def __init__(self, process: CoordinatorProcess) -> None:
        self._process, self._roster = process, process.roster

    def is_needed(self, job: str) -> bool:
        with self._process.leading() as term:
            return job in term.ledger.runs and bool(
                missing_inputs(self._roster, term.ledger, job)
                or missing_readings_of_backup(self._roster, term.ledger, job)
                or programs_to_compile_again(self._roster, term.ledger, job)
            )

    def missing_inputs(self, spec: Spec) -> list[str]:
        """Of the job with this key, if there is one."""
        with self._process.leading() as term:
            job = term.ledger.find(spec.owner, spec.key)
            return missing_inputs(self._roster, term.ledger, job) if job else []

    def finish(self, job: str, missing: list[str], ticket: Ticket, within_s: float) -> None:
        """Wait until the inputs that were missing are safe, and have a deleted result computed again."""
        deadline_s = time.monotonic() + within_s + copying_s(missing)
        while not self._are_safe(job, missing):
            if time.monotonic() > deadline_s:
                raise NotLeader(
                    f"the circuit of run {job} is missing, and could not be saved again on enough machines"
                )
            time.sleep(LOOK_EVERY_S)
        with self._process.leading() as term:
            erased = erased_since_backup(self._roster, term.ledger, job) if job in term.ledger.runs else None
        if erased:
            self._process.ask(Retune(job, without=erased), ticket)

    def _are_safe(self, job: str, names: list[str]) -> bool:
        """A file that is neither missing nor in any place has holders that have turned out to be off."""
        machines = self._roster.machines
        with self._process.leading() as term:
            if job not in term.ledger.runs:
                return True  # Its owner has deleted it meanwhile.
            # Telling the machines apart takes quadratic time, and most submissions miss nothing.
            wanted = min(
                machines.copy_count, len(machines.apart(machines.storage_machines() if names else ()))
            )
            listers = ([copy.machine for copy in machines.places(name)] for name in names)
            return not missing_inputs(self._roster, term.ledger, job) and all(
                len(machines.apart(filter(machines.counts, each))) >= wanted for each in listers if each
            )
