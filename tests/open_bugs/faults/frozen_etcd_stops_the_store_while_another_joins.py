"""One coordinator's etcd freezes while another's joins, and the store stops for as long as that lasts.

Promised: after one member of the store is paused, a submission is confirmed within 30 s, whether or not the
fault ends (P36, P37).

head2 is killed and started again. While its member takes a fresh copy, the etcd of head3 gets SIGSTOP. In the
control, the coordinator head3 is frozen with it.

Found by an independent test of the store, by a model.
"""

# The bug needs a race to be won, so the expected failure is not strict.

import time

import psutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, scratch, verdict, wait_for, within

with scratch() as folder, Fixed(folder, "a", coordinators=3) as cluster:

    def members():
        return {each["name"]: each["store"] for each in cluster.json("store", "status", timeout=20) or ()}

    cluster.up()
    cluster.finish(path := brick_file(folder / "a.qasm"), "--max-bond", 8)
    wait_for("three voters", lambda: set(members().values()) == {"serving"})
    head3 = psutil.Process(cluster.groups["head3"].pid)
    victims = [each for each in (head3, *head3.children(recursive=True)) if CONTROL or each.name() == "etcd"]
    cluster.kill("head2")
    time.sleep(4)
    cluster.start("head2")
    note = cluster.disk("coordinator-head2") / "etcd/origin.json"
    wait_for("head2 to give up its copy", lambda: not note.exists(), every=0.005)
    for victim in victims:
        victim.suspend()
    began = time.monotonic()
    is_confirmed = within(
        30, lambda: cluster.call("submit", path, "--max-bond", 8, "--key", "k", timeout=35).returncode == 0
    )
    took = time.monotonic() - began
    verdict(
        not is_confirmed,
        f"a submission is {'not ' * (not is_confirmed)}confirmed after {took:.0f} s; "
        f"head1 says: {members().get('head1', '')[:80]}",
    )
