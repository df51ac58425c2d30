"""A spread gate has the bits of the whole gate, through each precision, route and setback."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation, advance
from bondchain.mps.site import zero_site
from bondchain.mps.spread.orders import PartFailed, PartTimes
from bondchain.mps.spread.part import Part
from bondchain.mps.spread.plan import plan_gate
from tests.mps.oracles import program_of
from tests.mps.pairs import bits, dense_site, random_gate
from tests.mps.spread.dealt import Group, as_program, spread
from tests.mps.symmetries import KINDS, charged_gate, graded_gate, start_bits, symmetric_brickwork

U1 = partial(charged_gate, (1, 9, 60, 131, 90, 20, 2))
Z2 = partial(charged_gate, (180, 177), modulus=2)
DENSE = partial(random_gate, 290, 200, 270)
SWAP = np.eye(4, dtype=complex)[[0, 2, 1, 3]]
# A gate, its cap and cutoff, and the machines.
GATES = {
    "tiny blocks": (partial(charged_gate, (1, 2, 3, 1)), 7, 1e-14, 3),
    "U(1)": (U1, 300, 1e-14, 4),
    "U(1), at the cutoff": (partial(charged_gate, (4, 30, 41, 9), decay=0.3), 300, 1e-9, 4),
    "U(1), with slices": (partial(charged_gate, (9, 60, 170, 150, 20)), 400, 1e-14, 12),
    "a swap with U(1), with slices": (lambda: (*charged_gate((9, 270, 130))[:2], SWAP), 400, 1e-14, 4),
    "Z2, with slices": (Z2, 357, 1e-14, 6),
    "dense": (DENSE, 277, 1e-14, 3),
    "dense, with slices that keep nothing": (DENSE, 40, 1e-14, 8),
    "dense and graded": (partial(random_gate, 200, 200, 200, decay=12), 200, 1e-14, 4),
    "dense and wide": (partial(random_gate, 100, 150, 200), 150, 1e-14, 4),
}


def whole(gate, truncation, discarded=1.0):
    return bits(advance(*as_program(gate, discarded), truncation))


def checked(gate, truncation, node_count):
    """Gives the new right site, and the count of parts in each try."""
    group = Group(node_count)
    sites = group.advance_whole(*as_program(gate), truncation)
    assert bits(sites) == whole(gate, truncation)
    return sites[1], [len(deal.orders) for deal in group.deals]


def planned(gate, truncation, node_count):
    group, (program, *sites) = Group(node_count), as_program(gate)
    return group, plan_gate(program, *map(group.spread, sites), truncation)


@pytest.mark.parametrize("rule", ["plain", "compensated"])
@pytest.mark.parametrize("precision", ["double", "auto"])
@pytest.mark.parametrize("name", GATES)
def test_a_spread_gate_has_the_bits_of_the_whole(name, precision, rule, set_knob):
    make, cap, cutoff, node_count = GATES[name]
    gate, truncation = make(), Truncation(cap, cutoff, precision, rule=rule)
    expected = whole(gate, truncation)
    assert bits(spread(gate, truncation, node_count)) == expected
    assert bits(spread(gate, truncation, node_count, np.random.default_rng(1))) == expected
    set_knob("forced_manner", 1)  # In place, as larger parts go.
    assert bits(spread(gate, truncation, node_count, np.random.default_rng(2))) == expected


@pytest.mark.parametrize("precision", ["double", "auto"])
def test_slices_that_are_reduced_in_two_stages_have_the_bits_of_the_whole(precision):
    site, part_counts = checked(random_gate(560, 300, 555, decay=9), Truncation(330, precision=precision), 3)
    assert part_counts[-1] > 1 and site.single_precision_gates == (precision == "auto")


def test_thousands_of_equal_rows_whose_rounding_could_add_up_pass_the_probe_of_slices():
    left, right, matrix = random_gate(14, 28, 150)
    rows = left.tensor.dense()
    rows = rows[0, 0] + 3 * np.pad(rows, [(4000 - len(rows), 0), (0, 0), (0, 0)])
    gate = dense_site(0, rows, np.full(4000, 4000**-0.5)), right, matrix
    group = Group(4, np.random.default_rng(0))
    sites = group.advance_whole(*as_program(gate), Truncation(8))
    assert len(group.deals[0].orders) > 1 and sites[1].single_precision_gates == 1
    assert bits(sites) == whole(gate, Truncation(8))


@pytest.mark.parametrize("cutoff", [0, 1e-14, 1e-3])
@pytest.mark.parametrize("kind", KINDS)
def test_every_gate_of_a_small_circuit_can_be_spread(kind, cutoff):
    gates, group = symmetric_brickwork(kind, 8, 8), Group(3)
    program, truncation = program_of(8, gates), Truncation(6, cutoff)
    sites = [zero_site(index, start_bits(kind, 8)) for index in range(8)]
    for _, bond, _ in gates:
        old = sites[bond : bond + 2]
        sites[bond : bond + 2] = group.advance_whole(program, *old, truncation)
        assert bits(sites[bond : bond + 2]) == bits(advance(program, *old, truncation))


def test_a_vain_try_in_single_precision_is_followed_by_a_spread_one_in_double():
    left, right, matrix = charged_gate((40, 70, 80, 50), decay=0.7)
    gate = left, replace(right, schmidt=np.full(240, 240**-0.5)), matrix
    site, part_counts = checked(gate, Truncation(240), 3)
    assert (part_counts, site.single_precision_misses, site.single_precision_gates) == ([3, 3], 1, 0)


@pytest.mark.parametrize(("sizes", "modulus"), [((9, 60, 170, 150, 20), 99), ((290,), 1), ((557,), 1)])
def test_a_gate_with_steep_weights_is_spread_with_its_bits(sizes, modulus):
    _, part_counts = checked(graded_gate(sizes, modulus), Truncation(2 * sum(sizes), 1e-10), 12)
    assert part_counts[-1] > 1


def test_a_finer_route_is_spread_too():
    gate, truncation = charged_gate((4, 30, 41, 9), decay=0.3), Truncation(300, 1e-24, "double")
    assert checked(gate, truncation, 3)[1] == [3, 3]


@pytest.mark.parametrize("spoiled_count", [1, 2])
def test_a_part_that_fails_the_check_of_the_gate_sends_all_on_to_the_next_route(spoiled_count, set_knob):
    set_knob("spoiled_routes", spoiled_count)
    gate, truncation = charged_gate((4, 12, 17, 9)), Truncation(30, precision="double")
    assert len(checked(gate, truncation, 3)[1]) == 1 + spoiled_count


def test_slices_have_the_check_of_the_whole_gate(set_knob):
    set_knob("spoiled_routes", 1)
    assert checked(random_gate(140, 140, 140), Truncation(100, precision="double"), 2)[1] == [2, 1]


def test_a_pair_that_is_wiped_out_is_left_to_the_whole_gate():
    left, right, matrix = charged_gate((2, 3, 2))
    gate, truncation = (left, right, 1e-16 * matrix), Truncation(4)
    assert advance(*as_program(gate), truncation)[1].wipeouts == 1
    assert spread(gate, truncation, 3) is None


def test_reports_of_an_earlier_deal_do_not_count():
    group, gate = planned(U1(), Truncation(300), 3)
    dropped, orders = gate.deal(group.hands, 0).orders, gate.deal(group.hands[:2], 1).orders
    assert gate.take(PartFailed(dropped[0].name, PartTimes())) is None
    assert bits(map(group.gathered, group.run_try(gate, orders))) == whole(U1(), Truncation(300))


def test_the_new_site_counts_the_time_of_its_parts(monkeypatch):
    group, gate = planned(U1(), Truncation(300), 3)
    take = gate.take
    monkeypatch.setattr(gate, "take", lambda report: take(replace(report, times=PartTimes(10.0, 4.0))))
    site = group.run_try(gate, gate.deal(group.hands, 0).orders).right.site
    assert (round(site.cpu_s), round(site.path_s)) == (3 * 2 * 10, 2 * 4)


def test_a_step_that_has_run_out_of_memory_does_so_again(set_knob):
    group, gate = planned(U1(), Truncation(300), 1)
    part = Part(*gate.deal(group.hands, 0).orders)
    for excerpt in part.order.excerpts:
        part.take_blocks(excerpt.number, group.fetched(excerpt))
    step = part.next_step()
    set_knob("reserve_share", 0.01)
    for _ in range(2):
        with pytest.raises(MemoryError):
            step.run(1)
