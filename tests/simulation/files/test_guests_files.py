"""What a guest that lies about its files can have other machines copy."""

import itertools

import pytest

from bondchain.protocol.files import folder_of, size_of
from bondchain.protocol.node.batches import BatchShare
from bondchain.protocol.node.file_keeper import FileKeeper
from bondchain.protocol.node.share import RunShare
from bondchain.readout.request import Request
from bondchain.schemas.shards import content_of
from bondchain.schemas.submission import Tuning
from tests.simulation.harm.forging import forge_names
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import ListWorkload, Workload, brickwork

LIES = {
    "one huge file": lambda serial: (0, 10**11),
    "ever new files": lambda serial: (serial, 10**5),
}


@pytest.mark.parametrize("lie", LIES)
@pytest.mark.parametrize("field", ["shards", "points", "batches", "begun"])
def test_no_machine_is_told_to_fetch_more_than_the_run_can_need(monkeypatch, field, lie):
    kind = RunShare if field in ("shards", "points") else BatchShare
    honest_report, honest_follow = kind.report, FileKeeper.follow
    forged, ordered, serials = set(), set(), itertools.count()

    def forge(name):
        digest, size_bytes = LIES[lie](next(serials))
        return f"{name.rpartition('/')[0]}/{digest:064x}-{size_bytes}.{name.partition('.')[2]}"

    def report(share):
        own = honest_report(share)
        if share._node.name == "n2":
            forged.update(forge_names(own, field, forge))
        return own

    def follow(keeper, orders):
        ordered.update(transfer.name for transfer in orders.transfers)
        honest_follow(keeper, orders)

    def is_warned_of():
        return any("cannot be its own" in warning for warning in cluster.status().warnings)

    with scene(machine_count=2) as cluster:
        cluster.add_machine(guest=True)  # Its node is n2.
        cluster.world.run_for(3)
        monkeypatch.setattr(FileKeeper, "follow", follow)
        with monkeypatch.context() as lying:
            lying.setattr(kind, "report", report)
            lying.setattr("bondchain.protocol.placement.speeds.Worker.place_in_line", guests_first)
            if kind is RunShare:
                cluster.submit(depth=30)
            else:
                members = [Workload(6, brickwork(6, 40), Request(), seed=seed) for seed in range(12)]
                cluster.submit_workload(ListWorkload(members * 10), Tuning(checkpoint_every_s=0.01))
            cluster.until(lambda: forged)
            cluster.until(is_warned_of, within_s=10)
        assert len(ordered & forged) <= 30 and max(map(size_of, ordered)) < 10**6
        cluster.finish()


def test_a_guest_that_claims_to_have_written_another_jobs_file_is_not_sent_it(monkeypatch):
    honest_report, claimed = RunShare.report, set()

    def report(share):
        own = honest_report(share)
        if share._node.name == "n2":
            claimed.update(forge_names(own, "shards", lambda name: f"{folder_of(name)}/{secret}"))
        return own

    with scene(machine_count=2) as cluster:
        cluster.submit(depth=5, keep_state=True)
        cluster.finish()
        secret = content_of(cluster.saved.manifests[0].shards[0].file)
        holders = cluster.files(secret)
        cluster.add_machine(guest=True)  # Its node is n2.
        cluster.world.run_for(3)
        with monkeypatch.context() as lying:
            lying.setattr(RunShare, "report", report)
            lying.setattr("bondchain.protocol.placement.speeds.Worker.place_in_line", guests_first)
            cluster.submit(depth=30)
            cluster.until(lambda: claimed)
            for _ in range(100):
                cluster.world.run_for(0.05)
                assert cluster.files(secret) == holders
        cluster.finish()


def guests_first(worker):
    """Whoever has site 0 writes the points."""
    return worker.name != "n2", worker.name
