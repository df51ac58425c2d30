"""Shots that share trajectories, on a chain without its idle qubits, against each shot alone on all of it."""

import io
from random import Random

import numpy as np
from qiskit import QuantumCircuit
from qiskit_aer.noise import amplitude_damping_error, depolarizing_error

from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request, one_shot, single_shots
from bondchain.reference.loop import run_reference
from bondchain.reference.members import MemberRunner
from bondchain.results.members import ListedCircuit, Paused
from bondchain.results.mixture import average


def random_circuit(random):
    circuit = QuantumCircuit(random.randint(4, 9), 3)
    used = random.sample(range(circuit.num_qubits), random.randint(2, 4))
    circuit.h(used[0]), circuit.measure(used[0], 0), circuit.h(used[0])
    for _ in range(random.randint(1, 20)):
        (first, second), bit = random.sample(used, 2), random.randrange(3)
        match random.randrange(9):
            case 0:
                circuit.measure(first, bit)
            case 1:
                circuit.reset(first)
            case 2:
                with circuit.if_test((bit, 1)):
                    circuit.cx(first, second)
            case 3:
                circuit.append(
                    random.choice([depolarizing_error(0.1, 1), amplitude_damping_error(0.2)]), [first]
                )
            case 4:
                circuit.barrier()
            case _:
                circuit.ry(random.uniform(0, 3), first), circuit.rxx(random.uniform(0, 3), first, second)
    return circuit


def shared_shots(seed: int) -> str:
    random = Random(seed)
    circuit, truncation = random_circuit(random), Truncation(random.choice([2, 8]))
    strings = (random.sample(range(circuit.num_qubits), random.randint(1, 3)) for _ in range(6))
    observables = {" ".join(f"{random.choice('XYZZZ')}{qubit}" for qubit in each) for each in strings}
    request = Request(
        tuple(sorted(observables)), shots=random.randint(2, 40), seed=seed, at_barriers=seed % 2 == 0
    )
    narrow, whole = (
        program_of(circuit, CompileOptions.to_read(each)) for each in (request, one_shot(request, 0))
    )

    group, shared = ListedCircuit("", request, None, narrow, is_of_shots=True), Paused(b"", 0, 0.0)
    while isinstance(shared, Paused):
        shared = MemberRunner(truncation).take_turn(group, shared.data, lambda: random.random() < 0.02)
    program = Program(io.BytesIO(whole))
    alone = average(run_reference(program, truncation, each)[0] for each in single_shots(request))
    for name in (
        "plain_samples",
        "plain_classical_bits",
        "outcomes",
        "plain_bond_dimensions",
        "truncation_error",
    ):
        assert getattr(shared, name) == getattr(alone, name), name
    for ours, theirs in [(shared, alone), *[(shared.series, alone.series)] * bool(alone.series)]:
        np.testing.assert_allclose(ours.values, theirs.values, rtol=0, atol=1e-12)
    return "compared"
