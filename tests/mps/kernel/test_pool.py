"""The pool of cores in kernel/work.c. A test that hangs here has found a core that was never handed on."""

import multiprocessing
import random
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import kernel
from tests.mps.pairs import bits, matmul, noise, random_gate
from tests.mps.symmetries import charged_gate

GATES = [random_gate(200, 200, 200), charged_gate([20, 90, 110, 30]), random_gate(8, 8, 8)]


@cache
def alone(number):
    return bits(apply_gate(*GATES[number], 0, Truncation(200)))


@pytest.mark.parametrize(("cores", "workers"), [(2, 5), (4, 4), (8, 3)])
def test_gates_and_products_that_contend_for_cores_keep_their_bits(cores, workers):
    matrix = noise(np.random.default_rng(0), 300, 300)
    square = matmul(matrix, matrix)

    def work(seed):
        rng = random.Random(seed)
        for _ in range(8):
            kernel.hold_core(rng.choice([0, cores]))
            number = rng.randrange(len(GATES))
            assert bits(apply_gate(*GATES[number], 0, Truncation(200), cores)) == alone(number)
            assert np.array_equal(matmul(matrix, matrix, cores), square)
        kernel.hold_core(0)

    with ThreadPoolExecutor(workers) as pool:
        list(pool.map(work, range(workers)))


@pytest.mark.parametrize("bond", [200, 290, 560])  # The last is reduced in two stages.
def test_bits_do_not_depend_on_how_finely_a_gate_is_cut_into_tasks(bond):
    gate = random_gate(bond, bond, bond, decay=0.1)
    found = [bits(apply_gate(*gate, 0, Truncation(bond, precision="double"), cores)) for cores in (1, 3, 32)]
    assert found[0] == found[1] == found[2]


@pytest.mark.parametrize("precision", ["auto", "double"])
@pytest.mark.parametrize("bonds", [(270, 200, 260), (200, 330, 400), (400, 330, 200), (577, 577, 577)])
def test_bits_do_not_change_where_tasks_leave_thin_edges(bonds, precision):
    left, right, matrix = random_gate(*bonds)
    gate, truncation = (
        (left, replace(right, discarded=1.0), matrix),
        Truncation(bonds[1], precision=precision),
    )
    found = [bits(apply_gate(*gate, 0, truncation, cores)) for cores in (1, 5, 32)]
    assert found[0] == found[1] == found[2]


def test_a_thread_gets_no_core_while_all_are_held():
    has_core = threading.Event()
    other = threading.Thread(target=lambda: (kernel.hold_core(1), has_core.set(), kernel.hold_core(0)))
    kernel.hold_core(1)
    other.start()
    got_one_early = has_core.wait(0.2)
    kernel.hold_core(0)
    other.join()
    assert has_core.is_set() and not got_one_early


def test_the_path_counts_shared_work_as_spread_over_the_pool():
    _, on_one = apply_gate(*GATES[0], 0, Truncation(200))
    _, on_four = apply_gate(*GATES[0], 0, Truncation(200), 4)
    assert on_one.path_s == pytest.approx(on_one.cpu_s)
    assert on_four.cpu_s / 4 < on_four.path_s < on_four.cpu_s


def on_four_cores(number):
    return bits(apply_gate(*GATES[number], 0, Truncation(200), 4))


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_starts_a_pool_of_its_own():
    expected = on_four_cores(0)
    with multiprocessing.get_context("fork").Pool(1) as children:
        assert children.apply(on_four_cores, [0]) == expected
