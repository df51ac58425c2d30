"""The nodes that take part in an attempt: how they join, what they have reported, and when they may go.

A participant is one life of one node. It joins when a layout first names it, as an owner or a member. When a
later layout does not, it is *leaving*, but stays until nothing of the run is on it or on its way to it.
"""

from collections import Counter
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import cached_property
from itertools import pairwise

from msgspec.structs import replace

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import size_of
from bondchain.protocol.layout import Layout
from bondchain.protocol.ledger import AttemptPlan, Participant, Run, Saved
from bondchain.protocol.messages import CheckpointReport, RunReport
from bondchain.protocol.run.second_copies import with_partners
from bondchain.schemas.shards import Shard

Reports = dict[str, RunReport]  # By the name of the node.
Savings = dict[str, CheckpointReport]  # Likewise: what each has done for one pending checkpoint.


def reports_on(run: Run, roster: Roster) -> Reports:
    """The newest report of each participant in the run's present attempt. Some may have sent none yet."""
    reports = {}
    for name, participant in run.plan.participants.items() if run.plan else ():
        node = roster.nodes.get(name)
        if node and node.identity.incarnation == participant.incarnation:
            report = node.runs.get(run.id)
            if report and report.version >= participant.joined:
                reports[name] = report
    return reports


def still_loading(plan: AttemptPlan, reports: Reports) -> dict[str, Participant]:
    """Those that have yet to report that they have the program, and any sites that they are to bring."""
    loaded = {name for name, report in reports.items() if report.loaded}
    return {name: each for name, each in plan.participants.items() if name not in loaded}


def has_settled(plan: AttemptPlan, reports: Reports) -> bool:
    """Do all follow the plan's layout, and have the sites that it moved arrived?"""
    return all(name in reports and reports[name].settled_epoch == plan.epoch for name in plan.participants)


class ShardsToLoad:
    """Which of an attempt's starting shards each participant needs, without a look at all shards for each."""

    def __init__(self, shards: Sequence[Shard]) -> None:
        self._shards = shards

    @cached_property
    def _index_by_site(self) -> dict[int, int]:
        return {site: index for index, shard in enumerate(self._shards) for site in shard.sites}

    def of(self, participant: Participant) -> tuple[Shard, ...]:
        return self.with_any_of(participant.sites_to_load)

    def with_any_of(self, wanted: Iterable[int]) -> tuple[Shard, ...]:
        """Those that hold any of these sites, after any note on them (reference/start.py)."""
        sites = (site for site in wanted if site in self._index_by_site)
        own = tuple(self._shards[index] for index in sorted({self._index_by_site[site] for site in sites}))
        return (self._shards[0], *own) if own and not self._shards[0].sites else own


def saved_bytes(shards: Sequence[Shard], roster: Roster, sites: range) -> Counter[str]:
    """By machine: the bytes that it has of the shards which hold any of these sites."""
    found = Counter[str]()
    for shard in (each for each in shards if any(site in sites for site in each.sites)):
        found.update({copy.machine: size_of(shard.file) for copy in roster.machines.places(shard.file)})
    return found


def load_ranges(layout: Layout, shards: Sequence[Shard], roster: Roster) -> dict[str, range]:
    """The sites that each node is to load: those of its own range, but for a few at its cuts.

    A site near a cut may have been saved by the neighbour, which had just run its gate. It is then loaded
    there and sent on, which is quicker than fetching its shard first.
    """
    file_of = {site: shard.file for shard in shards for site in shard.sites}

    def has(node: str, site: int) -> bool:
        return site in file_of and bool(roster.machines.has(roster.machine_of(node), file_of[site]))

    ends = [0]
    for (left, right), cut in zip(pairwise(layout.ranges), layout.cuts, strict=True):
        end, lowest, highest = left.stop, max(cut.lowest, ends[-1] + 1), min(cut.highest + 1, right.stop - 1)
        while end < highest and has(left.node, end) and not has(right.node, end):
            end += 1
        while lowest < end <= left.stop and has(right.node, end - 1) and not has(left.node, end - 1):
            end -= 1
        ends.append(end)
    return dict(zip(layout.by_node, map(range, ends, [*ends[1:], layout.ranges[-1].stop]), strict=True))


