"""The leader's plans take no site for dense, or for double precision, unless it is."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.charges import Charge, Symmetry, name_of
from bondchain.mps.cost import SINGLE_PRECISION_COST
from bondchain.mps.gate import Truncation
from bondchain.protocol.leader.queue import estimate_claim
from bondchain.protocol.ledger import Inputs, Run, Saved, Spec
from bondchain.protocol.placement.crossing import Crossings
from bondchain.protocol.placement.forecast import ChainState, expected_fill
from bondchain.protocol.placement.memory import Footprint, rooms_bytes, widest_bonds
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.disk_room import expected_state_bytes
from bondchain.schemas.link_speed import LinkSpeed


def chain_at(max_bond, **more):
    return ChainState(np.zeros(120, int), widest_bonds(120, max_bond), 8, fills=0.05, **more)


def test_a_site_in_single_precision_weighs_half():
    single = chain_at(4096, precision_costs=SINGLE_PRECISION_COST)
    assert single.sizes_bytes.max() == pytest.approx(4096 * 2 * 4096 * 8 * 0.05)
    assert np.array_equal(2 * single.sizes_bytes, chain_at(4096).sizes_bytes)


@pytest.mark.parametrize(
    ("groups", "fill"),
    [([range(8)], 0.25), ([range(0, 8, 2), range(1, 8, 2)], 0.0625), ([range(3), range(3, 8)], 0.25)],
    ids=["one charge", "two spins", "two chains end to end"],
)
def test_only_charges_that_cross_a_bond_split_its_sectors(groups, fill):
    charges = tuple(Charge("U(1)", tuple(qubits)) for qubits in groups)
    header = SimpleNamespace(site_count=8, symmetry=Symmetry(name_of(charges), charges=charges))
    assert expected_fill(header) == fill


def test_a_waiting_run_is_estimated_by_its_blocks():
    spec = Spec("ada", "key", "name", Inputs("a-1.program", "b-1.request", Truncation(32768)), 120, 6000)
    dense, blocks = (
        estimate_claim(Run("r1", replace(spec, fill=each), 0.0), Saved()) for each in (1, 1 / 16)
    )
    assert dense.state_bytes_bound == 16 * blocks.state_bytes_bound
    assert dense.work_left_s > 150 * blocks.work_left_s


def test_a_waiting_run_under_a_threshold_claims_nothing_for_a_cap_that_is_a_mere_limit():
    def claim_of(truncation):
        spec = Spec("ada", "key", "name", Inputs("a-1.program", "b-1.request", truncation), 60, 600)
        return estimate_claim(Run("r1", spec, 0.0), Saved())

    assert claim_of(Truncation(2**20, threshold=1e-9)) == claim_of(Truncation(256))
    assert claim_of(Truncation(256)).is_short and not claim_of(Truncation(2**20)).is_short


def test_a_large_state_is_planned_at_twice_its_size_and_a_small_one_at_what_its_readings_keep():
    footprint = Footprint(of_small_sites=5.0)
    assert footprint.mean(chain_at(1024)) == 5
    assert footprint.mean(chain_at(32768)) == pytest.approx(2, abs=0.01)
    single = chain_at(32768, precision_costs=SINGLE_PRECISION_COST)
    assert footprint.mean(single) == pytest.approx(3, abs=0.01)


def test_more_threads_take_no_more_room_from_sites_once_gates_must_take_turns():
    workers = [Worker(f"n{threads}", "m0", threads, 2**35) for threads in (2, 32)]
    few, many = rooms_bytes(workers, np.full(12, 2.0**30), footprint=2.0)
    assert few == many > 10 * 2**30


@pytest.mark.parametrize(
    ("cost_s", "size_bytes", "layer_s", "swing"),
    [(1.0, 3e7, 1.0, 1), (1.0, 3e7, 0.35, 2), (1e-3, 1e5, 1.0, 16)],
    ids=["large gates", "large gates that wait for the link", "small gates"],
)
def test_a_cut_swings_over_large_gates_only_as_far_as_its_link_needs(cost_s, size_bytes, layer_s, swing):
    ones = np.ones(99)
    crossings = Crossings(cost_s * ones, cost_s / 6 * ones, size_bytes * ones, LinkSpeed(5e-4, 2.5e8), 8)
    assert crossings.best_swings(np.array([49]), np.array([50, 50]), np.array([layer_s])) == [swing]


def test_a_state_is_expected_to_grow_to_the_cap_only_if_that_is_near():
    assert expected_state_bytes(chain_at(4096), 32768) == chain_at(32768).sizes_bytes.sum()
    assert expected_state_bytes(chain_at(64), 32768) == chain_at(64).sizes_bytes.sum()


def test_a_few_sites_that_have_run_ahead_to_the_cap_do_not_hide_how_the_others_will_grow():
    growing = chain_at(256)
    growing.bonds[58:63] = 512, 1024, 2048, 1024, 512
    assert expected_state_bytes(growing, 2048) > 0.95 * chain_at(2048).sizes_bytes.sum()
