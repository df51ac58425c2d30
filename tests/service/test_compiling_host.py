"""A coordinator may have another processor than the nodes."""

import subprocess
import sys

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter
from qiskit.circuit import library as gates
from qiskit.quantum_info import Pauli, Statevector, random_statevector, random_unitary

import bondchain
from bondchain.client import Client
from bondchain.errors import BadInput
from bondchain.frontend import remote
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution
from bondchain.frontend.job import compile_job
from bondchain.frontend.options import make_job
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.schemas.submission import Tuning
from tests.circuit.readers.test_functions import OLDER_PROCESSOR
from tests.command import BONDCHAIN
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
    script = "from bondchain.reference.fingerprint import own_arithmetic; print(own_arithmetic())"
    other = subprocess.check_output([*WITHOUT_FMA, sys.executable, "-c", script], text=True).strip()
    assert found == [own_arithmetic(), "+".join(dict.fromkeys([own_arithmetic(), other]))]


def rotated(parts, angle=0.3):
    circuit = QuantumCircuit(5)
    circuit.ry(angle, range(5))
    for gate in parts:
        circuit.append(gate, range(gate.num_qubits))
    return circuit


def saved(path, parts, angle=0.3):
    with path.open("wb") as file:
        qpy.dump(rotated(parts, angle), file)
    return path


def test_qiskit_chooses_the_gate_of_an_object_on_the_machine_that_sends_it(tmp_path):
    states = [gates.StatePreparation(random_statevector(32, seed=seed)) for seed in range(30)]
    fixed, swept = rotated(states), rotated(states, Parameter("x"))
    wanted = [Statevector(fixed).expectation_value(Pauli(each)).real for each in ("IIIIZ", "IXIII")]
    older = ["env", *(f"{name}={value}" for name, value in OLDER_PROCESSOR.items())]
    hosts = loopback_hosts(["c0", "m0"])
    cluster = Cluster(tmp_path, hosts, 10.0, launcher=lambda name: older if name == "c0" else [])
    try:
        cluster.start(*cluster.hosts)
        client = Client.as_operator(cluster.config, 60)
        for circuit, values in (fixed, None), ([fixed, fixed], None), (swept, [[0.3], [0.3]]):
            job = make_job(fixed if isinstance(circuit, list) else circuit, 4, ("Z0", "X3"))
            job = job.for_each(circuit) if isinstance(circuit, list) else job
            with Display(quiet=True) as display:
                result = Execution(job.for_points(values) if values else job, display).on_server(client, True)
            for each in result.members or [result]:
                np.testing.assert_allclose(each.values, wanted, rtol=0, atol=1e-8)
    finally:
        cluster.kill(*cluster.hosts)


def test_a_file_that_leaves_a_choice_is_refused_on_every_route(tmp_path):
    state = [gates.StatePreparation([0.6, 0.8])]
    fixed, swept = saved(tmp_path / "a.qpy", state), saved(tmp_path / "b.qpy", state, Parameter("x"))
    one = make_job(fixed, 4, ())
    jobs = one, one.for_each([fixed, fixed]), make_job(swept, 4, ()).for_points([[0.3], [0.4]])
    for command in "run", "reference":
        refused = subprocess.run(
            [BONDCHAIN, command, fixed, "--max-bond", "4"], capture_output=True, text=True
        )
        assert refused.returncode == 2 and "Qiskit's choice" in refused.stderr
    with one_host(tmp_path / "cluster") as cluster:
        user = cluster.user()
        with pytest.raises(BadInput, match="Qiskit's choice"):
            user.client.submit(fixed, submission(4))
        for job in jobs:
            with pytest.raises(BadInput, match="Qiskit's choice"):
                remote.submit(user.client, job, job.submission("key", Tuning()))
            with pytest.raises(BadInput, match="Qiskit's choice"):
                compile_job(job, tmp_path / "program")
        assert not user.client.runs()


def test_a_result_names_the_machine_that_compiled_and_sent_its_circuit(tmp_path, monkeypatch):
    parts, laptop = [gates.CCXGate()], "0123456789abcdef"
    path = saved(tmp_path / "large.qpy", parts)
    (plain := tmp_path / "plain.qasm").write_text("qreg q[2]; h q[0]; cx q[0],q[1];")
    one = make_job(path, 4, ("Z0",))
    monkeypatch.setattr(remote, "COMPILED_HERE_FROM_BYTES", 0)
    with one_host(tmp_path / "cluster") as cluster:
        user = cluster.user()

        def send(job, key):
            return remote.submit(user.client, job, job.submission(key, Tuning()))

        def run(circuit):
            return bondchain.run(circuit, 4, server=cluster.urls[0], token=user.token)

        with monkeypatch.context() as patch:
            patch.setattr("bondchain.frontend.job.own_arithmetic", lambda: laptop)
            results = [user.client.wait(first := send(one, "one")), run(path), run(QuantumCircuit(2))]
            results += run([path, path]).members
            assert [each.arithmetic for each in results] == [f"{own_arithmetic()}+{laptop}"] * 5
            assert run(plain).arithmetic == own_arithmetic()

        assert send(one, "one") == first  # Another machine with that program may repeat it.
        saved(path, parts, angle=np.nextafter(0.3, 1))
        with pytest.raises(BadInput, match=r"(?s)kind of machine has made other gates.*result r1"):
            send(one, "one")

        other = make_job(saved(tmp_path / "other.qpy", [gates.CSwapGate()]), 4, ("Z0",))
        send(other.for_each([other.circuit] * 2), "same machine")
        with pytest.raises(BadInput, match="another circuit or other settings"):
            send(one.for_each([path, path]), "same machine")
