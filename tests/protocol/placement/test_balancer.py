import io
from collections.abc import Sequence

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.writer import write_program
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.balancer import Balancer
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.options import lay_out
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.timings import Stopwatch
from bondchain.schemas.link_speed import LinkSpeed


def brickwork(site_count: int, depth: int, active: slice = slice(None)) -> Program:
    gates = np.zeros((depth, max(1, site_count - 1)), bool)
    gates[:, active] = True
    gates[0::2, 1::2] = gates[1::2, 0::2] = False
    layers, bonds = np.nonzero(gates)
    file = io.BytesIO()
    write_program(file, site_count, layers, bonds, np.zeros_like(layers), np.eye(4)[None])
    return Program(file)


def chain(
    site_count: int, bond: int, layer: int = 20, hot: slice = slice(0), horizon: int = 400
) -> ChainState:
    bonds = np.full(site_count + 1, bond)
    bonds[hot] *= 4
    bonds[[0, -1]] = 1
    return ChainState(np.full(site_count, layer), bonds, horizon)


def crew(count: int, threads: int = 1, memory_bytes: int = 2**34) -> list[Worker]:
    return [Worker(f"n{k}", "m", threads, memory_bytes) for k in range(count)]


class Driver:
    """Calls a balancer as a coordinator does, on a chain that stands still."""

    def __init__(self, program: Program, workers: list[Worker], balance: bool = True, cap: int = 256) -> None:
        self.balancer, self.workers = Balancer(program, Truncation(cap), balance), workers
        self.now_s, self.reasons = 0.0, []
        self.layout: Layout | None = None
        self.stopwatches = [Stopwatch() for _ in workers]

    def run(
        self, state: ChainState, for_s: float = 2, speeds: Sequence[float] = (), noise: float = 0
    ) -> dict:
        rng = np.random.default_rng(0)
        for _ in range(round(for_s / 0.05)):
            self.now_s += 0.05
            for k, speed in enumerate(speeds):
                done_s = 0.05 * speed * (1 + noise * rng.normal())
                self.stopwatches[k].add(1e-3, done_s, 0.05, 0.05)
                self.workers[k] = replace(self.workers[k], timings=self.stopwatches[k].timings)
            if move := self.balancer.propose(self.now_s, state, self.workers, self.layout):
                self.layout = move.layout
                self.reasons.append(move.reason)
        assert self.layout and self.layout.ranges[-1].stop == len(state.layers)
        return {name: len(sites) for name, sites in self.layout.by_node.items()}


def test_an_even_load_is_cut_evenly_and_noise_moves_nothing() -> None:
    driver = Driver(brickwork(376, 400), crew(8))
    sizes = driver.run(chain(376, 64), for_s=20, speeds=[1] * 8, noise=0.05)
    assert max(sizes.values()) - min(sizes.values()) <= 4 and len(sizes) == 8
    assert len(driver.reasons) == 1


def test_the_first_cuts_under_a_threshold_do_not_crowd_where_a_huge_cap_would_be_filled() -> None:
    program, start = brickwork(64, 400), chain(64, 1, layer=0)
    truncations = Truncation(2**20), Truncation(2**20, threshold=1e-9), Truncation(256)
    at_huge_cap, under_threshold, at_usual_cap = (
        Balancer(program, each, True).propose(0.0, start, crew(8), None).layout for each in truncations
    )
    assert under_threshold == at_usual_cap != at_huge_cap


def test_the_cuts_follow_a_hot_spot() -> None:
    driver = Driver(brickwork(376, 400), crew(8))
    driver.run(chain(376, 64))
    driver.run(chain(376, 64, hot=slice(100, 116)), for_s=0.2)
    assert len({driver.layout.owner(site) for site in range(100, 115)}) >= 4


def test_nodes_that_a_hot_spot_cannot_use_share_the_rest() -> None:
    sizes = Driver(brickwork(1500, 400), crew(96)).run(chain(1500, 64, hot=slice(100, 108)))
    assert len(sizes) >= 90


def test_bonds_with_no_gates_ahead_cost_nothing() -> None:
    driver = Driver(brickwork(400, 400, active=slice(0, 80)), crew(4))
    driver.run(chain(400, 64))
    assert len({driver.layout.owner(site) for site in range(80)}) == 4


