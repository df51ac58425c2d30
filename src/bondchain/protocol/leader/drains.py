"""Draining a machine at the operator's word. Only the disk itself says that it may be wiped.

A store may be an old copy, and a machine's folder may be a bare mount point, so nothing that the ledger says
of a machine proves anything of its disk. A drain therefore ends in these steps:

    1. the machine has no work, and the ledger names no copy there, but for those erased since a backup;
    2. each file that the disk lists has been read on two other disks that count, of which the operator has
       formatted at least one (cluster/evacuation.py);
    3. the leader commits an id for the drain, and the file keeper writes it to the file `DRAINED`.

A folder that is not formatted never gets to the third step (cluster/disks.py). The disk that belongs there
may hold what only a newer store knows.

No copy counts on a disk with that file. If the ledger does not know its id, the store is older than the file
or the disk has moved, and the leader declares the machine `draining`. If the ledger knows the id and the
machine is not declared, the operator has said `machine serve` since, and only then is the file removed.
That word is spent once the machine lists a disk without the file: the ledger forgets the id, so a drained
disk that is put back later is still drained. The file also goes before the disk takes anything back from its
trash, and the drain then begins anew.

A drain does not move the store. So a disk whose loss would be the store's stops short of the third step, and
loses the file if it has one from before it got the store. All disks with the file may be wiped together, so
that goes for any of etcd's disks that would make a majority with those. The ledger's ids tell which they are,
also to a new leader, and also while they are off. A member that is written off counts as wiped already. One
that only does not serve may be so too: it holds up the writing of the file, but has none removed.
"""

import math
from collections.abc import Callable, Collection

from msgspec.structs import replace

from bondchain.protocol.cluster.disks import why_unformatted
from bondchain.protocol.cluster.evacuation import Evacuation, Need
from bondchain.protocol.cluster.losses import count_erased_since_backup, lacks_a_missing_file, search_rest_s
from bondchain.protocol.cluster.receivers import Receivers
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import DRAINED, Transfer, run_of
from bondchain.protocol.ledger import Changes, Ledger
from bondchain.protocol.messages import Identity
from bondchain.schemas.status import HOLDS_THE_STORE, MachineState, MachineStatus

PATIENCE_GRACE_PERIODS = 2  # An obstacle is told of after so long. Repairs begin only after the first.

IS_FOREIGN = "its data folder belongs to another store"
IS_OUT_OF_SIGHT = "its disk is out of sight"
HAS_TOO_FEW_OTHERS = (
    "too few other machines keep files, so nothing new is saved either. Add a machine, or end a drain with "
    "`bondchain machine serve`"
)
HAS_NO_FORMATTED_TARGET = "no formatted disk in reach can take its files"
LACKS_A_FILE = (
    "a file that was saved on it is missing, and no machine in reach has a copy. The status of the file's "
    "run says what to do"
)


