"""Freed pages serve again, while a call is under way or a node allows it (kernel/pages.c)."""

import resource
from contextlib import contextmanager

import numpy as np
import psutil
import pytest

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import empty_in_pages, kernel
from bondchain.system.memory import Budget, Spares, free_unused_memory, limit_own_memory
from tests.mps.pairs import bits, knob_set_to, random_gate
from tests.peaks import UNCOUNTED_BYTES, measuring

MIB = 2**20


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


@contextmanager
def allowing(size_bytes):
    kernel.allow_spares(size_bytes)
    try:
        yield
    finally:
        kernel.allow_spares(0)


def filled(size_bytes, value=1):
    array = empty_in_pages(size_bytes)
    array[:] = value
    return array


def page_faults():
    return resource.getrusage(resource.RUSAGE_SELF).ru_minflt


@measuring
def test_allowed_pages_serve_arrays_of_other_sizes_without_a_fault():
    with allowing(200 * MIB):
        filled(120 * MIB)
        before = page_faults()
        parts = [filled(size * MIB) for size in (9, 60, 31)]
        del parts
        filled(119 * MIB)
        assert page_faults() - before < 200  # Fresh pages would take 56,000.
    assert kernel.spare_bytes() == 0


@measuring
def test_arrays_in_used_pages_never_overlap_and_spares_stay_within_what_is_allowed():
    rng, arrays, before_bytes = np.random.default_rng(1), {}, resident_bytes()
    with allowing(0):
        for step in range(300):
            if step % 20 == 0:
                kernel.allow_spares(allowed_bytes := int(rng.choice([0, 30, 200, 400])) * MIB)
                assert kernel.spare_bytes() <= allowed_bytes
            place = int(rng.integers(6))
            assert (arrays.pop(place, filled(1, place)) == place).all()
            arrays[place] = filled(int(rng.integers(6 * MIB, 30 * MIB)), place)
        arrays.clear()
    assert resident_bytes() < before_bytes + UNCOUNTED_BYTES


@measuring
def test_spares_take_no_room_from_a_task_and_do_not_count_as_use():
    limit_own_memory(resident_bytes() + 700 * MIB)
    budget = Budget(700 * MIB, spares=Spares(kernel.spare_bytes, kernel.allow_spares))
    try:
        limit_bytes = budget.limit_bytes()
        kernel.allow_spares(2**40)  # Whatever other tests leave of the machine's memory.
        filled(400 * MIB)
        assert kernel.spare_bytes() >= 400 * MIB and not budget.is_half_used()
        assert budget.limit_bytes() == pytest.approx(limit_bytes, abs=UNCOUNTED_BYTES)
        assert budget.reserve_at_once(500 * MIB) and kernel.spare_bytes() == 0
    finally:
        limit_own_memory(None)
        kernel.allow_spares(0)
