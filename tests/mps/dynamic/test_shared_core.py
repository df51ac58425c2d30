"""Shots that take turns on one core, as the workers of a node do, must not wait for each other."""

import subprocess
import sys

import pytest

# A thread gives its core to a newcomer in the middle of a product. If it then holds a lock that the newcomer
# wants, neither goes on. The threads would be lost to this process, so they run in another.
TWO_WORKERS = """
import faulthandler, threading
from types import SimpleNamespace
import numpy as np
from bondchain.mps.dynamic.drawing import Densities
from bondchain.mps.native import kernel
from bondchain.mps.tensor import BlockTensor

site = SimpleNamespace(tensor=BlockTensor.from_dense(np.ones((64, 2, 64), complex)), schmidt=np.ones(64))

def work():
    for _ in range(300):
        kernel.hold_core(1)
        densities = Densities(site, site, 1)
        densities.of_left, densities.of_pair
        faulthandler.dump_traceback_later(10, exit=True)
        kernel.hold_core(0)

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
budget, lock, has_it, has_core = memory.Budget(1000), threading.Lock(), threading.Event(), threading.Event()

def with_lock(work):
    with kernel.holding(lock):
        work()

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
    TAKE(lambda: print("second"))
    kernel.hold_core(0)

threading.Thread(target=second).start()
kernel.hold_core(1)
TAKE(give_way)
kernel.hold_core(0)
"""


@pytest.mark.parametrize("take", ["with_lock", "with_memory"])
def test_a_worker_that_waits_for_another_leaves_it_the_only_core(take):
    script = ONE_WAITS.replace("TAKE", take)
    done = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True)
    assert (done.stdout.split(), done.stderr) == (["first", "second"], "")