class Drain:
    """That of one machine, as far as this term has got with it."""

    def __init__(
        self,
        name: str,
        drain_id: str,
        roster: Roster,
        ledger: Ledger,
        may_be_wiped: Callable[[], set[str]],
    ) -> None:
        self._name, self.id, self._roster, self._ledger = name, drain_id, roster, ledger
        self._may_be_wiped = may_be_wiped
        self.evacuation: Evacuation | None = None  # While the disk is in sight, and does not say DRAINED.
        self.is_ready = False  # Nothing but the writing of that file is left.
        self._obstacle, self._obstacle_since_s = "", 0.0
        self._searched_s, self._does_a_file_lack_a_copy = -math.inf, False
        self._counted_s, self._erased_count = -math.inf, 0

    @property
    def files_left(self) -> int:
        """Beside those that the ledger credits to the machine."""
        return sum(map(self._is_ours_to_move, self.evacuation.needs.values())) if self.evacuation else 0

    @property
    def credited_count(self) -> int:
        """The copies that the ledger names here. None count if no repair could ever move any of them."""
        count, now_s = self._ledger.copy_counts[self._name], self._roster.clock.now_s
        if count and now_s - self._counted_s >= search_rest_s(self._ledger):
            self._erased_count = count_erased_since_backup(self._roster, self._ledger, self._name)
            self._counted_s = now_s
        return 0 if count == self._erased_count else count

    @property
    def obstacle(self) -> str:
        """Why waiting may not end the drain. It is empty until that has lasted."""
        lasted_s = self._roster.clock.waited_s(self._obstacle_since_s)
        has_lasted = lasted_s >= PATIENCE_GRACE_PERIODS * self._roster.grace_s
        return self._obstacle if has_lasted or self._obstacle in (IS_FOREIGN, HOLDS_THE_STORE) else ""

    @property
    def holds_the_store(self) -> bool:
        """The SQLite file, or a member of etcd that would make a majority with those that may be wiped."""
        return self._would_lose_the_store_with(())

    def _would_lose_the_store_with(self, absent: Collection[str]) -> bool:
        """If these members had lost their disks too. A guest's disk is never said to be free for wiping."""
        machines, holders = self._roster.machines, self._roster.store_machines

        def is_with(name: str, holder: str) -> bool:
            host = self._roster.store_hosts.get(holder, "")
            return machines.share_a_disk(name, holder) or machines.is_on_host(name, host)

        def count_on(names: set[str]) -> int:
            return sum(any(is_with(name, each) for name in names) for each in holders)

        if machines.is_guest(self._name) or not count_on({self._name}):
            return False
        if self._name not in holders:
            return True  # Once it is off, a new leader could not tell that its file frees a member's disk.
        gone = set(holders).intersection(self._ledger.cluster.written_off)
        return 2 * count_on({self._name, *absent, *gone, *self._may_be_wiped()}) > len(holders)

    @property
    def why_it_may_hide_files(self) -> str:
        """Empty unless its folder may be a bare mount point, whose disk may have a copy that is needed."""
        machine = self._roster.machines[self._name]
        return "" if machine.guest or machine.is_formatted else why_unformatted(machine)

    def tick(self, evacuation_count: int) -> None:
        self.is_ready = False
        if (obstacle := self._advance(evacuation_count)) != self._obstacle:
            self._obstacle, self._obstacle_since_s = obstacle, self._roster.clock.now_s

    def _advance(self, evacuation_count: int) -> str:
        """Returns what stands in the way, or nothing if all that is needed is time or a machine's return."""
        roster, name = self._roster, self._name
        machine = roster.machines.get(name)
        if machine is None or not machine.is_listed:
            self.evacuation = None
            if roster.machines.is_listing(name):
                return ""
            return IS_FOREIGN if machine and machine.is_foreign else IS_OUT_OF_SIGHT
        if machine.guest or machine.drain_id:
            self.evacuation = None
            return self.why_it_may_hide_files or (HOLDS_THE_STORE if self.holds_the_store else "")
        evacuation = self.evacuation or Evacuation(name, roster, self._ledger, Receivers(roster))
        self.evacuation = evacuation
        targets = evacuation.find_targets()
        evacuation.tick(roster.machines.copy_count, self._is_ours_to_move, evacuation_count)
        if evacuation.unreadable:
            return f"it cannot read {min(evacuation.unreadable)}, and no machine in reach has a copy"
        if evacuation.needs and self._has_too_few_others():
            return HAS_TOO_FEW_OTHERS
        if evacuation.needs and targets and not any(roster.machines[each].is_vouched_for for each in targets):
            return (
                f"{HAS_NO_FORMATTED_TARGET}. On {targets[0]}, {why_unformatted(roster.machines[targets[0]])}"
            )
        if evacuation.needs or not evacuation.is_current:
            return ""
        if why := self.why_it_may_hide_files:
            return why
        own_nodes = (node for node in roster.nodes.values() if node.identity.machine == name)
        has_work = any(node.runs and roster.responsive(node.identity.name) for node in own_nodes)
        if has_work:
            return ""
        if self.credited_count:
            is_lacking = self._a_saved_file_lacks_a_copy() and lacks_a_missing_file(
                roster, self._ledger, name
            )
            return LACKS_A_FILE if is_lacking else ""
        if self.holds_the_store:
            return HOLDS_THE_STORE
        if self._would_lose_the_store_with(absent := roster.absent_members()):
            down = [each for each, absent_s in absent.items() if absent_s >= roster.grace_s]
            return HOLDS_THE_STORE if self._would_lose_the_store_with(down) else ""
        self.is_ready = True
        return f"all its files have been read on two other disks, but it fails to write {DRAINED}"

    def _has_too_few_others(self) -> bool:
        """Even if all that are off came back."""
        cluster, machines = self._ledger.cluster, self._roster.machines
        known = {*cluster.workers, *cluster.marks, *machines}
        return sum(map(machines.counts, known - {self._name})) < machines.copy_count

    def _is_ours_to_move(self, need: Need) -> bool:
        """A copy that the ledger credits to this machine is made again by a repair. We read it afterwards."""
        saved = self._ledger.saved.get(run_of(need.file))
        return saved is None or self._name not in saved.copies.get(need.file, ())

    def _a_saved_file_lacks_a_copy(self) -> bool:
        """As it was a moment ago."""
        machines, now_s = self._roster.machines, self._roster.clock.now_s
        if now_s - self._searched_s >= search_rest_s(self._ledger):
            listings = {name: machines[name].files for name in machines.storage_machines()}

            def copies_of(file: str, holders: tuple[str, ...]) -> int:
                return len(machines.apart(each for each in holders if file in listings.get(each, ())))

            copies = (item for saved in self._ledger.saved.values() for item in saved.copies.items())
            self._does_a_file_lack_a_copy = any(copies_of(*item) < machines.copy_count for item in copies)
            self._searched_s = now_s
        return self._does_a_file_lack_a_copy


