"""The examples at a small size, and all the code in the pages for researchers."""

import os
import re
import runpy
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, SparsePauliOp, Statevector

from bondchain import load
from tests.command import bondchain

ROOT = Path(__file__).parents[1]


def run(folder: Path, *command: object) -> str:
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}"}
    done = subprocess.run(
        list(map(str, command)), cwd=folder, env=environment, capture_output=True, text=True
    )
    assert done.returncode == 0, done.stderr
    return done.stdout


def example(name: str, folder: Path, *arguments: object) -> list[list[float]]:
    """The numbers that it prints, line by line."""
    lines = run(folder, sys.executable, ROOT / "examples" / f"{name}.py", *arguments).splitlines()
    numbers = [re.findall(r"-?\d+\.\d+(?:e-?\d+)?", line) for line in lines]
    return [list(map(float, row)) for row in numbers if row]


def test_kicked_ising(tmp_path):
    rows = example("kicked_ising", tmp_path, "--qubits", 8, "--kicks", 6, "--max-bond", 2, 16)
    state, kick = Statevector.from_int(0, 2**8), QuantumCircuit(8)
    kick.rx(0.6, range(8))
    kick.rz(0.3, range(8))
    kick.rzz(0.8, range(7), range(1, 8))
    assert len(rows) == 6 and abs(rows[-1][0] - rows[-1][1]) > 1e-4
    for _, exact in rows:
        state = state.evolve(kick)
        assert exact == pytest.approx(np.mean([state.expectation_value(Pauli("Z"), [i]) for i in range(8)]))


def test_qaoa(tmp_path):
    (on_grid,), (refined,), (sampled,), (best,) = example("qaoa", tmp_path, "--qubits", 8, "--rounds", 2)
    assert 0.75 < on_grid <= refined < best == 1 and sampled == pytest.approx(refined, abs=0.02)


def test_zero_noise(tmp_path):
    *noisy, (extrapolated,), (ideal,) = example("zero_noise", tmp_path, "--qubits", 6, "--kicks", 5)
    assert ideal - 0.01 > noisy[0][1] > noisy[1][1] > noisy[2][1] and extrapolated == pytest.approx(
        ideal, abs=1e-3
    )


def test_compression(tmp_path):
    (trotter,), (optimised,), (checked,) = example("compression", tmp_path, "--qubits", 8, "--iterations", 20)
    assert 1 - optimised < (1 - trotter) / 3 and checked == pytest.approx(optimised, abs=1e-5)


def test_monitored_chain(tmp_path):
    options = "--qubits", 6, 12, "--rates", 0.03, 0.5, "--circuits", 8, "--shots", 2
    (_, short, _, long, _), (_, measured_short, _, measured_long, _) = example(
        "monitored_chain", tmp_path, *options
    )
    assert long > 1.7 * short > 2.5 and abs(measured_long - measured_short) < 0.3 and measured_long < 1


def test_disordered_chain(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "argv", ["example", "--qubits=10", "--steps=50", "--max-bond=32"])
    evolution = runpy.run_path(ROOT / "examples" / "disordered_chain.py")["evolution"]
    weak, strong = results = [load(f"disorder_{disorder}.json") for disorder in (1, 8)]
    for disorder, result in zip((1, 8), results, strict=True):
        state = Statevector.from_label("10" * 5).evolve(evolution(disorder))
        exact = [state.expectation_value(Pauli("Z"), [i]) for i in range(10)]
        assert result.values == pytest.approx(exact, abs=1e-5) and len(result.series.layers) == 50
    assert strong.values[::2].mean() > weak.values[::2].mean()
    assert weak.entropies.mean() > 2 * strong.entropies.mean()


def test_quench(tmp_path):
    def xxz(coupling, *more):
        sizes = ("XX", 0.25), ("YY", 0.25), ("ZZ", coupling / 4)
        terms = [(pair, [i, i + 1], size) for i in range(7) for pair, size in sizes]
        return np.linalg.eigh(SparsePauliOp.from_sparse_list([*terms, *more], 8).to_matrix())

    (energy, _), *rows = example("quench", tmp_path, 8)
    (before, states), (after, basis) = xxz(4, ("Z", [0], -0.5), ("Z", [7], 0.5)), xxz(0.5)
    assert len(rows) == 11 and energy == pytest.approx(before[0], abs=1e-6)
    for time, value, _ in rows:
        state = Statevector(basis @ (np.exp(-1j * time * after) * (basis.conj().T @ states[:, 0])))
        assert value == pytest.approx(state.expectation_value(Pauli("ZZ"), [2, 5]), abs=1e-3)


def test_structure_factor(tmp_path):
    printed = run(tmp_path, sys.executable, ROOT / "examples" / "structure_factor.py", 8, 10)
    terms = [(2 * letter, [i, i + 1], 0.25) for i in range(7) for letter in "XYZ"]
    energies, states = np.linalg.eigh(SparsePauliOp.from_sparse_list(terms, 8).to_matrix())
    weights = abs(states.conj().T @ Pauli("IIIZIIII").to_matrix() @ states[:, 0]) ** 2 / 4
    exact = weights @ np.exp(-2j * (energies - energies[0]))
    assert complex(printed.split()[-1]) == pytest.approx(exact, abs=2e-3)  # Trotter's error.
    assert (tmp_path / "structure_factor.png").stat().st_size > 10_000


def test_the_structure_factor_that_is_drawn_is_that_of_exact_diagonalisation(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(sys, "argv", ["example", "8", "10"])
    made = runpy.run_path(ROOT / "examples" / "structure_factor.py")
    terms = [(2 * letter, [i, i + 1], 0.25) for i in range(7) for letter in "XYZ"]
    energies, states = np.linalg.eigh(SparsePauliOp.from_sparse_list(terms, 8).to_matrix().real)
    elements = (0.5 - (np.arange(256) >> np.arange(8)[:, None] & 1)) * states[:, 0] @ states
    t = 0.2 * np.arange(-10, 11)
    correlator = np.exp(-1j * np.outer(t, energies - energies[0])) @ (elements * elements[4]).T
    in_time = 0.2 * np.exp(1j * np.outer(made["omega"], t) - t**2)
    exact = (in_time @ correlator @ np.cos(np.outer(made["x"], made["q"]))).real
    assert made["spectrum"] == pytest.approx(exact, abs=5e-3)  # Trotter's error.


def test_loschmidt_echo(tmp_path, monkeypatch):
    monkeypatch.setattr(sys, "argv", ["example", "8", "30"])
    made = runpy.run_path(ROOT / "examples" / "loschmidt_echo.py")
    start = Statevector(made["preparation"])
    assert made["series"].overlap[-1] == pytest.approx(start.inner(start.evolve(made["quench"])), abs=1e-9)


@pytest.mark.parametrize(
    "name",
    [
        "tutorial",
        "readings",
        "states",
        "coming-from-aer-or-quimb",
        "dynamic-circuits",
        "density",
        "gradients",
        "hamiltonians",
    ],
)
def test_the_code_in_the_docs_runs(name, tmp_path):
    text = (ROOT / "docs" / f"{name}.md").read_text()
    python, shell = (
        "".join(re.findall(f"```{kind}\n(.*?)```", text, re.DOTALL)) for kind in ("python", "sh")
    )
    assert "assert" in python
    run(tmp_path, sys.executable, "-c", python)
    try:
        run(tmp_path, "bash", "-euo", "pipefail", "-c", shell)
    finally:
        if (tmp_path / "cluster").exists():
            bondchain("cluster", "down", "--dir", tmp_path / "cluster")
