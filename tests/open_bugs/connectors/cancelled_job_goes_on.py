"""Promised: a primitive's job behaves as Qiskit's do. One whose status is CANCELLED has ended.

The scene: an Estimator's long job runs on a cluster. The cluster is stopped, and the user cancels the job.
The cluster is started again once the job says that it has ended, or else after 75 s.
The control cancels while the cluster is up. Sound too: a job that ends with an error which names the run.

Found by a model, in an independent test of the clients and connectors.
"""

import time

from qiskit import QuantumCircuit

from bondchain.client import Client
from bondchain.primitives import Estimator
from tests.open_bugs.clusters import served
from tests.open_bugs.scenes import CONTROL, main, within


def long_circuit(qubits=40):
    circuit = QuantumCircuit(qubits)
    with circuit.for_loop(range(5000)):
        circuit.rx(0.7, range(qubits))
        circuit.rz(0.4, range(qubits))
        for first in 0, 1:
            circuit.rzz(0.9, range(first, qubits - 1, 2), range(first + 1, qubits, 2))
    return circuit


def scene():
    with served() as cluster:
        client = Client.from_environment()
        job = Estimator(128).run([(long_circuit(), "Z" * 40)])
        try:
            assert within(30, lambda: [each.state for each in client.runs()] == ["running"])
            time.sleep(1)
            if not CONTROL:
                cluster.down()
        finally:
            job.cancel()
        within(75, job.in_final_state)
        if not CONTROL:
            cluster.up()
        has_ended = within(8, lambda: all(each.state == "cancelled" for each in client.runs()))
        states = [each.state for each in client.runs()]
        return (
            job.cancelled() and not has_ended,
            f"the job says {job.status().name}; the cluster's runs are {states}",
        )


main(scene)
