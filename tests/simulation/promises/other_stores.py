"""What must hold across all copies of the store: no id is given twice, and no confirmed file is erased.

A store *owes* the files that it has confirmed and not yet replaced, also while it lies on the shelf and
another copy serves. A backup begins to owe those of its files that are still there when it is put back.
The serving store may erase what another owes only for one of the reasons in `_why_it_may_go`. They are worked
out from the commits and the faults, and never from a file's name or from what the leader believes.
"""

from dataclasses import dataclass, field

from bondchain.protocol.files import folder_of, run_of
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.names import job_of
from tests.simulation.harness.world import require

PROMISE = "no store loses what it has confirmed"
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
        self.pruned = set()  # The folders and files that an operator has let go.
        self._submissions = {}  # By id, in any store.
        self._deleted = set()  # The jobs that an owner has asked to delete.
        self._furthest_layers = {}  # By run: of any checkpoint in the history of the serving store.
        self._over_since_s = {}  # By job: since when the serving store has had it done or cancelled.
        self._finished = set()  # The runs that it has had done.
        self._short_of_room_s = {}  # By machine: when it last was.
        self._ordered_s = {}  # By path: when a leader of the serving store last ordered it to be erased.
        self._earlier_orders = []  # The same for each store that has served, and the files that it needed.

    def see_delete(self, job):
        self._deleted.add(job)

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
        for name, run in ledger.runs.items():
            submission = run.spec.key, run.submitted_at
            require(self._submissions.setdefault(name, submission) == submission, "no id twice", name)
            saved = ledger.saved[name]
            layers = (each.layer for each in saved.manifests)
            self._furthest_layers[name] = max([self._furthest_layers.get(name, -1), *layers])
            if run.phase == "done":
                self._finished.add(name)
            if ledger.job(job_of(name)).phase in ("done", "cancelled"):
                self._over_since_s.setdefault(job_of(name), self._world.now_s)

    def back_up(self):
        self.shelf.append(Shelved(dict(self._cluster.store.keys)))

    def swap(self, chosen):
        """The serving store goes onto the shelf. Returns the ledger of the one that takes its place."""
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
        self._over_since_s, self._finished = {}, set()
        self._furthest_layers = {name: saved.furthest_layer for name, saved in ledger.saved.items()}
        self.see_ledger(ledger)
        return ledger

    def see_removal(self, machine, name):
        for store in self.shelf:
            if name in store.owed and machine.volume.holds(name):
                excuse = self._why_it_may_go(machine, name, store.owed[name])
                require(excuse, PROMISE, f"{machine.name} removes {name}")
                self._world.tally[f"files of a shelved store erased: {excuse}"] += 1
                machine.volume.excuse([name])

    def check_shelf(self):
        """Every file that is owed is on some disk, unless a fault has taken it or it was rightly erased."""
        volumes = [machine.volume for machine in self._cluster.machines.values()]
        for name in (name for store in self.shelf for name in store.owed):
            require(self._holders(name) or any(each.has_lost(name) for each in volumes), PROMISE, name)
            self._world.tally["files of a shelved store found in place"] += bool(self._holders(name))

    def _holders(self, name):
        return [machine for machine in self._cluster.machines.values() if machine.volume.holds(name)]

    def _why_it_may_go(self, machine, name, layer):
        """Empty if it may not."""
        run, now_s = run_of(name), self._world.now_s
        if self.is_deleted(name):
            return "its owner has deleted the job"
        if name in self.pruned or folder_of(name) in self.pruned:
            return "an operator has pruned it"
        is_overtaken = layer is not None and layer <= self._furthest_layers.get(run, -1)
        if "/input/" in name or not (run in self._finished or is_overtaken):
            return ""
        if now_s - self._over_since_s.get(job_of(run), now_s) >= self._day_s:
            return "the job has been over for a day"
        was_short = now_s - self._short_of_room_s.get(machine, -SHORT_OF_ROOM_LASTS_S) < SHORT_OF_ROOM_LASTS_S
        return "the disk is short of room" if was_short and "/points/" not in name else ""


def _files_of(ledger):
    for saved in ledger.saved.values():
        manifests = saved.manifests + saved.given_up.manifests
        layers = {shard.file: manifest.layer for manifest in manifests for shard in manifest.shards}
        yield from ((name, layers.get(name)) for name in [*saved.copies, *sorted(saved.given_up.files)])
