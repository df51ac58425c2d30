import subprocess
import sys

import psutil

from bondchain.system import children


def test_a_child_that_was_started_ahead_is_used_once():
    children.start_ahead(children.COMPILER)
    pids = {child.pid for child in psutil.Process().children()}
    first, second = children.start(children.COMPILER), children.start(children.COMPILER)
    first.kill()
    second.kill()
    assert first.process.pid in pids and second.process.pid not in pids


def test_a_supervisor_that_is_never_needed_ends_quietly():
    supervisor = children.start(children.SUPERVISOR)
    supervisor.control.close()
    assert supervisor.process.wait() == 0


def test_the_command_can_start_children_before_it_imports_any_library():
    code = "import sys, bondchain.cli; print({'numpy', 'typer', 'msgspec'} & sys.modules.keys())"
    assert subprocess.check_output([sys.executable, "-c", code]) == b"set()\n"
