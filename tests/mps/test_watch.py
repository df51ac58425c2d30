"""A running gate can be followed and stopped from another thread."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import psutil
import pytest

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import kernel, watching
from bondchain.mps.watch import Stopped, Watch
from tests.mps.pairs import bits, knob_set_to, matmul, random_gate
from tests.mps.symmetries import charged_gate
from tests.peaks import UNCOUNTED_BYTES, measuring

GATES = {
    "dense": partial(random_gate, 600, 600, 600),
    "wide": partial(random_gate, 300, 500, 700),
    "U(1)": partial(charged_gate, (9, 80, 290, 470, 520, 380, 170, 30), decay=0.999),
}


def watched(watch, gate, threads):
    with watching(watch):
        return apply_gate(*gate, 0, Truncation(len(gate[1].schmidt), precision="double"), threads)


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize("name", GATES)
def test_the_fraction_rises_to_nearly_one(name, threads):
    watch, fractions = Watch(), [0.0]
    with ThreadPoolExecutor(1) as other:
        running = other.submit(watched, watch, GATES[name](), threads)
        while not running.done():
            if (fraction := watch.fraction) != fractions[-1]:
                fractions.append(fraction)
        running.result()
    assert fractions == sorted(fractions)
    assert 0.6 < watch.fraction < 1


@pytest.mark.xfail(reason="the fraction nears 1 too soon", strict=True, raises=AssertionError)
def test_a_gate_that_takes_four_times_its_estimate_is_not_shown_as_done():
    watch = Watch(term_count=4000, _terms_of_try=1000)
    assert f"{watch.fraction:.0%}" != "100%"


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize("name", GATES)
def test_a_gate_that_is_stopped_anywhere_leaves_its_sites_and_the_pool_intact(name, threads):
    gate = GATES[name]()
    before, expected = bits(gate[:2]), bits(watched(Watch(), gate, threads))
    with ThreadPoolExecutor(1) as other:
        for fraction in np.arange(0.05, 1, 0.1):
            running = other.submit(watched, watch := Watch(), gate, threads)
            while watch.fraction < fraction and not running.done():
                pass
            watch.stop()
            assert isinstance(running.exception(), Stopped) or bits(running.result()) == expected
        assert bits(other.submit(watched, Watch(), gate, threads).result()) == expected
    assert bits(gate[:2]) == before


@pytest.mark.parametrize("manner", [0, 1, 2])
@measuring
def test_a_stopped_gate_does_little_more_and_frees_its_memory(manner):
    gate, sizes_bytes = GATES["dense"](), []
    for _ in range(6):
        (watch := Watch()).stop()
        with knob_set_to("forced_manner", manner), pytest.raises(Stopped):
            watched(watch, gate, 1)
        assert watch.fraction < 0.02
        sizes_bytes.append(psutil.Process().memory_info().vms)
    assert sizes_bytes[-1] < sizes_bytes[0] + UNCOUNTED_BYTES


def test_the_products_of_a_reading_are_counted_and_stopped_too():
    square, watch = np.ones((400, 400)), Watch()
    with watching(watch):
        matmul(square, square)
        assert watch.term_count > 400**3 / 2
        watch.stop()
        with pytest.raises(Stopped):
            matmul(square, square)
    assert matmul(square, square)[0, 0] == 400


def test_a_thread_gets_a_core_from_gates_that_hold_them_all():
    watch, gate = Watch(), GATES["dense"]()

    def hold_the_only_core():
        kernel.hold_core(1)
        try:
            while True:
                watched(watch, gate, 1)
        finally:
            kernel.hold_core(0)

    with ThreadPoolExecutor(1) as other:
        running = other.submit(hold_the_only_core)
        while not (watch.term_count or running.done()):
            pass
        kernel.hold_core(1)
        watch.stop()
        kernel.hold_core(0)
        assert isinstance(running.exception(), Stopped)
