"""A coordinator may have another processor than the nodes."""

import subprocess
import sys

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter
from qiskit.circuit import library as gates
from qiskit.quantum_info import random_statevector, random_unitary

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend import remote
from bondchain.frontend.options import make_job
from bondchain.reference.loop import own_arithmetic
from bondchain.schemas.submission import Tuning
from tests.circuit.readers.test_functions import OLDER_PROCESSOR
from tests.command import result_of
from tests.faults.cluster import Cluster, loopback_hosts
from tests.service.clusters import one_host, submission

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


def test_a_result_names_the_machine_that_compiled_and_sent_its_circuit(tmp_path, monkeypatch):
    state, laptop = [gates.StatePreparation([0.6, 0.8])], "0123456789abcdef"
    path = saved(tmp_path / "state.qpy", state)
    (plain := tmp_path / "plain.qasm").write_text("qreg q[2]; h q[0]; cx q[0],q[1];")
    one = make_job(path, 4, ("Z0",))
    with one_host(tmp_path / "cluster") as cluster:
        user = cluster.user()

        def send(job, key):
            return remote.submit(user.client, job, job.submission(key, Tuning()))

        def run(circuit):
            return bondchain.run(circuit, 4, server=cluster.urls[0], token=user.token)

        with monkeypatch.context() as patch:
            for module in "job", "remote":
                patch.setattr(f"bondchain.frontend.{module}.own_arithmetic", lambda: laptop, raising=False)
            results = [user.client.wait(send(one, "one")), run(path), run(QuantumCircuit(2))]
            results += user.client.wait(send(one.for_each([path, path]), "list")).members
            assert [each.arithmetic for each in results] == [f"{own_arithmetic()}+{laptop}"] * 5
            assert run(plain).arithmetic == own_arithmetic()

        assert send(one, "one") == "r1"  # Another machine that makes the same program may repeat it.
        saved(path, state, angle=np.nextafter(0.3, 1))
        with pytest.raises(BadInput, match=f"(?s)another kind of machine.*{laptop}.*watch r1"):
            send(one, "one")

        other = make_job(saved(tmp_path / "other.qpy", [gates.CCXGate()]), 4, ("Z0",))
        send(other.for_each([other.circuit] * 2), "same machine")
        with pytest.raises(BadInput, match="another circuit or other settings"):
            send(one.for_each([path, path]), "same machine")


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
