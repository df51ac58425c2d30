"""Drawn series with fans, swaps and weaving, held against a state vector by each route that runs them."""

import io
from itertools import combinations

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.circuit.library import XXPlusYYGate
from qiskit.quantum_info import Pauli, Statevector

import bondchain
from benchmarks.lattices import grid
from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
STEP_COUNT, CAP = 4, 256


def electric(rng, count):
    part, weights = QuantumCircuit(count), rng.uniform(0.05, 0.4, count)
    for first, second in combinations(range(count), 2):
        part.rzz(weights[second], first, second)
    return part.reverse_bits() if rng.integers(2) else part


def hops(rng, count, pairs):
    part = QuantumCircuit(count)
    for pair in pairs:
        part.append(XXPlusYYGate(rng.uniform(0.3, 1)), list(map(int, pair)))
    return part


def lattice_step(rng):
    part = QuantumCircuit(15)
    for qubit in range(15):
        part.rx(rng.uniform(0.3, 1), qubit)
    for edge in grid(3, 5):
        part.rzz(rng.uniform(0.3, 1), *edge)
    return part


def drawn_steps(kind, seed):
    """A step has its parts in a drawn order, and may lack some. So readings fall before and after each."""
    rng = np.random.default_rng(seed)
    count = 15 if kind == "weaving" else int(rng.integers(4, 11))
    neighbours = [(left, left + 1) for left in (*range(0, count - 1, 2), *range(1, count - 1, 2))]
    parts = {
        "fans": [electric(rng, count), hops(rng, count, neighbours)],
        "swaps": [
            hops(rng, count, [rng.choice(count, 2, replace=False) for _ in range(count)]) for _ in "ab"
        ],
        "weaving": [lattice_step(rng)],
    }[kind]
    steps = [QuantumCircuit(count) for _ in range(STEP_COUNT)]
    steps[0].x(range(0, count, 2))
    for at, step in enumerate(steps):
        for number in rng.permutation(len(parts))[: 1 if at and not rng.integers(4) else None]:
            step.compose(parts[number], inplace=True)
        step.barrier()
    return steps


def joined(steps):
    circuit = QuantumCircuit(steps[0].num_qubits)
    for step in steps:
        circuit.compose(step, inplace=True)
    return circuit


def exact_series(steps):
    state, rows = Statevector.from_int(0, 2 ** (count := steps[0].num_qubits)), []
    for step in steps:
        state = state.evolve(step)
        of_pairs = [state.expectation_value(Pauli("YX"), [left, left + 1]).real for left in (0, count // 2)]
        rows.append([*(state.probabilities([qubit]) @ [1, -1] for qubit in range(count)), *of_pairs])
    names = [*(f"Z{qubit}" for qubit in range(count)), "X0 Y1", f"X{count // 2} Y{count // 2 + 1}"]
    return names, np.array(rows)


def run(circuit, names, **options):
    return bondchain.run(circuit, CAP, names, at_barriers=True, cutoff=1e-24, progress=False, **options)


def compiled(steps):
    return Program(io.BytesIO(program_of(joined(steps), CompileOptions.to_read(Request(at_barriers=True)))))


def by_reference(steps, names):
    return run_reference(compiled(steps), Truncation(CAP, 1e-24), Request(tuple(names), at_barriers=True))[0]


def in_stages(steps, names):
    first = run(joined(steps[:2]), names, keep_state=True)
    return bondchain.run(joined(steps[2:]), after=first, progress=False)


ROUTES = {
    "one thread": lambda steps, names: run(joined(steps), names, threads=1),
    "two threads": lambda steps, names: run(joined(steps), names, threads=2),
    "traversal": lambda steps, names: run(joined(steps), names, threads=1, exact_readout=True),
    "ladder": lambda steps, names: run(joined(steps), names, threads=1, error_bars=True),
    "list": lambda steps, names: run([joined(steps)] * 2, names, threads=1)[1],
    "reference": by_reference,
    "stages": in_stages,
}


@pytest.mark.parametrize(
    ("kind", "seed"), [*(("fans", seed) for seed in range(12)), ("swaps", 0), ("swaps", 1), ("weaving", 0)]
)
def test_each_point_is_that_of_the_state_vector(kind, seed):
    names, exact = exact_series(steps := drawn_steps(kind, seed))
    for name, route in ROUTES.items():
        np.testing.assert_allclose(route(steps, names).series.values, exact, atol=1e-8, err_msg=name)


@pytest.mark.parametrize("kind", ["fans", "swaps", "weaving"])
def test_each_point_of_a_cluster_is_that_of_the_state_vector(kind):
    names, exact = exact_series(steps := drawn_steps(kind, 0))
    np.testing.assert_allclose(run(joined(steps), names, nodes=2, threads=1).series.values, exact, atol=1e-8)


def test_the_drawn_circuits_have_what_their_names_say():
    fans, swaps, weaving = (compiled(drawn_steps(kind, 0)).header for kind in ("fans", "swaps", "weaving"))
    assert fans.has_fans and swaps.swap_count and weaving.other_order_layers
