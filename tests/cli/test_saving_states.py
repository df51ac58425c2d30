"""Wherever a state is to be saved, that costs neither it nor the result."""

import json

import pytest

from bondchain import State
from tests.command import bondchain, workload


def test_a_state_is_saved_in_the_working_folder(tmp_path):
    circuit, here = workload("lab", tmp_path, qubits=6, layers=4), tmp_path / "here"
    here.mkdir()
    done = bondchain("run", circuit, "--max-bond", 8, "--save-state", ".", "--out", "out.json", cwd=here)
    assert done.returncode == 0, done.stderr
    expected = json.loads((here / "out.json").read_text())["observables"]
    assert State.of(here).read(progress=False).observables == pytest.approx(expected, abs=1e-12)
