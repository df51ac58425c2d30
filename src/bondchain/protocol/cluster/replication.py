"""The leader's care of a run's files: two copies of each, repairs, and losses.

The leader copies nothing itself. It orders a *transfer*: one machine's file keeper is to fetch a file from
another. It learns of success only when that machine's inventory lists the file. Transfers are worked out
afresh in each pass, from what is needed and what is listed, so none has to be remembered or retried.

A new file is not in any inventory yet. So whoever asks for it to be copied also names its *original*.
"""

from collections.abc import Iterable, Mapping
from functools import partial
from zlib import crc32

from msgspec.structs import replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.racks import able_outside, partners, share_a_rack, spread_first
from bondchain.protocol.cluster.roster import FileCopy, Roster
from bondchain.protocol.drafts import Draft, JobDraft
from bondchain.protocol.files import PARALLEL_TRANSFERS, UNREADABLE, Transfer, folder_of, job_of, size_of
from bondchain.protocol.ledger import Copies, Manifest, Saved

SLOWEST_COPY_BYTES_PER_S = 2e6
SLOWEST_COPY_S = 0.2  # However small the file: it takes a connection and several fsyncs.
PROMPT_COPY_S = 1.0  # And the time for its bytes. After that, one more machine is asked for a new file.
BACK_OFF_GRACE_PERIODS = 3  # Longer than it takes to find the next machine late too, or two would take turns.
SMALL_FILE_BYTES = 2**20  # One machine can serve such a file to all the others at once.
REPAIRS_PER_RUN = 64  # At a time. A long series has thousands of files.
ANYWHERE = ""  # In place of a machine: for how long a file has been needed at all.


