"""What the gates of one layer cost in time, if a group of nodes shares them. It works on arrays too.

The balancer, `bondchain plan` and benchmarks/target_model.py all go by this. Like cost.py, it needs only
bonds and a fill. The owner of a gate knows its true components, and deals by those (spread/dealing.py).

    a node     |- fetch -|===== the largest component =====|= write =|
    another    |- fetch -|== a component ==|== another ====|= write =|
                         |---- fetch ----|

Each node has its share of the work, and its link carries the blocks that it lacks. No layer is done sooner
than its largest component, unless that is cut into *slices*, which must exchange their rows.
"""

from typing import NamedTuple

import numpy as np

from bondchain.mps.cost import speedup
from bondchain.mps.tensor import Array

# By fill, of real gates with two charges, U(1), Z2 and no symmetry: the share of the work that the largest
# component has, and the second. Then how many sites' worth of bytes the largest lacks, and its matrix has.
# These and the next few are fitted to benchmarks/spread_layers.py.
FILLS = (0.06, 0.22, 0.5, 1.0)
LARGEST_SHARES, SECOND_SHARES = (0.21, 0.37, 0.5, 1.0), (0.18, 0.3, 0.5, 0.0)
READ_SITES, MATRIX_SITES = (0.6, 1.3, 1.0, 1.0), (0.35, 0.7, 1.0, 2.0)
LEAST_RIGHT_SHARES = 0.5, 0.6, 1.0, 1.0  # What a slice reads, of its component's blocks of the right site.
REPEATED_SHARE = 0.27  # Of a component's work: the reduction, which each of its slices does.
EXCHANGED_MATRICES = 2.8  # Slices exchange the matrix, half its Gram matrix and the vectors, on busy links.
READ_TWICE_SHARE = 0.9  # Most blocks are read by two components.
AFFINITY_POWER = 0.6  # Parts follow their blocks, so n nodes find n ** -0.6 of the group's own at hand.
APART_COST = 1.15  # Components take so many times as long apart as together.
CORE_WORTH = 0.885  # What each further core adds to a node that has several components.
CPU_S_PER_BYTE = 1e-9  # Of a block's two ends together.
OVERLAP_POWER = 4  # Where the largest component takes as long as a node's share, others get in its way.
ROUNDS_S, ROUNDS_DELAYS = 0.04, 6  # What a spread gate takes however small it is, and its waits for messages.
LEAST_GAIN = 1.25  # Groups must be so many times as fast, since this model is rough.


class Load(NamedTuple):
    """The gates that one range has in a layer."""

    work_s: Array  # Their core time,
    small_work_s: Array  # that of those which are too small to be spread,
    largest_s: Array  # and that of the largest.
    sites_bytes: Array  # Of one site for each gate.
    largest_bytes: Array
    entering_bytes: Array  # Of the sites that come from other ranges.


class Nodes(NamedTuple):
    """Those of a group."""

    size: Array
    speed: Array | float  # Of the mean one, where 1 is typical.
    threads: float
    bytes_per_s: float  # Of each one's link.
    delay_s: float


def is_too_small(cost_s: Array, threads: float) -> Array:
    """Would spreading a gate of this core time gain nothing on any links?"""
    return np.asarray(cost_s / speedup(cost_s, threads) < 2 * LEAST_GAIN * ROUNDS_S)


def layer_s(load: Load, fill: float, nodes: Nodes) -> Array:
    """A group of one runs its gates whole."""
    return np.where(nodes.size > 1, _spread_s(load, fill, nodes), _whole_s(load, nodes))


def _whole_s(load: Load, nodes: Nodes) -> Array:
    """The more gates a node has, the more of a site's crossing they hide."""
    crossing_s = load.entering_bytes / nodes.bytes_per_s
    work_s = load.work_s + CPU_S_PER_BYTE * load.entering_bytes
    computing_s = np.maximum(work_s / _cores(nodes), load.largest_s / speedup(load.largest_s, nodes.threads))
    unhidden_s = crossing_s * load.largest_s / (load.work_s + 1e-12)
    return np.asarray(np.maximum(computing_s / nodes.speed + unhidden_s, crossing_s))


def _spread_s(load: Load, fill: float, nodes: Nodes) -> Array:
    count = nodes.size
    read_bytes = 2 * load.sites_bytes * (1 + READ_TWICE_SHARE * (1 - 1 / count))
    own_bytes = np.maximum(2 * load.sites_bytes - load.entering_bytes, 0)
    fetched_bytes = (read_bytes - own_bytes / count**AFFINITY_POWER) / count
    work_s = np.maximum(APART_COST * load.work_s / count, load.small_work_s) + CPU_S_PER_BYTE * fetched_bytes
    # Fetching and computing hide each other only in part.
    shared_s = np.hypot(work_s / _cores(nodes) / nodes.speed, fetched_bytes / nodes.bytes_per_s)
    largest_s, second_s = (
        _component_s(load, fill, nodes, float(np.interp(fill, FILLS, shares)))
        for shares in (LARGEST_SHARES, SECOND_SHARES)
    )
    rounds_s = ROUNDS_S + ROUNDS_DELAYS * nodes.delay_s
    longest_s = np.maximum(largest_s, second_s)
    return np.asarray((shared_s**OVERLAP_POWER + longest_s**OVERLAP_POWER) ** (1 / OVERLAP_POWER) + rounds_s)


def _component_s(load: Load, fill: float, nodes: Nodes, share: float) -> Array:
    """Of one that has this share of the largest gate: whole, or in slices that are each a node's due."""
    cost_s = share * load.largest_s
    computing_s = cost_s / speedup(cost_s, nodes.threads) / nodes.speed
    site_s = load.largest_bytes / nodes.bytes_per_s * share / np.interp(fill, FILLS, LARGEST_SHARES)
    read_s, matrix_s = (site_s * np.interp(fill, FILLS, sites) for sites in (READ_SITES, MATRIX_SITES))
    own_share = 1 / np.maximum(1, nodes.size * cost_s / (load.work_s + 1e-12))
    right_share = np.maximum(own_share, np.interp(fill, FILLS, LEAST_RIGHT_SHARES))
    sliced_s = (
        computing_s * (REPEATED_SHARE + (1 - REPEATED_SHARE) * own_share)
        + read_s * (right_share + own_share) / 2
        + EXCHANGED_MATRICES * matrix_s * (1 - own_share)
    )
    return np.asarray(np.minimum(computing_s + read_s, sliced_s))


def _cores(nodes: Nodes) -> float:
    return 1 + CORE_WORTH * (nodes.threads - 1)
