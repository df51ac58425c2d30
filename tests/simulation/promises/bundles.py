"""Where the entries of every spread site are, in one attempt. census.py follows the headers.

Each bundle that a header or a gather names is with the holder that it names, and together they have the
reference's bits. Only one try of a gate gives headers, and no other try's bundles are read. Whenever the
groups have said all and gather nothing, each bundle that a node holds is a header's or a present try's.
"""

from bondchain.mps.spread.bundles import Gathering, cut
from bondchain.mps.spread.header import BundleName, SiteHeader
from bondchain.protocol.groups import FetchBlocks, Knock, Standing
from tests.simulation.harness.world import require


class BundleCensus:
    def __init__(self, workload):
        self._workload = workload
        self._shares = {}  # By node: its share of the attempt,
        self._held = {}  # and the entries of its bundles, by name.
        self._spreads = {}  # By site, while it is spread.
        self._names = {}  # By site and clock: the bundles of that value.
        self._fetches = set()  # Those that have been seen.

    def see_holdings(self, name, share):
        """Call it first in each step. Returns the names of the bundles that the node has freed."""
        before = self._held.get(name, {})
        self._shares[name] = share
        self._held[name] = {each: held.entries for each, held in share.sites.group.bundles.held.items()}
        return before.keys() - self._held[name].keys()

    def see_value(self, site, spread):
        """Of a site that is new or has changed. Returns it whole."""
        if not spread:
            self._spreads.pop(site.index, None)
            return site
        self._spreads[site.index], names = spread, {each.name for each in spread.bundles}
        is_of_no_try = names == {
            BundleName(site.index, site.clock)
        }  # A member has kept a whole site's entries.
        is_first = is_of_no_try or self._names.setdefault((site.index, site.clock), names) == names
        require(is_first, "exactly once", f"two tries have given site {site.index} a header")
        for each in spread.bundles:
            self._require_held(each.name, each.holder, "a header")
        gathering = Gathering(SiteHeader(site, spread))
        for each in gathering.excerpts:
            gathering.place(each.number, cut(self._held[each.holder][each.bundle], each))
        return gathering.site()

    def see_freed(self, name, freed):
        for each in freed:
            require(not self._is_named(each, name), "blocks are held", f"{name} has freed {each}")

    def see_leave(self, name):
        self.see_freed(name, self._held.pop(name, ()))
        self._shares.pop(name, None)

    def see_envelope(self, envelope):
        fetch = envelope.packet.payload
        key = envelope.sender, envelope.sender_joined, envelope.receiver, getattr(fetch, "token", None)
        if type(fetch) is not FetchBlocks or key in self._fetches:
            return
        self._fetches.add(key)
        for name in fetch.gathered:
            self._require_held(name, envelope.receiver, "a gather")
        for name in (each.bundle for each in fetch.excerpts):
            is_final = name in self._names.get((name.site, name.clock), ())
            is_of_whole_site = name == BundleName(name.site, name.clock)
            require(
                is_final or is_of_whole_site, "exactly once", f"{name} is read, but no header has named it"
            )

    def check_none_is_forgotten(self, participants):
        """Returns whether there was anything to judge."""
        if not any(self._held.values()):
            return False
        if not all(name in self._shares and _is_at_rest(self._shares[name]) for name in participants):
            return False
        groups = {name: self._shares[name].sites.group for name in participants}
        dealt = {each for group in groups.values() for each in group.spread_gates.dealt}
        for name, group in groups.items():
            for each, held in group.bundles.held.items():
                is_needed = held.written_in in dealt or self._is_named(each, name)
                require(is_needed, "blocks are freed", f"{name} keeps {each}")
        return True

    def _is_named(self, name, holder):
        spread = self._spreads.get(name.site)
        return spread and any((each.name, each.holder) == (name, holder) for each in spread.bundles)

    def _require_held(self, name, holder, what):
        is_held = name in self._held.get(holder, ())
        require(is_held, "blocks are held", f"{what} names {name}, which {holder} lacks")


def _has_said_all(group_links):
    """But for what busy and idle nodes say alike, which moves no block."""
    links = [link for lane in group_links.lanes.values() for link in lane.by_peer.values()]
    unheard = (each.payload for link in links for each in link._unacknowledged.values())
    is_all_sent = not (group_links.inbox or any(link._unsent for link in links))
    return is_all_sent and all(type(each) in (Standing, Knock) for each in unheard)


def _is_at_rest(share):
    if not (share.sites and _has_said_all(share.group_links)):
        return False
    group = share.sites.group
    if not (group.readings.is_empty and share.sites.readings.queue.is_empty and share.links.are_settled):
        return False
    return not (group.gathers.under_way or group.gathers.waiting)
