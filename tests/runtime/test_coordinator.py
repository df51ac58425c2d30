"""How a coordinator divides its time between deciding and listening."""

import pytest

from bondchain.runtime.coordinator import tick_period_s


@pytest.mark.parametrize("cost_s", [0.001, 0.04, 0.5])
def test_it_listens_for_at_least_half_of_the_time(cost_s: float) -> None:
    assert tick_period_s(cost_s) >= 2 * cost_s


def test_one_that_was_frozen_in_a_tick_does_not_then_rest_for_as_long() -> None:
    assert tick_period_s(600.0) <= 601.0
