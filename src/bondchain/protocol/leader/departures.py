"""Moving the files of machines that have been given notice, and saying when they may go.

Nobody knows whether such a machine reboots or vanishes with its disk, nor whether others will follow. So its
files are copied to machines that stay (cluster/evacuation.py), but its disk goes on counting, and nothing is
written there. How long it is kept waiting depends on what its loss would cost:

    a file that no staying machine has read     the whole notice, if need be
    a file that one staying machine has read    `SPARE_TIME_S`. If the machine stays away, a repair follows

Last copies get the links to themselves: while any is moving, no copy is ordered that could as well be made
later. One that is *rescued* onto machines which the ledger does not name for it is entered there (upkeep.py)
before its machine may go. Otherwise it would be judged lost once its old holders are said to be gone.

When all machines that compute are stopped, their files pile up on the coordinators' disks, and a full disk
stops the store. So a machine that computes nothing keeps a reserve (cluster/room.py). A file that finds no
room is waited for like any other, so its machine logs that the notice did not suffice.

The runs are then suspended, and their last checkpoints must cross the same links. A fetch cannot be called
off, so older states *give way* from the first moment: few move at once, and they come last in each order.
"""

import math

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.evacuation import Evacuation
from bondchain.protocol.cluster.receivers import Receivers
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.files import Transfer
from bondchain.protocol.ledger import Ledger

SPARE_TIME_S = 5.0  # From when the machine has handed over its work. It bounds what a reboot is slowed by.
GIVE_WAY_S = 30.0  # At most. States were confirmed as saved, so they get the rest of the notice.
GIVING_WAY_WINDOW_BYTES = 2**19  # Of each disk. A larger shard moves alone.


class Departure:
    def __init__(self, name: str, roster: Roster, ledger: Ledger, receivers: Receivers) -> None:
        self._name, self._roster = name, roster
        self.evacuation = Evacuation(name, roster, ledger, receivers)
        self._idle_since_s: float | None = None

    def tick(self, staying: list[str], is_idle: bool, is_any_unsafe: bool, leaver_count: int) -> bool:
        """Returns whether the machine may go. Of those that are `staying`, some may be silent just now."""
        roster, evacuation, machines = self._roster, self.evacuation, self._roster.machines
        if is_idle and self._idle_since_s is None:
            self._idle_since_s = roster.clock.now_s

        target_count = len(machines.apart(evacuation.find_targets()))
        copy_count = 2 if target_count >= 2 else 1
        are_second_copies_due = is_idle and not is_any_unsafe
        evacuation.tick(copy_count, lambda need: are_second_copies_due or not need.safe_count, leaver_count)

        if not machines.is_listed(self._name):  # A disk that cannot be read has nothing to hand over.
            return not machines.is_listing(self._name)
        if not roster.is_term_young and all(machines.share_a_disk(each, self._name) for each in staying):
            return True
        if self._idle_since_s is None or not evacuation.is_current or evacuation.unnamed:
            return False
        needs = (need for file, need in evacuation.needs.items() if file not in evacuation.unreadable)
        has_spare_time = roster.clock.now_s - self._idle_since_s < SPARE_TIME_S
        return not any(has_spare_time or not need.safe_count for need in needs)


class Departures:
    def __init__(self, roster: Roster, ledger: Ledger) -> None:
        self._roster, self._ledger = roster, ledger
        self.by_machine: dict[str, Departure] = {}
        self._receivers = Receivers(roster)  # For all that leave together.
        self._suspending_since_s: float | None = None
        self._do_states_give_way = False

    def tick(self) -> None:
        """Also notes, for each machine's orders, whether it may go."""
        roster, machines = self._roster, self._roster.machines
        leavers = [
            node for name, node in roster.nodes.items() if node.report.leaving and roster.responsive(name)
        ]
        leaving = dict.fromkeys(node.identity.machine for node in leavers)
        for name, machine in machines.items():
            machine.is_leaving = name in leaving
            machine.may_leave = machine.is_leaving and (machine.guest or roster.closing)
        if leaving and not self.by_machine:
            self._receivers, self._suspending_since_s = Receivers(roster), None
        machines.are_last_copies_moving = False
        self.by_machine = {
            name: self.by_machine.get(name) or Departure(name, roster, self._ledger, self._receivers)
            for name in leaving
            if not machines[name].may_leave
        }
        if not self.by_machine:
            return
        busy = {node.identity.machine for node in leavers if node.runs}
        staying, computing = self._staying_machines(), self._machines_that_go_on_computing()
        self._receivers.with_reserve = machines.keys() - computing
        count, is_any_unsafe = len(self.by_machine), bool(self._last_copies_under_way())
        self._note_suspension(is_under_way=bool(busy) and not computing)
        window_bytes = GIVING_WAY_WINDOW_BYTES if self._do_states_give_way else math.inf
        for name, departure in self.by_machine.items():
            departure.evacuation.state_window_bytes = window_bytes
            machines[name].may_leave = departure.tick(staying, name not in busy, is_any_unsafe, count)
            if computing:  # Otherwise the runs' last checkpoints are saved soonest by all disks.
                roster.backoff.add(name, Why.LEAVING, SILENT_AFTER_S)
        machines.are_last_copies_moving = any(each.address for each in self._last_copies_under_way())

    def transfers(self) -> tuple[list[tuple[str, Transfer]], list[tuple[str, Transfer]]]:
        """With receivers, most urgent first: those that come before what runs wait for, and the rest."""
        every = (each for departure in self.by_machine.values() for each in departure.evacuation.transfers)
        first: dict[tuple[str, str], Transfer] = {}
        further: dict[tuple[str, str], Transfer] = {}
        for need, target, transfer in sorted(every, key=lambda each: each[:2]):
            can_wait = need.safe_count or (need.is_checkpoint and self._do_states_give_way)
            (further if can_wait else first).setdefault((target, need.file), transfer)
        return (
            [(target, transfer) for (target, _), transfer in first.items()],
            [(target, transfer) for (target, _), transfer in further.items()],
        )

    def _note_suspension(self, is_under_way: bool) -> None:
        now_s = self._roster.clock.now_s
        since_s = now_s if self._suspending_since_s is None else self._suspending_since_s
        self._suspending_since_s = since_s if is_under_way else None
        self._do_states_give_way = is_under_way and now_s - since_s < GIVE_WAY_S

    def _last_copies_under_way(self) -> list[Transfer]:
        """But for those that are asked of a failing disk, which must not hold up all other copies."""
        every = (each for departure in self.by_machine.values() for each in departure.evacuation.transfers)
        return [
            transfer
            for need, target, transfer in every
            if not need.safe_count and self._roster.has_working_disk(target)
        ]

    def _staying_machines(self) -> list[str]:
        """Those on which a copy counts. One that has fallen silent without notice gets the grace period."""
        roster, machines = self._roster, self._roster.machines
        with_a_node_that_stays = {
            node.identity.machine for node in roster.nodes.values() if not node.report.leaving
        }
        return [
            name
            for name, machine in machines.items()
            if name in with_a_node_that_stays and machines.counts(name) and not machine.is_leaving
            if machines.is_listing(name) or machines.unlisted_s(name) < roster.grace_s
        ]

    def _machines_that_go_on_computing(self) -> set[str]:
        return {
            node.identity.machine
            for name, node in self._roster.nodes.items()
            if node.identity.threads and not (node.report.leaving or self._roster.is_lost(name))
        }
