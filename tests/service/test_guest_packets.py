"""A real guest beside a real node, and somebody with its certificate who sends that node too much."""

import subprocess
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec
import psutil
from msgspec.structs import replace

from bondchain.launch import one_host as local
from bondchain.runtime.net import peers
from bondchain.runtime.net.stream import call, frame
from bondchain.schemas.submission import Tuning
from tests.command import BONDCHAIN, workload
from tests.etcd_cluster import eventually
from tests.faults.harm.extremes import as_tree
from tests.runtime.net.test_peers import envelope
from tests.service.clusters import one_host, submission
from tests.service.test_revocation import trust_of

GUEST = "visitor"


@contextmanager
def real_guest(cluster):
    config, path = cluster.config, cluster.folder / "guest.toml"
    machine = replace(config.machines[0], name=GUEST, data_dir=cluster.folder / GUEST, guest=True)
    replace(config, machines=(*config.machines, machine)).save(path)
    with subprocess.Popen([BONDCHAIN, "node", "--machine", GUEST, "--config", path, "--notice=0"]) as guest:
        try:
            eventually(
                lambda: any(each.name == GUEST and each.reachable for each in cluster.operator.machines())
            )
            yield
        finally:
            guest.terminate()


def node_of(cluster):
    return psutil.Process(next(each.pid for each in local.processes(cluster.folder) if each.name == "n0"))


def peak_bytes(process):
    return int(Path(f"/proc/{process.pid}/status").read_text().partition("VmHWM:")[2].split()[0]) * 1024


def send_array(cluster, node, size_bytes):
    """The head of a packet whose array has this size, and up to 256 MiB of that."""
    (port,) = [each.laddr.port for each in node.net_connections() if each.status == psutil.CONN_LISTEN]
    tree = as_tree(replace(envelope(1, 2), sender=f"{GUEST}-0"))
    tree["packet"]["payload"]["tracked_sites"][0]["site"]["schmidt"] = ["<f8", [size_bytes // 8], None]
    stream = call(trust_of(cluster.config, GUEST, "guest"), f"127.0.0.1:{port}", peers.SERVICE, 60)
    with stream.socket, suppress(OSError):
        stream.write(frame(msgspec.msgpack.encode(tree)))
        for _ in range(256):
            stream.write(memoryview(bytes(2**20)))


def test_a_guest_costs_a_node_no_memory_but_that_of_its_own_run(tmp_path):
    circuit, tuning = workload("lab", tmp_path, 20, 20_000), Tuning(balance=False)
    with one_host(tmp_path / "cluster", nodes=1) as cluster:
        client, node = cluster.user().client, node_of(cluster)
        before_bytes = peak_bytes(node)
        send_array(cluster, node, 2**28)
        assert peak_bytes(node) < before_bytes + 2**27

        with real_guest(cluster):
            run = client.submit(circuit, submission(48, tuning=tuning))
            eventually(lambda: len((status := client.status(run)).nodes) == 2 and status.gates_done)
            send_array(cluster, node, 2**40 - 2**20)
            eventually(lambda: (status := client.status(run)).attempt > 1 and status.state == "running")
            assert b"out of memory" in client.history(run) and node.is_running()
            client.cancel(run)
