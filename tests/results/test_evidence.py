"""The floor: what bars, estimates and tolerances count of the approximations other than truncation."""

import io

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit, transpile
from qiskit.circuit import AnnotatedOperation, Gate, Parameter, PowerModifier
from qiskit.circuit.library import PauliEvolutionGate, RYGate
from qiskit.quantum_info import Pauli, Statevector, random_statevector, random_unitary

from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.circuit.readers.sweep import read_sweep
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution
from bondchain.frontend.job import JobDescription
from bondchain.mps.allowances import compiler_error
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.point import SITE_TOTALS, Probes, pack
from bondchain.readout.request import Request
from bondchain.results.error_bars import with_error_bars
from bondchain.results.evidence import Comparison
from bondchain.results.losses import site_total
from tests.results.test_error_bars import quench
from tests.results.test_shared_errors import mean, run

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def probed(circuit: QuantumCircuit, cap: int):
    job = JobDescription(circuit, Truncation(cap), Request(("2 Z6",), probes=True))
    return Execution(job, Display(quiet=True)).in_this_process()


@pytest.mark.parametrize("trust", ["bars", "estimate"])
@pytest.mark.parametrize("is_saved", [False, True], ids=["in this run", "before the state was saved"])
def test_a_field_that_the_compiler_cleared_counts(tmp_path, trust, is_saved):
    circuit, settings = QuantumCircuit(4), {"cutoff": 0}
    for _ in range(12):
        circuit.rx(1.5e-10, 1)
        circuit.cz([0, 2, 1], [1, 3, 2])
    exact = mean(Statevector(circuit), "Y", [1])
    if is_saved:
        run(circuit, 64, "Z0", save_state=tmp_path / "state", **settings)
        circuit, settings["start_state"] = QuantumCircuit(4), tmp_path / "state"
        circuit.cz(2, 3)
    result = run(circuit, 64, "Y1", tolerance=1e-9, trust=trust, **settings)
    assert 1e-9 < abs(result.values[0] - exact) < result.estimated_errors[0] <= result.errors[0] < 1e-7
    assert result.tolerance_met is False


def test_the_mismatch_of_the_readout_counts():
    result = probed(quench(2), 16)
    assert with_error_bars(result, result).errors[0] < 1e-10
    result = replace(result, probes=[replace(each, readout_mismatch=1e-4) for each in result.probes])
    found = with_error_bars(result, result)
    assert 2e-4 <= found.estimated_errors[0] <= found.errors[0] < 3e-4


def test_the_blur_of_single_precision_counts():
    result = probed(quench(20), 32)
    blurred = site_total(result.probes[-1], "blurred").max()
    assert Comparison(result, result).evidence(0).floor[0] >= 4 * blurred > 0


def test_a_point_that_was_stored_without_its_blur_keeps_its_other_totals():
    totals = np.arange(18).reshape(6, 3)
    probes = Probes(1, 1, True, False, 1, b"", pack([0, 0]), pack([0, 0]), pack(totals))
    assert [site_total(probes, name).tolist() for name in SITE_TOTALS[:7]] == [*totals.tolist(), [0, 0, 0]]


def hops_past_a_qubit(detuning: float) -> QuantumCircuit:
    """As Pauli strings in a device's gates. The two strings of a hop differ in their angle by so much."""
    circuit = QuantumCircuit(6)
    circuit.x([0, 3])
    for first in 6 * [0, 3, 1, 2]:
        for letters, angle in ("XZX", 0.3), ("YZY", 0.3 + detuning):
            circuit.append(PauliEvolutionGate(Pauli(letters), angle), range(first, first + 3))
    return transpile(circuit, basis_gates=["cx", "rz", "sx", "x"], optimization_level=0)


def test_exact_pauli_strings_meet_a_tight_tolerance():
    result = run(hops_past_a_qubit(0), 64, "Z0", tolerance=1e-10, cutoff=1e-28)
    assert result.symmetry.has_strings and result.tolerance_met


def test_what_the_rewriting_of_pauli_strings_has_changed_counts():
    circuit = hops_past_a_qubit(2e-12)
    result = run(circuit, [32, 64], "X0 Z1 Y2", cutoff=0)
    assert 2e-11 < result.symmetry.rewritten <= result.compiler_error < 1e-9
    assert abs(result.values[0] - mean(Statevector(circuit), "XZY", [0, 1, 2])) < result.errors[0]


def test_an_amplitude_that_a_synthesis_has_dropped_counts():
    circuit = QuantumCircuit(3)
    circuit.cz([0, 1], [1, 2])  # After a gate, the state is prepared by Qiskit's synthesis.
    circuit.prepare_state([1, 9e-11, 0, 0, 0, 0, 0, 0])
    result = run(circuit, 64, "X0", error_bars=True, cutoff=0)
    assert abs(result.values[0] - 2 * 9e-11) < result.errors[0]


class SlightTurn(Gate):
    """Its definition leaves out a turn of qubit 0, and is near enough to its matrix to be kept."""

    def __init__(self) -> None:
        super().__init__("slight", 3, [])
        self.definition = QuantumCircuit(3)
        self.definition.cz(1, 2)

    def __array__(self, dtype=None, copy=None):
        return np.kron(np.diag([1, 1, 1, -1]), RYGate(1e-8).to_matrix()).astype(complex)


@pytest.mark.parametrize("how", ["calls", "loop", "block", "power", "sweep"])
def test_a_definition_that_is_off_its_matrix_counts_each_time_that_it_acts(how):
    count, gate, circuit, body = 1000, SlightTurn(), QuantumCircuit(3), QuantumCircuit(3)
    body.append(gate, range(3), copy=False)
    if how == "loop":
        circuit.for_loop(range(count), None, body, range(3), [])
    elif how == "power":
        circuit.append(AnnotatedOperation(body.to_gate(), PowerModifier(count)), range(3))
    else:
        part = body.to_gate() if how == "block" else gate
        for _ in range(count):
            circuit.append(part, range(3), copy=False)
    if how == "sweep":
        circuit.rz(Parameter("a"), 2)
        shape, angles = read_sweep(circuit, np.array([[0.1], [0.2]]), CompileOptions())
        assert count * 1e-8 / 2 < compiler_error(Program(io.BytesIO(shape.program_at(angles[1]))).header)
    else:
        result = run(circuit, 8, "X0", error_bars=True, cutoff=0)
        assert 5e-6 < abs(result.values[0] - count * 1e-8) < result.errors[0] < 1e-3


def test_a_synthesis_that_is_right_but_for_rounding_costs_nothing():
    circuit = QuantumCircuit(4)
    circuit.cz([0, 1, 2], [1, 2, 3])
    circuit.prepare_state(random_statevector(16, seed=1).data)
    circuit.unitary(random_unitary(16, seed=1), range(4))
    assert Program(io.BytesIO(program_of(circuit, CompileOptions()))).header.synthesis_error == 0
