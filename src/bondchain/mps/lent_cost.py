"""What a gate costs in time if other nodes compute some of its components.

The balancer, `bondchain plan` and benchmarks/target_model.py all go by this. Like cost.py, it needs only
bonds and a fill. The borrower knows the true components, and decides by those which of them go.

    owner    |= own work =|======== its components ========|= own work =|
    lender                |-- out --|=== a component ===|-- back --|

The owner lends so much that both lines end together. All bytes cross the owner's one link, and no node can
be done sooner than the largest component that it has, unless that is cut into *slices* (loans/).
"""

import math
from functools import cache

import numpy as np

# By fill: the share of a gate's work that its largest component has, and its second. These are of real gates
# with two charges, U(1), Z2 and no symmetry.
FILLS = (0.06, 0.22, 0.5, 1.0)
LARGEST_SHARES, SECOND_SHARES = (0.23, 0.41, 0.5, 1.0), (0.18, 0.36, 0.5, 0.0)
OWN_SHARE = 0.24  # Of a gate's time: its checks, its copies and the waits between rounds. It is a fit.
SITES_MOVED = 3.4  # The bytes that go out and come back, in sites, for each gate's worth of work.
# The share of its component that every slice repeats, and the sites that it is sent: if slices share only the
# last products, and if they share the first ones too. See loans/slicing.py.
WAYS_TO_SLICE = (0.54, 2.0), (0.27, 4.0)
UNHIDDEN_SHARE = 0.8  # Of the time that those bytes take. The rest passes while other slices compute.
LOAN_S, LOAN_DELAYS = 0.04, 4  # What a loan takes however small it is, and how often it crosses the link.
# Lending must make a gate this many times as fast, as the model is rough and sites need the links too.
LEAST_GAIN = 1.25
LEAST_FURTHER_GAIN = 1.04  # And so must each further lender.
MOST_LENDERS = 8


def lent_gate_s(
    alone_s: float, site_bytes: float, fill: float, lender_count: float, bytes_per_s: float, delay_s: float
) -> float:
    """The time of a gate that takes `alone_s` on its own node, with the help of so many more such nodes.

    The count may be a fraction, where several gates share a lender.
    """
    largest, second = _largest_shares(round(fill, 3))
    parts_s, site_s = (1 - OWN_SHARE) * alone_s, site_bytes / bytes_per_s
    link_s = SITES_MOVED * site_s
    lent_share = min(
        1 - largest,
        lender_count * parts_s / (lender_count * (parts_s + link_s) + parts_s),
        (1 - second) * parts_s / (parts_s + link_s),
    )
    best_s = (1 - lent_share) * parts_s

    # With nodes to spare, the largest components are cut into slices. Each slice is sent the inputs.
    for slice_count in range(2, 1 + math.floor((1 + lender_count) * largest)):
        for repeated_share, sites_each in WAYS_TO_SLICE:
            computing_s = largest * parts_s * (repeated_share + (1 - repeated_share) / slice_count)
            sending_s = (1 - largest / slice_count) * link_s + (slice_count - 1) * sites_each * site_s
            best_s = min(best_s, computing_s + UNHIDDEN_SHARE * sending_s)
    return min(alone_s, OWN_SHARE * alone_s + best_s + LOAN_S + LOAN_DELAYS * delay_s)


@cache
def _largest_shares(fill: float) -> tuple[float, float]:
    return float(np.interp(fill, FILLS, LARGEST_SHARES)), float(np.interp(fill, FILLS, SECOND_SHARES))


def useful_lenders(alone_s: float, site_bytes: float, fill: float, bytes_per_s: float, delay_s: float) -> int:
    """How many nodes are worth lending to such a gate. 0 if lending does not pay."""
    count, time_s = 0, alone_s
    for more in range(1, MOST_LENDERS + 1):
        with_more_s = lent_gate_s(alone_s, site_bytes, fill, more, bytes_per_s, delay_s)
        if LEAST_FURTHER_GAIN ** (more - count) * with_more_s < time_s:
            count, time_s = more, with_more_s
    return count if LEAST_GAIN * time_s <= alone_s else 0
