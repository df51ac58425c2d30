"""Each part of a climb's estimates prevents a false claim, and the bars hold what fools them all."""

import io

import numpy as np
import pytest
from qiskit import QuantumCircuit

from benchmarks.calibration.climbs import try_climbs
from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.mps.program import Program
from bondchain.results import climb_estimates

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def worst_claim(family, seed, trust="estimate"):
    """In tolerances, by the rule of large circuits."""
    finding = try_climbs(family, seed, trust, is_dear=True, limit_s=np.inf)
    assert finding.worst_in_bars <= 1
    return max(finding.claims, default=0)


@pytest.mark.parametrize(
    ("family", "seed", "constant", "without"),
    [("repeated_turns", 1, "STALLED_EXPONENT", -9), ("frozen_link", 0, "COHERENT_SHARE", 1e9)],
)
def test_each_part_is_needed(family, seed, constant, without, monkeypatch):
    assert worst_claim(family, seed) <= 1
    monkeypatch.setattr(climb_estimates, constant, without)
    assert worst_claim(family, seed) > 1


@pytest.mark.parametrize(("family", "seed"), [("tuned_mask", 1)])
def test_the_bars_hold_what_fools_the_estimates(family, seed):
    assert worst_claim(family, seed, "bars") <= 1 < worst_claim(family, seed)


def test_the_compiler_notes_a_weak_turn_that_it_fuses_into_a_strong_gate_and_changes_no_gate():
    circuit = QuantumCircuit(2)
    circuit.h(0), circuit.rz(0.003, 0), circuit.cx(0, 1), circuit.rx(np.pi + 0.04, 1)
    plain, noted = (
        Program(io.BytesIO(program_of(circuit, CompileOptions(**more)))).header
        for more in ({}, {"notes_turns": True})
    )
    assert plain.turns is None and plain.digest == noted.digest
    assert {octave: total for octave, total in enumerate(noted.turns) if total and octave} == {
        5: 0.04,
        9: 0.003,
    }
