"""Sums, tables and series of shallow circuits on graphs, with light cones, against the state vector."""

import io
from random import Random

import numpy as np
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp, Statevector

from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference


def random_step(random, count, edges):
    step = QuantumCircuit(count)
    for qubit in range(count):
        getattr(step, random.choice(["rx", "rx", "ry", "rz"]))(random.uniform(-2, 2), qubit)
    for edge in random.sample(edges, len(edges)):
        getattr(step, random.choice(["rzz"] * 12 + ["cp", "crz", "rxx", "crx"]))(random.uniform(-2, 2), *edge)
    if random.random() < 0.2:
        step.swap(*random.choice(edges))
    return step


def mean(state, letters, qubits):
    operator = SparsePauliOp.from_sparse_list([(letters, qubits, 1)], state.num_qubits)
    return state.expectation_value(operator).real


def compared(seed):
    """Returns the result."""
    random = Random(seed)
    count = random.randrange(10, 15)
    edges = [random.sample(range(count), 2) for _ in range(count + random.randrange(5))]
    bits = "".join(random.choices("01", k=count)) if random.random() < 0.3 else "0" * count
    circuit, states = QuantumCircuit(count), [Statevector.from_label(bits[::-1])]
    for _ in range(random.choice([1, 2, 2, 3])):
        circuit.compose(step := random_step(random, count, edges), inplace=True), circuit.barrier()
        states.append(states[-1].evolve(step))

    places = random.sample([*edges, *([qubit] for qubit in range(count))], random.randrange(2, 16))
    terms = [("".join(random.choices("XYZZZ", k=len(qubits))), qubits) for qubits in places]
    texts = [" ".join(map("{}{}".format, *term)) for term in terms]
    observables = *(f"t{number} = {text}" for number, text in enumerate(texts)), " + ".join(texts)
    row, column = random.sample(range(count), 2)
    tables = (f"ZX {row} {column}",) * (random.random() < 0.3)
    has_series = random.random() < 0.5
    request = Request(observables, tables, at_barriers=has_series, start_bits=bits, light_cone=True)
    program = Program(io.BytesIO(program_of(circuit, CompileOptions.to_read(request))))
    result, _ = run_reference(program, Truncation(128, cutoff=1e-24), request)

    exact = np.array([[mean(state, *term) for term in terms] for state in states[1:]])
    exact = np.column_stack([exact, exact.sum(axis=1)])
    np.testing.assert_allclose(result.values, exact[-1], rtol=0, atol=1e-8)
    if has_series:
        np.testing.assert_allclose(result.series.values[-len(exact) :], exact, rtol=0, atol=1e-8)
    for table in result.plain_correlations.values():
        assert tuple(table.qubits) == (row, column)
        assert abs(table.values[0][1] - mean(states[-1], "ZX", [row, column])) < 1e-8
    return result


def cones(seed: int) -> str:
    compared(seed)
    return "compared"
