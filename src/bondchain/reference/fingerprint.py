"""The arithmetic fingerprint: installations that have the same one compute the same bits.

No quick test can take every route through the kernel, as some begin only at bonds of several hundred. So the
fingerprint has three parts, each for one thing that bits depend on:

- our code, by a hash: the kernel's as it was when compiled, and the Python in the reference's folders.
  So too the compiler's passes after reading, since a node makes them for each point of a sweep;
- the libraries that compute for us, by their versions;
- the processor and the compiler, by a self-test. Their names would keep apart machines that agree.
"""

import math
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import xxhash

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import blas_versions, kernel, single_threaded
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.readout import environment
from bondchain.reference.code_digest import c_digest, python_digest
from bondchain.system.parser_race import despite_parser_race

PACKAGE = Path(__file__).parents[1]
# Every run must end with the reference's bits, and beyond these folders it may import only system/.
HASHED_FOLDERS = "mps", "readout", "results", "reference"
# These decide no bit of a gate or a point. Any other file counts, so a new one cannot be forgotten.
NOT_HASHED = {
    "mps/cost.py",
    "mps/memory.py",
    "mps/update.py",
    "results/assembly.py",
    "results/result.py",
    "results/tables.py",
    "reference/export.py",
    "reference/state.py",
}
COMPILER = PACKAGE / "circuit"
BEFORE_SUBMISSION = {"readers", "sandbox"}  # These of its folders have no say in a confirmed run.
# Outer bonds and a cutoff. With no cutoff, the gate is split by levels.
SELF_TEST_GATES = ((1, 1, 1e-14), (5, 9, 1e-14), (33, 33, 1e-14), (3, 3, 0), (40, 20, 0))


def fingerprint() -> str:
    """A hash of this installation's arithmetic on this machine."""
    paths = {path for folder in HASHED_FOLDERS for path in (PACKAGE / folder).rglob("*.py")}
    paths -= {PACKAGE / name for name in NOT_HASHED}
    paths |= {
        path
        for path in COMPILER.rglob("*.py")
        if BEFORE_SUBMISSION.isdisjoint(path.relative_to(COMPILER).parts)
    }
    of_python = despite_parser_race(lambda: python_digest(paths, PACKAGE / "__pycache__" / "code_digest"))
    of_c = kernel.source_digest(), c_digest(COMPILER.glob("*.c"))
    names = *of_c, of_python, np.__version__, *blas_versions()
    digest = xxhash.xxh3_64(" ".join(names).encode())
    with single_threaded():
        for array in (*_test_gates(), *_test_libraries(), *_test_c_library()):
            digest.update(array.tobytes())
    return digest.hexdigest()


def noise(*shape: int, seed: int = 0) -> Array:
    """The same complex numbers on every machine and NumPy version."""
    bits = np.random.PCG64(seed).random_raw((*shape, 2)) >> np.uint64(11)
    return np.asarray(bits / 2**53 - 0.5).view(complex).reshape(shape)


def _test_gates() -> Iterator[Array]:
    for a, b, cutoff in SELF_TEST_GATES:
        left = Site(0, BlockTensor.from_dense(noise(a, 2, b)), np.cumprod(np.full(a, 0.9 if cutoff else 0.1)))
        right = Site(1, BlockTensor.from_dense(noise(b, 2, b)), np.ones(b))
        for site in apply_gate(left, right, noise(4, 4), 0, Truncation(2 * b, cutoff)):
            yield from (site.tensor.data, site.schmidt)


def _test_libraries() -> Iterator[Array]:
    """NumPy's BLAS and LAPACK serve the readout. They cut long sums to fit the caches."""
    wide, tall = noise(40, 600), noise(600, 40)
    yield from (wide @ tall, np.linalg.svd(tall, compute_uv=False))
    left, right = BlockTensor.of_matrix(wide @ wide.conj().T), BlockTensor.of_matrix(tall.conj().T @ tall)
    yield environment.schmidt_values(left, right)
    yield np.array(environment.distance(left, right))


def _test_c_library() -> Iterator[Array]:
    """Fidelities, amplitudes and entropies need these functions, whose last bits depend on the C library."""
    numbers = (noise(1000).real + 0.6).tolist()
    for function in (math.log, math.log2, math.exp, math.cos, math.sin):
        yield np.array(list(map(function, numbers)))
    yield np.array([math.log1p(-0.5 * number**20 / 1.1**20) for number in numbers])  # As of discarded shares.
    yield np.array(list(map(math.atan2, numbers, reversed(numbers))))
