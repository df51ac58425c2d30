"""A gate claims what it touches, needs little beyond its new sites, and keeps its bits with less."""

from functools import partial

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.errors import BadInput
from bondchain.mps.dynamic.recipes import Recipe, Staircase
from bondchain.mps.gate import Truncation, advance, apply_gate
from bondchain.mps.memory import SITES_PER_GATE, WIDEST_UNPLANNED, any_gate_bytes, gate_need
from bondchain.system.claims import granting
from tests.mps.dynamic.chains import MEASURE, Chain, on_left, on_right
from tests.mps.oracles import program_of
from tests.mps.pairs import bits, knob_set_to, random_gate
from tests.mps.symmetries import charged_gate
from tests.peaks import ROUNDING_BYTES, UNCOUNTED_BYTES, measuring, peak_of

U1 = (9, 80, 290, 470, 520, 380, 170, 30)
MANY = tuple(np.round(90 * np.exp(-(np.linspace(-1.5, 1.5, 100) ** 2))).astype(int).tolist())


GATES = {
    "dense": (partial(random_gate, 600, 600, 600), 600),
    "dense and wide": (partial(random_gate, 400, 600, 800), 600),
    "dense and tall": (partial(random_gate, 800, 600, 400), 600),
    "dense, growing": (partial(random_gate, 500, 500, 500), 4096),
    "Z2": (partial(charged_gate, (560, 550), modulus=2, decay=0.999), 1110),
    "U(1)": (partial(charged_gate, U1, decay=0.999), sum(U1)),
    "a hundred components": (partial(charged_gate, MANY, decay=0.999), sum(MANY)),
}


def applying(gate, truncation, threads):
    left, right, matrix = gate
    if threads > 1:  # The pool's helpers keep some scratch for all gates to come.
        apply_gate(*random_gate(300, 300, 300), 0, Truncation(300), threads)
    return partial(apply_gate, left, replace(right, discarded=1.0), matrix, 0, truncation, threads)


@pytest.mark.parametrize(("precision", "threads"), [("double", 1), ("double", 3), ("auto", 2)])
@pytest.mark.parametrize("name", GATES)
@measuring
def test_a_gate_claims_what_it_touches_and_has_the_same_bits_in_any_memory(name, precision, threads):
    make, cap = GATES[name]
    apply = applying(make(), Truncation(cap, precision=precision), threads)
    peaks = [peak_of(apply), peak_of(apply, is_short=True)]
    with knob_set_to("forced_manner", 1):  # In place, as a larger gate would go.
        peaks.append(peak_of(apply))
    for peak in peaks:
        peak.assert_close()
        assert bits(peak.result) == bits(peaks[0].result)
    assert peaks[0].result[1].tensor.is_single == (precision == "auto" and "growing" not in name)
    assert peaks[1].claimed_bytes < peaks[0].claimed_bytes


@measuring
def test_the_slack_of_these_tests_is_what_a_gate_with_next_to_no_entries_claims():
    """Its bonds are wide enough for a whole tile. In single precision a tile is twice as wide."""
    sizes, wider_tiles_bytes = (8,) * 50, 4 * 2**20
    peak = peak_of(
        applying(charged_gate(sizes, decay=0.999), Truncation(sum(sizes), precision="double"), 1),
        is_short=True,
    )
    untouched_bytes = peak.claimed_bytes - peak.touched_bytes
    assert untouched_bytes + wider_tiles_bytes == pytest.approx(ROUNDING_BYTES, abs=2 * 2**20)


@pytest.mark.xfail(
    reason="it claims for all the states that it might keep", strict=True, raises=AssertionError
)
@measuring
def test_a_gate_far_below_the_cap_claims_what_it_touches():
    peak_of(applying(random_gate(500, 4, 500), Truncation(4096), 1)).assert_close()


@pytest.mark.parametrize("name", ["dense", "U(1)"])
@measuring
def test_a_gate_that_falls_back_claims_more(name):
    make, cap = GATES[name]
    apply = applying(make(), Truncation(cap, precision="double"), 2)
    first_try = peak_of(apply).claimed_bytes
    with knob_set_to("spoiled_routes", 1):
        peak = peak_of(apply, first_try)
    peak.assert_close()
    assert peak.claimed_bytes > first_try


@pytest.mark.parametrize(
    ("make", "usual_sites", "least_sites"),
    [
        (partial(random_gate, 1400, 100, 1400), SITES_PER_GATE, SITES_PER_GATE),
        (partial(charged_gate, tuple(3 * size for size in MANY)), 5, 3.2),
    ],
    ids=["dense", "by blocks"],
)
def test_a_large_gate_needs_few_sites(make, usual_sites, least_sites):
    class Asked(Exception):
        pass

    def ask(*sizes_bytes):
        raise Asked(*sizes_bytes)

    left, right, matrix = make()
    cap = len(left.schmidt)
    with granting(0, ask), pytest.raises(Asked) as asked:
        apply_gate(left, right, matrix, 0, Truncation(cap, precision="double"), 4)
    site_bytes = 32 * cap**2 * left.tensor.fill
    assert asked.value.args[0] < least_sites * site_bytes
    assert asked.value.args[1] < usual_sites * site_bytes


@pytest.mark.parametrize("spoiled", [0, 1])
@measuring
def test_a_gate_that_is_not_planned_fits_into_the_bound(spoiled):
    apply = applying(random_gate(*3 * [WIDEST_UNPLANNED]), Truncation(4096), 2)
    with knob_set_to("spoiled_routes", spoiled):
        assert peak_of(apply).claimed_bytes <= any_gate_bytes(WIDEST_UNPLANNED, WIDEST_UNPLANNED) + 4 * 2**20


def test_a_refusal_comes_out_of_the_gate_as_it_was_raised():
    def refuse(*_):
        raise BadInput("no room.", "make some.")

    with granting(0, refuse), pytest.raises(BadInput, match="no room"):
        apply_gate(*random_gate(8, 8, 8), 0, Truncation(8))
    apply_gate(*random_gate(8, 8, 8), 0, Truncation(8))


@measuring
def test_a_task_declares_what_its_gate_first_claims():
    left, right, matrix = charged_gate(U1, decay=0.999)
    program, truncation = program_of(2, [(0, 0, matrix / np.linalg.norm(matrix))]), Truncation(sum(U1))
    need = gate_need(program, left, right, truncation, 1)
    peak = peak_of(partial(advance, program, left, right, truncation), need.most_bytes)
    peak.assert_close()
    assert need.least_bytes < need.most_bytes == peak.claimed_bytes
    assert need.most_bytes < any_gate_bytes(sum(U1), sum(U1)) / 5


@pytest.mark.parametrize("staircase", [Staircase.NONE, Staircase.RIGHTWARD, Staircase.LEFTWARD])
@measuring
def test_a_measurement_claims_by_blocks_too(staircase):
    sizes = tuple(3 * size // 2 for size in U1)
    left, right, _ = charged_gate(sizes, decay=0.999)
    chain = Chain(2)
    measure = (on_right if staircase == Staircase.LEFTWARD else on_left)(MEASURE)
    chain.gate(0, recipe=Recipe((chain.action(measure),), staircase=staircase))
    program, truncation = chain.program(), Truncation(sum(sizes))
    need = gate_need(program, left, right, truncation, 1)
    peak = peak_of(partial(advance, program, left, right, truncation), need.most_bytes)
    assert peak.touched_bytes <= peak.claimed_bytes + UNCOUNTED_BYTES
    assert peak.claimed_bytes < 1.5 * peak.touched_bytes < 15 * left.tensor.nbytes
