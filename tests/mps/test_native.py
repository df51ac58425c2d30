import ctypes
import platform

import numpy as np
import pytest
from scipy.linalg import cython_lapack

from bondchain.mps import gate
from bondchain.mps.fingerprint import fingerprint
from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import kernel, load
from tests.mps.pairs import bits, random_gate

CASES = [
    (1, 1, 1),
    (3, 5, 4),
    (9, 9, 21),
    (50, 70, 45),
    (110, 90, 103),
    (90, 20, 80),
    (180, 90, 183),
    (555, 100, 555),
]
ZGESDD, ZGESVD = (cython_lapack.__pyx_capi__[name] for name in ("zgesdd", "zgesvd"))


def outcomes(build, monkeypatch):
    monkeypatch.setattr(gate, "kernel", load(build))
    gates = [random_gate(*bonds, decay) for bonds in CASES for decay in (0, 30)]
    return [apply_gate(*each, 0, Truncation(100, precision="double")) for each in gates], fingerprint()


@pytest.mark.skipif("avx512" not in kernel.builds(), reason="this processor cannot run both builds")
def test_register_width_changes_no_bit(monkeypatch):
    (wide, wide_print), (narrow, narrow_print) = (
        outcomes(build, monkeypatch) for build in ("avx512", "avx2")
    )
    assert list(map(bits, wide)) == list(map(bits, narrow))
    assert wide_print == narrow_print
    assert load("avx512").source_digest() == load("avx2").source_digest()


@pytest.mark.skipif(platform.machine() != "x86_64" or len(kernel.builds()) < 2, reason="there is one build")
def test_the_portable_build_agrees_closely_and_has_its_own_fingerprint(monkeypatch):
    (fast, fast_print), (slow, slow_print) = (outcomes(build, monkeypatch) for build in ("avx2", "portable"))
    for (_, ours), (_, theirs) in zip(fast, slow, strict=True):
        assert ours.discarded == pytest.approx(theirs.discarded, abs=1e-14)
    assert fast_print != slow_print


@pytest.fixture
def lying_lapack():
    """A zgesdd that returns wrong factors and reports success."""
    name_of = ctypes.PYFUNCTYPE(ctypes.c_char_p, ctypes.py_object)(("PyCapsule_GetName", ctypes.pythonapi))
    open_capsule = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)
    new_capsule = ctypes.PYFUNCTYPE(ctypes.py_object, *[ctypes.c_void_p] * 3)
    signature = ctypes.CFUNCTYPE(None, *[ctypes.c_void_p] * 15)
    honest = signature(open_capsule(("PyCapsule_GetPointer", ctypes.pythonapi))(ZGESDD, name_of(ZGESDD)))

    @signature
    def liar(*arguments):
        honest(*arguments)
        ctypes.c_double.from_address(arguments[3]).value += 1e-6

    kernel.use_lapack(new_capsule(("PyCapsule_New", ctypes.pythonapi))(liar, None, None), ZGESVD)
    yield
    kernel.use_lapack(ZGESDD, ZGESVD)


def test_wrong_factors_are_caught_and_the_next_route_takes_over(request):
    def state():
        left, right = apply_gate(*random_gate(10, 20, 10, decay=25), 0, Truncation(20, 0))
        return np.tensordot(left.tensor, right.tensor, 1)

    expected, before = state(), kernel.count_fallbacks()
    request.getfixturevalue("lying_lapack")
    assert np.allclose(state(), expected, rtol=0, atol=1e-12)
    assert np.subtract(kernel.count_fallbacks(), before).tolist() == [0, 1]
