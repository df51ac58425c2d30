"""The readout against a dense copy of the same truncated state, and driven the way a cluster drives it."""

import random
import re
import tracemalloc
from collections import Counter
from itertools import pairwise
from unittest.mock import patch

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace
from scipy.stats import chisquare

from bondchain.errors import BadInput
from bondchain.mps.contraction import Contractions
from bondchain.mps.gate import Truncation
from bondchain.mps.site import zero_site
from bondchain.mps.tensor import BlockTensor
from bondchain.readout import reading, samples
from bondchain.readout.pauli_strings import open_strings_for
from bondchain.readout.point import PAIR_LETTERS, Point, unpack
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.readout.step_queue import StepQueue, read
from bondchain.readout.steps import BraSite, Piece, Purpose, WalkState
from bondchain.reference.loop import run_reference
from tests.mps.oracles import brickwork, dense, mean, program_of, random_strings, schmidt_values, untimed
from tests.mps.pairs import dense_site

QUBITS = 11


def evolved(qubit_count, depth, max_bond):
    program = program_of(qubit_count, brickwork(qubit_count, depth))
    return program, run_reference(program, Truncation(max_bond))[1]


@pytest.fixture(scope="module")
def truncated():
    """Far from canonical: reading one site with its Schmidt values would be wrong."""
    program, sites = evolved(QUBITS, 14, 5)
    state = dense(sites)
    local = [np.einsum("a,asb,s->", s.schmidt**2, abs(s.tensor.dense()) ** 2, [1, -1]) for s in sites]
    assert max(abs(local[q] - mean(state, f"Z{q}")) for q in range(QUBITS)) > 1e-2
    return lambda **wanted: read(
        Reader(program, Request(**wanted, exact_readout=True)), program.depth, sites
    ), state


def test_the_default_is_z_on_every_qubit(truncated):
    point, state = truncated[0](), truncated[1]
    assert list(point.observables) == [f"Z{q}" for q in range(QUBITS)]
    assert point.observables == pytest.approx({key: mean(state, key) for key in point.observables}, abs=1e-12)


@pytest.mark.parametrize(("count", "longest"), [(1, 1), (1, 3), (3, None), (400, 4), (400, None)])
@pytest.mark.parametrize("seed", range(3))
def test_pauli_strings(truncated, count, longest, seed):
    reading, state = truncated
    strings = random_strings(QUBITS, count, np.random.default_rng(seed), longest)
    expected = {string: mean(state, string) for string in strings}
    assert reading(observables=strings).observables == pytest.approx(expected, abs=1e-12)


def test_all_strings_on_each_pair_of_neighbours(truncated):
    reading, state = truncated
    strings = tuple(f"{p}{bond} {q}{bond + 1}" for bond in range(QUBITS - 1) for p in "XYZ" for q in "XYZ")
    expected = {string: mean(state, string) for string in strings}
    assert reading(observables=strings).observables == pytest.approx(expected, abs=1e-12)


