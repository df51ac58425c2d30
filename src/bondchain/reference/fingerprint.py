"""The arithmetic fingerprint: installations that have the same one compute the same bits.

It has a part for each `Scope` (results/arithmetic.py), and a job depends only on the parts of its own scope.
No quick test can take every route through the kernel, as some begin only at bonds of several hundred. So the
first part covers:

- our code, by a hash: the kernel's as it was when compiled, and the Python that the reference's loop reaches;
- the libraries that compute for us, by their versions;
- the processor and the compiler, by a self-test. Their names would keep apart machines that agree.

A cluster must end with the reference's bits. So code that only a cluster runs decides none, and is not
hashed.
"""

import math
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path

import numpy as np
import xxhash

from bondchain.mps.gate import Truncation, apply_gate
from bondchain.mps.native import blas_versions, kernel, single_threaded
from bondchain.mps.site import Site
from bondchain.mps.tensor import Array, BlockTensor
from bondchain.readout import environment
from bondchain.reference.code_digest import c_digest, digest_of_texts
from bondchain.reference.python_digest import ReachedCode, Sources
from bondchain.results.arithmetic import Scope, from_parts, within
from bondchain.system.parser_race import despite_parser_race

PACKAGE = Path(__file__).parents[1]
HASHED_FOLDERS = "mps", "readout", "results", "reference", "circuit"
ROOTS = {
    Scope.GATES: ("reference.loop.run_reference", "mps.gate.*"),
    Scope.RESULTS: ("reference.loop.run_job", "results.policies.policy_for", "results.mixture.average"),
    Scope.COMPILER: ("circuit.shape.with_program",),
}
# The roots reach these, but they decide no bit. Any other code counts, so new code cannot be forgotten.
DECIDES_NO_BIT = (
    *("errors.*", "system.*", "reference.fingerprint.*", "mps.watch.*"),
    # Estimates of memory.
    *("mps.memory.*", "readout.memory.*", "reference.loop._MemoryWatch"),
    *("readout.*Walk.state_bytes", "readout.*._room_bytes"),
    # Checks of a request, and the limits that they enforce.
    *("readout.request.check_*", "readout.request._check_*", "readout.request.MAX_*"),
    *("mps.program.MAX_*", "mps.program._MAX_*", "mps.program.Program._is_consistent"),
    # What is kept in memory, and in which order work is done.
    *("mps.program.CACHED_*", "mps.pages.PageCache", "mps.program.Program._remember"),
    *("readout.reading.LONG_WALKS_BYTES", "readout.step_queue.MOST_BOND_SQUARES", "readout.step_queue._rank"),
    *("readout.reading.FEW_OPEN_STRINGS", "readout.reading.EARLY_WALK_SITES", "readout.view_pool.*"),
    *("circuit.readers.*", "circuit.precompiled.*"),  # They have had their say before a job is confirmed.
    *("results.tables.*", "results.assembly._warnings", "results.result.Result.__repr__"),  # Words.
)
# A plain run's result is put together from its points whenever it is fetched. Estimates of time decide bits
# only in the compiler, which gives up a search for symmetry that would cost more than it saves.
LEFT_OUT = {Scope.GATES: ("results.*", "mps.cost.*"), Scope.RESULTS: ("mps.cost.*",)}
# Outer bonds and a cutoff. With no cutoff, the gate is split by levels.
SELF_TEST_GATES = ((1, 1, 1e-14), (5, 9, 1e-14), (33, 33, 1e-14), (3, 3, 0), (40, 20, 0))


def fingerprint() -> str:
    """Of this installation on this machine, with all its parts."""
    of_gates, of_results, of_compiler = despite_parser_race(_python_digests)
    names = kernel.source_digest(), of_gates, np.__version__, *blas_versions()
    digest = xxhash.xxh3_64(" ".join(names).encode())
    with single_threaded():
        for array in (*_test_gates(), *_test_libraries(), *_test_c_library()):
            digest.update(array.tobytes())
    loops = (path for path in (PACKAGE / "circuit").rglob("*.c") if path.parent.name != "sandbox")
    of_compiler = digest_of_texts([of_compiler, c_digest(loops)])
    return from_parts([digest.hexdigest(), of_results[:8], of_compiler[:8]])


_own_fingerprint = cache(fingerprint)  # The self-test takes longer than a tiny run.


def own_arithmetic(scope: Scope = Scope.GATES) -> str:
    return within(scope, _own_fingerprint())


def reached_code(scope: Scope, sources: Sources) -> ReachedCode:
    return ReachedCode(sources, ROOTS[scope], (*DECIDES_NO_BIT, *LEFT_OUT.get(scope, ())))


def own_sources() -> Sources:
    paths = sorted(path for folder in HASHED_FOLDERS for path in (PACKAGE / folder).rglob("*.py"))
    names = (".".join(path.relative_to(PACKAGE).with_suffix("").parts) for path in paths)
    return Sources(
        {
            name.removesuffix(".__init__"): path.read_text("utf-8")
            for name, path in zip(names, paths, strict=True)
            if not name.startswith("circuit.readers.")
        }
    )


def _python_digests() -> list[str]:
    """One for each scope. Parsing would add half a second to every start, so the answer is kept."""
    sources, kept = own_sources(), PACKAGE / "__pycache__" / "code_digest"
    texts = [*sources.texts, *sources.texts.values()]
    with suppress(OSError, ValueError):
        *digests, seal = kept.read_text().split()  # The seal ties the digests to these very texts.
        if seal == digest_of_texts([*texts, *digests]):
            return digests
    digests = [reached_code(scope, sources).digest() for scope in Scope]
    with suppress(OSError):  # The installation may be read-only.
        kept.parent.mkdir(exist_ok=True)
        kept.write_text(" ".join([*digests, digest_of_texts([*texts, *digests])]))
    return digests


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