class Drains:
    def __init__(self, roster: Roster, ledger: Ledger, term_name: str) -> None:
        """No other term of any store has the same `term_name`, so no two drains get the same id."""
        self._roster, self._ledger, self._term_name = roster, ledger, term_name
        self.by_machine: dict[str, Drain] = {}
        self._count = 0
        # By machine, the file keeper that was told to write DRAINED, until that is listed or it has ended.
        self._may_be_writing: dict[str, Identity | None] = {}

    def tick(self) -> None:
        """Also notes, for each machine's orders, what its file keeper is to do about the file DRAINED."""
        machines, cluster = self._roster.machines, self._ledger.cluster
        draining = [name for name, state in cluster.machines.items() if state == "draining"]
        self.by_machine = {name: self.by_machine.get(name) or self._begin(name) for name in draining}
        count = max(1, sum(drain.evacuation is not None for drain in self.by_machine.values()))
        for name, machine in machines.items():
            machine.drain_to_record = machine.drain_to_end = ""
            told = self._may_be_writing.get(name)
            if machine.drain_id or (told and told != machine.keeper and self._has_ended(told)):
                self._may_be_writing.pop(name, None)
        for name, drain in self.by_machine.items():
            drain.tick(count)
            if drain.is_ready and cluster.drain_ids.get(name) == drain.id:
                machines[name].drain_to_record = drain.id
                self._may_be_writing[name] = machines[name].keeper
        for name, drain_id in cluster.drain_ids.items():
            holds_the_store = name in self.by_machine and self.by_machine[name].holds_the_store
            is_void = holds_the_store or name not in cluster.machines
            if is_void and name in machines and machines[name].drain_id == drain_id:
                machines[name].drain_to_end = drain_id

    def changes(self) -> Changes:
        """The ids of the drains that are ready to end, and of those that only a disk knows of.

        An id that `machine serve` has spent is dropped.
        """
        cluster = self._ledger.cluster
        ids = {name: drain.id for name, drain in self.by_machine.items() if drain.is_ready}
        for name, machine in self._roster.machines.items():
            if machine.is_listed and (machine.is_complete or machine.to_take_back) and machine.drain_id:
                ids[name] = machine.drain_id
        new = {
            name: drain_id
            for name, drain_id in ids.items()
            if drain_id != cluster.drain_ids.get(name) and cluster.machines.get(name) in (None, "draining")
        }
        kept = {name: drain_id for name, drain_id in cluster.drain_ids.items() if not self._is_spent(name)}
        if not new and kept == cluster.drain_ids:
            return {}
        states = cluster.machines | dict[str, MachineState].fromkeys(new, "draining")
        return self._ledger.cluster_with(machines=states, drain_ids=kept | new)

    def transfers(self) -> list[tuple[str, Transfer]]:
        """With their receivers. A drain has time, so it gives way to machines under notice."""
        if self._roster.machines.are_last_copies_moving:
            return []
        evacuations = filter(None, (drain.evacuation for drain in self.by_machine.values()))
        return [(target, transfer) for each in evacuations for _, target, transfer in each.transfers]

    def describe(self, status: MachineStatus, is_idle: bool) -> MachineStatus:
        """Complete a machine's status."""
        if (drain := self.by_machine.get(status.name)) is None or status.state != "draining":
            return status
        left, says_drained = drain.credited_count + drain.files_left, self._says_drained(status.name)
        if says_drained and not (left or status.guest):
            left = self._count_last_copies(status.name)
        is_done = says_drained and is_idle and not left
        is_drained = is_done and not (drain.why_it_may_hide_files or drain.holds_the_store)
        return replace(status, copy_count=left, drained=is_drained, why_not_drained=drain.obstacle)

    def _has_ended(self, process: Identity) -> bool:
        """One that is only silent may wake up, and carry out its last orders."""
        node = self._roster.nodes.get(process.name)
        return node is None or node.is_dead or node.identity != process

    def _is_spent(self, name: str) -> bool:
        machine = self._roster.machines.get(name)
        if machine is None or name in self._ledger.cluster.machines or name in self._may_be_writing:
            return False
        return machine.is_listed and machine.is_complete and not machine.drain_id

    def _count_last_copies(self, name: str) -> int:
        """The old copies on a drained disk are needed again while all their holders are out of reach."""
        machines, saved = self._roster.machines, self._ledger.saved
        own, listings = machines[name].files, {each: known.files for each, known in machines.items()}
        return sum(
            file in own and not any(file in listings.get(each, ()) for each in holders)
            for run in own.runs()
            if run in saved
            for file, holders in saved[run].copies.items()
        )

    def _says_drained(self, name: str) -> bool:
        """Is the disk in sight, with the file DRAINED? A guest needs none, as no copy there counts."""
        machine = self._roster.machines.get(name)
        if machine is None or not (machine.is_listed and machine.is_complete):
            return False
        return machine.guest or bool(machine.drain_id)

    def _may_be_wiped(self) -> set[str]:
        """The machines whose disks say DRAINED, or are about to."""
        ready = (name for name, drain in self.by_machine.items() if drain.is_ready)
        seen = (name for name, machine in self._roster.machines.items() if machine.drain_id)
        return {*self._ledger.cluster.drain_ids, *ready, *seen}

    def _begin(self, name: str) -> Drain:
        self._count += 1
        drain_id = f"{self._term_name}_{self._count}"
        return Drain(name, drain_id, self._roster, self._ledger, self._may_be_wiped)
