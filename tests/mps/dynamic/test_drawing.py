import math
from collections import defaultdict
from functools import reduce
from itertools import cycle
from operator import attrgetter
from unittest.mock import Mock

import numpy as np
import pytest
from scipy.linalg import expm
from scipy.stats import chisquare

from bondchain.mps.dynamic import drawing
from bondchain.mps.dynamic.expressions import Formula, Register, evaluate
from bondchain.mps.dynamic.recipes import Recipe
from bondchain.mps.gate import Truncation
from bondchain.mps.pages import DRAWN_SLOT, SLOT_LIMIT
from bondchain.mps.site import zero_site
from bondchain.mps.tiles import TileLoop, TilePace, run_to_end
from bondchain.readout.request import Request
from bondchain.readout.short_strings import site_digest
from bondchain.reference.loop import run_reference
from tests.mps.dynamic.chains import CX, ONE, PAULIS, Chain, H, X, Y, Z, damping, haar, on_left, random_chain

PACE = TilePace(1, 1, 1, 1, 0)


def run(program, number=0, max_bond=64, start_bits=""):
    sites = [zero_site(index, start_bits) for index in range(program.site_count)]
    return run_to_end(program.for_trajectory(1, number), sites, Truncation(max_bond), PACE)


def ones_of(sites):
    return frozenset(bit for site in sites for bit in site.bits)


def vector_of(sites):
    return reduce(lambda a, b: np.tensordot(a, b, 1), [site.tensor.dense() for site in sites]).ravel()


def exact_densities(chain, start_bits):
    """For each value of the classical bits, the density matrix times its probability."""
    start = np.eye(2**chain.qubit_count)[int(start_bits, 2)]
    densities = {frozenset(): np.outer(start, start)}

    def applied(density, bond, number):
        whole = np.kron(np.kron(np.eye(2**bond), chain.matrices[number]), np.eye(len(density) >> bond + 2))
        return whole @ density @ whole.conj().T

    for _, bond, number, recipe in chain.gates:
        densities = {ones: applied(density, bond, number) for ones, density in densities.items()}
        for action in recipe.actions if recipe else ():
            before, densities = densities, defaultdict(int)
            for ones, density in before.items():
                if not evaluate(action.condition, ones):
                    densities[ones] += density
                    continue
                for outcome, chance in enumerate(action.chances or [1] * len(action.matrices)):
                    after = applied(density, bond, action.matrices[outcome]) if action.matrices else density
                    densities[ones.union(action.bits * outcome)] += chance * after
    return densities


def all_trajectories(program, start_bits, monkeypatch):
    """Each one's probability and sites. Outcomes are dictated, and their probabilities are the engine's."""
    waiting = [()]

    def pick(_, weights, *place):
        chances = [weight / sum(weights) for weight in weights]
        possible = [outcome for outcome, chance in enumerate(chances) if chance > 1e-13]
        if len(path) < len(dictated):
            outcome = dictated[len(path)]
        else:
            outcome = possible.pop()
            waiting.extend((*path, other) for other in possible)
        path.append(outcome), factors.append(chances[outcome])
        return outcome

    monkeypatch.setattr(drawing.Trajectory, "draw", pick)
    monkeypatch.setattr(drawing.Trajectory, "draw_if_sure", lambda *_: None)
    while waiting:
        dictated, path, factors = waiting.pop(), [], []
        sites = run(program, start_bits=start_bits)
        yield math.prod(factors), sites


@pytest.mark.parametrize("number", range(24))
def test_all_trajectories_together_are_the_density_matrix(number, monkeypatch):
    qubit_count, symmetry = 2 + number % 5, [None, None, "U(1)"][number % 3]
    chain, start_bits = random_chain(number, qubit_count, 3, symmetry), "101010"[:qubit_count]
    found, expected = defaultdict(int), exact_densities(chain, start_bits)
    for chance, sites in all_trajectories(chain.program(), start_bits, monkeypatch):
        found[ones_of(sites)] += chance * np.outer(vector := vector_of(sites), vector.conj())
    for ones in found.keys() | expected.keys():
        np.testing.assert_allclose(found[ones], expected.get(ones, 0), atol=1e-11)


@pytest.mark.parametrize("number", range(8))
def test_the_native_loop_gives_the_bits_of_the_reference(number):
    program = random_chain(number, 9, 40).program()  # It truncates, and each site has several pages.
    points, request = [], Request(seed=1, trajectory=number)
    _, expected = run_reference(program, Truncation(6), request, on_point=points.append)
    assert list(map(site_digest, run(program, number, 6))) == list(map(site_digest, expected))
    assert {bit for bit, value in enumerate(points[-1].bits) if value == "1"} == ones_of(expected) != set()
    assert ones_of(run(program, number + 1, 6)) != ones_of(expected)


@pytest.mark.parametrize("symmetry", [None, "U(1)"])
@pytest.mark.parametrize("number", range(6))
def test_a_loop_that_follows_recipes_leaves_the_totals_of_one_that_stops_for_them(number, symmetry):
    program, truncation = (
        random_chain(number, 9, 20, symmetry).program().for_trajectory(1, number),
        Truncation(6),
    )
    start = [zero_site(index, "101010101") for index in range(9)]
    sites, is_time_up = start, cycle([False, True]).__next__
    while sum(site.clock for site in sites) < program.step_counts.sum():
        sites = run_to_end(
            program, sites, truncation, TilePace(1e-4, 1e-4, 1e-4, 1, 0), should_pause=is_time_up
        )
    expected = run_to_end(program, start, truncation, PACE, loop=TileLoop(program, truncation, 1))
    totals = attrgetter("bits", "surprise", "bond_gates", "history", "discarded_amplitude", "reweighted")
    assert [(site_digest(site), totals(site)) for site in sites] == [
        (site_digest(site), totals(site)) for site in expected
    ]


