from contextlib import nullcontext
from random import Random

import pytest
from qiskit import QuantumCircuit

import bondchain
from tests.circuit.dynamic.mixtures import assert_same_mixture, trajectory
from tests.circuit.programs import QASM2, QASM3, compiled

START = "x q[0]; h q[1]; measure q[0] -> c[0];"


@pytest.mark.parametrize(
    ("text", "is_final"),
    [
        (QASM2 + START + "if(c==1) measure q[1] -> c[1];", True),
        (QASM2 + START + "if(c==1) measure q -> c;", True),
        (QASM3 + START + "if (c[0]) c[1] = measure q[1]; else c[1] = measure q[2];", True),
        (QASM3 + START + "if (c[0]) c[1] = measure q[1]; c[1] = 0; if (c[1]) x q[2];", True),
        (QASM3 + START + "if (c[0]) c[1] = measure q[1]; if (c[1]) x q[2];", False),
        (QASM3 + START + "if (c[0]) c[1] = measure q[1]; if (!c[0]) c[1] = 0; c[2] = !c[1];", False),
        (QASM3 + START + "if (c[0]) c[1] = measure q[1]; if (!c[0]) c[1] = 0; c[2] = c[1];", True),
        (QASM3 + START + "if (c[0]) c[1] = measure q[1]; z q[1];", False),
    ],
    ids=range(8),
)
def test_a_final_measurement_under_a_condition_leaves_the_state_alone(text, is_final):
    point, _ = trajectory(compiled(text), observables=("X1",))
    assert point.observables == {"X1": pytest.approx(float(is_final), abs=1e-12)}


@pytest.mark.parametrize("seed", range(40))
def test_the_bits_are_those_of_the_circuit(seed):
    rng, circuit = Random(seed), QuantumCircuit(4, 3)
    circuit.ry(1.1, range(4))
    circuit.cx(0, 1)
    circuit.measure(3, 2)
    for _ in range(4):
        qubit, bit, tested = rng.randrange(3), rng.randrange(2), rng.choice([0, 2, 2, 2])
        with circuit.if_test((tested, rng.randrange(2))) if rng.random() < 0.8 else nullcontext():
            if rng.random() < 0.8:
                circuit.measure(qubit, bit)
            else:
                circuit.store(circuit.clbits[bit], rng.random() < 0.5)
    assert_same_mixture(compiled(circuit), circuit)


def test_shots_have_only_the_circuits_own_bits(tmp_path):
    text = "h q[0]; x q[1]; measure q[0] -> c[0]; if(c==1) measure q[1] -> c[2];"
    (path := tmp_path / "circuit.qasm").write_text(QASM2 + text)
    result = bondchain.run(path, 2, shots=40, seed=1, progress=False)
    assert result.outcomes.keys() == {"0000", "0101"}
    assert result.classical_bits.shape == (40, 4)


@pytest.mark.parametrize(
    ("rest", "is_final"),
    [
        ("barrier;", True),
        ("delay[1ns] q;", True),
        ("for int j in [0:1] { box { barrier q; } }", True),
        ("for int j in [0:1] { box { z q[1]; } }", False),
    ],
)
@pytest.mark.parametrize("start", ["", "x q[2]; reset q[2];"], ids=["unitary", "dynamic"])
def test_a_loop_acts_only_on_the_qubits_that_have_gates_in_it(start, rest, is_final):
    text = f"{QASM3}{start} h q[1]; c[1] = measure q[1]; for int i in [0:2] {{ inv @ s q[0]; {rest} }}"
    point, _ = trajectory(compiled(text), observables=("X1",))
    assert point.observables["X1"] == pytest.approx(float(is_final), abs=1e-12)
