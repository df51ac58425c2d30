"""P117: an estimate says how far off a value probably is.

In the calibration's circuits with a weak link, at caps up to 32, the two caps can tell too little. No value
should be off by ten estimates. The control takes plain quenches.

Found in the project's own records.
"""

from benchmarks.calibration.search import try_trap
from tests.open_bugs.scenes import CONTROL, verdict

miss = try_trap("quenches" if CONTROL else "weak_links", seed=15).error_in_estimates
verdict(miss > 10, f"a value is off by {miss:.1f} estimates")
