"""What the store holds. Only the leader changes it, and nothing takes effect until it is committed.

    ledger/run/r7       a Run: what it computes, its phase, and its present attempt
    ledger/saved/r7     what that run has Saved: checkpoints, points or batches, and who holds them
    ledger/job/r7       a Job, but only if it may have several members. Their runs are r7, r7_64, ...
    ledger/cluster      the last id given out, and what the operator has declared about machines
    ledger/store        the store's random id, with which data folders are marked
    ledger/progress     how often what is saved has changed; with lineage and terms/N, see cluster/lineage.py
    ledger/deleted/N    a bit for each job that was deleted. Only this record lets its files go
    ledger/saved/version  the version of all these forms: see migration.py
    ledger/note/NAME    notes of the service, such as tokens
    history/r7/SERIAL   one event of a job's history
    timeline/r7/frames  a run's bonds and cuts over time

Every coordinator holds the keys under ledger/ in memory, as a `Ledger`. drafts.py makes changes to them.

    entries.py    the types of the values
    committed.py  the keys, and the `Ledger`
"""

from bondchain.protocol.ledger.committed import (
    Changes,
    Ledger,
    history_key,
    history_prefix,
    job_key,
    note_key,
    run_key,
    runs_changed_by,
    saved_key,
    timeline_key,
)
from bondchain.protocol.ledger.entries import (
    COMPILER_EDITION,
    UNFINISHED,
    AttemptPlan,
    Batch,
    BegunBatch,
    Cluster,
    Copies,
    EarlierArithmetic,
    FinishedForm,
    GivenUp,
    Inputs,
    Job,
    LedgerEntry,
    Manifest,
    Participant,
    PendingCheckpoint,
    Phase,
    Run,
    Saved,
    SavedBatch,
    SavedPoint,
    Spec,
    files_of,
)

__all__ = [
    "COMPILER_EDITION",
    "UNFINISHED",
    "AttemptPlan",
    "Batch",
    "BegunBatch",
    "Changes",
    "Cluster",
    "Copies",
    "EarlierArithmetic",
    "FinishedForm",
    "GivenUp",
    "Inputs",
    "Job",
    "Ledger",
    "LedgerEntry",
    "Manifest",
    "Participant",
    "PendingCheckpoint",
    "Phase",
    "Run",
    "Saved",
    "SavedBatch",
    "SavedPoint",
    "Spec",
    "files_of",
    "history_key",
    "history_prefix",
    "job_key",
    "note_key",
    "run_key",
    "runs_changed_by",
    "saved_key",
    "timeline_key",
]
