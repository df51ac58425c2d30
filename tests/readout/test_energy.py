"""The energy and the variance of a cooling run, for terms of any shape."""

import tracemalloc
from itertools import combinations

import numpy as np
import pytest
from qiskit.quantum_info import SparsePauliOp

from bondchain.mps.contraction import IDENTITY
from bondchain.mps.native import watching
from bondchain.mps.site import zero_site
from bondchain.mps.watch import Stopped, Watch
from bondchain.readout.branches import BranchMove, Crossing, cross_site
from bondchain.readout.environment import OUTERMOST
from bondchain.readout.ladders import MATRICES
from bondchain.readout.steps import LEFT
from bondchain.readout.term_states import DONE, UNBEGUN, TermStates


def matrix_of(states, count):
    open_terms = {UNBEGUN: np.eye(1)}
    for site in range(count):
        beyond = {}
        for state, matrix in open_terms.items():
            for move in states.moves(site, state):
                made = move.weight * np.kron(MATRICES[move.letter], matrix)
                beyond[move.state] = beyond.get(move.state, 0) + made
        open_terms = beyond
        assert len(open_terms) <= states.most_count
    return open_terms[DONE]


@pytest.mark.parametrize("seed", range(30))
def test_the_states_spell_out_the_sum(seed):
    """Many terms end on one site, and some come twice."""
    rng, count, terms = np.random.default_rng(seed), 7, []
    for _ in range(rng.integers(1, 40)):
        sites = sorted(
            {*rng.choice(count, rng.integers(1, 4)).tolist(), *[count - 1 - seed % 2] * (seed % 3 > 0)}
        )
        letters = [*rng.choice(list("XYZ"), len(sites) - 1), "Z"]
        terms.append((rng.normal(), tuple(zip(sites, map(str, letters), strict=True))))
    terms += terms[::3]
    listed = [("".join(each[1] for each in own), [each[0] for each in own], weight) for weight, own in terms]
    exact = SparsePauliOp.from_sparse_list(listed, count).to_matrix()
    assert matrix_of(TermStates(terms, count), count) == pytest.approx(exact, abs=1e-12)


@pytest.mark.parametrize("centre", [0, 2000, 3999])
def test_one_spin_that_is_coupled_to_thousands_needs_few_states_and_little_memory(centre):
    terms = [(1.0, tuple(sorted([(centre, "Z"), (at, "Z")]))) for at in range(4000) if at != centre]
    tracemalloc.start()
    states = TermStates(terms, 4000)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert states.most_count == 3 and peak_bytes < 1000 * len(terms)


def test_spins_that_are_all_coupled_need_a_state_each():
    terms = [(1.0, ((first, "Z"), (second, "Z"))) for first, second in combinations(range(100), 2)]
    assert TermStates(terms, 100).most_count <= 102


def test_small_branches_count_their_work_and_can_be_stopped():
    tensor, watch = zero_site(0).tensor, Watch()
    crossing, moves = Crossing(LEFT, tensor, tensor), {0: [BranchMove(0, IDENTITY)]}
    with watching(watch):
        cross_site(crossing, {0: OUTERMOST}, moves, 1)
        assert watch.term_count
        watch.stop()
        with pytest.raises(Stopped):
            cross_site(crossing, {0: OUTERMOST}, moves, 1)
