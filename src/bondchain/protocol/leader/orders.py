"""Turning what is committed into orders for each node.

A node's orders say all that it should be doing: an assignment for each run that it takes part in and, if
it is its machine's file keeper, what to fetch and to delete. They go out when they change, and as a
heartbeat.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain, islice, zip_longest

import msgspec
from msgspec.structs import replace

from bondchain.protocol.cluster.disks import fresh_mark_to_write, marks_to_write, proof_of_folder
from bondchain.protocol.cluster.replication import backlog_s
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.cluster.saving_elsewhere import copied_files, saves_elsewhere
from bondchain.protocol.cluster.slow_sources import to_call_off
from bondchain.protocol.cluster.unneeded import is_of_dead_checkpoint
from bondchain.protocol.effects import Send
from bondchain.protocol.files import PARALLEL_TRANSFERS, Transfer, run_of
from bondchain.protocol.leader.containment import Containment
from bondchain.protocol.leader.runs import ActiveRuns
from bondchain.protocol.ledger import Ledger, Run
from bondchain.protocol.messages import Assignment, FileOrders, Identity, Orders
from bondchain.protocol.names import job_of
from bondchain.protocol.run.participants import ShardsToLoad, reports_on, starting_shards

HEARTBEAT_S = 0.4
SHORTEST_REPORT_S, LONGEST_REPORT_S = 0.08, 0.5  # Between those of a busy node. News is reported at once.
REPORTS_PER_S = 400  # From all nodes. So many take about a tenth of the leader's core.
TRANSFERS_PER_ORDER = 64
JOBS_FROM_TRASH_PER_ORDER = 1000
SLOWEST_SCAN_FILES_PER_S = 200  # A disk that has to seek for each folder.

_decode_assignment = msgspec.msgpack.Decoder(Assignment).decode


def transfers_to_send(transfers: Sequence[Transfer], now_s: float) -> tuple[Transfer, ...]:
    """As many as fit in one order. The most urgent get half of the room, and the rest take turns of a second.

    Otherwise a few that can never be done, as of an upload that is gone, would starve all behind them.
    """
    if len(transfers) <= TRANSFERS_PER_ORDER:
        return tuple(transfers)
    half = TRANSFERS_PER_ORDER // 2
    turns = range(half, len(transfers), half)
    first = turns[int(now_s) % len(turns)]
    return (*transfers[:half], *transfers[first : first + half])


def _report_every_s(busy_node_count: int, tick_period_s: float) -> float:
    """Large clusters report less often. A second report between two ticks would only replace the first."""
    return min(max(SHORTEST_REPORT_S, busy_node_count / REPORTS_PER_S, tick_period_s), LONGEST_REPORT_S)


def _link_partners(roster: Roster) -> dict[str, tuple[str, ...]]:
    """For each node that computes, its neighbours' addresses in a ring that goes from machine to machine."""
    by_machine = defaultdict(list)
    for name, node in roster.nodes.items():
        if node.identity.threads and roster.responsive(name):
            by_machine[node.identity.machine].append(node.identity)
    ring = [node for nodes in zip_longest(*by_machine.values()) for node in nodes if node]
    return {
        node.name: tuple(sorted({ring[at - 1].files_address, ring[(at + 1) % len(ring)].files_address}))
        for at, node in enumerate(ring if len(ring) > 1 else ())
    }


