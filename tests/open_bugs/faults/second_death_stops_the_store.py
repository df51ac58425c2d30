"""Two coordinators die one after the other, and the store stops, although the first is running again.

Promised: after one coordinator is killed, a submission is confirmed within 30 s, whether or not the fault
ends (P36, P37).

head2 is killed and started again. As soon as it answers, head3 dies for good. So two of three run with sound
disks at all times. In the control, head3 dies only once head2's member of the store is serving.

Found in the project's own records.
"""

import socket
import time

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import CONTROL, scratch, verdict, wait_for, within

with scratch() as folder, Fixed(folder, "a", coordinators=3) as cluster:

    def members():
        return {each["name"]: each["store"] for each in cluster.json("store", "status", timeout=20) or ()}

    def answers():
        with socket.socket() as probe:
            return probe.connect_ex((cluster.hosts["head2"], cluster.port + 1)) == 0

    cluster.up()
    cluster.finish(path := brick_file(folder / "a.qasm"), "--max-bond", 8)
    wait_for("three voters", lambda: set(members().values()) == {"serving"})
    cluster.kill("head2")
    time.sleep(6)
    seen = len(cluster.log("head2"))
    cluster.start("head2")
    wait_for("head2 to answer", answers)
    within(
        20,
        lambda: any(word in cluster.log("head2")[seen:] for word in ("catching up", "joining", "serving")),
        every=0.01,
    )
    if CONTROL:
        wait_for("three voters", lambda: set(members().values()) == {"serving"})
    cluster.kill("head3")
    is_confirmed = within(
        30, lambda: cluster.call("submit", path, "--max-bond", 8, "--key", "k", timeout=35).returncode == 0
    )
    verdict(
        not is_confirmed,
        f"with head1 and head2 running, a submission is {'not ' * (not is_confirmed)}confirmed in 35 s; "
        f"head1 says: {members().get('head1', '')[:80]}",
    )
