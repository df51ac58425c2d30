"""What must hold across all copies of the store: no id is given twice, and no confirmed file is erased.

A store *owes* the files that it has confirmed and not yet replaced, also while it lies on the shelf and
another copy serves. A backup begins to owe those of its files that are still there when it is put back.
The serving store may erase what another owes only for one of the reasons in `_why_it_may_go`. They are worked
out from the commits and the faults, and never from a file's name or from what the leader believes.
"""

import math
from dataclasses import dataclass, field

import msgspec

from bondchain.protocol.files import folder_of, run_of
from bondchain.protocol.ledger import Ledger, files_of, note_key
from bondchain.protocol.names import job_of
from bondchain.schemas.status import Restoration
from tests.simulation.harness.world import require

PROMISE = "no store loses what it has confirmed"
ADOPTION = "a run that waits takes up what another store has confirmed"
ADOPT_WITHIN_S = 20.0
SHORT_OF_ROOM_LASTS_S = 60.0  # A node says so for 30 s after a failed write, and its report may be late.
ORDERS_LAST_S = 20.0  # The network holds a message for up to 12 s, and repeats it up to 5 s later.


@dataclass(eq=False)
class Shelved:
    keys: dict
    owed: dict = field(default_factory=dict)  # For each file, the layer of its checkpoint, or None.


