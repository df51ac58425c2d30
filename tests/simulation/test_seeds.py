"""Faults change only the speed. To see what happened in a seed: python -m tests.simulation SEED"""

import os
import subprocess
import sys
from copy import copy
from pathlib import Path

import pytest

from bondchain.protocol import layout
from tests.simulation.harm import handicaps
from tests.simulation.harness.simulation import (
    DYNAMIC_FROM,
    LADDERS_FROM,
    SINGLE_PRECISION_FROM,
    SYMMETRIC_FROM,
    THRESHOLDS_FROM,
    simulate,
)
from tests.simulation.harness.workloads import draw_ladder_workload

# journal/testing/bugs-found.md says what they found. A seed tells another story once the code has changed, so
# each bug also has a scripted test.
ONCE_FAILED = [
    389, 1036, 1062, 1090, 1091, 1103, 1104, 1127, 1157, 1175, 1180, 1201, 1290, 1300, 1305, 1313, 1324,
    1334, 1343, 1344, 1441, 1553, 1659, 1692, 1845, 1872, 2077, 2079, 2089, 2165, 2477, 2512, 2513, 2815,
    2854, 2856, 2879, 3454, 3507, 3524, 3541, 3662, 3706, 3854, 3863, 3920, 3955, 3980, 4163, 4232, 4399,
    4407, 4487, 4554, 4642, 4690, 4811, 4874, 4890, 4923,
    5256, 6188, 6549, 7562, 9512, 10216, 10337, 13567, 13991, 14104,
    106269, 106367, 113196, 123163, 128014, 133038, 143383, 151836, 167540, 169142, 170895, 177348, 184804,
    132096, 206790, 213990,
]  # fmt: skip
FAILED_SINCE_FIRST_RELEASE = [1995, 650175, 2004670, 7100472, 10**15 + 1286, 10**15 + 2203, 10**18 + 393]
FAILED_SINCE_FIRST_RELEASE += [
    10**18 + number for number in (4583, 850_497, 871_503, 905_043, 912_543, 913_363)
]
FAILED_SINCE_FIRST_RELEASE += [10**18 + 915_203, 10**18 + 916_063, 10**15 + 914_698]
FAILED_SINCE_FIRST_RELEASE += [1_041_000_000_000_700_942, 1_052_000_000_000_001_217]
FAILED_SINCE_FIRST_RELEASE += [620_560, 10**12 + 610_133, 10**15 + 620_277, 2 * 10**18 + 610_345]
FAILED_SINCE_FIRST_RELEASE += [11 * 10**18 + 900_129, 10**10 + 931_648, 10**19 + 1_931_181]
FAILED_SINCE_FIRST_RELEASE += [10**18 + 62, 9 * 10**18 + 30, 9 * 10**18 + 770_142, 10**17 + 650_018]


@pytest.mark.parametrize("seed", [*range(300), *ONCE_FAILED])
def test_the_seeds_of_the_first_release_still_pass(seed):
    simulate(seed, as_first_release=True)


@pytest.mark.parametrize("seed", [*range(300), *FAILED_SINCE_FIRST_RELEASE])
def test_faults_change_only_the_speed(seed):
    simulate(seed)


def test_a_harmful_run_fails_although_a_machine_is_destroyed():
    simulate(500_000_000_000_735_409)


def test_two_runs_that_crash_their_nodes_both_end():
    simulate(100_900_191)


@pytest.mark.parametrize("seed", [LADDERS_FROM + 1286, LADDERS_FROM + 2203])
def test_the_ladders_that_once_failed_pass_as_they_were_submitted_then(seed, monkeypatch):
    def never_extended(number):
        workload = copy(draw_ladder_workload(number))
        workload.first_ladder, workload.results = None, {workload.ladder: workload.results[workload.ladder]}
        return workload

    monkeypatch.setattr("tests.simulation.harness.simulation.draw_ladder_workload", never_extended)
    simulate(seed)


@pytest.mark.parametrize("seed", range(SYMMETRIC_FROM, SYMMETRIC_FROM + 60))
def test_faults_change_only_the_speed_of_gates_by_blocks(seed):
    simulate(seed)


@pytest.mark.parametrize("seed", range(THRESHOLDS_FROM, THRESHOLDS_FROM + 20))
def test_faults_change_only_the_speed_of_a_run_with_a_threshold(seed):
    simulate(seed)


@pytest.mark.parametrize("seed", range(SINGLE_PRECISION_FROM, SINGLE_PRECISION_FROM + 20))
def test_faults_change_only_the_speed_of_gates_in_single_precision(seed):
    simulate(seed)


@pytest.mark.parametrize("seed", range(DYNAMIC_FROM, DYNAMIC_FROM + 60))
def test_faults_change_no_outcome_of_a_trajectory(seed):
    simulate(seed)


@pytest.mark.parametrize("seed", range(7_000, 7_060))
def test_faults_change_only_the_speed_when_all_cuts_swing(seed, monkeypatch):
    monkeypatch.setattr(layout, "LEAST_SITES_TO_SWING", 1 + seed % 2)  # Simulated chains are short.
    cuts_of = layout.Layout.cuts.func  # The swings that a layout names may be 0, so take the defaults.
    monkeypatch.setattr(layout.Layout, "cuts", property(lambda each: cuts_of(layout.Layout(each.ranges))))
    simulate(seed)


@pytest.mark.parametrize("seed", range(8_100, 8_140))
def test_faults_change_only_the_speed_when_a_step_of_a_reading_has_four_sites(seed, monkeypatch):
    monkeypatch.setattr("tests.simulation.harness.simulation.WINDOW_SITES", (4,))
    simulate(seed)


@pytest.mark.parametrize("latency_s", [0.40, 0.45, 0.49])
def test_a_run_ends_although_moves_are_wanted_faster_than_messages_travel(latency_s, monkeypatch):
    def slow_network(cluster, *_):
        cluster.network.latency_s = latency_s
        return lambda: None

    monkeypatch.setattr(handicaps, "KINDS", [slow_network] * len(handicaps.KINDS))
    simulate(LADDERS_FROM + 8)  # It draws ten forced moves a second, and a handicap that is never healed.


def test_a_seed_tells_the_same_story_in_any_process():
    script = "from tests.simulation.harness.simulation import simulate\nfor seed in {}: simulate(seed, print)"

    def stories(seeds, hash_seed):
        told = subprocess.run(
            [sys.executable, "-c", script.format(seeds)],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            cwd=Path(__file__).parents[2],
            capture_output=True,
            text=True,
            check=True,
        )
        return sorted(told.stdout.split("    0.000  seed "))

    forwards = stories(range(30), "1")
    assert len(forwards) == 31
    assert forwards == stories(range(29, -1, -1), "2")
