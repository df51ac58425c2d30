"""A coordinator may have another processor than the nodes."""

import subprocess
import sys

from qiskit import QuantumCircuit, qpy
from qiskit.quantum_info import random_unitary

from bondchain.client import Client
from bondchain.reference.loop import own_arithmetic
from tests.faults.cluster import Cluster, loopback_hosts
from tests.service.clusters import submission

WITHOUT_FMA = ["env", "GLIBC_TUNABLES=glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2"]


def test_a_result_names_the_coordinators_arithmetic_if_its_bits_may_depend_on_it(tmp_path):
    (plain := tmp_path / "plain.qasm").write_text("qreg q[2]; rx(sin(0.3)) q[0]; cx q[0],q[1];")
    circuit = QuantumCircuit(3)
    circuit.unitary(random_unitary(8, seed=1), range(3))
    with (synthesised := tmp_path / "wide.qpy").open("wb") as file:
        qpy.dump(circuit, file)
    hosts = loopback_hosts(["c0", "m0"])
    cluster = Cluster(tmp_path, hosts, 10.0, launcher=lambda name: WITHOUT_FMA if name == "c0" else [])
    try:
        cluster.start(*cluster.hosts)
        client = Client.as_operator(cluster.config, 60)
        found = [client.wait(client.submit(path, submission(4))).arithmetic for path in (plain, synthesised)]
    finally:
        cluster.kill(*cluster.hosts)
    script = "from bondchain.reference.fingerprint import fingerprint; print(fingerprint())"
    other = subprocess.check_output([*WITHOUT_FMA, sys.executable, "-c", script], text=True).strip()
    assert found == [own_arithmetic(), "+".join(dict.fromkeys([own_arithmetic(), other]))]
