"""Each step of a reading claims what it touches, and nothing is dense unless the state is."""

from collections import Counter
from functools import cache, partial
from itertools import pairwise, product
from math import comb

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.basis import USERS_AXIS
from bondchain.mps.contraction import Contractions
from bondchain.mps.site import Site
from bondchain.mps.tensor import Block, BlockTensor
from bondchain.readout import environment, memory, pauli_strings, traversal
from bondchain.readout.reading import SMALL_STEP_BYTES, Reader, WalkRoom
from bondchain.readout.request import Request
from bondchain.readout.step_queue import StepQueue, read
from bondchain.readout.steps import BraSite, WalkState
from tests.mps.oracles import dense, mean, program_of, random_strings, untimed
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
        "spectra": Request(("Z0",), spectra=(middle - 1,)),
        "entropies": Request(("Z0",), entropies=True),
        "a row": Request(("Z0",), correlations=(f"XZ {middle + 1} : {middle - 2}-{middle + 2}",)),
        "a density matrix": Request(("Z0",), density_matrices=(f"{middle - 2} {middle}",)),
        "a charge": Request(("Z0",), charge_distributions=(f"{middle - 2} {middle - 1} {middle + 1}",)),
        "a bra": Request((f"Z{middle}", f"X{middle - 2} X{middle + 1}"), bra_digest="own"),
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
    reader = Reader(program_of(site_count, []), replace(requests(site_count // 2)[kind], exact_readout=True))
    queue, most_bytes = StepQueue(reader, range(site_count)), Counter()
    queue.add_bra((site.index, BraSite(site.tensor, USERS_AXIS)) for site in sites)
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


@pytest.mark.parametrize("kind", ["error bars", "long strings", "a density matrix"])
@pytest.mark.parametrize(("site_count", "is_dense", "is_single"), [(20, True, False), (24, False, True)])
@measuring
def test_a_large_local_step_claims_what_it_touches(kind, site_count, is_dense, is_single):
    sites = chain(site_count, is_dense, is_single)
    reader = Reader(program_of(site_count, []), requests(site_count // 2)[kind])
    queue, most_bytes = StepQueue(reader, range(site_count)), 0
    queue.add(piece for site in sites for piece in reader.begin(0, site))
    while not queue.is_empty:
        step = queue.take()
        workspace_bytes = reader.reading(step.piece.purpose, 0).workspace_bytes(step)
        peak = peak_of(partial(reader.run, step, 2), workspace_bytes)
        assert peak.touched_bytes <= peak.claimed_bytes + UNCOUNTED_BYTES, type(step.piece.body)
        most_bytes = max(most_bytes, peak.touched_bytes)
        queue.finish(step, peak.result)
    largest_bytes = max(16 * site.tensor.data.size for site in sites)
    assert reader.is_local and largest_bytes / 4 < most_bytes < 9 * largest_bytes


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


@pytest.mark.parametrize("is_singular", [False, True])
def test_the_kernel_finds_the_entropy_of_a_wide_bond(monkeypatch, is_singular):
    rng, sizes, lefts, rights = np.random.default_rng(0), (1, 800, 7, 200, 49), [], []
    for sector, size in enumerate(sizes):
        left, right = (np.eye(size) + 0.1 * noise(rng, size, size) / size**0.5 for _ in range(2))
        left *= np.logspace(0, -8, size)[:, None] * (sector != 2)
        right[-1] *= not (is_singular and sector == 3)
        lefts.append(Block(sector, 0, sector, left @ left.conj().T))
        rights.append(Block(sector, 0, sector, right @ right.conj().T))
    both = [BlockTensor.from_blocks(sizes, sizes, each) for each in (lefts[1:], rights)]
    expected = environment.entropy_bits(environment.schmidt_values(*both))
    if not is_singular:
        monkeypatch.delattr(environment, "schmidt_values")
    alone, shared = (environment.values_for_entropy(*both, threads) for threads in (1, 5))
    assert alone.tobytes() == shared.tobytes()
    assert environment.entropy_bits(alone) == pytest.approx(expected, abs=1e-13)


def point_and_most_kept(reader, sites, is_memory_short=False):
    queue, most_bytes = StepQueue(reader, range(len(sites))), 0
    queue.add(piece for site in sites for piece in reader.begin(12, site))
    while not queue.is_empty:
        queue.finish(step := queue.take(is_memory_short=is_memory_short), done := reader.run(step))
        resting = (each for held in queue._held.values() for each in held.resting.values())
        most_bytes = max(most_bytes, sum(each.nbytes - each.site.tensor.nbytes for each in resting))
    return untimed(done.point), most_bytes


def short_strings(count):
    forms = "Z{0}", "Z{0} Z{1}", "X{0} X{1}", "Z{0} Z{2}", "X{0} Z{1} X{2}", "Y{0} Z{1} Y{2}"
    return tuple(form.format(at, at + 1, at + 2) for form in forms for at in range(count - 2))


@pytest.mark.parametrize("shots", [0, 300])
@pytest.mark.parametrize(("qubit_count", "max_bond"), [(18, 80), (90, 50)], ids=["short", "long"])
def test_halves_that_are_made_again_give_the_same_point_in_less_memory(
    monkeypatch, qubit_count, max_bond, shots
):
    program, sites = evolved(qubit_count, 12, max_bond)
    reader = Reader(program, replace(everything(qubit_count), probes=True, shots=shots))

    expected, usual_bytes = point_and_most_kept(reader, sites)
    monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", 0)
    point, kept_bytes = point_and_most_kept(reader, sites)
    assert point == expected == untimed(read_in_any_order(reader, 12, sites, seed=0))
    kept_bytes -= 2 * 2 * max(site.tensor.nbytes for site in sites)  # The pair that is being read has halves.
    assert kept_bytes <= 1.1 * sum(reader.kept_bytes(site.tensor) for site in sites) < 0.8 * usual_bytes


@pytest.mark.parametrize(("is_memory_short", "most_states", "halves"), [(False, 1.1, 2), (True, 0.7, 3)])
def test_large_sites_keep_about_one_half_each_and_make_none_again_unless_memory_is_short(
    monkeypatch, is_memory_short, most_states, halves
):
    program, sites = evolved(70, 12, 16)
    request = Request(short_strings(70), exact_readout=True)
    expected, _ = point_and_most_kept(Reader(program, request), sites)
    monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", 0)
    made, make = [], traversal.Traversal._half
    monkeypatch.setattr(traversal.Traversal, "_half", lambda *given: made.append(1) or make(*given))
    reader = Reader(program, request, WalkRoom(2**30, 8192))
    point, kept_bytes = point_and_most_kept(reader, sites, is_memory_short)
    assert point == expected and len(made) == halves * len(sites)
    assert kept_bytes < most_states * sum(site.tensor.nbytes for site in sites)


@pytest.mark.parametrize("seed", range(3))
def test_large_and_small_sites_side_by_side_give_the_same_point(monkeypatch, seed):
    program, sites = evolved(40, 9, 12)
    wanted = everything(40)
    request = replace(wanted, observables=(*wanted.observables[: 4 * seed], *short_strings(40)), probes=True)
    expected = untimed(read(Reader(program, request), 9, sites))
    monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", 2 * 12 * 12)
    assert len({memory.is_large(site.tensor) for site in sites}) == 2
    assert read_in_any_order(Reader(program, request, WalkRoom(2**16, 12)), 9, sites, seed) == expected


def test_short_walks_do_not_take_turns_as_if_they_were_dense_at_a_wide_cap():
    program, sites = evolved(31, 3, 4)

    def strides(**wanted):
        reader, found = Reader(program, Request(**wanted), WalkRoom(2**30, 8192)), set()

        def watch(step):
            if isinstance(step.piece.body, WalkState):
                found.add(step.piece.body.stride)

        read_in_any_order(reader, 3, sites, 0, watch)
        return found

    assert strides(observables=short_strings(31)) == {0}
    assert min(strides(correlations=("XY 1-30",))) > 100


@cache
def two_charges(site_count):
    """Random sites. Half of the even qubits are 1, and half of the odd ones."""
    rng, ones = np.random.default_rng(0), site_count // 4

    def sectors(bond):
        passed = (bond + 1) // 2, bond // 2
        counts = (range(max(0, each - ones), min(each, ones) + 1) for each in passed)
        return {charges: 2 + sum(charges) % 2 if bond % site_count else 1 for charges in product(*counts)}

    sites = []
    for index, (left, right) in enumerate(pairwise(map(sectors, range(site_count + 1)))):
        blocks = [
            Block(a, qubit, b, noise(rng, left[before], right[after]))
            for (a, before), qubit, (b, after) in product(enumerate(left), (0, 1), enumerate(right))
            if after[index % 2] == before[index % 2] + qubit and sum(after) == sum(before) + qubit
        ]
        tensor = BlockTensor.from_blocks([*left.values()], [*right.values()], blocks)
        sites.append(Site(index, tensor, np.ones(tensor.shape[0])))
    return sites


@pytest.mark.parametrize("count", [30, 3000], ids=["few twins", "many twins"])
@pytest.mark.parametrize("has_two_charges", [False, True])
def test_strings_that_move_charges_are_right(monkeypatch, has_two_charges, count):
    monkeypatch.setattr(pauli_strings, "LEAST_ONE_WAY_BOND", 1)
    sites = two_charges(12) if has_two_charges else chain(12, False, False)
    lone = "X1 Z2 Y3", "Y2 Z3 Z5 X6", "Y4 X5 X6 Y7", "X5 X9"
    strings = (*lone, *random_strings(12, count, np.random.default_rng(0), 5))
    reader, state = Reader(program_of(12, []), Request(strings, correlations=("XY",))), dense(sites)
    point = untimed(read(reader, 0, sites))
    assert point.observables == pytest.approx({each: mean(state, each) for each in set(strings)}, abs=1e-13)
    assert min(abs(point.observables[each]) for each in lone) > 1e-4
    table = [[mean(state, f"X{i} Y{j}") for j in range(12)] for i in range(12)]
    np.testing.assert_allclose(point.correlations["XY"].values, table, atol=1e-13)
    monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", 0)
    assert read_in_any_order(reader, 0, sites, seed=0) == point


def test_a_pair_that_cannot_exchange_its_charges_is_not_flipped(monkeypatch):
    monkeypatch.setattr(memory, "LARGE_SITE_ENTRIES", 0)
    joins, join = [], Contractions.join
    monkeypatch.setattr(Contractions, "join", lambda *a, **named: joins.append(1) or join(*a, **named))
    reader = Reader(program_of(12, []), Request(("X5 X6",), exact_readout=True))
    assert read(reader, 0, two_charges(12)).observables == {"X5 X6": 0} and len(joins) == 2 + 1
    assert read(reader, 0, chain(12, False, False)).observables["X5 X6"] and len(joins) == 3 + 2 + 5
