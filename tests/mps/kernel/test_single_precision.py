"""Gates in single precision: when the kernel takes them, how good they are, and what it falls back on."""

import io
from functools import partial

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from scipy.linalg import expm
from scipy.stats import unitary_group

from bondchain.errors import BadInput
from bondchain.mps import gate
from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import Kernel, kernel
from bondchain.mps.precision import may_suit_single, single_blur, stands_in_single
from bondchain.mps.site import read_sites, write_sites, zero_site
from bondchain.mps.update import update
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from bondchain.reference.state import load_state, save_state
from tests.mps.oracles import PAULIS, brickwork, dense, program_of
from tests.mps.pairs import bits, matmul, noise, random_gate, sites_of, with_spectrum
from tests.mps.symmetries import charged_gate, start_bits, symmetric_brickwork
from tests.mps.test_gate import SPECTRA


def after_truncation(left, right, matrix=None):
    """As if the middle bond had discarded much before."""
    return left, replace(right, discarded=1e-3), np.eye(4) if matrix is None else matrix


def rounded_to_stand(left, right, matrix, cap):
    """The gate with a phase. The check of weights refuses a few sound gates, and each phase rounds anew."""
    for turned in (matrix * np.exp(1j * angle) for angle in range(3)):
        if apply_gate(left, right, turned, 0, Truncation(cap))[1].tensor.is_single:
            return turned
    return matrix


def by_the_rule(left, right, matrix, cap):
    return update(left.schmidt, left.tensor.dense(), right.tensor.dense(), matrix, cap, 1e-14)


def infidelity(schmidt, *pairs):
    ours, theirs = (np.tensordot(schmidt[:, None, None] * left, right, 1).ravel() for left, right in pairs)
    ours, theirs = ours / np.linalg.norm(ours), theirs / np.linalg.norm(theirs)
    return np.linalg.norm(ours - theirs * np.vdot(theirs, ours)) ** 2


def assert_as_good_as_double(left, right, matrix, cap):
    """Where weights are nearly equal the two may keep different states, so compare what each loses."""
    new_left, new_right = apply_gate(left, right, matrix, 0, Truncation(cap))
    expected, whole = by_the_rule(left, right, matrix, cap), by_the_rule(left, right, matrix, 10**6)
    lost = infidelity(left.schmidt, (new_left.tensor.dense(), new_right.tensor.dense()), whole[:2])
    assert lost == pytest.approx(expected.discarded, rel=1e-4, abs=1e-10)
    assert new_right.discarded - right.discarded == pytest.approx(expected.discarded, rel=1e-3, abs=1e-7)
    rows = new_right.tensor.dense().reshape(len(new_right.schmidt), -1)
    assert np.allclose(rows @ rows.conj().T, np.eye(len(rows)), rtol=0, atol=1e-5)
    return new_left, new_right


@pytest.mark.parametrize(
    ("gates", "first_bits", "cap"),
    [
        (brickwork(14, 12), "", 40),
        (symmetric_brickwork("Z2", 16, 18), start_bits("Z2", 16), 72),
        (symmetric_brickwork("U(1)", 20, 24), start_bits("U(1)", 20), 160),
    ],
    ids=["dense", "Z2", "U(1)"],
)
def test_every_gate_of_a_circuit_follows_the_rule(gates, first_bits, cap):
    sites = [zero_site(index, first_bits) for index in range(2 + max(bond for _, bond, _ in gates))]
    for _, bond, matrix in gates:
        left, right = sites[bond : bond + 2]
        is_tried = may_suit_single((len(left.schmidt), right.tensor.shape[2]), right, matrix, cap)
        stands = is_tried and stands_in_single(*by_the_rule(left, right, matrix, cap)[2:], right, cap)
        matrix = rounded_to_stand(left, right, matrix, cap) if stands else matrix
        apply = (
            assert_as_good_as_double if stands else lambda *gate: apply_gate(*gate[:3], 0, Truncation(cap))
        )
        sites[bond : bond + 2] = new = apply(left, right, matrix, cap)
        if new[1].schmidt.min() ** 2 < 1e-5:  # Rounding decides whether such a weight counts as resolved.
            stands = stands and new[1].tensor.data.dtype == np.complex64
        assert [site.tensor.data.dtype == np.complex64 for site in new] == [stands, stands]
        assert new[1].single_precision_gates - right.single_precision_gates == stands
        assert new[1].single_precision_misses - right.single_precision_misses == (is_tried and not stands)
    assert sum(site.single_precision_gates for site in sites) >= 5


