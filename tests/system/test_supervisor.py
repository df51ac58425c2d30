import json
import subprocess
import sys
from textwrap import dedent

import pytest

from bondchain.errors import BadInput
from bondchain.system.supervisor import StopNotice


def run_program(text: str) -> subprocess.CompletedProcess[str]:
    """A supervisor takes over its process's signals and log, so each gets a process of its own."""
    start = "import os, sys, threading, time\nfrom bondchain.system import supervisor\n"
    command = [sys.executable, "-c", start + dedent(text)]
    return subprocess.run(command, capture_output=True, text=True, timeout=60)


def test_a_notice_is_over_only_while_all_are_ready() -> None:
    notice = StopNotice(["a", "b"], period_s=3600)
    notice.give()
    notice.answer("a", True)
    assert not notice.is_over()
    notice.answer("b", True)
    assert notice.is_over()
    notice.answer("a", False)
    assert not notice.is_over()


def test_a_notice_runs_out_but_only_once_it_is_given() -> None:
    notice = StopNotice(["a"], period_s=0)
    assert not notice.is_over()
    notice.give()
    assert notice.is_over()


def test_a_notice_that_has_run_out_is_an_error_that_names_the_folder_to_keep(tmp_path) -> None:
    notice = StopNotice(["a", "b"], period_s=0)
    notice.check_has_sufficed(tmp_path)
    notice.give()
    notice.answer("a", True)
    with pytest.raises(BadInput, match=f"before b had handed over.*{tmp_path}"):
        notice.check_has_sufficed(tmp_path)
    notice.answer("b", True)
    notice.check_has_sufficed(tmp_path)


def test_a_fork_that_fails_is_tried_again_and_leaves_nothing_open() -> None:
    done = run_program("""
        import signal
        supervisor.RESTART_EVERY_S, fork, counts = 0, os.fork, []

        def fail_at_first():
            counts.append(len(os.listdir("/proc/self/fd")))
            if len(counts) < 4:
                raise BlockingIOError(11, "no more processes")
            return fork()

        def child():
            os.kill(os.getppid(), signal.SIGTERM)
            time.sleep(60)

        os.fork = fail_at_first
        supervisor.supervise({"child": child})
        print(len(counts), len(set(counts)))
    """)
    assert done.stdout == "4 1\n" and "no more processes" in done.stderr


def test_a_thread_that_is_taken_for_started_and_never_runs_ends_its_process() -> None:
    done = run_program("""
        supervisor.THREAD_STARTS_WITHIN_S = 2
        supervisor.watch_thread_starts()

        class NoRoom(dict):
            def __setitem__(self, *_):
                raise MemoryError

        threading._active = NoRoom(threading._active)  # A thread enters itself once it has said that it runs.
        threading.Thread().start()
        time.sleep(50)
    """)
    assert done.returncode == 1 and "died as it started" in done.stderr


def test_a_process_outlives_a_thread_that_dies_as_it_starts() -> None:
    done = run_program("""
        supervisor.THREAD_STARTS_WITHIN_S = 2
        supervisor.watch_thread_starts()
        doomed = threading.Thread()
        doomed._bootstrap = lambda: None
        try:
            doomed.start()
        except RuntimeError:
            print("refused")
        assert doomed not in threading.enumerate()  # Or the process would be ended later.
    """)
    assert (done.returncode, done.stdout) == (0, "refused\n")


def test_a_thread_that_is_only_slow_to_start_is_waited_for() -> None:
    done = run_program("""
        supervisor.LOOK_AT_THREAD_EVERY_S = 0.001
        supervisor.watch_thread_starts()
        slow = threading.Thread(target=print, args=["ran"])
        bootstrap = slow._bootstrap
        slow._bootstrap = lambda: (time.sleep(0.2), bootstrap())
        slow.start()
        slow.join()
    """)
    assert (done.returncode, done.stdout) == (0, "ran\n")


