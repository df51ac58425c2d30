"""Random mixtures of the features that a user can ask for, through the public calls, against Qiskit."""

from collections import Counter
from random import Random

import numpy as np
from qiskit import ClassicalRegister, QuantumCircuit, QuantumRegister
from qiskit.circuit import Parameter
from qiskit.circuit.classical import expr
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.quantum_info import Pauli, Statevector
from qiskit_aer import noise as aer

import bondchain
from bondchain.circuit.dynamic.noise import as_json
from bondchain.primitives import Backend
from tests.circuit.dynamic import mixtures
from tests.circuit.programs import compiled

FAMILIES = [
    ["h", "ry", "u", "cx", "cry", "rzx", "swap", "ecr"],
    ["rz", "xx_plus_yy", "cp", "swap"],  # These conserve the number of ones,
    ["rx", "rzz", "swap"],  # and these a parity that shows only in turned bases.
]
STANDARD_GATES = get_standard_gate_name_mapping()
ERRORS = {  # By the number of qubits. Those on two tell their qubits apart.
    1: [aer.pauli_error([("X", 0.2), ("I", 0.8)]), aer.amplitude_damping_error(0.3)],
    2: [aer.pauli_error([("ZY", 1)]), aer.amplitude_damping_error(0.4).tensor(aer.pauli_error([("I", 1)]))],
}
BIT_COUNT = 3


def check_unitary(rng: Random) -> None:
    """A sweep, with any of: start bits, a light cone, a series, error bars, samples and the given order."""
    count, family, angle = rng.randint(2, 8), rng.choice(FAMILIES), Parameter("angle")
    circuit, stages = _empty(count), []
    for _ in range(2):
        circuit.rzz(angle, *rng.sample(range(count), 2))
        _add_gates(rng, circuit, family, 2 * count)
        stages.append(circuit.copy())
        circuit.barrier()
    measured = rng.choices(range(count), k=BIT_COUNT)
    circuit.measure(measured, range(BIT_COUNT))

    start = "".join(rng.choices("01", k=count))
    strings = [(rng.choice("XYZ") + rng.choice("XYZ"), rng.sample(range(count), 2)) for _ in range(3)]
    texts = [f"{letters[0]}{qubits[0]} {letters[1]}{qubits[1]}" for letters, qubits in strings]
    options = {name: rng.random() < 0.4 for name in ("light_cone", "at_barriers", "error_bars", "keep_order")}
    points, shots = [[0.0], [rng.uniform(-3, 3)]], 0 if options["light_cone"] else 20
    swept = bondchain.run(
        circuit, 32, texts, parameters=points, start_bits=start, shots=shots, progress=False, **options
    )

    for point, result in zip(points, swept.members, strict=True):
        states = [
            Statevector.from_label(start[::-1]).evolve(each.assign_parameters(point)) for each in stages
        ]
        expected = [
            [state.expectation_value(Pauli(letters[::-1]), qubits).real for letters, qubits in strings]
            for state in states
        ]
        np.testing.assert_allclose(result.values, expected[-1], atol=1e-6)
        if result.series:
            np.testing.assert_allclose(result.series.values[-2:], expected, atol=1e-6)
        assert np.all(states[-1].probabilities()[result.samples @ 2 ** np.arange(count)] > 1e-12)
        assert result.outcomes == Counter(_as_key(sample[measured]) for sample in result.samples)


def check_dynamic(rng: Random) -> None:
    """Distant gates, measurement, feed-forward, several registers, and noise on chosen qubits."""
    count, family = rng.randint(2, 4), rng.choice(FAMILIES)
    circuit, model = _empty(count), aer.NoiseModel()
    circuit.ry(rng.choice([1.0, np.pi]), rng.sample(range(count), 2))
    for _ in range(3):
        _add_gates(rng, circuit, family, 2)
        qubit, (bit, other) = rng.randrange(count), rng.sample(circuit.clbits, 2)
        match rng.randrange(4):
            case 0:
                circuit.reset(qubit)
            case 1:
                circuit.store(bit, expr.logic_not(other))
            case _:
                circuit.measure(qubit, bit)
                with circuit.if_test(rng.choice([(bit, 1), (circuit.cregs[1], 1), expr.bit_xor(bit, other)])):
                    _add_gates(rng, circuit, family, 1)

    item = rng.choice([item for item in circuit.data if item.is_standard_gate()])
    qubits = [circuit.find_bit(each).index for each in item.qubits]
    model.add_quantum_error(rng.choice(ERRORS[len(qubits)]), item.name, rng.choice([qubits, qubits[::-1]]))
    if rng.random() < 0.3:
        model.add_all_qubit_readout_error([[0.8, 0.2], [0, 1]])

    mixtures.assert_same_mixture(program := compiled(circuit, noise=as_json(model)), circuit, model)
    # A circuit whose gates the model misses runs only beside one that it hits, or that has no gates.
    calibration = [QuantumCircuit(1, 1).measure_all(inplace=False)] * bool(program.header.unused_noise)
    job = Backend(4, noise_model=model).run([circuit, *calibration], shots=8, seed_simulator=1)
    counts = job.result().get_counts(0)
    assert counts.keys() <= set(map(_as_key, mixtures.of_circuit(circuit, model)))


def _empty(qubit_count: int) -> QuantumCircuit:
    return QuantumCircuit(QuantumRegister(qubit_count), ClassicalRegister(1), ClassicalRegister(2))


def _as_key(bits) -> str:
    """Qiskit's, for the two registers of `_empty`."""
    return f"{bits[2]}{bits[1]} {bits[0]}"


def _add_gates(rng: Random, circuit: QuantumCircuit, names: list[str], count: int) -> None:
    for name in rng.choices(names, k=count):
        gate = STANDARD_GATES[name]
        angles = [rng.choice([rng.uniform(-3, 3), np.pi / 2]) for _ in gate.params]
        circuit.append(gate.base_class(*angles), rng.sample(circuit.qubits, gate.num_qubits))
