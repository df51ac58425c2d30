"""Sorting the files that the ledger does not need, by whether another copy of the store could need them.

A leader cannot tell whether its store is a backup. To a backup, all that was saved after it looks like the
remains of attempts that died. So being unlisted is never enough for a file to go. There are three kinds:

    dead       the running term has named it, so no newer store can know it; or its owner has deleted the job;
               or it is a working copy of a job that is over. It goes at once, a deleted job to the trash
    leftover   any other checkpoint or point of a run that the ledger has
    stray      whatever belongs to a run that the ledger does not have

Leftovers and strays stay where they are, and are listed like any file. So a store that needs them simply
finds them. leader/adoption.py says which leftovers a run takes for its own, and leader/tidying.py when the
others go.

No name is given twice (names.py). So what a term has found dead stays so in every later state of its
store, and an order to erase it does no harm however late it is carried out.
"""

from collections import defaultdict
from collections.abc import Collection, Container, Iterator
from typing import NamedTuple

from bondchain.protocol.files import (
    DAMAGED,
    MARKS,
    UNREADABLE,
    CheckpointName,
    attempt_of,
    folder_of,
    is_sound,
    points_folder,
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


def find_unneeded(
    ledger: Ledger,
    own_tag: str,
    run_id: str,
    files: Collection[str],
    machine: str,
    spared: Container[str] = (),
) -> Unneeded:
    """`files` are all that the machine lists under that run's id. `spared` checkpoints become leftovers."""
    if run_id == MARKS:
        return Unneeded(tuple(sorted(name for name in files if _is_replaced_mark(name, files))))
    if not (files and job_number(run_id)):
        return Unneeded()
    if (saved := ledger.saved.get(run_id)) and not saved.manifests and saved.copies.keys() >= set(files):
        return Unneeded()  # As for most runs that have ended. A new leader asks of them all.
    by_folder, in_question = defaultdict(list), _without_saved_points(ledger, run_id, files)
    for name in in_question:
        by_folder[folder_of(name)].append(name)

    if (run := ledger.runs.get(run_id)) is None:
        job = job_of(run_id)
        is_own_abandoned_upload = job not in ledger.runs and tag_of(job) == own_tag
        is_own_abandoned_upload &= job_number(job) <= ledger.cluster.last_run
        if job in ledger.gone or is_own_abandoned_upload:
            return Unneeded((run_id,))
        # This store may yet begin a member with that id, whose points would go into the same folder.
        points = by_folder.pop(points_folder(run_id), [])
        return Unneeded(strays=tuple(sorted([*by_folder, *points])))

    saved = ledger.saved[run_id]
    given_up = saved.given_up.files  # They are still needed, as the verdict on them may be wrong.
    dead = {name for name in in_question if _is_replaced_copy(saved, given_up, name, files, machine)}
    if f"{run_id}/work" in by_folder and ledger.job(run_id).phase in OVER:
        dead.add(f"{run_id}/work")
    leftovers, has_lost_its_result = set[str](), _has_forgotten_its_result(ledger, run, saved)
    for path, tag, is_committed in _unneeded_paths(run, saved, given_up, by_folder):
        if tag != own_tag or path in spared or (has_lost_its_result and attempt_of(path)):
            leftovers.add(path)
        elif is_committed:  # If we are slow to hear of a commit, a successor may be making files for it.
            dead.add(path)
    return Unneeded(tuple(sorted(dead)), tuple(sorted(leftovers - dead)))


def is_of_dead_checkpoint(ledger: Ledger, own_tag: str, file: str, machine: str) -> bool:
    """Would this machine have to erase the file, if it had it?"""
    is_shard = CheckpointName.parse(folder_of(file)) is not None
    return is_shard and folder_of(file) in find_unneeded(ledger, own_tag, run_of(file), [file], machine).dead


def _has_forgotten_its_result(ledger: Ledger, run: Run, saved: Saved) -> bool:
    """A spare member's was given up, and is not made again. If it turns up, an older store may need it."""
    was_reopened = bool(saved.given_up.done_at) and run.phase != "done"
    return was_reopened and not saved.given_up.points and ledger.job(job_of(run.id)).phase == "done"


def _without_saved_points(ledger: Ledger, run_id: str, files: Collection[str]) -> set[str]:
    """Those are needed. A series has thousands, and its files are sorted again at each new one."""
    saved = ledger.saved.get(run_id)
    folder = f"{points_folder(run_id)}/"
    return set(files).difference(
        name for name in (saved.point_files if saved and saved.points else ()) if name.startswith(folder)
    )


def _unneeded_paths(
    run: Run, saved: Saved, given_up: set[str], by_folder: dict[str, list[str]]
) -> Iterator[tuple[str, str, bool]]:
    """Checkpoints and points, each with its tag, and whether the run's counters have got to its number."""
    for folder, names in by_folder.items():
        checkpoint = CheckpointName.parse(folder)
        if checkpoint and not (_is_pending(run, checkpoint) or _is_kept(saved, given_up, folder, names)):
            yield folder, checkpoint.tag, checkpoint.serial <= run.checkpoint_serial
    under_way = run.plan and (run.plan.attempt, run.plan.tag)  # Only the attempt that wrote a point saves it.
    for name in by_folder.get(points_folder(run.id), ()):
        if not _is_needed(saved, given_up, name):
            attempt = attempt_of(name.removesuffix(UNREADABLE))
            if attempt and attempt != under_way:
                yield name, attempt[1], attempt[0] <= run.attempt


def _is_pending(run: Run, folder: CheckpointName) -> bool:
    if run.plan is None:
        return False
    if folder.kind == "begun":
        named = ((each.checkpoint_serial, each.checkpoint_tag) for each in run.plan.participants.values())
        return (folder.serial, folder.tag) in named
    return run.plan.is_pending(folder.serial, folder.tag)


def _is_needed(saved: Saved, given_up: set[str], listed: str) -> bool:
    return _without_flaw(listed) in saved.copies or _without_flaw(listed) in given_up


def _is_kept(saved: Saved, given_up: set[str], folder: str, files_in_it: list[str]) -> bool:
    """Of a checkpoint. Every machine asks this, so it must not go through every shard."""
    if any(_is_needed(saved, given_up, name) for name in files_in_it):
        return True
    if any(folder in manifest.folders for manifest in saved.manifests):
        return True
    return folder in map(folder_of, [*(each.file for each in saved.begun), *given_up])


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
