"""How many jobs a researcher may keep, and how many bytes of files.

The service asks before it compiles, to save the work. The leader asks again in the commit, since the
researcher's other submissions may have come in meanwhile.
"""

from msgspec import Struct

from bondchain.protocol.files import run_of, size_of
from bondchain.protocol.ledger import Ledger
from bondchain.schemas.refusals import Refused


class KeptLimits(Struct, frozen=True):
    job_count: int
    size_bytes: int

    def check_allows_another(self, owner: str, ledger: Ledger, draft: Ledger | None = None) -> None:
        """The new jobs of the `draft`, which is an excerpt, count too.

        Nothing is ever deleted to make room: only its owner knows which result can go.
        """
        new = [draft.job(job) for job in draft.jobs_of(owner) if job not in ledger.runs] if draft else []
        own = (job for job in map(ledger.job, ledger.unfinished_jobs()) if job.spec.owner == owner)
        coming = {name for job in [*own, *new] if job.phase == "staging" for name in job.input_names}
        kept_bytes = sum(size_of(name) for name in coming if not _is_saved(ledger, name))
        kept_bytes += ledger.usage[owner].saved_bytes if owner in ledger.usage else 0
        job_count = len(ledger.ids.get(owner, ())) + len(new)
        if kept_bytes >= self.size_bytes or job_count >= self.job_count:
            raise Refused(
                f"you keep {job_count:,} runs of {kept_bytes / 2**30:.3g} GiB in all, and the limits are "
                f"{self.job_count:,} runs and {self.size_bytes / 2**30:.3g} GiB.\n"
                "  To fix: fetch the results that you need, then `bondchain delete` some runs."
            )


def _is_saved(ledger: Ledger, name: str) -> bool:
    return run_of(name) in ledger.saved and name in ledger.saved[run_of(name)].copies