def test_sites_that_lag_get_more_cores() -> None:
    state = chain(800, 64, layer=200)
    state.layers[:400] = np.clip(np.arange(-200, 200), 20, 200)
    sizes = Driver(brickwork(800, 400), crew(8)).run(state)
    assert sizes["n0"] < 0.7 * sizes["n7"]


def test_work_follows_speed_and_threads() -> None:
    driver = Driver(brickwork(500, 400), [*crew(3), Worker("n3", "m", 4, 2**34)])
    sizes = driver.run(chain(500, 64), for_s=6, speeds=[2, 0.5, 2, 2])
    assert sizes == pytest.approx({"n0": 80, "n1": 20, "n2": 80, "n3": 320}, rel=0.2)
    assert any("n1 is slow" in reason for reason in driver.reasons)


def test_a_node_gets_no_more_than_its_memory_holds() -> None:
    workers = [Worker("n0", "m", 1, 2**26), *crew(3)[1:]]
    sizes = Driver(brickwork(300, 400), workers).run(chain(300, 256))
    assert sizes["n0"] * 2**21 < 2**25


def test_a_state_too_large_for_all_is_spread_evenly() -> None:
    sizes = Driver(brickwork(300, 400, slice(0, 9)), crew(3, memory_bytes=2**20)).run(chain(300, 256))
    assert max(sizes.values()) < 120


@pytest.mark.parametrize("balance", [True, False])
def test_nodes_join_and_leave(balance: bool) -> None:
    driver, state = Driver(brickwork(376, 400), crew(4), balance), chain(376, 64)
    driver.run(state)
    driver.workers = crew(5)
    assert len(driver.run(state)) == 5
    del driver.workers[2]
    assert sorted(driver.run(state, for_s=0.05)) == ["n0", "n1", "n3", "n4"]
    assert driver.reasons[-1] == "moving off n2"


def test_with_balance_off_a_hot_spot_moves_nothing() -> None:
    driver = Driver(brickwork(376, 400), crew(8), balance=False)
    assert set(driver.run(chain(376, 64, hot=slice(100, 116))).values()) == {47}


def test_a_layout_in_another_order_is_taken_over() -> None:
    driver = Driver(brickwork(100, 400), crew(2))
    driver.layout = Layout((Range("n1", 0, 3), Range("n0", 3, 100)))
    assert min(driver.run(chain(100, 64)).values()) > 45


def test_tiny_gates_are_not_spread() -> None:
    driver = Driver(brickwork(8, 4000), crew(7))
    assert len(driver.run(chain(8, 2))) <= 2
    assert driver.balancer.useful_threads(chain(8, 2)) <= 2


def test_a_new_run_is_expected_to_grow() -> None:
    driver, start = Driver(brickwork(376, 400), crew(8)), chain(376, 1, layer=0)
    assert len(driver.run(start)) == 8
    assert driver.balancer.useful_threads(start) > 100


@pytest.mark.parametrize("balance", [True, False])
@pytest.mark.parametrize("site_count", [2, 3, 5, 40])
@pytest.mark.parametrize("depth", [0, 1, 30])
def test_any_chain_gets_a_layout_on_any_crew(balance: bool, site_count: int, depth: int) -> None:
    program = brickwork(site_count, depth)
    for count in (1, 7, 96):
        for layer, horizon in ((0, 0), (0, depth), (program.depth, program.depth)):
            driver = Driver(program, crew(count, memory_bytes=count * 2**20), balance)
            driver.run(chain(site_count, 4, layer, horizon=horizon), for_s=0.5)
            assert len(driver.reasons) == 1
            assert driver.balancer.useful_threads(chain(site_count, 4, layer)) >= 1


@pytest.mark.parametrize("layers_left", [0, 1])
def test_the_last_reading_is_neither_gathered_nor_moved(layers_left: int) -> None:
    driver = Driver(brickwork(376, 400), crew(8))
    sizes, ending = driver.run(chain(376, 256)), chain(376, 256, layer=400)
    ending.layers[100:102] -= layers_left
    assert driver.run(ending, for_s=20) == sizes and len(driver.reasons) == 1
    assert driver.balancer.useful_threads(ending) >= 8

    del driver.workers[3]
    sizes = driver.run(ending, for_s=20)
    assert len(sizes) == 7 and max(sizes.values()) < 60 and len(driver.reasons) == 2


