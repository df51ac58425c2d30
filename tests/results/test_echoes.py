"""A climb's estimates in echoes. Weak fields spoil each a little, and what all rungs drop of that adds up."""

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, Statevector

import bondchain
from benchmarks.calibration.exact import add_gates
from benchmarks.calibration.families import hop
from benchmarks.calibration.hard_families import chain
from bondchain.results.ladder import NO_DRIFT, Footing
from bondchain.results.tolerance import RungSearch

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

GRADIENT, ONE_FIELD = np.linspace(-1, 1, 10), np.eye(10)[4]


def echoes(count, there, fields):
    """A barrier stands at each turning point."""
    built, way = QuantumCircuit(10), QuantumCircuit(10)
    add_gates(way, there)
    built.x(range(1, 10, 2))
    for _ in range(count):
        built.compose(way, inplace=True)
        for qubit in np.flatnonzero(fields):
            built.rz(fields[qubit], qubit)
        built.barrier()
        built.compose(way.inverse(), inplace=True)
    return built


def error_in_estimates(built, text, **options):
    """At the end."""
    result = bondchain.run(built, 64, text, trust="estimate", progress=False, **options)
    letters, qubits = zip(*((each[0], int(each[1:])) for each in text.split()), strict=True)
    exact = Statevector(built).expectation_value(Pauli("".join(letters)), qubits[::-1]).real
    return abs(result.values[0] - exact) / result.estimated_errors[0]


@pytest.fixture
def climb_by(monkeypatch):
    def choose(*steps):
        rungs = [Footing(step, NO_DRIFT, 64).number for step in steps]
        monkeypatch.setattr(RungSearch, "_next_rung", lambda _, ended, __: rungs[len(ended) - 1])
        monkeypatch.setattr(RungSearch, "_is_at_its_end", lambda _, last, __: last.rung.member == rungs[-1])

    return choose


def test_a_cut_that_has_stalled_across_a_short_leap_counts_in_full(climb_by):
    climb_by(1, 5, 9)
    built = echoes(9, chain(10, hop(0.2142, ZZ=0.0448)) * 3, 0.027 * ONE_FIELD)
    assert error_in_estimates(built, "X3 X8", tolerance=1e-9) < 1


def test_weak_fields_count_though_they_keep_the_count_of_ones(climb_by):
    """The readings keep the innermost gates from being fused into a weak one."""
    climb_by(6, 10, 18)
    built = echoes(15, chain(10, hop(0.3968, ZZ=0.1165)) * 3, 1.18e-4 * GRADIENT)
    assert error_in_estimates(built, "X3 Y6", tolerance=1e-9, at_barriers=True) < 1
