"""Random circuits under random noise models, against Aer. The errors are coherent, so one shot is exact."""

from random import Random

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import get_standard_gate_name_mapping
from qiskit.quantum_info import Statevector, random_unitary

from bondchain.circuit.dynamic.noise import as_json
from tests.circuit.programs import compiled, state_of
from tests.fuzz.meanings import COMPARED

NAMES = "id x y z h s sdg t sx rx ry rz p u cx cy cz cp swap rxx rzz ecr"
GATES = [get_standard_gate_name_mapping()[name] for name in NAMES.split()]


def _add_gates(random, circuit, kinds, depth=0):
    for _ in range(random.randint(1, 4 if depth else 12)):
        if depth < 2 and random.random() < 0.1:
            with circuit.for_loop(range(random.randint(1, 3))):
                _add_gates(random, circuit, kinds, depth + 1)
            continue
        kind = random.choice(kinds)
        options = {"label": f"mine{kind.num_qubits}"} if random.random() < 0.2 else {}
        if not options and kind.name in ("cx", "cy", "cz", "cp") and random.random() < 0.3:
            options["ctrl_state"] = 0
        gate = kind.base_class(*(random.uniform(-3, 3) for _ in kind.params), **options)
        circuit.append(gate, random.sample(range(4), kind.num_qubits))


def noise_as_in_aer(seed: int) -> str:
    from qiskit_aer import AerSimulator, noise

    random, circuit, model = Random(seed), QuantumCircuit(4), noise.NoiseModel()
    _add_gates(random, circuit, kinds := [GATES[1], *random.sample(GATES[2:], 4), GATES[0]])
    for name, width in [*((kind.name, kind.num_qubits) for kind in kinds), ("mine1", 1), ("mine2", 2)]:
        general, local = (
            noise.coherent_unitary_error(random_unitary(2**width, seed=random.randrange(2**32)))
            for _ in range(2)
        )
        if random.random() < 0.5:
            model.add_all_qubit_quantum_error(general, name, warnings=False)
        if random.random() < 0.5:
            model.add_quantum_error(local, name, random.sample(range(4), width), warnings=False)
    (saving := circuit.copy()).save_statevector()
    simulator = AerSimulator(method="statevector", noise_model=model, max_parallel_threads=1)
    wanted = Statevector(simulator.run(saving, shots=1).result().get_statevector()).reverse_qargs().data
    found = state_of(compiled(circuit, noise=as_json(model)))
    overlap = np.vdot(found, wanted)  # A trajectory has no phase.
    np.testing.assert_allclose(found * overlap, wanted, atol=1e-9)
    return COMPARED