class Dispatcher:
    def __init__(
        self,
        address: str,
        ledger: Ledger,
        roster: Roster,
        runs: ActiveRuns,
        containment: Containment,
    ) -> None:
        self._address, self._ledger, self._roster, self._runs = address, ledger, roster, runs
        self._containment = containment
        self._sent: dict[str, tuple[float, object]] = {}  # By node: when orders last went, and their content.

    def orders(self, runs: Iterable[str], transfers: Mapping[str, list[Transfer]]) -> list[Send]:
        """For the runs that are under way, and the transfers that each machine should make."""
        roster, now_s = self._roster, self._roster.clock.now_s
        assignments: defaultdict[str, list[Assignment]] = defaultdict(list)
        for run in runs:
            for name, assignment in self._assignments(self._ledger.runs[run]):
                assignments[name].append(assignment)
        for machine_name, machine in roster.machines.items():
            machine.backlog_s = 0.0
            if machine_name in transfers:
                with self._containment.tolerate("the backlog of copies"):
                    machine.backlog_s = backlog_s(transfers[machine_name])

        sequence_number, revoked = roster.next_sequence_number(), self._ledger.cluster.revoked
        report_every_s = _report_every_s(len(assignments), roster.clock.awake_s)
        sends, partners, are_trashes_sorted = [], _link_partners(roster), self._are_trashes_sorted()
        stuck = self._stuck_in_trashes()
        for name, node in roster.nodes.items():
            identity, own = node.identity, tuple(assignments.get(name, ()))
            file_orders = None
            with self._containment.guard_machine(identity.machine):
                file_orders = self._file_orders(identity, transfers.get(identity.machine, ()))
            machine = roster.machines[identity.machine]
            may_leave = machine.may_leave
            elsewhere, copied = saving = (
                saves_elsewhere(roster, identity.machine),
                copied_files(roster, node.report),
            )
            content = identity.incarnation, own, file_orders, revoked, may_leave, saving
            sent_s, sent_content = self._sent.get(name, (0.0, None))
            if content == sent_content and now_s - sent_s < HEARTBEAT_S:
                continue
            self._sent[name] = now_s, content
            orders = Orders(
                sequence_number,
                name,
                self._address,
                report_every_s,
                own,
                file_orders,
                revoked,
                may_leave=may_leave,
                link_partners=partners.get(name, ()),
                revocation_count=self._ledger.cluster.revocation_count,
                saves_elsewhere=elsewhere,
                copied_files=copied,
                may_erase_trash=are_trashes_sorted and machine.is_listed and machine.is_complete,
                spared_in_trash=() if machine.guest else stuck,
            )
            sends.append(Send(identity.address, orders))
        if len(self._sent) > 2 * len(roster.nodes):
            self._sent = {name: sent for name, sent in self._sent.items() if name in roster.nodes}
        return sends

    def _file_orders(self, node: Identity, transfers: Sequence[Transfer]) -> FileOrders | None:
        """None unless the node is its machine's file keeper."""
        machine = self._roster.machines[node.machine]
        if machine.keeper is None or machine.keeper.name != node.name:
            return None
        if machine.is_foreign:
            return FileOrders(machine.keeper_epoch, machine.inventory_serial)
        to_fetch = transfers_to_send(transfers, self._roster.clock.now_s)
        surplus = (file for file, may_go in machine.surplus.items() if may_go)
        dead = chain.from_iterable(machine.dead_folders.values())
        to_delete = tuple(islice(chain(dead, surplus), TRANSFERS_PER_ORDER))
        scan_s = self._ledger.copy_counts[node.machine] // SLOWEST_SCAN_FILES_PER_S
        marks = marks_to_write(node.machine, machine, self._ledger)
        return FileOrders(
            machine.keeper_epoch,
            machine.inventory_serial,
            to_fetch,
            to_delete,
            scan_s,
            marks,
            fresh_mark_folder=fresh_mark_to_write(node.machine, self._roster),
            drain_to_record=machine.drain_to_record,
            drain_to_end=machine.drain_to_end,
            marks_beside=proof_of_folder(machine) if marks else "",
            called_off=machine.called_off + self._needless_fetches(node, transfers),
            to_trash=() if machine.guest else tuple(filter(self._is_deleted_run, to_delete)),
            from_trash=self._from_trash(node.machine),
            pruned=()
            if machine.guest
            else tuple(filter(self._roster.machines.pruned.__contains__, to_delete)),
            pruner=self._roster.tag,
        )

    def _from_trash(self, name: str) -> tuple[str, ...]:
        """That ends the file DRAINED. So the store first notes the drain, which then begins anew."""
        machine, cluster = self._roster.machines[name], self._ledger.cluster
        is_noted = name in cluster.machines or machine.drain_id in ("", cluster.drain_ids.get(name))
        return tuple(sorted(machine.to_take_back)[:JOBS_FROM_TRASH_PER_ORDER]) if is_noted else ()

    def _are_trashes_sorted(self) -> bool:
        """Machines that share their room erase from each other's trash, so none may still be taking back."""
        machines, cluster = self._roster.machines, self._ledger.cluster
        if self._roster.is_term_young and not all(map(machines.is_listed, cluster.marks)):
            return False
        return not any(each.is_listed and each.to_take_back for each in machines.values())

    def _stuck_in_trashes(self) -> tuple[str, ...]:
        """No trash waits for these, as a disk may fail for good. So each process is told to spare them."""
        labels = {label for each in self._roster.machines.values() for label in each.stuck_in_trash}
        return tuple(sorted(filter(self._ledger.wants_from_trash, labels))[:JOBS_FROM_TRASH_PER_ORDER])

    def _is_deleted_run(self, path: str) -> bool:
        return path == run_of(path) and job_of(path) in self._ledger.gone

    def _needless_fetches(self, keeper: Identity, transfers: Sequence[Transfer]) -> tuple[str, ...]:
        """The copies of a checkpoint that was dropped with its attempt would hold up the restart."""
        if not (fetches := self._roster.nodes[keeper.name].report.fetches[:PARALLEL_TRANSFERS]):
            return ()
        unordered = sorted({each.name for each in fetches}.difference(each.name for each in transfers))
        ledger, tag = self._ledger, self._roster.tag
        dead = (name for name in unordered if is_of_dead_checkpoint(ledger, tag, name, keeper.machine))
        return *dead, *to_call_off(self._roster, fetches, transfers)

    def _assignments(self, run: Run) -> list[tuple[str, Assignment]]:
        with self._containment.guard(run.id):
            return list(self._assign(run))
        # Participants that were told nothing would drop their sites, while the attempt still counts on them.
        stand_still = Assignment(run.id, horizon=0, read_through=-1, patience_s=self._roster.grace_s)
        return [(name, stand_still) for name in (run.plan.participants if run.plan else ())]

    def _assign(self, run: Run) -> Iterable[tuple[str, Assignment]]:
        """Each participant is sent the plan, and the shards to load, until it reports that it has them.

        From then on it gets only the `brief` assignment, which has neither.
        """
        if (plan := run.plan) is None:
            return
        saved, reports = self._ledger.saved[run.id], reports_on(run, self._roster)
        if controller := self._runs.controllers.get(run.id):
            brief = controller.assignment(run, saved)
        else:  # A new leader has yet to open the run. A horizon of 0 leaves each node's as it is.
            brief = Assignment(run.id, 0, saved.read_through, self._roster.grace_s)
        _decode_assignment(msgspec.msgpack.encode(brief))  # Or its nodes would drop their other runs' too.
        with_plan = replace(brief, plan=plan, inputs=run.spec.inputs)
        shards = starting_shards(run, saved, plan.start)
        to_load, of_bra = ShardsToLoad(shards or ()), ShardsToLoad(run.spec.inputs.bra)
        for name, participant in plan.participants.items():
            if name in reports and reports[name].version == plan.version:
                yield name, brief
            elif name in reports or not participant.brings_sites:
                yield name, with_plan
            elif shards is not None:
                yield name, replace(with_plan, shards=to_load.of(participant), bra=of_bra.of(participant))
            else:
                yield name, brief  # It has loaded long ago and not reported to us yet, or never can.
