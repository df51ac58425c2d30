"""A *tombstone* is the store's record that an owner has deleted a job. It sends the job's files to the trash.

Mostly it says no more than that. But a backup from before release 0.2 has no count of commits, so only
tombstones can show that it has a result which the store never saw (launch/kinship.py). For the jobs that such
a backup can have, which are those without a tag, a tombstone therefore says which runs were done.
"""

from msgspec import Struct, msgpack

from bondchain.protocol.ledger import Ledger
from bondchain.protocol.names import tag_of

PLAIN_TOMBSTONE = b"deleted"


class DeletedRun(Struct, frozen=True, array_like=True):
    is_done: bool  # Release 0.3 wrote further fields, which are not read.


def tombstone_for(job: str, ledger: Ledger) -> bytes:
    entry = ledger.job(job)
    if tag_of(job) or (entry.phase == "done" and entry.spec.ladder is None):  # Only a ladder can be extended.
        return PLAIN_TOMBSTONE
    return msgpack.encode({run.id: DeletedRun(run.phase == "done") for run in ledger.runs_in(job)})


def knows_result_of(tombstone: bytes, run: str) -> bool:
    if tombstone == PLAIN_TOMBSTONE:
        return True
    return msgpack.decode(tombstone, type=dict[str, DeletedRun]).get(run) == DeletedRun(is_done=True)
