"""P29: a bar holds the exact value, or says "not converged".

Twenty-five weak pairs, which both caps drop, are gathered on one qubit, and move on together. The exact value
is known to within 1e-4. The control has caps that keep the pairs.

Found in the project's own records.
"""

from tests.open_bugs.scenes import CONTROL, run, verdict
from tests.results.test_moving_cuts import moving_pairs

circuit, name, exact = moving_pairs(25, 1, 5)
result = run(circuit, [32, 64] if CONTROL else [2, 4], name, keep_order=True)
error, bar = abs(result.values[0] - exact), result.errors[0]
verdict(error > bar + 1e-4, f"the value is off by {error:.2g}, and its bar is {bar:.2g}")
