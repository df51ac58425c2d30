"""The leader's care of a run's files: two copies of each, repairs, losses, and what may be deleted."""

from collections.abc import Iterable, Mapping
from itertools import takewhile
from zlib import crc32

from msgspec.structs import replace

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.racks import able_outside, partners, share_a_rack, spread_first
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.files import PARALLEL_TRANSFERS, Transfer, checkpoint_folder, folder_of, size_of
from bondchain.protocol.ledger import Draft, Ledger, Manifest, files_of

SLOWEST_COPY_BYTES_PER_S = 2e6
ANYWHERE = ""  # In place of a machine: for how long a file has been wanted at all.
SLOWEST_COPY_S = 0.2  # However small the file: it takes a connection and several fsyncs.
PROMPT_COPY_S = 1.0  # And the time for its bytes. After that, one more machine is asked for a new file.
PASS_OVER_GRACE_PERIODS = (
    3  # Longer than it takes to find the next machine late too, or two would take turns.
)
SMALL_FILE_BYTES = 2**20  # One machine can serve such a file to all the others at once.
REPAIRS_PER_RUN = 64  # At a time. A long series has thousands of files.


class Replicator:
    """Wants, worked out afresh in each pass. Only their ages carry over, to notice who never delivers."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.disk_slack_s = 0.0  # How much longer than usual a copy may take, because writes are slow now.
        self.transfers: dict[tuple[str, str], Transfer] = {}
        self._since_s: dict[tuple[str, str], float] = {}
        self._backlog_s: dict[tuple[str, str], float] = {}
        self._tardy: dict[str, list[str]] = {}  # By file: the machines beside which another was asked for it.

    def begin(self) -> None:
        wanted = self.transfers.keys() | {(ANYWHERE, name) for _, name in self.transfers}
        self._since_s = {key: since_s for key, since_s in self._since_s.items() if key in wanted}
        self._backlog_s = {key: backlog_s for key, backlog_s in self._backlog_s.items() if key in wanted}
        self._tardy = {name: machines for name, machines in self._tardy.items() if (ANYWHERE, name) in wanted}
        self.transfers = {}

    def bring(self, name: str, machine: str, made_at: tuple[str, str] | None = None) -> bool:
        """See that a machine gets a file, and say if it has it. No inventory lists `made_at` yet."""
        roster = self._roster
        if (has := roster.has(machine, name)) or not roster.is_listed(machine):
            return bool(has)
        places = roster.places(name)
        if made_at and roster.is_listed(made_at[0]) and made_at not in places:
            places.append(made_at)
        if places:
            source, origin = self._choose_source(name, machine, places)
            keeper = roster.machines[source].keeper
            assert keeper is not None
            self.transfers[machine, name] = Transfer(
                name, origin, None if source == machine else keeper.files_address
            )
        return False

    def supply(self, name: str, machine: str) -> None:
        """Bring a file that an attempt waits for. The leader's machine relays it, if its holders fail."""
        roster, own = self._roster, self._roster.own_machine
        can_relay = machine != own and roster.is_listed(own) and not roster.is_passed_over(own)
        holders = {holder for holder, _ in roster.places(name)}
        needs_relay = can_relay and holders.isdisjoint((own, machine))
        if not (needs_relay and roster.links.are_workers_apart):
            self.bring(name, machine)
            needs_relay &= (machine, name) in self.transfers and self._is_late(machine, name, PROMPT_COPY_S)
        if needs_relay:
            self.bring(name, own)

    def secure(self, name: str, turn: int, made_at: tuple[str, str] | None = None) -> tuple[str, ...] | None:
        """See that a file is on enough machines, and name them once it is. `turn` varies the pairing."""
        roster = self._roster
        holders = [machine for machine, file in roster.places(name) if file == name]
        chosen = [machine for machine in holders if _stays(roster, machine)]
        if len(chosen) >= roster.copy_count:
            if made_at:
                self._learn_from_copies(name, made_at[0], holders)
            return tuple(spread_first(roster, chosen)[: roster.copy_count])
        if made_at and made_at[0] not in holders and not self.bring(name, made_at[0], made_at):
            chosen += [made_at[0]] if _stays(roster, made_at[0]) else []

        # A cut between racks must not keep a file from being saved. `spread` goes on trying afterwards.
        prefers_other_rack = self._age_s(ANYWHERE, name) <= 2 * (_late_s(roster, name) + self.disk_slack_s)

        def drawbacks(machine: str) -> tuple[bool, ...]:
            lacks_it = machine not in holders
            is_beside = share_a_rack(roster, [*chosen, machine])
            is_declared = machine in roster.declared
            is_in_wrong_rack = is_beside if prefers_other_rack else not is_beside
            return lacks_it and roster.is_passed_over(machine), is_declared, is_in_wrong_rack, lacks_it

        candidates = partners(roster, made_at[0] if made_at else next(iter(holders), ""), turn)
        while len(chosen) < roster.copy_count and (free := [m for m in candidates if m not in chosen]):
            chosen.append(min(free, key=drawbacks))

        arrived = [self.bring(name, machine, made_at) for machine in chosen]
        if made_at and (spares := [machine for machine in candidates if machine not in chosen]):
            self._ask_one_more(name, made_at, chosen, sorted(spares, key=drawbacks))
        for machine in candidates:
            if (machine, name) in self.transfers and self._is_late(machine, name, roster.grace_s):
                self._pass_over(machine, is_own_file=self.transfers[machine, name].address is None)
        return tuple(chosen) if len(chosen) >= roster.copy_count and all(arrived) else None

    def spread(self, name: str, machines: tuple[str, ...]) -> tuple[str, ...]:
        """For a file whose copies share a rack: the machines to count on, once another rack has it too."""
        roster = self._roster
        if not (others := able_outside(roster, machines[0])):
            return machines
        if holder := next((machine for machine in others if roster.has(machine, name)), None):
            own = next((machine for machine in machines if roster.has(machine, name)), None)
            return (own, holder) if own else machines
        failed_tries = int(self._age_s(ANYWHERE, name) / _late_s(roster, name))
        self.bring(name, others[(crc32(name.encode()) + failed_tries) % len(others)])
        return machines

    def secure_all(
        self, made_at: Mapping[str, tuple[str, str] | None], turn: int
    ) -> dict[str, tuple[str, ...]] | None:
        copies = {name: self.secure(name, turn, place) for name, place in made_at.items()}
        secured = {name: machines for name, machines in copies.items() if machines}
        return secured if len(secured) == len(copies) else None

    def _choose_source(self, name: str, machine: str, places: list[tuple[str, str]]) -> tuple[str, str]:
        """Spread the load, and move on each second from a source that fails.

        A source that cannot be reached costs a time-out. So a small file comes from the leader's machine
        first, which is the one that every node is known to reach.
        """
        sources = [source for source, _ in places]
        if machine in sources:
            return places[sources.index(machine)]
        roster, own = self._roster, self._roster.own_machine
        prefers_own = size_of(name) <= SMALL_FILE_BYTES or roster.links.are_workers_apart
        starts_here = prefers_own and own in sources and not roster.is_slow(own)
        first = sources.index(own) if starts_here else crc32(machine.encode())
        return places[(first + int(self._age_s(machine, name))) % len(places)]

    def _ask_one_more(
        self, name: str, made_at: tuple[str, str], chosen: list[str], spares: list[str]
    ) -> None:
        """Somebody waits for a new file. If its copy is not prompt, a spare machine races the chosen one.

        The leader's machine is the first choice, as it is known to reach the machine that made the file.
        """
        roster, own = self._roster, self._roster.own_machine
        fetching = (
            machine for machine in chosen if machine != made_at[0] and (machine, name) in self.transfers
        )
        if tardy := [machine for machine in fetching if self._is_late(machine, name, PROMPT_COPY_S)]:
            self._tardy[name] = tardy
            has_time = own in spares and not roster.is_passed_over(own) and own not in roster.declared
            has_time = has_time and roster.machines[own].backlog_s < roster.grace_s
            self.bring(name, own if has_time else spares[0], made_at)

    def _learn_from_copies(self, name: str, maker: str, holders: list[str]) -> None:
        """A new file is safe. Machines that were overtaken are passed over from now on."""
        roster = self._roster
        for overtaken in (machine for machine in self._tardy.pop(name, ()) if machine not in holders):
            self._pass_over(overtaken, is_own_file=False)
            roster.links.see_copy(maker, overtaken, has_arrived=False)
        if len(roster.places(name)) == 2:  # Otherwise its bytes may have come from a third machine.
            for holder in holders:
                roster.links.see_copy(maker, holder, has_arrived=True)

    def _pass_over(self, machine: str, is_own_file: bool) -> None:
        """Send copies elsewhere for a while. Its work moves only if it cannot save what it wrote itself."""
        backoff, grace_s = self._roster.backoff, self._roster.grace_s
        backoff.add(machine, Why.LATE, PASS_OVER_GRACE_PERIODS * grace_s)
        if is_own_file:
            backoff.add(machine, Why.CANNOT_SAVE, grace_s)

    def _is_late(self, machine: str, name: str, allowed_s: float) -> bool:
        """A machine is given time for the copy, and for all those that may have been ahead of it."""
        roster, key = self._roster, (machine, name)
        self._backlog_s[key] = max(self._backlog_s.get(key, 0.0), roster.machines[machine].backlog_s)
        copying_s = max(size_of(name) / SLOWEST_COPY_BYTES_PER_S, self._backlog_s[key])
        return self._age_s(machine, name) > allowed_s + copying_s + self.disk_slack_s

    def _age_s(self, machine: str, name: str) -> float:
        now_s = self._roster.clock.now_s
        return now_s - self._since_s.setdefault((machine, name), now_s)


