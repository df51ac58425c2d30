"""Each part of a gate has its own scratch memory. No route may need more, and none may abort for it."""

import numpy as np
import pytest

from bondchain.mps.gate import Truncation, apply_gate
from tests.mps.pairs import bits, matmul, noise, random_gate
from tests.mps.symmetries import charged_gate

# The terms of a reserve that are not quadratic could make up for one that is too low, but only in a narrow
# gate. So each gate is also tried at twice its width.
threads_and_scales = pytest.mark.parametrize(("threads", "scale"), [(1, 1), (2, 1), (2, 2)])


@threads_and_scales
@pytest.mark.parametrize(
    ("bonds", "spoiled"),
    [((600, 600, 600), 0), ((450, 450, 600), 0), ((451, 451, 600), 0), ((600, 600, 200), 0), ((560,) * 3, 1)],
    ids=["square", "wide", "not quite wide", "tall", "by levels"],
)
def test_a_full_split_of_full_rank_fits(set_knob, bonds, spoiled, threads, scale):
    set_knob("spoiled_routes", spoiled)
    bonds = [scale * each for each in bonds]
    _, right = apply_gate(*random_gate(*bonds), 0, Truncation(4096, precision="double"), threads)
    assert len(right.schmidt) == 2 * min(bonds[0], bonds[2])


@threads_and_scales
def test_blocks_fit(threads, scale):
    gate = charged_gate((560 * scale, 560 * scale), modulus=2)
    apply_gate(*gate, 0, Truncation(4096 * scale, precision="double"), threads)


@pytest.mark.parametrize("spoiled", [0, 1, 2])
def test_lopsided_pairs_fit(set_knob, spoiled):
    set_knob("spoiled_routes", spoiled)
    for bonds in (1, 2, 700), (100, 2, 1), (3, 2000, 3), (2, 900, 900), (40, 1, 300), (60, 500, 7):
        apply_gate(*random_gate(*bonds), 0, Truncation(4096), threads=2)


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize(
    "make", [lambda: random_gate(200, 200, 200), lambda: charged_gate((260, 250), modulus=2)]
)
def test_a_gate_that_overruns_its_reserve_fails_and_harms_no_later_one(set_knob, make, threads):
    def apply():
        return bits(apply_gate(*case, 0, Truncation(400), threads))

    case, failures = make(), 0
    expected = apply()
    for share in np.arange(0.02, 0.8, 0.05):
        set_knob("reserve_share", share)
        try:
            assert apply() == expected
        except MemoryError:
            failures += 1
    assert failures > 2


def test_a_product_that_overruns_its_reserve_fails(set_knob):
    matrix = noise(np.random.default_rng(0), 600, 600)
    set_knob("reserve_share", 0.1)
    with pytest.raises(MemoryError):
        matmul(matrix.astype(np.complex64), matrix, threads=2)  # The reserve is for converting the first.
