"""P88: machines that get SIGTERM together take no file along while one that computes stays, if time suffices.

Two machines hold both copies of 16 kept states. Their links carry 0.75 MB/s each, so they could send all
of that in under half their notice. Fourteen stay. As the files share the links, each copy is called late
after about 3 s and ordered from a further machine, while the earlier fetches go on. Some end too late.
In the control only one machine stays, with the same links and notice, and every file is saved.

The coordinator is drained only so that both copies start on the leavers.

Found by a model, in an independent test of the core. The cause: `_work_on` in protocol/cluster/evacuation.py
calls a copy late although its bytes are moving, and nothing stops the earlier fetch.
"""

import random
import time

from tests.open_bugs.circuit_files import head, random_gates, text_of
from tests.open_bugs.private_hosts import need, play, sh
from tests.open_bugs.scenes import within

LEAVERS, OTHERS = ["m0", "m1"], [f"s{i}" for i in range(14)]
NOTICE_S = 60


def shards_on(cluster, names):
    paths = (path for name in names for path in cluster.disk(name).glob("files/*/checkpoint-*/*.npz"))
    return {"/".join(path.parts[-3:]): path.stat().st_size for path in paths}


def scene(cluster, is_control):
    def wait_for_machines(count):
        def are_up():
            return sum(each["reachable"] for each in cluster.get("/machines")) == count

        need(within(90, are_up), "the machines did not start")

    cluster.start("c0"), cluster.start(*LEAVERS, options=[f"--notice={NOTICE_S}"]), wait_for_machines(3)
    need(cluster.cli("machine", "drain", "c0").returncode == 0, "no drain")
    runs, file = [], cluster.folder / "circuit.qasm"
    for seed in range(16):
        file.write_text(head(28) + text_of(random_gates(random.Random(seed), 0, 28, 10)))
        runs.append(cluster.submit(file, "--max-bond=64", "--precision=double", "--keep-state"))
    need(within(60, lambda: all(each["state"] == "done" for each in cluster.get("/runs"))), "not done")
    staying = OTHERS[:1] if is_control else OTHERS
    cluster.start(*staying), wait_for_machines(3 + len(staying)), time.sleep(4)
    size_mb = sum(shards_on(cluster, LEAVERS).values()) / 1e6
    need(size_mb / 1.5 < 0.5 * NOTICE_S and not shards_on(cluster, staying), f"{size_mb} MB, or already safe")
    for name in LEAVERS:
        sh("tc qdisc add dev eth0 root tbf rate 6mbit burst 128k latency 200ms", name)
    began = time.monotonic()
    for name in LEAVERS:
        cluster.running[name].terminate()
    for name in LEAVERS:
        cluster.running[name].wait(NOTICE_S + 30)
    took_s = time.monotonic() - began
    sent_mb = (
        sum(int(sh("tc -s qdisc show dev eth0", name).split("Sent ")[1].split()[0]) for name in LEAVERS) / 1e6
    )
    cluster.kill(*LEAVERS), time.sleep(5)
    saved = {name.split("/")[0] for name in shards_on(cluster, ["c0", *staying])}
    story = f"they sent {sent_mb:.0f} MB in {took_s:.0f} s, for {size_mb:.0f} MB of files"
    missing = within(20, lambda: (said := cluster.call("/out-of-reach"))[0] == 200 and said)[1]
    if missing:
        return f"BUG: {len(missing)} of 16 kept states are gone, {len(set(runs) - saved)} wholly; {story}"
    need(saved >= set(runs), "the disks and the leader disagree")
    return f"ok: all kept states are saved; {story}"


play(scene, workers=dict.fromkeys(LEAVERS + OTHERS, (1, 1)), coordinators=1, grace_s=10)
