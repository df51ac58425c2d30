"""P66, P67: a drained machine's disk says `DRAINED`, and coordinators can be replaced one after another.

A coordinator's machine also computes. Its disk takes no writes, so its drain cannot write the file. It is
replaced and told to serve, and the next coordinator is drained. The old machine started its coordinator
first, and the new one its node, so another process keeps the files. The control keeps the order.

Found by a model, in an independent test of the operator's tools.
"""

import resource
import shutil
import subprocess
import time

import psutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.clusters import Fixed
from tests.open_bugs.scenes import BONDCHAIN, CONTROL, FOLDER, no_scene, said, verdict, wait_for, within

with Fixed(FOLDER, "a", coordinators=3) as cluster:

    def members():
        return cluster.json("store", "status", timeout=20) or ()

    def leader():
        wait_for("three voters", lambda: {each["store"] for each in members()} == {"serving"})
        return wait_for("a leader", lambda: [each["name"] for each in members() if each["leading"]])[0]

    def wait_for_process(name):
        def is_heard():
            nodes = cluster.machines().get(first, {}).get("nodes", ())
            return any(each["name"] == name and each["responsive"] for each in nodes)

        wait_for(name, is_heard)

    def start_node():
        command = [BONDCHAIN, "node", "--machine", first, *cluster.where]
        cluster.groups["node"] = subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True)
        wait_for_process(f"{first}-0")

    def start_coordinator():
        cluster.start(first)
        wait_for_process(f"{first}-files")

    cluster.up()
    cluster.finish(brick_file(FOLDER / "a.qasm"), "--max-bond", 8)
    leading = leader()
    first, second = (each for each in cluster.heads if each != leading)
    start_node()
    for group in first, "node":
        parent = psutil.Process(cluster.groups[group].pid)
        for each in parent, *parent.children(recursive=True):
            if each.name() != "etcd":
                each.rlimit(resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
    if "fails to write DRAINED" not in (done := cluster.call("machine", "drain", first, "--wait")).stderr:
        no_scene(said(done))

    cluster.kill(first, "node")
    for folder in first, f"coordinator-{first}":
        shutil.rmtree(cluster.disk(folder))
    time.sleep(4)
    for start in (start_coordinator, start_node) if CONTROL else (start_node, start_coordinator):
        start()
    if leader() != leading:
        no_scene("the leader has changed")
    cluster.must("machine", "serve", first)
    time.sleep(3)

    cluster.must("machine", "drain", second, "--wait")
    is_drained = within(10, (cluster.disk(second) / "DRAINED").exists)
    why = cluster.machines()[second]["why_not_drained"]
    verdict(not is_drained, f"{second} says DRAINED" if is_drained else f"{second} is not drained: {why}")
