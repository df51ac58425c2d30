"""`run --dir` under a backup erases nothing that the other store has confirmed."""

from bondchain import State
from tests.command import bondchain, workload


def test_a_kept_state_outlasts_an_extension_under_a_backup(tmp_path):
    def call(*words):
        done = bondchain(*words, "--dir", "folder", cwd=tmp_path)
        assert done.returncode == 0, done.stderr

    circuit = workload("lab", tmp_path, qubits=10, layers=12)
    call("run", circuit, "--max-bond", "4,8", "--nodes", 1, "--save-state", "first")
    call("store", "backup", "backup")
    call("store", "restore", "backup")
    call("run", circuit, "--max-bond", "4,8,16", "--nodes", 1, "--save-state", "second")
    call("store", "restore", "backup")
    call("cluster", "up", "--nodes", 1)
    try:
        call("result", "r1", "--save-state", "again")
    finally:
        call("cluster", "down")
    assert State.of(tmp_path / "again").survey.digest == State.of(tmp_path / "first").survey.digest
