"""Where every site is. In each attempt it is in exactly one place, and it has the reference's bits.

A site leaves a node when its packet is first on the wire, and arrives when it turns up in a node's memory. In
between it is *due* at the receiver, which must not acknowledge the packet before it has the site.
The same goes for the header of a spread site. bundles.py follows its entries.
"""

from collections import defaultdict
from typing import NamedTuple

from bondchain.protocol.effects import Send
from bondchain.protocol.messages import Envelope, sites_in
from tests.simulation.harness.world import require
from tests.simulation.promises.bundles import BundleCensus


class _Direction(NamedTuple):
    """One way along a link. A node that leaves an attempt and joins it again has new links."""

    sender: str
    sender_joined: int
    receiver: str
    receiver_joined: int


class Census:
    def __init__(self, world, ledger):
        self._world, self._ledger = world, ledger
        self._attempts = {}  # By run and attempt.
        self._held = defaultdict(dict)  # The sites in each process, by (run, attempt, when it joined).

    def begin(self, run, workload, gate_index):
        self._attempts[run.id, run.plan.attempt] = _AttemptCensus(run.plan, workload, gate_index)

    def see_leave(self, run, names):
        """These nodes are no longer participants, so no site may be with them or on its way to them."""
        attempt = self._attempts[run.id, run.plan.attempt]
        for index, name in (attempt.due_at | attempt.holders).items() if names else ():
            require(name not in names, "one place", f"{name} left {run.id} with site {index}")
        for name in names:
            attempt.bundles.see_leave(name)
        self._world.tally["nodes that left a running attempt"] += len(names)

    def see_step(self, process, effects):
        before, now = self._held[process], _sites_held_by(process)
        messages = [effect.message for effect in effects if type(effect) is Send]
        envelopes = [message for message in messages if type(message) is Envelope]
        self._held[process] = now
        for key, sites in now.items():
            attempt, plan = self._attempts[key[:2]], self._plan_of(*key[:2])
            freed = attempt.bundles.see_holdings(process.name, process.core.run_shares[key[0]])
            own = [each for each in envelopes if (each.run, each.attempt, each.sender_joined) == key]
            if own or sites != before.get(key):
                with_sites = [each for each in own if each.lane == "sites"]
                attempt.see_step(process.name, before.get(key, ()), sites, with_sites)
            attempt.bundles.see_freed(process.name, freed)
            for envelope in own if plan else ():
                attempt.bundles.see_envelope(envelope)
            if plan and attempt.bundles.check_none_is_forgotten(plan.participants):
                self._world.tally["groups: counts of bundles at rest"] += 1
        for key in before.keys() - now.keys():
            if before[key]:
                self._check_dropping(process, *key)

    def _plan_of(self, run, attempt):
        """None once the attempt is over."""
        plan = self._ledger.runs[run].plan if run in self._ledger.runs else None
        return plan if plan and plan.attempt == attempt else None

    def _check_dropping(self, process, run, attempt, joined):
        """A node may drop its sites only once their attempt is over, or if it reports a failure."""
        is_over = self._plan_of(run, attempt) is None
        share = process.core.run_shares.get(run)
        has_failed = share is not None and share.joined == joined
        require(is_over or has_failed, "one place", f"{process.name} dropped its sites of {run}")


def _value_of(tracked):
    return tracked.site, tracked.spread


def _sites_held_by(process):
    held = {}
    for run, share in process.core.run_shares.items():
        if share.sites:
            sites = list(map(_value_of, share.sites.tracked_sites()))
            unsent = (payload for link in share.links.by_peer.values() for payload in link._unsent)
            sites += [_value_of(tracked) for payload in unsent for tracked in sites_in(payload)]
            held[run, share.attempt.plan.attempt, share.joined] = sites
    return held


class _AttemptCensus:
    """Sites are known by their index, and nodes by their name."""

    def __init__(self, plan, workload, gate_index):
        self.holders, self.bundles = {}, BundleCensus(workload)
        self.due_at = {}  # Where each site that no node holds must turn up next.
        for name, participant in plan.participants.items():
            self.due_at |= dict.fromkeys(participant.sites_to_load, name)
        self._workload = workload
        self._clocks = [workload.clock_at(index, gate_index) for index in range(workload.site_count)]
        self._last_numbers = defaultdict(int)  # Of the newest packet in each direction.
        self._under_way = defaultdict(dict)  # In each direction: the number of the packet of each site.
        self._directions = {}  # In which each site last set out.

    def see_step(self, name, before, resting, envelopes):
        """The node had these sites and spreads `before`. It has those `resting`, and has sent envelopes."""
        leaving = list(self._newly_sent(name, envelopes))
        held = {site.index: (site, spread) for site, spread in before}
        values = resting + [value for value, _, _ in leaving]
        indices = {site.index for site, _ in values}
        require(len(indices) == len(values), "one place", f"{name} has doubled a site")
        require(held.keys() <= indices, "one place", f"{name} has lost one of its sites")
        for site, spread in values:
            if site.index not in held:
                self._see_arrival(name, site)
            old_site, old_spread = held.get(site.index, (None, None))
            if old_site is not site or old_spread is not spread:
                self._see_new_value(self.bundles.see_value(site, spread))
        for (site, _), direction, number in leaving:
            self._see_departure(site.index, direction, number)
        for envelope in envelopes:
            self._check_acknowledgements(name, envelope)

    def _newly_sent(self, name, envelopes):
        """Each site, with its packet's direction and number. A packet that is sent again moves no site."""
        for envelope in envelopes:
            direction = _Direction(name, envelope.sender_joined, envelope.receiver, envelope.receiver_joined)
            packet = envelope.packet
            if packet.number > self._last_numbers[direction]:
                self._last_numbers[direction] = packet.number
                for tracked in sites_in(packet.payload):
                    yield _value_of(tracked), direction, packet.number

    def _see_arrival(self, name, site):
        index = site.index
        require(self.due_at.pop(index, None) == name, "one place", f"site {index} came from nowhere")
        require(site.clock == self._clocks[index], "exactly once", f"site {index} skipped in time")
        self._under_way[self._directions.get(index)].pop(index, None)
        self.holders[index] = name

    def _see_new_value(self, site):
        index = site.index
        require(site.clock >= self._clocks[index], "exactly once", f"site {index} went back in time")
        require(self._workload.has_bits_of(site), "exactly once", f"site {index} has the wrong bits")
        self._clocks[index] = site.clock

    def _see_departure(self, index, direction, number):
        del self.holders[index]
        self.due_at[index], self._directions[index] = direction.receiver, direction
        self._under_way[direction][index] = number

    def _check_acknowledgements(self, name, envelope):
        packet = envelope.packet
        inwards = _Direction(envelope.receiver, envelope.receiver_joined, name, envelope.sender_joined)
        for index, number in self._under_way[inwards].items():
            is_acknowledged = number <= packet.received or number in packet.also_received
            require(not is_acknowledged, "one place", f"{name} acknowledged site {index}, and lost it")
