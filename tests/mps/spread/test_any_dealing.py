"""A gate needs no whole site: however it is dealt, its parts' reports add up to the bits of the whole gate.

Each part is sent only its own blocks, and the owner plans, cuts and finishes from headers.
"""

from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import RULES, Truncation, advance, apply_gate
from bondchain.mps.site import zero_site
from bondchain.mps.spread import bundles
from bondchain.mps.spread.orders import Tally
from tests.mps.oracles import brickwork, program_of
from tests.mps.pairs import bits
from tests.mps.spread.dealt import Group, as_program
from tests.mps.symmetries import KINDS, start_bits, symmetric_brickwork

ALL_KINDS = "none", "two U(1)", "broken U(1)", *KINDS
SETTINGS = {
    "a cap": lambda bond: {"max_bond": bond},
    "a cap, in double precision": lambda bond: {"max_bond": bond, "precision": "double"},
    "a high threshold": lambda _: {"max_bond": 2**20, "threshold": 1e-3},
    "a low threshold": lambda _: {"max_bond": 2**20, "threshold": 1e-7},
    "only the cutoff": lambda _: {"max_bond": 2**20, "cutoff": 2e-15},
}
NEARLY_IDLE = np.diag(np.exp([0, 0, 0, 1e-9j]))  # Its loss is within the rounding of a gate's weights.


def with_both_charges(qubit_count, depth):
    """Hops within each of two species, which share the sites by turns: their two counts are conserved."""
    swap, gates = np.eye(4)[[0, 2, 1, 3]], []
    hops = iter(matrix for _, _, matrix in symmetric_brickwork("U(1)", qubit_count, 2 * depth))
    for step in range(depth // 2):
        for first in range(step % 2 * 2, qubit_count - 3, 4):
            gates += [(0, first + 1, swap), (0, first, next(hops)), (0, first + 2, next(hops))]
            gates.append((0, first + 1, swap))
    return gates


def circuit(kind, qubit_count, depth):
    """Its start, and its gates."""
    if kind == "none":
        return "0" * qubit_count, brickwork(qubit_count, depth, 0)
    if kind == "two U(1)":
        return ("0110" * qubit_count)[:qubit_count], with_both_charges(qubit_count, 2 * depth)
    if kind == "broken U(1)":  # A strip then has several blocks, whose probes belong together.
        gates = symmetric_brickwork("U(1)", qubit_count, depth)
        turn = np.kron(np.eye(2), [[0.8, 0.6], [-0.6, 0.8]])
        gates = [(layer, bond, matrix @ turn if bond == layer else matrix) for layer, bond, matrix in gates]
        return start_bits("U(1)", qubit_count), gates
    return start_bits(kind, qubit_count), symmetric_brickwork(kind, qubit_count, depth)


@cache
def gates_met(kind, qubit_count, depth, cap):
    """The gates of a truncated run, each with its two sites."""
    start, gates = circuit(kind, qubit_count, depth)
    sites, met = [zero_site(index, start) for index in range(qubit_count)], []
    for layer, (_, bond, matrix) in enumerate(gates):
        met.append((*sites[bond : bond + 2], matrix))
        sites[bond : bond + 2] = apply_gate(*met[-1], layer, Truncation(cap, precision="double"))
    return met


@pytest.fixture
def group(monkeypatch):
    monkeypatch.setattr(bundles, "MOST_EXCERPT_BYTES", 20_000)
    return Group(4, np.random.default_rng(0))


def compare(gates, group):
    """Returns how many of the gates found a reweighting."""
    reweighted_count = 0
    for left, right, matrix in gates:
        rounded = replace(left, tensor=replace(left.tensor, data=left.tensor.data.astype(np.complex64)))
        for gate in (left, right, NEARLY_IDLE), (rounded, right, matrix), (left, right, matrix):
            whole = compare_with_all_settings(gate, group)
        reweighted_count += whole[1].reweighted > 1e-6
    return reweighted_count


def compare_with_all_settings(gate, group):
    program, left, right = as_program(gate)
    right = replace(right, reweighted=0.0, blurred=0.0, single_precision_misses=0.0)
    for settings in SETTINGS.values():
        for rule in RULES:
            arguments = program, left, right, Truncation(**settings(len(right.schmidt)), rule=rule)
            whole = advance(*arguments)
            assert bits(group.advance_whole(*arguments)) == bits(whole)
    return whole


@pytest.mark.parametrize("kind", ALL_KINDS)
def test_any_dealing_of_components_gives_the_bits_of_the_whole_gate(kind, group):
    assert compare(gates_met(kind, 16, 14, 64)[3::17], group)
    assert {tally for tally, *_ in group.seen} == set(Tally)


@pytest.mark.parametrize(("kind", "cap"), [("none", 270), ("Z2", 300)])
def test_any_dealing_of_slices_gives_the_bits_of_the_whole_gate(kind, cap, group):
    assert compare([gates_met(kind, 20, 16, cap)[-5]], group)
    wanted = {(tally, is_single, True) for tally in Tally for is_single in (False, True)}
    assert wanted <= set(group.seen)


def compare_chain(gates, sites, truncation, group):
    """Each gate reads what the last ones have left in bundles. Gives the whole run's sites."""
    program = program_of(len(sites), [(layer, *gate[1:]) for layer, gate in enumerate(gates)])
    sites, headers = list(sites), list(map(group.spread, sites))
    for _, bond, _ in gates:
        pair = slice(bond, bond + 2)
        sites[pair] = advance(program, *sites[pair], truncation)
        headers[pair] = group.advance(program, *headers[pair], truncation)
        assert bits(map(group.gathered, headers[pair])) == bits(sites[pair])
        assert [header.site.tensor.nbytes for header in headers[pair]] == [
            s.tensor.nbytes for s in sites[pair]
        ]
    return sites


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize("limits", [(48, 0), (2**20, 1e-5)], ids=["a cap", "a threshold"])
@pytest.mark.parametrize("kind", ALL_KINDS)
def test_a_whole_circuit_runs_on_bundles_with_the_bits_of_whole_gates(kind, limits, rule, group):
    start, gates = circuit(kind, 14, 12)
    truncation = Truncation(limits[0], rule=rule, threshold=limits[1])
    sites = compare_chain(gates, [zero_site(index, start) for index in range(14)], truncation, group)
    assert sum(site.bond_gates for site in sites) == len(gates)


def test_a_spread_gate_has_only_its_share_of_the_chains_drift(group, monkeypatch):
    (start, gates), truncation = circuit("none", 14, 12), Truncation(2**20, threshold=1e-5)
    monkeypatch.setattr("bondchain.mps.gate.SHARING_SITES", 0.5)
    sites = compare_chain(gates, [zero_site(index, start) for index in range(14)], truncation, group)
    assert 0 < max(site.blurred for site in sites) <= 1e-4 * 0.5 / 14


@pytest.mark.parametrize("precision", ["auto", "double"])
@pytest.mark.parametrize(("kind", "cap"), [("none", 270), ("Z2", 300)])
def test_slices_read_what_slices_have_written(kind, cap, precision, group):
    met = gates_met(kind, 20, 16, cap)
    (*first, matrix), (*second, other) = met[-6:-4]
    sites = [replace(s, index=i, clock=0, layer=0, history=0) for i, s in enumerate([*first, *second])]
    gates = [(0, bond, each) for each in (matrix, other) for bond in (0, 2, 1, 1)]
    compare_chain(gates, sites, Truncation(cap - 20, precision=precision, rule="compensated"), group)
    assert group.seen[Tally.KEPT_WEIGHTS, precision == "auto", True]
