"""Promised: a live page shows the run's result.

The page of a finished ladder is open while the ladder is extended. The control loads the page again.

Found by a model, in an independent test in a browser.
"""

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.pages import page_of
from tests.open_bugs.scenes import CONTROL, FOLDER, verdict, within

command = brick_file(FOLDER / "a.qasm", 8, 12, 0.9), "--key", "k", "--observe", "Z3", "--max-bond"
with OneHost(FOLDER, "--nodes", 1) as cluster:
    job, result = cluster.finish(*command, "2,3")
    with page_of(cluster, job) as browser:
        browser.sees("[aria-label=Observables] tr", "Z3")
        _, extended = cluster.finish(*command, "2,3,16")
        if CONTROL:
            browser.refresh()
        browser.sees(".figures div", "cap 16")
        browser.sees(".title .badge", "done")
        old, wanted = (f"{each['observables']['Z3']:.10f}" for each in (result, extended))
        assert old != wanted
        within(5, lambda: wanted in browser.sees("[aria-label=Observables] tr", "Z3"))
        row = browser.sees("[aria-label=Observables] tr", "Z3")
verdict(old in row, f"cap 3 has {old} and cap 16 has {wanted}. Beside cap 16, the page has {row}")
