"""Copies of outcomes, and bits whose values are known."""

import numpy as np
import pytest
from qiskit import QuantumCircuit

import bondchain
from bondchain.primitives import Sampler
from tests.circuit.dynamic.mixtures import trajectory
from tests.circuit.programs import QASM3, compiled, state_of
from tests.circuit.readers.dialects.test_exports import run

BELL = QASM3 + "def read(qubit a) -> bit { return measure a; } h q[0]; cx q[0], q[1]; x q[2];"
DRAWN = "c[2] = measure q[2];"


@pytest.mark.parametrize(
    ("ending", "outcomes"),
    [
        ("c[0] = read(q[0]); c[1] = read(q[1]);", "0000 0011"),
        ("def all(qubit[4] a) -> bit[4] { return measure a; } c = all(q);", "0100 0111"),
        ("for int i in [0:1] { bit b = measure q[i]; c[i] = b; }", "0000 0011"),
        ("c[0] = measure q[0]; bool b = c[0]; c[3] = b; c[2] = 1;", "0100 1101"),
        (DRAWN + "if (c[2]) { c[0] = read(q[0]); c[1] = read(q[1]); }", "0100 0111"),
        (DRAWN + "c[0] = read(q[0]); if (c[2]) { if (read(q[2])) c[3] = 1; }", "1100 1101"),
        (DRAWN + "c[0:1] = measure q[0:1]; if (c[2]) c[0] = 1; else c[1] = 1;", "0101 0111"),
    ],
    ids=range(7),
)
def test_a_last_measurement_is_only_sampled_however_its_outcome_is_copied(tmp_path, ending, outcomes):
    result = run(tmp_path, BELL + ending, observables="X0 X1", shots=40, seed=1)
    assert result.values == pytest.approx([1]) and result.outcomes.keys() == set(outcomes.split())


@pytest.mark.parametrize(
    "ending", ["c[1] = read(q[0]); c[2] = c[1]; if (c[2]) x q[3];", "c[0] = !read(q[0]);"]
)
def test_it_is_carried_out_if_a_copy_is_read(ending):
    point, _ = trajectory(compiled(BELL + ending), observables=("X0 X1",))
    assert point.observables["X0 X1"] == pytest.approx(0)


def test_known_bits_leave_a_circuit_unitary(tmp_path):
    text = BELL + 'c = "0100"; if (c == 4) gphase(1); c[0] = measure q[0]; if (!c[2]) x q[0];'
    program = compiled(text)
    assert not program.is_dynamic
    np.testing.assert_allclose(state_of(program), np.exp(1j) * state_of(compiled(BELL)), atol=1e-12)
    result = run(tmp_path, text, shots=40, seed=1, error_bars=True)
    assert result.outcomes.keys() == {"0100", "0101"} and result.classical_bits[:, 2].all()


def test_the_sampler_has_those_bits_too():
    circuit = QuantumCircuit(1, 2)
    circuit.store(circuit.clbits[1], circuit.add_var("mode", True))
    assert Sampler(2, seed=1).run([circuit], shots=3).result()[0].data.c.get_counts() == {"10": 3}
    assert not bondchain.run(circuit, 2, shots=3, progress=False).warnings


def test_a_run_that_stops_early_lacks_the_bits_that_are_set_later(tmp_path):
    (path := tmp_path / "circuit.qasm").write_text(QASM3 + "rxx(1) q[0], q[1]; barrier q;" * 9 + "c[0] = 1;")
    result = bondchain.run(path, 1, shots=1, stop_below_fidelity=0.9, progress=False)
    assert result.outcomes == {"0000": 1}


def test_the_passes_of_a_loop_are_steps_if_nothing_is_drawn():
    loop = "for int i in [0:2] { h q[0]; cx q[0], q[1]; h q[0]; }"
    start = QASM3 + "def read(qubit a) -> bit { return measure a; } h q[0];"
    plain, copied = (
        compiled(start + first + loop + "h q[0];" + last, every_layers=1)
        for first, last in [("", "c[0] = measure q[0];"), ("c[3] = 1;", "c[0] = read(q[0]);")]
    )
    assert copied.header.digest == plain.header.digest


def test_a_run_that_stops_early_has_the_value_that_is_overwritten_later(tmp_path):
    start, steps = "x q[2]; c[0] = measure q[2]; x q[2];", "rxx(1) q[0], q[1]; barrier q;" * 9
    (path := tmp_path / "circuit.qasm").write_text(QASM3 + start + steps + "c[0] = measure q[2]; x q[2];")
    assert bondchain.run(path, 1, shots=1, stop_below_fidelity=0.9, progress=False).outcomes == {"0001": 1}
