"""The progress display."""

import errno
import io
import os
import subprocess
from pathlib import Path

import pytest

import bondchain
from bondchain.frontend.display import Display
from tests.command import BONDCHAIN, workload


def test_no_rate_is_given_before_there_is_one(capsys, monkeypatch):
    monkeypatch.setattr("bondchain.frontend.display.QUIET_START_S", -1)
    with Display() as display:
        display.update(5, 10, bond=2, error=0.0)
    assert capsys.readouterr().err == "5/10 gates, bond 2, truncation error 0.00e+00\n"


def test_a_short_run_leaves_no_line_in_a_log(capsys, monkeypatch):
    monkeypatch.setattr("bondchain.frontend.display.time.monotonic", lambda: 100.0)
    with Display() as display:
        display.update(5, 10, bond=2, error=0.0)
    assert not capsys.readouterr().err


class Unwritable(io.StringIO):
    def __init__(self, code, is_terminal):
        super().__init__()
        self.code, self.isatty = code, lambda: is_terminal

    def write(self, text):
        self.flush()
        return super().write(text)

    def flush(self):
        if self.code:
            raise OSError(self.code, os.strerror(self.code))


@pytest.mark.parametrize("is_terminal", [False, True])
@pytest.mark.parametrize("code", [errno.EIO, errno.ENOSPC, errno.EPIPE])
def test_what_cannot_be_shown_ends_nothing(monkeypatch, code, is_terminal):
    monkeypatch.setattr("bondchain.frontend.display.QUIET_START_S", -1)
    monkeypatch.setattr("sys.stderr", stderr := Unwritable(code, is_terminal))
    with Display() as display:
        with display.compiling():
            display.say("lost")
        display.update(5, 10, bond=2, error=0.0)
        stderr.code = 0
        display.say("shown")
        stderr.code = code
        display.finish()
    assert "shown" in stderr.getvalue() and "lost" not in stderr.getvalue()


def test_a_run_whose_log_is_full_gives_its_result(tmp_path):
    circuit, out = workload("ising", tmp_path, 8, 8), tmp_path / "result.json"
    command = [BONDCHAIN, "run", circuit, "--max-bond", "16", "--every-layers", "2", "--out", out]
    with Path("/dev/full").open("w") as log:
        shown = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, text=True, check=False).stdout
    assert "Z0" in shown and bondchain.load(out).series
