"""Compensated truncation: the kernel against the rule in NumPy, and whole runs against state vectors."""

from functools import partial

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from scipy.linalg import expm

from bondchain.errors import BadInput
from bondchain.mps.gate import RULES, Truncation, apply_gate
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.mps.tiles import TilePace, run_to_end
from bondchain.mps.update import MOST_GAIN, update
from bondchain.readout.request import check_truncation
from bondchain.reference.loop import run_reference
from tests.mps.dynamic.chains import Chain, X, Z, damping, haar
from tests.mps.oracles import dense, program_of
from tests.mps.pairs import bits, branching_state, canonical_sites, noise, random_gate
from tests.mps.symmetries import KINDS, charged_gate, evolved, symmetric_brickwork

compensated = partial(Truncation, rule="compensated")


def state_of(schmidt, left, right):
    return np.tensordot(schmidt[:, None, None] * left, right, 1)


def assert_follows_the_rule(left, right, matrix, truncation, to_within=1e-9):
    tensors = left.tensor.dense(), right.tensor.dense()
    expected = update(left.schmidt, *tensors, matrix, truncation.max_bond, truncation.cutoff, True)
    new = apply_gate(left, right, matrix, 0, truncation)
    found = state_of(left.schmidt, *(site.tensor.dense() for site in new))
    assert np.allclose(found, state_of(left.schmidt, expected.left, expected.right), rtol=0, atol=to_within)
    assert new[1].discarded - right.discarded == pytest.approx(expected.discarded, abs=to_within / 1e3)
    return new


@pytest.mark.parametrize(("bonds", "cap"), [((1, 1, 1), 1), ((3, 2, 9), 2), ((20, 30, 25), 20)])
def test_with_no_symmetry(bonds, cap):
    assert_follows_the_rule(*random_gate(*bonds), compensated(cap, precision="double"))


@pytest.mark.parametrize("kind", KINDS)
def test_every_gate_of_a_symmetric_circuit(kind):
    sites = evolved(kind, 12, [], truncation := compensated(7))
    for _, bond, matrix in symmetric_brickwork(kind, 12, 14):
        sites[bond : bond + 2] = assert_follows_the_rule(*sites[bond : bond + 2], matrix, truncation)
    assert sites[6].tensor.fill <= 0.5 and sites[6].discarded > 0.01


@settings(max_examples=300, deadline=None, derandomize=True)
@given(seed=st.integers(0, 2**32), cap=st.integers(1, 20))
def test_any_pattern_of_blocks_and_of_zeros_in_the_gate(seed, cap):
    rng = np.random.default_rng(seed)
    bonds = [rng.integers(1, 10, rng.integers(1, 6)).tolist() for _ in range(3)]

    def site(index):
        left, right = bonds[index : index + 2]
        places = [p for p in np.ndindex(len(left), 2, len(right)) if p == (0, 0, 0) or rng.random() < 0.25]
        blocks = [Block(a, s, b, noise(rng, left[a], right[b])) for a, s, b in places]
        return Site(index, BlockTensor.from_blocks(left, right, blocks), rng.uniform(0.1, 1, sum(left)))

    matrix = noise(rng, 4, 4) * (rng.permutation(np.eye(4)) + (rng.random((4, 4)) < 0.15))
    assert_follows_the_rule(site(0), site(1), matrix, compensated(cap, 1e-12))


def test_in_single_precision():
    left, right, matrix = random_gate(48, 48, 48)
    new = assert_follows_the_rule(left, replace(right, discarded=1.0), matrix, compensated(48), 1e-4)
    assert new[1].single_precision_gates == 1


@pytest.mark.parametrize("cap", [2, 5, 12])
def test_the_left_bond_keeps_its_weights_and_the_loss_is_the_true_one(cap):
    rng = np.random.default_rng(cap)
    vector = noise(rng, *[2] * 10) * np.exp(-np.indices([2] * 10).sum(axis=0))
    sites, matrix = canonical_sites((vector := vector / np.linalg.norm(vector)).ravel()), haar(rng)
    exact = (matrix @ vector.reshape(16, 4, 16)).ravel()
    plain = apply_gate(*sites[4:6], matrix, 0, Truncation(cap))
    sites[4:6] = left, right = apply_gate(*sites[4:6], matrix, 0, compensated(cap))

    assert 1 - abs(np.vdot(exact, dense(sites).ravel())) ** 2 == pytest.approx(right.discarded, rel=1e-9)
    assert plain[1].discarded < right.discarded < 2 * plain[1].discarded
    assert right.log_fidelity == pytest.approx(np.log1p(-right.discarded))
    assert right.discarded_amplitude == pytest.approx(np.sqrt(right.discarded))
    cut, found = (np.sum(abs(site.tensor.dense()) ** 2, axis=(1, 2)) for site in (plain[0], left))
    expected = np.minimum(1, MOST_GAIN * cut * (1 - plain[1].discarded))
    assert np.allclose(found, expected / (left.schmidt**2 @ expected)) and not np.allclose(found, cut)


