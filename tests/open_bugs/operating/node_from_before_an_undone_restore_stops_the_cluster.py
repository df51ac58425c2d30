"""P41, P45: a node that wakes up can change nothing, and the cluster recovers from every fault by itself.

A restore is undone by swapping the store's files back, as the operator's guide says. One machine is frozen,
so it cannot be stopped for that. The cluster works until that machine wakes up for two seconds. From then on
nobody leads, even once the machine is killed. In the control it is killed without waking up.

Found by a model, in an independent test of a fix. The cause: `terms_before_restore` in
protocol/restoration.py puts a restored store's terms above all that the store set aside can ever reach.
"""

import os
import signal
import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, FOLDER, said, verdict

job = brick_file(FOLDER / "circuit.qasm"), "--max-bond", 4
with Fixed(FOLDER, "ab") as cluster:
    cluster.up()
    cluster.finish(*job)
    for _ in range(2):  # The coordinator has been rebooted before.
        cluster.give_notice("head1")
        cluster.up("head1")
    cluster.must("store", "backup", FOLDER / "backup")
    cluster.down()
    cluster.must("store", "restore", FOLDER / "backup")
    cluster.up()
    os.killpg(cluster.groups["b"].pid, signal.SIGSTOP)
    cluster.kill("a", "head1")
    store = cluster.disk("coordinator-head1")
    for file in list(store.glob("store.sqlite*")):
        file.unlink()
    for file in [*store.glob("aside-*/store.sqlite*"), *store.glob("aside-*/seed-salt")]:
        file.replace(store / file.name)
    cluster.up("head1", "a")
    cluster.finish(*job)
    if not CONTROL:
        os.killpg(cluster.groups["b"].pid, signal.SIGCONT)
    time.sleep(2)
    cluster.kill("b")
    done = cluster.call("submit", *job)
verdict(done.returncode != 0, f"a submission gets: {done.stdout.strip() or said(done)}")
