import ctypes

import pytest
from threadpoolctl import threadpool_limits

from bondchain.mps.native import kernel


@pytest.fixture(autouse=True, scope="module")
def oracles_on_one_thread():
    """BLAS threads spin while they wait, so on a busy host an oracle's SVD would take minutes."""
    with threadpool_limits(1, "blas"):
        yield


@pytest.fixture
def set_knob():
    """Sets one of the kernel's variables for tests."""
    knobs = {
        "reserve_share": ctypes.c_double.in_dll(kernel.library, "reserve_share"),
        "spoiled_routes": ctypes.c_int.in_dll(kernel.library, "spoiled_routes"),
        "forced_manner": ctypes.c_int.in_dll(kernel.library, "forced_manner"),
    }
    before = {name: knob.value for name, knob in knobs.items()}
    yield lambda name, value: setattr(knobs[name], "value", value)
    for name, knob in knobs.items():
        knob.value = before[name]
