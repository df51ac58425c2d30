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
from bondchain.protocol.ledger import Ledger, Run, Saved
from bondchain.protocol.names import job_number, job_of, tag_of

OVER = "done", "cancelled"  # The phases of a job that will not go on. A failed one may be submitted again.


class Unneeded(NamedTuple):
    """Of one run on one machine. Each is a *path*: a folder, or a single file."""

    dead: tuple[str, ...] = ()
    leftovers: tuple[str, ...] = ()
    strays: tuple[str, ...] = ()


def find_unneeded(ledger: Ledger, own_tag: str, run_id: str, files: Collection[str], machine: str) -> Unneeded:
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
        return Unneeded(strays=tuple(sorted(by_folder)))  # Not the run's whole folder: a member may yet begin.

    saved = ledger.saved[run_id]
    dead, leftovers = {name for name in files if _is_replaced_copy(saved, name, files, machine)}, set[str]()
    for folder, names in by_folder.items():
        if folder == f"{run_id}/work" and ledger.job(run_id).phase in OVER:
            dead.add(folder)
        elif parts := SavedFolder.parse(folder):
            if parts.kind == "points":
                paths = [name for name in names if _is_abandoned_point(run, saved, parts.tag, name)]
            else:
                paths = [] if _is_pending(run, parts) or saved.needs_folder(folder, names) else [folder]
            if parts.tag != own_tag:
                leftovers.update(paths)
            else:
                dead.update(path for path in paths if _is_name_committed(run, parts, path))
    return Unneeded(tuple(sorted(dead)), tuple(sorted(leftovers - dead)))


def may_be_further_on(ledger: Ledger, leftover: str) -> bool:
    """Might it hold work that its run has not saved itself? Only a checkpoint's name can show that it does not."""
    run_id = run_of(leftover)
    run, saved = ledger.runs[run_id], ledger.saved[run_id]
    if run.phase == "done":
        return False
    parts = SavedFolder.parse(leftover)
    own_layer = saved.furthest_layer if run.phase == "cancelled" else saved.newest_layer
    return parts is None or parts.layer is None or parts.layer > own_layer


def _is_name_committed(run: Run, folder: SavedFolder, path: str) -> bool:
    """A leader that is slow to hear of its own commit may see the files of the successor that has adopted it."""
    return folder.serial <= run.checkpoint_serial and (attempt_of(path.removesuffix(UNREADABLE)) or 0) <= run.attempt


def _is_pending(run: Run, folder: SavedFolder) -> bool:
    if run.plan is None:
        return False
    if folder.kind == "begun":
        named = ((each.checkpoint_serial, each.checkpoint_tag) for each in run.plan.participants.values())
        return (folder.serial, folder.tag) in named
    pending = run.plan.pending_checkpoint
    return pending is not None and (pending.serial, pending.tag) == (folder.serial, folder.tag)


def _is_abandoned_point(run: Run, saved: Saved, tag: str, listed: str) -> bool:
    """Only the attempt that wrote a point can save it. Has that attempt ended without doing so?"""
    name = listed.removesuffix(UNREADABLE)
    if saved.needs_file(name) or (attempt := attempt_of(name)) is None:
        return False
    return run.plan is None or (attempt, tag) != (run.plan.attempt, run.plan.tag)


def _is_replaced_copy(saved: Saved, listed: str, files: Collection[str], machine: str) -> bool:
    """A damaged file is evidence, and an unreadable one may recover. Each stays until it is replaced."""
    if listed.endswith(UNREADABLE):
        holders = saved.copies.get(listed.removesuffix(UNREADABLE))
        return holders is not None and machine not in holders
    name = listed.removesuffix(DAMAGED)
    return name != listed and (name in files or machine not in saved.copies.get(name, ()))


def _is_replaced_mark(listed: str, files: Collection[str]) -> bool:
    is_bad = listed.endswith((DAMAGED, UNREADABLE))
    return is_bad and any(is_sound(each) and folder_of(each) == folder_of(listed) for each in files)
