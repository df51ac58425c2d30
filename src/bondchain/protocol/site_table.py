"""What a node's reports say about each of its sites, at a cost that does not grow with the run's width.

A row takes a few microseconds under the node's lock, and any piece of news makes a report. So only a narrow
range is described afresh every time. A wide one is described a page at a time, and reports repeat a page
until the next is due. The leader keeps the newest row that it has had of each site (progress.py).
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from bondchain.mps.cost import precision_cost
from bondchain.mps.fidelity import pessimistic_log_of
from bondchain.mps.site import Array
from bondchain.protocol.messages import Traveller
from bondchain.protocol.segment import Segment

NARROW_SITES = 256
PAGE_SITES = 2048
PAGE_EVERY_S = 0.25  # So a wide run takes a few percent of a core.


class Columns(NamedTuple):
    """The fields of a RunReport that have an entry for each site."""

    sites: Array
    discarded: Array
    pessimistic_logs: Array
    fills: Array
    precision_costs: Array


def describe(travellers: Sequence[Traveller]) -> Columns:
    sites = [traveller.site for traveller in travellers]
    rows = [
        (site.index, site.clock, site.layer, traveller.layer, site.tensor.shape[0])
        for site, traveller in zip(sites, travellers, strict=True)
    ]
    return Columns(
        np.array(rows, np.int64).reshape(-1, 5),
        np.array([site.discarded for site in sites]),
        np.array([pessimistic_log_of(site) for site in sites]),
        np.array([site.tensor.fill for site in sites]),
        np.array([precision_cost(site.tensor) for site in sites]),
    )


NO_SITES = describe([])


class SiteTable:
    def __init__(self) -> None:
        self._page = NO_SITES
        self._undescribed: list[Traveller] = []  # The rest of this round of pages.
        self._due_s, self._finished_tasks = -math.inf, 0

    def columns(self, segment: Segment, now_s: float) -> Columns:
        if segment.site_count <= NARROW_SITES:
            self._undescribed = []
            return describe(list(segment.travellers()))
        # It may have run into the horizon, which the leader will not raise before it knows.
        has_just_stopped = not segment.gates and segment.finished_tasks != self._finished_tasks
        if now_s >= self._due_s or has_just_stopped:
            waiting = self._undescribed or list(segment.travellers())
            self._page, self._undescribed = describe(waiting[:PAGE_SITES]), waiting[PAGE_SITES:]
            self._due_s, self._finished_tasks = now_s + PAGE_EVERY_S, segment.finished_tasks
        return self._page
