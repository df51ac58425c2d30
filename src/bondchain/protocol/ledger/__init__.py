"""What the store holds. Only the leader changes it, and nothing takes effect until it is committed.

    ledger/run/ID       a Run: what it computes, its phase, and its present attempt
    ledger/saved/ID     what that run has Saved: checkpoints, points or batches, and who holds them
    ledger/saved/ID/N   the Nth full block of its points, which the key above then leaves out
    ledger/job/ID       a Job, but only if it may have several members. Their runs are ID, ID_64, ...
    ledger/gone/ID      the *tombstone* of a job that its owner has deleted. It lets the job's files go
    ledger/cluster      the last number given to a job, and what the operator has declared about machines
    ledger/store        the store's random id, with which data folders are marked
    ledger/progress     the count of commits; with lineage and terms/N, see leader/commit_count.py
    ledger/pruned       when leftovers or strays were last let go: see leader/tidying.py
    ledger/pruners      the terms that have let them go to the trash
    ledger/saved/version  the version of all these forms: see migration.py
    ledger/note/NAME    notes of the service, such as tokens
    history/ID/SERIAL   one event of a job's history
    timeline/ID/frames  a run's bonds and cuts over time

ID is a full id, such as r7-kqxwbd (names.py).
Every coordinator holds the keys under ledger/ in memory, as a `Ledger`. drafts.py makes changes to them.

    entries.py    the types of the values
    blocks.py     how a long series is divided among keys
    packing.py    how the entries of runs that have ended are held in little memory
    committed.py  the keys, and the `Ledger`
"""

from bondchain.protocol.ledger.committed import (
    Changes,
    Ledger,
    gone_key,
    history_key,
    history_prefix,
    id_in,
    job_key,
    note_key,
    run_key,
    runs_changed_by,
    saved_key,
    timeline_key,
)
from bondchain.protocol.ledger.entries import (
    COMPILER_EDITION,
    KEPT_MANIFESTS,
    MOST_PENDING,
    UNFINISHED,
    AttemptPlan,
    Batch,
    BegunBatch,
    Cluster,
    Copies,
    EarlierArithmetic,
    FinishedForm,
    Fork,
    GivenUp,
    Inputs,
    Job,
    LedgerEntry,
    Manifest,
    Participant,
    PendingCheckpoint,
    Phase,
    RecentTerms,
    Run,
    Saved,
    SavedBatch,
    SavedPoint,
    Spec,
    StatePart,
    files_of,
    points_in,
)

__all__ = [
    "COMPILER_EDITION",
    "KEPT_MANIFESTS",
    "MOST_PENDING",
    "UNFINISHED",
    "AttemptPlan",
    "Batch",
    "BegunBatch",
    "Changes",
    "Cluster",
    "Copies",
    "EarlierArithmetic",
    "FinishedForm",
    "Fork",
    "GivenUp",
    "Inputs",
    "Job",
    "Ledger",
    "LedgerEntry",
    "Manifest",
    "Participant",
    "PendingCheckpoint",
    "Phase",
    "RecentTerms",
    "Run",
    "Saved",
    "SavedBatch",
    "SavedPoint",
    "Spec",
    "StatePart",
    "files_of",
    "gone_key",
    "history_key",
    "history_prefix",
    "id_in",
    "job_key",
    "note_key",
    "points_in",
    "run_key",
    "runs_changed_by",
    "saved_key",
    "timeline_key",
]
