"""What a coordinator that does not lead says of a run that is at work."""

import ssl
import subprocess
import sys
from pathlib import Path

import httpx

from tests.faults.caller import UNSETTLED
from tests.faults.cluster import Cluster, wait_for
from tests.faults.harm.namespaces import PRIVATE, Network, inside
from tests.faults.jobs import Job

ENDLESS = Job("lab", qubits=24, layers=20_000, max_bond=64)


def test_a_follower_that_reaches_neither_leader_nor_store_goes_by_what_the_nodes_get(tmp_path: Path) -> None:
    command = ["setpriv", "--pdeathsig=KILL", *PRIVATE, sys.executable, "-m", __name__, tmp_path]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True)


def _cut_off_a_follower(folder: Path) -> None:
    """It runs in namespaces of its own, and every process ends with it."""
    network = Network(["c0", "c1", "c2", "m0"])
    cluster = Cluster(folder, network.hosts, grace_s=600.0, launcher=inside)
    cluster.start(*cluster.hosts)
    operator = cluster.operator()
    receipt = wait_for(
        "a leader", lambda: (line := operator.submit("key", ENDLESS))["code"] not in UNSETTLED and line
    )
    run, servers = receipt["body"]["run"], dict(zip(cluster.coordinators, cluster.servers, strict=True))
    trust = ssl.create_default_context(cafile=cluster.ca)
    http = httpx.Client(verify=trust, headers={"Authorization": f"Bearer {cluster.token}"}, timeout=60)

    def says(name: str, state: str) -> bool:
        status = http.get(f"{servers[name]}/runs/{run}", params={"stale": True}).json()
        return (status.get("stale"), status.get("state")) == (True, state)

    follower = wait_for("a follower", lambda: next((name for name in servers if says(name, "running")), None))
    others = [name for name in servers if name != follower]
    network.drop(others, [follower])
    network.drop([follower], others)
    wait_for("the follower to see that the run goes on", lambda: says(follower, "running"), within_s=120)
    cluster.kill(*others)
    wait_for("it to see that nobody leads", lambda: says(follower, "paused"))


if __name__ == "__main__":
    _cut_off_a_follower(Path(sys.argv[1]))