def review(draft: Draft, roster: Roster, replicator: Replicator) -> None:
    """Make lost copies again, and own up to files of which no copy is left."""
    replicator.begin()
    repaired, lost = {}, set()
    everyone_has_spoken = roster.clock.now_s - roster.led_since_s > SILENT_AFTER_S and not any(
        map(roster.is_listing, roster.machines)
    )
    for name, machines in draft.saved.copies.items():
        if len(replicator.transfers) >= REPAIRS_PER_RUN:
            break
        if sum(_keeps(roster, machine, name) for machine in machines) >= roster.copy_count:
            if share_a_rack(roster, machines) and (spread := replicator.spread(name, machines)) != machines:
                repaired[name] = spread
        elif roster.places(name):
            copies = replicator.secure(name, crc32(folder_of(name).encode()))
            if copies and set(copies) != set(machines):
                repaired[name] = copies
        elif everyone_has_spoken and all(roster.has(machine, name) is False for machine in machines):
            lost.add(name)
    if repaired:
        draft.save(copies=repaired)
        draft.record("repaired", files=[describe_copies(roster, *item) for item in repaired.items()])
    if lost:
        _give_up(draft, lost)


def backlog_s(transfers: Iterable[Transfer]) -> float:
    """How long a slow but sound machine may take over these copies."""
    total_s = sum(
        SLOWEST_COPY_S + size_of(transfer.name) / SLOWEST_COPY_BYTES_PER_S for transfer in transfers
    )
    return total_s / PARALLEL_TRANSFERS


