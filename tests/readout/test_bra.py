"""Matrix elements with a bra, driven the way a cluster drives them."""

import msgspec
import numpy as np
import pytest

from bondchain.mps.gate import Truncation
from bondchain.readout import memory, reading
from bondchain.readout.bra import as_bra
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.readout.step_queue import read
from bondchain.readout.steps import WalkState
from tests.mps import symmetries
from tests.mps.oracles import program_of, random_strings, untimed
from tests.readout.test_reading import evolved, memory_taken, read_in_any_order


def test_many_strings_with_the_state_as_its_own_bra_are_its_means():
    program, sites = evolved(11, 14, 5)
    request = Request(random_strings(11, 400, np.random.default_rng(0)), bra_digest="own")
    point = read(Reader(program, request, bra=list(map(as_bra, sites))), 14, sites)
    elements = {name: complex(each) for name, each in point.matrix_elements.items()}
    assert elements == pytest.approx(point.observables, abs=1e-12)


@pytest.mark.parametrize(("count", "of_ket", "of_bra"), [(6, 3, 8), (16, 9, 100), (16, 100, 30), (67, 7, 2)])
def test_bits_depend_on_no_order_and_each_step_declares_its_memory(monkeypatch, count, of_ket, of_bra):
    (program, sites), (_, bra) = evolved(count, 9, of_ket), evolved(count, 8, of_bra)
    request = Request(random_strings(count, 45, np.random.default_rng(0), 40), bra_digest="other")
    reader = Reader(program, request, bra=list(map(as_bra, bra)))

    def watch(step):
        declared = reader.reading(step.piece.purpose, 9).workspace_bytes(step)
        assert not step.bra or memory_taken(reader, step) <= declared + 2**18

    expected = msgspec.msgpack.encode(untimed(read(reader, 9, sites)))
    for seed in range(2):
        assert msgspec.msgpack.encode(read_in_any_order(reader, 9, sites, seed, watch)) == expected
    monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", 0)
    monkeypatch.setattr(reading, "LONG_WALKS_BYTES", 0)  # So that only one walk is under way at a time.
    assert msgspec.msgpack.encode(read_in_any_order(reader, 9, sites, 0)) == expected


@pytest.mark.parametrize("wanted", [{"bra_digest": "other"}, {"charge_distributions": ("10",)}])
def test_a_walk_over_a_state_with_a_charge_carries_no_more_than_one_environments_blocks(wanted):
    circuits = (symmetries.symmetric_brickwork("U(1)", 16, 14, seed) for seed in range(2))
    sites, bra = (symmetries.evolved("U(1)", 16, circuit, Truncation(64)) for circuit in circuits)
    reader, carried = Reader(program_of(16, []), Request(**wanted), bra=list(map(as_bra, bra))), [0]

    def watch(step):
        if isinstance(step.piece.body, WalkState):
            carried.append(sum(each.data.size for each in step.piece.body.environments))

    for seed in range(4):
        read_in_any_order(reader, 0, sites, seed, watch)
    assert 100 < max(carried) < 0.4 * 64**2


@pytest.mark.parametrize("wanted", [{"bra_digest": "own"}, {"amplitudes": ("0" * 11,)}])
def test_no_halves_are_kept_for_walks_that_read_none(wanted):
    program, sites = evolved(11, 14, 5)
    reader, with_halves = (
        Reader(program, Request(("Z5",), exact_readout=True, **wanted), bra=list(map(as_bra, sites))),
        set(),
    )

    def watch(step):
        with_halves.update(each.site.index for each in step.sites if any(own.half for own in each.crossed))

    read_in_any_order(reader, 14, sites, 0, watch)
    assert with_halves == {5}
