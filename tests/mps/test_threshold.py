"""One gate under a threshold: what it keeps, in which precision, and what it owns up to."""

import numpy as np
import pytest
from msgspec import json
from msgspec.structs import replace
from scipy.linalg import expm
from scipy.stats import unitary_group

from bondchain.mps.expected_bonds import expected_bond, saturated_bond
from bondchain.mps.gate import MOST_DRIFT, RULES, SHARING_SITES, Truncation, advance, apply_gate
from bondchain.mps.precision import may_drift
from bondchain.mps.site import zero_site
from bondchain.mps.tiles import TilePace, run_to_end
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from tests.mps.oracles import PAULIS, brickwork, dense, mean, program_of
from tests.mps.pairs import (
    bits,
    canonical_sites,
    count_fallbacks,
    noise,
    random_gate,
    sites_of,
    with_spectrum,
)
from tests.mps.spread.dealt import as_program, spread
from tests.mps.symmetries import KINDS, charged_gate, evolved, symmetric_brickwork
from tests.mps.test_update import assert_follows_the_rule

NO_CAP = 2**20
WITH_BLOCKS = {"U(1)": ((9, 60, 170, 150, 20), 99), "Z2": ((180, 177), 2)}


def under(threshold, cap=NO_CAP, **settings):
    return Truncation(cap, threshold=threshold, **settings)


def true_loss(old, matrix, new):
    """The share of the pair's weight that lies outside what the new sites make."""

    def pair(left, right):
        joined = np.tensordot(left.tensor.dense().astype(complex), right.tensor.dense().astype(complex), 1)
        return old[0].schmidt[:, None, None] * joined.reshape(len(joined), 4, -1)

    exact, found = (each / np.linalg.norm(each) for each in (matrix @ pair(*old), pair(*new)))
    return np.linalg.norm(exact - found * np.vdot(found, exact)) ** 2


@pytest.mark.parametrize("threshold", [1e-12, 1e-9, 1e-6, 1e-3, 1])
def test_a_bond_keeps_exactly_the_states_that_pay_for_their_place(threshold):
    weights = np.exp(-32 * np.arange(200) / 200)
    sites = sites_of(with_spectrum(100, 100, lambda place: np.exp(-16 * place)))
    _, right = apply_gate(*sites, np.eye(4), 0, under(threshold, cutoff=0, precision="double"))
    kept = np.sum(weights / weights.sum() >= threshold * (np.arange(1, 201) / 256) ** 2)
    assert len(right.schmidt) == kept < 200
    assert right.discarded == pytest.approx(weights[kept:].sum() / weights.sum(), rel=1e-3)


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize(("cap", "cutoff"), [(NO_CAP, 1e-14), (9, 1e-14), (NO_CAP, 1e-3), (NO_CAP, 0)])
@pytest.mark.parametrize("kind", KINDS)
def test_the_kernel_follows_the_rule_across_sectors_within_the_cap_and_the_cutoff(kind, cap, cutoff, rule):
    *gates, (_, _, matrix) = symmetric_brickwork(kind, 12, 9)
    left, right = evolved(kind, 12, gates[:-5], Truncation(64, precision="double"))[4:6]
    _, new = assert_follows_the_rule(left, right, matrix, under(3e-2, cap, cutoff=cutoff, rule=rule))
    assert new.discarded > right.discarded + 1e-6


def test_a_threshold_above_the_gram_matrix_blur_spares_a_tiny_cutoff_its_slow_route():
    gate, before = random_gate(40, 40, 40, decay=20), count_fallbacks()
    apply_gate(*gate, 0, under(1e-8, cutoff=1e-24, precision="double"))
    assert count_fallbacks() == before


def test_settings_without_a_threshold_are_stored_as_before_and_equal_those_with_0():
    assert under(0.0) == Truncation(NO_CAP) and b"threshold" not in json.encode(under(0.0))
    assert json.decode(json.encode(under(1e-8)), type=Truncation) == under(1e-8) != under(2e-8)


@pytest.mark.parametrize("later_gates", [0, 50, 70])
@pytest.mark.parametrize("threshold", [1e-9, 1e-7])
@pytest.mark.parametrize("bond", [15, 20, 64])
def test_the_kernel_chooses_single_precision_by_the_rule(bond, threshold, later_gates):
    left, right, matrix = random_gate(bond, bond, bond)
    truncation = under(threshold)
    _, new = apply_gate(left, right, matrix, 0, truncation, bond_gate_count=later_gates + 1)
    expected = may_drift((bond, bond), right, truncation, later_gates)
    assert (
        new.single_precision_gates
        == expected
        == (threshold > 1e-8 and later_gates <= {15: -1, 20: 70, 64: 50}[bond])
    )
    assert not apply_gate(left, right, matrix, 0, under(threshold, precision="double"))[1].tensor.is_single


