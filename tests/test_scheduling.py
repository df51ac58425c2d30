"""The plugin that orders the tests and deals out the cores loses no test, and gives no core twice."""

import subprocess
import sys
from pathlib import Path

from hypothesis import given
from hypothesis import strategies as st

from tests.scheduling import longest_first, read_durations

ROOT = Path(__file__).parents[1]
TESTS_THAT_NOTE_THEIR_TIMES = """
import time, pytest

@pytest.mark.parametrize("number", range(4))
def test_it(number):
    for change in CORES, -CORES:
        with open("log", "a") as log:
            print(change, file=log)
        time.sleep(0.2)
"""


@given(st.lists(st.sampled_from([0, 0, 0, 20, 50, 300])), st.integers(1, 40))
def test_the_new_order_has_each_test_once_and_keeps_that_of_the_short_ones(seconds, worker_count):
    tests = list(range(len(seconds)))
    ordered = longest_first(tests, seconds.__getitem__, worker_count)
    assert sorted(ordered) == tests
    assert [test for test in ordered if not seconds[test]] == [test for test in tests if not seconds[test]]


def test_each_workers_share_begins_with_one_of_the_longest_tests():
    seconds = {"g": 30, "h": 90, "i": 60, "j": 20}
    assert "".join(longest_first("abcdefghij", seconds.get, 3)) == "hja" + "ibc" + "gdef"


def test_the_recorded_durations_can_be_read():
    assert all(name.startswith("tests/") and took_s > 0 for name, took_s in read_durations().items())


def test_two_runs_side_by_side_never_hold_more_cores_than_there_are(tmp_path):
    for folder, core_count in ("mps", 1), ("faults", 2):
        (tests := tmp_path / "tests" / folder).mkdir(parents=True)
        (tests / f"test_{folder}.py").write_text(
            TESTS_THAT_NOTE_THEIR_TIMES.replace("CORES", str(core_count))
        )
    (tmp_path / "pytest.ini").touch()
    (tmp_path / "plugin.py").write_text(
        (ROOT / "tests/scheduling.py").read_text() + "\nos.sched_getaffinity = lambda _: {0}\n"
    )
    (tmp_path / "durations.txt").touch()
    options = "--disable-plugin-autoload -p xdist -p plugin --numprocesses 2 --dist worksteal"
    command = [sys.executable, "-m", "pytest", *options.split()]
    runs = [subprocess.Popen(command, cwd=tmp_path) for _ in range(2)]
    assert [run.wait() for run in runs] == [0, 0]
    changes = list(map(int, (tmp_path / "log").read_text().split()))
    assert len(changes) == 2 * 8 * 2
    assert max(sum(changes[:stop]) for stop in range(len(changes))) <= 3