@pytest.mark.parametrize("truncation", [Truncation(64), Truncation(64, 0), Truncation(64, 1e-3)])
@pytest.mark.parametrize("kind", KINDS)
def test_where_the_cap_does_not_cut_the_bits_are_the_plain_ones(kind, truncation):
    gates = symmetric_brickwork(kind, 12, 24)
    plain, ours = (evolved(kind, 12, gates, replace(truncation, rule=rule)) for rule in RULES)
    assert bits(plain) == bits(ours)
    assert plain[6].discarded > 1e-4 if truncation.cutoff > 1e-4 else len(plain[6].schmidt) == 64


@pytest.mark.parametrize("precision", ["auto", "double"])
@pytest.mark.parametrize(
    "make", [partial(random_gate, 200, 200, 200), partial(charged_gate, (1, 9, 60, 131, 90, 20, 2))]
)
def test_the_bits_are_the_same_on_any_threads_and_in_any_manner_of_memory(make, precision, set_knob):
    left, right, matrix = make()
    apply = partial(apply_gate, left, replace(right, discarded=1.0), matrix, 0)
    expected = bits(apply(truncation := compensated(200, precision=precision)))
    assert expected != bits(apply(replace(truncation, rule="plain")))
    for manner in range(3):
        set_knob("forced_manner", manner)
        assert [bits(apply(truncation, threads)) for threads in (1, 3)] == [expected] * 2


def test_a_pair_that_is_wiped_out_still_counts_as_lost():
    sites = branching_state(0.3)
    for bond in 1, 3, 2:
        sites[bond : bond + 2] = apply_gate(*sites[bond : bond + 2], np.eye(4), 0, compensated(1))
    assert sites[3].wipeouts == sites[3].discarded == 1


def kicked_chain(qubit_count, steps):
    coupling, kick = expm(-0.45j * np.kron(Z, Z)), expm(-0.33j * X - 0.1j * Z)
    matrices = coupling @ np.kron(kick, kick), coupling
    layers = range(2 * steps)
    return [(at, bond, matrices[at % 2]) for at in layers for bond in range(at % 2, qubit_count - 1, 2)]


def test_a_kicked_chain_has_half_the_error():
    vector = np.eye(1, 2**14, dtype=complex)
    for _, bond, matrix in (gates := kicked_chain(14, 30)):
        vector = matrix @ vector.reshape(2**bond, 4, -1)
    exact = [np.sum(abs(vector.reshape(2**qubit, 2, -1)) ** 2, axis=(0, 2)) @ [1, -1] for qubit in range(14)]
    plain, ours = (run_reference(program_of(14, gates), Truncation(24, rule=rule))[0] for rule in RULES)
    assert np.linalg.norm(ours.values - exact) < np.linalg.norm(plain.values - exact) / 2
    assert (plain.settings.truncation, ours.settings.truncation) == RULES


def trajectory(chain, truncation, number):
    sites = list(map(zero_site, range(chain.qubit_count)))
    return run_to_end(chain.program().for_trajectory(1, number), sites, truncation, TilePace(1, 1, 1, 1, 0))


@pytest.mark.parametrize("number", range(4))
def test_a_staircase_leaves_a_compensated_chain_canonical(number):
    chain = Chain(10)
    for layer, bond, matrix in kicked_chain(10, 12):
        chain.gate(bond, matrix)
        if (layer % 8, bond) == (7, 7):
            chain.channels([2, 9], damping(0.2))
    plain, ours = (trajectory(chain, Truncation(4, rule=rule), number) for rule in RULES)
    assert bits(plain) != bits(ours)
    vector = dense(ours).ravel()
    for site in ours:
        values = np.linalg.svd(vector.reshape(2**site.index, -1), compute_uv=False)
        assert np.allclose(site.schmidt**2, values[: len(site.schmidt)] ** 2, atol=1e-10)


def test_plain_truncation_is_stored_as_before_there_was_a_choice():
    stored = b'{"max_bond":4,"cutoff":1e-14,"precision":"auto","update":"full"}'
    named = msgspec.json.decode(b'{"max_bond":4,"rule":"plain"}', type=Truncation)
    assert named == Truncation(4) and msgspec.json.encode(named) == stored
    assert msgspec.json.decode(msgspec.json.encode(compensated(4)), type=Truncation) == compensated(4)


def test_an_unknown_rule_is_refused():
    with pytest.raises(BadInput, match=r"the truncation cannot be .balanced."):
        check_truncation(Truncation(4, rule="balanced"))