@pytest.mark.parametrize(("bond", "is_tried"), [(32, False), (128, True)])
def test_vain_tries_hold_a_bond_back_only_until_it_is_wider(bond, is_tried):
    left, right, matrix = random_gate(bond, bond, bond)
    right = replace(right, single_precision_misses=4.0)
    assert may_drift((bond, bond), right, under(1e-7), 0) == is_tried
    assert apply_gate(left, right, matrix, 0, under(1e-7))[1].tensor.is_single == is_tried


@pytest.mark.parametrize("angle", 10.0 ** np.arange(-7, -1.9, 0.5))
@pytest.mark.parametrize("seed", range(3))
def test_single_precision_neither_hides_nor_drops_a_light_state_beside_a_heavy_one(seed, angle):
    """A weak gate joins two lone qubits, in the middle of a wide bond that has one heavy state."""
    rng = np.random.default_rng(seed)
    weights = np.append(1, np.full(31, 1e-5))
    middle = np.einsum("ab,s,t->astb", np.diag(weights**0.5), noise(rng, 2), noise(rng, 2)).ravel()
    old = canonical_sites(middle / np.linalg.norm(middle))[5:7]
    matrix = expm(1j * angle * np.kron(PAULIS["X"], PAULIS["Z"]))
    new, in_double = (apply_gate(*old, matrix, 0, under(2e-8, precision=how)) for how in ("auto", "double"))
    assert new[1].single_precision_gates + new[1].single_precision_misses == 1
    assert true_loss(old, matrix, new) ** 0.5 <= 1.01 * new[1].discarded_amplitude + 1e-12
    assert new[1].discarded <= 2 * in_double[1].discarded + 2e-9

    in_parts = spread((*old, matrix), under(2e-8), 3, discarded=0.0)
    whole = advance(*as_program((*old, matrix), 0.0), under(2e-8))
    assert bits(in_parts) == bits(whole)


@pytest.mark.parametrize("kind", ["dense", "Z2", "U(1)"])
def test_each_gate_of_a_quench_in_single_precision_owns_up_to_its_loss_and_to_little_more(kind):
    rng, sites = np.random.default_rng(0), [zero_site(index, "01" * 8) for index in range(16)]
    terms = {"dense": ("XX", "YZ", "ZI"), "Z2": ("XX", "ZZ", "ZI"), "U(1)": ("XX", "YY", "ZZ")}[kind]
    hamiltonian, losses = sum(np.kron(*(PAULIS.get(each, np.eye(2)) for each in two)) for two in terms), []
    for layer in range(30):
        for bond in range(layer % 2, 15, 2):
            old, matrix = sites[bond : bond + 2], expm(-1j * rng.uniform(0.15, 0.25) * hamiltonian)
            sites[bond : bond + 2] = new = apply_gate(*old, matrix, layer, under(3e-8))
            if new[1].tensor.is_single:
                losses.append((true_loss(old, matrix, new), new[1].discarded - old[1].discarded))
                gate, lost = (*old, matrix), old[1].discarded
                in_parts = spread(gate, under(3e-8), 3, discarded=lost)
                assert in_parts[1].discarded == new[1].discarded
    true, counted = np.transpose(losses)
    assert np.sum((true > 1e-9) & (true < 1e-6)) > 10
    assert np.all(true <= counted + 1e-11) and np.all(counted <= 1.25 * true + 1e-9)


@pytest.mark.parametrize("rule", RULES)
@pytest.mark.parametrize(("threshold", "precision"), [(1e-5, "auto"), (1e-9, "auto"), (1e-5, "double")])
@pytest.mark.parametrize("kind", ["dense", *WITH_BLOCKS])
def test_bits_depend_on_no_dealing_thread_or_manner_of_memory(kind, threshold, precision, rule, set_knob):
    gate = random_gate(290, 200, 270, 12) if kind == "dense" else charged_gate(*WITH_BLOCKS[kind], decay=0.94)
    truncation = under(threshold, precision=precision, rule=rule)
    expected = advance(*as_program(gate, 0.0), truncation)
    tries = expected[1].single_precision_gates, expected[1].single_precision_misses
    assert tries == {"double": (0, 0), "auto": (1, 0) if threshold > 1e-9 else (0, 1)}[precision]
    assert bits(spread(gate, truncation, 8, np.random.default_rng(0), discarded=0.0)) == bits(expected)
    for manner in 1, 2:
        set_knob("forced_manner", manner)
        assert bits(advance(*as_program(gate, 0.0), truncation, threads=3)) == bits(expected)


