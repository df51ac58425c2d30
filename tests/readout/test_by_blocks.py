"""However the terms of spread sites are dealt, their rows add up to the bits of the whole sites' rows."""

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.basis import USERS_AXIS
from bondchain.mps.gate import Truncation
from bondchain.mps.site import zero_site
from bondchain.mps.views import Wanted, view_of
from bondchain.readout import by_blocks
from bondchain.readout.by_blocks import TermReader, deal_terms, joined, terms_of
from bondchain.readout.local import PAIR_ROW, rows_of
from tests.mps.oracles import program_of
from tests.mps.spread.dealt import Group
from tests.mps.spread.test_any_dealing import ALL_KINDS, circuit
from tests.mps.symmetries import charged_gate


def spread_by(group, sites, gates, truncation):
    program = program_of(len(sites), [(layer, *gate[1:]) for layer, gate in enumerate(gates)])
    headers = list(map(group.spread, sites))
    for _, bond, _ in gates:
        headers[bond : bond + 2] = group.advance(program, *headers[bond : bond + 2], truncation)
    return headers


def read_in_terms(group, headers, flips, bytes_per_s):
    """Gives the rows, and the bytes that have crossed between nodes."""
    terms, rows, crossed_bytes = terms_of(headers, flips), b"", 0
    for node, own in deal_terms(
        headers, terms, [hand.node for hand in group.hands], 1.0, bytes_per_s
    ).items():
        reader = TermReader(headers, own, node)
        for number in group.rng.permutation(len(reader.excerpts)):
            excerpt = reader.excerpts[number]
            reader.take_blocks(excerpt.number, group.fetched(excerpt, node))
            crossed_bytes += excerpt.size_bytes * (excerpt.holder != node)
            while reader.waves and reader.is_ready:
                reader.read_wave(int(group.rng.integers(1, 3)))
        assert not (reader.waves or reader.held_bytes(node))
        rows += reader.rows
    return joined(headers, terms, rows), crossed_bytes


def diagonal(pair_row):
    return np.einsum("sstt->st", np.frombuffer(pair_row, PAIR_ROW)["density"][0]).tobytes()


def compare(group, headers):
    views = [view_of(group.gathered(header), USERS_AXIS) for header in headers]
    for index, bytes_per_s in ((index, speed) for index in range(len(headers)) for speed in (1.0, 1e15)):
        whole = rows_of([views[index]], 1, Wanted.BLOCK_WEIGHTS, 1).of_blocks
        assert read_in_terms(group, headers[index : index + 1], True, bytes_per_s)[0] == whole
        if len(pair := headers[index : index + 2]) == 2:
            whole = rows_of(views[index : index + 2], 0, Wanted.NOTHING, 1).of_pairs
            assert read_in_terms(group, pair, True, bytes_per_s)[0] == whole
            assert diagonal(read_in_terms(group, pair, False, bytes_per_s)[0]) == diagonal(whole)


@pytest.mark.parametrize("kind", ALL_KINDS)
def test_any_dealing_of_terms_gives_the_bits_of_whole_sites(kind, monkeypatch):
    monkeypatch.setattr(by_blocks, "LEAST_WAVE_BYTES", 0)
    group, (start, gates) = Group(3, np.random.default_rng(1)), circuit(kind, 14, 12)
    sites = [zero_site(index, start) for index in range(14)]
    compare(group, spread_by(group, sites, gates, Truncation(40, rule="compensated")))


@pytest.mark.parametrize("precision", ["auto", "double"])
def test_sliced_blocks_are_read_with_those_bits_too(precision):
    group, (left, right, matrix) = Group(3, np.random.default_rng(2)), charged_gate([40, 170, 160, 30])
    sites = [replace(left, index=0), replace(right, index=1, discarded=1.0)]
    headers = spread_by(
        group, sites, [(0, 0, matrix)], Truncation(400, precision=precision, rule="compensated")
    )
    assert any(bundle.sheaf for bundle in headers[0].spread.bundles)
    compare(group, headers)


def test_no_block_moves_for_single_qubits_or_for_zz_on_the_bond_of_the_last_gate():
    group, (start, gates) = Group(3, np.random.default_rng(3)), circuit("two U(1)", 16, 12)
    gates = gates[: max(at for at, gate in enumerate(gates) if gate[1] == 7) + 1]
    pair = spread_by(group, [zero_site(index, start) for index in range(16)], gates, Truncation(48))[7:9]
    assert len(pair[0].spread.holders) > 1
    assert [read_in_terms(group, own, False, 1.0)[1] for own in (pair[:1], pair[1:], pair)] == [0, 0, 0]
