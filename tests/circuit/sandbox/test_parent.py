import select
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psutil
import pytest

from bondchain.circuit.options import CompileLimits, CompileOptions
from bondchain.circuit.sandbox import parent
from bondchain.circuit.sandbox.parent import compile_file
from bondchain.errors import BadInput
from tests.circuit.programs import QASM2, QASM3, compiled
from tests.processes import command_of

SLOW = QASM3 + "for int i in [0:90000000] { rx(i*0.1) q[0]; }"


@pytest.fixture
def compile_text(tmp_path):
    def run(text, name="job", **limits):
        (source := tmp_path / f"{name}.qasm").write_text(text)
        out = tmp_path / f"{name}.out"
        return compile_file(source, out, CompileOptions(), CompileLimits(**limits)).header

    return run


def compilers(process):
    """The helper first, then its children."""
    return [
        child for child in process.children(True) if "bondchain.circuit.sandbox.worker" in command_of(child)
    ]


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def test_many_threads_get_their_own_answers(compile_text):
    texts = [f"{QASM2}rx({angle}) q;" for angle in range(12)]
    with ThreadPoolExecutor(6) as pool:
        headers = list(pool.map(compile_text, texts, range(12)))
    assert headers == [compiled(text).header for text in texts]


def test_refusals_and_disk_errors_keep_their_kind(compile_text, tmp_path):
    with pytest.raises(BadInput, match=r"job\.qasm:4: (.|\n)*To fix"):
        compile_text(QASM2 + "flop q;")
    with pytest.raises(FileNotFoundError):
        compile_file(tmp_path / "job.qasm", tmp_path / "missing" / "out", CompileOptions())


def test_a_slow_file_is_stopped_and_holds_up_nobody(compile_text, tmp_path):
    with ThreadPoolExecutor() as pool:
        slow = pool.submit(compile_text, SLOW, "slow", time_s=3)
        assert compile_text(QASM2).qubit_count == 4
        with pytest.raises(BadInput, match="more than 3 s"):
            slow.result()
    wait_until(lambda: len(compilers(psutil.Process())) == 1)
    assert [path.name for path in tmp_path.glob("slow*")] == ["slow.qasm"]


def test_a_greedy_file_is_stopped(compile_text):
    with pytest.raises(BadInput, match="memory"):
        compile_text("qreg q[100000];" + "h q;" * 900, memory_bytes=2**28)


def test_a_crash_of_the_compiler_is_blamed_on_the_file(compile_text, tmp_path):
    with ThreadPoolExecutor() as pool:
        slow = pool.submit(compile_text, SLOW)
        wait_until((tmp_path / "job.out.partial").exists)
        compilers(psutil.Process())[-1].send_signal(signal.SIGSEGV)
        with pytest.raises(BadInput, match=r"job\.qasm: reading it crashed"):
            slow.result()


def test_a_helper_that_died_is_replaced(compile_text):
    compile_text(QASM2)
    compilers(psutil.Process())[0].kill()
    assert compile_text(QASM2).qubit_count == 4


@pytest.mark.parametrize("blow", [signal.SIGKILL, signal.SIGSTOP])
def test_a_child_that_is_killed_or_stopped_is_replaced(compile_text, tmp_path, blow):
    text = SLOW.replace("90000000", "100000")
    with ThreadPoolExecutor() as pool:
        compiling = pool.submit(compile_text, text, time_s=100)
        wait_until((tmp_path / "job.out.partial").exists)
        compilers(psutil.Process())[-1].send_signal(blow)
        assert compiling.result() == compile_text(text)


def test_a_late_notice_of_its_request_does_not_kill_a_child(compile_text, monkeypatch):
    """Further bytes stand in for that notice, which only the kernel can delay."""
    wait = parent._wait_until_ready

    def nudge_until_ready(end, event, pid, deadline_s):
        while event == select.POLLIN and has_sent and not select.select([end], [], [], 0.001)[0]:
            with suppress(OSError):
                end.send(b" ")
        has_sent[:] = [True] * (event == select.POLLOUT)
        wait(end, event, pid, deadline_s)

    has_sent = []
    monkeypatch.setattr(parent, "_wait_until_ready", nudge_until_ready)
    assert compile_text(QASM3 + "for int i in [0:200] { rx(i*0.1) q[0]; }").gate_count


def test_a_helper_that_is_stopped_is_replaced(compile_text, monkeypatch):
    compile_text(QASM2)
    monkeypatch.setattr("bondchain.circuit.sandbox.parent.START_S", 1e6)
    (helper := compilers(psutil.Process())[0]).suspend()
    with ThreadPoolExecutor() as pool:
        try:
            assert pool.submit(compile_text, QASM2).result(60).qubit_count == 4
        finally:
            with suppress(psutil.NoSuchProcess):
                helper.kill()


@pytest.mark.parametrize("are_stopped", [False, True])
def test_the_compiler_dies_with_its_caller_who_never_imports_qiskit(tmp_path, are_stopped):
    (tmp_path / "slow.qasm").write_text(SLOW)
    script = (
        "import sys; from bondchain.circuit.sandbox.parent import *; assert 'qiskit' not in sys.modules;"
        "compile_file(Path('slow.qasm'), Path('out'), CompileOptions())"
    )
    with psutil.Popen([sys.executable, "-c", script], cwd=tmp_path, stdout=subprocess.DEVNULL) as caller:
        try:
            wait_until((tmp_path / "out.partial").exists)
            processes = compilers(caller)
            for process in processes if are_stopped else ():
                process.suspend()
        finally:
            caller.kill()
    assert len(processes) == 2
    wait_until(lambda: not any(map(command_of, processes)))