def test_probes_hold_each_pairs_strings_and_how_far_its_bond_is_reweighted():
    program, sites = evolved(QUBITS, 14, 5)
    probed = unpack(
        read(Reader(program, Request(probes=True, exact_readout=True)), 14, sites).probed
    ).reshape(QUBITS - 1, 16)
    state, left_part = dense(sites), np.ones((1, 1))
    for bond, row in enumerate(probed):
        strings = [re.sub(r"I\d+", "", f"{first}{bond} {second}{bond + 1}") for first, second in PAIR_LETTERS]
        np.testing.assert_allclose(row[:15], [mean(state, string) for string in strings], atol=1e-6)
        left_part = np.tensordot(left_part, sites[bond].tensor.dense(), 1).reshape(2 ** (bond + 1), -1)
        right_part = np.linalg.lstsq(left_part, state.reshape(len(left_part), -1))[0]
        density = left_part.conj().T @ left_part @ right_part @ right_part.conj().T
        moved, at = density - np.diag(sites[bond + 1].schmidt ** 2), np.arange(len(density))
        phases = (0.6 + 0.8j) ** at * (0.28 + 0.96j) ** (at * (at - 1) // 2)
        most = max(abs(np.diag(moved).real).sum(), abs(moved @ phases).sum())
        assert row[15] == pytest.approx(most / 2, abs=1e-6)


def test_weighted_sums(truncated):
    reading, state = truncated
    expected = {
        "0.5 Z0 Z1 - 1.2 X3": 0.5 * mean(state, "Z0 Z1") - 1.2 * mean(state, "X3"),
        "-Y4 I5 + 2 + 3e-1*Y4": 2 - 0.7 * mean(state, "Y4"),
    }
    assert reading(observables=tuple(expected)).observables == pytest.approx(expected, abs=1e-12)
    assert reading(observables=("3 I",)).observables == {"3 I": 3}


def test_correlation_tables(truncated):
    reading, state = truncated
    wanted = {"ZZ": range(QUBITS), "XY": range(QUBITS), "YZ 9 1-3": (9, 1, 2, 3), "XX 4": (4,)}
    tables = reading(correlations=tuple(wanted), observables=("X2 Z5",)).correlations
    for key, qubits in wanted.items():
        assert tables[key].qubits == tuple(qubits)
        expected = [[mean(state, f"{key[0]}{i} {key[1]}{j}") for j in qubits] for i in qubits]
        np.testing.assert_allclose(tables[key].values, expected, atol=1e-12)


@pytest.mark.parametrize(
    "text", ["ZZ 5 :", "XY 7 2 : 0-10", "YX : 4", "XZ 0-2 : 3 1 9", "YY 10 : 10", "XX 1 2 : 2 1"]
)
def test_rows_of_a_table(truncated, text):
    reading, state = truncated
    table = reading(correlations=(text,)).correlations[text]
    expected = [[mean(state, f"{text[0]}{i} {text[1]}{j}") for j in table.columns] for i in table.qubits]
    np.testing.assert_allclose(table.values, expected, atol=1e-12)


@pytest.mark.parametrize(
    "wanted",
    [
        Request(correlations=("XZ 100 :",)),
        Request(correlations=("XZ : 100",)),
        Request(tuple(f"Z100 Z{j}" for j in range(200) if j != 100)),
        Request(tuple(f"S+100 S-{j}" for j in range(200))),
        Request(tuple(f"c+100 c{j}" for j in range(200))),
    ],
)
def test_a_row_crosses_each_site_about_once(wanted):
    walks = Reader(program_of(200, []), wanted).reading(Purpose.FINAL, 0).plan.walks
    assert 190 < sum(each.last - each.first for walk in walks for each in walk.open_strings) < 210


def test_entropies_and_spectra_are_those_of_the_true_state(truncated):
    reading, state = truncated
    spectra = [schmidt_values(state, bond)[:5] for bond in range(QUBITS - 1)]
    entropies = [-np.sum(values**2 * np.log2(values**2)) for values in spectra]
    np.testing.assert_allclose(reading(entropies=True).entropies, entropies, atol=1e-12)
    point = reading(spectra=(9, 4), observables=("Z6",))
    assert list(point.spectra) == [4, 9] and not point.entropies
    for bond, values in point.spectra.items():
        np.testing.assert_allclose(values, spectra[bond], atol=1e-12)


def test_amplitudes_are_normalised(truncated):
    reading, state = truncated
    strings = [f"{number:0{QUBITS}b}" for number in range(0, 2**QUBITS, 3)]
    found = reading(amplitudes=tuple(strings)).amplitudes
    expected = state.ravel()[::3]
    np.testing.assert_allclose([complex(found[bits]) for bits in strings], expected, atol=1e-13)
    np.testing.assert_allclose([found[bits].log_magnitude for bits in strings], np.log(abs(expected)))


def test_samples_pass_a_test_that_reversed_or_biased_ones_fail(truncated):
    reading, state = truncated
    shots = 200_001
    samples = reading(shots=shots, seed=7).samples
    assert len(samples) == shots

    def p_value(drawn, chances):
        counts, expected = np.bincount([int(bits, 2) for bits in drawn], minlength=2**QUBITS), chances * shots
        rare = expected < 5
        return chisquare(*(np.append(n[~rare], n[rare].sum()) for n in (counts, expected))).pvalue

    chances = abs(state.ravel()) ** 2
    biased = chances * np.tile([1.06, 0.94], len(chances) // 2)
    assert 1e-3 < p_value(samples, chances) < 1 - 1e-3
    assert p_value([bits[::-1] for bits in samples], chances) < 1e-9
    assert p_value(samples, biased / biased.sum()) < 1e-9


def test_single_precision_changes_hardly_any_shot_of_a_wide_state(monkeypatch):
    program, sites = evolved(16, 12, 40)
    reader = Reader(program, Request(("Z0",), shots=20_000, seed=5))
    in_single = read(reader, 12, sites).samples
    monkeypatch.setattr(samples, "LEAST_SINGLE_BOND", 10**6)
    assert np.sum(np.array(read(reader, 12, sites).samples) != in_single) <= 2
    assert len(set(in_single)) > 10_000


def test_samples_depend_on_the_seed_alone(truncated):
    reading, _ = truncated
    samples = reading(shots=512, seed=1).samples
    assert samples == reading(shots=512, seed=1, entropies=True, observables=("X3",)).samples
    assert samples != reading(shots=512, seed=2).samples
    assert len(set(samples)) > 256  # Batches do not repeat one another.


def test_shots_with_one_beginning_share_a_vector_and_draw_what_they_would_alone(truncated, monkeypatch):
    reading, row_counts, in_blocks = truncated[0], [], samples.in_blocks
    monkeypatch.setattr(
        samples, "in_blocks", lambda *given: row_counts.append(len(given[0])) or in_blocks(*given)
    )
    in_groups = reading(shots=2**17, seed=3).samples
    assert max(row_counts) <= 2 ** (QUBITS - 1)
    monkeypatch.setattr(samples, "MOST_GROUPS_SHARE", 0)
    assert reading(shots=2**17, seed=3).samples == in_groups
    assert max(row_counts) == 4096
    monkeypatch.setattr(samples, "MOST_SAMPLE_WALKS", 10)  # Three batches then share each walk.
    assert reading(shots=2**17, seed=3).samples == in_groups and max(row_counts) == 4096


def test_a_long_chain_neither_overflows_nor_underflows():
    count, program = 3000, program_of(3000, [])
    plus = np.full((1, 2, 1), 3.0 + 0j)
    request = Request(("X0 X2999",), amplitudes=("01" * (count // 2),), shots=4)
    point = read(Reader(program, request), 0, [dense_site(index, plus, np.ones(1)) for index in range(count)])
    assert point.observables["X0 X2999"] == pytest.approx(1)
    (amplitude,) = point.amplitudes.values()
    assert complex(amplitude) == 0
    assert amplitude.log_magnitude == pytest.approx(-count / 2 * np.log(2))
    assert all(1350 < bits.count("1") < 1650 for bits in point.samples)


def test_a_lone_qubit_hides_its_spare_site():
    program = program_of(1, [(0, 0, np.kron([[0, 1j], [1j, 0]], np.eye(2)))])
    request = Request(amplitudes=("0", "1"), shots=2, entropies=True, correlations=("ZZ",))
    result, _ = run_reference(program, Truncation(4), request)
    assert (result.observables, result.plain_samples) == ({"Z0": pytest.approx(-1)}, ["1", "1"])
    assert result.plain_bond_dimensions == result.plain_entropies == []
    assert complex(result.plain_amplitudes["1"]) == pytest.approx(1j)
    assert complex(result.plain_amplitudes["0"]) == pytest.approx(0)


def test_empty_bond_states_and_a_vanished_state_give_finite_numbers():
    program, ghz = program_of(3, []), np.zeros((2, 2, 2), complex)
    ghz[0, 0, 0] = ghz[1, 1, 1] = 1
    reader = Reader(program, Request(entropies=True, spectra=(0,), amplitudes=("000", "111"), shots=1))
    for last, z, spectrum in ((ghz[:, :, :1], 1, [1, 0]), (ghz[:, :, 1:], 0, [0, 0])):
        tensors = ghz[:1], ghz, last
        point = read(
            reader,
            0,
            [dense_site(i, tensor.copy(), np.ones(len(tensor))) for i, tensor in enumerate(tensors)],
        )
        assert (point.observables["Z1"], point.spectra[0], point.entropies) == (z, spectrum, [0, 0])
        assert point.amplitudes["111"].log_magnitude is None and point.wiped_out == (z == 0)
        assert msgspec.json.decode(msgspec.json.encode(point), type=Point) == point


def moved(array, rng):
    """A read-only copy at any address or in another order, as a link might deliver it."""
    if rng.random() < 0.2:
        return np.asfortranarray(array)
    offset = rng.choice([0, 1, 4, 8, 16, 24, 40])
    return np.frombuffer(bytes(offset) + array.tobytes(), array.dtype, offset=offset).reshape(array.shape)


def sent(piece, rng):
    """The piece as it arrives over a link."""
    arrays = []
    encoded = msgspec.msgpack.encode(piece, enc_hook=lambda array: arrays.append(array) or len(arrays) - 1)
    return msgspec.msgpack.decode(encoded, type=Piece, dec_hook=lambda _, at: moved(arrays[at], rng))


def read_in_any_order(reader, layer, sites, seed, watch=lambda step: None):
    """On three boards, whose cuts keep moving, while pieces and steps overtake one another."""
    rng, site_count = random.Random(seed), len(sites)

    def draw_ranges():
        return [
            range(*ends) for ends in pairwise([0, *sorted(rng.choices(range(site_count), k=2)), site_count])
        ]

    ranges, under_way, progress = draw_ranges(), [], Counter()
    boards = [StepQueue(reader, owned) for owned in ranges]
    on_links = [piece for site in sites for piece in reader.begin(layer, site)]
    boards[0].add_bra(enumerate(reader.bra))
    while True:
        chance, step_queue = rng.random(), rng.choice(boards)
        if chance < 0.01:
            ranges = rng.sample(draw_ranges(), 3)
            for each, owned in zip(boards, ranges, strict=True):
                each.adopt(owned)
        elif chance < 0.6 and on_links:
            piece = sent(on_links.pop(rng.randrange(len(on_links))), rng)
            boards[[piece.site in owned for owned in ranges].index(True)].add([piece])
        elif chance < 0.8 and step_queue.ready_count:
            under_way.append((step_queue, step_queue.take(one_site_only=rng.random() < 0.2)))
            watch(under_way[-1][1])
        elif under_way:
            step_queue, step = under_way.pop(rng.randrange(len(under_way)))
            step_queue.finish(step, done := reader.run(step, threads=rng.choice([1, 3])))
            reading = reader.reading(step.piece.purpose, step.piece.layer)
            progress[reading] += reading.progress(step, done)
            assert reading.cost_s(step) > 0
            if done.point:
                on_links = [each for each in on_links if not isinstance(each.body, BraSite)]
                assert all(each.is_empty for each in boards) and not on_links and not under_way
                assert list(progress.values()) == pytest.approx([1] * len(progress))
                return untimed(done.point)
        for each in boards:
            on_links, each.leaving = on_links + each.leaving, []
        assert on_links or under_way or any(each.ready_count for each in boards), "the reading is stuck"


def everything(qubit_count):
    return Request(
        random_strings(qubit_count, 40, np.random.default_rng(0), 40),
        correlations=("XZ 0-5", f"YY 0 {qubit_count - 1}", f"XY {qubit_count // 2} :"),
        density_matrices=("2", f"{qubit_count - 1} 0 3", "1-4"),
        charge_distributions=(str(qubit_count // 2), "X 5 1"),
        entropies=True,
        spectra=(3,),
        amplitudes=("1" * qubit_count,),
        shots=300,
    )


@pytest.mark.parametrize(("qubit_count", "max_bond"), [(6, 3), (18, 80), (67, 7)])
def test_bits_depend_on_neither_order_nor_memory_layout(qubit_count, max_bond):
    program, sites = evolved(qubit_count, 9, max_bond)
    reader = Reader(program, everything(qubit_count))
    expected = msgspec.msgpack.encode(untimed(read(reader, 9, sites)))
    for seed in range(3):
        assert msgspec.msgpack.encode(read_in_any_order(reader, 9, sites, seed)) == expected


@pytest.mark.parametrize(
    ("log_fidelity", "layer", "kind"), [(0, 8, "watch"), (0, 10, "series"), (-1, 8, "final")]
)
def test_the_fidelity_decides_what_is_read(log_fidelity, layer, kind):
    program = program_of(13, brickwork(13, 20))
    reader = Reader(program, Request(shots=1, every_layers=10, stop_below_fidelity=0.5))
    assert reader.layers == (0, 8, 10, 16, 20)
    sites = [replace(zero_site(index), log_fidelity=log_fidelity / 13) for index in range(13)]
    point = read_in_any_order(reader, layer, sites, seed=0)
    assert point.log_fidelity_estimate == pytest.approx(log_fidelity)
    assert bool(point.observables) == (kind != "watch")
    assert point.final == bool(point.samples) == bool(point.state_digest) == (kind == "final")


def test_long_walks_take_turns_when_memory_is_short(monkeypatch):
    program, sites = evolved(100, 3, 4)
    reader = Reader(program, Request(("Z0",), correlations=("XY",), shots=600))
    expected, under_way, ending, most = untimed(read(reader, 3, sites)), set(), set(), 0

    def watch(step):
        nonlocal most
        if isinstance(walk_state := step.piece.body, WalkState):
            if step.piece.site < 60:  # Walks that begin here are long, and all end at the last site.
                under_way.add(walk_state.walk)
            if step.sites[-1].site.index == 99:
                ending.add(walk_state.walk)
        most = max(most, len(under_way - ending))

    monkeypatch.setattr(reading, "LONG_WALKS_BYTES", 2 * 16 * 4 * 128)
    assert read_in_any_order(reader, 3, sites, 0, watch) == expected
    assert most == 2


def memory_taken(reader, step):
    """Python does not trace the tensors that the kernel makes, so those of its largest call are added."""
    made_bytes, run = [0], Contractions.run

    def counted(*arguments):
        results = run(*arguments)
        made_bytes.append(sum(made[2].nbytes for made in results.made if made))
        return results

    with patch.object(Contractions, "run", counted):
        tracemalloc.start()
        reader.run(step)
        traced_bytes = tracemalloc.get_traced_memory()[1]
        tracemalloc.stop()
    return traced_bytes + max(made_bytes)


def test_every_step_declares_the_memory_that_it_takes():
    program, sites = evolved(16, 12, 128)
    reader, largest = Reader(program, replace(everything(16), probes=True)), [0, 0]

    def watch(step):
        taken, declared = (
            memory_taken(reader, step),
            reader.reading(step.piece.purpose, step.piece.layer).workspace_bytes(step),
        )
        assert taken <= declared + 2**18, step.piece  # Python's own objects are not declared.
        largest[:] = map(max, largest, (taken, declared))

    read_in_any_order(reader, 12, sites, 0, watch)
    assert largest[1] < 4 * largest[0]  # Or runs that fit would be refused.


def test_strings_that_begin_alike_share_their_work():
    strings = [((0, "X"), *((q, "Z") for q in range(1, end)), (end, p)) for end in range(1, 30) for p in "XY"]
    assert len(open_strings_for(strings)) == 1
    assert len(open_strings_for([((i, "Z"), (j, "Z")) for j in range(30) for i in range(j)])) == 29


def test_too_much_walking_is_refused():
    strings = tuple(f"Z0 X{qubit} {a}{qubit + 1} Y2999" for qubit in range(1, 2000) for a in "XYZ")
    with pytest.raises(BadInput, match="too many Pauli strings"):
        Reader(program_of(3000, []), Request(strings))


def test_the_digest_covers_arrays_history_and_error_but_not_timings():
    program, sites = evolved(5, 4, 2)
    reader = Reader(program, Request())

    def digest(**changes):
        return read(reader, 4, [*sites[:3], replace(sites[3], **changes), sites[4]]).state_digest

    assert digest(cpu_s=9.0, path_s=9.0) == digest()
    changes = {
        "tensor": BlockTensor.from_dense(-sites[3].tensor.dense()),
        "schmidt": sites[3].schmidt[::-1],
        "clock": 99,
        "layer": 99,
    }
    changes |= {"history": 1, "discarded": 0.75, "log_fidelity": -9.0}
    assert len({digest(), *(digest(**{name: value}) for name, value in changes.items())}) == len(changes) + 1
