"""A gate needs no whole site: however it is dealt, its parts' reports add up to the bits of the whole gate.

Each part is sent only its own blocks. The owner plans, cuts and finishes from sites whose entries are NaN.
"""

from collections import Counter
from functools import cache

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.gate import RULES, Truncation, advance, apply_gate, site_for_kernel
from bondchain.mps.loans import Round, owner, plan_gate
from bondchain.mps.loans.parcels import unpack
from bondchain.mps.loans.parts import GatePart
from bondchain.mps.loans.slicing import FIRST_STAGES
from bondchain.mps.loans.steps import StepOrder, Tally
from bondchain.mps.site import zero_site
from tests.mps.loans.lent import as_program, lend
from tests.mps.oracles import brickwork
from tests.mps.pairs import bits
from tests.mps.symmetries import KINDS, start_bits, symmetric_brickwork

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
def deal_at_random(monkeypatch):
    """Gives a function that computes a gate in parts that are drawn. It counts what its steps were like."""
    rng, seen = np.random.default_rng(0), Counter()

    def cut_into_parts(attempt, components, *_):
        parts, bundles = [], {}
        for own in components:
            if own.can_be_sliced(attempt.route) and rng.random() < 0.8:
                count, stage = int(rng.integers(2, 6)), FIRST_STAGES[rng.integers(3)]
                parts += [GatePart(attempt, [own], index, count, stage) for index in range(count)]
            else:
                bundles.setdefault(rng.integers(len(components)), []).append(own)
        parts += [GatePart(attempt, bundle) for bundle in bundles.values()]
        return [parts[index] for index in rng.permutation(len(parts))]

    def header_for_kernel(site, page):
        blank = replace(site.tensor, data=np.full_like(site.tensor.data, np.nan))
        return site_for_kernel(replace(site, tensor=blank), page)

    def in_parts(program, left, right, truncation):
        round_, held = plan_gate(program, left, right, truncation, 1), {}
        while isinstance(round_, Round):
            for step in round_.steps:
                order, _ = unpack(round_.request(step.part, False), StepOrder)
                seen[order.tally, order.terms.is_single, order.terms.slice_count > 1] += 1
                own = held.get(step.part) if rng.random() < 0.8 else None
                answer, held[step.part] = lend(round_, step, own, int(rng.integers(1, 3)))
                round_.accept(step.part, answer)
            round_ = round_.proceed(1)
        return round_

    monkeypatch.setattr(owner, "cut_into_parts", cut_into_parts)
    monkeypatch.setattr(owner, "site_for_kernel", header_for_kernel)
    in_parts.seen = seen
    return in_parts


def compare(gates, in_parts):
    """Returns how many of the gates found a reweighting."""
    reweighted_count = 0
    for left, right, matrix in gates:
        rounded = replace(left, tensor=replace(left.tensor, data=left.tensor.data.astype(np.complex64)))
        for gate in (left, right, NEARLY_IDLE), (rounded, right, matrix), (left, right, matrix):
            whole = compare_with_all_settings(gate, in_parts)
        reweighted_count += whole[1].reweighted > 1e-6
    return reweighted_count


def compare_with_all_settings(gate, in_parts):
    program, left, right = as_program(gate)
    right = replace(right, reweighted=0.0, blurred=0.0, single_precision_misses=0.0)
    for settings in SETTINGS.values():
        for rule in RULES:
            arguments = program, left, right, Truncation(**settings(len(right.schmidt)), rule=rule)
            whole = advance(*arguments)
            assert bits(in_parts(*arguments)) == bits(whole)
    return whole


@pytest.mark.parametrize("kind", ["none", "two U(1)", "broken U(1)", *KINDS])
def test_any_dealing_of_components_gives_the_bits_of_the_whole_gate(kind, deal_at_random):
    assert compare(gates_met(kind, 16, 14, 64)[3::17], deal_at_random)
    assert {tally for tally, *_ in deal_at_random.seen} == set(Tally)


@pytest.mark.parametrize(("kind", "cap"), [("none", 270), ("Z2", 300)])
def test_so_does_any_dealing_of_slices(kind, cap, deal_at_random):
    assert compare([gates_met(kind, 20, 16, cap)[-5]], deal_at_random)
    wanted = {(tally, is_single, True) for tally in Tally for is_single in (False, True)}
    assert wanted <= set(deal_at_random.seen)
