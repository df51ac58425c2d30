"""The arithmetic fingerprint: installations that have the same one compute the same bits.

It has a part for each `Scope` (results/arithmetic.py), and a job depends only on the parts of its own scope.
No quick test can take every route through the kernel, as some begin only at bonds of several hundred. So the
first part covers:

- our code, by a hash: the kernel's as it was when compiled, and the files of the numerical Python;
- the libraries that compute for us, by their versions;
- the processor and the compiler, by a self-test. Their names would keep apart machines that agree.

A cluster must end with the reference's bits. So code that only a cluster runs decides none, and is not
hashed. An edit that changes no bit may change the fingerprint too, which costs only `--new-arithmetic`.
"""

import math
from collections.abc import Iterator
from functools import cache
from pathlib import Path

import numpy as np
import xxhash

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import blas_versions, kernel, single_threaded
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.readout import environment
from bondchain.reference.code_digest import digest_of_texts
from bondchain.results.arithmetic import Scope, from_parts, within

PACKAGE = Path(__file__).parents[1]
HASHED_FOLDERS = {
    Scope.GATES: ("mps", "readout", "reference"),
    Scope.RESULTS: ("results",),
    Scope.COMPILER: ("circuit",),
}
# The kernel has a hash of its own. The other two have had their say before a job is confirmed.
LEFT_OUT = "mps/kernel/", "circuit/readers/", "circuit/sandbox/"
# Outer bonds and a cutoff. With no cutoff, the gate is split by levels.
SELF_TEST_GATES = ((1, 1, 1e-14), (5, 9, 1e-14), (33, 33, 1e-14), (3, 3, 0), (40, 20, 0))


def fingerprint() -> str:
    """Of this installation on this machine, with all its parts."""
    of_gates, of_results, of_compiler = map(_code_digest, Scope)
    names = kernel.source_digest(), of_gates, np.__version__, *blas_versions()
    digest = xxhash.xxh3_64(" ".join(names).encode())
    with single_threaded():
        for array in (*_test_gates(), *_test_libraries(), *_test_c_library()):
            digest.update(array.tobytes())
    return from_parts([digest.hexdigest(), of_results[:8], of_compiler[:8]])


_own_fingerprint = cache(fingerprint)  # The self-test takes longer than a tiny run.


def own_arithmetic(scope: Scope = Scope.GATES) -> str:
    return within(scope, _own_fingerprint())


def hashed_files(scope: Scope) -> list[str]:
    """Those that this scope adds to the one before, by their paths in the package."""
    paths = (path for folder in HASHED_FOLDERS[scope] for path in (PACKAGE / folder).rglob("*"))
    names = (str(path.relative_to(PACKAGE)) for path in paths if path.suffix in (".py", ".c", ".h"))
    return sorted(name for name in names if not name.startswith(LEFT_OUT))


def _code_digest(scope: Scope) -> str:
    return digest_of_texts((PACKAGE / name).read_text("utf-8") for name in hashed_files(scope))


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


def _test_c_library() -> Iterator[Array]:
    """Fidelities, amplitudes and entropies need these functions, whose last bits depend on the C library."""
    numbers = (noise(1000).real + 0.6).tolist()
    for function in (math.log, math.log2, math.exp, math.cos, math.sin):
        yield np.array(list(map(function, numbers)))
    yield np.array([math.log1p(-0.5 * number**20 / 1.1**20) for number in numbers])  # As of discarded shares.
    yield np.array(list(map(math.atan2, numbers, reversed(numbers))))
