"""P91: the workers of small members cannot read the keys.

The keys lie among the packages of a node, but not among those of the coordinator on the same host. The
coordinator takes a researcher's list, and the node runs it, as it trusts that coordinator's check.
The control gives the node a host of its own, where its worker finds that it can read a key, and refuses.

Found by a model, in an independent test of that check.
"""

import os

from tests.open_bugs.clusters import Fixed, as_user
from tests.open_bugs.scenes import CONTROL, FOLDER, file_of, must, verdict, wait_for

circuit = file_of('OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\nh q[0];\ncx q[0], q[1];\n')
with Fixed(FOLDER, ["a"]) as cluster:
    head = cluster.hosts["head1"]
    cluster.up("head1")
    (FOLDER / "module-1.dist-info").mkdir()
    os.environ["PYTHONPATH"] = str(FOLDER)
    cluster.start("a", options=() if CONTROL else ("--host", head, "--port", cluster.port + 20))
    del os.environ["PYTHONPATH"]
    cluster.wait_until_heard("a")
    researcher = as_user(f"http://{head}:{cluster.port + 1}", cluster.must("token", "create", "ada"))
    run = must("submit", circuit, circuit, "--max-bond", 2, env=researcher)

    def outcome():
        status = cluster.status(run)
        return (
            "ran" if status.get("state") == "done" else "among Python's packages" in str(status) and "refused"
        )

    found = wait_for("the list to end or to be refused", outcome)
verdict(found == "ran", f"a worker that can read the keys {found} a researcher's circuits")
