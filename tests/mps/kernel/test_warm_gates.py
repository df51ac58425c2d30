"""Warm gates: how good they are, when they give way to the full update, and that their bits are fixed."""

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
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.mps.update import (
    LIGHTER_PER_LOST,
    expected_loss,
    head_count,
    is_thorough,
    may_be_warm,
    rotated_count,
    split_warm,
    stands_warm,
)
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from bondchain.reference.state import load_state, save_state
from tests.mps.kernel.structured import after, try_seed
from tests.mps.oracles import PAULIS, dense, program_of
from tests.mps.pairs import bits, canonical_sites, dense_site, matmul, noise

with_warm_gates = partial(Truncation, update="auto")
X, Y, Z = (PAULIS[letter] for letter in "XYZ")
QUBITS = 12
SEEDS_THAT_ONCE_FAILED = 29, 315, 357, 479, 644, 693, 797, 960, 2402, 1000353
MODELS = {  # A coupling, the axis of the random fields, and the start.
    "dense": (np.kron(Z, Z) + np.kron(X, np.eye(2)), Z, ""),
    "Z2": (np.kron(X, X), Z, ""),
    "U(1)": (np.kron(X, X) + np.kron(Y, Y) + np.kron(Z, Z), Z, "01" * (QUBITS // 2)),
}


def small_steps(model, layers, step=0.015):
    coupling, axis, _ = MODELS[model]
    fields = np.random.default_rng(0).uniform(-2, 2, QUBITS)
    matrices = [expm(-1j * step * (coupling + field * np.kron(axis, np.eye(2)))) for field in fields]
    return [
        (layer, bond, matrices[bond]) for layer in range(layers) for bond in range(layer % 2, QUBITS - 1, 2)
    ]


def run(model, layers, truncation, **request):
    program = program_of(QUBITS, small_steps(model, layers))
    return run_reference(program, truncation, Request(start_bits=MODELS[model][2], **request))


def infidelity(left, right, matrix, new_left, new_right):
    exact, found = after(left, right, matrix), after(new_left, new_right, np.eye(4))
    return np.linalg.norm(exact - found * np.vdot(found, exact)) ** 2


def weak_gate(bond, angle, decay=8.0):
    """A pair in canonical form, and a gate that turns both qubits far but couples them only by `angle`."""
    rng = np.random.default_rng(bond)
    outer = np.exp(-decay * np.arange(bond) / bond)
    pair = noise(rng, 2 * bond, 2 * bond) * np.minimum(np.repeat(outer, 2)[:, None], np.tile(outer, 2))
    u, values, rows = np.linalg.svd(pair)
    values = values[:bond] / np.linalg.norm(values[:bond])
    left = (u[:, :bond] * values).reshape(bond, 2, bond)
    schmidt = np.linalg.norm(left, axis=(1, 2))
    sites = (
        dense_site(0, left / schmidt[:, None, None], schmidt),
        dense_site(1, rows[:bond].reshape(bond, 2, -1), values),
    )
    turns = unitary_group.rvs(2, 2, rng)
    return *sites, np.kron(*turns) @ expm(-1j * angle * (np.kron(Z, Z) + np.kron(X, Y)))


@pytest.mark.parametrize(("bond", "angle"), [(16, 1e-3), (50, 1e-2), (130, 1e-2), (130, 0.02)])
@pytest.mark.parametrize("earlier", [0, 1, 2], ids=["thorough", "plain", "all head"])
def test_the_kernel_follows_the_rule(bond, angle, earlier):
    left, right, matrix = weak_gate(bond, angle)
    right, parts = replace(right, warm_gates=earlier), matrix.reshape(2, 2, 2, 2)
    assert earlier == 2 or is_thorough(right, matrix) != earlier
    left_turn = max(parts[:, :, :, 0].swapaxes(0, 1), key=np.linalg.norm)
    old_left = (left.schmidt[:, None, None] * (left_turn @ left.tensor.dense())).reshape(2 * bond, bond)
    old_right = (max(parts[:, :, 0], key=np.linalg.norm) @ right.tensor.dense()).reshape(bond, 2 * bond)
    counts = head_count(right, matrix, bond), rotated_count(right, matrix, bond, bond)
    expected = split_warm(after(left, right, matrix), old_left, old_right, *counts, spare=0)

    _, new = apply_gate(left, right, matrix, 0, with_warm_gates(bond, precision="double"))
    assert new.warm_gates - earlier == stands_warm(expected, bond, 1e-14) == 1
    assert new.discarded == pytest.approx(expected.lost, abs=4e-15)
    assert new.schmidt**2 * (1 - expected.lost) == pytest.approx(expected.weights, rel=1e-4, abs=0)


@pytest.mark.parametrize(("cap", "cutoff"), [(16, 1e-14), (16, 0), (64, 1e-9)])
@pytest.mark.parametrize("model", MODELS)
def test_every_gate_reports_what_it_lost_and_loses_little_more_than_it_must(model, cap, cutoff):
    sites, lost, least = [zero_site(index, MODELS[model][2]) for index in range(QUBITS)], 0, 0
    for layer, bond, matrix in small_steps(model, 500):
        left, right = sites[bond : bond + 2]
        sites[bond : bond + 2] = new = apply_gate(left, right, matrix, layer, with_warm_gates(cap, cutoff))
        if new[1].warm_gates == right.warm_gates:
            continue
        assert may_be_warm(right, matrix, cap)
        truly_lost, values = (
            infidelity(left, right, matrix, *new),
            np.linalg.svdvals(after(left, right, matrix)),
        )
        assert new[1].discarded - right.discarded == pytest.approx(truly_lost, abs=4e-15)
        assert len(new[1].schmidt) == cap or truly_lost <= cutoff + 4e-15
        lost, least = lost + truly_lost, least + np.sum(values[len(new[1].schmidt) :] ** 2)
    assert sum(site.warm_gates for site in sites) > 100 and lost < 1.3 * least


@settings(max_examples=150, deadline=None, derandomize=True)
@given(
    seed=st.integers(0, 2**32), room=st.sampled_from([0, 3, 999]), cutoff=st.sampled_from([0, 1e-14, 1e-3])
)
def test_any_pattern_of_blocks_in_any_gauge_gets_a_true_projection(seed, room, cutoff):
    rng = np.random.default_rng(seed)
    bonds = [rng.integers(1, rng.choice([9, 70]), rng.integers(1, 4)).tolist() for _ in range(3)]

    def site(index):
        left, right = bonds[index : index + 2]
        places = [p for p in np.ndindex(len(left), 2, len(right)) if p == (0, 0, 0) or rng.random() < 0.4]
        blocks = [
            Block(a, s, b, noise(rng, left[a], right[b]) * 0.8 ** np.arange(right[b])) for a, s, b in places
        ]
        return Site(index, BlockTensor.from_blocks(left, right, blocks), rng.uniform(0.1, 1, sum(left)))

    left, right, cap = site(0), site(1), sum(bonds[1]) + room
    coupling = np.kron(Z, Z) + rng.integers(2) * np.kron(X, X) + rng.integers(2) * np.kron(Y, Z)
    matrix = expm(-1j * rng.choice([0, 1e-6, 0.01]) * coupling) @ np.kron(
        *(PAULIS[p] for p in rng.choice([*"XZ"], 2))
    )
    new = apply_gate(left, right, matrix, 0, with_warm_gates(cap, cutoff, "double"), threads=2)
    assert new[1].discarded == pytest.approx(infidelity(left, right, matrix, *new), abs=1e-14)
    assert len(new[1].schmidt) == cap or new[1].discarded <= cutoff + 1e-14


def lossy(left, right, matrix):
    """The same gate, on a bond whose earlier gates have each lost far more than it will."""
    return left, replace(right, discarded=1e-3), matrix


@pytest.mark.parametrize(("bond", "decay"), [(57, 8), (64, 5), (130, 8), (131, 10), (300, 8)])
def test_light_rows_in_single_precision_hardly_move_the_state_or_the_lost_weight(bond, decay):
    left, right, matrix = case = lossy(*weak_gate(bond, 0.01, decay))
    mixed, double = (apply_gate(*case, 0, with_warm_gates(bond, precision=how)) for how in ("auto", "double"))
    assert mixed[1].warm_gates == double[1].warm_gates == 1
    assert np.sum(left.schmidt**2 < LIGHTER_PER_LOST * expected_loss(right, matrix, 1e-14)) > 16
    assert bits(mixed) != bits(double)

    lost = infidelity(*case, *mixed)
    assert mixed[1].discarded - right.discarded == pytest.approx(lost, rel=0.05)
    assert infidelity(*double, np.eye(4), *mixed) < 1e-4 * lost


def test_a_bond_that_has_lost_nothing_stays_in_double_precision():
    case = weak_gate(130, 0.01)
    assert expected_loss(*case[1:], 1e-14) == 0
    mixed, double = (apply_gate(*case, 0, with_warm_gates(130, precision=how)) for how in ("auto", "double"))
    assert bits(mixed) == bits(double)


def test_a_gate_that_would_bring_in_new_directions_is_done_in_full():
    left, right, matrix = weak_gate(40, 0.02, decay=2)
    tensor = left.tensor.dense() * np.where(np.arange(40) < 30, 1, 1e-4)  # Ten states hold next to nothing.
    case = dense_site(0, tensor, left.schmidt), right, matrix
    tried, full = (apply_gate(*case, 0, Truncation(40, 1e-14, "double", how)) for how in ("auto", "full"))
    assert tried[1].warm_caution > 0
    assert bits([tried[0], replace(tried[1], warm_caution=0.0)]) == bits(full)

    right, tries = tried[1], 0
    for _ in range(100):  # A bond that keeps trying in vain tries seldom.
        _, new = apply_gate(
            case[0], replace(case[1], warm_caution=right.warm_caution), matrix, 0, with_warm_gates(40)
        )
        tries, right = tries + (new.warm_caution > right.warm_caution), new
    assert 0 < tries < 8


def test_a_bond_that_has_lost_little_stays_in_double_precision():
    left, right, matrix = weak_gate(130, 0.01)
    case = left, replace(right, discarded=3e-6), matrix
    mixed, double = (apply_gate(*case, 0, with_warm_gates(130, precision=how)) for how in ("auto", "double"))
    assert mixed[1].warm_gates == 1 and bits(mixed) == bits(double)


@pytest.mark.parametrize("seed", range(30))
def test_a_spare_vector_that_is_only_rounding_never_doubles_a_state(seed):
    """Eight bit strings in superposition. A diagonal gate leaves their rank as it is."""
    rng = np.random.default_rng(seed)
    tensors = np.zeros((2, 8, 2, 8), complex)
    for tensor in tensors:
        tensor[range(8), rng.integers(2, size=8), range(8)] = 1
    left, right = (dense_site(index, tensor, np.full(8, 8**-0.5)) for index, tensor in enumerate(tensors))
    matrix = expm(-0.025j * rng.random() * np.kron(Z, Z))
    new = apply_gate(left, right, matrix, 0, with_warm_gates(64))
    assert infidelity(left, right, matrix, *new) < 1e-14


def idle_pair(weights):
    """Two qubits in a product state, across which these Schmidt weights pass."""
    values, eye = np.sqrt(weights / np.sum(weights)), np.eye(len(weights))
    left, right = (np.einsum("ab,s->asb", eye, [np.cos(angle), np.sin(angle)]) for angle in (0.35, 0.2))
    turn = unitary_group.rvs(len(weights), 1, 0)  # So that the bond is one sector.
    return dense_site(0, left + 1e-30, values), dense_site(1, right @ turn, values)


@pytest.mark.parametrize("earlier", [0, 1], ids=["with a spare vector", "with none"])
@pytest.mark.parametrize("heavy", [2, 4, 6])
def test_heavy_new_states_are_not_dropped_for_light_old_ones(heavy, earlier):
    left, right = idle_pair(np.array([1.0] * heavy + [1e-8] * (8 - heavy)))
    case = left, replace(right, warm_gates=earlier), expm(-0.01j * np.kron(X, X))
    warm, full = (apply_gate(*case, 0, Truncation(8, update=how)) for how in ("auto", "full"))
    assert infidelity(*case, *warm) < 1.5 * infidelity(*case, *full)


@pytest.mark.parametrize("seed", [*range(20), *SEEDS_THAT_ONCE_FAILED])
def test_circuits_with_much_structure(seed):
    assert try_seed(seed).faults == []


@pytest.mark.parametrize("update", ["auto", "full"])
def test_a_run_that_is_continued_makes_the_choices_of_an_unbroken_one(update, tmp_path):
    truncation, gates = Truncation(12, update=update), small_steps("dense", 502)
    unbroken = run_reference(program_of(QUBITS, gates), truncation, Request())[1]
    sites = None
    for first, stop in (0, 202), (202, 354), (354, 502):
        part = [(layer - first, *rest) for layer, *rest in gates if first <= layer < stop]
        sites = run_reference(program_of(QUBITS, part), truncation, Request(), start=sites)[1]
        save_state(tmp_path / str(stop), sites)
        sites = load_state(tmp_path / str(stop))
    assert abs(dense(sites) - dense(unbroken)).max() < 1e-12


def test_runs_have_no_warm_gates_unless_asked():
    assert run("dense", 300, Truncation(16))[0].counts.warm_gates == 0


def test_strong_gates_are_never_tried():
    _, right = apply_gate(*weak_gate(40, 0.5), 0, with_warm_gates(40))
    assert right.warm_gates == right.warm_caution == 0


@pytest.mark.parametrize("cap", [200, 400], ids=["at the cap", "with spare vectors"])
def test_bits_depend_on_no_thread_register_or_scratch_memory(cap, monkeypatch):
    found, poison, case = [], np.full((700, 1), complex(np.nan, np.inf)), lossy(*weak_gate(200, 1e-3))
    builds = [build for build in kernel.builds() if build != "portable"] or ["portable"]
    for threads, build in zip((1, 3, 8), builds * 3, strict=False):
        monkeypatch.setattr(gate, "kernel", Kernel(build))
        matmul(poison, poison.T)
        found.append(apply_gate(*case, 0, with_warm_gates(cap, 1e-8), threads))
    assert found[0][1].warm_gates == 1
    assert bits(found[0]) == bits(found[1]) == bits(found[2])


@pytest.mark.parametrize("model", MODELS)
def test_a_run_is_as_right_as_with_the_full_update(model, tmp_path):
    exact = dense(run(model, 300, Truncation(64, 0, "double", "full"))[1]).ravel()
    (warm, sites), (full, full_sites) = (
        run(model, 300, Truncation(24, update=how), entropies=True) for how in ("auto", "full")
    )
    assert warm.counts.warm_gates > 100 and full.counts.warm_gates == 0
    assert (warm.settings.update, full.settings.update) == ("auto", "full")
    warm_error, full_error = (
        1 - abs(np.vdot(exact, dense(each).ravel())) ** 2 for each in (sites, full_sites)
    )
    assert warm_error < 1.5 * full_error

    weights = [site.schmidt**2 for site in canonical_sites(dense(sites).ravel())[1:]]
    assert warm.entropies == pytest.approx([-np.sum(each * np.log2(each)) for each in weights], abs=1e-9)
    save_state(tmp_path / "state", sites)
    assert len(load_state(tmp_path / "state")) == QUBITS


@pytest.mark.parametrize("model", MODELS)
def test_a_run_that_nothing_cuts_is_right_to_rounding_and_can_be_continued(model, tmp_path):
    exact = dense(run(model, 600, Truncation(64, 0, "double", "full"))[1]).ravel()
    result, sites = run(model, 600, with_warm_gates(64, 0))
    found = dense(sites).ravel()
    assert result.counts.warm_gates > 0 and np.linalg.norm(found - exact * np.vdot(exact, found)) < 1e-11
    save_state(tmp_path / "state", sites)
    assert len(load_state(tmp_path / "state")) == QUBITS


@pytest.mark.parametrize("seed", range(8))
def test_a_state_can_be_continued_after_the_strongest_warm_gates_among_strong_ones(seed, tmp_path):
    rng = np.random.default_rng(seed)
    gates = [
        (
            layer,
            bond,
            expm(-1j * rng.choice([0.0445, 0.7]) * np.kron(X, Z)) @ np.kron(*unitary_group.rvs(2, 2, rng)),
        )
        for layer in range(40)
        for bond in range(layer % 2, 7, 2)
    ]
    result, sites = run_reference(program_of(8, gates), with_warm_gates(16, 0))
    save_state(tmp_path / "state", sites)
    assert result.counts.warm_gates > 0 and len(load_state(tmp_path / "state")) == 8


def test_an_unknown_update_is_refused():
    with pytest.raises(BadInput, match="update cannot be"):
        run("dense", 2, Truncation(4, update="cold"))
