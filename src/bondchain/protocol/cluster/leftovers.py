"""What work a leftover holds, as its name says, and how that compares with what its run has saved.

Two copies of a store compute the same bits for a run as long as it has the same *lineage* in both: the same
inputs, the same arithmetics from the same gates on, and the same shots set apart. The name of all saved
work has a digest of that. So a store can tell which leftovers its run may adopt (leader/adoption.py), and
which of them the other store could do without, by adopting what this one has saved.
"""

from collections.abc import Iterable, Iterator

from xxhash import xxh3_64_hexdigest

from bondchain.protocol.files import CheckpointName, Label, folder_of, run_of
from bondchain.protocol.ledger import Batch, BegunBatch, GivenUp, Ledger, Run, SavedBatch, SavedPoint
from bondchain.protocol.names import job_of, tag_of
from bondchain.results.arithmetic import within


def lineage_of(run: Run) -> str:
    """Names on the disks have it, so the way in which it is worked out must not change."""
    inputs, outline = run.spec.inputs, run.spec.outline
    facts = (
        within(run.policy.scope_of_work, run.arithmetic or ""),
        [(each.fingerprint, each.gate_index, list(map(tuple, each.batches))) for each in run.earlier],
        [(each.member, each.shot) for each in (outline.shots_apart if outline else ())],
        (inputs.member, inputs.shot),  # Each store numbers the runs of such shots in its own order.
        # A release before 0.2 may give one id to two jobs, if its store is put back.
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
    return xxh3_64_hexdigest(repr(facts + more).encode())[:12]


def has_lineage(file: str) -> bool:
    named = CheckpointName.parse(folder_of(file)) or Label.parse(file)
    return bool(named and named.lineage)


def work_in(files: Iterable[str], lineage: str) -> GivenUp:
    """The points, batches and checkpoints of batches among these files that have this lineage, in order."""
    labelled = sorted((label, name) for name in files if (label := Label.parse(name)))

    def of_kind(kind: str) -> Iterator[tuple[str, tuple[int, ...]]]:
        return (
            (name, each.numbers) for each, name in labelled if (each.kind, each.lineage) == (kind, lineage)
        )

    return GivenUp(
        points=tuple(SavedPoint(layer, name, bool(final)) for name, (layer, final) in of_kind("point")),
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


def overlap(one: Batch, other: Batch) -> int:
    """How many members they have in common."""
    return max(0, min(one.stop, other.stop) - max(one.first, other.first))
