"""Promised: all that an earlier release has stored opens (P71), and every call may be repeated (P52).

The scene: commit 7a6028b3 has run a job with `--start-state run:r1`. The cluster is upgraded, and the same
command is refused under its key. So is one with `--after run:r1`. The control repeats the first job.

The cause: the note of a kept state is among a job's inputs, and its outline now has a `compiler_error`. So
its bytes are not those that were stored.

Found by a model, in an independent test of fixes.
"""

# The outcome is deterministic, so the expected failure is strict.

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, unpack, verdict
from tests.release.make_staged_jobs import JOBS

unpack("7a6028b3-stages", FOLDER)
with OneHost(FOLDER, "--machines", 2, "--nodes", 2) as cluster:
    job = "r1" if CONTROL else "r2"
    again = cluster.call("submit", *JOBS[job].split(), cwd=FOLDER)
verdict(not again.stdout.startswith(job), f"the command that made {job} gives: {again.stdout or said(again)}")
