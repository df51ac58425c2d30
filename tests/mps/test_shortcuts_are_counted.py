"""Each shortcut, forced on small circuits with angles from 1e-12 to 1, against a state vector."""

import numpy as np
import pytest
from scipy.linalg import expm

from bondchain.mps.gate import Truncation, advance, apply_gate
from bondchain.readout import reading
from bondchain.readout.bra import as_bra
from bondchain.readout.request import Request
from bondchain.readout.step_queue import read
from bondchain.reference.loop import run_reference
from tests.mps.oracles import brickwork, dense, mean, program_of
from tests.mps.pairs import bits, sites_of, with_spectrum
from tests.mps.spread.dealt import as_program, spread
from tests.mps.symmetries import graded_gate

QUBITS, STRONG_LAYERS = 12, 9
SHORTCUTS = {
    "cutoff": Truncation(64, precision="double"),
    "cap": Truncation(8, precision="double"),
    "single": Truncation(32),
}


def drawn_gates(angle, seed):
    """Strong random gates that fill the bonds, and then weak ones."""
    return [
        (layer, bond, matrix if layer < STRONG_LAYERS else expm(1j * angle * (matrix + matrix.conj().T)))
        for layer, bond, matrix in brickwork(QUBITS, STRONG_LAYERS + 6, seed)
    ]


def state_vector(gates):
    state = np.eye(1, 2**QUBITS, dtype=complex)
    for _, bond, matrix in gates:
        state = matrix @ state.reshape(2**bond, 4, -1)
    return state.reshape([2] * QUBITS)


@pytest.mark.parametrize("power", range(13))
@pytest.mark.parametrize("shortcut", SHORTCUTS)
def test_a_state_is_within_what_was_counted_and_is_read_as_it_is(shortcut, power):
    gates = drawn_gates(10.0**-power, seed=power)
    program, exact = program_of(QUBITS, gates), state_vector(gates)
    names = tuple(f"{p}{q}{more}" for q in range(QUBITS - 1) for p in "XYZ" for more in ("", f" Z{q + 1}"))
    result, sites = run_reference(program, SHORTCUTS[shortcut], Request(names, exact_readout=True))
    assert shortcut != "single" or result.counts.single_precision_gates

    held = dense(sites)
    overlap = np.vdot(exact, held)
    counted = 1.01 * sum(result.discarded_amplitudes)  # A weight near the cutoff is itself rounded.
    assert np.linalg.norm(held - overlap * exact) < counted + 1e-12
    assert max(abs(result.observables[name] - mean(held, name)) for name in names) < 1e-10

    bra = list(map(as_bra, run_reference(program, Truncation(64, 0, "double"))[1]))
    request = Request(amplitudes=("0" * QUBITS,), shots=50, seed=power, bra_digest="exact")
    point = read(reading.Reader(program, request, bra=bra), program.depth, sites)
    assert complex(point.overlap) == pytest.approx(overlap, abs=1e-11)
    assert complex(point.amplitudes["0" * QUBITS]) == pytest.approx(held.flat[0], abs=1e-12)
    assert all(abs(held[tuple(map(int, shot))]) > 1e-8 for shot in point.samples)


@pytest.mark.parametrize("cap", [8, 16], ids=["by the cap", "by the cutoff"])
@pytest.mark.parametrize("amplitude", np.geomspace(1e-12, 1e-8, 9))
def test_a_loss_below_rounding_is_charged(amplitude, cap):
    values = np.array([1] * 8 + [amplitude] * 8) / 8**0.5
    sites = sites_of(with_spectrum(8, 8, lambda _: values))
    _, right = apply_gate(*sites, np.eye(4), 0, Truncation(cap))
    assert len(right.schmidt) == 8 and right.discarded_amplitude == pytest.approx(amplitude, 0.01, 0)


@pytest.mark.parametrize("bond", [4, 8, 50, 200])
def test_a_cut_that_drops_only_zeros_is_charged_nothing(bond):
    values = np.repeat([bond**-0.5, 0], bond)
    sites = sites_of(with_spectrum(bond, bond, lambda _: values))
    _, right = apply_gate(*sites, np.eye(4), 0, Truncation(2 * bond))
    assert len(right.schmidt) == bond and right.discarded_amplitude == 0


@pytest.mark.parametrize("manner", range(3))
def test_such_a_loss_is_the_same_on_threads_and_in_parts(manner, set_knob):
    values = np.repeat([1, 1e-10], 290) / 290**0.5
    gate, truncation = (*sites_of(with_spectrum(290, 290, lambda _: values)), np.eye(4) + 0j), Truncation(400)
    whole = advance(*as_program(gate, 0.0), truncation)
    assert whole[1].discarded_amplitude == pytest.approx(1e-10, 0.01, 0)
    set_knob("forced_manner", manner)
    assert bits(advance(*as_program(gate, 0.0), truncation, 3)) == bits(whole)
    assert bits(spread(gate, truncation, 3, discarded=0.0)) == bits(whole)


@pytest.mark.parametrize("sizes", [(107,), (9, 60, 131, 20)])
def test_mixed_precision_rounds_no_light_state(sizes):
    """Any of them may be a rare branch that loses nothing, and so hides no rounding."""
    gate, cap = graded_gate(sizes, len(sizes)), 2 * sum(sizes)
    mixed, double = (apply_gate(*gate, 0, Truncation(cap, 1e-10, how)) for how in ("mixed", "double"))
    assert mixed[1].discarded > 1e-11 and bits(mixed) == bits(double)


def test_mixed_precision_computes_as_auto_does():
    program = program_of(QUBITS, drawn_gates(0.1, seed=1))
    mixed, auto = (run_reference(program, Truncation(32, precision=how)) for how in ("mixed", "auto"))
    assert mixed[0].counts.single_precision_gates and bits(mixed[1]) == bits(auto[1])
