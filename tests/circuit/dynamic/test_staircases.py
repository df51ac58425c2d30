"""Long chains, whose answers are known, and what their measurements cost."""

from functools import reduce
from random import Random

import numpy as np
import pytest
import stim
from qiskit import QuantumCircuit
from qiskit.circuit import Measure
from qiskit.circuit.classical import expr
from qiskit_aer import noise as aer

import bondchain
from tests.circuit.dynamic.mixtures import assert_same_mixture, trajectory
from tests.circuit.programs import compiled

TILTED = {"X": np.sin(0.7) * np.cos(0.4), "Y": np.sin(0.7) * np.sin(0.4), "Z": np.cos(0.7)}  # u(0.7, 0.4, 0)


def assert_teleported(circuit):
    program, last = compiled(circuit), circuit.num_qubits - 1
    for number in range(3):
        point, sites = trajectory(program, number, observables=tuple(f"{axis}{last}" for axis in TILTED))
        assert list(point.observables.values()) == pytest.approx(list(TILTED.values()), abs=1e-10)
        assert all(bit < circuit.num_clbits for site in sites for bit in site.bits)
    return program


def test_teleportation_hop_by_hop_needs_staircases_only_on_each_hop():
    circuit = QuantumCircuit(301, 2)
    circuit.u(0.7, 0.4, 0, 0)
    for qubit in range(0, 300, 2):
        circuit.h(qubit + 1)
        circuit.cx(qubit + 1, qubit + 2)
        circuit.cx(qubit, qubit + 1)
        circuit.h(qubit)
        circuit.measure([qubit, qubit + 1], [0, 1])
        with circuit.if_test((1, 1)):
            circuit.x(qubit + 2)
        with circuit.if_test((0, 1)):
            circuit.z(qubit + 2)
    assert assert_teleported(circuit).header.gate_count <= 3 * 300


def test_teleportation_at_once_needs_one_pair_of_staircases_and_carries_all_bits_to_the_far_end():
    circuit = QuantumCircuit(301, 300)
    circuit.u(0.7, 0.4, 0, 0)
    circuit.h(range(1, 300, 2))
    circuit.cx(range(1, 300, 2), range(2, 301, 2))
    circuit.cx(range(0, 300, 2), range(1, 301, 2))
    circuit.h(range(0, 300, 2))
    circuit.measure(range(300), range(300))
    for first, correct in (1, circuit.x), (0, circuit.z):
        with circuit.if_test(reduce(expr.bit_xor, circuit.clbits[first::2])):
            correct(300)
    assert assert_teleported(circuit).header.gate_count <= 4 * 300


@pytest.mark.parametrize(("measured", "far"), [(0, 199), (199, 0), (100, 0)])
def test_the_far_end_of_a_measured_ghz_state_agrees(measured, far):
    circuit = QuantumCircuit(200, 2)
    circuit.h(0)
    circuit.cx(range(199), range(1, 200))
    circuit.measure(measured, 0)
    with circuit.if_test((0, 1)):
        circuit.z(far)
    circuit.measure(far, 1)
    circuit.reset(far)
    program = compiled(circuit)
    assert {trajectory(program, number)[0].bits for number in range(12)} == {"00", "11"}


def test_a_monitored_clifford_chain_of_1000_qubits_against_stim():
    """stim is given our outcomes, and refuses any that are impossible. The states must then agree."""
    random, size, script = Random(5), 1000, []
    for layer in range(6):
        script += [(random.choice(["h", "s", "sx"]), qubit) for qubit in range(size)]
        script += [("cx", *random.sample([qubit, qubit + 1], 2)) for qubit in range(layer % 2, size - 1, 2)]
        script += [("cz", qubit, qubit + 3) for qubit in random.sample(range(size - 3), 5)]
        script += [("measure", qubit, random.randrange(size)) for qubit in random.sample(range(size), 200)]
    circuit, bits = QuantumCircuit(size, 1200), iter(range(1200))
    for name, *qubits in script:
        if name == "measure":
            circuit.measure(qubits[0], bit := next(bits))
            with circuit.if_test((bit, 1)):
                circuit.x(qubits[1])
        else:
            getattr(circuit, name)(*qubits)
    program = compiled(circuit)

    oracle, outcomes, coins = stim.TableauSimulator(), iter(trajectory(program)[0].bits), []
    for name, *qubits in script:
        if name == "measure":
            is_one = next(outcomes) == "1"
            coins += [is_one] * (oracle.peek_z(qubits[0]) == 0)
            oracle.postselect_z(qubits[0], desired_value=is_one)
            oracle.x(*qubits[1:] * is_one)
        else:
            getattr(oracle, name.replace("sx", "sqrt_x"))(*qubits)
    assert 500 < len(coins) < 1200 and abs(np.mean(coins) - 0.5) < 2 / np.sqrt(len(coins))
    expected = {
        " ".join(f"{'IXYZ'[string[qubit]]}{qubit}" for qubit in string.pauli_indices()): string.sign.real
        for string in oracle.canonical_stabilizers()[::5]
    }
    assert trajectory(program, observables=tuple(expected))[0].observables == pytest.approx(
        expected, abs=1e-9
    )


