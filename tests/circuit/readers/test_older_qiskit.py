"""The Qiskit that PennyLane's plugin needs keeps its expressions otherwise than the one of these tests."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

PENNYLANE = Path(sys.prefix, "lib", "pennylane")


@pytest.mark.skipif(not PENNYLANE.is_dir(), reason="run `make pennylane`")
def test_a_formula_has_its_value():
    script = Path(__file__).with_name("older_qiskit_user.py")
    subprocess.run([sys.executable, script], env=os.environ | {"PYTHONPATH": str(PENNYLANE)}, check=True)
