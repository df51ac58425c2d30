"""What each machine is told to erase, and when. cluster/unneeded.py says what is dead, leftover or stray.

What is dead goes at once. But the runs of a deleted job go only to each disk's trash (runtime/trash.py), and
come back from there under any store that has the job (cluster/machines.py).

A leftover may be what another store has confirmed. So unless an operator prunes,
it goes only if it is a checkpoint that this store has made up for, with work that is on the disks and that
the other store could adopt (cluster/leftovers.py). Even then it stays until

    - this leader has seen its job done or cancelled for a day;
    - or its disk is short of room, or would soon have to erase from its trash (cluster/thinning.py);
    - or a later one stays in its place, as a leftover. That *stand-in* is the checkpoint which this term has
      inherited as the run's newest, or one of its own if too many lie beyond that. See
      journal/saving/few-leftovers.md.

If there is a sign of a newer store, what has made up for it is *spared*: that too can go only as a leftover.

Strays go only at `store prune --strays`. A deleted job's files become strays if a disk shows, then or later
(cluster/tombstones.py), that another store has got further with it: its owner has not seen that work, and a
full disk keeps no trash.

What an operator prunes goes to the trash too. It comes back under any store that has the job, and does not
remember the term that pruned it. This one still needs what its jobs may adopt.

A leader that has been deposed without knowing it would take its successor's files for leftovers. So those
that are to go are *chosen* first, and *condemned* only once a later commit has shown that we still lead.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from functools import cache

from msgspec import Struct

from bondchain.protocol.cluster.leftovers import (
    is_made_up_for,
    is_of_other_lineage,
    lineage_in,
    may_be_further_on,
)
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.cluster.strays import Strays
from bondchain.protocol.cluster.thinning import Thinning
from bondchain.protocol.cluster.tombstones import PLAIN, shows_another_store, tombstone_of
from bondchain.protocol.cluster.unneeded import OVER, find_unneeded
from bondchain.protocol.drafts import Draft
from bondchain.protocol.files import DAMAGED, UNREADABLE, CheckpointName, folder_of, is_sound, run_of
from bondchain.protocol.leader.commands import Ask, Paths, Prune, Spare
from bondchain.protocol.ledger import Ledger, Run, Saved, files_of
from bondchain.protocol.names import job_of, tag_of
from bondchain.protocol.restoration import SignsOfNewerStore

LEFTOVERS_STAY_S = 24 * 3600.0
SWEEP_EVERY_S = 2.0
LATEST_LEFTOVERS = 3  # So many checkpoints of a run stay, even if a later one could stand for them.
MOST_LEFTOVERS = 6  # Checkpoints of a run that gets on.


class _Kept(Struct):
    """What stays on one machine although the ledger does not need it. Each has paths, by run."""

    leftovers: dict[str, tuple[str, ...]] = {}
    strays: dict[str, tuple[str, ...]] = {}
    condemned: dict[str, set[str]] = {}  # Those of them that are being erased.


class Tidier:
    def __init__(self, roster: Roster, ledger: Ledger) -> None:
        self._roster, self._ledger, self._clock = roster, ledger, roster.clock
        self._kept = defaultdict[str, _Kept](_Kept)  # By machine.
        # By machine: the keeper's epoch when its list was last whole.
        self._checked_epochs: dict[str, object] = {}
        self._ever_condemned: set[str] = set()  # An order to erase one of these may still be on its way.
        self._over_since_s: dict[str, float] = {}  # Of the jobs that have leftovers.
        self._swept_s, self._is_sweeping = self._clock.now_s, False
        self._stand_ins = {
            name: ledger.saved[name].manifests[0]
            for name, run in ledger.runs.unpacked.items()
            if run.phase == "active" and ledger.saved[name].manifests
        }
        self._seen_whole: set[str] = set()  # The runs whose stand-in has been on the disks.
        self._spared: set[str] = set()  # The folders of the stand-ins that this term has chosen.
        self._spared_for_another: set[str] = set()  # Those of them that stand for a newer store's work.
        self._to_spare: set[str] = set()  # Deleted jobs. None of their files goes meanwhile.
        self._is_sparing = False
        self._unnoted: dict[str, set[str]] = {}  # By run: leftovers that may be signs of another store.
        self.signs = SignsOfNewerStore(ledger)
        roster.strays, roster.machines.pruned = Strays(), set()
        roster.machines.wants_from_trash = ledger.wants_from_trash
        self.thinning = Thinning(roster, ledger)

    def note_changes(self, runs: Collection[str]) -> None:
        """These runs have changed in the ledger. A deleted job takes along its members that are strays."""
        for run in runs:
            if run not in self._ledger.runs.unpacked:
                self._unnoted.pop(run, None)
        gone = {run for run in runs if run in self._ledger.gone}
        strays = [run for run in self._roster.strays.holders if job_of(run) in gone] if gone else []
        for machine in self._roster.machines.values():
            machine.runs_to_tidy |= {run: None for run in (*runs, *strays) if machine.files.of_run(run)}
        for run in (*runs, *strays):  # Also on machines that are silent, and so have no list.
            if run in self._ledger.runs or job_of(run) in gone:
                for name in list(self._roster.strays.holders.get(run, ())):
                    self._roster.strays.discard(run, name)

    def look_at(self, name: str) -> None:
        """Bring the machine's `dead_folders` up to date.

        That takes work only for a run that has changed in the ledger, or whose files on the machine have.
        """
        machine, kept = self._roster.machines[name], self._kept[name]
        if not machine.is_listed:
            return
        if machine.is_complete and self._checked_epochs.get(name) != machine.keeper_epoch:
            self._checked_epochs[name] = machine.keeper_epoch  # A new list does not tell of what is gone.
            machine.runs_to_tidy |= dict.fromkeys([*kept.leftovers, *kept.strays])
        for run in () if machine.guest else machine.runs_to_tidy:
            tombstone = self._ledger.gone.get(job_of(run))
            if tombstone and shows_another_store(tombstone, machine.files.of_run(run)):
                self._to_spare.add(job_of(run))
        for run in reversed([*machine.runs_to_tidy]):
            del machine.runs_to_tidy[run]
            files = () if job_of(run) in self._to_spare else machine.files.of_run(run)
            found = find_unneeded(self._ledger, self._roster.tag, run, files, name, self._spared)
            _put(kept.leftovers, run, found.leftovers)
            _put(kept.strays, run, found.strays)
            if found.leftovers and not machine.guest and run in self._ledger.runs.unpacked:
                self._unnoted.setdefault(run, set()).update(found.leftovers)
            if found.strays and not machine.guest:
                self._roster.strays.add(run, name)
            else:
                self._roster.strays.discard(run, name)
            condemned = kept.condemned.pop(run, set()).intersection(found.leftovers + found.strays)
            if condemned:
                kept.condemned[run] = condemned
            if last_hopes := set(filter(self._is_last_hope, found.dead)):
                machine.runs_to_tidy[run] = None  # Until another copy shows up.
            _put(machine.dead_folders, run, tuple(sorted(condemned.union(found.dead) - last_hopes)))

    def note_signs(self, draft: Draft) -> None:
        """Call it when the run gives a serial, which may be that of another store's leftover."""
        if leftovers := self._unnoted.pop(draft.run.id, None):
            noted = self.signs.named_elsewhere(draft.run, sorted(leftovers), self._roster.tag)
            if noted != (draft.run.named_elsewhere or {}):
                draft.update(named_elsewhere=noted)

    @property
    def has_seen_all(self) -> bool:
        """Every machine that answers, or soon may, has listed all its files, and they have been sorted."""
        roster, machines = self._roster, self._roster.machines
        expected = {*self._ledger.cluster.workers, *self._ledger.cluster.marks, *machines}
        if roster.is_term_young and not all(map(machines.is_listed, expected)):
            return False
        return not any(
            machines.is_listing(name) or (each.is_listed and not self._has_seen(name))
            for name, each in machines.items()
        )

    def leftovers(self, job: str | None = None) -> Paths:
        """For each machine that is listed. With a job, only that one's."""
        return {name: _paths_of(job, kept.leftovers) for name, kept in self._listed()}

    def made_up_for(self, job: str | None = None) -> Paths:
        """Those of the `leftovers` that would go after a day.

        Unless the job is from a backup, so too any checkpoint on the way to a run's finished result.
        """

        def may_go(path: str) -> bool:
            run, folder = self._ledger.runs.get(run_of(path)), CheckpointName.parse(path)
            if run is None or folder is None or not self._is_on_the_disks(run.id):
                return False
            is_passed = folder.layer is not None and folder.layer < self._ledger.saved[run.id].read_through
            is_on_the_way = run.phase == "done" and (is_passed or folder.kind == "begun")
            return is_made_up_for(self._ledger, path) or (
                is_on_the_way and not self.signs.is_from_a_backup(run.id)
            )

        return {name: tuple(filter(may_go, paths)) for name, paths in self.leftovers(job).items()}

    def strays(self, job: str | None = None) -> Paths:
        """Likewise."""
        return {name: _paths_of(job, kept.strays) for name, kept in self._listed()}

    def prunable(self, found: Paths) -> Paths:
        """Those of these leftovers or strays that no job may yet adopt.

        Names alone decide, since the rest of a checkpoint may be on a machine that is off.
        """
        ledger, is_on_the_disks = self._ledger, cache(self._is_on_the_disks)

        @cache
        def may_go(path: str) -> bool:
            run = run_of(path)
            if job_of(run) not in ledger.runs or (phase := ledger.job(job_of(run)).phase) == "cancelled":
                return True
            if run not in ledger.runs:
                return phase == "done"
            return is_on_the_disks(run) and (
                phase == "done"
                or is_made_up_for(ledger, path)
                or not may_be_further_on(ledger.saved[run], path)
            )

        return {name: tuple(filter(may_go, paths)) for name, paths in found.items()}

    def files_to_adopt(self, run: str) -> set[str]:
        """The sound files of its leftovers. A guest's word does not count."""
        files = set[str]()
        for name, kept in self._kept.items():
            if run in kept.leftovers and self._is_trusted(name):
                paths = set(kept.leftovers[run]) - self._ever_condemned
                listed = filter(is_sound, self._roster.machines[name].files.of_run(run))
                files.update(each for each in listed if each in paths or folder_of(each) in paths)
        return files

    def tombstone_of(self, job: str) -> bytes | None:
        """None if the files of this job, which is being deleted, are to stay."""
        ledger, tag = self._ledger, self._roster.tag
        if job not in ledger.runs or tag_of(job) == tag:
            return PLAIN
        return None if self._is_further_elsewhere(job) else tombstone_of(ledger, job, tag, self.signs)

    def spare(self) -> Ask | None:
        """The command for the deleted jobs with which a disk has since shown another store to be further."""
        if self._is_sparing or not (jobs := tuple(sorted(self._to_spare))):
            return None

        def hear_answer(answer: str | Exception) -> None:
            self._is_sparing = False
            if not isinstance(answer, Exception):
                self._to_spare.difference_update(jobs)
                for machine in self._roster.machines.values():  # Only a new list tells what a trash has.
                    self._roster.machines.dismiss_keeper(machine)

        self._is_sparing = True
        return Ask(Spare(jobs), hear_answer)

    def _is_further_elsewhere(self, job: str) -> bool:
        """Is it plain that another store has got further with this job? In doubt, the trash suffices."""
        ledger = self._ledger
        if any(map(_rests_on_another_store, ledger.runs_in(job))):
            return True

        def is_further(path: str) -> bool:
            if (saved := ledger.saved.get(run_of(path))) is None:
                return True
            folder = CheckpointName.parse(path)
            is_reached = folder and folder.layer is not None and folder.layer <= saved.furthest_layer
            is_new = is_of_other_lineage(ledger.runs[run_of(path)], path) or (
                not is_reached and may_be_further_on(saved, path)
            )
            return is_new and path not in self._spared and self.signs.point_to(path)

        found = [*self.leftovers(job).items(), *self.strays(job).items()]
        return any(is_further(path) for name, paths in found if self._is_trusted(name) for path in paths)

    def is_erasing(self, job: str | None = None) -> bool:
        """Has a listed machine yet to erase something that is condemned, or a dead file of this job?"""
        return any(
            job in (None, job_of(run))
            for name, kept in self._listed()
            for run in (*kept.condemned, *(self._roster.machines[name].dead_folders if job else ()))
        )

    def condemn(self, chosen: Paths, to_trash: bool = False) -> None:
        """Call it once a commit has gone through that began after these were chosen."""
        for name in filter(self._roster.machines.__contains__, chosen):
            self._ever_condemned.update(chosen[name])
            self._roster.machines.pruned.update(chosen[name] if to_trash else ())
            for path in chosen[name]:
                self._kept[name].condemned.setdefault(run_of(path), set()).add(path)
                self._roster.machines[name].runs_to_tidy[run_of(path)] = None

    def sweep(self, under_way: Collection[str] = ()) -> Ask | None:
        """The command that prunes the leftovers whose time has come, if there are any."""
        if self._is_sweeping or self._clock.now_s - self._swept_s < SWEEP_EVERY_S:
            return None
        self._swept_s, expired = self._clock.now_s, self._expired_jobs()
        nodes = self._roster.nodes.values()
        short_of_room = {node.identity.machine for node in nodes if node.report.is_short_of_room}
        short_of_room |= self.thinning.find_tight_disks(under_way)
        surplus = {path for run in {*self._stand_ins, *under_way} for path in self._surplus(run)}
        chosen = {
            name: paths
            for name, kept in self._listed()
            if (paths := tuple(self._due(kept, expired, surplus, name in short_of_room)))
        }
        self._is_sweeping = bool(chosen)
        self._spare_stand_ins_for({path for paths in chosen.values() for path in paths} - surplus)
        return Ask(Prune(chosen), self._end_sweep) if chosen else None

    def _spare_stand_ins_for(self, leftovers: Collection[str]) -> None:
        """What makes up for them must outlast a `cancel` or a new arithmetic, as a leftover."""
        own = self._spared - self._spared_for_another
        for run in {run_of(path) for path in leftovers if path not in own and self.signs.point_to(path)}:
            for newest in self._ledger.saved[run].manifests[:1]:
                self._spared |= newest.folders
                self._spared_for_another |= newest.folders

    def _end_sweep(self, _: str | Exception) -> None:
        self._is_sweeping = False

    def _expired_jobs(self) -> set[str]:
        """Those with leftovers that have been over for long enough."""
        ledger, now_s = self._ledger, self._clock.now_s
        jobs = {job_of(run) for kept in self._kept.values() for run in kept.leftovers}
        over = (job for job in jobs if job in ledger.runs and ledger.job(job).phase in OVER)
        self._over_since_s = {job: self._over_since_s.get(job, now_s) for job in over}
        return {job for job, since_s in self._over_since_s.items() if now_s - since_s >= LEFTOVERS_STAY_S}

    def _surplus(self, run: str) -> list[str]:
        """The run's older leftovers, for which its stand-in stays. None under a known backup.

        Once that has been whole, they were all due. So those on a disk that turns up later go too, even if it
        has lost a shard since.
        """
        stand_in, places = self._stand_ins.get(run), self._roster.machines.places
        if stand_in and run not in self._seen_whole and all(map(places, files_of([stand_in]))):
            self._seen_whole.add(run)
        paths = {path for _, kept in self._listed() for path in kept.leftovers.get(run, ())}
        folders = ((CheckpointName.parse(path), path) for path in paths)
        ranked = sorted((each.layer, path, each.lineage) for each, path in folders if each and each.layer)
        others = {path for _, path, _ in ranked} - self._spared
        if len(ranked) <= LATEST_LEFTOVERS or any(map(self.signs.point_to, others)):
            return []
        self._renew_stand_in(run, [layer for layer, _, _ in ranked])
        if run not in self._seen_whole:
            return []
        stand_in = self._stand_ins[run]
        return [
            path
            for layer, path, lineage in ranked[:-LATEST_LEFTOVERS]
            if layer < stand_in.layer and lineage == lineage_in(stand_in.shards[0].file)
        ]

    def _renew_stand_in(self, run: str, leftover_layers: list[int]) -> None:
        """Each leader that saves nothing leaves torn checkpoints beyond the one that the next inherits."""
        covered_layer = self._stand_ins[run].layer if run in self._seen_whole else 0
        staying = [layer for layer in leftover_layers if layer >= covered_layer]
        saved = self._ledger.saved.get(run, Saved())
        if len(staying) > MOST_LEFTOVERS and saved.newest_layer > max(staying) and self._is_on_the_disks(run):
            self._stand_ins[run] = saved.manifests[0]
            self._seen_whole.add(run)
            self._spared |= saved.manifests[0].folders

    def _due(
        self, kept: _Kept, expired: Collection[str], surplus: set[str], is_short_of_room: bool
    ) -> Iterator[str]:
        for run, paths in kept.leftovers.items():
            may_all_go = is_short_of_room or job_of(run) in expired
            in_question = set(paths) if may_all_go else surplus.intersection(paths)
            if run in self._ledger.runs and in_question:
                standing = sorted(in_question.difference(kept.condemned.get(run, ())))
                due = [path for path in standing if is_made_up_for(self._ledger, path)]
                if due and self._is_on_the_disks(run):
                    yield from due

    def _is_on_the_disks(self, run: str) -> bool:
        """Of the work that it has saved. A backup names files that were erased long ago."""
        saved, machines = self._ledger.saved[run], self._roster.machines
        names = [*files_of(saved.manifests[:1]), *saved.point_files]
        return all(any(machines.has(holder, name) for holder in saved.copies[name]) for name in names)

    def _is_trusted(self, name: str) -> bool:
        return self._roster.machines.is_listed(name) and not self._roster.machines.is_guest(name)

    def _has_seen(self, name: str) -> bool:
        """Has the machine listed all its files, and have they been sorted?"""
        machines = self._roster.machines
        return machines.is_listed(name) and self._checked_epochs.get(name) == machines[name].keeper_epoch

    def _listed(self) -> Iterator[tuple[str, _Kept]]:
        return ((name, kept) for name, kept in self._kept.items() if self._roster.machines.is_listed(name))

    def _is_last_hope(self, listed: str) -> bool:
        """Is it a bad copy, while no holder lists it? It may be on its way from a dead one's disk."""
        name = listed.removesuffix(DAMAGED).removesuffix(UNREADABLE)
        saved = self._ledger.saved.get(run_of(listed))
        holders = saved.copies.get(name, ()) if saved and name != listed else ()
        return bool(holders) and not any(self._roster.machines.has(each, name) for each in holders)


def _rests_on_another_store(run: Run) -> bool:
    """It has adopted that store's work, and has not gone on to compute its own result."""
    return run.adopted_after is not None and not (run.phase == "done" and run.attempt > run.adopted_after)


def _paths_of(job: str | None, by_run: dict[str, tuple[str, ...]]) -> tuple[str, ...]:
    return tuple(path for run, paths in by_run.items() if job in (None, job_of(run)) for path in paths)


def _put(by_run: dict[str, tuple[str, ...]], run: str, paths: tuple[str, ...]) -> None:
    if paths:
        by_run[run] = paths
    else:
        by_run.pop(run, None)