def test_staircases_do_the_gates_of_a_monitored_chain_on_their_way():
    circuit = QuantumCircuit(40, 40)
    for layer in range(20):
        circuit.cx(range(layer % 2, 39, 2), range(layer % 2 + 1, 40, 2))
        circuit.measure(range(layer % 3, 40, 3), range(layer % 3, 40, 3))
    assert compiled(circuit).header.gate_count <= 1.3 * 20 * 40


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("follows_a_draw", [False, True])
@pytest.mark.parametrize("first", [0, 1])
def test_a_branch_that_truncation_has_cut_off_further_right_is_not_drawn(first, follows_a_draw):
    circuit = QuantumCircuit(first + 6, 2)
    circuit.ry(2 * np.arcsin(np.sqrt(0.2)), first)
    circuit.cry(np.pi - 0.01, first, first + 1)
    circuit.swap(range(first + 1, first + 4), range(first + 2, first + 5))
    if first:
        circuit.cx(first, 0)
    circuit.barrier()
    if follows_a_draw:  # Then a staircase does the gate that truncates.
        circuit.cx(first + 4, first + 5)
        circuit.cx(first + 4, first + 5)
        circuit.measure(first + 5, 1)
        circuit.x(first + 5)
    circuit.h(first + 2)  # This pair fills the cap, so the branch in which the first qubit is 1 has to go.
    circuit.cx(first + 2, first + 3)
    circuit.barrier()
    circuit.measure(first, 0)
    circuit.x(first)
    result = bondchain.run(circuit, 2, shots=60, seed=1, at_barriers=True, keep_order=True, progress=False)
    assert not result.classical_bits[:, 0].any()


def symmetric_chain(size, steps, is_hopping, channel):
    """Hops conserve the number of ones. The other is an Ising chain, with a parity along Y."""
    circuit = QuantumCircuit(size, 1)
    circuit.x(range(0, size, 2)) if is_hopping else circuit.sx(range(size))
    for step in range(steps):
        for qubit in [*range(0, size - 1, 2), *range(1, size - 1, 2)]:
            if is_hopping:
                circuit.rxx(0.6, qubit, qubit + 1)
                circuit.ryy(0.6, qubit, qubit + 1)
            else:
                circuit.rzz(0.6, qubit, qubit + 1)
                circuit.ry(0.5, qubit)
        circuit.append(channel, [(2 * step + 1) % size], [0][: getattr(channel, "num_clbits", 0)])
    circuit.z(range(size)) if is_hopping else circuit.y(range(size))
    return circuit


@pytest.mark.parametrize(
    ("is_hopping", "channel", "name"),
    [
        (True, Measure(), "U(1)"),
        (True, aer.amplitude_damping_error(0.3), "U(1)"),
        (True, aer.pauli_error([("X", 0.3), ("I", 0.7)]), "Z2"),
        (False, aer.pauli_error([("X", 0.3), ("Y", 0.2), ("I", 0.5)]), "Z2"),
        (False, Measure(), "none"),
    ],
)
def test_a_charge_survives_what_respects_it(is_hopping, channel, name):
    small = symmetric_chain(6, 3, is_hopping, channel)
    assert_same_mixture(compiled(small), small)
    program = compiled(symmetric_chain(12, 8, is_hopping, channel))
    middle = trajectory(program)[1][6].tensor
    assert program.header.symmetry.name == name
    assert (len(middle.pattern[0]) > 1) == (name != "none")
