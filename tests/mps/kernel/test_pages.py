"""Pages that one call has freed serve the next, but only while some call is under way (kernel/pages.c)."""

from contextlib import contextmanager

import psutil

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import kernel
from bondchain.system.memory import free_unused_memory
from tests.mps.pairs import bits, knob_set_to, random_gate
from tests.peaks import UNCOUNTED_BYTES, measuring


@contextmanager
def as_if_beside_a_long_gate():
    kernel.library.keep_spares(1)
    try:
        yield
    finally:
        kernel.library.keep_spares(-1)


def resident_bytes():
    free_unused_memory()
    return psutil.Process().memory_info().rss


@measuring
def test_used_pages_change_no_bit_and_go_back_with_the_last_call():
    def apply_all():
        for manner, gate in enumerate(2 * gates):
            with knob_set_to("forced_manner", manner % 3):
                yield hash(tuple(bits(apply_gate(*gate, 0, Truncation(560, precision="double"), 2))))

    gates = [random_gate(560, 560, 560), random_gate(520, 400, 480)]
    expected, before_bytes = list(apply_all()), resident_bytes()
    with as_if_beside_a_long_gate():
        assert list(apply_all()) == expected
        assert resident_bytes() > before_bytes + 3 * UNCOUNTED_BYTES
    assert resident_bytes() < before_bytes + UNCOUNTED_BYTES
