import pytest

from bondchain.system.rate import MovingRate


def fed(*samples, window_s=10.0):
    rate = MovingRate(window_s)
    for now_s, total in samples:
        rate.add(now_s, total)
    return rate


def test_nothing_is_said_until_the_total_has_grown():
    for rate in fed(), fed((0, 5)), fed((0, 5), (3, 5)), fed((0, 5), (0, 6)):
        assert rate.per_s == 0 and rate.time_for_s(1) is None


def test_a_fast_beginning_is_forgotten():
    rate = fed((0, 0), *((second, 1000 + 2 * second) for second in range(1, 30)))
    assert rate.time_for_s(100) == pytest.approx(50)


def test_a_step_that_is_longer_than_the_window_is_still_measured():
    assert fed((0, 0), (100, 1), (200, 2)).per_s == pytest.approx(0.01)


def test_the_rate_fades_while_the_total_stands_still():
    assert fed((0, 0), (1, 10), (100, 10)).per_s == pytest.approx(0.1)


def test_a_total_that_falls_begins_the_measurement_again():
    assert fed((0, 0), (1, 1000), (2, 10), (4, 14)).per_s == pytest.approx(2)