@settings(max_examples=100, deadline=None, derandomize=True)
@given(
    a=st.integers(32, 70),
    b=st.integers(32, 70),
    spectrum=st.sampled_from(list(SPECTRA)),
    is_diagonal=st.booleans(),
)
def test_any_spectrum_is_split_well_or_falls_back(a, b, spectrum, is_diagonal):
    sites = sites_of(with_spectrum(a, b, SPECTRA[spectrum], is_diagonal))
    assert_as_good_as_double(*after_truncation(*sites), cap=min(a, b))


@pytest.mark.parametrize("cap", range(20, 34, 2))
def test_light_states_that_it_cannot_tell_apart_are_left_to_double_precision(cap):
    """All columns of this pair weigh about the same, so sorting them does not help."""
    sites = sites_of(with_spectrum(64, 64, SPECTRA["quick"]))
    assert_as_good_as_double(*after_truncation(*sites), cap)


def test_weights_far_below_the_rounding_of_the_largest_are_still_told_apart():
    """A pair as a run has it: its columns fade with the right bond's Schmidt values, in two runs."""
    left, right, matrix = random_gate(64, 64, 64, decay=1)
    fading = replace(right.tensor, data=(right.tensor.dense() * np.exp(-np.arange(64) / 4)).ravel())
    left, right, matrix = after_truncation(left, replace(right, tensor=fading, schmidt=np.ones(64)), matrix)
    _, new_right = apply_gate(left, right, rounded_to_stand(left, right, matrix, 64), 0, Truncation(64))
    expected = by_the_rule(left, right, matrix, 64).schmidt
    assert new_right.single_precision_gates == 0 and expected[-1] ** 2 < 1e-7 * expected[0] ** 2
    assert np.allclose(new_right.schmidt, expected, rtol=1e-3, atol=0)


@pytest.mark.parametrize(
    ("scale", "cutoff"), [(1, 0.1), (1e-10, 0), (1e12, 0)], ids=["below the cap", "wiped out", "overflow"]
)
def test_a_vain_try_leaves_the_bits_of_double_precision(scale, cutoff):
    left, right, matrix = random_gate(40, 40, 40)
    left = replace(left, tensor=replace(left.tensor, data=left.tensor.data * scale))
    case = left, replace(right, schmidt=np.ones(40)), matrix
    tried, plain = (apply_gate(*case, 0, Truncation(40, cutoff, p)) for p in ("auto", "double"))
    assert tried[1].single_precision_misses == 1
    assert bits([tried[0], replace(tried[1], single_precision_misses=0.0)]) == bits(plain)


def test_a_bond_that_keeps_trying_in_vain_tries_seldom():
    left, right, _ = after_truncation(*random_gate(48, 40, 48))
    for layer in range(200):  # The cutoff takes all but a few values, so the cap never cuts.
        _, new_right = apply_gate(left, right, np.eye(4), layer, Truncation(40, 0.1))
        right = replace(
            right, clock=new_right.clock, single_precision_misses=new_right.single_precision_misses
        )
    assert right.single_precision_misses == 8


