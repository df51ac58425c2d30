"""Each step of a reading claims what it touches, and nothing is dense unless the state is."""

from collections import Counter
from functools import cache, partial
from itertools import pairwise
from math import comb

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.site import Site
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.readout import environment, steps
from bondchain.readout.reading import SMALL_STEP_BYTES, Reader
from bondchain.readout.request import Request
from bondchain.readout.step_queue import StepQueue
from tests.mps.oracles import program_of, untimed
from tests.mps.pairs import noise
from tests.peaks import UNCOUNTED_BYTES, measuring, peak_of
from tests.readout.test_reading import everything, evolved, read_in_any_order


@cache
def chain(site_count, is_dense, is_single):
    """Random sites with the full bonds of so many qubits. If not dense, half of the qubits are 1."""
    rng, half = np.random.default_rng(0), site_count // 2

    def sectors(bond):
        """By the number of ones on the bond's left."""
        if is_dense:
            return {0: 2 ** min(bond, site_count - bond)}
        sizes = {k: min(comb(bond, k), comb(site_count - bond, half - k)) for k in range(min(bond, half) + 1)}
        return {ones: size for ones, size in sizes.items() if size}

    sites = []
    for index, (left, right) in enumerate(pairwise(map(sectors, range(site_count + 1)))):
        blocks = [
            Block(
                a,
                qubit,
                b,
                noise(rng, rows, columns).astype("F" if is_single else "D") / (4 * columns) ** 0.5,
            )
            for a, (before, rows) in enumerate(left.items())
            for qubit in (0, 1)
            for b, (after, columns) in enumerate(right.items())
            if is_dense or after == before + qubit
        ]
        bond, tensor = (
            sum(left.values()),
            BlockTensor.from_blocks([*left.values()], [*right.values()], blocks),
        )
        sites.append(Site(index, tensor, np.full(bond, bond**-0.5), discarded=0.1))
    return sites


def requests(middle):
    return {
        "error bars": Request((f"Z{middle}", f"X{middle - 1} X{middle}"), probes=True),
        "long strings": Request(
            (f"X{middle - 2} Z{middle - 1} X{middle + 1}", f"Z{middle - 3} Z{middle + 2}")
        ),
        "a table": Request(("Z0",), correlations=(f"ZZ {middle - 3} {middle - 2} {middle} {middle + 3}",)),
        "samples": Request(("Z0",), shots=128, seed=1, amplitudes=("01" * middle,)),
        "entropies": Request(("Z0",), spectra=(middle - 1,)),
    }


@pytest.mark.parametrize("kind", requests(10))
@pytest.mark.parametrize(
    ("site_count", "is_dense", "is_single", "threads"),
    [(20, True, False, 3), (24, False, False, 1), (24, False, True, 2)],
    ids=["dense", "by blocks", "in single precision"],
)
@measuring
def test_a_large_step_claims_what_it_touches(kind, site_count, is_dense, is_single, threads):
    sites = chain(site_count, is_dense, is_single)
    reader = Reader(program_of(site_count, []), requests(site_count // 2)[kind])
    queue, most_bytes = StepQueue(reader, range(site_count)), Counter()
    queue.add(piece for site in sites for piece in reader.begin(0, site))
    while not queue.is_empty:
        run = partial(reader.run, step := queue.take(), threads)
        if step.widest_bond < max(len(site.schmidt) for site in sites):
            queue.finish(step, run())
            continue
        peak = peak_of(run, reader.reading(step.piece.purpose, step.piece.layer).workspace_bytes(step))
        assert peak.touched_bytes <= peak.claimed_bytes + UNCOUNTED_BYTES, type(step.piece.body)
        if peak.claimed_bytes > SMALL_STEP_BYTES:
            peak.assert_close()
        most_bytes[type(step.piece.body)] = max(most_bytes[type(step.piece.body)], peak.touched_bytes)
        queue.finish(step, peak.result)
    largest_bytes = max(16 * site.tensor.data.size for site in sites)
    assert len(most_bytes) >= 2 and largest_bytes / 2 < max(most_bytes.values()) < 9 * largest_bytes


def test_sectors_that_an_environment_joins_are_solved_together_and_the_rest_apart():
    rng, sizes = np.random.default_rng(0), (200, 30, 250, 100)

    def made():
        factor = noise(rng, sum(sizes), sum(sizes))
        group = np.repeat([0, 1, 0, 2], sizes)
        whole, edges = factor @ factor.conj().T * (group[:, None] == group), np.cumsum([0, *sizes])
        parts = list(enumerate(map(slice, edges[:-1], edges[1:])))
        blocks = [Block(a, 0, b, whole[i, j]) for a, i in parts for b, j in parts if whole[i, j].any()]
        return whole, BlockTensor.from_blocks(sizes, sizes, blocks)

    (left, left_blocks), (right, right_blocks) = made(), made()
    weights = np.sort(np.linalg.eigvals(left @ right).real)[::-1]
    found = environment.schmidt_values(left_blocks, right_blocks)
    assert found**2 == pytest.approx(weights / weights.sum(), abs=1e-12)


@pytest.mark.parametrize("shots", [0, 300])
@pytest.mark.parametrize(("qubit_count", "max_bond"), [(18, 80), (90, 50)], ids=["exact", "in stretches"])
def test_halves_that_are_made_again_give_the_same_point_in_less_memory(
    monkeypatch, qubit_count, max_bond, shots
):
    program, sites = evolved(qubit_count, 12, max_bond)
    reader = Reader(program, replace(everything(qubit_count), probes=True, shots=shots))

    def point_and_most_kept():
        queue, most_bytes = StepQueue(reader, range(qubit_count)), 0
        queue.add(piece for site in sites for piece in reader.begin(12, site))
        while not queue.is_empty:
            queue.finish(step := queue.take(), done := reader.run(step))
            resting = (each for held in queue._held.values() for each in held.resting.values())
            most_bytes = max(most_bytes, sum(each.nbytes - each.site.tensor.nbytes for each in resting))
        return untimed(done.point), most_bytes

    expected, usual_bytes = point_and_most_kept()
    monkeypatch.setattr(steps, "LARGE_SITE_ENTRIES", 0)
    point, kept_bytes = point_and_most_kept()
    assert point == expected == untimed(read_in_any_order(reader, 12, sites, seed=0))
    assert kept_bytes <= 1.1 * sum(reader.kept_bytes(site.tensor) for site in sites) < 0.8 * usual_bytes
