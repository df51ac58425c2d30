import math

import numpy as np
import pytest
from qiskit import QuantumCircuit
from scipy.linalg import expm

import bondchain
from bondchain.mps.fidelity import WIPED_OUT_WARNING, fidelity_warning
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from tests.mps.oracles import brickwork, dense, program_of
from tests.mps.pairs import branching_state

SWAP = np.eye(4)[[0, 2, 1, 3]]
NEEL = "01" * 5
SMALL_STEPS = [(layer, bond, expm(-0.01j * SWAP)) for layer, bond, _ in brickwork(10, 800)]


def test_small_trotter_steps_fool_the_estimate_but_not_the_pessimistic_fidelity():
    program, request = program_of(10, SMALL_STEPS), Request(start_bits=NEEL)
    exact = dense(run_reference(program, Truncation(32, 0), request)[1]).ravel()
    result, sites = run_reference(program, Truncation(4), request)
    ours = dense(sites).ravel()
    truth = abs(np.vdot(exact, ours) / np.linalg.norm(ours) / np.linalg.norm(exact)) ** 2
    assert result.warnings and "may no longer describe" in result.warnings[0]
    assert result.fidelity_pessimistic < truth < 0.5 < 0.9 < result.fidelity_estimate


def test_a_run_stops_by_the_pessimistic_fidelity():
    request = Request(start_bits=NEEL, stop_below_fidelity=0.8)
    result, _ = run_reference(program_of(10, SMALL_STEPS), Truncation(4), request)
    assert result.gate_index < result.gate_count
    assert 0.7 < result.fidelity_pessimistic < 0.8 < result.fidelity_estimate


def test_amplitudes_add_on_a_bond_and_weights_between_bonds():
    cos, sin = math.cos(0.3), math.sin(0.3)
    turn = [[cos, 0, 0, -sin], [0, 1, 0, 0], [0, 0, 1, 0], [sin, 0, 0, cos]]
    result, _ = run_reference(program_of(4, [(0, 0, turn), (0, 2, turn), (1, 0, turn)]), Truncation(1))
    assert result.discarded_amplitudes == pytest.approx([2 * sin, 0, sin])
    assert result.discarded_weights == pytest.approx([2 * sin**2, 0, sin**2])
    assert result.log_fidelity_pessimistic == pytest.approx(-((2 * sin) ** 2) + math.log(cos**2))


def test_the_warning():
    assert fidelity_warning(-0.1, -0.6) is None
    assert "is 0.37 and the fidelity estimate is 0.9: the state may no longer" in fidelity_warning(-0.1, -1)
    assert "is 0 and the fidelity estimate is 0.37: the state no longer" in fidelity_warning(-1, -10_000)


@pytest.mark.parametrize("observables", [(), ("Z0",), ("X5",), ("Z2 Z3",)])
@pytest.mark.parametrize("angle", [0, 0.7], ids=["to zero", "to rounding"])
@pytest.mark.parametrize("bonds", [(1, 3), (1, 3, 2)], ids=["seen by the reading", "seen by a gate"])
def test_a_state_that_is_wiped_out_says_so(bonds, angle, observables):
    program = program_of(6, [(int(bond == 2), bond, np.eye(4)) for bond in bonds])
    request = Request(observables, entropies=True, shots=2, every_layers=1)
    result, _ = run_reference(program, Truncation(1), request, start=branching_state(angle))
    assert result.fidelity_estimate == result.fidelity_pessimistic == 0
    assert result.wiped_out and result.warnings == [WIPED_OUT_WARNING]
    assert result.series.log_fidelity_pessimistic[0] == 0


def test_amplitudes_add_from_bond_to_bond_where_gates_carry_a_pair_along():
    circuit = QuantumCircuit(100)
    for left in range(98):
        circuit.rxx(0.019, left, left + 1)
        circuit.iswap(left + 1, left + 2), circuit.iswap(left, left + 1), circuit.sdg([left + 1, left + 2])
    with pytest.warns(UserWarning, match="pessimistic fidelity"):
        result = bondchain.run(circuit, 4, "Z99", cutoff=1e-4, keep_order=True, progress=False)
    assert result.values[0] == pytest.approx(1)  # The pair should have turned by 98 times the angle.
    assert result.fidelity_pessimistic == pytest.approx(math.exp(-((98 * 0.019 / 2) ** 2)), rel=1e-3)


def heralded(coin_count: int) -> QuantumCircuit:
    """If all the coins show 1, two unequal pairs are made across one bond. Cap 3 cuts their lightest term."""
    circuit, first = QuantumCircuit(coin_count + 4, coin_count), coin_count
    circuit.ry(2 * np.arcsin(0.01 ** (0.5 / coin_count)), range(coin_count))
    for qubit, angle in (first, 1.5), (first + 1, 1.3):
        circuit.mcry(angle, list(range(coin_count)), qubit)
    circuit.cx(first + 1, first + 2)
    circuit.swap(first + 2, first + 3)
    circuit.cx(first, first + 2)
    circuit.barrier()
    circuit.measure(range(coin_count), range(coin_count))
    circuit.x(range(coin_count))  # So that the measurements are not final ones.
    return circuit


@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("coin_count", [1, 2], ids=["one rare outcome", "several likelier ones"])
def test_outcomes_magnify_the_loss_of_one_trajectory_but_not_that_of_a_mean(coin_count):
    circuit, qubit = heralded(coin_count), f"Z{coin_count + 1}"
    settings = {"seed": 1, "keep_order": True, "progress": False}
    many = bondchain.run(circuit, 3, qubit, shots=500, **settings)
    assert many.fidelity_pessimistic > 0.9

    settings |= {"shots": 1, "trajectory": int(np.flatnonzero(many.classical_bits.all(axis=1))[0])}
    capped, exact = (bondchain.run(circuit, cap, qubit, **settings) for cap in (3, 16))
    assert capped.classical_bits.all() and exact.classical_bits.all()
    error = abs(capped.values[0] - exact.values[0])
    assert error > 0.1
    assert capped.fidelity_pessimistic < 1 - (error / 2) ** 2  # No two states that differ so overlap more.
    assert exact.fidelity_pessimistic == pytest.approx(1)
