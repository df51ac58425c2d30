"""Runs in which every site counts as large: readings make their halves again, and gates wait for them."""

import pytest

from bondchain.protocol.node.readings import Readings
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.limits import constants_set_to
from tests.simulation.harness.simulation import FULL_NODES_FROM, simulate
from tests.simulation.memory.test_full_nodes import small_nodes, workload


@pytest.mark.parametrize("first_seed", [0, 10**8, FULL_NODES_FROM])
@pytest.mark.parametrize("share", [0.0, 0.5], ids=["gates always wait", "gates may wait"])
def test_faults_change_only_the_speed(first_seed, share):
    with constants_set_to({"LARGE_SITE_ENTRIES": 4, "TWO_STATES_MEMORY_SHARE": share}):
        for seed in range(first_seed, first_seed + 4):
            simulate(seed)


@pytest.mark.parametrize(("states", "should_wait"), [(5, True), (50, False)])
def test_gates_wait_for_a_reading_only_if_a_second_state_would_crowd_the_node(
    monkeypatch, states, should_wait
):
    def offer(readings, tracked, horizon):
        site, unsaved = tracked.site, readings.layers[max(1, readings._saved_count) :]
        # A gate may rightly begin while the other sites are still so small that they crowd nothing.
        if any(layers.get(site.index, 0) <= layer < site.layer for layer in unsaved):
            overtaking.append(site.index in crowded)
        layers[site.index] = site.layer
        allowed_horizon = real_offer(readings, tracked, horizon)
        is_crowded = 2 * sum(readings._large_bytes.values()) > cluster.shape.memory_bytes
        crowded.add(site.index) if is_crowded else crowded.clear()
        return allowed_horizon

    real_offer, overtaking, layers, crowded = Readings.offer, [], {}, set()
    monkeypatch.setattr(Readings, "offer", offer)
    with constants_set_to({"LARGE_SITE_ENTRIES": 4}), small_nodes(states, machine_count=1) as cluster:
        cluster.submit_workload(workload(depth=40, every_layers=8, exact_readout=True), Tuning())
        cluster.finish()
        assert cluster.run.attempt == 1
    assert (crowded and not any(overtaking)) if should_wait else overtaking
