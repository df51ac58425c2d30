"""A run *adopts* the leftovers that bring it further on: it saves them as if it had just computed them.

Under a backup, those are what the newer store went on to save. Once the restore is undone, they are what the
backup has saved meanwhile. Either store may have erased the checkpoints that the other names.

Names say which leftovers have the run's lineage, and what each holds (cluster/leftovers.py). Only two things
must be read: the sites in each shard, by a file keeper that has it, and the run's program, which says whether
a reading is missing. The rest goes as when files that were given up are taken back (cluster/giving_up.py).
A batch is read in that way only if it may leave out shots (adopted_shots.py).
"""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Sequence
from zlib import crc32

from msgspec.structs import replace

from bondchain.mps.program import Program
from bondchain.protocol.cluster.giving_up import give_up, take_back
from bondchain.protocol.cluster.leftovers import lineage_in, lineage_of, overlap, with_gaps, work_in
from bondchain.protocol.cluster.racks import Ring
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.review import REPAIRS_PER_RUN
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.effects import Emit
from bondchain.protocol.files import CheckpointName, Label, Transfer, folder_of
from bondchain.protocol.leader.adopted_shots import set_apart
from bondchain.protocol.leader.reads import BackgroundRead
from bondchain.protocol.leader.tidying import Tidier
from bondchain.protocol.ledger import (
    Batch,
    Copies,
    GivenUp,
    Manifest,
    Run,
    Saved,
    SavedPoint,
    files_of,
)
from bondchain.protocol.restoration import SignsOfNewerStore
from bondchain.protocol.run.checkpoints import restart_point
from bondchain.protocol.tasks import OpenProgram, Task
from bondchain.readout.request import Request, reading_layers
from bondchain.results.members import MOST_LARGE_MEMBERS, ListOutline, MemberList, ShotApart
from bondchain.schemas.shards import Shard

LOOK_EVERY_S, HURRY_EVERY_S = 0.5, 0.05  # The second while files are being read or copied.


class Adoptions:
    def __init__(self, roster: Roster, tidier: Tidier, emit: Emit) -> None:
        self._roster, self._tidier, self._emit = roster, tidier, emit
        self._by_run: dict[str, _Adoption] = {}  # Of the active runs that have leftovers.
        self.busy: dict[str, Replicator] = {}  # Of those of them that wait for a read or a copy.

    def note_change(self, name: str, run: Run | None) -> None:
        if run is None or run.phase != "active":
            self._forget(name)

    def look_at(self, draft: Draft) -> None:
        name, now_s = draft.run.id, self._roster.clock.now_s
        adoption = self._by_run.get(name)
        rest_s = HURRY_EVERY_S if name in self.busy else LOOK_EVERY_S
        if adoption and now_s - adoption.looked_s < rest_s and adoption.arithmetic == draft.run.arithmetic:
            return
        self._forget(name)
        if files := self._tidier.files_to_adopt(name):
            adoption = adoption or _Adoption(self._roster, self._emit, self._tidier.signs)
            self._by_run[name], adoption.looked_s = adoption, now_s
            if adoption.pursue(draft, files):
                self.busy[name] = adoption.replicator

    def finish_read(self, task: Task, result: tuple[Program, Request] | MemberList) -> None:
        if adoption := self._by_run.get(task.run):
            adoption.finish_read(task, result)

    def _forget(self, name: str) -> None:
        self._by_run.pop(name, None)
        self.busy.pop(name, None)


