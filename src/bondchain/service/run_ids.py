"""From the id in a URL to a job's full id: see protocol/names.py."""

from starlette.concurrency import run_in_threadpool

from bondchain.protocol.ledger import run_key
from bondchain.protocol.names import job_of, tag_of
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.schemas.refusals import NotLeader


async def full_id(process: CoordinatorProcess, given: str, stale: bool) -> str:
    """Raises NotLeader, or Refused for an ambiguous short id. An id that no job has comes back as it is.

    With `stale`, a follower looks into its own copy of the store. It has no lists of the disks.
    """
    if tag_of(given):
        return given
    try:
        return process.term().ledger.full_id(given, process.roster.strays.jobs_called(given))
    except NotLeader:
        if not stale:
            raise
    keys = await run_in_threadpool(process.store.read, run_key(f"{given}-"), stale=True, limit=1)
    return next((job_of(key.removeprefix(run_key(""))) for key in keys), given)