def loads_in_groups(layout: Layout, shards: Sequence[Shard], roster: Roster) -> dict[str, set[int]]:
    """A large site is loaded by any node whose disk has it, since only its header has to go to its group."""
    ranges, loaded_bytes = load_ranges(layout.shared_out, shards, roster), Counter[str]()
    loader_of = {site: name for name, own in ranges.items() for site in own}
    machine_of = {name: roster.machine_of(name) for name in layout.range_of}
    for file, site in ((each.file, each.sites[0]) for each in shards if len(each.sites) == 1):
        able = (name for name, machine in machine_of.items() if roster.machines.has(machine, file))
        group = layout.range_of[loader_of[site]].group
        ranks = {name: (loaded_bytes[name], name not in group) for name in able}
        loader_of[site] = min(ranks, key=ranks.__getitem__, default=loader_of[site])
        loaded_bytes[loader_of[site]] += size_of(file)
    loads = {name: set[int]() for name in layout.range_of}
    for site, name in loader_of.items():
        loads[name].add(site)
    return loads


def at_start(
    layout: Layout, loads: Mapping[str, Collection[int]], version: int, roster: Roster
) -> dict[str, Participant]:
    """The first participants of an attempt. Some nodes of groups may load no sites."""
    joined = {name: joining(name, version, roster, _ends_of(loads.get(name, ()))) for name in layout.range_of}
    return with_partners(joined, layout, roster)


def _ends_of(sites: Collection[int]) -> tuple[int, ...]:
    """The start and the stop of each run of consecutive sites."""
    return tuple(sorted(set(sites) ^ {site + 1 for site in sites})) or (0, 0)


def after_move(plan: AttemptPlan, layout: Layout, version: int, roster: Roster) -> dict[str, Participant]:
    """The participants under a new layout. Those that are new load nothing, since their sites are sent."""
    named = layout.range_of
    present = {
        name: replace(each, left=None if name in named else each.left or version)
        for name, each in plan.participants.items()
    }
    new = {name: joining(name, version, roster) for name in named if name not in present}
    return with_partners(present | new, layout, roster)


def may_go(name: str, plan: AttemptPlan, reports: Reports) -> bool:
    """Can this participant be dropped from the plan, with no site lost?"""
    left_in_version, have_all_reported = plan.participants[name].left, len(reports) == len(plan.participants)
    if left_in_version is None or not have_all_reported:
        return False
    own = reports[name]
    will_get_no_more = all(report.version >= left_in_version for report in reports.values())
    has_received_all = all(reports[peer].sent_to(name) == own.received_from(peer) for peer in reports)
    return will_get_no_more and has_received_all and own.empty


def joining(name: str, version: int, roster: Roster, loads: tuple[int, ...] = (0, 0)) -> Participant:
    who = roster.nodes[name].identity
    return Participant(
        who.incarnation,
        who.files_address,
        version,
        loads,
        guest=who.guest,
        threads=who.threads,
        memory_bytes=who.memory_bytes,
    )


def whole_states(run: Run) -> tuple[Shard, ...]:
    """The start state and the bra of a list with small members, since each of those needs all of both."""
    has_small_members = (outline := run.spec.outline) and len(outline.large) < outline.member_count
    return run.start_shards + run.bra_shards if has_small_members else ()


def starting_shards(run: Run, saved: Saved, serial: int) -> tuple[Shard, ...] | None:
    """What an attempt loads if it begins from this manifest, or None if the manifest is no more."""
    if serial == 0:
        return run.start_shards
    return next((manifest.shards for manifest in saved.manifests if manifest.serial == serial), None)
