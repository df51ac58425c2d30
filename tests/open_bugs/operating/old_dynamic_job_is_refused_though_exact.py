"""P71, P52: the command of a finished job finds it again after an upgrade.

Commit b0c0a14 has finished a dynamic job that measures every four layers, and truncates nothing. So none of
the refusals in docs/operating/upgrading.md fits it. Still its command is refused. The control measures
every three layers.

Found by a model, in an independent test of upgrades. The cause: `what_actions_share` in
circuit/equivalence.py wants equal matrices step by step, though compilers may fuse a one-qubit gate into
another neighbour.
"""

from tests.open_bugs.clusters import OneHost
from tests.open_bugs.scenes import CONTROL, FOLDER, said, unpack, verdict
from tests.release.make_measuring_run import JOBS

unpack("b0c0a14-measuring", FOLDER)
with OneHost(FOLDER, "--machines", 2) as cluster:
    again = cluster.call("submit", *JOBS[3 if CONTROL else 4].split(), cwd=FOLDER)
verdict(again.returncode != 0, f"the same command gives: {again.stdout or said(again)}")
