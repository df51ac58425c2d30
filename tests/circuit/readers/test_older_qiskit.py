"""The Qiskit that PennyLane's plugin needs keeps its expressions otherwise than the one of these tests."""

import math
import os
import subprocess
import sys
from pathlib import Path

import pytest
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter

PENNYLANE = Path(sys.prefix, "lib", "pennylane")
OLDER = os.environ | {"PYTHONPATH": str(PENNYLANE)}
TINY_VALUE = """
from qiskit.circuit import Parameter, QuantumCircuit
from bondchain.circuit.readers.gates.binding import with_values
x, y, circuit = Parameter("x"), Parameter("y"), QuantumCircuit(1)
circuit.rx(1e17 * (x - x * y), 0)
print(with_values(circuit, [1e-17, 0.25]).data[0].params[0])
"""
ANGLES_IN_FILES = """
import sys, pathlib, numpy
from bondchain.circuit.readers import sweep
from bondchain.circuit.refusals import Refusal
for path in sys.argv[1:]:
    try:
        circuit = sweep.load(pathlib.Path(path).read_bytes())
        print(float(sweep.bound(circuit, numpy.array([0.9, 0.4])).data[0].params[0]))
    except Refusal:
        print("nan")
"""

pytestmark = pytest.mark.needs(PENNYLANE, "pennylane")


def test_formulas_and_files_keep_their_meaning():
    subprocess.run([sys.executable, Path(__file__).with_name("older_qiskit_user.py")], env=OLDER, check=True)


def test_a_tiny_value_is_not_taken_for_zero():
    assert float(subprocess.check_output([sys.executable, "-c", TINY_VALUE], env=OLDER)) == pytest.approx(
        0.75
    )


def test_a_newer_qiskits_file_does_not_lose_two_terms_that_only_look_alike(tmp_path):
    alike = [lambda x, _: 2 * x - (x + 2), lambda x, _: (x - 2) + 2**x]
    formulas, x, y = (
        [*alike, lambda x, y: 2 * x - (y + 2), lambda x, y: 2 * x + x * y],
        Parameter("x"),
        Parameter("y"),
    )
    paths = [tmp_path / f"{number}.qpy" for number in range(len(formulas))]
    for formula, path in zip(formulas, paths, strict=True):
        circuit = QuantumCircuit(1)
        circuit.rx(formula(x, y), 0)
        circuit.rz(y, 0)
        with path.open("wb") as file:
            qpy.dump(circuit, file, version=17)  # The newest that the older one reads.
    printed = subprocess.check_output([sys.executable, "-c", ANGLES_IN_FILES, *paths], env=OLDER)
    for formula, angle in zip(formulas, map(float, printed.split()), strict=True):
        assert angle == pytest.approx(formula(0.9, 0.4)) or (math.isnan(angle) and formula in alike)


def test_an_integer_state_that_may_have_lost_bits_in_its_file_is_refused(tmp_path):
    (circuit := QuantumCircuit(60)).initialize(2**59 + 1)
    with (path := tmp_path / "state.qpy").open("wb") as file:
        qpy.dump(circuit, file, version=17)
    load = "import sys; from bondchain.circuit.readers.sweep import load; load(sys.stdin.buffer.read())"
    done = subprocess.run(
        [sys.executable, "-c", load], env=OLDER, input=path.read_bytes(), capture_output=True
    )
    assert b"large integer" in done.stderr
