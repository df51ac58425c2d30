"""What bonds to expect of a run, by its settings. No bit depends on this file.

A run with only a cap is expected to fill it. Under a threshold the cap is a mere limit, which may be huge.
"""

import math

from bondchain.mps.gate import THRESHOLD_BOND, Truncation

# If k states all pass a threshold, it is at most 256²/k³. Random gates took bonds to this share of that k,
# and long quenches to 0.3 to 0.5 of it.
FILLED_SHARE = 0.6
FIRST_GUESS = 256  # Runs whose bonds stay smaller take little of anything.
ROOM_TO_GROW = 2  # Beyond the power of two above its widest bond. So a state may grow at least fourfold.


def saturated_bond(truncation: Truncation) -> int:
    """The bond at which a run would level off if its entanglement grew for ever."""
    if not truncation.threshold:
        return truncation.max_bond
    widest = THRESHOLD_BOND ** (2 / 3) / truncation.threshold ** (1 / 3)
    return min(truncation.max_bond, math.ceil(FILLED_SHARE * widest))


def expected_bond(truncation: Truncation, widest_now: float = 1) -> int:
    """The bond to make room for. Under a threshold it rises in steps, as the run shows what it needs."""
    if not truncation.threshold:
        return truncation.max_bond
    grown = ROOM_TO_GROW << math.ceil(math.log2(max(1, widest_now)))
    return max(math.ceil(widest_now), min(saturated_bond(truncation), max(FIRST_GUESS, grown)))
