"""P99: no observable is dropped in silence.

A run has ten named observables. Each must be in the legend of its series, or else in that figure's caption.
The control has eight.

Found by a model, in an independent test in a browser.
"""

# The outcome is deterministic, so the expected failure is strict.

import re

from tests.open_bugs.circuit_files import brickwork, qasm
from tests.open_bugs.scenes import CONTROL, FOLDER, report, run, verdict

names = {f"curve{k}": f"Z0 + {k + 2} Z1" for k in range(8 if CONTROL else 10)}
steps = qasm(FOLDER / "steps.qasm", 6, [*brickwork(6, 2, 0.3), "barrier q;"] * 4)
page = report(run(steps, 8, names, at_barriers=True), FOLDER, "--figures", "figures", "--format", "svg")
shown = (FOLDER / "figures/series.svg").read_text() + " ".join(
    re.findall("<figcaption.*?</figcaption", page, re.S)
)
assert "curve0" in shown
missing = [name for name in names if name not in shown]
verdict(missing, f"the figure neither draws nor names {missing}")
