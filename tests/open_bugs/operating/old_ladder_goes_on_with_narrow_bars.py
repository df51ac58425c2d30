"""P29, P29a, P71a: bars hold the exact value, also where both caps share the cutoff's error.

Commit b0c0a14 was killed in the middle of a ladder, and today's release goes on with `--new-arithmetic`.
The control runs the same command in a new folder.

Found by a model, in an independent test of the operator's tools. The cause: those sites have no
`path_amplitude`, `reweighted`, `crossed_weight` or `undone`, and mps/site.py reads them as 0. Old readings
and old saved states get worst cases for what they lack, but old checkpoints do not.
"""

import json

from tests.open_bugs.circuit_files import exact_z
from tests.open_bugs.scenes import CONTROL, FOLDER, must, unpack, verdict

unpack("b0c0a14-ladder", FOLDER)
job = "circuit.qasm", "--cutoff", 1e-10, "--max-bond", "64,128", "--nodes", 2, "--new-arithmetic"
must("run", *job, "--dir", "new" if CONTROL else "ladder", "--out", "out.json", cwd=FOLDER)
result = json.loads((FOLDER / "out.json").read_text())
exact = {f"Z{q}": value for q, value in enumerate(exact_z(FOLDER / "head.qasm"))}
bars = {name: bar for name, bar in result["error_bars"].items() if bar is not None}
off = [abs(result["observables"][name] - exact[name]) / bar for name, bar in bars.items()]
verdict(
    (missed := sum(each > 1 for each in off)) > 1,
    f"{missed} of {len(bars)} bars miss the exact value, which is up to {max(off, default=0):.2g} bars away. "
    f"The warnings are {result['warnings']}",
)
