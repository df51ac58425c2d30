"""Overlaps and amplitudes whose heaviest branch is by far the lightest for a part of the chain."""

import numpy as np
import pytest
from qiskit import QuantumCircuit

import bondchain
from bondchain.mps.basis import USERS_AXIS
from bondchain.mps.site import Site
from bondchain.mps.tensor import BlockTensor
from bondchain.readout.bra import overlap_of
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.readout.step_queue import read
from bondchain.readout.steps import BraSite
from tests.mps.oracles import program_of, untimed
from tests.readout.test_reading import read_in_any_order

NEAR = np.array([[1, 1e-20], [-1e-20, 1]])  # To |0>, and to |1>.
PATTERNS = "1" * 20 + "0" * 40, "0" * 40 + "1" * 20, "0" * 18 + "1" * 36 + "0" * 6


def cat_of(spins, count):
    """The sum of two orthogonal product states. Its tensors have one block, with exact zeros in it."""
    tensor = np.einsum("ab,as->asb", np.eye(2), spins)
    tensors = [tensor.sum(0, keepdims=True) / 2**0.5, *[tensor] * (count - 2), tensor.sum(2, keepdims=True)]
    return [
        Site(at, BlockTensor.from_dense(each), np.full(len(each), len(each) ** -0.5))
        for at, each in enumerate(tensors)
    ]


def log_of_sum(factors):
    """Of the two columns' products. Each has an even number of negative factors."""
    return np.logaddexp(*np.log(abs(factors)).sum(axis=0)) - np.log(2) / 2


@pytest.mark.parametrize("bits", PATTERNS, ids=range(3))
def test_an_overlap_and_its_matrix_elements(bits):
    spins, sites = NEAR[list(map(int, bits))], cat_of(np.eye(2), len(bits))
    bra = [BraSite(BlockTensor.from_dense(each.reshape(1, 2, 1)), USERS_AXIS) for each in spins]
    request = Request(("Z3", "Z58", "X10 X20", "Z5 Z50"), bra_digest="spins")
    point = read(reader := Reader(program_of(len(bits), []), request, bra=bra), 0, sites)
    assert repr(read_in_any_order(reader, 0, sites, 0)) == repr(untimed(point))
    alone = overlap_of(bra, [BraSite(site.tensor, USERS_AXIS) for site in sites], 1)
    for found in point.overlap, alone, *map(point.matrix_elements.get, ("Z3", "Z58", "Z5 Z50")):
        assert found.log_magnitude == pytest.approx(log_of_sum(spins), abs=1e-9)
    spins[[10, 20]] = spins[[10, 20], ::-1]
    assert point.matrix_elements["X10 X20"].log_magnitude == pytest.approx(log_of_sum(spins), abs=1e-9)


def test_amplitudes():
    sites, reader = cat_of(NEAR, 60), Reader(program_of(60, []), Request(amplitudes=PATTERNS))
    point = read(reader, 0, sites)
    assert repr(read_in_any_order(reader, 0, sites, 0)) == repr(untimed(point))
    for bits in PATTERNS:
        expected = log_of_sum(NEAR.T[list(map(int, bits))])
        assert point.amplitudes[bits].log_magnitude == pytest.approx(expected, abs=1e-9)


def test_the_overlap_of_a_ghz_circuit():
    tilted, circuit = [np.cos(0.1), np.sin(0.1)], QuantumCircuit(1200)
    spins = np.array([tilted[::-1]] * 800 + [tilted] * 400)
    circuit.h(0)
    circuit.cx(range(1199), range(1, 1200))
    circuit.barrier()
    bra = list(spins.reshape(-1, 1, 2, 1))
    series = bondchain.run(circuit, 4, "Z0", bra=bra, at_barriers=True, progress=False).series
    assert series.log_overlap[-1] == pytest.approx(log_of_sum(spins), abs=1e-9)
