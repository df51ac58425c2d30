"""What a command prints and saves, if a name or a stream is odd."""

import os

import pytest

from tests.command import bondchain, workload

NO_UTF_8 = "\udce9"  # Python's stand-in for the byte of a Latin-1 letter.
IN_UTF_8 = {"env": os.environ | {"PYTHONUTF8": "1"}, "errors": "surrogateescape"}


@pytest.fixture
def run(tmp_path):
    return "run", workload("ising", tmp_path, 4, 4), "--max-bond", 4


def test_a_name_that_is_no_utf_8_is_printed_as_it_came(run):
    done = bondchain(*run, "--observe", f"{NO_UTF_8} = Z0", **IN_UTF_8)
    assert done.returncode == 0 and NO_UTF_8 in done.stdout
