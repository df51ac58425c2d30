"""Layers of diagonal gates between all pairs that are fans, or nearly are, against the state vector."""

import io
from itertools import combinations
from random import Random

import numpy as np
from qiskit import QuantumCircuit
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Statevector

from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference

FLAWS = "a pair is off", "a pair is missing", "a kick", "a weak kick", "a hop inside", "a tilted start"


def add_layer(circuit, random, flaw=None):
    count = circuit.num_qubits
    scale, half = random.choice([0.1, 1, 30]), count // 2
    left, right = ([random.uniform(0.1, 1) * scale for _ in range(count)] for _ in range(2))
    angle = random.choice(
        [
            lambda i, j: left[j],
            lambda i, j: right[i],
            lambda i, j: left[j] + right[i],
            lambda i, j: left[0],
            lambda i, j: left[j] * (j <= half + 1) + right[i] * (i >= half - 1),
        ]
    )
    gates = [
        (angle(i, j) + random.choice([0, 0, 0.3]) * (j == i + 1), i, j)
        for i, j in combinations(range(count), 2)
    ]
    if flaw in FLAWS[:2]:
        at = gates.index(next(gate for gate in gates if gate[1:] == (1, 3)))
        gates[at : at + 1] = [(gates[at][0] + 10.0 ** -random.randrange(9), 1, 3)] * (flaw == FLAWS[0])
    gates.sort(
        key=random.choice([lambda gate: gate[1:], lambda gate: gate[2] - gate[1], lambda _: random.random()])
    )
    form = random.choice(["rzz", "cp", "crz", "cx"])
    for number, (value, *pair) in enumerate(gates):
        first, second = random.sample(pair, 2)
        if form == "cx":
            circuit.cx(first, second), circuit.rz(value, second), circuit.cx(first, second)
        else:
            getattr(circuit, form)(value, first, second)
        if random.random() < 0.2:
            circuit.rz(random.random(), first)
        if flaw == "a hop inside" and number == len(gates) // 2:
            circuit.append(XXPlusYYGate(0.4), [1, 2])


def random_steps(random, flaw):
    count = random.randrange(5, 9)
    steps = [QuantumCircuit(count) for _ in range(random.randrange(1, 4))]
    steps[0].x([qubit for qubit in range(count) if qubit == 2 or random.random() < 0.5])
    if flaw == "a tilted start":
        steps[0].ry(0.3, random.randrange(count))
    flawed = random.choice(steps)
    for step in steps:
        for part in random.choice(["HL", "LH", "LHL", "HLH"]):
            if part == "L":
                add_layer(step, random, flaw if step is flawed else None)
                continue
            pairs = [(i, i + 1) for i in [*range(0, count - 1, 2), *range(1, count - 1, 2)]]
            for pair in pairs + random.choice([[], [], [(0, 2)]]):
                step.append(XXPlusYYGate(random.uniform(0.5, 2), random.random()), pair)
            if step is flawed and flaw in ("a kick", "a weak kick"):
                step.rx(0.7 if flaw == "a kick" else 1e-7, random.randrange(count))
    return steps


def compared(seed, flaw):
    """Every amplitude at every barrier, with its phase. Returns the program."""
    random = Random(seed)
    steps, has_series = random_steps(random, flaw), random.random() < 0.5
    count, circuit = steps[0].num_qubits, steps[0].copy_empty_like()
    bits = "".join(random.choices("01", k=count)) if random.random() < 0.3 else "0" * count
    states = [Statevector.from_label(bits[::-1])]
    for step in steps:
        circuit.compose(step, inplace=True), circuit.barrier()
        states.append(states[-1].evolve(step))
    strings = tuple(f"{number:0{count}b}"[::-1] for number in range(2**count))
    request = Request(amplitudes=strings, at_barriers=has_series, start_bits=bits)
    program = Program(io.BytesIO(program_of(circuit, CompileOptions.to_read(request))))
    result, _ = run_reference(program, Truncation(16, cutoff=1e-26), request)
    np.testing.assert_allclose(result.amplitudes, states[-1].data, rtol=0, atol=1e-10)
    if has_series:
        exact = [state.data for state in states[1:]]
        np.testing.assert_allclose(result.series.amplitudes[-len(steps) :], exact, rtol=0, atol=1e-10)
    return program


def fans(seed: int) -> str:
    compared(seed, Random(-seed).choice([None, None, *FLAWS]))
    return "compared"
