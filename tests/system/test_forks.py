"""A child that is forked beside a primitive's job inherits nothing that the job has left half done."""

import subprocess
import sys

import pytest

PROGRAM = """
import functools, os, signal, sys, threading, time
from bondchain.mps.native import single_threaded
from bondchain.primitives.jobs import QiskitJob

is_inside, may_leave, parent = threading.Event(), threading.Event(), os.getpid()

def stay(seconds=None):
    if os.getpid() == parent:
        is_inside.set()
        may_leave.wait(seconds)
    return 7

def an_import():
    import slow
    return slow.value

class Lazy:
    value = functools.cached_property(lambda self: stay())

def a_cached_property():
    return Lazy().value

def the_thread_limit():
    with single_threaded._lock:
        return stay()

work = globals()[sys.argv[1]]
job = QiskitJob(None, "job", work, threading.Event())
is_inside.wait()
if not (child := os.fork()):
    signal.alarm(60)
    os._exit(min(work(), QiskitJob(None, "job", work, threading.Event()).result()))
may_leave.set()
print(job.result(), os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]))
"""


@pytest.mark.parametrize("inside", ["an_import", "a_cached_property", "the_thread_limit"])
def test_a_child_can_do_what_the_job_was_doing(inside, tmp_path):
    (tmp_path / "slow.py").write_text("import __main__\nvalue = __main__.stay(0.5)\n")
    (program := tmp_path / "program.py").write_text(PROGRAM)
    ended = subprocess.run([sys.executable, program, inside], capture_output=True, text=True, check=False)
    assert ended.stdout.split() == ["7", "7"], ended.stderr
