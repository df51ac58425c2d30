"""The Qiskit that PennyLane's plugin needs keeps its expressions otherwise than the one of these tests."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

PENNYLANE = Path(sys.prefix, "lib", "pennylane")
OLDER = os.environ | {"PYTHONPATH": str(PENNYLANE)}
TINY_VALUE = """
from qiskit.circuit import Parameter, QuantumCircuit
from bondchain.circuit.readers.gates.binding import with_values
x, y, circuit = Parameter("x"), Parameter("y"), QuantumCircuit(1)
circuit.rx(1e17 * (x - x * y), 0)
print(with_values(circuit, [1e-17, 0.25]).data[0].params[0])
"""

pytestmark = pytest.mark.skipif(not PENNYLANE.is_dir(), reason="run `make pennylane`")


def test_formulas_and_files_keep_their_meaning():
    subprocess.run([sys.executable, Path(__file__).with_name("older_qiskit_user.py")], env=OLDER, check=True)


def test_a_tiny_value_is_not_taken_for_zero():
    assert float(subprocess.check_output([sys.executable, "-c", TINY_VALUE], env=OLDER)) == pytest.approx(
        0.75
    )