@pytest.mark.parametrize("error", [KeyboardInterrupt, ZeroDivisionError])
def test_an_error_in_a_draw_comes_out_of_the_kernel(error, monkeypatch):
    chain = Chain(2)
    chain.channels([0])
    monkeypatch.setattr(drawing.Trajectory, "draw", Mock(side_effect=error))
    with pytest.raises(error):
        run(chain.program())
    with pytest.raises(error):
        run_reference(chain.program(), Truncation(2), Request(seed=1))


def test_outcomes_have_their_probabilities_and_are_independent():
    chain, chances = Chain(3), (0.1, 0.2, 0.3, 0.4)
    bits = [(chain.new_bit(), chain.new_bit()) for _ in range(3)]
    first, second, third = (chain.action(chances=chances, bits=own) for own in bits)
    chain.gate(0, recipe=Recipe((first, second), to_left=bits[0] + bits[1]))
    chain.gate(1, recipe=Recipe((third,), to_left=bits[2]))
    program = chain.program()
    outcomes = [sum(1 << bit for bit in ones_of(run(program, number))) for number in range(5000)]
    expected = 5000 * reduce(np.kron, [chances] * 3)
    assert chisquare(np.bincount(outcomes, minlength=64), expected).pvalue > 1e-3


def test_the_far_end_of_a_measured_ghz_state_agrees():
    chain = Chain(200)
    for bond in range(199):
        chain.gate(bond, CX if bond else CX @ np.kron(H, ONE))
    chain.channels([120]), chain.channels([0]), chain.channels([199])
    program = chain.program()
    assert {ones_of(run(program, number)) for number in range(20)} == {frozenset(), frozenset({0, 1, 2})}


def test_teleportation_down_a_long_chain_has_fidelity_one():
    chain, message, bell = Chain(101), haar(np.random.default_rng(0), 2), CX @ np.kron(H, ONE)
    chain.gate(0, np.kron(message, ONE))
    for bond in [*range(1, 100, 2), *range(0, 100, 2)]:
        chain.gate(bond, bell if bond % 2 else bell.conj().T)
    bits = chain.channels(range(100))
    for bond in range(100):
        chain.carry(bits[: bond + 1], bond, bond + 1)
    for pauli, own in (X, bits[1::2]), (Z, bits[::2]):
        chain.conditional(100, pauli, Formula("^", tuple(Register((bit,)) for bit in own)))
    program = chain.program()
    for number in range(5):
        assert abs(np.vdot(message[:, 0], vector_of(run(program, number)[100:]))) == pytest.approx(1, 1e-12)


def weak_chain(hop, between):
    chain = Chain(10)
    for step in range(60):
        for bond in [*range(0, 9, 2), *range(1, 9, 2)]:
            chain.gate(bond, expm(-1j * (0.6 if step < 6 else 0.01) * hop))
        if step % 10 == 9:
            between(chain)
    return chain


def test_staircases_leave_the_chain_canonical_among_weak_gates():
    hop = np.kron(Z, Z) + np.kron(X, ONE) + 0.7 * np.kron(ONE, Y)
    sites = run(weak_chain(hop, lambda chain: chain.channels([3, 6], damping(0.4))).program())
    vector = vector_of(sites)
    for site in sites:
        values = np.linalg.svd(vector.reshape(2**site.index, -1), compute_uv=False)
        np.testing.assert_allclose(site.schmidt**2, values[: len(site.schmidt)] ** 2, atol=1e-12)


def test_measurements_and_noise_that_respect_a_charge_keep_its_blocks():
    def between(chain):
        chain.channels([4]), chain.channels([1, 9], damping(0.2))
        chain.gate(5, recipe=Recipe((chain.action(on_left([ONE, Z]), chances=(0.5, 0.5)),)))

    program = weak_chain(sum(np.kron(pauli, pauli) for pauli in PAULIS[1:]), between).program()
    for number in range(4):
        sites = run(program, number, start_bits="01" * 5)
        assert len({index.bit_count() for index in np.flatnonzero(vector_of(sites)).tolist()}) == 1
        assert sites[6].tensor.fill < 0.5


def test_an_unlikely_outcome_does_not_wipe_out_the_state(monkeypatch):
    chain = Chain(2)
    chain.gate(0, CX @ np.kron(expm(1e-5j * Y), ONE)), chain.channels([0])
    monkeypatch.setattr(drawing.Trajectory, "draw", lambda *_: 1)
    sites = run(chain.program())
    assert abs(vector_of(sites)[3]) == pytest.approx(1) and not sites[1].wipeouts


@pytest.mark.parametrize("symmetry", [None, "U(1)"])
def test_steps_that_split_one_site_give_the_state_of_those_that_split_two(symmetry, monkeypatch):
    chain, start_bits = random_chain(5, 10, 12, symmetry), "01" * 5
    slots = np.concatenate([chain.program().page(site, 0).slots for site in range(10)])
    assert set(slots % DRAWN_SLOT // SLOT_LIMIT) == {0, 1, 2}
    found = run(chain.program(), start_bits=start_bits)
    monkeypatch.setattr(drawing, "one_site_mark", lambda *_: 0)
    expected = run(chain.program(), start_bits=start_bits)
    np.testing.assert_allclose(vector_of(found), vector_of(expected), atol=1e-7)
    assert [site.tensor.fill for site in found] == [site.tensor.fill for site in expected]
