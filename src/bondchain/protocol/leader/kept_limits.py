"""How many jobs a researcher may keep, and how many bytes of files.

The service asks before it compiles, to save the work. The leader asks again in the commit, since the
researcher's other submissions may have come in meanwhile.
"""

from msgspec import Struct

from bondchain.protocol.files import size_of
from bondchain.protocol.ledger import Ledger
from bondchain.schemas.refusals import Refused


class KeptLimits(Struct, frozen=True):
    job_count: int
    size_bytes: int

    def check_allows_another(self, owner: str, *ledgers: Ledger) -> None:
        """The jobs of all these ledgers count, each once.

        Nothing is ever deleted to make room: only its owner knows which result can go.
        """
        sizes = {job: _size_bytes(ledger, job) for ledger in ledgers for job in ledger.jobs_of(owner)}
        if (kept_bytes := sum(sizes.values())) >= self.size_bytes or len(sizes) >= self.job_count:
            raise Refused(
                f"you keep {len(sizes):,} runs of {kept_bytes / 2**30:.3g} GiB in all, and the limits are "
                f"{self.job_count:,} runs and {self.size_bytes / 2**30:.3g} GiB.\n"
                "  To fix: fetch the results that you need, then `bondchain delete` some runs."
            )


def _size_bytes(ledger: Ledger, name: str) -> int:
    """With the inputs that are still being copied."""
    job, saved_bytes = ledger.job(name), sum(ledger.saved[run.id].size_bytes for run in ledger.runs_in(name))
    coming = set(job.input_names) - ledger.saved[name].copies.keys() if job.phase == "staging" else set()
    return saved_bytes + sum(map(size_of, coming))