def moved_sites(old: Layout, new: Layout) -> int:
    return sum(old.owner(site) != new.owner(site) for site in range(old.ranges[-1].stop))


def test_a_hot_spot_gets_a_machine_for_each_gate_that_threads_can_shorten() -> None:
    driver = Driver(brickwork(1500, 400), crew(96, threads=8, memory_bytes=2**35))
    state = chain(1500, 64)
    state.bonds[100:140] = 1024
    driver.run(state)
    owners = {driver.layout.owner(site) for site in range(100, 140)}
    assert len(owners) >= 18, "of 40 bonds half run at once, and they also wait for the links"


def test_a_new_hot_spot_does_not_push_every_node_along() -> None:
    driver = Driver(brickwork(1500, 400), crew(32))
    driver.run(chain(1500, 64))
    before = driver.layout
    driver.run(chain(1500, 64, hot=slice(1480, 1492)))
    assert len({driver.layout.owner(site) for site in range(1480, 1492)}) >= 4
    assert moved_sites(before, driver.layout) < 700


@pytest.mark.parametrize("is_restart", [False, True])
def test_losing_a_node_leaves_most_sites_where_they_were(is_restart: bool) -> None:
    driver, state = Driver(brickwork(1500, 400), crew(96, threads=8)), chain(1500, 512)
    driver.run(state)
    before = driver.layout
    del driver.workers[40]
    if is_restart:
        driver.balancer.previous_layout, driver.layout = before, None
    assert max(driver.run(state).values()) <= 18
    assert moved_sites(before, driver.layout) < 280  # Even cuts afresh would move 375.


def test_gates_in_single_precision_count_for_less() -> None:
    state = replace(chain(400, 256), precision_costs=np.repeat([0.5, 1.0], 200))
    assert Driver(brickwork(400, 400), crew(2)).run(state)["n0"] > 230


def test_nodes_wait_where_a_front_is_heading() -> None:
    driver = Driver(brickwork(1500, 400), crew(16))
    for edge in range(100, 300, 5):
        state = chain(1500, 1)
        state.bonds[50:edge] = 256
        driver.run(state, for_s=0.05)
    assert driver.layout.owner(edge) != driver.layout.owner(edge + 100)
    assert len(driver.layout.by_node[driver.layout.owner(edge)]) < 40


def machines(count: int, gbit_per_s: float = 1, round_trip_ms: float = 2) -> list[Worker]:
    link = LinkSpeed(round_trip_ms / 2000, gbit_per_s * 1.25e8)
    return [Worker(f"n{k}", f"m{k}", 8, 2**35, link=link) for k in range(count)]


def test_slower_links_mean_fewer_machines_and_wider_swings() -> None:
    layouts, useful = [], []
    for round_trip_ms in (0.1, 4, 40):
        driver = Driver(brickwork(1500, 4000), machines(96, 10, round_trip_ms), cap=24)
        driver.run(state := chain(1500, 24), for_s=0.2)
        layouts.append(driver.layout)
        useful.append(driver.balancer.useful_threads(state))
    near, far, farthest = layouts
    assert len(near.ranges) > len(far.ranges) > len(farthest.ranges) > 1 and useful == sorted(useful)[::-1]
    assert np.median(near.swings) < np.median(farthest.swings)


def test_large_gates_get_every_machine_even_on_slow_links() -> None:
    assert len(Driver(brickwork(1500, 400), machines(96)).run(chain(1500, 256))) == 96


def test_a_narrow_link_is_not_made_to_carry_a_hot_spot() -> None:
    state = chain(1500, 16, hot=slice(700, 720))
    for gbit_per_s, is_cut in ((10, True), (0.05, False)):
        driver = Driver(brickwork(1500, 400), machines(24, gbit_per_s, 0.2))
        driver.run(state)
        assert (driver.layout.owner(702) != driver.layout.owner(717)) == is_cut


