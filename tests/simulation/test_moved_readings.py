"""A machine is drained while the state is being read. Each site moves once, however many walks read it."""

import pytest

from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.messages import Envelope
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.network import encode
from tests.simulation.harness.people import insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, brickwork

QUBITS, BOND, SHOTS = 18, 32, 4096  # So many shots are drawn in many walks.


def payloads_of_a_run(workload, drained=None):
    """Each payload that goes from node to node once the last reading has begun, as it is on the wire."""
    payloads = {}
    with scene() as cluster:
        cluster.submit_workload(workload, Tuning(balance=False))
        cluster.until(lambda: cluster.run and cluster.run.plan and cluster.status().phase == "reading")
        send, epoch = cluster.network.send, cluster.run.plan.epoch

        def watched(source, address, message):
            if isinstance(message, Envelope) and message.packet.payload:
                link = message.sender, message.sender_joined, message.receiver, message.receiver_joined
                payloads[link, message.packet.number] = encode(message)
            send(source, address, message)

        cluster.network.send = watched
        if drained:
            cluster.world.spawn(insist(cluster, Declare(drained, "draining")))
            cluster.until(lambda: cluster.run.plan.epoch > epoch)
            assert cluster.status().phase == "reading", "the move came too late"
        cluster.until(lambda: cluster.run.phase == "done", within_s=600)
        assert cluster.run.attempt == 1
        cluster.finish()
    return list(payloads.values())


@pytest.mark.parametrize("drained", ["m0", "m1", "m2"])
def test_a_move_during_a_reading_sends_each_site_once(monkeypatch, drained):
    monkeypatch.setattr("tests.simulation.harness.processes.READING_S", 0.2)
    workload = Workload(QUBITS, brickwork(QUBITS, 8), Request(shots=SHOTS, seed=1), BOND)
    sites = [site.tensor.data.tobytes() for site in workload.final_sites]
    payloads = payloads_of_a_run(workload, drained)

    # One copy belongs to the gates, and one to the reading. A site at an end is equal to one of its halves.
    first, *inner, last = (sum(payload.count(site) for payload in payloads) for site in sites)
    assert max(inner) == 2 and max(first, last) <= 3
    # The reading's copy comes with two halves. The shots cross two cuts, and may have to move once besides.
    shot_bytes = SHOTS * (16 * BOND + QUBITS)
    assert sum(map(len, payloads)) < 4 * sum(map(len, sites)) + 3 * shot_bytes
