import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.protocol.placement.balancer import Balancer
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.speeds import Worker
from bondchain.schemas.link_speed import LinkSpeed
from tests.protocol.placement.test_balancer import Driver, brickwork

FAST, SLOW = LinkSpeed(1e-4, 10e9 / 8), LinkSpeed(1e-3, 0.2e9 / 8)


def peak(site_count: int, cap: int, sites_at_cap: int, fill: float) -> ChainState:
    """Bonds that halve with each site from a plateau in the middle, down to 4."""
    beyond = np.maximum(abs(np.arange(site_count + 1) - site_count // 2) - sites_at_cap // 2, 0)
    bonds = np.maximum(cap * 0.5**beyond, 4).astype(int)
    bonds[[0, -1]] = 1
    return ChainState(np.full(site_count, 20), bonds, 148, fills=np.full(site_count, fill))


SHORT_CHAIN, HOT_REGION, WIDE_CHAIN = (
    peak(30, 8192, 4, 0.06),
    peak(400, 4096, 4, 0.22),
    peak(120, 8192, 94, 0.06),
)


def crew(count: int, link: LinkSpeed | None = FAST) -> list[Worker]:
    return [Worker(f"n{k}", f"m{k}", 4, 2**36, link=link) for k in range(count)]


def planned(state: ChainState, workers: list[Worker], may_spread: bool = True) -> Driver:
    driver = Driver(brickwork(len(state.layers), 400), workers, cap=int(state.bonds.max()))
    driver.balancer.may_spread = may_spread
    driver.run(state, for_s=0.1)
    driver.balancer.useful_threads(state)
    return driver


def group_sizes(driver: Driver) -> list[int]:
    return [len(each.group) for each in driver.layout.ranges]


@pytest.mark.parametrize("state", [SHORT_CHAIN, HOT_REGION], ids=["short chain", "hot region"])
def test_two_large_gates_get_most_of_the_nodes(state: ChainState) -> None:
    driver, middle = planned(state, crew(8)), len(state.layers) // 2
    owners = {driver.layout.owner(site) for site in range(middle - 2, middle + 2)}
    assert sum(len(driver.layout.range_of[name].group) for name in owners) >= 7
    assert driver.balancer.member_threads >= 8 and "share its large gates" in driver.balancer.nodes_reason


def test_the_groups_follow_the_large_gates_and_then_stay() -> None:
    driver = planned(WIDE_CHAIN, crew(30))
    assert group_sizes(driver) == [1] * 30
    driver.run(peak(120, 8192, 4, 0.06), for_s=60)
    move_count = len(driver.reasons)
    assert max(group_sizes(driver)) >= 4 and move_count == 2
    driver.run(peak(120, 8192, 4, 0.06), for_s=60)
    assert len(driver.reasons) == move_count
    driver.run(peak(120, 128, 94, 0.06), for_s=5)
    assert not driver.layout.members


@pytest.mark.parametrize(
    ("state", "link"),
    [
        (WIDE_CHAIN, FAST),
        (peak(30, 2048, 4, 1.0), SLOW),
        (peak(400, 256, 4, 0.22), FAST),
        (peak(1500, 1024, 1400, 1.0), FAST),
    ],
    ids=["every node is busy", "slow links", "small gates", "the long chain"],
)
def test_where_members_do_not_pay_nothing_changes(state: ChainState, link: LinkSpeed) -> None:
    assert planned(state, crew(8, link)).layout == planned(state, crew(8, link), may_spread=False).layout


def test_each_large_gate_of_a_wide_chain_gets_a_group_and_some_nodes_are_kept_spare() -> None:
    sizes = group_sizes(planned(WIDE_CHAIN, crew(100)))
    assert sizes.count(2) >= 44 and sum(sizes) <= 97


def test_guests_and_nodes_that_fail_often_or_are_small_or_badly_linked_take_no_part() -> None:
    changes = {0: {"is_guest": True}, 2: {"is_aside": True}, 3: {"threads": 1}, 4: {"link": SLOW}}
    workers = [replace(each, **changes.get(k, {})) for k, each in enumerate(crew(10))]
    assert set(planned(SHORT_CHAIN, workers).layout.range_of) == {"n1", "n5", "n6", "n7", "n8", "n9"}


def test_fast_members_make_up_for_slow_owners() -> None:
    driver = planned(state := peak(40, 8192, 14, 0.06), crew(17))
    groups = [each.group for each in driver.layout.ranges if each.members]
    slow = set(max(groups, key=len))
    driver.run(state, for_s=400, speeds=[0.4 if each.name in slow else 1 for each in driver.workers])
    assert not any(slow.issuperset(each.group) for each in driver.layout.ranges if each.members)


def test_a_node_that_is_slow_only_by_the_clock_gives_its_place_to_a_spare_and_nobody_else_moves() -> None:
    driver = planned(WIDE_CHAIN, crew(100))
    old = driver.layout
    slow = {old.ranges[9].node, old.ranges[20].members[0]}
    noise = np.random.default_rng(0).uniform(0.93, 1.07, 100)
    driver.workers = [
        replace(each, speed=(1.8 if each.name in slow else 3.0) * own if each.name in old.range_of else None)
        for each, own in zip(driver.workers, noise, strict=True)
    ]
    driver.run(WIDE_CHAIN, for_s=200)
    assert old.range_of.keys() - driver.layout.range_of.keys() == slow and len(driver.reasons) <= 3
    assert len(set(old.ranges) - set(driver.layout.ranges)) == 2


def test_a_group_of_slow_nodes_swaps_a_member_and_the_other_groups_stay_as_they_are() -> None:
    """There are more slow nodes than spares, and the speeds of all scatter."""
    driver = planned(WIDE_CHAIN, crew(100))
    old, noise = driver.layout, np.random.default_rng(0).uniform(0.8, 1.25, 100)
    slow = {name for own in old.ranges[10:14] for name in own.group}
    driver.workers = [
        replace(each, speed=1.5 if each.name in slow else 3.0 * own)
        for each, own in zip(driver.workers, noise, strict=True)
        if each.name in old.range_of
    ]
    driver.run(WIDE_CHAIN, for_s=300)
    assert not any(slow.issuperset(each.group) for each in driver.layout.ranges)
    moved = [name for name, own in driver.layout.range_of.items() if own.node != old.range_of[name].node]
    assert len(moved) <= 2 * len(slow)


def test_bonds_that_grow_fast_and_out_of_step_get_their_last_layout_at_once() -> None:
    workers = [replace(each, threads=8) for each in crew(96, LinkSpeed(1e-3, 1.25e8))]
    driver, widest = Driver(brickwork(120, 400), workers, cap=32768), peak(120, 32768, 90, 0.04).bonds
    driver.balancer.may_spread, rng = True, np.random.default_rng(0)
    layouts = set()
    for layer in range(10, 44):
        layers = layer + np.repeat(rng.integers(-2, 3, 20), 6)
        bonds = np.minimum(widest, np.append(1.4**layers, 1)).astype(int)
        driver.run(ChainState(layers, bonds, layer + 6, fills=np.full(120, 0.04)), for_s=2)
        if bonds.max() > 1000:
            layouts.add(driver.layout)
    assert group_sizes(driver).count(2) >= 40 and len(layouts) == 1


def test_bonds_that_grow_slowly_and_jitter_keep_one_even_layout() -> None:
    workers = [replace(each, threads=8) for each in crew(96, LinkSpeed(1e-3, 2e8))]
    driver, widest = Driver(brickwork(64, 400), workers, cap=16384), peak(64, 16384, 34, 0.15).bonds
    driver.balancer.may_spread, rng = True, np.random.default_rng(0)
    layouts = set()
    for layer in range(30, 80):
        bonds = np.minimum(widest, 2000 * 1.07 ** (layer - 30) * rng.uniform(0.85, 1.15, 65)).astype(int)
        driver.run(ChainState(np.full(64, layer), bonds, layer + 6, fills=np.full(64, 0.15)), for_s=2)
        if layer > 40:
            layouts.add(driver.layout)
    in_middle = (each for each in driver.layout.ranges if each.start >= 18 and each.stop <= 46)
    assert len(layouts) <= 2 and min(len(each.group) / (each.stop - each.start) for each in in_middle) >= 2


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("seed", range(40))
def test_any_chain_on_any_nodes_gets_a_layout_that_names_only_those_nodes(seed: int) -> None:
    rng = np.random.default_rng(seed)
    site_count = int(rng.choice([2, 3, 5, 12, 40, 300]))
    active = slice(None) if seed % 3 else slice(site_count // 3, site_count // 2 + 1)
    balancer = Balancer(brickwork(site_count, 30, active), Truncation(2**15), True)
    balancer.may_spread, layout = True, None
    for step in range(12):
        workers = [
            replace(
                each,
                threads=int(rng.choice([1, 8, 8, 32])),
                memory_bytes=int(rng.choice([2**28, 2**35, 2**35, 2**40])),
                link=[None, SLOW, FAST, FAST][rng.integers(4)],
                is_guest=rng.random() < 0.1,
                speed=[None, 0.0, rng.uniform(1, 9)][rng.integers(3)],
            )
            for each in crew(int(rng.choice([1, 2, 3, 9, 40])))
            if each.name == "n0" or rng.random() < 0.9
        ]
        bonds = np.pad(2 ** rng.integers(0, rng.integers(1, 16), site_count - 1, endpoint=True), 1).clip(1)
        layers = np.minimum(3 * step + rng.integers(3, size=site_count), 30)
        state = ChainState(layers, bonds, 30, fills=rng.choice([0.05, 0.25, 0.5, 1.0]))
        balancer.useful_threads(state)
        move = balancer.propose(10.0 * step, state, workers, layout)
        layout, by_name = move.layout if move else layout, {each.name: each for each in workers}
        assert layout.ranges[-1].stop == site_count and layout.range_of.keys() <= by_name.keys()
        assert layout.shared_out.ranges[-1].stop == site_count
        assert not (move and layout.members and any(by_name[name].is_guest for name in layout.range_of))


def test_no_move_is_made_in_the_last_layers_and_the_members_stay_for_the_last_gates() -> None:
    driver = planned(WIDE_CHAIN, crew(100))
    for layer in range(397, 400):
        layers = np.minimum(layer + abs(np.arange(120) - 40) // 8, 400)
        driver.run(replace(WIDE_CHAIN, layers=layers), for_s=30, speeds=[0.5] * 6 + [1] * 94)
    assert len(driver.reasons) == 1


def test_a_group_shares_out_its_sites_by_their_bytes() -> None:
    layout = planned(HOT_REGION, crew(8)).layout
    assert len({layout.shared_out.owner(site) for site in range(198, 202)}) == 4


def test_no_owner_gets_more_sites_than_it_could_load() -> None:
    state = peak(120, 32768, 90, 0.04)
    layout = planned(state, [replace(each, memory_bytes=24 * 2**30) for each in crew(70)]).layout
    assert layout.members
    assert max(state.sizes_bytes[sites].sum() for sites in layout.by_node.values()) < 8 * 2**30


def test_a_member_that_is_taken_away_is_replaced_and_no_cut_moves() -> None:
    driver = planned(WIDE_CHAIN, crew(100))
    old, gone = driver.layout, driver.layout.members[7]
    driver.workers = [each for each in driver.workers if each.name != gone]
    driver.run(WIDE_CHAIN, for_s=0.05)
    assert driver.layout.by_node == old.by_node and set(old.members) - set(driver.layout.members) == {gone}
    assert len(driver.layout.members) == len(old.members)


@pytest.mark.parametrize("sites_at_cap", [30, 36])
def test_members_that_were_away_are_taken_back_and_nobody_else_moves(sites_at_cap: int) -> None:
    """The slowest of many groups stays as slow, but gates vary, and so each small group costs time."""
    workers = [replace(each, threads=8) for each in crew(96, LinkSpeed(1e-3, 2.5e8))]
    driver = planned(state := peak(64, 16384, sites_at_cap, 0.15), workers)
    gone = driver.layout.members[::8][:9]
    driver.workers = [each for each in workers if each.name not in gone]
    driver.run(state, for_s=5)
    old, move_count = driver.layout, len(driver.reasons)
    driver.workers = [each for each in workers if each.name not in gone[:4]]
    driver.run(state, for_s=200)
    assert len(old.range_of) <= 87 and len(driver.layout.range_of) == 90
    assert driver.layout.by_node == old.by_node and len(driver.reasons) == move_count + 1
    assert all(driver.layout.range_of[name].node == own.node for name, own in old.range_of.items())


def u1_job(sites_at_cap: int = 32, count: int = 96) -> tuple[Driver, ChainState, list[Worker]]:
    workers = [replace(each, threads=8) for each in crew(count, LinkSpeed(1e-3, 2.5e8))]
    return planned(state := peak(64, 16384, sites_at_cap, 0.15), workers), state, workers


def test_a_member_that_goes_when_no_spare_is_left_moves_no_cut_and_is_taken_back() -> None:
    driver, state, _ = u1_job(36)
    workers, old = [each for each in driver.workers if each.name in driver.layout.range_of], driver.layout
    for gone in old.members[40], old.members[-3]:
        driver.workers = [each for each in workers if each.name != gone]
        driver.run(state, for_s=1)
        assert driver.layout.by_node == old.by_node and len(driver.layout.range_of) == len(workers) - 1
        driver.workers = workers
        driver.run(state, for_s=30)
        assert driver.layout.by_node == old.by_node and gone in driver.layout.members


def test_a_group_that_a_loss_has_left_short_gets_a_member_of_a_larger_one() -> None:
    driver, state, _ = u1_job()
    old = driver.layout
    short = next(own for own in old.ranges if len(own.group) == 5 and own.start > 24)
    smaller = replace(short, members=short.members[:-1], inner_cuts=short.inner_cuts[:-1])
    driver.layout = replace(old, ranges=tuple(smaller if own == short else own for own in old.ranges))
    driver.workers = [each for each in driver.workers if each.name in driver.layout.range_of]
    driver.run(state, for_s=200)
    assert driver.layout.by_node == old.by_node and len(driver.layout.range_of[short.node].group) == 5
    assert len(set(old.ranges) - set(driver.layout.ranges)) == 2


def test_nodes_that_lagged_when_they_last_worked_are_taken_back_once_they_are_needed() -> None:
    driver, state, workers = u1_job(36)
    slow = set(driver.layout.members[10:40:12])
    driver.workers = [replace(each, speed=1.0 if each.name in slow else 3.0) for each in workers]
    driver.run(state, for_s=200)
    assert slow.isdisjoint(driver.layout.range_of)
    gone = driver.layout.members[5::9][:6]
    driver.workers = [each for each in workers if each.name not in gone + tuple(slow)]
    driver.run(state, for_s=1)
    driver.workers = [each for each in workers if each.name not in gone]
    driver.run(state, for_s=30)
    assert slow & driver.layout.range_of.keys()


def test_a_gate_of_a_quarter_of_the_largest_is_not_left_to_a_lone_owner_beside_a_group() -> None:
    """Its site would have to be gathered first, and be read through that one link afterwards."""
    state = peak(36, 16384, 8, 0.15)
    layout = planned(state, [replace(each, threads=8) for each in crew(24, LinkSpeed(1e-3, 2.3e8))]).layout
    bonds = np.flatnonzero(state.bonds[:-2] * state.bonds[2:] >= 16384 * 8192)
    assert all(layout.members_of(layout.owner(bond)) for bond in bonds)


@pytest.mark.parametrize("reason", ["it may not spread", "only its reading is left"])
def test_members_go_as_soon_as_they_are_of_no_use(reason: str) -> None:
    driver = planned(SHORT_CHAIN, crew(8))
    old, driver.balancer.may_spread = driver.layout, reason != "it may not spread"
    state = replace(SHORT_CHAIN, layers=np.full(30, 400)) if driver.balancer.may_spread else SHORT_CHAIN
    driver.run(state, for_s=0.05)
    assert old.members and not driver.layout.members


def test_sites_that_no_node_has_yet_reported_are_not_taken_for_hot_spots() -> None:
    """Just after a load, a site may be on its way to a neighbour. It is guessed to be dense."""
    state = peak(120, 32768, 90, 0.04)
    workers = [replace(worker, threads=8) for worker in crew(47, LinkSpeed(7e-4, 1e8))]
    driver, unseen = planned(state, workers), [53, 85, 91]
    layout = driver.layout
    guessed = replace(state, bonds=state.bonds.copy(), fills=np.full(120, 0.04), is_measured=False)
    guessed.bonds[unseen], guessed.fills[unseen] = 32768 * 0.04**0.5, 1.0
    driver.run(guessed, for_s=15)
    assert len(driver.layout.ranges) == len(layout.ranges), driver.reasons
    assert driver.layout == layout
