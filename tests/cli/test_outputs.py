"""What a command prints and saves, if a name or a stream is odd."""

import os
import subprocess
import sys
from functools import partial

import pytest

from tests.command import BONDCHAIN, bondchain, workload

NO_UTF_8 = "\udce9"  # Python's stand-in for the byte of a Latin-1 letter.
IN_UTF_8 = {"env": os.environ | {"PYTHONUTF8": "1"}, "errors": "surrogateescape"}
open_bug = partial(pytest.mark.xfail, raises=AssertionError, strict=True)


@pytest.fixture
def run(tmp_path):
    return "run", workload("ising", tmp_path, 4, 4), "--max-bond", 4


def test_a_name_that_is_no_utf_8_is_printed_as_it_came(run):
    done = bondchain(*run, "--observe", f"{NO_UTF_8} = Z0", **IN_UTF_8)
    assert done.returncode == 0 and NO_UTF_8 in done.stdout


@open_bug(reason="the file's name is in the result, and JSON cannot hold it")
def test_the_result_of_a_file_whose_name_is_no_utf_8_is_saved(tmp_path):
    circuit = workload("ising", tmp_path, 4, 4).rename(tmp_path / f"{NO_UTF_8}.qasm")
    bondchain("run", circuit, "--max-bond", 4, "--out", out := tmp_path / "a.json", **IN_UTF_8)
    assert out.exists()


@open_bug(sys.version_info < (3, 13), reason="Path.resolve raises RuntimeError for it")
def test_a_loop_of_links_as_the_output_is_refused(run, tmp_path):
    (link := tmp_path / "link").symlink_to(link)
    done = bondchain(*run, "--out", link)
    assert done.returncode == 2 and "cannot write" in done.stderr


@open_bug(reason="sys.stdout is None, and is asked whether it is a terminal")
def test_a_closed_stdout_gives_no_traceback(run, tmp_path):
    closed = ["sh", "-c", '"$@" >&-', "sh", BONDCHAIN, *map(str, run), "--out", tmp_path / "a.json"]
    assert b"Traceback" not in subprocess.run(closed, capture_output=True).stderr


@open_bug(reason="the path is printed after the page")
def test_a_report_to_stdout_is_only_the_page(run, tmp_path):
    bondchain(*run, "--out", out := tmp_path / "a.json", check=True)
    assert bondchain("report", out, "--out", "/dev/stdout", check=True).stdout.endswith("</html>\n")
