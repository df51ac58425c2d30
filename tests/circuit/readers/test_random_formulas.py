"""A product formula that is drawn at random is the one that Qiskit would draw next."""

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import PauliEvolutionGate
from qiskit.quantum_info import SparsePauliOp
from qiskit.synthesis import QDrift

from tests.circuit.programs import assert_same_state, compiled
from tests.circuit.test_sweep import assert_as_alone


def steps(count):
    hamiltonian = SparsePauliOp(["XXI", "IZZ", "YIY", "IIX"], [0.3, 0.5, 0.7, 0.2])
    circuit, formula = QuantumCircuit(3), QDrift(reps=2, seed=3)
    for time in np.linspace(0.4, 0.9, count):
        circuit.append(PauliEvolutionGate(hamiltonian, time, synthesis=formula), range(3))
    return circuit


def test_a_seeded_qdrift_gives_the_same_program_each_time():
    circuit = steps(1)
    assert len({compiled(circuit).header.digest for _ in range(5)}) == 1


def test_steps_that_share_one_draw_one_after_another():
    circuit, drawn = steps(4), QuantumCircuit(3)
    program = compiled(circuit)
    for item in circuit.data:
        drawn.compose(item.operation.definition, inplace=True)
    assert_same_state(program, drawn)


def test_so_do_those_of_each_point_of_a_sweep():
    circuit = steps(4)
    circuit.rx(Parameter("angle"), 0)
    assert_as_alone(circuit)