class OtherStores:
    def __init__(self, cluster, day_s):
        self._cluster, self._world, self._day_s = cluster, cluster.world, day_s
        self.shelf = []
        self.pruned = {}  # The folders and files that an operator has let go, each with the last term's tag.
        self._submissions = {}  # By id, in any store.
        self._deleted = {}  # The jobs that an owner has asked to delete, and the store's work at that time.
        self._furthest_layers = {}  # By run: of any checkpoint that the serving store has had since the swap.
        self._over_since_s = {}  # By job: since when the serving store has had it done or cancelled.
        self._finished = set()  # The runs that it has had done, of jobs that keep no state.
        self._term, self._newest = "", {}  # As of the last commit. The second is by run, like the next.
        self._inherited = {}  # Its entry and its saved work, as of the start of the last term.
        self.stand_ins = {}  # The same as of a later moment, which a scripted story may name in its place.
        self._short_of_room_s = {}  # By machine: when it last was.
        self._ordered_s = {}  # By path: when a leader of the serving store last ordered it to be erased.
        self._earlier_orders = []  # The same for each store that has served, and the files that it needed.

    def see_delete(self, job):
        self._deleted[job] = work_of(self._cluster.observer.ledger)

    def has_got_further_elsewhere(self, job):
        """Has a shelved store confirmed work of this deleted job that its owner had not seen?"""
        for store in self.shelf if job in self._deleted else ():
            (other := Ledger()).apply(store.keys)
            work = ((what, amount) for what, amount in work_of(other).items() if job_of(what[0]) == job)
            if any(amount > self._deleted[job].get(what, 0) for what, amount in work):
                return True
        return False

    def is_deleted(self, name):
        """Has an owner asked any store to delete this file's job?"""
        return job_of(run_of(name)) in self._deleted

    def see_erasures(self, paths):
        self._ordered_s |= dict.fromkeys(paths, self._world.now_s)

    def is_late_erasure(self, name):
        """Has a store that did not need this file ordered it to go, just before it was swapped?

        That order may arrive after the swap. A backup then lacks the file, as if it had arrived in time.
        """
        since_s = self._world.now_s - ORDERS_LAST_S
        return any(
            name not in needed and ordered_s.get(path, since_s) > since_s
            for ordered_s, needed in self._earlier_orders
            for path in (name, folder_of(name), run_of(name))
        )

    def see_short_of_room(self, machine):
        self._short_of_room_s[machine] = self._world.now_s

    def see_checkpoint(self, run, layer):
        """The commit that ends a rung can confirm a checkpoint and drop it, so no ledger ever shows it."""
        self._furthest_layers[run] = max(self._furthest_layers.get(run, -1), layer)

    def see_ledger(self, ledger):
        """After each commit of the serving store."""
        if ledger.progress[0] != self._term:
            self._term, self._inherited = ledger.progress[0], self._inherited | self._newest
        self._newest = {name: (ledger.runs[name], own) for name, own in ledger.saved.items() if own.manifests}
        for name, run in ledger.runs.items():
            submission = run.spec.key, run.submitted_at
            require(self._submissions.setdefault(name, submission) == submission, "no id twice", name)
            saved = ledger.saved[name]
            layers = (each.layer for each in saved.manifests)
            self._furthest_layers[name] = max([self._furthest_layers.get(name, -1), *layers])
            if run.phase == "done" and not ledger.job(job_of(name)).spec.keep_state:
                self._finished.add(name)
            if ledger.job(job_of(name)).phase in ("done", "cancelled"):
                self._over_since_s.setdefault(job_of(name), self._world.now_s)

    def back_up(self):
        self.shelf.append(Shelved(dict(self._cluster.store.keys)))

    def swap(self, chosen, is_restored=False):
        """The serving store goes onto the shelf. Returns the ledger of the one that takes its place.

        If that one `is_restored`, it gets the note that `store restore` leaves. Otherwise it is a plain copy.
        """
        self.check_shelf()
        self.shelf.remove(chosen)
        self._earlier_orders.append((self._ordered_s, dict(_files_of(self._cluster.observer.ledger))))
        self._ordered_s = {}
        owed = {
            name: layer for name, layer in _files_of(self._cluster.observer.ledger) if self._holders(name)
        }
        self.shelf.append(Shelved(dict(self._cluster.store.keys), owed))
        self._cluster.store.keys, ledger = dict(chosen.keys), Ledger()
        ledger.apply(chosen.keys)
        if is_restored:
            record = Restoration(0.0, 0.0, first_job=ledger.cluster.last_run + 1)
            ledger.apply(note := {note_key("restored"): msgspec.json.encode(record)})
            self._cluster.store.keys |= note
        self._over_since_s, self._finished = {}, set()
        self._furthest_layers = {}
        self.see_ledger(ledger)
        return ledger

    def see_removal(self, machine, name):
        for store in self.shelf:
            if name in store.owed and machine.volume.holds(name):
                excuse = self._why_it_may_go(machine, name, store.owed[name])
                excuse = excuse or self._owe_a_later_one(store, name)
                require(excuse, PROMISE, f"{machine.name} removes {name}")
                self._world.tally[f"files of a shelved store erased: {excuse}"] += 1
                machine.volume.excuse([name])

    def check_shelf(self):
        """Each file that is owed is on a disk or in a trash, unless a fault took it or it rightly went."""
        volumes = [machine.volume for machine in self._cluster.machines.values()]
        for name in (name for store in self.shelf for name in store.owed):
            require(self._holders(name) or any(_accounts_for(each, name) for each in volumes), PROMISE, name)
            self._world.tally["files of a shelved store found in place"] += bool(self._holders(name))

    def check_adoptions(self):
        """Call it once all machines have been well for `ADOPT_WITHIN_S`."""
        ledger = self._cluster.observer.ledger
        for store in self.shelf:
            (other := Ledger()).apply(store.keys)
            for name, run in ledger.runs.items():
                if (
                    run.phase == "active"
                    and run.arithmetic
                    and run.held
                    and not run.plan
                    and name in other.runs
                ):
                    theirs, ours = other.saved[name], ledger.saved[name]
                    files = [*files_of(theirs.manifests[:1]), *theirs.point_files]
                    if other.runs[name].arithmetic == run.arithmetic and all(map(self._can_be_had, files)):
                        is_as_far = ours.newest_layer >= theirs.newest_layer or not theirs.newest_layer
                        require(is_as_far and ours.read_through >= theirs.read_through, ADOPTION, name)
                        self._world.tally["suspended runs that were as far as in a shelved store"] += 1

    def _can_be_had(self, name):
        """A leader adopts nothing that it was told to prune, as its order to erase that may yet arrive."""
        tags = {self.pruned[path] for path in (name, folder_of(name)) if path in self.pruned}
        leader = self._cluster.leader()
        return self._holders(name) and not (leader and leader.core.roster.tag in tags)

    def _holders(self, name):
        return [machine for machine in self._cluster.machines.values() if machine.volume.holds(name)]

    def _owe_a_later_one(self, store, name):
        """A checkpoint may go for a later one that the store can adopt. It is then owed that one.

        That must be of its own arithmetic, and whole on the disks, with the readings before it.
        """
        candidates = self._inherited | self.stand_ins
        if (layer := store.owed[name]) is None or run_of(name) not in candidates:
            return ""
        run, saved = candidates[run_of(name)]
        (other := Ledger()).apply(store.keys)
        if (later := saved.manifests[0]).layer <= layer or other.runs[run.id].arithmetic != run.arithmetic:
            return ""
        owed = dict.fromkeys(files_of([later]), later.layer) | dict.fromkeys(saved.point_files)
        volumes = [machine.volume for machine in self._cluster.machines.values()]
        if not all(self._holders(each) or any(volume.has_lost(each) for volume in volumes) for each in owed):
            return ""
        store.owed |= owed
        return "a later checkpoint stays in its place"

    def _why_it_may_go(self, machine, name, layer):
        """Empty if it may not."""
        run, now_s = run_of(name), self._world.now_s
        if self.is_deleted(name):
            return "its owner has deleted the job"
        if name in self.pruned or folder_of(name) in self.pruned:
            return "an operator has pruned it"
        if layer is None or not (run in self._finished or layer < self._furthest_layers.get(run, -1)):
            return ""
        if now_s - self._over_since_s.get(job_of(run), now_s) >= self._day_s:
            return "the job has been over for a day"
        was_short = now_s - self._short_of_room_s.get(machine, -SHORT_OF_ROOM_LASTS_S) < SHORT_OF_ROOM_LASTS_S
        return "the disk is short of room" if was_short else ""


def _accounts_for(volume, name):
    return volume.has_in_trash(name) or volume.has_lost(name)


def work_of(ledger):
    """How far each run has got, by each of its measures."""
    work = {}
    for name, saved in ledger.saved.items():
        work |= {(name, "checkpoint"): saved.newest_layer, (name, "readings"): saved.read_through}
        work |= {(name, each.batch): each.gates_done for each in saved.begun}
        work |= {(name, each.batch): math.inf for each in saved.batches}
    return work


def _files_of(ledger):
    for saved in ledger.saved.values():
        manifests = saved.manifests + saved.given_up.manifests
        layers = {shard.file: manifest.layer for manifest in manifests for shard in manifest.shards}
        yield from ((name, layers.get(name)) for name in [*saved.copies, *sorted(saved.given_up.files)])
