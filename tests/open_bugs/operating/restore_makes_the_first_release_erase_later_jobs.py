"""P82, P73a: a restore erases nothing, and an earlier release can open its restored store.

Releases before 0.2 erase, as they start, every run up to the store's `last_run` that the store lacks. Today's
`store restore` raises that number by 100,000 in their backups too, so whoever goes back to such a release
loses all later jobs. This scene shows only the cause, since the rest needs that release. The control restores
nothing.

Found by a model, in an independent test of the operator's tools. The cause: runtime/store/restored.py raises
`last_run` also in a store of the old form.
"""

from bondchain.launch.one_host import read_store
from bondchain.runtime.store.restored import last_job_in
from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, unpack, verdict


def last_run():
    return last_job_in(read_store(cluster.dir, "ledger/"))


unpack("open-bugs", FOLDER)
cluster = OneHost(FOLDER / "two-runs")
cluster.must("store", "backup", FOLDER / "backup")
before = last_run()
if not CONTROL:
    cluster.must("store", "restore", FOLDER / "backup")
verdict(
    last_run() > before, f"the store has {before} jobs, and 0.1 would erase any other up to r{last_run()}"
)
