"""Promised: a circuit of more than 1e8 gates is refused, with the reason and the fix.

A loop of ten million steps, a slip of a few zeros, calls a subroutine of 39 two-qubit gates with the step's
number. That is 3.9e8 gates in a file of 1 KB. It must be refused for its size within 20 s.
With --control the angle does not depend on the step.

Found by a model, in an independent test of limits and guards.
"""

import subprocess
import tempfile
import time
from pathlib import Path

import psutil

from tests.open_bugs.scenes import BONDCHAIN, CONTROL, verdict

ANGLE = "0.1" if CONTROL else "0.1 * i"
BODY = "".join(f"  crx(t) q[{at}], q[{at + 1}];\n" for at in range(39))
TEXT = f"""OPENQASM 3.0;
include "stdgates.inc";
def step(qubit[40] q, float t) {{
{BODY}}}
qubit[40] q;
for int i in [0:9999999] {{ step(q, {ANGLE}); }}
"""

with tempfile.TemporaryDirectory() as folder:
    (path := Path(folder, "ramp.qasm")).write_text(TEXT)
    began = time.monotonic()
    run = subprocess.Popen(
        [BONDCHAIN, "reference", path, "--max-bond", "4"], stderr=subprocess.PIPE, text=True
    )
    try:
        said = run.communicate(timeout=20)[1]
    except subprocess.TimeoutExpired:
        family = [psutil.Process(run.pid), *psutil.Process(run.pid).children(recursive=True)]
        held_mib = max(each.memory_info().rss for each in family) >> 20
        run.kill()
        verdict(True, f"3.9e8 gates are not refused after 20 s, and the compiler holds {held_mib} MiB")
    verdict(
        "100,000,000" not in said,
        f"after {time.monotonic() - began:.0f} s: {said.partition('qasm')[2][:90]!r}",
    )
