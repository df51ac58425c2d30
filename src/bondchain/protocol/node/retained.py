r"""The old values that a node retains of sites that run ahead, so that a checkpoint can be taken behind them.

A checkpoint needs every site at one layer. When a hot spot appears, cheap sites are hundreds of layers past
it before the leader can know, and the hot spot may need an hour to get where they are. So whoever holds a
site at every so many layers retains that value until the slowest site has passed the layer too. Sites are
immutable, so retaining one costs memory and no copying; and only cheap sites, which are small, get far ahead.

    layer ^  ========.               .========   the sites now
          |  - - - - -\- - - - - - -/- - - - -   retained
          |  - - - - - \- - - - - -/ - - - - -   retained: the next checkpoint can be here
          |             `========='              the hot spot
          +----------------------------------> site

A site that is too large to be retained waits instead, at the *large horizon*, which is a few layers ahead of
the slowest site. While it stands there, its present value can serve a checkpoint as a retained one would.

Nothing depends on these values but the age of the newest checkpoint, so any of them may be dropped.
run/run_ahead.py has the leader's side.
"""

from collections import Counter
from collections.abc import Iterable
from copy import copy

from bondchain.mps.site import Site
from bondchain.protocol.layout import NEVER
from bondchain.protocol.messages import Retention, TrackedSite

MOST_LAYERS_OFFERED = 8  # By one large site that waits. A checkpoint takes the nearest layer that will do.


class RetainedSites:
    def __init__(self) -> None:
        self.rule = Retention()
        self._largest_bytes = self.rule.largest_site_bytes
        self._by_layer: dict[int, list[Site]] = {}
        self.size_bytes = 0

    def counts(self) -> dict[int, int]:
        return {layer: len(sites) for layer, sites in self._by_layer.items()}

    def counts_with(self, parked: Iterable[TrackedSite], horizon: int) -> dict[int, int]:
        """The same, with the present values of the large sites among these, which have no gate under way."""
        counts = Counter(self.counts())
        for tracked in parked:
            if self.is_too_large(tracked.site):
                counts.update(self.newly_reached(copy(tracked), horizon)[:MOST_LAYERS_OFFERED])
        return dict(counts)

    def is_too_large(self, site: Site) -> bool:
        """So is any spread site, whose header has no entries."""
        return not 0 < site.tensor.data.nbytes <= self._largest_bytes

    def follow(self, rule: Retention) -> None:
        self.rule, self._largest_bytes = rule, rule.largest_site_bytes
        for layer in [layer for layer in self._by_layer if layer < rule.from_layer]:
            self.take(layer)

    def next_layer(self, layer: int) -> int:
        """The next layer above this one at which values are retained."""
        every = self.rule.every_layers
        return (layer // every + 1) * every if every else NEVER

    def newly_reached(self, tracked: TrackedSite, horizon: int) -> range:
        """The layers at which this site's present value is due. Each is given once for each site."""
        if not (every := self.rule.every_layers):
            return range(0)
        last = min(tracked.layer, horizon) // every * every
        if last <= tracked.retained_through:
            return range(0)
        lowest = max(tracked.retained_through + 1, tracked.site.layer, self.rule.from_layer)
        tracked.retained_through = last
        first = lowest + -lowest % every  # Rounded up to a retained layer.
        return range(first, last + 1, every)

    def add(self, layer: int, site: Site) -> None:
        if layer >= self.rule.from_layer:
            self._by_layer.setdefault(layer, []).append(site)
            self.size_bytes += site.tensor.nbytes
        while self.size_bytes > self.rule.most_bytes:
            self.take(min(self._by_layer, key=_worth))

    def take(self, layer: int) -> list[Site]:
        sites = self._by_layer.pop(layer, [])
        self.size_bytes -= sum(site.tensor.nbytes for site in sites)
        return sites


def _worth(layer: int) -> tuple[int, int]:
    """A layer is of use only if every node retains it, so nodes that lack room must all drop the same ones.

    They drop every other layer, farthest first, which doubles the spacing of the rest.
    """
    power_of_two = layer & -layer  # The highest that divides it.
    return power_of_two, -layer
