"""What a deletion covers: the work that its store knew of, and no more.

The store may be an old copy, and the disks that would show it may be off. So a job's *tombstone* says how far
each of its runs had got, and every disk is held against that whenever it turns up: see leader/deletions.py.
"""

from collections.abc import Iterable

from msgspec import Struct, msgpack

from bondchain.protocol.cluster.leftovers import is_among
from bondchain.protocol.files import CheckpointName, Label, attempt_of, folder_of, is_sound
from bondchain.protocol.ledger import Batch, Ledger, Run, Saved
from bondchain.protocol.names import tag_of
from bondchain.protocol.restoration import SignsOfNewerStore

COVERS_ALL = b"deleted"  # The tombstone of a job with which no other store can have got further.


class KnownWork(Struct, frozen=True, array_like=True):
    """How far a run had got."""

    is_done: bool
    checkpoint_layer: int
    read_through: int
    members: tuple[Batch, ...]
    # Up to these numbers, work that is no result is taken for what a crash has left unconfirmed.
    attempt: int
    checkpoint_serial: int
    cancelled_in: str  # That term has served this store, so no other has confirmed more of what it named.
    dealt_up_to: int = (
        0  # Nor more of the batches that it dealt in an earlier term's attempt: see `Run.dealt`.
    )
    deleted_in: str = ""  # As `cancelled_in`.

    def covers(self, file: str, own_tag: str, has_had_one_store: bool) -> bool:
        """If the job `has_had_one_store`, even a result of its attempts is what a crash has left."""
        if self.is_done:
            return True
        own_tags = {own_tag, self.cancelled_in, self.deleted_in} - {""}
        if folder := CheckpointName.parse(folder_of(file)):
            is_reached = folder.layer is not None and folder.layer <= self.checkpoint_layer
            return is_reached or folder.tag in own_tags or folder.serial <= self.checkpoint_serial
        writer, label = attempt_of(file), Label.parse(file)
        if writer is None or writer[1] in own_tags:
            return True
        if has_had_one_store and writer[0] <= self.attempt:
            return True
        if label is None:
            return writer[0] <= self.attempt
        if label.kind == "batch":
            batch = Batch(*label.numbers[:2])
            is_dealt_here = writer[0] <= self.attempt and batch.stop <= self.dealt_up_to
            return is_dealt_here or is_among(batch, self.members)
        layer, is_final = label.numbers[:2]
        return layer <= self.read_through or (writer[0] <= self.attempt and not is_final)


def tombstone_for(job: str, ledger: Ledger, own_tag: str, signs: SignsOfNewerStore) -> bytes | None:
    """None if another store is known to have got further, so that all the files are to stay."""
    entry, runs = ledger.job(job), ledger.runs_in(job)
    if tag_of(job) == own_tag:
        return COVERS_ALL
    if any(map(_rests_on_another_store, runs)):
        return None
    if entry.phase == "done" and entry.spec.ladder is None:  # Only a ladder can be extended.
        return COVERS_ALL
    return msgpack.encode(
        {
            run.id: _known_work_of(run, ledger.saved[run.id], signs, entry.cancelled_in, own_tag)
            for run in runs
        }
    )


def files_beyond(
    tombstone: bytes, run: str, files: Iterable[str], own_tag: str, has_had_one_store: bool
) -> list[str]:
    """Those of these files of the run with which another store may have got further."""
    if tombstone == COVERS_ALL:
        return []
    known, sound = _known_in(tombstone, run), filter(is_sound, files)
    return [name for name in sound if not (known and known.covers(name, own_tag, has_had_one_store))]


def knows_result_of(tombstone: bytes, run: str) -> bool:
    return tombstone == COVERS_ALL or bool((known := _known_in(tombstone, run)) and known.is_done)


def _known_in(tombstone: bytes, run: str) -> KnownWork | None:
    return msgpack.decode(tombstone, type=dict[str, KnownWork]).get(run)


def _rests_on_another_store(run: Run) -> bool:
    """It has adopted that store's work, and has not gone on to compute its own result."""
    return run.adopted_after is not None and not (run.phase == "done" and run.attempt > run.adopted_after)


def _known_work_of(
    run: Run, saved: Saved, signs: SignsOfNewerStore, cancelled_in: str, own_tag: str
) -> KnownWork:
    given_up = saved.given_up
    layers = [each.points[-1].layer for each in (saved, given_up) if each.points]
    layers += [fork.points[-1].layer for fork in given_up.forks if fork.points]
    members: list[Batch] = []
    for first, stop in sorted(each.batch for each in saved.batches + given_up.batches):
        if members and first <= members[-1].stop:
            members[-1] = Batch(members[-1].first, max(stop, members[-1].stop))
        else:
            members.append(Batch(first, stop))
    read_through, numbers = max(layers, default=-1), signs.own_numbers(run.id)
    is_done, dealt_up_to = run.phase == "done", run.dealt[1] if run.dealt[0] == cancelled_in else 0
    return KnownWork(
        is_done,
        saved.furthest_layer,
        read_through,
        tuple(members),
        *numbers,
        cancelled_in,
        dealt_up_to,
        own_tag,
    )
