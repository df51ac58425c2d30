import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.options import lay_out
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


def planned(state: ChainState, workers: list[Worker], may_borrow: bool = True) -> Driver:
    driver = Driver(brickwork(len(state.layers), 400), workers, cap=int(state.bonds.max()))
    driver.balancer.may_spread = may_borrow
    driver.run(state, for_s=0.1)
    driver.balancer.useful_threads(state)
    return driver


def lenders_of(driver: Driver) -> dict[str, list[str]]:
    return driver.balancer.lenders(driver.workers, driver.layout)


@pytest.mark.parametrize("state", [SHORT_CHAIN, HOT_REGION], ids=["short chain", "hot region"])
def test_two_large_gates_get_two_owners_and_the_other_nodes_lend(state: ChainState) -> None:
    driver, middle = planned(state, crew(8)), len(state.layers) // 2
    layout, lenders = driver.layout, lenders_of(driver)
    assert len(layout.ranges) == 2 < len(planned(state, crew(8), may_borrow=False).layout.ranges)
    assert layout.owner(middle - 2) != layout.owner(middle) and layout.swings == (1,)
    first, second = (set(own[:3]) for own in lenders.values())
    assert first | second == {worker.name for worker in driver.workers} - layout.by_node.keys()
    assert driver.balancer.lender_threads >= 8 and "others lend" in driver.balancer.nodes_reason


def test_a_run_gives_up_ranges_once_their_nodes_had_better_lend() -> None:
    driver = planned(peak(120, 8192, 94, 0.06), crew(40))
    assert len(driver.layout.ranges) == 40
    assert len(driver.run(peak(120, 8192, 4, 0.06), for_s=60)) <= 3
    move_count = len(driver.reasons)
    driver.run(peak(120, 8192, 4, 0.06), for_s=60)
    assert len(driver.reasons) == move_count


@pytest.mark.parametrize(
    ("state", "link"),
    [(WIDE_CHAIN, FAST), (SHORT_CHAIN, SLOW), (peak(400, 256, 4, 0.22), FAST)],
    ids=["every node is busy", "slow links", "small gates"],
)
def test_where_lending_does_not_pay_nothing_changes(state: ChainState, link: LinkSpeed) -> None:
    driver = planned(state, crew(8, link))
    assert not lenders_of(driver)
    assert driver.layout == planned(state, crew(8, link), may_borrow=False).layout


def test_each_large_gate_of_a_wide_chain_gets_a_lender_of_its_own() -> None:
    driver = planned(WIDE_CHAIN, crew(100))
    firsts = [own[0] for own in lenders_of(driver).values()]
    assert len(set(firsts)) == len(firsts) >= 46 and not driver.layout.by_node.keys() & firsts


def test_guests_and_nodes_with_slow_or_unknown_links_take_no_part() -> None:
    driver = planned(SHORT_CHAIN, crew(8))
    changes = {0: {"is_guest": True}, 2: {"is_guest": True}, 3: {"link": None}, 4: {"link": SLOW}}
    driver.workers = [replace(each, **changes.get(k, {})) for k, each in enumerate(driver.workers)]
    assert lenders_of(driver) == {"n1": ["n5", "n6", "n7"]}


def test_nodes_with_cheap_ranges_lend_too_after_those_with_none() -> None:
    driver = planned(HOT_REGION, crew(4))
    driver.layout = lay_out(["n0", "n1", "n2"], [0, 100, 300, 400])
    assert lenders_of(driver) == {"n1": ["n3", "n0", "n2"]}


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
