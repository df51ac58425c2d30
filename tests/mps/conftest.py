from contextlib import ExitStack

import pytest
from threadpoolctl import threadpool_limits

from tests.mps.pairs import knob_set_to


@pytest.fixture(autouse=True, scope="module")
def oracles_on_one_thread():
    """BLAS threads spin while they wait, so on a busy host an oracle's SVD would take minutes."""
    with threadpool_limits(1, "blas"):
        yield


@pytest.fixture
def set_knob():
    """Sets one of the kernel's variables for tests."""
    with ExitStack() as stack:
        yield lambda name, value: stack.enter_context(knob_set_to(name, value))
