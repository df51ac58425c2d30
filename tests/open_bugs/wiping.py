"""Steps of the scripts that wipe a drained coordinator of etcd."""

import shutil

from tests.open_bugs.scenes import verdict


def members(cluster):
    return {each["name"]: each["store"] for each in cluster.json("store", "status", timeout=20) or ()}


def all_serve(cluster):
    return set(members(cluster).values()) == {"serving"}


def wipe(cluster, name):
    cluster.kill(name)
    for folder in name, f"coordinator-{name}":
        shutil.rmtree(cluster.disk(folder))


def drain_and_wipe(cluster, name):
    """Ends the script if the disk does not say that it may be wiped."""
    cluster.must("machine", "drain", name, "--wait")
    if not (cluster.disk(name) / "DRAINED").exists():
        verdict(False, f"{name} does not say DRAINED")
    wipe(cluster, name)
