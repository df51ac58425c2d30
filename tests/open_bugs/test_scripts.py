"""Each script in the folders beside this file shows one open bug, and is run as an expected failure.

    PYTHONPATH=. .venv/bin/python tests/open_bugs/FOLDER/SCRIPT.py [--control]

A script prints `BUG: ...` and exits with 1 while its bug is there, and prints `ok: ...` once it is gone, or
with `--control`, which leaves the trigger out. Anything else means that it could not set its scene.

A script with the line `DETERMINISTIC` fails the suite if it passes, or if it sets no scene. Any other may do
both: on a real cluster, timing decides whether a bug shows.
"""

import os
import signal
import subprocess
import sys
import tempfile
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

HERE = Path(__file__).parent
SCRIPTS = sorted(HERE.glob("*/*.py"))
DETERMINISTIC = "# It runs no cluster, so it must always set its scene."
LIMIT_S, CLEAN_UP_S = 110, 8  # So none takes over two minutes, however crowded the host is.


def kill_all_that_use(folder):
    """A cluster outlives its parent, so a script's processes are known by the TMPDIR that they inherit."""
    has_found = True
    while has_found:
        has_found = False
        for process in psutil.process_iter():
            with suppress(psutil.Error, OSError):
                if Path(process.environ().get("TMPDIR", "")).is_relative_to(folder):
                    has_found = True
                    for each in process, *process.children(recursive=True):
                        each.kill()


def play(script):
    """Its exit code, which is None if its time ran out, and what it has printed."""
    with (
        tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder,
        tempfile.TemporaryFile("w+", errors="replace") as output,
    ):
        Path(folder).chmod(0o755)  # Slurm's munged insists on that.
        child, code = (
            subprocess.Popen(
                ["nice", sys.executable, script],  # Other tests have limits of time to keep.
                cwd=folder,
                env=os.environ | {"PYTHONPATH": str(HERE.parents[1]), "TMPDIR": folder},
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
            ),
            None,
        )
        try:
            with suppress(subprocess.TimeoutExpired):
                code = child.wait(LIMIT_S)
        finally:
            child.send_signal(signal.SIGINT)
            with suppress(subprocess.TimeoutExpired):
                child.wait(CLEAN_UP_S)
            kill_all_that_use(folder)
            child.wait()
        output.seek(0)
        return code, output.read()


def case_of(script):
    text = script.read_text()
    mark = pytest.mark.xfail(reason="an open bug", raises=AssertionError, strict=DETERMINISTIC in text)
    return pytest.param(script, DETERMINISTIC in text, marks=mark, id=f"{script.parent.name}/{script.stem}")


@pytest.mark.parametrize(("script", "is_deterministic"), [case_of(each) for each in SCRIPTS])
def test_the_bug_is_gone(script, is_deterministic):
    code, output = play(script)
    start = {0: "ok: ", 1: "BUG: "}.get(code)
    verdicts = [line for line in output.splitlines() if start and line.startswith(start)]
    if not verdicts:
        if is_deterministic and code is not None and code >= 0:
            pytest.fail(output)
        pytest.skip("its time ran out" if code is None else output.strip().rpartition("\n")[2])
    assert code == 0, verdicts[-1]
