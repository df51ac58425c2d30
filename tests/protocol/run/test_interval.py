import pytest

from bondchain.protocol.effects import Clock
from bondchain.protocol.run.interval import SHORTEST_INTERVAL_S, Interval

MAX_UNSAVED_S = 300.0


def interval_s(bytes_per_thread, write_s=0.0, loss_every_s=None):
    interval = Interval(clock := Clock())
    interval.see_sizes(bytes_per_thread)
    for _ in range(3):
        interval.see_checkpoint(write_s)
        if loss_every_s:
            clock.now_s += loss_every_s
            interval.see_lost_attempt()
    return interval.seconds(MAX_UNSAVED_S)


def test_a_small_state_is_saved_at_the_shortest_interval():
    assert interval_s(10**5) == SHORTEST_INTERVAL_S


def test_dense_sites_of_bond_4096_are_saved_within_two_layers_of_30_seconds():
    """Two of them on each machine of 8 cores, whose disk takes 400 MB/s."""
    assert 30 < interval_s(2**30 / 8, write_s=3) <= 60


def test_the_long_chain_spends_under_one_percent_on_checkpoints():
    """1,500 sites of bond 1,024 on 96 machines of 8 cores. Saving a gigabyte takes three seconds of CPU."""
    bytes_per_thread = 1500 * 2**25 / 96 / 8
    assert 3e-9 * bytes_per_thread / interval_s(bytes_per_thread, write_s=2) < 0.01


def test_losses_shorten_the_interval_as_the_root_of_the_time_between_them():
    assert interval_s(2**27, loss_every_s=225) == pytest.approx(interval_s(2**27) / 4)


def test_slow_disks_get_time_for_their_own_shards_and_for_copies():
    assert interval_s(2**27, write_s=40) == interval_s(2**27, write_s=40, loss_every_s=225) == 80
    assert interval_s(2**27, write_s=400) == MAX_UNSAVED_S / 3


def test_a_run_on_many_machines_expects_more_losses_before_it_has_seen_any():
    interval = Interval(Clock())
    interval.see_sizes(2**27, machine_count=96)
    assert interval.seconds(MAX_UNSAVED_S) == pytest.approx(interval_s(2**27, loss_every_s=450))


def test_a_node_with_very_many_small_sites_is_saved_less_often_but_within_the_bound():
    (interval := Interval(Clock())).see_sizes(2**20, site_count=1500)
    assert 5 * SHORTEST_INTERVAL_S < interval.seconds(MAX_UNSAVED_S) <= MAX_UNSAVED_S / 3
    assert interval.seconds(30) == 10
