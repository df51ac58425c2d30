"""P15, P30: no run is stranded for arithmetic that is the same. The fingerprint depends on code, not on its
use.

Two fresh copies of one installation each make a first run: one in a script, one at Python's prompt after a
sum was shown. Then `bondchain arithmetic` is asked of both. In the control run both begin in a script.

Found by a model, in an independent test of inputs and dependencies.
"""

import os
import subprocess
import sys

from tests.open_bugs.circuit_files import QELIB
from tests.open_bugs.scenes import CONTROL, conclude, copy_of_source, file_of, must, no_scene, short

circuit, found = file_of(f"{QELIB}qreg q[2];\nh q[0];\ncx q[0],q[1];\n"), []
typed = f"1 + 1\nimport bondchain\nprint(bondchain.run({str(circuit)!r}, 4).values, bondchain.__file__)\n"
for name, flags in ("one", []), ("other", [] if CONTROL else ["-i"]):
    source = copy_of_source(name)
    own = {
        "PYTHONPATH": str(source),
        "HOME": str(source.parent),
        "XDG_CACHE_HOME": str(source.parent / "cache"),
    }
    done = subprocess.run(
        [sys.executable, *flags], input=typed, text=True, capture_output=True, env=os.environ | own
    )
    if str(source) not in done.stdout:
        no_scene(f"the first run failed: {short(done.stderr[-400:])}")
    found.append(must("arithmetic", env=os.environ | own))
problem = (
    found[0] != found[1]
    and f"the same code has arithmetic {found[0]} in one copy and {found[1]} in the other"
)
conclude([problem], "both copies have the same arithmetic")
