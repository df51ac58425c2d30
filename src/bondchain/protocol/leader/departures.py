"""Moving the files of machines that have been given notice, and saying when they may go.

Nobody knows whether such a machine reboots or vanishes with its disk, nor whether others will follow. So its
files are copied to machines that stay (cluster/evacuation.py), but its disk goes on counting, and nothing is
written there. How long it is kept waiting depends on what its loss would cost:

    a file that no staying machine has     the whole notice, if need be
    a file that one staying machine has    `SPARE_TIME_S`. If the machine stays away, a repair does the rest

If no node that computes stays, the whole cluster is being stopped. All its checkpoints would then pile up on
the coordinators' disks, so those too get only the spare time, and circuits and results alone are waited for.
"""

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.evacuation import Evacuation, Need
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.files import Transfer
from bondchain.protocol.ledger import Ledger

SPARE_TIME_S = 5.0  # From when the machine has handed over its work. It bounds what a reboot is slowed by.


class Departure:
    def __init__(self, name: str, roster: Roster, ledger: Ledger) -> None:
        self._name, self._roster = name, roster
        self.evacuation = Evacuation(name, roster, ledger, must_read=False)
        self._idle_since_s: float | None = None

    def tick(self, staying: list[str], is_idle: bool, does_work_go_on: bool, leaver_count: int) -> bool:
        """Returns whether the machine may go. Of those that are `staying`, some may be silent just now."""
        roster, evacuation, machines = self._roster, self.evacuation, self._roster.machines
        if is_idle and self._idle_since_s is None:
            self._idle_since_s = roster.clock.now_s

        def is_vital(need: Need) -> bool:
            return need.safe_count == 0 and (does_work_go_on or not need.is_checkpoint)

        target_count = len(machines.apart(evacuation.find_targets()))
        copy_count = 2 if target_count >= 2 else 1
        evacuation.tick(copy_count, lambda need: is_idle or is_vital(need), leaver_count)

        if not machines.is_listed(self._name):  # A disk that cannot be read has nothing to hand over.
            return not machines.is_listing(self._name)
        if not roster.is_term_young and all(machines.share_a_disk(each, self._name) for each in staying):
            return True
        if self._idle_since_s is None or not evacuation.is_current:
            return False
        needs = (need for file, need in evacuation.needs.items() if file not in evacuation.unreadable)
        has_spare_time = roster.clock.now_s - self._idle_since_s < SPARE_TIME_S
        return not any(has_spare_time or is_vital(need) for need in needs)


class Departures:
    def __init__(self, roster: Roster, ledger: Ledger) -> None:
        self._roster, self._ledger = roster, ledger
        self.by_machine: dict[str, Departure] = {}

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
        self.by_machine = {
            name: self.by_machine.get(name) or Departure(name, roster, self._ledger)
            for name in leaving
            if not machines[name].may_leave
        }
        if not self.by_machine:
            return
        busy = {node.identity.machine for node in leavers if node.runs}
        staying, does_work_go_on = self._staying_machines(), self._does_work_go_on()
        count = len(self.by_machine)
        for name, departure in self.by_machine.items():
            machines[name].may_leave = departure.tick(staying, name not in busy, does_work_go_on, count)
            if does_work_go_on:  # Otherwise the runs' last checkpoints are saved soonest by all disks.
                roster.backoff.add(name, Why.LEAVING, SILENT_AFTER_S)

    def transfers(self) -> tuple[list[tuple[str, Transfer]], list[tuple[str, Transfer]]]:
        """With their receivers, most urgent first: of files that no staying machine has, and the rest."""
        every = (each for departure in self.by_machine.values() for each in departure.evacuation.transfers)
        first: dict[tuple[str, str], Transfer] = {}
        further: dict[tuple[str, str], Transfer] = {}
        for need, target, transfer in sorted(every, key=lambda each: each[:2]):
            (further if need.safe_count else first).setdefault((target, need.file), transfer)
        return (
            [(target, transfer) for (target, _), transfer in first.items()],
            [(target, transfer) for (target, _), transfer in further.items()],
        )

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

    def _does_work_go_on(self) -> bool:
        roster = self._roster
        return any(
            node.identity.threads and not (node.report.leaving or roster.is_lost(name))
            for name, node in roster.nodes.items()
        )