@pytest.mark.parametrize("case", [random_gate(300, 200, 290), charged_gate((1, 9, 60, 131, 90, 20, 2))])
def test_bits_depend_on_no_thread_register_or_scratch_memory(case, monkeypatch):
    found, poison = [], np.full((700, 1), complex(np.nan, np.inf))
    for threads, build in zip(
        (1, 3, 8), [b for b in kernel.builds() if b != "portable"] * 3 or ["portable"] * 3, strict=False
    ):
        monkeypatch.setattr(gate, "kernel", Kernel(build))
        matmul(poison, poison.T)
        found.append(apply_gate(*after_truncation(*case), 0, Truncation(200), threads))
    assert found[0][1].single_precision_gates == 1
    assert bits(found[0]) == bits(found[1]) == bits(found[2])


def test_the_portable_build_has_it_too(monkeypatch):
    monkeypatch.setattr(gate, "kernel", Kernel("portable"))
    _, right = assert_as_good_as_double(*after_truncation(*random_gate(200, 50, 190)), cap=50)
    assert right.single_precision_gates == 1


def run(cap, precision):
    program = program_of(14, brickwork(14, 12))
    return run_reference(program, Truncation(cap, precision=precision), Request())


def test_a_truncated_run_moves_far_less_than_with_half_the_cap():
    (auto, sites), (double, _), (halved, _) = run(48, "auto"), run(48, "double"), run(24, "double")

    def shift(result):
        return max(abs(value - double.observables[name]) for name, value in result.observables.items())

    assert 0 < shift(auto) < 1e-3 * shift(halved)
    assert auto.counts.single_precision_gates > 0 == double.counts.single_precision_gates
    assert (auto.settings.precision, double.settings.precision) == ("auto", "double")

    write_sites(file := io.BytesIO(), sites)
    file.seek(0)
    assert bits(read_sites(file)) == bits(sites)
    assert any(site.tensor.nbytes == 8 * site.tensor.data.size for site in sites)


def hold(sites, layers, precision):
    """Very weak gates, forth and back, which leave the state as it is and discard next to nothing."""
    sites, signs = list(sites), np.array([1, -1, -1, 1])
    for layer in range(layers):
        matrix = np.diag(np.exp((1e-5j if layer % 4 < 2 else -1e-5j) * signs))
        for bond in range(layer % 2, len(sites) - 1, 2):
            sites[bond : bond + 2] = apply_gate(
                *sites[bond : bond + 2], matrix, layer, Truncation(32, 1e-14, precision, "full")
            )
    return sites


@pytest.fixture(scope="module")
def lightly_truncated():
    rng, sites = np.random.default_rng(0), [zero_site(index) for index in range(14)]
    coupling = expm(-0.33j * np.kron(PAULIS["X"], PAULIS["X"]) - 0.3j * np.kron(PAULIS["Z"], PAULIS["Z"]))
    for layer, bond, _ in brickwork(14, 14):
        matrix = coupling @ np.kron(*unitary_group.rvs(2, 2, rng))
        sites[bond : bond + 2] = apply_gate(
            *sites[bond : bond + 2], matrix, layer, Truncation(32, 0, "double")
        )
    assert 1e-5 < max(site.discarded for site in sites) < 1e-3
    return sites


def test_the_blur_stays_far_below_what_was_discarded_however_long_the_run(lightly_truncated):
    def populations(sites):
        state = abs(dense(sites)) ** 2
        return np.array([state.reshape(2**qubit, 2, -1)[:, 1].sum() for qubit in range(14)]) / state.sum()

    auto, double = hold(lightly_truncated, 1000, "auto"), hold(lightly_truncated, 1000, "double")
    assert any(site.single_precision_gates for site in auto)
    assert abs(populations(auto) - populations(double)).max() < 0.1 * max(site.discarded for site in auto)
    for ours, theirs in zip(auto, double, strict=True):
        assert ours.blurred == pytest.approx(single_blur(32) * ours.single_precision_gates)
        assert ours.blurred <= ours.discarded / 10 and theirs.blurred == 0


