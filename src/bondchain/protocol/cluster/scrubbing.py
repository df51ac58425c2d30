"""Tidying up: which runs get their files looked at next, and which folders may be deleted.

The leader may keep tens of thousands of runs that wait or have ended, and a tick must cost the same however
many there are. So it goes round them a few at a time, and looks at once only at those that a machine has just
lost a file of. When a whole machine is lost, most runs need a repair. The round then moves only as fast as
repairs finish, which leaves the disks free for submissions and checkpoints.
"""

from collections import deque
from collections.abc import Collection

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import (
    DAMAGED,
    MARKS,
    UNREADABLE,
    attempt_of,
    begun_folder,
    checkpoint_folder,
    folder_of,
    is_sound,
    job_number,
    run_of,
)
from bondchain.protocol.ledger import Ledger, Manifest, Run, Saved, files_of

ROUND_EVERY_S = 1.0  # If there are so few runs that a round takes less.
FILES_PER_TICK = 200  # About a millisecond's work.
REPAIRS_AT_ONCE = 32  # Runs.
REPAIR_TURN_S = 60.0  # After this, a repair that is stuck makes room for others until the next round.


class Scrubber:
    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self._round: deque[str] = deque()
        self._round_began_s = -ROUND_EVERY_S
        self._repairing_since_s: dict[str, float] = {}

    def next_runs(self, ledger: Ledger, repairing: Collection[str]) -> list[str]:
        """The runs to look at now. Those in `repairing` that are left out have had their turn."""
        now_s = self._roster.clock.now_s
        self._repairing_since_s = {run: self._repairing_since_s.get(run, now_s) for run in repairing}
        if len(repairing) >= REPAIRS_AT_ONCE:
            return [run for run, at_s in self._repairing_since_s.items() if now_s - at_s < REPAIR_TURN_S]
        if not self._round and now_s - self._round_began_s >= ROUND_EVERY_S:
            self._round, self._round_began_s = deque(ledger.runs), now_s

        runs, urgent, file_count = list(repairing), self._roster.machines.runs_that_lost_files, 0
        while (urgent or self._round) and file_count < FILES_PER_TICK:
            run = urgent.popitem()[0] if urgent else self._round.popleft()
            file_count += 1  # A run with no files is not free either.
            if run in ledger.runs:
                runs.append(run)
                file_count += len(ledger.saved[run].copies)
        return runs


def dead_folders(ledger: Ledger, files: Collection[str], machine: str = "") -> tuple[str, ...]:
    """Folders and files that no later state of the store can need, as no serial is given out twice.

    It takes a record to say so. The files of a run that the store merely does not know are left alone.
    """
    given_up = {
        name
        for run in set(map(run_of, files)) & ledger.saved.keys()
        for name in ledger.saved[run].given_up.files
    }
    dead = {name for name in files if _is_abandoned_point(ledger, name)}
    for folder in {folder_of(name) for name in files}:
        run_id, _, kind = folder.partition("/")
        run = ledger.runs.get(run_id)
        if run is None:
            if ledger.was_deleted(job_number(run_id)):
                dead.add(run_id)
        elif kind == "work" and ledger.job(run_id).phase in ("done", "cancelled"):
            dead.add(folder)
        elif (serial := kind.removeprefix("checkpoint-")).isdecimal():
            manifests = ledger.saved[run_id].manifests
            if _is_dead_checkpoint(run, manifests, int(serial)):
                dead.add(folder)
        elif _is_dead_checkpoint_of_batches(run, ledger.saved[run_id], kind.removeprefix("begun-")):
            dead.add(folder)
    dead = {each for each in dead if not (ledger.lineage.spares(each) or ledger.lineage.spares_file(each))}
    bad = (name for name in files if name.endswith((DAMAGED, UNREADABLE)))
    dead.update(name for name in bad if _has_served(ledger, name, files, machine))
    needed = (
        each for name in given_up for each in (folder_of(name), name, name + DAMAGED, name + UNREADABLE)
    )
    return tuple(sorted(dead.difference(needed)))


def _has_served(ledger: Ledger, bad: str, files: Collection[str], machine: str) -> bool:
    """A damaged file is evidence, and an unreadable one may recover. Each stays until it is replaced."""
    name, run = bad.removesuffix(DAMAGED).removesuffix(UNREADABLE), run_of(bad)
    if run == MARKS:
        return any(is_sound(each) and folder_of(each) == folder_of(bad) for each in files)
    if (saved := ledger.saved.get(run)) is None:
        return False
    if bad.endswith(UNREADABLE):
        holders = saved.copies.get(name)
        if holders:
            return machine not in holders
        return ledger.runs[run].phase == "done" and not ledger.lineage.spares_file(name)
    return name in files or machine not in saved.copies.get(name, ())


def _is_abandoned_point(ledger: Ledger, name: str) -> bool:
    """Only the attempt that wrote a point can save it. Has that attempt ended without doing so?"""
    run = ledger.runs.get(run_of(name))
    if run is None or name in ledger.saved[run.id].copies or not name.startswith(f"{run.id}/points/"):
        return False
    attempt, last_ended = attempt_of(name), run.attempt - 1 if run.plan else run.attempt
    return attempt is not None and attempt <= last_ended


def _is_dead_checkpoint(run: Run, manifests: tuple[Manifest, ...], serial: int) -> bool:
    """Was this serial given out, and is its checkpoint now neither pending nor kept?"""
    pending = run.plan and run.plan.pending_checkpoint
    is_live = (pending and pending.serial == serial) or any(each.serial == serial for each in manifests)
    if is_live or serial > run.checkpoint_serial:
        return False  # Every machine asks this, so the usual case must not go through every shard.
    return checkpoint_folder(run.id, serial) not in map(folder_of, files_of(manifests))


def _is_dead_checkpoint_of_batches(run: Run, saved: Saved, number: str) -> bool:
    if not number.isdecimal() or (serial := int(number)) > run.checkpoint_serial:
        return False
    participants = run.plan.participants.values() if run.plan else ()
    is_pending = any(each.checkpoint_serial == serial for each in participants)
    is_kept = any(folder_of(each.file) == begun_folder(run.id, serial) for each in saved.begun)
    return not is_pending and not is_kept
