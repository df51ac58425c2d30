"""Promised: a mean over shots comes with its standard error.

A dynamic circuit has 50 shots. The control is a ladder, whose values have bars.

Found by a model, in an independent test in a browser.
"""

from tests.open_bugs.circuit_files import qasm
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.pages import page_of
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict

path = qasm(
    FOLDER / "a.qasm",
    2,
    ["creg c[1];", "h q[0];", "" if CONTROL else "measure q[0] -> c[0];", "cx q[0],q[1];"],
)
options = ("--max-bond", "2,4") if CONTROL else ("--max-bond", 4, "--shots", 50, "--seed", 1)
with OneHost(FOLDER, "--nodes", 1) as cluster:
    job, result = cluster.finish(path, *options)
    with page_of(cluster, job) as browser:
        row = browser.sees("[aria-label=Observables] tr", "Z1")
verdict("±" not in row, f"the standard errors are {result.get('standard_errors')}, and the page has {row}")
