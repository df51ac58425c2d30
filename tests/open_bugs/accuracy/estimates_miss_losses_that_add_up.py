"""P117: an estimate counts what the cutoff has lost.

In two families of the calibration's traps, losses add up as amplitudes: the cutoff trims a pair on each bond
that it crosses, or a full bond cuts one turn again and again. Of five circuits of each, nine values in ten
should lie within their estimates. The control takes plain quenches.

Found in the project's own records.
"""

# The outcome is deterministic, so the expected failure is strict.

import numpy as np

from benchmarks.calibration.search import try_trap
from tests.open_bugs.scenes import CONTROL, verdict

shares = {}
for family in ["quenches"] if CONTROL else ["carried_pairs", "repeated_turns"]:
    findings = [try_trap(family, seed) for seed in range(5)]
    shares[family] = np.concatenate([each.errors <= each.estimates for each in findings]).mean()
covered = ", ".join(f"{share:.0%} of {family}" for family, share in shares.items())
verdict(min(shares.values()) < 0.9, f"the estimates cover {covered}")
