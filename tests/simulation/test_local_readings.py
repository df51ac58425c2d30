"""Local readings in many steps, with walks and with values that the loop keeps, under every fault."""

from collections import Counter

import pytest

from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.node.readings import Readings
from bondchain.readout.reading import Reading
from bondchain.readout.request import Request
from bondchain.readout.steps import Views
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.people import insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import READINGS_FROM, simulate
from tests.simulation.harness.workloads import Workload, brickwork


@pytest.mark.parametrize("first_seed", range(READINGS_FROM, READINGS_FROM + 60, 15))
def test_faults_change_only_the_speed_of_a_local_reading(monkeypatch, first_seed):
    move, add, add_found, seen = Reading.move, Readings.add, Readings.add_found, Counter()

    def counted_move(reading, step, threads):
        seen[reading.plan.is_local, type(step.piece.body).__name__] += 1
        return move(reading, step, threads)

    def counted_add(readings, pieces):
        pieces = list(pieces)
        seen["pair"] += any(isinstance(each.body, Views) and each.body.lefts for each in pieces)
        add(readings, pieces)

    def counted_found(readings, by_layer):
        seen["kept"] += sum(bool(each.new or each.lefts or each.rights) for each in by_layer.values())
        add_found(readings, by_layer)

    monkeypatch.setattr(Reading, "move", counted_move)
    monkeypatch.setattr(Readings, "add", counted_add)
    monkeypatch.setattr(Readings, "add_found", counted_found)
    for seed in range(first_seed, first_seed + 15):
        simulate(seed)
    assert seen["kept"], "the native loop kept no value for a reading"
    assert seen["pair"], "no pair was read across a cut"
    assert seen[True, "WalkState"], "no local reading had a walk"
    assert seen[False, "Pass"], "nothing was traversed"


def test_faults_change_nothing_that_the_native_loop_reads_itself(monkeypatch):
    add_found, layer_counts = Readings.add_found, []

    def counted_rows(readings, by_layer):
        layer_counts.append(sum(bool(each.of_sites) for each in by_layer.values()))
        add_found(readings, by_layer)

    monkeypatch.setattr(Readings, "add_found", counted_rows)
    for seed in range(50):
        simulate(seed)
    assert sum(layer_counts) > 20, "the native loop read too few values"


@pytest.mark.parametrize("drained", ["m0", "m1", "m2"])
def test_a_machine_that_is_drained_during_a_series_of_pairs_leaves_no_site_waiting(monkeypatch, drained):
    add_found, seen = Readings.add_found, Counter()

    def counted_found(readings, by_layer):
        for found in by_layer.values():
            seen.update(pairs=bool(found.of_pairs), views=bool(found.lefts or found.rights))
        add_found(readings, by_layer)

    monkeypatch.setattr(Readings, "add_found", counted_found)
    request = Request(tuple(f"X{left} Z{left + 1}" for left in range(17)), every_layers=1)
    with scene() as cluster:
        cluster.submit_workload(Workload(18, brickwork(18, 60), request, 4), Tuning(balance=False))
        cluster.until(lambda: seen["pairs"] >= 10)
        epoch = cluster.run.plan.epoch
        cluster.world.spawn(insist(cluster, Declare(drained, "draining")))
        cluster.until(lambda: cluster.run.phase == "done", within_s=600)
        assert cluster.run.epoch > epoch and cluster.run.attempt == 1 and seen["views"]
        cluster.finish()
