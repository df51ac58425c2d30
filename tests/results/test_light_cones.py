"""The guard counts losses that are far from the value."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Statevector

from tests.results.test_shared_errors import assert_not_confident, run

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.mark.parametrize("trust", ["bars", "estimate"])
@pytest.mark.parametrize("is_mirrored", [False, True], ids=["to the right", "to the left"])
def test_a_cascade_of_gates_close_to_cx_does_not_outrun_the_guard(is_mirrored, trust):
    head, tail, angle = QuantumCircuit(12), 100, 2.85
    for _ in range(20):
        head.rx(0.3, range(12))
        for left in (*range(0, 11, 2), *range(1, 11, 2)):
            head.rzz(0.3, left, left + 1)
    circuit = QuantumCircuit(12 + tail).compose(head, range(12))
    circuit.cry(angle, range(11, 11 + tail), range(12, 12 + tail))
    exact = 1 - 2 * Statevector(head).probabilities([11])[1] * np.sin(angle / 2) ** (2 * tail)
    circuit, name = (circuit.reverse_bits(), "Z0") if is_mirrored else (circuit, f"Z{11 + tail}")
    result = run(circuit, 256, name, tolerance=1e-5, cutoff=1e-6, trust=trust)
    assert_not_confident(result, exact, least_error=1e-5)


@pytest.mark.parametrize("made", ["from one end", "from the middle", "by an earlier run"])
def test_far_cuts_in_a_cat_state_count_though_no_gate_leads_from_them(tmp_path, made):
    circuit, settings, source = QuantumCircuit(40), {}, 18 if made == "from the middle" else 0
    circuit.h(source)
    circuit.cx(range(source, 36), range(source + 1, 37))
    for qubit in range(source, 0, -1):
        circuit.cx(qubit, qubit - 1)
    if made == "by an earlier run":
        run(circuit, 32, "Z0", save_state=tmp_path / "cat")
        circuit, settings["start_state"] = QuantumCircuit(40), tmp_path / "cat"
    for layer in range(40):
        for left in range(32 + layer % 2, 39, 2):
            circuit.rx(0.006, [left, left + 1])
            circuit.rz(0.004, [left, left + 1])
            circuit.rzz(0.008, left, left + 1)
    result = run(
        circuit, 32, "Z0", tolerance=6e-9, trust="estimate", cutoff=1e-6, exact_readout=True, **settings
    )
    assert_not_confident(result, 0, least_error=6e-9)
    local = run(circuit, [16, 32], "Z0", cutoff=1e-6, **settings)
    assert abs(local.values[0]) <= local.errors[0]


def test_a_local_value_has_no_bar_for_cuts_that_no_gates_can_have_told_it_of(tmp_path):
    cat, circuit = QuantumCircuit(60), QuantumCircuit(60)
    cat.h(0)
    cat.cx(range(59), range(1, 60))
    cat.rx(0.3, range(60))
    run(cat, 4, "Z0", save_state=tmp_path / "cat")
    for layer in range(12):
        for left in range(48 + layer % 2, 59, 2):
            circuit.rx(0.6, [left, left + 1])
            circuit.rzz(0.8, left, left + 1)
    local, traversed = (
        run(circuit, [4, 8], "Z0", start_state=tmp_path / "cat", exact_readout=is_exact)
        for is_exact in (False, True)
    )
    assert abs(local.values[0]) <= local.errors[0] < 1e-9 and not traversed.errors[0] < 1e-3