def describe_copies(roster: Roster, name: str, machines: Iterable[str]) -> dict[str, object]:
    def describe(machine: str) -> dict[str, str]:
        rack = {"rack": roster.rack(machine)} if roster.rack(machine) else {}
        return {"machine": machine, "path": f"{roster.machines[machine].data_dir}/{name}", **rack}

    return {"file": name, "copies": list(map(describe, machines))}


def _late_s(roster: Roster, name: str) -> float:
    """How long copying a file may take before its receiver is suspected."""
    return roster.grace_s + size_of(name) / SLOWEST_COPY_BYTES_PER_S


def _stays(roster: Roster, machine: str) -> bool:
    return machine not in roster.declared and not roster.is_guest(machine)


def _keeps(roster: Roster, machine: str, name: str) -> bool:
    has = roster.has(machine, name)
    if has is None:  # A file keeper that has just started may need minutes to go through its disk.
        has = roster.is_listing(machine) or roster.unlisted_s(machine) < roster.grace_s
    return has and _stays(roster, machine)


def _give_up(draft: Draft, lost: set[str]) -> None:
    """Points and checkpoints can be computed again, from what is left. Inputs cannot."""
    run, saved = draft.run, draft.saved
    first_lost = next((point.layer for point in saved.points if point.file in lost), None)
    points = tuple(point for point in saved.points if first_lost is None or point.layer < first_lost)

    def fault(manifest: Manifest) -> str:
        sites = sorted(site for shard in manifest.shards if shard.file in lost for site in shard.sites)
        if sites:
            return f"every copy of sites {name_sites(sites)} is gone"
        if first_lost is not None and first_lost < manifest.layer:
            return "every copy of an earlier reading is gone"
        return ""

    for manifest in filter(fault, saved.manifests):
        draft.record("retired", gate_index=manifest.gate_index, reason=fault(manifest))
    draft.save(manifests=tuple(m for m in saved.manifests if not fault(m)), points=points)
    if first_lost is not None:
        draft.record(
            "lost", layer=first_lost, reason="every copy of this reading is gone; it will be made again"
        )
        draft.update(plan=None)
    _give_up_points_of_other_rungs(draft, lost)
    if run.phase == "done" and draft.saved != saved:
        draft.update(phase="active", ended_at=None)

    if lost_inputs := lost.intersection(run.input_names):
        kept = {name: machines for name, machines in draft.saved.copies.items() if name not in lost_inputs}
        draft.saved = replace(draft.saved, copies=kept)
        draft.record("lost", reason="every copy of the submitted circuit is gone")
    needed = {"active": run.input_names, "done": run.program_and_request}.get(draft.run.phase, [])
    if not draft.saved.copies.keys() >= set(needed):
        draft.end("failed", "every copy of the submitted circuit is gone; submit it again to resume")


