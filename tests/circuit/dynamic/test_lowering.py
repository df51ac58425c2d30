"""Generated dynamic circuits against exact density matrices, over all their trajectories."""

import io
from random import Random

import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st
from qiskit import QuantumCircuit, qasm2, qasm3, qpy
from qiskit.circuit.classical import expr
from qiskit.quantum_info import random_unitary
from qiskit_aer import noise as aer

from tests.circuit.dynamic.mixtures import TooManyTrajectoriesError, assert_same_mixture, trajectory
from tests.circuit.programs import QASM3, compiled, refusal


def random_condition(random, bits):
    a, b, c = random.sample(list(bits), 3)
    value = random.randrange(8)
    return random.choice(
        [
            (a, random.randrange(2)),
            (bits, value),
            expr.bit_xor(expr.bit_xor(a, b), c),
            expr.logic_or(expr.logic_not(a), expr.logic_and(b, c)),
            expr.greater(bits, value),
            expr.less_equal(expr.add(bits, 3), value),
            expr.not_equal(expr.bit_and(expr.bit_not(bits), 5), 1),
            expr.index(expr.shift_right(bits, 1), 1),
        ]
    )


def add_random(random, circuit, count, kinds, depth=0):
    bits = circuit.cregs[0]
    for kind in random.choices(kinds, k=count):
        a, b, c = random.sample(range(circuit.num_qubits), 3)
        if kind == "gate":
            circuit.u(*(random.uniform(0, 3) for _ in range(3)), a)
            random.choice([circuit.cx, circuit.ch, circuit.swap])(a, b)
        elif kind == "measure":
            circuit.measure(a, random.choice(bits))
        elif kind == "reset":
            circuit.reset(a)
        elif kind == "if" and depth < 2:
            with circuit.if_test(random_condition(random, bits)) as otherwise:
                add_random(random, circuit, 2, kinds, depth + 1)
            if random.random() < 0.5:
                with otherwise:
                    circuit.ccx(a, b, c)
        elif kind == "switch" and depth < 2:
            with circuit.switch(bits) as case:
                for values in (1, 4), (2,), (case.DEFAULT,):
                    with case(*values):
                        add_random(random, circuit, 1, kinds, depth + 1)
        elif kind == "store":
            circuit.store(random.choice(bits), expr.bit_xor(expr.logic_not(bits[0]), bits[2]))
        elif kind == "initialize":
            circuit.initialize(random_unitary(4, seed=a).data[0], [a, b])
        elif kind == "channel":
            damping = aer.amplitude_damping_error(0.3)
            flip = aer.pauli_error([("XY", 0.2), ("II", 0.8)])
            error = random.choice([damping, flip, damping.tensor(aer.pauli_error([("Y", 1)]))])
            circuit.append(error, [a, b][: error.num_qubits])
        elif kind == "barrier" and depth == 0:
            circuit.barrier()


def random_circuit(seed, kinds):
    random = Random(seed)
    circuit = QuantumCircuit(random.randrange(3, 7), 3)
    add_random(random, circuit, random.randrange(6), ["gate"])
    add_random(random, circuit, random.randrange(3, 12), ["gate", "gate", "measure", "measure", *kinds])
    return circuit


def as_qpy(circuit):
    qpy.dump(circuit, file := io.BytesIO())
    return file.getvalue()


def check(source, circuit, **options):
    try:
        assert_same_mixture(compiled(source, **options), circuit)
    except TooManyTrajectoriesError:
        assume(False)


@settings(max_examples=60, deadline=None)
@given(
    st.integers(0, 2**32), st.sampled_from([lambda circuit: circuit, as_qpy]), st.booleans(), st.booleans()
)
def test_circuits(seed, write, keep_order, keep_barriers):
    circuit = random_circuit(seed, ["reset", "if", "switch", "store", "initialize", "channel", "barrier"])
    check(write(circuit), circuit, keep_order=keep_order, keep_barriers=keep_barriers)


@settings(max_examples=25, deadline=None)
@given(st.integers(0, 2**32))
def test_openqasm_3_as_qiskit_writes_it(seed):
    circuit = random_circuit(seed, ["reset", "if", "switch", "store"])
    check(qasm3.dumps(circuit), circuit)


def test_openqasm_2():
    text = """OPENQASM 2.0; include "qelib1.inc"; qreg q[4]; creg a[2]; creg b[2];
        ry(0.7) q; cx q[0],q[3]; measure q[0] -> a[0]; measure q[1] -> a[1]; if (a==1) ccx q[3],q[2],q[0];
        if (a==3) reset q[3]; if (a==2) measure q[2] -> b[0]; h q[1]; measure q[1] -> b[1];"""
    assert_same_mixture(compiled(text), qasm2.loads(text))


@pytest.mark.parametrize(
    ("condition", "is_true"),
    [
        ("c[0] + c[1] + c[3] >= 2", True),
        ("c[1:3] == 5", True),
        ("int[4](c) == 11", False),
        ("c[{3, 2}] == 1 && !c[0]", True),
        ('c == "1010"', True),
        ("c[0] == 1", False),
        ("c == 26", False),
        ("before", True),
    ],
)
def test_conditions_as_people_write_them(condition, is_true):
    text = f"""{QASM3} bit d; x q[1]; x q[3]; c[0] = measure q[1]; bool before = c[0]; c = measure q;
        reset q[0]; if ({condition}) x q[0]; d = measure q[0];"""
    point, _ = trajectory(compiled(text), observables=("Z0",))
    assert list(point.observables.values()) == [pytest.approx(-1 if is_true else 1)]


def test_final_measurements_stay_samples():
    program = compiled(QASM3 + "h q; c[0] = measure q[0]; if (c[0]) x q[1]; c[1:3] = measure q[1:3];")
    assert program.header.wiring.measured_qubits == (-1, 1, 2, 3)


def test_a_reset_is_made_if_the_run_starts_from_other_bits():
    point, _ = trajectory(
        compiled(QASM3 + "reset q[1];", has_start_ones=True), start_bits="1111", observables=("Z0", "Z1")
    )
    assert point.observables == pytest.approx({"Z0": -1, "Z1": 1})


def test_a_condition_that_nests_too_deeply_is_refused():
    circuit = QuantumCircuit(1, 1)
    circuit.measure(0, 0)
    condition = expr.lift(circuit.clbits[0])
    for _ in range(100):
        condition = expr.logic_and(circuit.clbits[0], expr.logic_not(condition))
    with circuit.if_test(condition):
        circuit.x(0)
    assert "too deep" in refusal(circuit)
