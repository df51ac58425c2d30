"""A firewall rejects the leader's answer, and `submit` waits for it for an hour.

Promised: after a single fault a submission is confirmed within 30 s, and the commands outlast it (P37, P58).

While the circuit compiles, a firewall forgets the client's connection. It rejects the answer, which closes
only the leader's end. The client sends nothing more there, and its probes, on another connection, are all
answered. In the control there is no firewall.

Found by an independent test of the core, by a model.
"""

import subprocess

import psutil

from tests.open_bugs.circuit_files import brick_file
from tests.open_bugs.private_hosts import need, play, sh
from tests.open_bugs.scenes import within


def scene(cluster, is_control):
    circuit = brick_file(cluster.up().folder / "long.qasm", 200, 400)
    words = "bondchain", "submit", circuit, "--max-bond=2", f"--config={cluster.config}"
    submit = subprocess.Popen(words, stdout=subprocess.DEVNULL)

    def is_uploaded():
        parts = cluster.disk("c0").glob("files/incoming_*/*/*")
        return any(each.stat().st_size == circuit.stat().st_size for each in parts)

    need(within(30, is_uploaded, 0.01), "the circuit did not arrive")
    port = min(psutil.Process(submit.pid).net_connections(), key=lambda each: each.fd).laddr.port
    rule = f"type filter hook output priority 0; tcp dport {port} meta length > 80 reject with tcp reset;"
    sh("nft -f -", "c0", f"table ip wall {{\nchain output {{ {'' if is_control else rule} }}\n}}\n")
    need(
        within(40, lambda: any(each["gates_done"] for each in cluster.get("/runs"))), "the run did not start"
    )
    sh("nft delete table ip wall", "c0")
    has_ended = within(35, lambda: submit.poll() is not None)
    submit.kill()
    if has_ended:
        return f"ok: submit has ended with {submit.returncode}"
    return "BUG: the run is confirmed and the firewall has been gone for 35 s, but submit still waits"


play(scene, workers={"a": (1, 1)}, coordinators=1)
