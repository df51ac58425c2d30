import os
import shutil
import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from hypothesis import HealthCheck, settings
from hypothesis.internal.conjecture import providers

# Before NumPy loads. Tests run side by side, and spinning BLAS threads in each would starve them all.
os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")

# A shell's background jobs ignore Ctrl-C, and so would the commands that tests start and then interrupt.
signal.signal(signal.SIGINT, signal.default_int_handler)

# Hypothesis draws the same examples each time, and never minds how long they take. To look for new ones:
# pytest --hypothesis-profile=fresh
settings.register_profile(
    "fresh", derandomize=False, deadline=None, suppress_health_check=[HealthCheck.too_slow]
)
settings.register_profile("repeatable", settings.get_profile("fresh"), derandomize=True, database=None)
settings.load_profile("repeatable")

# It would also mix in the constants of whichever of our modules the tests before have happened to import.
providers._get_local_constants = providers.Constants


def pytest_runtest_setup(item: pytest.Item) -> None:
    """CI must not pass for want of a program that it has failed to fetch."""
    for mark in item.iter_markers("needs"):
        path, target = mark.args
        if not path.exists():
            give_up = pytest.fail if os.environ.get("CI") else pytest.skip
            give_up(f"{path} is missing; `make {target}` fetches it")


@pytest.fixture
def tmp_path(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[Path]:
    """Emptied unless the test fails, or a whole run would leave gigabytes. pytest can remove it instead, but
    then gives the same path to a later test, which would meet whatever a process remembers of that path."""
    failed_count = request.session.testsfailed
    yield tmp_path
    if request.session.testsfailed == failed_count:
        shutil.rmtree(tmp_path, ignore_errors=True)
        tmp_path.mkdir(exist_ok=True)
