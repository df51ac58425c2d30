"""Environments that cross sites sector by sector give the bits of whole crossings, and the true values."""

from collections import Counter

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import Truncation
from bondchain.mps.site import zero_site
from bondchain.mps.tensor import BlockTensor
from bondchain.readout import memory, traversal
from bondchain.readout.reading import Reader, WalkRoom
from bondchain.readout.request import Request
from bondchain.readout.step_queue import read
from bondchain.readout.steps import LEFT, Purpose, Sectors
from bondchain.reference.loop import run_reference
from tests.mps.oracles import program_of, untimed
from tests.mps.spread.test_any_dealing import ALL_KINDS, circuit
from tests.readout.test_reading import everything, read_in_any_order

QUBITS = 16


def state_of(kind, max_bond):
    start, gates = circuit(kind, QUBITS, 8)
    program = program_of(QUBITS, [(layer, *gate[1:]) for layer, gate in enumerate(gates)])
    first = [zero_site(index, start) for index in range(QUBITS)]
    return program, run_reference(program, Truncation(max_bond), start=first)[1]


@pytest.mark.parametrize(("max_bond", "large_from"), [(40, 0), (40, 2**20), (12, 200)])
@pytest.mark.parametrize("kind", ALL_KINDS)
def test_any_order_of_sectors_gives_the_point_of_one_process(kind, max_bond, large_from, monkeypatch):
    program, sites = state_of(kind, max_bond)
    request = replace(everything(QUBITS), probes=True, amplitudes=(circuit(kind, QUBITS, 8)[0],))
    closed = Counter()
    rescaled = read(Reader(program, request), program.depth, sites)
    monkeypatch.setattr(traversal, "LEAST_UNSCALED_BOND", 8)
    monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", large_from)
    reader = Reader(program, request, WalkRoom(2**16, max_bond))
    whole = untimed(read(reader, program.depth, sites))

    def watch(step):
        if isinstance(body := step.piece.body, Sectors) and body.unclosed:
            closed[body.side, step.piece.site] += 1

    for seed in range(2):
        assert read_in_any_order(reader, program.depth, sites, seed, watch) == whole
    if max_bond == 40 and not large_from and kind != "broken U(1)":
        assert (max(closed.values(), default=0) > 4) == ("U(1)" in kind)
    assert whole.observables == pytest.approx(rescaled.observables, abs=1e-12)
    assert np.allclose(whole.entropies, rescaled.entropies, atol=1e-9)
    logs = [[each.log_magnitude or 0 for each in point.amplitudes.values()] for point in (whole, rescaled)]
    assert np.allclose(*logs, atol=1e-12)


@pytest.mark.parametrize("emptied", [{0}, {1}, {1, 2}, set(range(9))])
def test_sectors_to_which_no_block_leads_hold_nothing_up(emptied, monkeypatch):
    program, sites = state_of("U(1)", 40)
    tensor = sites[7].tensor
    blocks = [own for own in tensor.blocks() if own.right not in emptied]
    blocks = blocks or [next(own._replace(matrix=0 * own.matrix) for own in tensor.blocks())]
    sites[7] = replace(sites[7], tensor=BlockTensor.from_blocks(*tensor.pattern[:2], blocks))
    monkeypatch.setattr(traversal, "LEAST_UNSCALED_BOND", 8)
    monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", 0)
    reader, absent = Reader(program, everything(QUBITS), WalkRoom(2**16, 40)), []

    def watch(step):
        if isinstance(body := step.piece.body, Sectors) and body.unclosed:
            absent.extend(not block.size for block in body.near.values())

    whole = untimed(read(reader, program.depth, sites))
    assert read_in_any_order(reader, program.depth, sites, 0, watch) == whole and any(absent)


@pytest.mark.parametrize(("large_from", "shots"), [(0, 5), (0, 700), (200, 700), (2**20, 700)])
@pytest.mark.parametrize("kind", ALL_KINDS)
def test_samples_alone_need_no_left_traversal_and_are_the_same(kind, large_from, shots, monkeypatch):
    (program, sites), request = state_of(kind, 40), Request(("I0",), shots=shots, seed=1)
    monkeypatch.setattr(traversal, "LEAST_UNSCALED_BOND", 8)
    monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", large_from)
    reader = Reader(program, request, WalkRoom(2**16, 40))
    assert not reader.reading(Purpose.FINAL, program.depth).traversals[LEFT].sites
    whole = untimed(read(reader, program.depth, sites))
    assert read_in_any_order(reader, program.depth, sites, 0) == whole
    with_values = read(Reader(program, replace(request, observables=("Z0",))), program.depth, sites)
    assert whole.samples == with_values.samples