def test_a_process_starts_threads_again_after_it_was_refused_all_memory() -> None:
    """The stack of an earlier thread is used again, so the new one begins, and dies at its first call."""
    done = run_program("""
        import resource
        supervisor.watch_thread_starts()
        supervisor.start_thread("earlier", int).join()
        time.sleep(0.2)
        limits = resource.getrlimit(resource.RLIMIT_AS)
        resource.setrlimit(resource.RLIMIT_AS, (1, limits[1]))
        try:
            threading.Thread(target=int).start()
        except (RuntimeError, MemoryError):
            pass
        resource.setrlimit(resource.RLIMIT_AS, limits)
        supervisor.start_thread("later", print, "ran").join()
    """)
    assert (done.returncode, done.stdout) == (0, "ran\n")


def test_the_log_is_json_lines_although_a_thread_dies_as_it_starts() -> None:
    done = run_program("""
        import contextlib

        def no_memory():
            raise MemoryError

        supervisor._prepare(supervisor.StopNotice((), 0.0))
        supervisor.watch_thread_starts()
        doomed = threading.Thread()
        doomed._bootstrap = no_memory
        with contextlib.suppress(RuntimeError):
            doomed.start()
        supervisor.log.warning("goes on")
    """)
    assert "goes on" in [json.loads(line)["message"] for line in done.stderr.splitlines()]


def test_a_process_that_was_started_without_stderr_goes_on_though_it_cannot_log() -> None:
    done = run_program("""
        import sys, warnings

        sys.stderr = None  # As after `2>&-`.
        supervisor._prepare(supervisor.StopNotice((), 0.0))
        supervisor.log.warning("unheard")
        warnings.warn("unheard")
        print("ran")
    """)
    assert (done.returncode, done.stdout) == (0, "ran\n")


def test_the_log_stays_json_if_threads_are_really_refused_memory_or_a_library_prints() -> None:
    done = run_program("""
        import resource, warnings

        supervisor._prepare(supervisor.StopNotice((), 0.0))
        supervisor.watch_thread_starts()
        supervisor.start_thread("first", int).join()  # The next thread gets its stack.
        limits = resource.getrlimit(resource.RLIMIT_AS)
        resource.setrlimit(resource.RLIMIT_AS, (1, limits[1]))
        try:
            threading.Thread(target=int).start()
        except (RuntimeError, MemoryError):
            pass
        resource.setrlimit(resource.RLIMIT_AS, limits)
        warnings.warn("of a library")
        print("100%", "in pieces", file=sys.stderr)
        supervisor.log.warning("%d", "no number")
    """)
    messages = [json.loads(line)["message"] for line in done.stderr.splitlines()]
    assert {"100% in pieces", "--- Logging error ---"} <= set(messages)
    assert any("of a library" in each for each in messages)


def test_a_thread_that_has_no_memory_to_log_its_crash_still_ends_its_process() -> None:
    done = run_program("""
        def no_memory(*_):
            raise MemoryError

        supervisor.log.exception = no_memory
        supervisor.start_thread("doomed", no_memory).join()
    """)
    assert done.returncode == 1


def test_a_node_that_runs_keep_crashing_has_not_failed_to_start() -> None:
    done = run_program("""
        import signal
        from bondchain.protocol.failures import ProgramPlace
        from bondchain.runtime.recorder import Recorder

        supervisor.RESTART_EVERY_S, supervisor.SHORTEST_LIFE_S = 0, 3600

        def node():
            recorder = Recorder(supervisor.predecessor(), life := 1 + int(supervisor.predecessor().page[7]))
            if life > 2 * supervisor.MOST_FAILED_STARTS:
                os.kill(os.getppid(), signal.SIGTERM)
                time.sleep(60)
            recorder.begin(ProgramPlace("r1", "gates", 0, 1, 5, 5))
            os._exit(1)

        supervisor.supervise({"node": node}, may_give_up=True)
    """)
    assert done.returncode == 0, done.stderr
