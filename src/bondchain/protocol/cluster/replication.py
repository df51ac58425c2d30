"""Getting a run's files onto the machines that should have them.

The leader copies nothing itself. It orders a *transfer*: one machine's file keeper is to fetch a file from
another. It learns of success only when that machine's inventory lists the file. Transfers are worked out
afresh in each pass, from what is needed and what is listed, so none has to be remembered or retried.

A new file is not in any inventory yet. So whoever asks for it to be copied also names its *original*.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import partial
from itertools import chain
from typing import Any
from zlib import crc32

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.racks import Ring, able_outside, share_a_rack, spread_first
from bondchain.protocol.cluster.room import DiskRoom
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.cluster.saving_elsewhere import holder_of, saves_elsewhere
from bondchain.protocol.cluster.slow_sources import note_trickle
from bondchain.protocol.files import PARALLEL_TRANSFERS, CheckpointName, Transfer, folder_of, size_of
from bondchain.protocol.ledger import Copies, Manifest
from bondchain.protocol.messages import Identity
from bondchain.protocol.permits import permit_for

SLOWEST_COPY_BYTES_PER_S = 2e6
SLOWEST_COPY_S = 0.2  # However small the file: it takes a connection and several fsyncs.
PROMPT_COPY_S = 1.0  # And the time for its bytes. After that, one more machine is asked for a new file.
BACK_OFF_GRACE_PERIODS = 3  # Longer than it takes to find the next machine late too, or two would take turns.
SMALL_FILE_BYTES = 2**20  # One machine can serve such a file to all the others at once.
ANYWHERE = ""  # In place of a machine: for how long a file has been needed at all.


class Replicator:
    """The transfers of one pass. Only their ages carry over to the next, to notice who never delivers."""

    def __init__(self, roster: Roster, may_use_reserved_links: bool = False) -> None:
        self._roster, self._may_use_reserved_links = roster, may_use_reserved_links
        self.room = DiskRoom(roster)
        self.disk_slack_s = 0.0  # How much longer than usual a copy may take, because writes are slow now.
        # These three go by the receiving machine and the file's name.
        self.transfers: dict[tuple[str, str], Transfer] = {}
        self._since_s: dict[tuple[str, str], float] = {}
        self._backlog_s: dict[tuple[str, str], float] = {}  # The longest that the machine has had meanwhile.
        self._raced: dict[str, list[str]] = {}  # By file: the machines so slow that another was asked too.
        self._asked: dict[
            str, list[str]
        ] = {}  # By large file: the machines that the last pass asked to fetch it.
        self._checks: set[tuple[str, str]] = set()  # The copies that `check` has asked about.

    def begin(self) -> None:
        """Begin a pass, and forget all that the last one no longer asked for."""
        needed = self.transfers.keys() | {(ANYWHERE, name) for _, name in self.transfers}
        self._since_s = {key: since_s for key, since_s in self._since_s.items() if key in needed}
        self._backlog_s = {key: backlog_s for key, backlog_s in self._backlog_s.items() if key in needed}
        self._raced = {name: machines for name, machines in self._raced.items() if (ANYWHERE, name) in needed}
        # A copy that is listed again after an absence may be another file, and must be read again.
        self._checks = {key for key in self._checks if self._roster.machines.has(*key)}
        self._asked = {}
        for machine, name in self.transfers:
            if size_of(name) > SMALL_FILE_BYTES:
                self._asked.setdefault(name, []).append(machine)
        self.room.begin(self.transfers)
        self.transfers = {}

    def bring(self, name: str, machine: str, original: FileCopy | None = None) -> bool:
        """See that a machine gets a file, and say if it has it."""
        roster = self._roster
        if (has := roster.machines.has(machine, name)) or not roster.machines.is_listed(machine):
            return bool(has)
        sources = roster.machines.places(name)
        holder = holder_of(roster, original) if original else None
        is_at_hand = original and (holder or roster.machines.is_listed(original.machine))
        if original and is_at_hand and original not in sources:
            sources.append(original)
        if roster.machines.are_last_copies_moving and self._must_give_way(name):
            is_reserved = roster.machines.is_link_reserved
            sources = [each for each in sources if each.machine == machine or not is_reserved(each.machine)]
        if sources:
            source = self._choose_source(name, machine, sources)
            holder = holder if source == original else None
            self.transfers[machine, name] = transfer_from(roster, source, name, machine, holder)
        return False

    def supply(self, name: str, machine: str) -> None:
        """Bring a file that an attempt waits for. The leader's machine relays it, if its holders fail."""
        roster, own = self._roster, self._roster.own_machine
        if roster.machines.has(machine, name):
            return
        note_trickle(roster, machine, name)
        is_own_usable = machine != own and roster.machines.is_listed(own) and not roster.is_backed_off(own)
        is_at_hand = any(roster.machines.has_bytes_of(each, name) for each in (own, machine))
        could_relay = is_own_usable and not is_at_hand
        if could_relay and roster.links.are_workers_apart:
            self.bring(name, own)
            return
        self.bring(name, machine)
        if self._is_late(machine, name, PROMPT_COPY_S) and could_relay:
            self.bring(name, own)

    def secure(
        self, name: str, turn: int, original: FileCopy | None = None, ring: Ring | None = None
    ) -> tuple[str, ...] | None:
        """See that a file is on enough machines, and name them once it is.

        `turn` varies the pairing. Whoever secures many files at once passes the same `ring` for all.
        """
        roster = self._roster
        holders = [copy.machine for copy in roster.machines.places(name) if copy.name == name]
        if not original:  # A copy that cannot be read is made again, if there is another to make it from.
            holders = [machine for machine in holders if not roster.do_reads_hang(machine)] or holders
        chosen = roster.machines.apart(machine for machine in holders if roster.machines.counts(machine))
        if len(chosen) >= roster.machines.copy_count:
            if original:
                self._learn_from_copies(name, original.machine, holders)
            return tuple(spread_first(roster, chosen)[: roster.machines.copy_count])

        # The machine that made the file must first find it on its disk, and list it.
        is_disk_left_out = original and (
            holder_of(roster, original) or saves_elsewhere(roster, original.machine)
        )
        if original and original.machine not in holders and not is_disk_left_out:
            self.bring(name, original.machine, original)
            if roster.machines.counts(original.machine):
                chosen = roster.machines.apart([*chosen, original.machine])

        first_machine = original.machine if original else next(iter(holders), "")
        ring = ring or Ring(roster)
        best_spare = partial(
            self._best_spare, name, ring, first_machine, turn, holders, self._prefers_other_rack(name)
        )
        while len(chosen) < roster.machines.copy_count and (best := best_spare(chosen)):
            chosen.append(best)

        arrived = [self.bring(name, machine, original) for machine in chosen]
        racers = self._race_if_slow(name, original, chosen, best_spare) if original else []
        for machine in chosen + racers:
            if self._is_late(machine, name, roster.grace_s):
                self._back_off(machine, is_own_file=self.transfers[machine, name].address is None)
        return tuple(chosen) if len(chosen) >= roster.machines.copy_count and all(arrived) else None

    def secure_all(self, originals: Mapping[str, FileCopy | None], turn: int) -> Copies | None:
        """The same for several files. None until all of them are safe."""
        ring = Ring(self._roster)
        copies = {name: self.secure(name, turn, original, ring) for name, original in originals.items()}
        secured = {name: machines for name, machines in copies.items() if machines}
        return secured if len(secured) == len(copies) else None

    def copy_early(self, original: FileCopy, turn: int, ring: Ring) -> None:
        """Begin the copy that `secure` will ask for, while the original still waits for its disk."""
        (maker, name), machines = original, self._roster.machines
        if machines.copy_count > 1 and machines.counts(maker) and not machines.places(name):
            prefers_other_rack = self._prefers_other_rack(name)
            if spare := self._best_spare(name, ring, maker, turn, [], prefers_other_rack, [maker]):
                self.bring(name, spare, original)

    def check(self, copies: Copies) -> bool:
        """Have these files read, and say whether all were intact. That a file is listed does not show it.

        A file keeper that has read one lists it anew, or not at all.
        """
        are_intact = True
        for name, machines in copies.items():
            for machine in machines:
                doubted = self._roster.machines[machine].doubted
                if (machine, name) not in self._checks:
                    self._checks.add((machine, name))
                    doubted.add(name)
                if name in doubted:
                    self.transfers[machine, name] = Transfer(name, name, None, must_read=True)
                    are_intact = False
        return are_intact

    def may_replace(self, name: str, old: tuple[str, ...], new: tuple[str, ...]) -> bool:
        """A repair forgets the old holders, so it must not rest on files that have merely turned up."""
        were_ordered = all(each in old or (each, name) in self._since_s for each in new)
        has_a_holder = any(self._roster.machines.has(each, name) for each in old)
        return (were_ordered and has_a_holder) or self.check({name: new})

    def forget_checks(self) -> None:
        self._checks = set()

    def spread(self, name: str, machines: tuple[str, ...]) -> tuple[str, ...]:
        """For a file whose copies share a rack: the machines to count on, once another rack has it too."""
        roster = self._roster
        holders = [machine for machine in machines if roster.machines.has(machine, name)]
        inside = min(holders or machines, key=lambda machine: roster.machines[machine].may_be_mount_point)
        others = [each for each in able_outside(roster, inside) if not roster.machines.are_one(each, inside)]
        if not others:
            return machines
        if outside := next((machine for machine in others if roster.machines.has(machine, name)), None):
            return (inside, outside) if holders else machines
        failed_tries = int(self._age_s(ANYWHERE, name) / _late_s(roster, name))
        self.bring(name, others[(crc32(name.encode()) + failed_tries) % len(others)])
        return machines

    def third_copy(self, name: str, holders: tuple[str, ...], spares: list[str]) -> str | None:
        """See that one of the `spares` gets the file too, and name that machine once it has.

        Nobody waits for this copy, so a machine that is late with it is passed over, but not held to blame.
        """
        machines = self._roster.machines
        racks = {machines.rack(each) for each in holders} - {""}
        ranked = sorted(spares, key=lambda each: (machines.rack(each) in racks, not machines.has(each, name)))
        failed_tries = int(self._age_s(ANYWHERE, name) / _late_s(self._roster, name))
        for machine in ranked[: failed_tries + 1]:
            if machines.has(machine, name):
                was_checked_on_arrival = (machine, name) in self._since_s
                return machine if was_checked_on_arrival or self.check({name: (machine,)}) else None
        self.bring(name, machine := ranked[failed_tries % len(ranked)])
        self._age_s(machine, name)
        return None

    def _must_give_way(self, name: str) -> bool:
        return not self._may_use_reserved_links and CheckpointName.parse(folder_of(name)) is not None

    def _prefers_other_rack(self, name: str) -> bool:
        """Only for a while, or a partition between racks would keep a file from being saved.

        If both copies then end up in one rack, `spread` goes on trying afterwards.
        """
        return self._age_s(ANYWHERE, name) <= 2 * (_late_s(self._roster, name) + self.disk_slack_s)

    def _best_spare(
        self,
        name: str,
        ring: Ring,
        anchor: str,
        turn: int,
        holders: list[str],
        prefers_other_rack: bool,
        chosen: list[str],
    ) -> str | None:
        """The machine for the next copy: the first of the anchor's partners with the least against it.

        If that one is short of room, one with no more against it may stand in.
        A machine that joins or falls silent changes everybody's partners, so a copy under way comes first.
        """
        roster, machines = self._roster, self._roster.machines
        has_rack = bool(chosen and machines.rack(chosen[0]))
        do_racks_matter = has_rack and ring.has_several_racks

        def drawbacks(machine: str) -> tuple[bool, bool, bool]:
            """The weightiest comes first."""
            lacks_it = machine not in holders
            is_in_wrong_rack = (
                do_racks_matter and share_a_rack(roster, [*chosen, machine]) == prefers_other_rack
            )
            is_passed_over = roster.is_backed_off(machine) or roster.is_aside(machine)
            return lacks_it and is_passed_over, is_in_wrong_rack, lacks_it

        # No later partner can beat one whose only drawback is that it lacks the file, unless it has the file.
        spares = [each for each in holders if machines.counts(each) and machines.is_apart(each, chosen)]
        asked = [
            each for each in self._asked.get(name, ()) if machines.is_listed(each) and machines.counts(each)
        ]
        for machine in chain(asked, ring.partners(anchor, turn)):
            if machines.is_apart(machine, chosen):
                spares.append(machine)
                if not any(drawbacks(machine)[:-1]):
                    break
        best = spares[0] if len(spares) == 1 else min(spares, key=drawbacks, default=None)
        if best is None or best in holders or best in asked:
            return best

        def will_do(machine: str) -> bool:
            can_hold_it = machines.is_listed(machine) and machines.counts(machine)
            return (
                can_hold_it and machines.is_apart(machine, chosen) and drawbacks(machine) <= drawbacks(best)
            )

        return self.room.choose(name, best, ring.partners(anchor, turn), will_do)

    def _choose_source(self, name: str, machine: str, sources: list[FileCopy]) -> FileCopy:
        """Spread the load, and move on each second from a source that fails.

        A source that cannot be reached costs a time-out. So a small file comes from the leader's machine
        first, which is the one that every node is known to reach.
        """
        roster, own = self._roster, self._roster.own_machine
        sources = [each for each in sources if not roster.keeps_readers_waiting(each.machine)] or sources
        quick = (
            each
            for each in sources
            if each.machine == machine or not roster.backoff.holds(each.machine, Why.TRICKLES)
        )
        sources = list(quick) or sources
        machines = [source.machine for source in sources]
        if machine in machines:
            return sources[machines.index(machine)]
        prefers_own = size_of(name) <= SMALL_FILE_BYTES or roster.links.are_workers_apart
        starts_here = prefers_own and own in machines and not roster.is_slow(own)
        first = machines.index(own) if starts_here else crc32(machine.encode())
        return sources[(first + int(self._age_s(machine, name))) % len(sources)]

    def _race_if_slow(
        self, name: str, original: FileCopy, chosen: list[str], best_spare: Callable[[list[str]], str | None]
    ) -> list[str]:
        """Somebody waits for a new file. If its copy is not prompt, name a machine to race the chosen one.

        The leader's machine is the first choice, as it is known to reach the machine that made the file.
        """
        roster, own = self._roster, self._roster.own_machine
        fetching = (machine for machine in chosen if machine != original.machine)
        slow = [machine for machine in fetching if self._is_late(machine, name, PROMPT_COPY_S)]
        if not (slow and (spare := best_spare(chosen))):
            return []
        self._raced[name] = slow
        machines = roster.machines
        is_own_spare = machines.is_listed(own) and machines.counts(own) and machines.is_apart(own, chosen)
        is_own_usable = is_own_spare and not roster.is_backed_off(own)
        racer = own if is_own_usable and machines[own].backlog_s < roster.grace_s else spare
        self.bring(name, racer, original)
        return [racer]

    def _learn_from_copies(self, name: str, maker: str, holders: list[str]) -> None:
        """A new file is safe. Note who lost a race for it, and which links have shown that they work."""
        roster = self._roster
        for loser in (machine for machine in self._raced.pop(name, ()) if machine not in holders):
            self._back_off(loser, is_own_file=False)
            roster.links.see_copy(maker, loser, has_arrived=False)
        if len(roster.machines.places(name)) == 2:  # Otherwise its bytes may have come from a third machine.
            just_arrived = (holder for holder in holders if (holder, name) in self._since_s)
            for holder in just_arrived:  # An older copy may have crossed before the link broke.
                roster.links.see_copy(maker, holder, has_arrived=True)

    def _back_off(self, machine: str, is_own_file: bool) -> None:
        """Send copies elsewhere for a while. Its work moves only if it cannot save what it wrote itself."""
        backoff, grace_s = self._roster.backoff, self._roster.grace_s
        backoff.add(machine, Why.LATE, BACK_OFF_GRACE_PERIODS * grace_s)
        if is_own_file:
            backoff.add(machine, Why.CANNOT_SAVE, grace_s)

    def _is_late(self, machine: str, name: str, allowed_s: float) -> bool:
        """Is this transfer ordered, and overdue? It is given time for all that may have been ahead of it."""
        key = machine, name
        if key not in self.transfers:
            return False
        self._backlog_s[key] = max(self._backlog_s.get(key, 0.0), self._roster.machines[machine].backlog_s)
        copying_s = max(size_of(name) / SLOWEST_COPY_BYTES_PER_S, self._backlog_s[key])
        return self._age_s(machine, name) > allowed_s + copying_s + self.disk_slack_s

    def _age_s(self, machine: str, name: str) -> float:
        """For how long the file has been needed there. Asking for the first time starts the clock."""
        now_s = self._roster.clock.now_s
        return now_s - self._since_s.setdefault((machine, name), now_s)


