"""The views that one node holds for one local reading, until steps take them.

Each view is read alone, by the owner of its site. If it belongs to a pair that is read, it also waits for its
neighbour, at the owner of the pair's right site. So a site's old value is held only until both of its
neighbours have come as far.
"""

from collections.abc import Container

from bondchain.mps.spread.header import SiteHeader
from bondchain.mps.views import ENTRIES, INDEX, SiteView
from bondchain.readout.steps import Views

# The entries of the pairs in one step, and of the views that it reads alone. Either takes a few milliseconds.
MOST_PAIR_ENTRIES, MOST_ALONE_ENTRIES = 2**18, 2**21


class ViewPool:
    def __init__(self, pairs: Container[int]) -> None:
        """`pairs` has the left site of each that is read."""
        self._pairs, self._ready = pairs, Views()
        self._lefts: dict[int, SiteView] = {}  # These two wait for the other site of their pair.
        self._rights: dict[int, SiteView] = {}
        self._headers: dict[int, SiteHeader] = {}
        self.spread_pairs: list[Views] = []  # No step can read these. The caller takes them.

    @property
    def has_work(self) -> bool:
        return bool(self._ready.alone or self._ready.lefts)

    @property
    def is_empty(self) -> bool:
        return not (self.has_work or self._lefts or self._rights)

    @property
    def nbytes(self) -> int:
        return self._everything().nbytes

    def add(self, views: Views, owned: range) -> list[tuple[int, Views]]:
        """Returns those that belong on other nodes, each with the site whose owner is to get it."""
        new = [view for view in views.new if view[INDEX] in owned]
        leaving = [(view[INDEX], Views(new=[view])) for view in views.new if view[INDEX] not in owned]
        self._ready.alone += new
        for view in views.alone:
            if view[INDEX] in owned:
                self._ready.alone.append(view)
            else:
                leaving.append((view[INDEX], Views(alone=[view])))
        if not self._pairs:
            return leaving
        self._headers |= views.headers
        for view in views.lefts + [view for view in new if view[INDEX] in self._pairs]:
            if (index := view[INDEX]) + 1 not in owned:
                leaving.append((index + 1, self._with_headers([view], [])))
            elif right := self._rights.pop(index, None):
                self._add_pair(view, right)
            else:
                self._lefts[index] = view
        for view in views.rights + [view for view in new if view[INDEX] - 1 in self._pairs]:
            if (index := view[INDEX]) not in owned:
                leaving.append((index, self._with_headers([], [view])))
            elif left := self._lefts.pop(index - 1, None):
                self._add_pair(left, view)
            else:
                self._rights[index - 1] = view
        return leaving

    def _add_pair(self, left: SiteView, right: SiteView) -> None:
        if left[ENTRIES].size and right[ENTRIES].size:
            self._ready.lefts.append(left)
            self._ready.rights.append(right)
        else:
            self.spread_pairs.append(self._with_headers([left], [right]))

    def _with_headers(self, lefts: list[SiteView], rights: list[SiteView]) -> Views:
        blank = (view[INDEX] for view in lefts + rights if not view[ENTRIES].size)
        return Views([], [], lefts, rights, {index: self._headers[index] for index in blank})

    def take(self, one_only: bool) -> Views:
        """The work of one step. Its `lefts` and `rights` make pairs, in order."""
        ready = self._ready
        pair_count = _count_within(ready.lefts, 0 if one_only else MOST_PAIR_ENTRIES)
        alone_count = _count_within(ready.alone, 0 if one_only else MOST_ALONE_ENTRIES)
        if pair_count and (one_only or pair_count < len(ready.lefts)):  # Other threads can take the rest.
            alone_count = 0
        taken = Views([], ready.alone[:alone_count], ready.lefts[:pair_count], ready.rights[:pair_count])
        del ready.alone[:alone_count], ready.lefts[:pair_count], ready.rights[:pair_count]
        return taken

    def take_all(self) -> Views:
        """For `add`, once the node owns other sites."""
        views = self._everything()
        self._ready, self._lefts, self._rights = Views(), {}, {}
        return views

    def _everything(self) -> Views:
        ready = self._ready
        lefts, rights = [*ready.lefts, *self._lefts.values()], [*ready.rights, *self._rights.values()]
        return Views([], ready.alone, lefts, rights, self._headers)


def _count_within(views: list[SiteView], most_entries: int) -> int:
    """How many of the first have no more entries between them. The very first always counts."""
    for count, view in enumerate(views):
        if (most_entries := most_entries - view[ENTRIES].size) < 0:
            return max(1, count)
    return len(views)
