"""A coordinator may have another processor than the nodes."""

import subprocess
import sys

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter
from qiskit.circuit import library as gates
from qiskit.quantum_info import random_statevector, random_unitary

from bondchain.client import Client
from bondchain.frontend import remote
from bondchain.frontend.options import make_job
from bondchain.reference.loop import own_arithmetic
from bondchain.schemas.submission import Tuning
from tests.circuit.readers.test_functions import OLDER_PROCESSOR
from tests.command import result_of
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


def saved(path, parts, angle=0.3):
    circuit = QuantumCircuit(5)
    circuit.ry(angle, range(5))
    for gate in parts:
        circuit.append(gate, range(gate.num_qubits))
    with path.open("wb") as file:
        qpy.dump(circuit, file)
    return path


def test_qiskit_chooses_a_gate_on_the_machine_that_submits_it(tmp_path):
    states = [gates.StatePreparation(random_statevector(32, seed=seed)) for seed in range(30)]
    fixed, swept = saved(tmp_path / "a.qpy", states), saved(tmp_path / "b.qpy", states, Parameter("x"))
    one = make_job(fixed, 4, ("Z0", "X3"))
    jobs = one, one.for_each([fixed, fixed]), make_job(swept, 4, ("Z0", "X3")).for_points([[0.3], [0.3]])
    asked = "--max-bond", "4", "--observe", "Z0", "--observe", "X3"
    wanted = list(result_of("reference", fixed, tmp_path, *asked)["observables"].values())
    older = ["env", *(f"{name}={value}" for name, value in OLDER_PROCESSOR.items())]
    hosts = loopback_hosts(["c0", "m0"])
    cluster = Cluster(tmp_path, hosts, 10.0, launcher=lambda name: older if name == "c0" else [])
    try:
        cluster.start(*cluster.hosts)
        client = Client.as_operator(cluster.config, 60)
        for key, job in enumerate(jobs):
            result = client.wait(remote.submit(client, job, job.submission(str(key), Tuning())))
            for each in result.members or [result]:
                np.testing.assert_allclose(list(each.observables.values()), wanted, rtol=0, atol=1e-8)
    finally:
        cluster.kill(*cluster.hosts)


@pytest.mark.parametrize(
    "gate",
    [
        gates.Isometry(np.eye(4)[:, :2], 0, 0),
        gates.UCGate([np.eye(2), np.eye(2)[::-1]], up_to_diagonal=True),
        gates.StatePreparation([0.6, 0.8]).control(1, annotated=True),
    ],
    ids=["isometry", "multiplexer", "controlled"],
)
def test_so_it_does_the_others(gate, tmp_path):
    assert remote._depends_on_processor(saved(tmp_path / "chosen.qpy", [gate]))
    assert not remote._depends_on_processor(saved(tmp_path / "plain.qpy", [gates.CCXGate()]))
