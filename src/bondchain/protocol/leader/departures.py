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
stops the store. So a machine that computes nothing keeps a reserve (cluster/room.py), which only the last
copies of saved work may use. A file that finds no room is waited for like any other, so its machine ends with
the error that the notice did not suffice.

The runs are then suspended, and their last checkpoints must cross the same links. What was confirmed as saved
comes before work that can be computed again. So a machine's link is *reserved* while such last copies cross
it: no other shard is fetched from there, and fetches that are no longer ordered are called off. Only a
run's own checkpoints make way for its next: an older one always, and the newest only once it has had half of
the notice, and has shown that it cannot arrive. The first seconds show nothing, as races slow them.

Sites wait for a reserved link too, even in the middle of a hand-over (run/haste.py, node/link.py). At first
they also wait a moment for the staying machines to show that they have the saved shards.

The narrow place may be one that all who leave share, such as the receiver's link. So while one machine's last
copies are *pressed* for time, the links of the others are reserved as well.
"""

import math
from collections import Counter
from collections.abc import Mapping

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.evacuation import Evacuation, Need, Rank
from bondchain.protocol.cluster.leaving_links import spread_over_links
from bondchain.protocol.cluster.receivers import Receivers, fetch_of
from bondchain.protocol.cluster.rescues import Rescues
from bondchain.protocol.cluster.room import keeper_report
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.files import Transfer, run_of
from bondchain.protocol.ledger import Ledger
from bondchain.system.rate import MovingRate

SPARE_TIME_S = 5.0  # From when the machine has handed over its work. It bounds what a reboot is slowed by.
RATE_WINDOW_S = 6.0  # Last copies of which no byte has arrived for so long hold nothing else up.
LONGEST_GAP_S = 1.0  # Between two arrivals of bytes. Any longer was a stall, and says nothing of the link.
HOPELESS_FACTOR = 2  # Last copies cannot arrive if so many times their best pace would not bring them.
SLIGHT_S = 0.5  # Sites that take no longer over a reserved link, all together, need not wait for it.
DOUBT_S, DOUBT_SHARE = SILENT_AFTER_S + 0.5, 0.2  # Of the notice. Both bound the wait for staying copies.
# Last copies have time to spare if they need only this share of the notice that is left, less this margin.
AMPLE_SHARE, AMPLE_MARGIN_S = 0.8, 2.0
RECOUNT_EVERY_S = 1.0  # The bytes of all last copies. There may be very many.
CALL_OFF_AFTER_S = 1.0  # A small file reserves a link for less, and is not worth the bytes that others lose.


class Departure:
    def __init__(self, name: str, roster: Roster, evacuation: Evacuation) -> None:
        self._name, self._roster, self.evacuation = name, roster, evacuation
        self._began_s = roster.clock.now_s
        self._idle_since_s: float | None = None
        # The rank whose last copies are crossing the link, since when, and how fast.
        self._rank: Rank | None = None
        self._rank_since_s, self._rate = 0.0, MovingRate(RATE_WINDOW_S)
        self._arrived_bytes, self._arrived_s = 0, 0.0  # With the time at which that last changed.
        self._moved_for_s = self._best_bytes_per_s = 0.0
        self._is_rank_hopeless = self._are_restart_points_hopeless = False
        self._due_bytes, self._counted_s = 0, -math.inf  # What `_arrived_bytes` will be in the end.

    @property
    def is_link_reserved(self) -> bool:
        return self._rank is not None and self._rank <= Rank.RESTART_POINT and self.evacuation.do_ranks_wait

    def has_time_to_spare(self, nodes: list[str]) -> bool:
        ample_s = AMPLE_SHARE * self._roster.notice_left_s(nodes) - AMPLE_MARGIN_S
        is_measured = self._best_bytes_per_s > 0 and self.evacuation.is_current
        return is_measured and self._due_bytes - self._arrived_bytes < self._rate.per_s * ample_s

    def is_pressed(self, nodes: list[str]) -> bool:
        return self.is_link_reserved and not (self._is_rank_hopeless or self.has_time_to_spare(nodes))

    def room_for_sites_bytes(self, nodes: list[str]) -> float:
        """How much each run may hand over just now."""
        roster, evacuation = self._roster, self.evacuation
        if self.is_link_reserved and not self._is_rank_hopeless:
            run_count = len({run for name in nodes for run in roster.nodes[name].runs})
            return SLIGHT_S * self._best_bytes_per_s / max(1, run_count)
        if roster.clock.now_s - self._began_s >= min(DOUBT_S, DOUBT_SHARE * roster.notice_left_s(nodes)):
            return math.inf
        unsafe = (need for need in evacuation.needs.values() if need.is_checkpoint and not need.safe_count)
        is_in_doubt = not evacuation.is_current or any(need.rank <= Rank.RESTART_POINT for need in unsafe)
        return 0.0 if is_in_doubt and roster.machines.is_listed(self._name) else math.inf

    def tick(self, staying: list[str], nodes: list[str], is_any_unsafe: bool, leaver_count: int) -> bool:
        """Returns whether the machine may go. Of those that are `staying`, some may be silent just now."""
        roster, evacuation, machines = self._roster, self.evacuation, self._roster.machines
        shares = [share for name in nodes for share in roster.nodes[name].runs.values()]
        is_idle, is_saving = not shares, any(share.shards or share.begun for share in shares)
        if is_idle and self._idle_since_s is None:
            self._idle_since_s = roster.clock.now_s

        target_count = len(machines.apart(evacuation.find_targets()))
        copy_count = 2 if target_count >= 2 else 1

        def is_due(need: Need) -> bool:
            if need.safe_count:
                return is_idle and not is_any_unsafe
            if need.listed_count or not is_saving:
                return True
            return need.rank <= (Rank.LASTING if self._are_restart_points_hopeless else Rank.RESTART_POINT)

        evacuation.tick(copy_count, is_due, leaver_count)
        self._measure(roster.notice_left_s(nodes))

        if not machines.is_listed(self._name):  # A disk that cannot be read has nothing to hand over.
            return not machines.is_listing(self._name)
        if not roster.is_term_young and all(machines.share_a_disk(each, self._name) for each in staying):
            return True
        if self._idle_since_s is None or not evacuation.is_current or evacuation.unnamed:
            return False
        needs = (need for file, need in evacuation.needs.items() if file not in evacuation.unreadable)
        has_spare_time = roster.clock.now_s - self._idle_since_s < SPARE_TIME_S
        return not any(has_spare_time or not need.safe_count for need in needs)

    def _measure(self, notice_left_s: float) -> None:
        evacuation, now_s = self.evacuation, self._roster.clock.now_s
        if evacuation.moving_rank != self._rank:
            self._rank, self._rank_since_s = evacuation.moving_rank, now_s
            self._rate, self._moved_for_s, self._best_bytes_per_s = MovingRate(RATE_WINDOW_S), 0.0, 0.0
        received_bytes, lacking_bytes = Counter[Need](), Counter[str]()
        for need, target, _ in evacuation.transfers:
            if not need.listed_count and need.rank == self._rank:
                fetch = fetch_of(self._roster, target, need.file)
                received_bytes[need] = max(received_bytes[need], fetch.received_bytes if fetch else 0)
        for need, size_bytes in received_bytes.items():
            lacking_bytes[run_of(need.file)] += need.size_bytes - size_bytes
        if (arrived_bytes := evacuation.rescued_bytes + received_bytes.total()) != self._arrived_bytes:
            self._moved_for_s += min(now_s - self._arrived_s, LONGEST_GAP_S)
            self._arrived_bytes, self._arrived_s = arrived_bytes, now_s
        self._rate.add(now_s, arrived_bytes)
        if now_s - self._counted_s >= RECOUNT_EVERY_S:
            unlisted_bytes = sum(
                need.size_bytes for need in evacuation.needs.values() if not need.listed_count
            )
            self._due_bytes, self._counted_s = evacuation.rescued_bytes + unlisted_bytes, now_s
        evacuation.do_ranks_wait = now_s - max(self._rank_since_s, self._arrived_s) < RATE_WINDOW_S
        if self._rate.span_s >= RATE_WINDOW_S / 2:
            self._best_bytes_per_s = max(self._best_bytes_per_s, self._rate.per_s)
        is_measured = self._best_bytes_per_s > 0 and self._moved_for_s >= notice_left_s
        most_bytes = HOPELESS_FACTOR * self._best_bytes_per_s * notice_left_s
        self._is_rank_hopeless = is_measured and min(lacking_bytes.values(), default=0) > most_bytes
        if self._rank == Rank.RESTART_POINT and is_measured:
            self._are_restart_points_hopeless = self._is_rank_hopeless


class Departures:
    def __init__(self, roster: Roster, ledger: Ledger) -> None:
        self._roster, self._ledger = roster, ledger
        self.by_machine: dict[str, Departure] = {}
        self._receivers = Receivers(roster)  # For all that leave together.
        self._rescues = Rescues(roster, self._receivers)  # Likewise.
        self._unwanted_since_s: dict[tuple[str, str], float] = {}  # Fetches, by receiver and file.

    def tick(self) -> None:
        """Also notes, for each machine's orders, whether it may go."""
        roster, machines = self._roster, self._roster.machines
        leaving: dict[str, list[str]] = {}  # The nodes, by machine.
        for name, node in roster.nodes.items():
            if node.report.leaving and roster.responsive(name):
                leaving.setdefault(node.identity.machine, []).append(name)
        for name, machine in machines.items():
            machine.is_leaving, machine.is_link_reserved, machine.called_off = name in leaving, False, ()
            machine.may_leave = machine.is_leaving and (machine.guest or roster.closing)
            machine.room_for_sites_bytes = math.inf
        if leaving and not self.by_machine:
            self._receivers = Receivers(roster)
            self._rescues = Rescues(roster, self._receivers)
        machines.are_last_copies_moving = False
        self.by_machine = {
            name: self.by_machine.get(name) or self._begin(name)
            for name in leaving
            if not machines[name].may_leave
        }
        if not self.by_machine:
            return
        staying, computing = self._staying_machines(), self._machines_that_go_on_computing()
        self._receivers.with_reserve = machines.keys() - computing
        count, is_any_unsafe = len(self.by_machine), bool(self._last_copies_under_way())
        self._rescues.begin_tick()
        for name, departure in self.by_machine.items():
            machines[name].may_leave = departure.tick(staying, leaving[name], is_any_unsafe, count)
            machines[name].is_link_reserved = departure.is_link_reserved
            machines[name].has_time_to_spare = departure.has_time_to_spare(leaving[name])
            machines[name].room_for_sites_bytes = departure.room_for_sites_bytes(leaving[name])
            if computing:  # Otherwise the runs' last checkpoints are saved soonest by all disks.
                roster.backoff.add(name, Why.LEAVING, SILENT_AFTER_S)
        self._reserve_all_links_if_pressed(leaving)
        machines.are_last_copies_moving = any(each.address for each in self._last_copies_under_way())

    def transfers(self) -> tuple[list[tuple[str, Transfer]], list[tuple[str, Transfer]]]:
        """With receivers, most urgent first: those that come before what runs wait for, and the rest."""
        every = (each for departure in self.by_machine.values() for each in departure.evacuation.transfers)
        first: dict[tuple[str, str], Transfer] = {}
        further: dict[tuple[str, str], Transfer] = {}
        for need, target, transfer in sorted(every, key=lambda each: each[:2]):
            (further if need.safe_count else first).setdefault((target, need.file), transfer)
        if len(self.by_machine) > 1:
            spread_over_links(self._roster, first)
        return (
            [(target, transfer) for (target, _), transfer in first.items()],
            [(target, transfer) for (target, _), transfer in further.items()],
        )

    def call_off_all_but(self, ordered: Mapping[str, list[Transfer]]) -> None:
        """Note, for each machine's orders, its fetches of leaving files that nobody wants any more."""
        roster = self._roster
        now_s, earlier, self._unwanted_since_s = roster.clock.now_s, self._unwanted_since_s, {}
        # Until a survey is whole, a fetch that is not ordered may only not have been thought of yet.
        surveyed = [name for name, each in self.by_machine.items() if each.evacuation.is_current]
        for name, machine in roster.machines.items() if surveyed else ():
            report, wanted = keeper_report(roster, name), {each.name for each in ordered.get(name, ())}
            for file in (each.name for each in report.fetches) if report else ():
                if file not in wanted and any(roster.machines.has(leaver, file) for leaver in surveyed):
                    since_s = self._unwanted_since_s[name, file] = earlier.get((name, file), now_s)
                    machine.called_off += (file,) if now_s - since_s >= CALL_OFF_AFTER_S else ()

    def _reserve_all_links_if_pressed(self, leaving: Mapping[str, list[str]]) -> None:
        pressed = next(
            (each for name, each in self.by_machine.items() if each.is_pressed(leaving[name])), None
        )
        if pressed is None:
            return
        for name in self.by_machine:
            machine, room_bytes = self._roster.machines[name], pressed.room_for_sites_bytes(leaving[name])
            machine.is_link_reserved, machine.has_time_to_spare = True, False
            machine.room_for_sites_bytes = min(machine.room_for_sites_bytes, room_bytes)

    def _begin(self, name: str) -> Departure:
        evacuation = Evacuation(name, self._roster, self._ledger, self._receivers, self._rescues)
        return Departure(name, self._roster, evacuation)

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
