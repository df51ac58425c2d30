"""Shots that take turns on one core, as the workers of a node do, must not wait for each other."""

import subprocess
import sys

import pytest

# A thread gives its core to a newcomer in the middle of a product. If it then holds a lock that the newcomer
# wants, neither goes on. The threads would be lost to this process, so they run in another.
TWO_WORKERS = """
import faulthandler, threading
import numpy as np
from bondchain.mps.dynamic.recipes import Recipe
from bondchain.mps.gate import Truncation, advance
from bondchain.mps.native import kernel
from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor
from tests.mps.dynamic.chains import Chain

chain, of_left, of_pair = Chain(2), ([1, 1, 0, 0], [0, 0, 1, 1]), ([1, 0, 0, 1], [0, 1, 1, 0])
actions = (chain.action(list(map(np.diag, each)), bits=(chain.new_bit(),)) for each in (of_left, of_pair))
chain.gate(0, recipe=Recipe(tuple(actions)))
program, tensor = chain.program(), BlockTensor.from_dense(np.ones((64, 2, 64), complex) / 90)

def work():
    for _ in range(300):
        kernel.hold_core(1)
        advance(program, *(Site(index, tensor, np.ones(64) / 8) for index in (0, 1)), Truncation(4))
        faulthandler.dump_traceback_later(10, exit=True)
        kernel.hold_core(0)

faulthandler.dump_traceback_later(10, exit=True)  # They may meet in their first round.
for _ in range(2):
    threading.Thread(target=work).start()
"""


def test_two_measurements_on_one_core_both_end():
    done = subprocess.run([sys.executable, "-c", TWO_WORKERS], capture_output=True, text=True)
    if done.stderr.startswith("Timeout"):
        pytest.fail(done.stderr)
    assert (done.returncode, done.stderr) == (0, "")


# The first worker takes something, and gives way to the second, which then wants the same.
ONE_WAITS = """
import faulthandler, threading
from bondchain.mps.native import kernel
from bondchain.system import memory
from bondchain.system.reservation import Reservation

faulthandler.dump_traceback_later(60, exit=True)
memory.room_bytes = lambda **_: 1000
budget, has_it, has_core = memory.Budget(1000), threading.Event(), threading.Event()

def with_memory(work):
    Reservation(budget, 600).run(work, kernel.without_core)

def give_way():
    with kernel.without_core():
        has_it.set()
        has_core.wait()
    print("first")

def second():
    has_it.wait()
    kernel.hold_core(1)
    has_core.set()
    with_memory(lambda: print("second"))
    kernel.hold_core(0)

threading.Thread(target=second).start()
kernel.hold_core(1)
with_memory(give_way)
kernel.hold_core(0)
"""


def test_a_worker_that_waits_for_another_leaves_it_the_only_core():
    done = subprocess.run([sys.executable, "-c", ONE_WAITS], capture_output=True, text=True)
    assert (done.stdout.split(), done.stderr) == (["first", "second"], "")
