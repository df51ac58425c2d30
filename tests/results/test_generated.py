"""Bars and met tolerances against state vectors, on small circuits that are drawn from a seed.

The circuits have angles from 1e-12 to 1 and weak pairs, and run in stages from saved states, which may be put
in another order. Set BONDCHAIN_DRAWN_CIRCUITS for more than the quick share.
"""

import os

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp, Statevector

import bondchain
from benchmarks.calibration.traps import spread_evenly

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

SEEDS = range(int(os.environ.get("BONDCHAIN_DRAWN_CIRCUITS", "120")))


def drawn_stage(n: int, rng: np.random.Generator) -> QuantumCircuit:
    """A few pairs, then one step again and again, and then swaps."""
    circuit, step, size = QuantumCircuit(n), QuantumCircuit(n), spread_evenly(rng, 1e-12, 1)

    def angle() -> float:
        return rng.choice([size, size, spread_evenly(rng, 1e-12, 1), rng.random()])

    def pair() -> list[int]:
        left = int(rng.integers(n - 1))
        return [left, left + 1] if rng.random() < 0.7 else rng.choice(n, 2, replace=False).tolist()

    for left in rng.permutation(n // 2)[: rng.integers(n // 2 + 1)].tolist():
        circuit.ry(rng.choice([np.pi / 2, angle()]), left)
        circuit.cx(left, n - 1 - left)
    for name in rng.choice(rng.choice(["rx", "ry", "rz", "rxx", "ryy", "rzz", "cx", "cz"], 4), 2 * n):
        qubits = pair()[:1] if name in ("rx", "ry", "rz") else pair()
        getattr(step, name)(*[angle()] * name.startswith("r"), *qubits)
    for _ in range(int(spread_evenly(rng, 1, 20))):
        circuit.compose(step, inplace=True)
        circuit.barrier()
    for _ in range(rng.integers(3)):
        circuit.swap(*pair())
    return circuit


def drawn_operators(n: int, rng: np.random.Generator) -> list[SparsePauliOp]:
    places = [[qubit] for qubit in range(n)] + [[left, n - 1 - left] for left in range(n // 2)]
    places += [rng.permutation(n)[: rng.integers(2, n)].tolist() for _ in range(n)]
    terms = [("".join(rng.choice(list("XYZ"), len(qubits))), qubits, 1) for qubits in places * 3]
    return [SparsePauliOp.from_sparse_list(own, n) for own in [*([term] for term in terms), terms[::5]]]


@pytest.mark.parametrize("seed", SEEDS)
def test_every_bar_and_every_met_tolerance_holds_the_exact_value(seed, tmp_path):
    rng = np.random.default_rng(seed)
    n, start = int(rng.integers(4, 10)), None
    state, operators = Statevector.from_int(0, 2**n), drawn_operators(n, rng)

    def settings() -> dict:
        cutoff = float(rng.choice([0, 1e-24, 1e-14, 1e-14, 1e-8]))
        own = {"max_bond": int(rng.choice([2, 4, 8, 16])), "cutoff": cutoff, "keep_order": rng.random() < 0.5}
        return own | {"start_state": start, "progress": False}

    for stage in range(rng.integers(3)):
        state = state.evolve(circuit := drawn_stage(n, rng))
        bondchain.run(circuit, observables="Z0", save_state=tmp_path / str(stage), **settings())
        start = tmp_path / str(stage)
        if rng.random() < 0.3:
            start = bondchain.State.load(start).in_order(rng.permutation(n).tolist())

    state, last = state.evolve(circuit := drawn_stage(n, rng)), settings()
    exact = np.array([state.expectation_value(each).real for each in operators])
    result = bondchain.run(circuit, observables=operators, error_bars=True, **last)
    errors = np.abs(result.values - exact)
    assert not np.any(errors > result.errors), np.nanmax(errors / result.errors)

    worst = int(errors.argmax())
    for trust in "bars", "estimate":
        tolerance = min(max(errors[worst], 1e-12) * spread_evenly(rng, 0.3, 30), 0.5)
        climb = bondchain.run(circuit, observables=operators[worst], tolerance=tolerance, trust=trust, **last)
        assert not climb.tolerance_met or abs(climb.values.item() - exact[worst]) < tolerance
