"""A short run of the fuzzer, on fixed seeds. `make fuzz` is the long one."""

import pytest

from tests.fuzz.targets import COMPARED, REFUSED, TARGETS

SEEDS = range(60)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("name", TARGETS)
def test_a_few_seeds(name):
    outcomes = []
    for seed in SEEDS:
        try:
            outcomes.append(TARGETS[name](seed))
        except Exception as error:
            error.add_note(f"To replay it: python -m tests.fuzz --target {name} --seed {seed}")
            raise
    assert outcomes.count(COMPARED) + outcomes.count(REFUSED) > len(SEEDS) / 2, "too few cases test anything"


def test_a_pair_that_single_precision_once_split_less_well():
    TARGETS["gates"](3013669376)


def test_a_pair_that_keeps_hundreds_of_equal_weights():
    TARGETS["gates"](1366930887)


def test_a_saved_state_in_another_order_that_once_got_fans():
    TARGETS["woven_runs"](2988749257)


@pytest.mark.filterwarnings("ignore")
def test_a_gauge_that_hides_the_count_of_ones_but_not_its_parity():
    TARGETS["held_states"](3992169316)
