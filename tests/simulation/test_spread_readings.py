"""Spread sites are read where their blocks are, and environments go by sectors: with the same bits."""

from collections import Counter
from functools import cache
from random import Random

import pytest
from msgspec.structs import replace

from bondchain.protocol.node.spread_readings import SpreadReadings
from bondchain.readout import traversal
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness import simulation, workloads
from tests.simulation.harness.simulation import (
    LEAVERS_FROM,
    MEMBERS_FROM,
    SYMMETRIC_FROM,
    WITH_GROUPS,
    simulate,
)
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.test_spread_gates import OWNERS, scene_with_groups

READ, GATHERED = "groups: readings of blocks", "groups: excerpts that were gathered"


@cache
def draw_local_series(number, has_small_readings=False):
    random = Random(f"local series {number}")

    def with_more(request, qubit_count):
        letters, walks = random.choice(["Z", "XYZ"]), [f"Z1 Z{min(3, qubit_count - 1)}"] * (number % 4 == 0)
        pairs = (
            f"{random.choice(letters)}{at} {random.choice(letters)}{at + 1}" for at in range(qubit_count - 1)
        )
        return replace(
            request,
            observables=("Z0", *walks, *(pair for pair in pairs if random.random() < 0.8)),
            shots=0,
            spectra=(1,) * (number % 3 == 0),
            every_layers=random.choice([1, 2, 5]),
            probes=random.random() < 0.3,
        )

    return workloads.draw_symmetric_workload(number, with_more)


@pytest.mark.parametrize(("first", "count"), [(MEMBERS_FROM, 8), (WITH_GROUPS + LEAVERS_FROM, 12)])
def test_faults_change_no_bit_of_a_series_on_groups(first, count, monkeypatch):
    for name in "draw_workload", "draw_symmetric_workload", "draw_workload_for_small_limits":
        monkeypatch.setattr(simulation, name, draw_local_series)
    assert sum(map(simulate, range(first, first + count)), Counter())[READ] > 100


def series_of(observables, every_layers=1):
    request = Request(observables, every_layers=every_layers, start_bits="01" * 5)
    return Workload(10, brickwork(10, 20), request, 12, seed=1, symmetry="U(1)")


def gathered_sites(monkeypatch):
    gathered, take_whole = [], SpreadReadings.take_whole

    def noting(readings, layer, site):
        gathered.append((layer, site))
        take_whole(readings, layer, site)

    monkeypatch.setattr(SpreadReadings, "take_whole", noting)
    return gathered


def test_a_series_gathers_no_site_of_many_blocks_before_its_end(monkeypatch):
    gathered = gathered_sites(monkeypatch)
    with scene_with_groups(1, 0.05, owners=OWNERS, machine_count=6) as cluster:
        cluster.submit_workload(series_of(tuple(f"X{at} X{at + 1}" for at in range(9))), Tuning())
        cluster.finish()
    assert cluster.world.tally[READ] > 100
    assert {layer for layer, site in gathered if len(site.tensor.pattern.places) > 4} == {20}


@pytest.mark.parametrize("leaks", [False, True])
def test_the_blocks_of_old_points_are_freed_while_the_gates_go_on(leaks, monkeypatch):
    """promises/bundles.py looks for forgotten blocks only at rest, and a calm series never rests."""
    if leaks:
        monkeypatch.setattr(SpreadReadings, "_let_go", lambda *_: None)
    with scene_with_groups(1, 0.05, owners=OWNERS, machine_count=6) as cluster:
        workload = series_of(tuple(f"X{at} X{at + 1}" for at in range(9)))
        cluster.submit_workload(workload, Tuning())
        cluster.until(lambda: cluster.run and cluster.status().point_count >= 12)
        nodes = (cluster.processes[name].core for name in cluster.run.plan.participants)
        held = [name for node in nodes for name in node.run_shares[cluster.run.id].sites.group.bundles.held]
        old = [name for name in held if name.clock <= workload.clock_at(name.site, 45)]  # Ten layers.
        assert held and bool(old) == leaks


def test_a_guest_is_sent_no_header_of_a_pair(monkeypatch):
    """Its node would refuse one."""
    lone, take_piece = [], SpreadReadings.take_piece

    def noting(readings, piece):
        lone.append(len(piece.body.lefts + piece.body.rights) == 1)
        take_piece(readings, piece)

    monkeypatch.setattr(SpreadReadings, "take_piece", noting)
    with scene_with_groups(0, 0.05, owners=OWNERS[:1], machine_count=3) as cluster:
        cluster.add_machine(guest=True)
        cluster.world.run_for(3)
        cluster.submit_workload(series_of(tuple(f"Z{at} Z{at + 1}" for at in range(9))), Tuning())
        cluster.finish()
    assert any(lone)


@cache
def draw_traversed_series(number):
    def with_more(request, qubit_count):
        return replace(request, observables=("Z0", f"X1 X{qubit_count - 1}"), exact_readout=True)

    return workloads.draw_symmetric_workload(number, with_more)


def test_faults_change_no_bit_of_environments_that_go_by_sectors(monkeypatch):
    steps, cross = Counter(), traversal.Traversal.cross_sectors
    monkeypatch.setattr(traversal, "LEAST_UNSCALED_BOND", 3)
    monkeypatch.setattr(
        traversal.Traversal, "cross_sectors", lambda *given: steps.update("+") or cross(*given)
    )
    monkeypatch.setattr(simulation, "draw_symmetric_workload", draw_traversed_series)
    for seed in range(SYMMETRIC_FROM, SYMMETRIC_FROM + 12):
        simulate(seed)
    assert steps.total() > 100
