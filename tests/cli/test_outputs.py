"""What a command prints and saves, if a name or a stream is odd."""

import copy
import json
import os
import shutil
import subprocess
from functools import partial

import pytest

import bondchain as package
from bondchain.errors import BadInput
from tests.command import BONDCHAIN, bondchain, workload

NO_UTF_8 = "\udce9"  # Python's stand-in for the byte of a Latin-1 letter.
IN_UTF_8 = {"env": os.environ | {"PYTHONUTF8": "1"}, "errors": "surrogateescape"}
open_bug = partial(pytest.mark.xfail, raises=AssertionError, strict=True)


@pytest.fixture
def run(tmp_path):
    return "run", workload("ising", tmp_path, 4, 4), "--max-bond", 4


@pytest.mark.parametrize("where", [(), ("--nodes", 2)])
def test_an_observable_that_is_no_utf_8_is_refused_before_the_run(run, where):
    done = bondchain(*run, "--observe", f"{NO_UTF_8} = Z0", *where, **IN_UTF_8)
    assert done.returncode == 2 and "not UTF-8" in done.stderr


@pytest.mark.parametrize("where", [(), ("--nodes", 2)])
def test_files_whose_names_are_no_utf_8_give_the_same_result(run, tmp_path, where):
    circuit = shutil.copy(run[1], tmp_path / f"{NO_UTF_8}.qasm")

    def two_stages(circuit, name):
        state, first, second = (tmp_path / f"{name}{suffix}" for suffix in ("", ".json", "-2.json"))
        command = partial(bondchain, "run", circuit, "--max-bond", 4, *where, check=True, **IN_UTF_8)
        command("--save-state", state, "--out", first)
        command("--after", first, "--start-state", state, "--bra", state, "--out", second)
        return json.loads(second.read_text())

    plain, odd = two_stages(run[1], "plain"), two_stages(circuit, NO_UTF_8)
    assert (odd["state_digest"], odd["origin"]["circuit"]) == (plain["state_digest"], "?.qasm")


def test_such_a_state_that_cannot_be_saved_does_not_cost_the_result(run, tmp_path):
    state = tmp_path / NO_UTF_8  # Its name is free until the run has begun.
    with pytest.warns(UserWarning, match="The final state is not saved"):
        result = package.run(run[1], 4, save_state=state, every_layers=1, on_series=lambda _: state.touch())
    assert b"The final state is not saved" in result.to_json()


@open_bug(reason="the result has a ? in the path", raises=BadInput)
def test_a_copy_of_a_result_finds_such_a_state(run, tmp_path):
    result = package.run(run[1], 4, save_state=tmp_path / NO_UTF_8)
    assert package.State.of(copy.copy(result)).qubit_count == 4


@open_bug(reason="the coordinator fails at each start")
def test_a_folder_whose_name_is_no_utf_8_is_used_or_refused(run, tmp_path):
    assert bondchain(*run, "--dir", tmp_path / NO_UTF_8, **IN_UTF_8).returncode in (0, 2)


def test_a_loop_of_links_as_the_output_is_refused(run, tmp_path):
    (link := tmp_path / "link").symlink_to(link)
    done = bondchain(*run, "--out", link)
    assert done.returncode == 2 and "cannot write" in done.stderr


def test_a_closed_stdout_gives_no_traceback(run, tmp_path):
    closed = ["sh", "-c", '"$@" >&-', "sh", BONDCHAIN, *map(str, run), "--out", tmp_path / "a.json"]
    assert b"Traceback" not in subprocess.run(closed, capture_output=True).stderr


@open_bug(reason="the path is printed after the page")
def test_a_report_to_stdout_is_only_the_page(run, tmp_path):
    bondchain(*run, "--out", out := tmp_path / "a.json", check=True)
    assert bondchain("report", out, "--out", "/dev/stdout", check=True).stdout.endswith("</html>\n")
