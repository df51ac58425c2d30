"""P99: a report has the run's curves, and no observable is dropped in silence.

Three sums begin with the same terms, and differ in their last. The figure "Observables in time" must have as
many colours of curves as it has when the same sums get short names. The control gives them short names twice.

Found by a model, in an independent test of the numerics.
"""

# The outcome is deterministic, so the expected failure is strict.

import re

from tests.open_bugs.circuit_files import brickwork, qasm
from tests.open_bugs.scenes import CONTROL, FOLDER, report, run, scratch, verdict

SUMS = [f"Z0 Z1 + Z1 Z2 + Z2 Z3 + Z3 Z4 + Z4 Z5 + {weight} Z{weight}" for weight in (2, 3, 4)]
steps = qasm(FOLDER / "steps.qasm", 6, [*brickwork(6, 2, 0.3), "barrier q;"] * 4)


def colours(observables):
    with scratch() as here:
        result = run(steps, 8, observables, at_barriers=True)
        report(result, here, "--figures", "figures", "--format", "svg")
        drawing = (here / "figures/series.svg").read_text()
    return len(set(re.findall(r"<path [^>]*clip-path[^>]*fill: none; stroke: (#\w+)", drawing)))


named = dict(zip("abc", SUMS, strict=False))
expected, found = colours(named), colours(named if CONTROL else SUMS)
assert expected >= len(SUMS), "the curves were not found in the figure"
verdict(found < expected, f"the figure has {len(SUMS) - expected + found} curves for {len(SUMS)} observables")
