"""The kernel's products of tensors in blocks, against NumPy on the same tensors made dense."""

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.contraction import Contractions, turning_weights, weights_of
from bondchain.mps.native import Kernel, kernel
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.reference.fingerprint import noise

FLIP = np.array([[0.5, 1 - 2j], [1 + 2j, -1]])


def scattered(left_sizes, right_sizes, seed, qubits=(0, 1)):
    """A tensor that has about half of its blocks, and always the first."""
    rng = np.random.default_rng(seed)
    places = [(a, s, b) for a in range(len(left_sizes)) for s in qubits for b in range(len(right_sizes))]
    blocks = [
        Block(a, s, b, noise(left_sizes[a], right_sizes[b], seed=seed + at))
        for at, (a, s, b) in enumerate(places)
        if at == 0 or rng.random() < 0.5
    ]
    return BlockTensor.from_blocks(left_sizes, right_sizes, blocks)


def hermitian(sizes, seed):
    blocks = {}
    for a, _, b, matrix in scattered(sizes, sizes, seed, (0,)).blocks():
        blocks[a, b] = blocks.get((a, b), 0) + matrix
        blocks[b, a] = blocks.get((b, a), 0) + matrix.conj().T
    return BlockTensor.from_blocks(sizes, sizes, [Block(a, 0, b, each) for (a, b), each in blocks.items()])


def crossing(left_sizes, right_sizes, seed, is_single=False, threads=1):
    """Every kind of contraction, as the kernel makes it and as NumPy does."""
    site = scattered(left_sizes, right_sizes, seed)
    left, right = (hermitian(sizes, seed + 1) for sizes in (left_sizes, right_sizes))
    work = Contractions()
    work.is_single = is_single
    if seed % 2:
        site = replace(site, data=site.data.astype(np.complex64))
    left_half, right_half = work.left_half(left, site), work.right_half(site, right)
    closed = work.close_left(left_half, site, weights_of(FLIP), factor=0.25)
    tensors = [left_half, right_half, closed, work.close_right(right_half, site)]
    traces = [
        work.join(left_half, right_half, diagonal_size=sum(left_sizes)),
        work.join(closed, right, is_adjoint=False),
    ]
    rows, chances = scattered((5,), left_sizes, seed + 2, (0,)), np.linspace(0.1, 0.9, 5)
    half = scattered(left_sizes, right_sizes, seed + 3)
    drawn = work.draw(rows, site, half, turning_weights(np.eye(2)), chances)
    results = work.run(threads)

    b, lf, rt = site.dense(), left.dense()[:, 0], right.dense()[:, 0]
    halves = np.tensordot(lf, b, 1), b @ rt
    opened = 0.25 * np.einsum("atc,ts,asb->cb", b.conj(), FLIP, halves[0], optimize=True)
    ended = np.einsum("asb,csb->ac", halves[1], b.conj(), optimize=True)
    expected = [
        *halves,
        opened,
        ended,
        np.einsum("asb,atb->st", halves[0], halves[1].conj()),
        np.trace(opened @ rt),
        np.einsum("asb,asb->a", halves[0], halves[1].conj()).real,
    ]
    found = [results.tensor(at).dense()[:, 0 if at > right_half else slice(None)] for at in tensors]
    found += [results.numbers[traces[0]], results.numbers[traces[1], 0, 0], results.more[:-5]]

    branches, ends = (np.tensordot(rows.dense()[:, 0], each, 1) for each in (b, half.dense()))
    zero, one = np.maximum(np.einsum("ksb,ksb->sk", branches, ends.conj()).real, 0)
    bits = (chances * (zero + one) < one).astype(int)
    taken = branches[range(5), bits]
    expected += [bits, taken / np.maximum(np.linalg.norm(taken, axis=1, keepdims=True), 1e-150)]
    return [*found, results.more[-5:], results.tensor(drawn).dense()[:, 0]], expected


def assert_contractions_agree(left_sizes, right_sizes, seed, is_single, threads=1):
    for found, expected in zip(*crossing(left_sizes, right_sizes, seed, is_single, threads), strict=True):
        tolerance = (1e-4 if is_single else 1e-12) * (sum(left_sizes + right_sizes) + abs(expected).max())
        np.testing.assert_allclose(found, expected, rtol=0, atol=tolerance)


@pytest.mark.parametrize("is_single", [False, True])
@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize(
    ("left_sizes", "right_sizes"), [((1,), (1,)), ((7,), (3,)), ((1, 2, 5), (3, 1)), ((70, 9), (1, 130, 50))]
)
def test_contractions_agree_with_numpy(left_sizes, right_sizes, seed, is_single):
    assert_contractions_agree(left_sizes, right_sizes, seed, is_single)


@pytest.mark.parametrize("is_single", [False, True])
def test_bits_depend_on_neither_threads_nor_the_width_of_registers(monkeypatch, is_single):
    def bits(threads):
        return [array.tobytes() for array in crossing((200, 9), (1, 190, 50), 0, is_single, threads)[0]]

    expected = bits(1)
    for build in kernel.builds()[:-1]:  # The portable build may not fuse.
        monkeypatch.setattr("bondchain.mps.contraction.kernel", Kernel(build))
        assert bits(3) == expected


@pytest.mark.parametrize("is_single", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_blocks_of_many_patches_are_right_and_have_the_same_bits_on_any_threads(seed, is_single):
    sizes = (410, 3, 290), (270, 530)
    assert_contractions_agree(*sizes, seed, is_single, threads=3)
    alone, shared = (crossing(*sizes, seed, is_single, threads)[0] for threads in (1, 8))
    assert [each.tobytes() for each in alone] == [each.tobytes() for each in shared]


def test_a_product_with_no_block_is_zero():
    up, down = (BlockTensor.from_dense(np.reshape(bits, (1, 2, 1))) for bits in ([1, 0], [0, 1]))
    work = Contractions()
    closed = work.close_left(up, down, rescale=True)
    results = work.run()
    assert not results.tensor(closed).dense().any() and not results.numbers.any()


def test_tensors_that_do_not_fit_are_refused():
    site = scattered((2, 3), (4,), 0)
    for left in scattered((3, 2), (3, 2), 0, (0,)), replace(site, data=site.data[1:]):
        work = Contractions()
        work.left_half(left, site)
        with pytest.raises(ValueError, match="do not fit"):
            work.run()
