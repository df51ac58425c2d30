"""Where every site is. In each attempt it is in exactly one place, and it has the reference's bits.

A site leaves when its packet is first on the wire, and arrives when it turns up in a node's memory.
"""

from collections import defaultdict

from bondchain.protocol.effects import Send
from bondchain.protocol.messages import Envelope, sites_in
from tests.simulation.harness.world import require


class _Attempt:
    def __init__(self, plan, workload, gate_index):
        self.workload = workload
        self.due_at = {  # Where each site that no node holds must turn up next.
            index: name
            for name, participant in plan.participants.items()
            for index in range(*participant.loads)
        }
        self.clocks = [workload.clock_at(index, gate_index) for index in range(workload.site_count)]
        self.holders = {}
        self.numbers_seen = defaultdict(int)  # By link.
        self.on_links = defaultdict(dict)  # By link: the packet's number for each site under way.
        self.link_of = {}


class Census:
    def __init__(self, world, ledger):
        self._world, self._ledger = world, ledger
        self._attempts = {}
        self._held = defaultdict(dict)  # By process, then by (run, attempt, joined), then by index.

    def begin(self, run, workload, gate_index):
        self._attempts[run.id, run.plan.attempt] = _Attempt(run.plan, workload, gate_index)

    def see_leave(self, run, names):
        attempt = self._attempts[run.id, run.plan.attempt]
        for index, name in (attempt.due_at | attempt.holders).items() if names else ():
            require(name not in names, "one place", f"{name} left {run.id} with site {index}")
        self._world.tally["nodes that left a running attempt"] += len(names)

    def see_step(self, process, effects):
        before, now = self._held[process], {}
        for run, part in process.core.run_shares.items():
            if part.node_sites:
                now[run, part.plan.attempt, part.joined] = [
                    each.site for each in part.node_sites.tracked_sites()
                ]
        envelopes = [e.message for e in effects if type(e) is Send and type(e.message) is Envelope]
        if now == before and not envelopes:
            return
        self._held[process] = now
        for key, sites in now.items():
            own = [each for each in envelopes if (each.run, each.attempt, each.sender_joined) == key]
            self._count(process.name, self._attempts[key[:2]], before.get(key, ()), sites, own)
        for run, attempt, joined in before.keys() - now.keys():
            plan = self._ledger.runs[run].plan if run in self._ledger.runs else None
            is_live = plan is not None and plan.attempt == attempt
            has_failed = run in process.core.run_shares and process.core.run_shares[run].joined == joined
            dropped = is_live and before[run, attempt, joined] and not has_failed
            require(not dropped, "one place", f"{process.name} dropped its sites of {run}")

    def _count(self, name, attempt, before, resting, envelopes):
        leaving = []
        for envelope in envelopes:
            link = name, envelope.sender_joined, envelope.receiver, envelope.receiver_joined
            if envelope.packet.number > attempt.numbers_seen[link]:
                attempt.numbers_seen[link] = envelope.packet.number
                for tracked in sites_in(envelope.packet.payload):
                    leaving.append((tracked.site, link, envelope.packet.number))
        held, sites = {site.index: site for site in before}, resting + [site for site, *_ in leaving]
        indices = {site.index for site in sites}
        require(len(indices) == len(sites), "one place", f"{name} has doubled a site")
        require(held.keys() <= indices, "one place", f"{name} has lost one of its sites")

        for site in sites:
            index = site.index
            if held.get(index) is site:
                continue
            if index not in held:
                require(
                    attempt.due_at.pop(index, None) == name, "one place", f"site {index} came from nowhere"
                )
                require(site.clock == attempt.clocks[index], "exactly once", f"site {index} skipped in time")
                attempt.on_links[attempt.link_of.get(index)].pop(index, None)
                attempt.holders[index] = name
            require(site.clock >= attempt.clocks[index], "exactly once", f"site {index} went back in time")
            require(attempt.workload.has_bits_of(site), "exactly once", f"site {index} has the wrong bits")
            attempt.clocks[index] = site.clock
        for site, link, number in leaving:
            del attempt.holders[site.index]
            attempt.due_at[site.index], attempt.link_of[site.index] = link[2], link
            attempt.on_links[link][site.index] = number

        for envelope in envelopes:
            back = envelope.receiver, envelope.receiver_joined, name, envelope.sender_joined
            for index, number in attempt.on_links[back].items():
                is_acknowledged = (
                    number <= envelope.packet.received or number in envelope.packet.also_received
                )
                require(not is_acknowledged, "one place", f"{name} acknowledged site {index}, and lost it")
