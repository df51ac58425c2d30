"""A lent gate has the bits of the whole gate, wherever its steps are taken and however often."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation, advance
from bondchain.mps.loans import Round, plan_gate
from bondchain.mps.loans.parcels import unpack
from bondchain.mps.loans.steps import StepReport
from bondchain.mps.site import zero_site
from tests.mps.loans.lent import as_program, finish, lend, lent
from tests.mps.oracles import program_of
from tests.mps.pairs import bits, dense_site, random_gate
from tests.mps.symmetries import KINDS, charged_gate, graded_gate, start_bits, symmetric_brickwork

U1 = partial(charged_gate, (1, 9, 60, 131, 90, 20, 2))
Z2 = partial(charged_gate, (180, 177), modulus=2)
DENSE = partial(random_gate, 290, 200, 270)
# A gate, its cap and cutoff, and the machines.
GATES = {
    "tiny blocks": (partial(charged_gate, (1, 2, 3, 1)), 7, 1e-14, 3),
    "U(1)": (U1, 300, 1e-14, 4),
    "U(1), at the cutoff": (partial(charged_gate, (4, 30, 41, 9), decay=0.3), 300, 1e-9, 4),
    "U(1), with slices": (partial(charged_gate, (9, 60, 170, 150, 20)), 400, 1e-14, 12),
    "Z2, with slices": (Z2, 357, 1e-14, 6),
    "dense": (DENSE, 277, 1e-14, 3),
    "dense, with slices that keep nothing": (DENSE, 40, 1e-14, 8),
    "dense and graded": (partial(random_gate, 200, 200, 200, decay=12), 200, 1e-14, 4),
    "dense and wide": (partial(random_gate, 100, 150, 200), 150, 1e-14, 4),
}


def whole(gate, truncation, discarded=1.0):
    return bits(advance(*as_program(gate, discarded), truncation))


@pytest.mark.parametrize("rule", ["plain", "compensated"])
@pytest.mark.parametrize("precision", ["double", "auto"])
@pytest.mark.parametrize("name", GATES)
def test_a_lent_gate_has_the_bits_of_the_whole(name, precision, rule, set_knob):
    make, cap, cutoff, machine_count = GATES[name]
    gate, truncation = make(), Truncation(cap, cutoff, precision, rule=rule)
    expected = whole(gate, truncation)
    assert bits(lent(gate, truncation, machine_count)[0]) == expected
    assert bits(lent(gate, truncation, machine_count, np.random.default_rng(1))[0]) == expected
    set_knob("forced_manner", 1)  # In place, as larger parts go.
    assert bits(lent(gate, truncation, machine_count, np.random.default_rng(2))[0]) == expected


@pytest.mark.parametrize("precision", ["double", "auto"])
def test_so_has_one_that_is_reduced_in_two_stages(precision):
    gate, truncation = random_gate(560, 300, 555, decay=9), Truncation(330, precision=precision)
    sites, step_counts = lent(gate, truncation, 3)
    assert step_counts[-3:] == [3, 3, 3]
    assert sites[1].single_precision_gates == (precision == "auto")
    assert bits(sites) == whole(gate, truncation)


def test_so_has_one_with_thousands_of_equal_rows_whose_rounding_could_add_up_in_the_probe():
    left, right, matrix = random_gate(14, 28, 150)
    rows = left.tensor.dense()
    rows = rows[0, 0] + 3 * np.pad(rows, [(4000 - len(rows), 0), (0, 0), (0, 0)])
    gate, truncation = (dense_site(0, rows, np.full(4000, 4000**-0.5)), right, matrix), Truncation(8)
    sites, step_counts = lent(gate, truncation, 4)
    assert step_counts[0] > 1 and sites[1].single_precision_gates == 1
    assert bits(sites) == whole(gate, truncation)


@pytest.mark.parametrize("cutoff", [0, 1e-14, 1e-3])
@pytest.mark.parametrize("kind", KINDS)
def test_every_gate_of_a_small_circuit_can_be_lent(kind, cutoff):
    gates, rng = symmetric_brickwork(kind, 8, 8), np.random.default_rng(0)
    program, truncation = program_of(8, gates), Truncation(6, cutoff)
    sites = [zero_site(index, start_bits(kind, 8)) for index in range(8)]
    for _, bond, _ in gates:
        old = sites[bond : bond + 2]
        sites[bond : bond + 2], _ = finish(plan_gate(program, *old, truncation, 1, 3), rng)
        assert bits(sites[bond : bond + 2]) == bits(advance(program, *old, truncation))


def test_a_vain_try_in_single_precision_is_followed_by_a_lent_one_in_double():
    gate, truncation = charged_gate((40, 70, 80, 50), decay=0.7), Truncation(240)
    gate = gate[0], replace(gate[1], schmidt=np.full(240, 240**-0.5)), gate[2]
    sites, step_counts = lent(gate, truncation, 3)
    assert (len(step_counts), sites[1].single_precision_misses, sites[1].single_precision_gates) == (3, 1, 0)
    assert bits(sites) == whole(gate, truncation)


@pytest.mark.parametrize(("sizes", "modulus"), [((9, 60, 170, 150, 20), 99), ((290,), 1), ((557,), 1)])
def test_a_gate_with_steep_weights_is_lent_with_its_bits(sizes, modulus):
    gate, truncation = graded_gate(sizes, modulus), Truncation(2 * sum(sizes), 1e-10)
    sites, step_counts = lent(gate, truncation, 3 if modulus == 1 else 12)
    assert len(step_counts) > 2
    assert bits(sites) == whole(gate, truncation)


def test_so_is_a_finer_route():
    gate, truncation = charged_gate((4, 30, 41, 9), decay=0.3), Truncation(300, 1e-24, "double")
    sites, step_counts = lent(gate, truncation, 3)
    assert len(step_counts) == 3
    assert bits(sites) == whole(gate, truncation)


@pytest.mark.parametrize("precision", ["double", "auto"])
def test_blocks_are_sent_in_single_precision_if_the_site_or_the_try_has_no_more(precision):
    left, right, matrix = U1()
    rounded = replace(left, tensor=replace(left.tensor, data=left.tensor.data.astype(np.complex64)))

    def sent_bytes(site, precision):
        first = plan_gate(*as_program((site, right, matrix)), Truncation(300, precision=precision), 1)
        return sum(piece.size for step in first.steps for piece in first.request(step.part, False))

    share = sent_bytes(rounded, precision) / sent_bytes(left, "double")
    assert share == pytest.approx(0.75 if precision == "double" else 0.5, abs=0.02)
    gate, truncation = (rounded, right, matrix), Truncation(300, precision=precision)
    assert bits(lent(gate, truncation, 3)[0]) == whole(gate, truncation)


def test_a_request_for_a_dense_gate_copies_neither_site():
    program, *sites = as_program(DENSE())
    first = plan_gate(program, *sites, Truncation(200, precision="double"), 1, 2)
    pieces = first.request(first.steps[1].part, False)
    assert all(any(np.shares_memory(piece, site.tensor.data) for piece in pieces) for site in sites)


def test_a_slow_link_gets_no_slices():
    for link_bytes_per_s, count in (1e12, 2), (1e7, 1):
        assert len(plan_gate(*as_program(DENSE()), Truncation(200), 1, 2, link_bytes_per_s).steps) == count


@pytest.mark.parametrize("spoiled_count", [1, 2])
def test_a_part_that_fails_the_check_of_the_gate_sends_all_on_to_the_next_route(spoiled_count, set_knob):
    set_knob("spoiled_routes", spoiled_count)
    gate, truncation = charged_gate((4, 12, 17, 9)), Truncation(30, precision="double")
    assert bits(lent(gate, truncation, 3)[0]) == whole(gate, truncation)


def test_slices_that_fail_it_together_leave_the_gate_to_its_owner(set_knob):
    set_knob("spoiled_routes", 1)
    gate, truncation = random_gate(140, 140, 140), Truncation(100, precision="double")
    round_ = plan_gate(*as_program(gate), truncation, 1, 2)
    while isinstance(round_, Round):
        assert len(round_.steps) == 2
        for step in round_.steps:
            round_.run_here(step.part, None, 1)
        round_ = round_.proceed(1)
    assert round_ is None


def test_so_does_a_pair_that_is_wiped_out():
    left, right, matrix = charged_gate((2, 3, 2))
    gate, truncation = (left, right, 1e-16 * matrix), Truncation(4)
    assert advance(*as_program(gate), truncation)[1].wipeouts == 1
    assert lent(gate, truncation, 3)[0] is None


def test_the_new_site_counts_the_time_of_its_lenders():
    round_, held, lent_s = plan_gate(*as_program(U1()), Truncation(300), 1, 2), {}, 0.0
    while isinstance(round_, Round):
        for step in round_.steps:
            answer, held[step.part] = lend(round_, step, held.get(step.part))
            round_.accept(step.part, answer)
            lent_s += unpack(answer, StepReport)[0].cpu_s
        assert round_.proceed(1) is round_.proceed(1)
        round_ = round_.proceed(1)
    assert round_[1].cpu_s + 1e-9 >= lent_s > 0
