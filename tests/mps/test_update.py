"""The kernel, held against the update rule in plain NumPy, above all where there are blocks."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from scipy.linalg import expm

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.site import Site, zero_site
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.mps.update import update
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from tests.mps.oracles import PAULIS, dense, program_of
from tests.mps.pairs import bits, count_fallbacks, matmul, noise, random_gate
from tests.mps.symmetries import KINDS, charged_gate, evolved, start_bits, symmetric_brickwork

SWAP = np.eye(4)[[0, 2, 1, 3]]


def assert_follows_the_rule(left, right, matrix, truncation, threads=1):
    tensors = left.tensor.dense(), right.tensor.dense()
    rule = truncation.max_bond, truncation.cutoff, truncation.rule == "compensated", truncation.threshold or 0
    expected = update(left.schmidt, *tensors, matrix, *rule)
    truncation = replace(truncation, precision="double")
    new_left, new_right = apply_gate(left, right, matrix, 0, truncation, threads)

    def state(first, second):
        return np.tensordot(left.schmidt[:, None, None] * first, second, 1)

    found = state(new_left.tensor.dense(), new_right.tensor.dense())
    assert np.allclose(found, state(expected.left, expected.right), rtol=0, atol=1e-9)
    assert new_right.discarded - right.discarded == pytest.approx(expected.discarded, abs=1e-14)
    ours, theirs = (np.sort(values[values > 1e-12]) for values in (new_right.schmidt, expected.schmidt))
    assert np.allclose(ours**2, theirs**2, rtol=0, atol=1e-14)
    for site in (new_left, new_right):
        assert BlockTensor.from_table(site.tensor.table, site.tensor.data).shape == site.tensor.shape
    return new_left, new_right


@pytest.mark.parametrize("bonds", [(1, 1, 1), (2, 3, 1), (3, 2, 9), (20, 30, 25)])
def test_with_no_symmetry(bonds):
    _, right = assert_follows_the_rule(*random_gate(*bonds), Truncation(20))
    assert right.block_gates == 0


@pytest.mark.parametrize(
    "truncation", [Truncation(5), Truncation(24), Truncation(64, 1e-5), Truncation(64, 1e-24)]
)
@pytest.mark.parametrize("kind", KINDS)
def test_every_gate_of_a_symmetric_circuit(kind, truncation):
    sites = evolved(kind, 12, [], truncation)
    for _, bond, matrix in (gates := symmetric_brickwork(kind, 12, 14)):
        sites[bond : bond + 2] = assert_follows_the_rule(*sites[bond : bond + 2], matrix, truncation)
    assert sum(site.block_gates for site in sites) == len(gates)
    assert sites[6].tensor.fill <= 0.5


@settings(max_examples=300, deadline=None, derandomize=True)
@given(seed=st.integers(0, 2**32), cap=st.integers(1, 60), cutoff=st.sampled_from([1e-24, 1e-12, 1e-2]))
def test_any_pattern_of_blocks_and_of_zeros_in_the_gate(seed, cap, cutoff):
    rng = np.random.default_rng(seed)
    bonds = [rng.integers(1, 10, rng.integers(1, 6)).tolist() for _ in range(3)]

    def site(index):
        left, right = bonds[index : index + 2]
        places = [p for p in np.ndindex(len(left), 2, len(right)) if p == (0, 0, 0) or rng.random() < 0.25]
        blocks = [Block(a, s, b, noise(rng, left[a], right[b])) for a, s, b in places]
        return Site(index, BlockTensor.from_blocks(left, right, blocks), rng.uniform(0.1, 1, sum(left)))

    matrix = noise(rng, 4, 4) * (rng.permutation(np.eye(4)) + (rng.random((4, 4)) < 0.15))
    assert_follows_the_rule(site(0), site(1), matrix, Truncation(cap, cutoff))


@pytest.mark.parametrize(
    ("sizes", "modulus"),
    [((1, 9, 60, 131, 90, 20, 2), 99), ((180, 177), 2), ((3, 1, 5) * 30, 99), ((551, 550), 2)],
)
def test_large_blocks_on_any_threads_and_with_any_scratch_memory(sizes, modulus):
    gate, poison = charged_gate(sizes, modulus), np.full((700, 700), complex(np.nan, np.inf))
    truncation, fallbacks = Truncation(250, precision="double"), count_fallbacks()

    def apply(threads):
        matmul(poison[:, :1], poison[:1])
        return bits(apply_gate(*gate, 0, truncation, threads))

    with ThreadPoolExecutor(2) as pool:
        assert list(pool.map(apply, (3, 8))) == [bits(assert_follows_the_rule(*gate, truncation))] * 2
    assert count_fallbacks() == fallbacks


def test_the_true_svd_goes_by_blocks_and_on_threads():
    gate, (svd_count, _) = charged_gate((5, 40, 90, 60, 8), decay=0.6), count_fallbacks()
    left, right = assert_follows_the_rule(*gate, Truncation(400, 1e-22))
    assert count_fallbacks()[0] == svd_count + 1 and left.tensor.fill < 0.4
    assert bits(apply_gate(*gate, 0, Truncation(400, 1e-22, "double"), threads=4)) == bits([left, right])


def test_of_equal_weights_the_earlier_component_keeps_its_own():
    half = np.sqrt(0.5)
    matrix = np.array([[1, 0, 0, 0], [0, half, half, 0], [0, half, -half, 0], [0, 0, 0, 1]])
    left, right = assert_follows_the_rule(zero_site(0, "10"), zero_site(1, "10"), matrix, Truncation(1))
    assert abs(dense([left, right])).tolist() == [[0, 1], [0, 0]]


def test_a_bond_of_many_tiny_sectors():
    """Swaps carry Bell pairs over the middle bond, and each state of it is then a sector of its own."""
    bell = np.array([[1, 0, 0, 1], [0, 1, 1, 0], [0, 1, -1, 0], [1, 0, 0, -1]]) / 2**0.5
    steps = [(bond, bell) for bond in range(0, 16, 2)]
    steps += [(bond, SWAP) for pair in range(7, 0, -1) for bond in range(2 * pair - 1, pair + 7)]
    sites = evolved("Z2", 16, [(0, *step) for step in steps], Truncation(256))
    assert sites[8].tensor.pattern.left_sizes == (1,) * 256 and np.allclose(sites[8].schmidt, 1 / 16)


@pytest.mark.parametrize("field", [1e-9, 1e-3])
def test_a_weak_field_that_breaks_the_symmetry_is_applied_exactly(field):
    gates = symmetric_brickwork("U(1)", 10, 24)
    layer, bond, matrix = gates[at := 47]
    gates[at] = layer, bond, np.kron(expm(1j * field * PAULIS["X"]), np.eye(2)) @ matrix
    state = np.eye(2**10, dtype=complex)[int(start_bits("U(1)", 10), 2)]
    for _, each_bond, matrix in gates:
        state = matrix @ state.reshape(2**each_bond, 4, -1)

    request = Request(start_bits=start_bits("U(1)", 10))
    result, sites = run_reference(program_of(10, gates), Truncation(32, 0), request)
    assert np.linalg.norm(dense(sites).ravel() - state.ravel()) < 1e-12
    assert at <= result.counts.block_gates == sum(result.block_gates) < len(gates) - 20
    assert result.last_block_layers[bond] < layer


def test_blocks_that_do_not_meet_leave_nothing():
    one = np.ones((1, 1))
    left = Site(0, BlockTensor.from_blocks([1], [1, 1], [Block(0, 0, 0, one)]), np.ones(1))
    right = Site(1, BlockTensor.from_blocks([1, 1], [1], [Block(1, 0, 0, one)]), np.ones(2))
    left, right = apply_gate(left, right, SWAP, 0, Truncation(2))
    assert right.wipeouts == 1 and dense([left, right]).tolist() == [[1, 0], [0, 0]]


def test_large_sectors_that_hold_nothing():
    blocks = [Block(0, 0, 0, np.ones((1, 1)))]
    left = Site(0, BlockTensor.from_blocks([1, 300], [1], blocks), np.ones(301))
    right = Site(1, BlockTensor.from_blocks([1], [1, 300], blocks), np.ones(1))
    assert_follows_the_rule(left, right, SWAP, Truncation(4))


def test_the_kernel_trusts_no_table():
    left, right, matrix = charged_gate((2, 3, 1))
    table = np.frombuffer(left.tensor.table, "<i4")
    tables = [b"", table[:2].tobytes(), table[:-1].tobytes(), table.tobytes() + bytes(4)]
    tables += [np.where(np.arange(len(table)) == at, value, table).astype("<i4").tobytes()
               for at in range(len(table)) for value in (-1, 7, 2**31 - 1, -(2**31))]  # fmt: skip
    other_sectors, _, _ = charged_gate((3, 2, 1))
    short = replace(left.tensor, data=left.tensor.data[:-1])
    for tensor in [short, other_sectors.tensor, *(replace(left.tensor, table=each) for each in tables)]:
        with pytest.raises(ValueError, match=r"wrong shapes|do not fit"):
            apply_gate(replace(left, tensor=tensor), right, matrix, 0, Truncation(4))
