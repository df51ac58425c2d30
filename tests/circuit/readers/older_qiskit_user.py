"""Formulas and files that an older Qiskit mishandles. test_older_qiskit.py runs this with one."""

import io
import math

import numpy as np
from numpy.testing import assert_allclose
from qiskit import QuantumCircuit, qpy
from qiskit.circuit import Parameter
from qiskit.circuit import library as gates

from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers import functions, sweep
from bondchain.circuit.refusals import Refusal

X, Y = Parameter("x"), Parameter("y")
POINT = x, y = 0.3, 0.8


def turning(angle):
    circuit = QuantumCircuit(2)
    circuit.rx(angle, 0)
    circuit.rz(X + Y, 0)
    return circuit


def angle_in(circuit):
    return sweep.bound(circuit, np.array(POINT)).data[0].params[0]


def saved(circuit):
    qpy.dump(circuit, file := io.BytesIO())
    return file.getvalue()


for angle, wanted in [
    (X - X * Y, x - x * y),
    (X / Y.cos(), x / math.cos(y)),
    (X ** (2 * Y), x ** (2 * y)),
    (X - X, 0),
    (Y / X - X, y / x - x),
    (2 * X.sin() - Y, 2 * math.sin(x) - y),
]:
    assert_allclose(angle_in(turning(angle)), wanted)
    assert_allclose(
        sweep.read_sweep(turning(angle), np.array([POINT] * 2), CompileOptions())[1][:, 0], wanted
    )
    try:
        assert_allclose(angle_in(sweep.load(saved(turning(angle)))), wanted)
    except Refusal as refusal:
        assert "Qiskit" in refusal.problem

tiny = np.array([1e-17, 1e-18])
for angle, wanted in [((X - 2 * Y) * 1e17, 0.8), (X / Y.sin(), 10), (1e35 * (X * Y - X * X), -9)]:
    assert_allclose(sweep.bound(turning(angle), tiny).data[0].params[0], wanted)
# The first has false steps and a false text. The second cannot be tried at other points.
for angle, wanted in [(Y / -(X * Y), -1e17), ((X - 2 * Y).sign(), 1)]:
    try:
        assert_allclose(sweep.bound(turning(angle), tiny).data[0].params[0], wanted)
    except Refusal as refusal:
        assert "Qiskit" in refusal.problem

# Nor can these, and Qiskit takes their divisor for zero.
Z = Parameter("z")
for term, wanted in [((Z - 1) ** 0.5, 3), ((Z - 1).log(), 2), (Z.sign(), 3)]:
    try:
        at_point = sweep.bound(turning((X - Y) / Y + term), np.array([3e-17, 1e-17, 2]))
        assert_allclose(float(at_point.data[0].params[0]), wanted)
    except Refusal as refusal:
        assert "Qiskit" in refusal.problem

own_cos = functions.of_one_number("cos")
for point in np.random.default_rng(0).uniform(0.1, 1, (3000, 2)):  # The C library differs at a few of them.
    assert sweep.bound(turning(X / Y.cos()), point).data[0].params[0] == point[0] / own_cos(point[1])

assert_allclose(angle_in(sweep.load(saved(turning(2 * X - Y)))), 2 * x - y)
text = 'OPENQASM 3.0; include "stdgates.inc"; input float x; input float y; qubit q; rx(y * (x - 3 / x)) q;'
assert_allclose(angle_in(sweep.load(text.encode())), y * (x - 3 / x))

for gate, is_misread in [
    (gates.MCXGate(3), False),
    (gates.MCXGate(3, ctrl_state=1), True),
    (gates.MCPhaseGate(0.3, 2, ctrl_state=0), True),
    (gates.QFTGate(2), False),
    (gates.QFTGate(2).power(2, annotated=True), True),
]:
    circuit = QuantumCircuit(gate.num_qubits)
    circuit.append(gate, circuit.qubits)
    try:
        assert sweep.load(saved(circuit)) == circuit
    except Refusal:
        assert is_misread
