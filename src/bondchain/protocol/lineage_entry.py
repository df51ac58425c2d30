"""The ledger's entry about its own past, and about the stores that it has been found to be behind.

cluster/lineage.py keeps it, and says what the words mean.
"""

from msgspec import Struct

from bondchain.protocol.files import folder_of, job_number, job_of, run_of


class Lineage(Struct, frozen=True):
    terms: dict[str, int] = {}  # The count of progress at which each of the last terms ended.
    spared: dict[str, None] = {}  # Folders with files that were saved by commits which this store lacks.
    behind_count: int = 0  # That of the last commit to say that a coordinator's note was ahead of this store.
    met_notes: dict[str, int] = {}  # The count of each such note that has been dealt with, by its term.
    met_terms: tuple[str, ...] = ()  # The terms of the marks that have been found ahead.
    last_shared_job: int = 0  # A newer store may have gone on with the jobs up to this one,
    last_shared_serial: int = 0  # and may have checkpoints of theirs with any serial up to this.

    def shares(self, name: str) -> bool:
        """Is this run, folder or file of a shared job?"""
        return 0 < job_number(run_of(name)) <= self.last_shared_job

    def spares(self, folder: str) -> bool:
        """Might a newer store need what is in this folder? Then it stays for as long as its job does."""
        if folder in self.spared or job_of(run_of(folder)) in self.spared:
            return True
        kind, _, serial = folder.partition("/")[2].partition("-")
        is_early = serial.isdecimal() and int(serial) <= self.last_shared_serial
        return self.shares(folder) and (kind == "points" or (kind in ("checkpoint", "begun") and is_early))

    def spares_file(self, name: str) -> bool:
        return self.spares(folder_of(name))
