import pytest
from msgspec.structs import replace

from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.placement.options import lay_out
from bondchain.protocol.placement.spares import Whereabouts, with_spares
from bondchain.protocol.placement.speeds import Worker
from bondchain.schemas.link_speed import LinkSpeed
from tests.protocol.placement.test_balancer import chain

OLD, STATE = lay_out(["a", "b", "c"], [0, 10, 50, 60], [4, 2]), chain(60, 1024)


def worker(name, **changes):
    return replace(Worker(name, name, 8, 2**35, link=LinkSpeed(1e-4, 1e9)), **changes)


def owners_without_b(*spares, saved_bytes=lambda _: {}):
    layout = with_spares(Whereabouts(OLD, saved_bytes), [worker("a"), worker("c"), *spares], STATE)
    assert layout is None or layout.cuts == OLD.cuts
    return layout and list(layout.by_node)


def test_a_spare_takes_the_lost_range_and_no_cut_moves():
    assert owners_without_b(worker("x")) == ["a", "x", "c"]


def test_the_spare_that_has_the_second_copies_is_preferred():
    def saved_bytes(sites):
        return {"y": 1} if sites == range(10, 50) else {"x": 1}

    assert owners_without_b(worker("x"), worker("y"), saved_bytes=saved_bytes) == ["a", "y", "c"]


def test_without_a_spare_that_can_keep_up_the_balancer_must_plan():
    assert owners_without_b() is None
    assert owners_without_b(worker("x", threads=2)) is None
    assert owners_without_b(worker("x", memory_bytes=2**29)) is None
    assert owners_without_b(worker("x", link=LinkSpeed(1e-4, 1e6))) is None


GROUPS = Layout((Range("a", 0, 30, ("p", "q")), Range("b", 30, 60, ("r",))))


@pytest.mark.parametrize(
    ("names", "groups"),
    [("abprx", ["apx", "br"]), ("abpr", ["ap", "br"]), ("apqr", ["apq", "r"]), ("apqrx", ["apq", "rx"])],
)
def test_a_group_is_filled_up_with_spares_or_else_goes_on_smaller(names, groups):
    layout = with_spares(Whereabouts(GROUPS, lambda _: {}), list(map(worker, names)), STATE, True)
    assert ["".join(each.group) for each in layout.ranges] == groups and layout.cuts == GROUPS.cuts


@pytest.mark.parametrize(
    ("names", "shares"),
    [("aqx", {"a": 0, "x": 40, "q": 42}), ("aq", {"a": 0, "q": 42}), ("ap", {"a": 0, "p": 40})],
)
def test_the_members_that_are_left_load_the_sites_that_they_saved(names, shares):
    old = Layout((Range("a", 0, 60, ("p", "q"), inner_cuts=(40, 42)),))
    layout = with_spares(Whereabouts(old, lambda _: {}), list(map(worker, names)), STATE, True)
    assert {name: sites.start for name, sites in layout.shared_out.by_node.items()} == shares


def test_no_guest_stands_in_for_a_member_and_a_run_that_may_have_none_gets_none():
    checkpoint, workers = (
        Whereabouts(GROUPS, lambda _: {}),
        [*map(worker, "abpr"), worker("x", is_guest=True)],
    )
    assert with_spares(checkpoint, workers, STATE, True).members == ("p", "r")
    assert with_spares(checkpoint, workers, STATE) == GROUPS.without_members()