@pytest.fixture(scope="module")
def still_state():
    """A scrambled state, and 400 layers that do nothing. Rounding then repeats itself from gate to gate."""
    scrambling = brickwork(12, 10, 0)
    idle = [(layer, bond, np.eye(4)) for layer in range(10, 410) for bond in range(layer % 2, 11, 2)]
    return program_of(12, scrambling + idle)


def test_a_bond_spends_its_drift_on_its_last_gates_and_no_value_moves_by_more(still_state):
    precisions = []

    def on_gate(_, sites):
        if sites[6].bond_gates > len(precisions):
            precisions.append(sites[6].tensor.is_single)

    _, sites = run_reference(still_state, under(1e-7), Request(), on_gate=on_gate)
    assert precisions == sorted(precisions) and 50 < sum(precisions) < 80
    assert 0.8 * MOST_DRIFT < max(site.blurred for site in sites) <= MOST_DRIFT

    single, double = dense(sites), dense(run_reference(still_state, under(1e-7, precision="double"))[1])
    names = [f"{letter}{qubit} Z{qubit + 1}" for qubit in range(11) for letter in "XYZ"]
    assert 0 < max(abs(mean(single, name) - mean(double, name)) for name in names) < MOST_DRIFT / 2


def test_the_native_loop_knows_which_gates_are_last_across_pages_and_pauses(still_state):
    sites = list(map(zero_site, range(12)))
    for layer in 300, 333, 410:
        sites = run_to_end(still_state, sites, under(1e-7), TilePace(1, 1, 1, 1, 0), layer)
    assert bits(sites) == bits(run_reference(still_state, under(1e-7))[1])


def waiting_cat(n, seed):
    """Six layers dress a cat state. It waits under tiny turns that cancel, and then all is undone."""
    rng, cnot, first = np.random.default_rng(seed), np.eye(4)[[0, 1, 3, 2]], np.array([[1, 1], [1, -1]])
    cat = [(0, cnot @ np.kron(first / 2**0.5, np.eye(2))), *((bond, cnot) for bond in range(1, n - 1))]
    layers = [[gate] for gate in cat]
    matrices = [unitary_group.rvs(4, random_state=rng) for _ in range(6)]
    matrices += [np.diag(np.exp(-1e-6j * sign * np.array([1, -1, -1, 1]))) for sign in [1] * 80 + [-1] * 80]
    layers += [[(bond, each) for bond in range(at % 2, n - 1, 2)] for at, each in enumerate(matrices)]
    layers += [[(bond, each.conj().T) for bond, each in layer] for layer in reversed(layers[: n + 5])]
    return program_of(n, [(at, bond, each + 0j) for at, layer in enumerate(layers) for bond, each in layer])


@pytest.mark.parametrize("n", [20, 64, 200])
def test_a_chain_shares_its_drift_so_that_a_cat_state_keeps_its_phase(n):
    """With the whole limit for each bond, this one was off by 4.5e-6 for each qubit."""
    program = waiting_cat(n, 1)
    result, sites = run_reference(program, under(1e-7), Request(("Y0",)))
    assert result.counts.single_precision_gates and abs(result.values[0]) < MOST_DRIFT
    assert sum(site.blurred for site in sites) <= SHARING_SITES * MOST_DRIFT

    start = list(map(zero_site, range(n)))
    by_tiles = run_to_end(program, start, under(1e-7), TilePace(1, 1, 1, 1, 0), program.depth)
    for _, bond, _ in program.stored_gates():
        start[bond : bond + 2] = advance(program, *start[bond : bond + 2], under(1e-7))
    assert bits(sites) == bits(by_tiles) == bits(start)


def test_a_bond_at_the_cap_still_earns_single_precision_by_what_it_discards():
    program = program_of(12, brickwork(12, 24, 0))
    with_threshold, without = (run_reference(program, under(each, 32))[0] for each in (1e-30, 0))
    assert with_threshold.state_digest == without.state_digest and without.counts.single_precision_gates


@pytest.mark.parametrize("threshold", [1, 0.1])
def test_random_gates_fill_about_the_bond_that_is_expected_of_a_threshold(threshold):
    result, _ = run_reference(program_of(24, brickwork(24, 24, 0)), under(threshold))
    assert 0.7 < max(result.bond_dimensions) / saturated_bond(under(threshold)) < 1.2


def test_room_is_made_for_a_cap_at_once_and_for_a_threshold_as_the_bonds_grow():
    assert expected_bond(Truncation(NO_CAP), 10) == NO_CAP
    rising = [expected_bond(under(1e-8), now) for now in (1, 100, 300, 3000, 9000, 20000)]
    assert rising == [256, 256, 1024, 8192, saturated_bond(under(1e-8)), 20000]
    assert expected_bond(replace(under(1e-8), max_bond=100), 60) == 100