def transfer_from(
    roster: Roster, source: FileCopy, name: str, machine: str, holder: Identity | None = None
) -> Transfer:
    """`holder` is the node that has the source in its memory, if it is on no disk."""
    server = holder or roster.machines[source.machine].keeper
    assert server is not None
    address = None if source.machine == machine and not holder else server.files_address
    is_from_guest = roster.machines.is_guest(source.machine) and not roster.machines.is_guest(machine)
    permit = permit_for(server.permit_key, source.name) if address else ""
    return Transfer(name, source.name, address, is_from_guest, permit=permit)


def backlog_s(transfers: Iterable[Transfer]) -> float:
    """How long a slow but sound machine may take over these copies."""
    total_s = sum(SLOWEST_COPY_S + size_of(each.name) / SLOWEST_COPY_BYTES_PER_S for each in transfers)
    return total_s / PARALLEL_TRANSFERS


def describe_copies(roster: Roster, name: str, machines: Iterable[str]) -> dict[str, object]:
    def describe(machine: str) -> dict[str, str]:
        rack = {"rack": roster.machines.rack(machine)} if roster.machines.rack(machine) else {}
        return {"machine": machine, "path": f"{roster.machines[machine].data_dir}/{name}", **rack}

    return {"file": name, "copies": list(map(describe, machines))}


def describe_checkpoint(roster: Roster, manifest: Manifest, copies: Copies) -> dict[str, Any]:
    """For its event in the history."""
    gate_index = manifest.gate_index
    return {
        "gate_index": gate_index,
        "layer": manifest.layer,
        "copy_count": roster.machines.copy_count,
        "computed_s": manifest.computed_s,
        "shards": [
            {
                "sites": each.sites,
                "gate_index": gate_index,
                **describe_copies(roster, each.file, copies[each.file]),
            }
            for each in manifest.shards
        ],
    }


def _late_s(roster: Roster, name: str) -> float:
    """How long copying a file may take before its receiver is suspected."""
    return roster.grace_s + size_of(name) / SLOWEST_COPY_BYTES_PER_S