@pytest.mark.parametrize(("bond", "is_used"), [(32, False), (256, True)])
def test_a_machine_with_a_slow_link_is_used_only_for_large_gates(bond: int, is_used: bool) -> None:
    driver, state = Driver(brickwork(1500, 400), machines(8), cap=bond), chain(1500, bond)
    driver.run(state)
    driver.workers[3] = machines(8, gbit_per_s=0.1, round_trip_ms=100)[3]
    assert ("n3" in driver.run(state)) == is_used and len(driver.reasons) == 2 - is_used
    assert ("slow link: n3" in driver.balancer.nodes_reason) != is_used


def test_the_first_layout_does_not_go_by_timings_of_earlier_runs() -> None:
    driver = Driver(brickwork(1500, 1000), machines(24), cap=64)
    for place, stopwatch in enumerate(driver.stopwatches):
        stopwatch.add(1e-3, 40 if place == 1 else 100, 100, 100)
        driver.workers[place] = replace(driver.workers[place], timings=stopwatch.timings)
    assert min(driver.run(chain(1500, 1, layer=0), for_s=0.05).values()) > 55


@pytest.mark.parametrize(
    ("depth", "for_s", "does_move"),
    [(200, 1, False), (200, 3, True), (1200, 1, True)],
    ids=["short", "has lasted", "has much work left"],
)
def test_a_run_keeps_its_layout_until_it_can_bear_a_vain_move(
    depth: int, for_s: float, does_move: bool
) -> None:
    driver = Driver(brickwork(1200, depth), machines(24, gbit_per_s=10))
    driver.run(chain(1200, 64, layer=0, horizon=120), for_s=0.05)
    state = chain(1200, 64, layer=100, hot=slice(600, 630), horizon=120)
    state.layers[550:680] = 60
    driver.run(state, for_s)
    assert (len(driver.reasons) > 1) == does_move


def test_a_modest_gain_waits_until_the_run_has_lasted() -> None:
    driver = Driver(brickwork(1200, 1200), machines(24, gbit_per_s=10))
    driver.run(chain(1200, 64, layer=0, horizon=120), for_s=0.05)
    state = chain(1200, 64)
    state.bonds[500:700] = 84
    driver.run(state, for_s=1.8)
    assert len(driver.reasons) == 1
    driver.run(state, for_s=0.5)
    assert len(driver.reasons) == 2


def test_a_passing_wave_of_work_is_followed_later_than_one_that_stays() -> None:
    def first_move_s(is_passing: bool) -> float:
        """For 400 layers only the left half of the chain has gates. Then the right half has them, or none."""
        layers, bonds = np.nonzero(np.add.outer(range(800 if is_passing else 400), range(399)) % 2 == 0)
        has_gate = (layers < 400) == (bonds < 200)
        layers, bonds = layers[has_gate], bonds[has_gate]
        write_program(file := io.BytesIO(), 400, layers, bonds, 0 * bonds, np.eye(4)[None])
        driver = Driver(Program(file), machines(4, gbit_per_s=0.5, round_trip_ms=0.1))
        driver.layout = lay_out(["n0", "n1", "n2", "n3"], [0, 100, 200, 300, 400])
        state = chain(400, 128, horizon=120)
        state.layers[201:] = 400
        while not driver.reasons and driver.now_s < 20:
            driver.run(state, for_s=0.05)
        return driver.now_s

    assert 1.5 * first_move_s(is_passing=False) < first_move_s(is_passing=True) < 20


def test_a_hot_spot_is_spread_over_nodes_of_one_thread() -> None:
    driver, state = Driver(brickwork(1500, 800), crew(32), cap=128), chain(1500, 1)
    state.bonds[700:790] = 64
    driver.run(state)
    assert len({driver.layout.owner(site) for site in range(700, 790)}) >= 22


def test_one_chain_of_gates_stays_on_one_machine() -> None:
    bonds = np.tile(np.r_[0:199, 198:-1:-1], 10)
    write_program(file := io.BytesIO(), 200, np.arange(len(bonds)), bonds, 0 * bonds, np.eye(4)[None])
    assert len(Driver(Program(file), machines(8)).run(chain(200, 32))) == 1
