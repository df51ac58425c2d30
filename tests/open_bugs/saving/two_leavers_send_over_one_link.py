"""P88: machines that get SIGTERM take no file's last copy along, if their notice suffices for the copying.

Two workers hold both shards of a suspended run, and are stopped. Each link carries a shard in 18 s of a
notice of 30 s. But the coordinator fetches both from the same worker, while the other's link is idle, and
neither arrives. `_choose_source` in protocol/cluster/replication.py goes by the receiver's name, and not by
the file or the sources' loads. In the control one worker is gone, and the other has the speed of both links.

Found by a model, in an independent test of the fixes to notice.
"""

import json

from tests.open_bugs import last_copies
from tests.open_bugs.private_hosts import need, play, sh

NOTICE_S, COPYING_S = 30, 18


def sent_mb(name):
    return round(json.loads(sh("tc -s -j qdisc show dev eth0", name))[0]["bytes"] / 1e6, 1)


def scene(cluster, is_control):
    run, sizes = last_copies.suspended_run(cluster, NOTICE_S)
    need(max(sizes) < 0.6 * sum(sizes), "one shard has most of the state")
    leavers = ["m0"] if is_control else ["m0", "m1"]
    for name in leavers:
        last_copies.limit_link(name, sum(sizes) / len(leavers) / COPYING_S)
    if is_control:
        cluster.kill("m1")
    for name in leavers:
        cluster.running[name].terminate()
    last_copies.wait_until_gone(cluster, *leavers)
    sent = " and ".join(f"{name} sent {sent_mb(name)} MB" for name in leavers)
    if last_copies.gates_that_stay(cluster, run):
        return f"ok: {sent}, and the checkpoint stays"
    return f"BUG: {sent}, and the checkpoint of {sum(sizes) / 1e6:.1f} MB has left with them"


play(scene, workers={"m0": (1, 1), "m1": (1, 1)}, coordinators=1, grace_s=300)
