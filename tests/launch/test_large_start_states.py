"""A list from a large state takes no memory that it has not claimed, and leaves none behind."""

import json
import re
from contextlib import contextmanager
from itertools import pairwise
from pathlib import Path

import numpy as np
import pytest

from bondchain import State, load
from tests.command import bondchain


def save_wide_state(folder, count):
    """It has 2 MiB for each qubit."""
    sizes, random = [min(2**at, 2 ** (count - at), 256) for at in range(count + 1)], np.random.default_rng(0)
    inner = np.linalg.qr(random.normal(size=(2, 256, 256)))[0].swapaxes(0, 1) / 2**0.5
    tensors = [inner if a == b else np.eye(max(a, b)).reshape(a, 2, b) for a, b in pairwise(sizes)]
    State.from_arrays(tensors).save(folder)


@contextmanager
def one_node(folder, memory):
    def call(*words):
        done = bondchain(*words, "--dir", folder / "cluster")
        assert done.returncode == 0, done.stderr
        return done.stdout

    def z_after_flips(count, *qubits):
        save_wide_state(state := folder / f"state{count}", count)
        paths = [folder / f"flip{qubit}.qasm" for qubit in qubits]
        for path, qubit in zip(paths, qubits, strict=True):
            path.write_text(f'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[{count}];\nx q[{qubit}];\n')
        run = call("submit", *paths, "--max-bond", 256, "--start-state", state, "--observe", "Z0").split()[-1]
        call("result", run, "--wait", "--out", folder / "out.json")
        return np.ravel(load(folder / "out.json").values)

    call("cluster", "up", "--nodes", 1, "--threads", 2, "--memory", memory)
    try:
        yield z_after_flips
    finally:
        call("cluster", "down")


def test_members_whose_state_fits_only_once_become_runs_and_keep_to_the_limit(tmp_path):
    with one_node(tmp_path, "700M") as z_after_flips:
        assert z_after_flips(180, 0, 1) == pytest.approx([0, 0], abs=1e-9)
        [note] = (tmp_path / "cluster" / "processes").glob("n0*")
        status = Path(f"/proc/{json.loads(note.read_text())['pid']}/status").read_text()
        assert int(re.search(r"VmHWM:\s*(\d+)", status)[1]) < 700 * 2**10


def test_a_finished_list_leaves_its_memory_to_the_next_run(tmp_path):
    with one_node(tmp_path, "1200M") as z_after_flips:
        assert z_after_flips(110, 0, 1) == pytest.approx([0, 0], abs=1e-9)
        assert z_after_flips(210, 0) == pytest.approx([0], abs=1e-9)
