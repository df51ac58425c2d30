"""`bondchain example`."""

import pytest

from benchmarks import workloads
from tests.command import bondchain


@pytest.mark.parametrize("name", ["ising", "lab", "hotspot"])
def test_an_example_is_the_circuit_that_the_benchmarks_measure(name, tmp_path):
    bondchain("example", name, tmp_path / "out", "--qubits", 9, "--layers", 31, "--seed", 4, check=True)
    assert (tmp_path / "out").read_text().splitlines() == "\n".join(
        workloads.statements(name, 9, 31, 4)
    ).split("\n")


def test_a_size_that_cannot_be_made_is_refused_and_leaves_no_file(tmp_path):
    done = bondchain("example", "hotspot", tmp_path / "out", "--layers", 5)
    assert (done.returncode, done.stderr) == (
        2,
        "bondchain: hotspot needs at least 30 layers and 5 qubits.\n",
    )
    assert not (tmp_path / "out").exists()
