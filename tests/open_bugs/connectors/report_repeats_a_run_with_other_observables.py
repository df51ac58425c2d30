"""Promised: a report has all that is needed to repeat its run.

The scene: a Hamiltonian is given in Python as one text, with a term on each line. The report's command, with
the report's `observables.txt`, then gives the first term under the Hamiltonian's name. An observable whose
name begins with # is left out. The control has the terms on one line, and another name.

The cause: `_repeat` in report/page.py joins the texts as they are. But in a file, a line that begins with a
minus is an observable of its own, and one that begins with # is a comment.

Found by a model, in an independent test of the clients.
"""

# The outcome is deterministic, so the expected failure is strict.

import html
import re
import shlex

import bondchain
from tests.open_bugs.scenes import CONTROL, FOLDER, conclude, differs, must, report, run

must("example", "ising", "quench.qasm", "--qubits", 30, "--layers", 4, cwd=FOLDER)
energy = (" " if CONTROL else "\n").join(f"-1.0 Z{i} Z{i + 1}" for i in range(29))
observables = {"energy": energy, "ones" if CONTROL else "# of ones": "n0 + n1"}
first = run(FOLDER / "quench.qasm", 16, observables)

command, listed = map(html.unescape, re.findall("<pre>(.*?)</pre>", report(first, FOLDER), re.DOTALL))
(FOLDER / "observables.txt").write_text(listed)
must(*shlex.split(command.replace("\\\n", ""))[1:], "--out", "again.json", cwd=FOLDER)
again = bondchain.load(FOLDER / "again.json").observables
conclude(
    [
        differs(name, again[name], value) if name in again else f"{name} is missing"
        for name, value in first.observables.items()
    ],
    "the report's command gives the same values",
)
