"""No local reading lies outside its operator's range."""

from functools import reduce

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import SparsePauliOp

import bondchain
from bondchain.readout.ranges import Ranges, range_of
from bondchain.readout.request import parse_observables

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")
PAULIS = {"I": np.eye(2), "X": np.array([[0, 1], [1, 0]]), "Z": np.diag([1, -1])}
PAULIS["Y"] = 1j * PAULIS["X"] @ PAULIS["Z"]


def terms_of(text, count=1000):
    return parse_observables((f"o = {text}",), count)["o"]


@pytest.mark.parametrize("seed", range(30))
def test_the_range_of_a_drawn_sum_is_that_of_its_eigenvalues(seed):
    rng, count = np.random.default_rng(seed), 6
    bases, terms, matrix = rng.choice(list("XYZ"), count), [], 0
    for _ in range(rng.integers(2, 9)):
        qubits = sorted(rng.choice(count, rng.integers(4), replace=False).tolist())
        letters = {qubit: str(bases[qubit] if seed % 2 else rng.choice(list("XYZ"))) for qubit in qubits}
        terms.append((weight := rng.normal(), tuple(letters.items())))
        matrix = matrix + weight * reduce(
            np.kron, [PAULIS[letters.get(qubit, "I")] for qubit in range(count)]
        )
    (least, most), exact = range_of(terms), np.linalg.eigvalsh(matrix)
    assert -1e-12 < exact[0] - least < 1e-7 and -1e-12 < most - exact[-1] < 1e-7
    least, most = range_of(terms, is_inner=True)
    assert exact[0] - 1e-12 < least <= most < exact[-1] + 1e-12


def test_a_long_diagonal_sum_has_its_exact_range_and_a_long_energy_a_safe_one():
    assert range_of(terms_of(" + ".join(f"n{q} n{q + 1}" for q in range(999)))) == (0, 999)
    least, most = range_of(terms_of(" + ".join(f"Z{q} Z{q + 1} + X{q}" for q in range(20))))
    highest = np.linalg.svd(np.eye(20, 21) + np.eye(20, 21, 1), compute_uv=False).sum()  # By free fermions.
    assert highest <= most == -least < 1.05 * highest


def test_only_a_value_outside_its_range_is_moved():
    ranges = Ranges({"pair": terms_of("n3 n4"), "singlet": terms_of("X0 X1 + Y0 Y1 + Z0 Z1")})
    assert ranges.clipped({"pair": -1e-4, "singlet": 1.2}) == {"pair": 0, "singlet": 1}
    assert ranges.clipped({"pair": 0.9, "singlet": -2.9}) == {"pair": 0.9, "singlet": -2.9}


def test_many_windows_are_diagonalised_only_near_their_ends_and_then_once(monkeypatch):
    sizes, eigenvalues = [], np.linalg.eigvalsh
    monkeypatch.setattr(
        np.linalg, "eigvalsh", lambda matrix: sizes.append(len(matrix)) or eigenvalues(matrix)
    )
    windows = {str(at): terms_of(f"Z0 Z1 + Z1 Z2 + {0.7531 + at / 1024} X1") for at in range(100)}
    for value, count in (1.9, 0), (2.05, 100), (2.06, 100):
        values = dict.fromkeys(windows, value)
        assert Ranges(windows).clipped(dict(values)) == values and len(sizes) == count


def melting_wall():
    circuit = QuantumCircuit(10)
    circuit.x(range(5))
    for _ in range(4):
        for q in [*range(0, 9, 2), *range(1, 9, 2)]:
            circuit.rxx(0.4, q, q + 1), circuit.ryy(0.4, q, q + 1), circuit.rzz(0.2, q, q + 1)
        circuit.barrier()
    return circuit


@pytest.mark.parametrize("options", [{}, {"light_cone": True}, {"at_barriers": True}, {"error_bars": True}])
def test_no_probability_is_negative_after_hard_cuts(options):
    names = [f"n{q} n{q + d}" for d in (1, 2, 3) for q in range(10 - d)]
    names += ["n7 n8 + n8 n9", "0.25 - 0.25 Z7 - 0.25 Z8 + 0.25 Z7 Z8"]
    result = bondchain.run(melting_wall(), 3, names, progress=False, **options)
    assert result.reading == "local" and result.truncation_error > 1e-4
    assert 0 <= (result.series or result).values.min() < 1e-3


WEAKLY_DRIVEN = " + ".join(["n7 n8", *(f"1e-6 X{q} X{q + 1}" for q in range(9))])


def test_a_long_sum_of_terms_that_do_not_commute_is_within_the_ranges_of_its_parts():
    assert bondchain.run(melting_wall(), 3, WEAKLY_DRIVEN, progress=False).values[0] >= -9e-6


def test_a_long_sum_of_projectors_has_its_exact_range():
    singlets = " + ".join(
        f"0.25 - 0.25 X{q} X{q + 1} - 0.25 Y{q} Y{q + 1} - 0.25 Z{q} Z{q + 1}" for q in range(9)
    )
    assert range_of(terms_of(singlets))[0] == pytest.approx(0, abs=1e-7)


@pytest.mark.parametrize("seed", range(6))
def test_the_range_of_a_long_drawn_sum_holds_all_its_eigenvalues(seed):
    rng, terms = np.random.default_rng(seed), []
    for first in [*range(8), *rng.integers(8, size=12)]:
        qubits = sorted(
            {int(first), int(first) + 1, *rng.integers(9, size=rng.choice([0, 0, 1, 7])).tolist()}
        )
        terms.append(("".join(rng.choice(list("XYZZZ"), len(qubits))), qubits, rng.normal()))
    levels = np.linalg.eigvalsh(SparsePauliOp.from_sparse_list(terms, 9).to_matrix())
    least, most = range_of([(weight, tuple(zip(at, letters, strict=True))) for letters, at, weight in terms])
    size = sum(abs(weight) for *_, weight in terms)
    assert -size - 1e-6 <= least <= levels[0] and levels[-1] <= most <= size + 1e-6


@pytest.mark.xfail(reason="its range is as hard as a ground state", raises=AssertionError, strict=True)
def test_a_long_sum_of_terms_that_do_not_commute_is_within_its_range():
    penalty = [("", [], 0.25), ("Z", [7], -0.25), ("Z", [8], -0.25), ("ZZ", [7, 8], 0.25)]
    terms = [*penalty, *(("XX", [q, q + 1], 1e-6) for q in range(9)), *(("Z", [q], 1e-6) for q in range(10))]
    operator = SparsePauliOp.from_sparse_list(terms, 10)
    lowest = np.linalg.eigvalsh(operator.to_matrix().real)[0]
    assert bondchain.run(melting_wall(), 3, operator, progress=False).values[0] >= lowest - 1e-8


def test_a_long_energy_needs_no_eigenvalues_while_basis_states_reach_its_value(monkeypatch):
    terms = terms_of(" + ".join(f"{1 + q / 37} {p}{q} {p}{q + 1}" for q in range(30) for p in "XYZ"))
    monkeypatch.setattr(np.linalg, "eigvalsh", lambda _: pytest.fail("a part was diagonalised"))
    assert Ranges({"o": terms}).clipped({"o": -30.0}) == {"o": -30.0}
