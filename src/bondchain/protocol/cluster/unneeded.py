"""Sorting the files that the ledger does not need, by whether another copy of the store could need them.

A leader cannot tell whether its store is a backup. To a backup, all that was saved after it looks like the
remains of attempts that died. So being unlisted is never enough for a file to go. There are three kinds:

    dead       the running term has named it, so no newer store can know it; or its owner has deleted the job;
               or it is a working copy of a job that is over. It is erased at once
    leftover   any other checkpoint or point of a run that the ledger has
    stray      whatever belongs to a run that the ledger does not have

Leftovers and strays stay where they are, and are listed like any file. So a store that needs them simply
finds them. leader/tidying.py says when they go.

No name is given twice (names.py). So what a term has found unneeded stays so in every later state of its
store, and an order to erase it does no harm however late it is carried out.
"""

from collections import defaultdict
from collections.abc import Collection
from typing import NamedTuple

from bondchain.protocol.files import (
    DAMAGED,
    MARKS,
    UNREADABLE,
    SavedFolder,
    attempt_of,
    folder_of,
    is_sound,
    run_of,
)
from bondchain.protocol.ledger import Ledger, Run, Saved, files_of
from bondchain.protocol.names import job_number, job_of, tag_of

OVER = "done", "cancelled"  # The phases of a job that will not go on. A failed one may be submitted again.


class Unneeded(NamedTuple):
    """Of one run on one machine. Each is a *path*: a folder, or a single file."""

    dead: tuple[str, ...] = ()
    leftovers: tuple[str, ...] = ()
    strays: tuple[str, ...] = ()


def find_unneeded(
    ledger: Ledger, own_tag: str, run_id: str, files: Collection[str], machine: str
) -> Unneeded:
    """`files` are all that the machine lists under that run's id."""
    if run_id == MARKS:
        return Unneeded(tuple(sorted(name for name in files if _is_replaced_mark(name, files))))
    if not (files and job_number(run_id)):
        return Unneeded()
    by_folder = defaultdict(list)
    for name in files:
        by_folder[folder_of(name)].append(name)

    if (run := ledger.runs.get(run_id)) is None:
        job = job_of(run_id)
        is_own_abandoned_upload = job not in ledger.runs and tag_of(job) == own_tag
        is_own_abandoned_upload &= job_number(job) <= ledger.cluster.last_run
        if job in ledger.gone or is_own_abandoned_upload:
            return Unneeded((run_id,))
        # These are not the run's whole folder, as this store may yet begin a member with that id.
        return Unneeded(strays=tuple(sorted(by_folder)))

    saved = ledger.saved[run_id]
    given_up = saved.given_up.files  # They are still needed, as the verdict on them may be wrong.
    dead = {name for name in files if _is_replaced_copy(saved, given_up, name, files, machine)}
    leftovers = set[str]()
    for folder, names in by_folder.items():
        if folder == f"{run_id}/work" and ledger.job(run_id).phase in OVER:
            dead.add(folder)
        elif parts := SavedFolder.parse(folder):
            if parts.kind == "points":
                unsaved = (name for name in names if not _is_needed(saved, given_up, name))
                paths = [name for name in unsaved if _has_its_attempt_ended(run, parts.tag, name)]
            else:
                is_needed = _is_pending(run, parts) or _is_kept(saved, given_up, folder, names)
                paths = [] if is_needed else [folder]
            if parts.tag != own_tag:
                leftovers.update(paths)
            else:
                dead.update(path for path in paths if _is_name_committed(run, parts, path))
    return Unneeded(tuple(sorted(dead)), tuple(sorted(leftovers - dead)))


def may_be_further_on(ledger: Ledger, leftover: str) -> bool:
    """Might it hold work that its run has not saved itself? Only a checkpoint's name has a layer to go by."""
    run_id = run_of(leftover)
    run, saved = ledger.runs[run_id], ledger.saved[run_id]
    if run.phase == "done":
        return False
    parts = SavedFolder.parse(leftover)
    own_layer = saved.furthest_layer if run.phase == "cancelled" else saved.newest_layer
    return parts is None or parts.layer is None or parts.layer > own_layer


def _is_name_committed(run: Run, folder: SavedFolder, path: str) -> bool:
    """A leader that is slow to hear of its own commit may see files that its successor has made for it."""
    attempt = attempt_of(path.removesuffix(UNREADABLE)) or 0
    return folder.serial <= run.checkpoint_serial and attempt <= run.attempt


def _is_pending(run: Run, folder: SavedFolder) -> bool:
    if run.plan is None:
        return False
    if folder.kind == "begun":
        named = ((each.checkpoint_serial, each.checkpoint_tag) for each in run.plan.participants.values())
        return (folder.serial, folder.tag) in named
    pending = run.plan.pending_checkpoint
    return pending is not None and (pending.serial, pending.tag) == (folder.serial, folder.tag)


def _is_needed(saved: Saved, given_up: set[str], listed: str) -> bool:
    return _without_flaw(listed) in saved.copies or _without_flaw(listed) in given_up


def _is_kept(saved: Saved, given_up: set[str], folder: str, files_in_it: list[str]) -> bool:
    """Of a checkpoint. Every machine asks this, so the usual case must not go through every shard."""
    if any(_is_needed(saved, given_up, name) for name in files_in_it):
        return True
    kept = [*files_of(saved.manifests), *(each.file for each in saved.begun), *given_up]
    return folder in map(folder_of, kept)


def _has_its_attempt_ended(run: Run, tag: str, point: str) -> bool:
    """Only the attempt that wrote a point can save it."""
    if (attempt := attempt_of(point.removesuffix(UNREADABLE))) is None:
        return False
    return run.plan is None or (attempt, tag) != (run.plan.attempt, run.plan.tag)


def _is_replaced_copy(
    saved: Saved, given_up: set[str], listed: str, files: Collection[str], machine: str
) -> bool:
    """A damaged file is evidence, and an unreadable one may recover. Each stays until it is replaced."""
    if (name := _without_flaw(listed)) == listed:
        return False
    holders = saved.copies.get(name, ())
    if listed.endswith(UNREADABLE):
        return bool(holders) and machine not in holders
    return name in files or not (machine in holders or name in given_up)


def _without_flaw(listed: str) -> str:
    return listed.removesuffix(DAMAGED).removesuffix(UNREADABLE)


def _is_replaced_mark(listed: str, files: Collection[str]) -> bool:
    is_bad = listed.endswith((DAMAGED, UNREADABLE))
    return is_bad and any(is_sound(each) and folder_of(each) == folder_of(listed) for each in files)