def test_the_blur_counts_as_a_discarded_amplitude():
    left, right, matrix = after_truncation(*random_gate(40, 40, 40))
    _, new = apply_gate(left, right, matrix, 0, Truncation(40))
    lost = (new.discarded - right.discarded) ** 0.5
    assert new.discarded_amplitude == pytest.approx(lost + single_blur(40), abs=1e-9)


def cut_with_weights(weights, cap, seed):
    """A measure of loss; the best cut, the kernel's and the whole pair; and the new right site."""
    side, values = len(weights), np.sqrt(np.sort(weights)[::-1] / np.sum(weights))
    u, v = unitary_group.rvs(side, 2, random_state=seed)
    v[0, 2:] = 0  # As in canonical form, the heaviest state lies in few columns.
    v = np.linalg.qr(v.T)[0].T
    left, right, matrix = after_truncation(*sites_of(u * values @ v))
    new_left, new_right = apply_gate(
        left, replace(right, schmidt=np.ones(len(right.schmidt))), matrix, 0, Truncation(cap)
    )
    best, whole = (by_the_rule(left, right, matrix, each)[:2] for each in (cap, side))
    ours = new_left.tensor.dense().astype(complex), new_right.tensor.dense().astype(complex)
    return partial(infidelity, left.schmidt), best, ours, whole, new_right


@pytest.mark.parametrize("cap", [32, 64, 256])
def test_rounding_moves_the_state_no_further_than_is_counted(cap):
    weights = np.random.default_rng(0).uniform(1, 2, 2 * cap) * np.repeat([1, 1e-4], cap)
    loss, best, ours, _, right = cut_with_weights(weights, cap, 1)
    assert right.single_precision_gates == 1 and loss(ours, best) ** 0.5 < right.blurred


def test_no_light_state_is_dropped_for_a_lighter_one():
    for seed in range(60):
        weights = [1, *np.random.default_rng(seed).uniform(1e-9, 8e-9, 127)]
        loss, best, ours, whole, _ = cut_with_weights(weights, 110, seed)
        assert loss(ours, whole) - loss(best, whole) < 1e-11


def test_a_saved_state_remembers_its_blur(lightly_truncated, tmp_path):
    sites = hold(lightly_truncated, 4, "auto")
    save_state(tmp_path / "state", sites)
    assert [site.blurred for site in load_state(tmp_path / "state")] == [site.blurred for site in sites]


def test_the_kept_vectors_are_neither_short_nor_long(lightly_truncated):
    cases = (after_truncation(*lightly_truncated[6:8], matrix) for *_, matrix in brickwork(2, 12))
    rights = (apply_gate(*case, 0, Truncation(32))[1] for case in cases)
    right = next(each for each in rights if each.single_precision_gates)  # Rounding may make one fall back.
    lengths = np.linalg.norm(right.tensor.dense().reshape(32, -1), axis=1)
    assert abs(lengths - 1).max() < 4e-8


def test_a_converged_run_keeps_its_bits():
    assert run(128, "auto")[0].state_digest == run(128, "double")[0].state_digest


def test_an_unknown_precision_is_refused():
    with pytest.raises(BadInput, match="precision cannot be"):
        run(4, "half")


@pytest.mark.parametrize("shape", [(1, 1, 1), (7, 33, 18), (401, 300, 290)])
def test_a_product_is_single_only_if_both_factors_are(shape):
    rng = np.random.default_rng(0)
    a, b = noise(rng, *shape[:2]).astype(np.complex64), noise(rng, *shape[1:]).astype(np.complex64)
    exact, found = matmul(a, b.astype(complex)), matmul(a, b)
    assert (exact.dtype, found.dtype) == (np.complex128, np.complex64)
    assert np.allclose(found, exact, rtol=0, atol=1e-6 * shape[1])
    assert np.array_equal(matmul(np.asfortranarray(a), np.asfortranarray(b), threads=3), found)
