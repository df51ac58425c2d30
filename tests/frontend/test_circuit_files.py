"""A QPY file with several circuits is the list of them."""

import json
import subprocess
import sys

import numpy as np
import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit.library import StatePreparation

import bondchain


def write(path, angles, **options):
    circuits = [QuantumCircuit(2) for _ in angles]
    for circuit, angle in zip(circuits, angles, strict=True):
        circuit.ry(angle, 0)
    with path.open("wb") as file:
        qpy.dump(circuits, file, **options)
    return path


@pytest.mark.parametrize("version", [qpy.QPY_COMPATIBILITY_VERSION, qpy.QPY_VERSION])
def test_alone_or_among_other_files(tmp_path, version):
    several, one = (
        write(tmp_path / "several.qpy", [0.1, 0.5], version=version),
        write(tmp_path / "one.qpy", [2]),
    )
    np.testing.assert_allclose(bondchain.run(several, 2, "Z0").values, np.cos([[0.1], [0.5]]))
    np.testing.assert_allclose(bondchain.run([one, several], 2, "Z0").values, np.cos([[2], [0.1], [0.5]]))


def test_on_the_command_line_which_python_m_starts_too(tmp_path):
    arguments = "run", write(tmp_path / "several.qpy", [0.1, 0.5]), "--max-bond", "2", "--out", "out.json"
    done = subprocess.run(
        [sys.executable, "-m", "bondchain", *arguments], cwd=tmp_path, capture_output=True, check=True
    )
    members = json.loads((tmp_path / "out.json").read_text())["members"]
    assert [each["observables"]["Z0"] for each in members] == pytest.approx(np.cos([0.1, 0.5]))
    assert b"several.qpy[1]" in done.stdout


def test_what_qpy_has_changed_is_still_refused(tmp_path):
    circuit = QuantumCircuit(1)
    circuit.append(StatePreparation([0.6, 0.8]).inverse(), [0])
    with (path := tmp_path / "several.qpy").open("wb") as file:
        qpy.dump([QuantumCircuit(1), circuit], file)
    with pytest.raises(bondchain.BadInput, match="inverted StatePreparation"):
        bondchain.run(path, 2)
