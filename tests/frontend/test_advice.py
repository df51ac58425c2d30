"""What a warning, a refusal or the table of limits advises can be done, and fits its cause."""

import re
import warnings
from pathlib import Path

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit import Parameter
from qiskit.circuit.library import HGate, UnitaryGate, XXPlusYYGate
from qiskit.quantum_info import Operator, random_unitary

import bondchain
from bondchain import BadInput
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution
from bondchain.frontend.run import describe_job


def run(*arguments, **options):
    with warnings.catch_warnings(action="ignore"):
        return bondchain.run(*arguments, progress=False, **options)


def hops():
    circuit = QuantumCircuit(3)
    for left in 0, 1, 0:
        circuit.append(XXPlusYYGate(1.3, 0.2), [left, left + 1])
    return circuit


def chain_of(gate, angle=0.4):
    circuit = QuantumCircuit(10)
    for first in [0, 3, 6, 1, 4, 7, 2, 5] * 3:
        circuit.append(gate, range(first, first + 3))
        circuit.rz(angle, first)
    return circuit


@pytest.mark.parametrize("is_sweep", [False, True])
@pytest.mark.parametrize(
    ("gate", "warns"),
    [
        (UnitaryGate(Operator(hops())), True),
        (hops().to_gate(), False),
        (UnitaryGate(random_unitary(8, 1)), False),
    ],
    ids=["a matrix that conserves a count", "the same as two-qubit gates", "a matrix that conserves nothing"],
)
def test_a_wide_matrix_that_hides_its_symmetry_is_warned_of(gate, warns, is_sweep):
    circuit = chain_of(gate, Parameter("a") if is_sweep else 0.4)
    result = run(circuit, 32, start_bits="01" * 5, parameters=[[0.1], [0.2]] if is_sweep else None)
    assert ("conserves the number of ones" in "".join(result.warnings)) == warns


@pytest.mark.parametrize("shots", [0, 4])
def test_a_truncated_dynamic_run_is_not_sent_to_error_bars_which_it_cannot_have(shots):
    unitary = chain_of(UnitaryGate(random_unitary(8, 1)))
    (dynamic := unitary.copy()).reset(0)
    (advice,) = (each for each in run(dynamic, 2, shots=shots).warnings if "fidelity" in each)
    assert "error bars" not in advice and "a larger cap" in advice
    assert "error bars say how close" in run(unitary, 2, shots=shots).warnings[0]


@pytest.mark.parametrize("qubit_count", [1, 3])
def test_only_a_matrix_that_is_nearly_unitary_is_told_to_have_more_digits(qubit_count):
    rest = np.eye(2 ** (qubit_count - 1))
    for matrix, advice in (
        (HGate().to_matrix().round(3), "more digits"),
        (np.diag([1.0, 0]), "cannot project"),
    ):
        circuit = QuantumCircuit(3)
        circuit.append(UnitaryGate(np.kron(matrix, rest), check_input=False), range(qubit_count))
        with pytest.raises(BadInput, match=advice):
            run(circuit, 4)


def test_a_run_reads_at_as_many_barriers_as_the_table_of_limits_allows():
    page = (Path(__file__).parents[2] / "docs" / "inputs.md").read_text()
    most = int(re.search(r"([\d,]+) barriers that are read at", page)[1].replace(",", ""))
    circuit = QuantumCircuit(2)
    for _ in range(most):
        circuit.rxx(0.001, 0, 1), circuit.barrier()
    circuit.rxx(0.001, 0, 1)
    job = describe_job(circuit, 2, "Z0", None, at_barriers=True)
    series = Execution(job, Display(quiet=True)).in_this_process().series
    assert series.values[:, 0] == pytest.approx(np.cos(0.001 * np.arange(1, most + 2)))
    circuit.barrier(), circuit.rxx(0.001, 0, 1)
    with pytest.raises(BadInput, match=f"the most is {most + 1:,}"):
        run(circuit, 2, "Z0", at_barriers=True)