class Replicator:
    """The transfers of one pass. Only their ages carry over to the next, to notice who never delivers."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.disk_slack_s = 0.0  # How much longer than usual a copy may take, because writes are slow now.
        # These three go by the receiving machine and the file's name.
        self.transfers: dict[tuple[str, str], Transfer] = {}
        self._since_s: dict[tuple[str, str], float] = {}
        self._backlog_s: dict[tuple[str, str], float] = {}  # The longest that the machine has had meanwhile.
        self._raced: dict[str, list[str]] = {}  # By file: the machines so slow that another was asked too.

    def begin(self) -> None:
        """Begin a pass, and forget all that the last one no longer asked for."""
        needed = self.transfers.keys() | {(ANYWHERE, name) for _, name in self.transfers}
        self._since_s = {key: since_s for key, since_s in self._since_s.items() if key in needed}
        self._backlog_s = {key: backlog_s for key, backlog_s in self._backlog_s.items() if key in needed}
        self._raced = {name: machines for name, machines in self._raced.items() if (ANYWHERE, name) in needed}
        self.transfers = {}

    def bring(self, name: str, machine: str, original: FileCopy | None = None) -> bool:
        """See that a machine gets a file, and say if it has it."""
        roster = self._roster
        if (has := roster.has(machine, name)) or not roster.is_listed(machine):
            return bool(has)
        sources = roster.places(name)
        if original and roster.is_listed(original.machine) and original not in sources:
            sources.append(original)
        if sources:
            source = self._choose_source(name, machine, sources)
            keeper = roster.machines[source.machine].keeper
            assert keeper is not None
            address = None if source.machine == machine else keeper.files_address
            self.transfers[machine, name] = Transfer(name, source.name, address)
        return False

    def supply(self, name: str, machine: str) -> None:
        """Bring a file that an attempt waits for. The leader's machine relays it, if its holders fail."""
        roster, own = self._roster, self._roster.own_machine
        is_own_usable = machine != own and roster.is_listed(own) and not roster.is_backed_off(own)
        holders = {copy.machine for copy in roster.places(name)}
        could_relay = is_own_usable and holders.isdisjoint((own, machine))
        if could_relay and roster.links.are_workers_apart:
            self.bring(name, own)
            return
        self.bring(name, machine)
        if self._is_late(machine, name, PROMPT_COPY_S) and could_relay:
            self.bring(name, own)

    def secure(self, name: str, turn: int, original: FileCopy | None = None) -> tuple[str, ...] | None:
        """See that a file is on enough machines, and name them once it is. `turn` varies the pairing."""
        roster = self._roster
        holders = [copy.machine for copy in roster.places(name) if copy.name == name]
        chosen = [machine for machine in holders if _counts_there(roster, machine)]
        if len(chosen) >= roster.copy_count:
            if original:
                self._learn_from_copies(name, original.machine, holders)
            return tuple(spread_first(roster, chosen)[: roster.copy_count])

        # The machine that made the file must first find it on its disk, and list it.
        if original and original.machine not in holders:
            self.bring(name, original.machine, original)
            if _counts_there(roster, original.machine):
                chosen.append(original.machine)

        first_machine = original.machine if original else next(iter(holders), "")
        candidates = partners(roster, first_machine, turn)
        drawbacks = partial(self._drawbacks, holders, chosen, self._prefers_other_rack(name))
        spares = [machine for machine in candidates if machine not in chosen]
        while spares and len(chosen) < roster.copy_count:
            chosen.append(best := min(spares, key=drawbacks))
            spares.remove(best)

        arrived = [self.bring(name, machine, original) for machine in chosen]
        if original and spares:
            self._race_if_slow(name, original, chosen, sorted(spares, key=drawbacks))
        for machine in candidates:
            if self._is_late(machine, name, roster.grace_s):
                self._back_off(machine, is_own_file=self.transfers[machine, name].address is None)
        return tuple(chosen) if len(chosen) >= roster.copy_count and all(arrived) else None

    def secure_all(self, originals: Mapping[str, FileCopy | None], turn: int) -> Copies | None:
        """The same for several files. None until all of them are safe."""
        copies = {name: self.secure(name, turn, original) for name, original in originals.items()}
        secured = {name: machines for name, machines in copies.items() if machines}
        return secured if len(secured) == len(copies) else None

    def spread(self, name: str, machines: tuple[str, ...]) -> tuple[str, ...]:
        """For a file whose copies share a rack: the machines to count on, once another rack has it too."""
        roster = self._roster
        if not (others := able_outside(roster, machines[0])):
            return machines
        if outside := next((machine for machine in others if roster.has(machine, name)), None):
            inside = next((machine for machine in machines if roster.has(machine, name)), None)
            return (inside, outside) if inside else machines
        failed_tries = int(self._age_s(ANYWHERE, name) / _late_s(roster, name))
        self.bring(name, others[(crc32(name.encode()) + failed_tries) % len(others)])
        return machines

    def _prefers_other_rack(self, name: str) -> bool:
        """Only for a while, or a partition between racks would keep a file from being saved.

        If both copies then end up in one rack, `spread` goes on trying afterwards.
        """
        return self._age_s(ANYWHERE, name) <= 2 * (_late_s(self._roster, name) + self.disk_slack_s)

    def _drawbacks(
        self, holders: list[str], chosen: list[str], prefers_other_rack: bool, machine: str
    ) -> tuple[bool, ...]:
        """What speaks against this machine for the next copy, the weightiest first."""
        roster, lacks_it = self._roster, machine not in holders
        is_leaving = machine in roster.declared
        is_in_wrong_rack = share_a_rack(roster, [*chosen, machine]) == prefers_other_rack
        return lacks_it and roster.is_backed_off(machine), is_leaving, is_in_wrong_rack, lacks_it

    def _choose_source(self, name: str, machine: str, sources: list[FileCopy]) -> FileCopy:
        """Spread the load, and move on each second from a source that fails.

        A source that cannot be reached costs a time-out. So a small file comes from the leader's machine
        first, which is the one that every node is known to reach.
        """
        machines = [source.machine for source in sources]
        if machine in machines:
            return sources[machines.index(machine)]
        roster, own = self._roster, self._roster.own_machine
        prefers_own = size_of(name) <= SMALL_FILE_BYTES or roster.links.are_workers_apart
        starts_here = prefers_own and own in machines and not roster.is_slow(own)
        first = machines.index(own) if starts_here else crc32(machine.encode())
        return sources[(first + int(self._age_s(machine, name))) % len(sources)]

    def _race_if_slow(self, name: str, original: FileCopy, chosen: list[str], spares: list[str]) -> None:
        """Somebody waits for a new file. If its copy is not prompt, a spare machine races the chosen one.

        The leader's machine is the first choice, as it is known to reach the machine that made the file.
        """
        roster, own = self._roster, self._roster.own_machine
        fetching = (machine for machine in chosen if machine != original.machine)
        if slow := [machine for machine in fetching if self._is_late(machine, name, PROMPT_COPY_S)]:
            self._raced[name] = slow
            is_own_usable = own in spares and not roster.is_backed_off(own) and own not in roster.declared
            has_own_time = is_own_usable and roster.machines[own].backlog_s < roster.grace_s
            self.bring(name, own if has_own_time else spares[0], original)

    def _learn_from_copies(self, name: str, maker: str, holders: list[str]) -> None:
        """A new file is safe. Note who lost a race for it, and which links have shown that they work."""
        roster = self._roster
        for loser in (machine for machine in self._raced.pop(name, ()) if machine not in holders):
            self._back_off(loser, is_own_file=False)
            roster.links.see_copy(maker, loser, has_arrived=False)
        if len(roster.places(name)) == 2:  # Otherwise its bytes may have come from a third machine.
            for holder in holders:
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


def review(draft: Draft, roster: Roster, replicator: Replicator) -> None:
    """Make lost copies again, and give up the files of which no copy is left."""
    replicator.begin()
    repaired, lost = {}, set()
    everyone_has_spoken = not roster.is_term_young and not any(map(roster.is_listing, roster.machines))
    for name, machines in draft.saved.copies.items():
        if len(replicator.transfers) >= REPAIRS_PER_RUN:
            break
        trusted_count = sum(_is_trusted(roster, machine, name) for machine in machines)
        if trusted_count >= roster.copy_count:
            if share_a_rack(roster, machines) and (spread := replicator.spread(name, machines)) != machines:
                repaired[name] = spread
        elif roster.places(name):
            copies = replicator.secure(name, crc32(folder_of(name).encode()))
            if copies and set(copies) != set(machines):
                repaired[name] = copies
        elif everyone_has_spoken and all(_surely_lacks(roster, machine, name) for machine in machines):
            lost.add(name)
    if repaired:
        draft.save(copies=repaired)
        draft.record("repaired", files=[describe_copies(roster, *item) for item in repaired.items()])
    if lost:
        _give_up(draft, lost)


