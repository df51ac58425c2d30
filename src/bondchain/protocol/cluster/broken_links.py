"""Noticing that the workers cannot reach each other, though all of them answer the leader.

One broken link, or one machine that is cut off, is dealt with by avoiding a machine. If most links are
broken, as behind a wrong firewall rule, that would cost every run an attempt for each machine. So the leader
pools what all runs have seen. The workers are *apart* if the broken links touch most of the busy machines,
and no one machine explains them all. So are a cluster's only two, while their link is broken. Each run then
keeps to one machine, and files go by way of the leader's.

A link is forgotten once sites or a copy have crossed it again. While the workers are apart, few runs try one.
But second copies do, and so tell whether it is still broken.
"""

from collections.abc import Callable, Collection

from bondchain.protocol.cluster.backoff import Backoff, Why

# For so long a broken link is remembered, and the workers count as apart. It is longer than between two
# checkpoints, and than a machine is first avoided for a broken link, since no run tries its others meanwhile.
GRACE_PERIODS = 12
WAITS_REMEMBERED = 4  # A link that took long to find is kept so many times that longer, as the next will too.


class BrokenLinks:
    def __init__(self, backoff: Backoff, grace_s: float, working_machines: Callable[[], set[str]]) -> None:
        self._backoff, self._grace_s, self._working_machines = backoff, grace_s, working_machines

    @property
    def are_workers_apart(self) -> bool:
        if self._are_most_links_broken:
            return True
        return bool(links := self._links()) and self._working_machines() in links

    @property
    def _are_most_links_broken(self) -> bool:
        return self._backoff.holds("", Why.WORKERS_APART)

    def see_broken(
        self, one: str, other: str, busy_machines: Collection[str], found_after_s: float = 0.0
    ) -> None:
        """Sites that one machine has sent to another have gone unanswered."""
        self._add(one, other, WAITS_REMEMBERED * found_after_s)
        links = self._links()
        touched = set[str]().union(*links)
        is_one_machines_fault = bool(set.intersection(*links))
        touches_most = 2 * len(touched) > len(touched.union(busy_machines))
        if touches_most and not is_one_machines_fault:
            self._keep_apart()

    def see_working(self, one: str, other: str) -> None:
        """While most are broken, one link that works says too little: a rack's own links may."""
        if not self._are_most_links_broken:
            self._backoff.remove(_link(one, other), Why.LINK_BROKEN)

    def see_copy(self, source: str, target: str, has_arrived: bool) -> None:
        """While the workers are apart, a copy that arrives shows that they no longer are.

        It counts only between two machines that had broken links, since coordinators reach them all.
        """
        if has_arrived:
            self.see_working(source, target)
        elif self.are_workers_apart and {source, target} == self._working_machines():
            self._add(source, target)
        if source == target or not self._are_most_links_broken:
            return
        if not has_arrived:
            self._add(source, target)
            self._keep_apart()
        elif set[str]().union(*self._links()) >= {source, target}:
            self._backoff.clear(Why.LINK_BROKEN)
            self._backoff.clear(Why.WORKERS_APART)

    def _add(self, one: str, other: str, extra_s: float = 0.0) -> None:
        self._backoff.add(_link(one, other), Why.LINK_BROKEN, GRACE_PERIODS * self._grace_s + extra_s)

    def _keep_apart(self) -> None:
        for link in self._backoff.details(Why.LINK_BROKEN):
            self._backoff.add(link, Why.LINK_BROKEN, GRACE_PERIODS * self._grace_s)
        self._backoff.add("", Why.WORKERS_APART, GRACE_PERIODS * self._grace_s)

    def _links(self) -> list[set[str]]:
        return [set(link.split()) for link in self._backoff.details(Why.LINK_BROKEN)]


def _link(one: str, other: str) -> str:
    return " ".join(sorted((one, other)))
