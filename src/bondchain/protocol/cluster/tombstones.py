"""What a deleted job's tombstone says, so that a disk which turns up later can be held against it.

The job's files go to each trash at once, and nothing waits for a disk that is away. But if one then shows
work that only another store can have saved, the job is *spared*: its files are strays, and come back from
every trash. So it makes no difference whether that disk was in sight at the deletion.

A store that has never been put back shows no such work, since it names a file only after it has committed the
file's number. restoration.py has the same signs for a job that is still in the ledger.
"""

from collections.abc import Iterable, Iterator
from functools import lru_cache

from msgspec import Struct, msgpack

from bondchain.protocol.cluster.leftovers import is_among, lineage_in, lineage_of
from bondchain.protocol.files import CheckpointName, Label, attempt_of, folder_of, run_of
from bondchain.protocol.ledger import Batch, Ledger, Run, Saved
from bondchain.protocol.names import job_of
from bondchain.protocol.restoration import SignsOfNewerStore

PLAIN = b"deleted"  # Of a job that no other store can know. Earlier releases wrote it for every job.
_WITH_REACH = b"reach"


class _Reach(Struct, frozen=True, array_like=True):
    """How far one run had got."""

    # The last numbers that earlier terms had given.
    checkpoint_serial: int = -1
    attempt: int = -1
    dealt_stop: int | None = None  # No batch of that attempt went beyond this, if it was under way.
    # Its work.
    furthest_layer: int = -1
    read_through: int = -1
    batches: tuple[Batch, ...] = ()
    lineages: tuple[str, ...] = ()


class _Tombstone(Struct, frozen=True, array_like=True):
    tag: str  # Of the term that deleted the job.
    is_from_a_backup: bool
    runs: dict[str, _Reach]  # By what a run's id adds to its job's.

    def is_exceeded_by(self, file: str) -> bool:
        run = run_of(file)
        reach = self.runs.get(run.removeprefix(job_of(run)), _Reach())
        if folder := CheckpointName.parse(folder_of(file)):
            tag, is_unnamed = folder.tag, folder.serial > reach.checkpoint_serial
            is_further = is_unnamed if folder.layer is None else folder.layer > reach.furthest_layer
        elif attempt := attempt_of(file):
            tag, is_unnamed, label = attempt[1], attempt[0] > reach.attempt, Label.parse(file)
            if label and label.kind == "batch":
                batch = Batch(*label.numbers[:2])
                is_unnamed |= reach.dealt_stop is not None and batch.stop > reach.dealt_stop
                is_further = not is_among(batch, reach.batches)
            else:
                is_further = label.numbers[0] > reach.read_through if label else is_unnamed
        else:
            return False
        is_new = is_further or lineage_in(file) not in ("", *reach.lineages)
        return is_new and tag != self.tag and (is_unnamed or self.is_from_a_backup)


def tombstone_of(ledger: Ledger, job: str, own_tag: str, signs: SignsOfNewerStore) -> bytes:
    runs = {
        run.id.removeprefix(job): _reach_of(run, ledger.saved[run.id], signs.as_inherited(run.id))
        for run in ledger.runs_in(job)
    }
    return _WITH_REACH + msgpack.encode(_Tombstone(own_tag, signs.is_from_a_backup(job), runs))


def shows_another_store(tombstone: bytes, files: Iterable[str]) -> bool:
    """Is any of these files of the deleted job plainly further work, which its owner has not seen?"""
    return tombstone.startswith(_WITH_REACH) and any(map(_decoded(tombstone).is_exceeded_by, files))


@lru_cache(16)
def _decoded(tombstone: bytes) -> _Tombstone:
    return msgpack.decode(tombstone.removeprefix(_WITH_REACH), type=_Tombstone)


def _reach_of(run: Run, saved: Saved, inherited: Run | None) -> _Reach:
    given_up, dealt_stop = saved.given_up, None
    points = [*saved.points, *given_up.points, *(each for fork in given_up.forks for each in fork.points)]
    if inherited and inherited.plan:
        dealt = (batch for each in inherited.plan.participants.values() for batch in each.batches)
        dealt_stop = max([inherited.dealt[1], run.dealt[1], *(batch.stop for batch in dealt)])
    return _Reach(
        inherited.checkpoint_serial if inherited else -1,
        inherited.attempt if inherited else -1,
        dealt_stop,
        max([saved.furthest_layer, *(each.layer for each in saved.manifests + given_up.manifests)]),
        max((each.layer for each in points), default=-1),
        tuple(_joined(each.batch for each in saved.batches + given_up.batches)),
        tuple(sorted({lineage_of(run), *map(lineage_in, [*saved.copies, *given_up.files])} - {""})),
    )


def _joined(batches: Iterable[Batch]) -> Iterator[Batch]:
    first = stop = 0
    for batch in sorted(batches):
        if batch.first > stop:
            yield from [Batch(first, stop)] * (first < stop)
            first = batch.first
        stop = max(stop, batch.stop)
    yield from [Batch(first, stop)] * (first < stop)