def _give_up_points_of_other_rungs(draft: Draft, lost: set[str]) -> None:
    """The ladder's policy will go back to such a rung."""
    rungs = []
    for rung in draft.saved.rungs:
        points = tuple(takewhile(lambda point: point.file not in lost, rung.points))
        rungs.append(replace(rung, points=points))
        if points != rung.points:
            reason = f"every copy of this reading at bond cap {rung.max_bond} is gone; it will be made again"
            draft.record("lost", layer=rung.points[len(points)].layer, reason=reason)
    draft.save(rungs=tuple(rungs))


def dead_folders(ledger: Ledger, files: Iterable[str]) -> tuple[str, ...]:
    """Folders that no later state of the store can need, since serials are never given out twice."""
    dead = set()
    for folder in {folder_of(name) for name in files}:
        run_id, _, kind = folder.partition("/")
        run = ledger.runs.get(run_id)
        if run is None:
            if run_id[:1] == "r" and run_id[1:].isdecimal() and int(run_id[1:]) <= ledger.cluster.last_run:
                dead.add(run_id)
        elif kind == "work" and run.phase in ("done", "cancelled"):
            dead.add(folder)
        elif (serial := kind.removeprefix("checkpoint-")).isdecimal() and int(
            serial
        ) <= run.checkpoint_serial:
            manifests = ledger.saved[run_id].manifests
            live = [manifest.serial for manifest in manifests]
            if run.plan and run.plan.pending_checkpoint:
                live.append(run.plan.pending_checkpoint.serial)
            if any(folder == checkpoint_folder(run_id, each) for each in live):
                continue  # Every machine asks this, so do not go through every shard.
            if folder not in map(folder_of, files_of(manifests)):
                dead.add(folder)
    return tuple(sorted(dead))


def name_sites(sites: Iterable[int]) -> str:
    """[0, 1, 2, 7] as "0-2, 7"."""
    spans: list[list[int]] = []
    for site in sorted(sites):
        if spans and spans[-1][1] == site - 1:
            spans[-1][1] = site
        else:
            spans.append([site, site])
    return ", ".join(f"{first}-{last}" if last > first else str(first) for first, last in spans)
