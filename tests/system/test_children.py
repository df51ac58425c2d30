import subprocess
import sys
from contextlib import suppress

import psutil
import pytest

from bondchain.system import children
from tests.etcd_cluster import eventually


def test_a_child_that_was_started_ahead_is_used_once():
    children.start_ahead(children.COMPILER)
    pids = {child.pid for child in psutil.Process().children()}
    first, second = children.start(children.COMPILER), children.start(children.COMPILER)
    first.kill()
    second.kill()
    assert first.process.pid in pids and second.process.pid not in pids


def test_a_worker_whose_node_dies_before_its_first_word_ends_quietly():
    worker = children.start(children.MEMBER_WORKER)
    worker.control.close()
    exit_code = worker.process.wait()
    worker.kill()
    assert exit_code == 0


def test_a_supervisor_that_is_never_needed_ends_quietly():
    supervisor = children.start(children.SUPERVISOR)
    supervisor.control.close()
    assert supervisor.process.wait() == 0


def test_the_command_can_start_children_before_it_imports_any_library():
    code = "import sys, bondchain.cli; print({'numpy', 'typer', 'msgspec'} & sys.modules.keys())"
    assert subprocess.check_output([sys.executable, "-c", code]) == b"set()\n"


def test_the_command_leaves_the_tls_libraries_to_its_children():
    code = "import sys, bondchain.cli.run; print({'OpenSSL', 'cryptography'} & sys.modules.keys())"
    assert subprocess.check_output([sys.executable, "-c", code]) == b"set()\n"


def test_a_supervisor_loads_no_http_client():
    code = "import sys, bondchain.launch.processes, bondchain.service.server; print('httpx' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", code]) == b"False\n"


@pytest.mark.parametrize("module", [children.SUPERVISOR, children.COMPILER, children.MEMBER_WORKER])
def test_a_fork_keeps_no_child_alive(module):
    code = (
        f"import os, sys; from bondchain.system import children; child = children.start({module!r})\n"
        "if os.fork(): print(child.process.pid, flush=True); os._exit(0)\n"
        "sys.stdin.read()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", code], **pipes) as parent, suppress(psutil.NoSuchProcess):
        child = psutil.Process(int(parent.stdout.readline()))
        eventually(lambda: child.status() == "zombie", 60)
