"""Readings of thousands of tiny sectors or branches take memory by what they hold, and claim all of it."""

from functools import cache

import numpy as np
import pytest

from bondchain.errors import OutOfMemory
from bondchain.mps.contraction import Contractions
from bondchain.mps.gate import Truncation
from bondchain.mps.site import Site
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.protocol.failures import classify
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.readout.step_queue import read
from bondchain.reference.loop import run_reference
from bondchain.system.claims import granting
from tests.mps.oracles import brickwork, program_of

PAIRS = 12


@cache
def nested_pairs():
    """Qubit i and the i-th from the end are a Bell pair. Each state of each bond is a sector of its own."""
    opening, closing = [], []
    for index in range(PAIRS):
        bond = 2**index
        places = [(a, qubit, 2 * a + qubit) for a in range(bond) for qubit in (0, 1)]
        forth = [Block(*place, np.full((1, 1), 0.5**0.5, complex)) for place in places]
        back = [Block(*place[::-1], np.ones((1, 1), complex)) for place in places]
        opening.append(BlockTensor.from_blocks([1] * bond, [1] * 2 * bond, forth))
        closing.append(BlockTensor.from_blocks([1] * 2 * bond, [1] * bond, back))
    tensors = enumerate(opening + closing[::-1])
    return [Site(index, each, np.full(each.shape[0], each.shape[0] ** -0.5)) for index, each in tensors]


def read_pairs(request, limit_bytes):
    program = program_of(2 * PAIRS, [])
    with granting(0, lambda least, most: limit_bytes):
        return read(Reader(program, request), program.depth, nested_pairs())


def test_thousands_of_sectors_are_read_in_little_memory():
    names = f"Z0 Z{2 * PAIRS - 1}", f"Y{PAIRS - 2} Y{PAIRS + 1}", f"Z0 Z{PAIRS}"
    point = read_pairs(Request(names), 2**25)
    assert [point.observables[name] for name in names] == pytest.approx([1, -1, 0])


def test_samples_of_thousands_of_sectors_are_drawn_in_little_memory():
    bits = np.array([list(map(int, shot)) for shot in read_pairs(Request(shots=500, seed=1), 2**28).samples])
    assert len(bits) == 500 and np.array_equal(bits, bits[:, ::-1])
    assert abs(bits.mean(axis=0) - 0.5).max() < 0.1


def read_density_matrix(ask):
    program = program_of(28, brickwork(28, 8))
    _, sites = run_reference(program, Truncation(24))
    with granting(0, ask):
        read(Reader(program, Request(density_matrices=("5 6 7 8 9 10 22",))), program.depth, sites)


def test_the_small_products_of_a_density_matrix_are_claimed_once_they_add_up(monkeypatch):
    made_bytes, run = [0], Contractions.run  # From each claim to the next.

    def counted_run(work, threads=1):
        results = run(work, threads)
        made_bytes[-1] += sum(made[2].nbytes for made in results[0] if made)
        return results

    def ask(least_bytes, most_bytes):
        made_bytes.append(0)
        return most_bytes

    monkeypatch.setattr(Contractions, "run", counted_run)
    read_density_matrix(ask)
    assert sum(made_bytes) > 2**28 and max(made_bytes) < 2**26


def test_a_refusal_counts_the_branches_that_are_held():
    grants = iter([2**24] * 10)

    def ask(least_bytes, most_bytes):
        if granted := next(grants, 0):
            return granted
        raise OutOfMemory(least_bytes, 0, 2**26, False)

    with pytest.raises(OutOfMemory) as refusal:
        read_density_matrix(ask)
    assert classify(refusal.value).kind == "too large"