class _Adoption:
    def __init__(self, roster: Roster, emit: Emit, signs: SignsOfNewerStore) -> None:
        self._roster, self._signs = roster, signs
        self.replicator, self.looked_s = Replicator(roster), -math.inf
        self.arithmetic: str | None = None  # The run's, at the last look.
        self._reading = BackgroundRead(roster.clock, emit)
        self._readings: Sequence[int] = ()  # These two are empty until the program has been read.
        self._layer_starts: Sequence[int] = ()
        self._listed: MemberList | None = None  # A list has this in their place.

    def finish_read(self, task: Task, result: tuple[Program, Request] | MemberList) -> None:
        if not self._reading.finish(task, result):
            return
        if isinstance(result, MemberList):
            self._listed = result
        else:
            program, request = result
            self._readings = reading_layers(request, program.header)
            self._layer_starts = program.layer_starts.tolist()

    def pursue(self, draft: Draft, files: set[str]) -> bool:
        """Adopt the best of these files if it is safe. Say whether that waits for a read or a copy."""
        self.replicator.begin()
        run, lineage = draft.run, lineage_of(draft.run)
        self.arithmetic = run.arithmetic
        found: GivenUp | None
        if run.spec.outline:
            found = self._of_list(draft, run.spec.outline, files, lineage)
        else:
            found = self._of_chain(draft, work_in(files, lineage).points, files, lineage)
        if found is None:
            return True
        if found.has_work and self._is_wanted(run, found) and (copies := self._secure(found)):
            self._adopt(draft, found, copies)
        return bool(self.replicator.transfers)

    def _is_wanted(self, run: Run, found: GivenUp) -> bool:
        """Adopting ends the attempt. The little that any crash leaves unconfirmed is not worth that."""
        if not run.plan or any(point.final for point in found.points):
            return True
        return any(map(self._signs.point_to, replace(found, points=()).files))

    def _of_list(self, draft: Draft, outline: ListOutline, files: set[str], lineage: str) -> GivenUp | None:
        """The batches that fit. None until an earlier commit has set apart each shot that they leave out."""
        gapped, summaries = with_gaps(lineage), self._roster.machines.summaries
        legible = (name for name in files if summaries.get(name) != ())
        found = _fitting_batches(work_in(legible, lineage, gapped), draft.saved, outline.member_count)
        if not self._is_wanted(draft.run, found):
            return GivenUp()
        told = [self._summary_of(name) for name in sorted(found.files) if lineage_in(name) == gapped]
        if not all(told):
            return None
        left_out = {pair for each in told for pair in zip(each[1::2], each[2::2], strict=False)}
        if not (new := sorted(left_out - {(each.member, each.shot) for each in outline.shots_apart})):
            return found
        if len(outline.shots_apart) + len(new) > MOST_LARGE_MEMBERS:
            return _fitting_batches(work_in(files, lineage), draft.saved, outline.member_count)
        if listed := self._listed:
            set_apart(draft, (ShotApart.of(at, listed.members[at], shot) for at, shot in new), self._roster)
        else:
            self._read_program(draft.run)
        return None

    def _of_chain(
        self, draft: Draft, points: Sequence[SavedPoint], files: set[str], lineage: str
    ) -> GivenUp | None:
        """The points that follow the saved ones, and the furthest checkpoint that they lead up to.

        None until the program has been read.
        """
        run, saved = draft.run, draft.saved
        by_layer = {point.layer: point for point in points if point.layer > saved.read_through}
        if not self._is_wanted(run, GivenUp(points=tuple(by_layer.values()))):
            files = set(filter(self._signs.point_to, files))  # No other shards are worth reading.
        whole = tuple(self._whole_checkpoints(draft, files, lineage))
        if not self._layer_starts:
            at_most = GivenUp(whole[:1], tuple(by_layer.values()))
            if not (at_most.has_work and self._is_wanted(run, at_most)):
                return GivenUp()
            self._read_program(run)
            return None
        if self.replicator.transfers:
            return None  # Another checkpoint may turn out to be whole.

        by_layer = {each.layer: each for last in points for each in self._points_in_file_of(last)} | by_layer
        following, is_read, first_unread = list[SavedPoint](), saved.is_read, math.inf
        for layer in (layer for layer in self._readings if layer > saved.read_through):
            if is_read or layer not in by_layer:
                first_unread = layer
                break
            following.append(by_layer[layer])
            is_read = by_layer[layer].final
        usable = (
            replace(each, gate_index=self._layer_starts[each.layer])
            for each in whole
            if each.layer <= min(first_unread, len(self._layer_starts) - 1)
        )
        best = tuple(usable)[:1]
        return GivenUp(best, tuple(following))

    def _points_in_file_of(self, last: SavedPoint) -> Iterator[SavedPoint]:
        stop = bisect_right(self._readings, last.layer)
        count = label.point_count if (label := Label.parse(last.file)) else 1
        return (replace(last, layer=layer) for layer in self._readings[max(0, stop - count) : stop])

    def _whole_checkpoints(self, draft: Draft, files: set[str], lineage: str) -> list[Manifest]:
        """Those beyond the run's own, the furthest first. They have no gate index yet."""
        run, own, whole = draft.run, restart_point(draft.saved), []
        by_folder = defaultdict[tuple[int, str], list[str]](list)
        for name in sorted(files):
            folder = CheckpointName.parse(folder_of(name))
            if folder and folder.lineage == lineage and folder.layer and folder.layer > own.layer:
                by_folder[folder.layer, folder_of(name)].append(name)
        for (layer, _), names in sorted(by_folder.items(), reverse=True):
            summaries = {name: each for name in names if len(each := self._summary_of(name)) > 1}
            shards = sorted(
                (Shard(name, each[1:]) for name, each in summaries.items()), key=lambda each: each.sites
            )
            sites = sorted(site for shard in shards for site in shard.sites)
            if sites == list(range(run.spec.site_count)):
                # The serial in the folder's name is the other store's, and may be that of one of ours.
                whole.append(
                    replace(own, serial=run.checkpoint_serial + 1, layer=layer, shards=tuple(shards))
                )
        return sorted(whole, key=lambda each: -each.layer)

    def _summary_of(self, file: str) -> tuple[int, ...]:
        """As in `Inventory`. Empty until a file keeper has told."""
        machines = self._roster.machines
        if file not in machines.summaries and len(self.replicator.transfers) < REPAIRS_PER_RUN:
            for machine, name in machines.places(file):
                if name == file and not machines.is_guest(machine):
                    order = Transfer(file, file, None, must_read=True, must_summarise=True)
                    self.replicator.transfers[machine, file] = order
        return machines.summaries.get(file, ())

    def _read_program(self, run: Run) -> None:
        are_here = [self.replicator.bring(name, self._roster.own_machine) for name in run.program_and_request]
        if all(are_here) and self._reading.may_begin:
            self._reading.begin(OpenProgram(run.program_and_request, run.spec.inputs, run=run.id))

    def _secure(self, found: GivenUp) -> Copies | None:
        """None until each file is on enough machines, and has been read there."""
        replicator, ring, names, copies = self.replicator, Ring(self._roster), sorted(found.files), {}
        for name in names:
            if len(replicator.transfers) < REPAIRS_PER_RUN:
                holders = replicator.secure(name, crc32(folder_of(name).encode()), ring=ring)
                if holders and replicator.check({name: holders}):
                    copies[name] = holders
        return copies if len(copies) == len(names) else None

    def _adopt(self, draft: Draft, found: GivenUp, copies: Copies) -> None:
        if found.manifests:
            draft.update(checkpoint_serial=found.manifests[0].serial)
            saved = draft.saved
            if erased := {name for name in files_of(saved.manifests) if self._is_erased(saved, name)}:
                give_up(draft, erased)  # Or the run would keep one of those checkpoints to fall back on.
        if any(map(self._signs.point_to, found.files)):
            draft.update(adopted_after=draft.run.attempt)
        take_back(draft, found, copies, self._roster, event="adopted")

    def _is_erased(self, saved: Saved, name: str) -> bool:
        machines = self._roster.machines
        is_lacking = any(machines.has(holder, name) is False for holder in saved.copies[name])
        return is_lacking and not machines.places(name)


def _fitting_batches(labelled: GivenUp, saved: Saved, member_count: int) -> GivenUp:
    """Each store cuts its own batches. One fits if it is one of the run's, or has no member of any."""
    finished, given_up = {each.batch for each in saved.batches}, saved.given_up
    progress = {each.batch: each.progress for each in saved.begun}
    ranges = {*finished, *progress, *(each.batch for each in given_up.batches)}
    ranges |= {each.batch for each in given_up.begun}

    def claim(batch: Batch) -> bool:
        if batch in finished or not batch.first < batch.stop <= member_count:
            return False
        if batch not in ranges and any(overlap(batch, other) for other in ranges):
            return False
        ranges.add(batch)
        finished.add(batch)
        return True

    batches = tuple(each for each in labelled.batches if claim(each.batch))
    furthest_first = sorted(labelled.begun, key=lambda each: each.progress, reverse=True)
    further_on = (each for each in furthest_first if each.progress > progress.get(each.batch, (0, 0)))
    return GivenUp(batches=batches, begun=tuple(sorted(each for each in further_on if claim(each.batch))))
