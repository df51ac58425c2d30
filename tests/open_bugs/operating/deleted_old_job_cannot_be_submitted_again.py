"""P37, P71: a job that a restore brings back without its files gets them from its repeated submission.

Commit 7a6028b3 has finished a job. After the upgrade it is deleted, and a backup that has it is restored. Its
command is repeated, as docs/operating/store.md says, but is never confirmed. The control deletes nothing.

Found by a model, in an independent test of upgrades. The cause: today's compiler makes other bytes of the
circuit, so `as_job_with_its_key` in service/same_job.py wants the old program to compare. No disk has that,
which it takes for an outage. So it answers "ask again" for ever, and `Mending` is never reached.
"""

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, unpack, verdict, wait_for
from tests.release.make_staged_jobs import JOBS

unpack("7a6028b3-stages", FOLDER)
with OneHost(FOLDER, "--machines", 2) as cluster:
    cluster.must("store", "backup", FOLDER / "backup")
    if not CONTROL:
        cluster.must("delete", "r1")
        wait_for("the erasing", lambda: not list(cluster.disks.glob("*/r1-*")))
    cluster.down()
    cluster.must("store", "restore", FOLDER / "backup")
    cluster.up()
    again = cluster.call("submit", *JOBS["r1"].split(), cwd=FOLDER, timeout=60)
verdict(again.returncode != 0, f"the same command gives: {again.stdout or said(again)}")
