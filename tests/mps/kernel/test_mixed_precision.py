"""Gates whose light rows go in single precision: when the kernel takes them, and how good they are."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.shortcuts import random_chain
from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.site import steering_of, zero_site
from bondchain.mps.update import LIGHT_PER_DISCARDED, light_rows
from tests.mps.kernel.graded import LARGE_FROM, try_seed
from tests.mps.kernel.structured import after, distance
from tests.mps.pairs import bits, dense_site
from tests.mps.symmetries import graded_gate

ONCE_MISREPORTED = 169971, 298987, 1011574, 1031657  # Flat tails, below a few states with most light weight.


def assert_falls_back(gate, cap, cutoff):
    mixed, double = (apply_gate(*gate, 0, Truncation(cap, cutoff, how)) for how in ("mixed", "double"))
    assert mixed[1].mixed_precision_misses == 1
    right = replace(mixed[1], mixed_precision_misses=0.0, single_precision_misses=0.0)
    assert bits([mixed[0], right]) == bits(double)


def losing_nothing():
    """Its lightest Schmidt value promises a loss, but the pair has half the rank that the cap allows."""
    left, right, _ = graded_gate((100,), 1)
    return replace(left, schmidt=left.schmidt + 1e-4), right, np.eye(4) / 100


@pytest.mark.parametrize(("cap", "cutoff"), [(40, 1e-14), (40, 0), (128, 1e-11)])
def test_every_gate_of_a_circuit_follows_the_rule(cap, cutoff):
    sites, truncation = [zero_site(index) for index in range(14)], Truncation(cap, cutoff, "mixed")
    for _, bond, matrix in random_chain(14, 60, np.random.default_rng(0))[:260]:
        old = sites[bond : bond + 2]
        sites[bond : bond + 2] = new = apply_gate(*old, matrix, 0, truncation)
        if new[1].tensor.is_single:
            continue
        exact, light = after(*old, matrix), light_rows(*old, matrix, cap, cutoff)
        least = np.sum(np.linalg.svdvals(exact)[len(new[1].schmidt) :] ** 2)
        has_stood = new[1].mixed_precision_gates - old[1].mixed_precision_gates
        assert has_stood + new[1].mixed_precision_misses - old[1].mixed_precision_misses == (light.size > 0)
        if has_stood:
            assert light.sum() < 1.05 * LIGHT_PER_DISCARDED * least
            assert distance(exact, after(*new, np.eye(4))) ** 2 == pytest.approx(least, rel=1e-3, abs=0)
            assert new[1].discarded - old[1].discarded == pytest.approx(least, rel=0.05, abs=0)
    assert sum(site.mixed_precision_gates for site in sites) >= 10


def test_awkward_spectra_are_split_well_or_fall_back():
    trials = [try_seed(seed) for seed in (*range(500), *ONCE_MISREPORTED)]
    assert [(trial.seed, trial.faults) for trial in trials if trial.faults] == []
    assert sum(trial.route == "mixed" for trial in trials) > 200
    assert sum(trial.route == "tried in vain" for trial in trials) > 20


@pytest.mark.parametrize("seed", [LARGE_FROM + 2, LARGE_FROM + 77])
def test_so_are_large_ones(seed):
    trial = try_seed(seed, threads=2)
    assert (trial.route, trial.faults) == ("mixed", [])


@pytest.mark.parametrize("size", [100, 577])
def test_light_states_keep_their_length_so_that_a_rare_branch_does_not_fade(size):
    right = apply_gate(*graded_gate((size,), 1), 0, Truncation(2 * size, 1e-10, "mixed"))[1]
    assert right.mixed_precision_gates == 1
    assert np.linalg.norm(right.tensor.dense(), axis=(1, 2)) == pytest.approx(1, rel=1e-13)


def test_a_gate_that_loses_nothing_has_the_bits_of_double_precision():
    assert_falls_back(losing_nothing(), 200, 1e-11)


def test_so_has_one_whose_light_rows_are_too_long_for_their_schmidt_values():
    left, right, matrix = graded_gate((100,), 1)
    assert_falls_back((left, right, 100 * matrix), 200, 1e-10)


def test_so_has_one_whose_light_rows_are_parallel():
    left, right, matrix = graded_gate((200,), 1)
    rows, schmidt = left.tensor.dense(), np.where(np.arange(200) < 20, 0.4, 5e-4)
    apart = apply_gate(dense_site(0, rows, schmidt), right, matrix, 0, Truncation(300, 3e-10, "mixed"))
    assert apart[1].mixed_precision_gates == 1
    assert_falls_back((dense_site(0, 0.3 * rows + rows[0], schmidt), right, matrix), 300, 3e-10)


def test_the_probe_holds_heavy_vectors_to_more_than_single_precision(set_knob):
    set_knob("spoiled_routes", 1)
    assert_falls_back(graded_gate((100,), 1), 200, 1e-12)


def test_a_bond_that_misses_again_and_again_tries_seldom():
    left, right, matrix = losing_nothing()
    for _ in range(60):
        new = apply_gate(left, right, matrix, 0, Truncation(200, 1e-11, "mixed"))[1]
        right = replace(right, **steering_of(new))
    assert right.mixed_precision_misses == 6


@pytest.mark.parametrize(("sizes", "modulus"), [((270,), 1), ((577,), 1), ((9, 60, 170, 150, 20), 99)])
def test_bits_do_not_depend_on_threads(sizes, modulus):
    gate, truncation = graded_gate(sizes, modulus), Truncation(2 * sum(sizes), 1e-10, "mixed")
    found = [apply_gate(*gate, 0, truncation, cores) for cores in (1, 3, 32)]
    assert found[0][1].mixed_precision_gates == 1
    assert bits(found[0]) == bits(found[1]) == bits(found[2])