def backlog_s(transfers: Iterable[Transfer]) -> float:
    """How long a slow but sound machine may take over these copies."""
    total_s = sum(SLOWEST_COPY_S + size_of(each.name) / SLOWEST_COPY_BYTES_PER_S for each in transfers)
    return total_s / PARALLEL_TRANSFERS


def describe_copies(roster: Roster, name: str, machines: Iterable[str]) -> dict[str, object]:
    def describe(machine: str) -> dict[str, str]:
        rack = {"rack": roster.rack(machine)} if roster.rack(machine) else {}
        return {"machine": machine, "path": f"{roster.machines[machine].data_dir}/{name}", **rack}

    return {"file": name, "copies": list(map(describe, machines))}


def _late_s(roster: Roster, name: str) -> float:
    """How long copying a file may take before its receiver is suspected."""
    return roster.grace_s + size_of(name) / SLOWEST_COPY_BYTES_PER_S


def _counts_there(roster: Roster, machine: str) -> bool:
    """No copy counts on a machine that is being drained, or that may leave with its disk at any time."""
    return machine not in roster.declared and not roster.is_guest(machine)


def _is_trusted(roster: Roster, machine: str, name: str) -> bool:
    """May this copy, which the ledger names, be left unrepaired for now?"""
    has = roster.has(machine, name)
    if has is None:  # A file keeper that has just started may need minutes to go through its disk.
        has = roster.is_listing(machine) or roster.unlisted_s(machine) < roster.grace_s
    return has and _counts_there(roster, machine)


def _surely_lacks(roster: Roster, machine: str, name: str) -> bool:
    """A file that is set aside for a read error may yet be read again."""
    return roster.has(machine, name) is False and not roster.has(machine, name + UNREADABLE)


def _give_up(draft: Draft, lost: set[str]) -> None:
    """Points, batches and checkpoints can be computed again, from what is left. Inputs cannot."""
    run, saved = draft.run, draft.saved
    first_lost = next((point.layer for point in saved.points if point.file in lost), None)
    points = tuple(point for point in saved.points if first_lost is None or point.layer < first_lost)

    def fault(manifest: Manifest) -> str:
        """Why no restart can begin from it any more. Empty if one can."""
        sites = sorted(site for shard in manifest.shards if shard.file in lost for site in shard.sites)
        if sites:
            return f"every copy of sites {name_sites(sites)} is gone"
        if first_lost is not None and first_lost < manifest.layer:
            return "every copy of an earlier reading is gone"
        return ""

    for manifest in filter(fault, saved.manifests):
        draft.record("retired", gate_index=manifest.gate_index, reason=fault(manifest))
    draft.save(manifests=tuple(each for each in saved.manifests if not fault(each)), points=points)
    for each in saved.batches:
        if each.file in lost:
            draft.save(batches=tuple(other for other in draft.saved.batches if other != each))
            draft.record(
                "lost", **each.batch._asdict(), reason="every copy of this batch is gone; it will run again"
            )
    for begun in saved.begun:
        if begun.file in lost:
            draft.save(begun=tuple(other for other in draft.saved.begun if other != begun))
            draft.record("lost", reason="every copy of a batch's checkpoint is gone; it will begin again")
    if first_lost is not None:
        reason = "every copy of this reading is gone; it will be made again"
        draft.record("lost", layer=first_lost, reason=reason)
        draft.update(plan=None)
    if run.phase == "done" and draft.saved != saved:
        draft.update(phase="active", ended_at=None)

    if lost_inputs := lost.intersection(run.input_names):
        kept = {name: machines for name, machines in draft.saved.copies.items() if name not in lost_inputs}
        draft.saved = replace(draft.saved, copies=kept)
        draft.record("lost", reason="every copy of the submitted circuit is gone")
    if run.id == job_of(run.id):  # A job's first run keeps the inputs for all.
        fail_without_inputs(draft, draft.saved)


def fail_without_inputs(draft: Draft | JobDraft, saved: Saved) -> None:
    entry = draft.entry
    needed = {"active": entry.input_names, "done": entry.program_and_request}.get(entry.phase, [])
    if not saved.copies.keys() >= set(needed):
        draft.end("failed", "every copy of the submitted circuit is gone; submit it again to resume")


def name_sites(sites: Iterable[int]) -> str:
    """[0, 1, 2, 7] as "0-2, 7"."""
    spans: list[list[int]] = []
    for site in sorted(sites):
        if spans and spans[-1][1] == site - 1:
            spans[-1][1] = site
        else:
            spans.append([site, site])
    return ", ".join(f"{first}-{last}" if last > first else str(first) for first, last in spans)
