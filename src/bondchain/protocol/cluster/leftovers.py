"""What work a leftover holds, as its name says, and how that compares with what its run has saved.

Two copies of a store compute the same bits for a run as long as it has the same *lineage* in both: the same
inputs, and the same arithmetics from the same gates on. The name of all saved work has a digest of that. So a
store can tell which leftovers its run may adopt (leader/adoption.py), and which of them the other store could
do without, by adopting what this one has saved.
"""

from collections.abc import Iterable, Iterator

from xxhash import xxh3_64_hexdigest

from bondchain.protocol.files import CheckpointName, Label, folder_of, is_sound, run_of
from bondchain.protocol.ledger import Batch, BegunBatch, GivenUp, Ledger, Run, Saved, SavedBatch, SavedPoint
from bondchain.protocol.names import job_of, tag_of
from bondchain.results.arithmetic import within


def lineage_of(run: Run) -> str:
    """Names on the disks have it, so the way in which it is worked out must not change."""
    inputs = run.spec.inputs
    facts = (
        within(run.policy.scope_of_work, run.arithmetic or ""),
        [(each.fingerprint, each.gate_index, list(map(tuple, each.batches))) for each in run.earlier],
        (inputs.member, inputs.shot),  # Each store numbers the runs of shots in its own order.
        # A release up to 0.2 may give one id to two jobs, if its store is put back.
        (
            run.spec.owner,
            run.spec.key,
            inputs.contents(),
            inputs.truncation.max_bond,
            inputs.truncation.cutoff,
        ),
    )
    # Only jobs without a tag need these to tell them apart.
    settings = inputs.truncation.precision, inputs.truncation.rule_name
    more = () if tag_of(run.id) or settings == ("auto", "plain") else settings
    threshold = (inputs.truncation.threshold,) if inputs.truncation.threshold else ()
    step = ("longer step",) if inputs.truncation.has_longer_step else ()
    added = tuple(map(tuple, inputs.added_shots or ()))
    return xxh3_64_hexdigest(repr(facts + more + threshold + added + step).encode())[:12]


def with_gaps(lineage: str) -> str:
    """What batches have in its place if they may leave out shots. Only their content says which."""
    return xxh3_64_hexdigest(lineage.encode())[:12]


def lineage_in(file: str) -> str:
    named = CheckpointName.parse(folder_of(file)) or Label.parse(file)
    return named.lineage if named else ""


def work_in(files: Iterable[str], *lineages: str) -> GivenUp:
    """The points, batches and checkpoints of batches among these files that have such a lineage, in order.

    Of several points in one file, only the last is given.
    """
    labelled = sorted((label, name) for name in files if (label := Label.parse(name)))

    def of_kind(kind: str) -> Iterator[tuple[str, tuple[int, ...]]]:
        return (
            (name, each.numbers) for each, name in labelled if each.kind == kind and each.lineage in lineages
        )

    return GivenUp(
        points=tuple(SavedPoint(layer, name, bool(final)) for name, (layer, final, *_) in of_kind("point")),
        batches=tuple(SavedBatch(Batch(*own[:2]), name, *own[2:]) for name, own in of_kind("batch")),
        begun=tuple(BegunBatch(Batch(*own[:2]), name, own[2], own[3]) for name, own in of_kind("begun")),
    )


def is_made_up_for(ledger: Ledger, leftover: str) -> bool:
    """Is it a checkpoint in whose place any store could adopt something better, which this one has saved?

    That never holds for a reading, a batch or a final state. Those may be another store's result.
    """
    run, saved = ledger.runs[run_of(leftover)], ledger.saved[run_of(leftover)]
    folder = CheckpointName.parse(leftover)
    if folder is None or folder.layer is None or folder.lineage != lineage_of(run):
        return False
    needs_no_state = run.phase == "done" and not ledger.job(job_of(run.id)).spec.keep_state
    return needs_no_state or folder.layer < saved.newest_layer


def is_of_other_lineage(run: Run, leftover: str) -> bool:
    """Then its numbers cannot be compared with the run's: it may have more shots, or another arithmetic."""
    named = CheckpointName.parse(leftover) or Label.parse(leftover)
    return named is not None and named.lineage not in ("", own := lineage_of(run), with_gaps(own))


def may_be_further_on(saved: Saved, leftover: str) -> bool:
    """Than what its run has saved. The lineage is no matter, as `resume --new-arithmetic` changes that."""
    if folder := CheckpointName.parse(leftover):
        return folder.layer is None or folder.layer > saved.newest_layer
    if (label := Label.parse(leftover)) is None:
        return is_sound(leftover) and not saved.is_read
    if label.kind == "batch":
        return not is_among(Batch(*label.numbers[:2]), (each.batch for each in saved.batches))
    return label.numbers[0] > saved.read_through


def is_among(batch: Batch, others: Iterable[Batch]) -> bool:
    """Have those all of its members? They must have none in common."""
    return sum(overlap(batch, each) for each in others) == batch.stop - batch.first


def overlap(one: Batch, other: Batch) -> int:
    """How many members they have in common."""
    return max(0, min(one.stop, other.stop) - max(one.first, other.first))
