"""Traversals of long chains and of blocks, and which requests need them."""

from copy import copy
from functools import cache

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.basis import USERS_AXIS, basis_matrices
from bondchain.mps.contraction import Contractions
from bondchain.mps.gate import Truncation
from bondchain.mps.tensor import BlockTensor
from bondchain.readout import environment, walks
from bondchain.readout import reading as readout
from bondchain.readout.bra import as_bra
from bondchain.readout.reading import Reader
from bondchain.readout.request import Request
from bondchain.readout.step_queue import read
from bondchain.reference.loop import run_reference
from tests.mps.oracles import PAULIS, brickwork, dense, mean, program_of, random_strings, untimed
from tests.mps.symmetries import KINDS, evolved, symmetric_brickwork
from tests.readout.test_reading import everything, memory_taken, read_in_any_order

QUBITS = 150
X, Y, Z = PAULIS.values()
CNOT, HADAMARD = np.eye(4)[[0, 1, 3, 2]], np.kron((X + Z) / 2**0.5, np.eye(2))
LOCAL = tuple(f"{p}{q}" for q in range(QUBITS) for p in "XYZ") + tuple(
    f"Z{q} Z{q + 1}" for q in range(QUBITS - 1)
)


@cache
def state(family):
    cat = [(0, 0, HADAMARD), *((1 + bond, bond, CNOT) for bond in range(QUBITS - 1))]
    gates, cap, start = {
        "untruncated": (brickwork(QUBITS, 3), 64, ""),
        "product": ([], 1, "01" * 75),
        "cat": (cat, 2, ""),
        "random": (brickwork(QUBITS, 8), 8, ""),
    }[family]
    program = program_of(QUBITS, gates)
    return program, run_reference(program, Truncation(cap), Request(("I",), start_bits=start))[1]


def reading(program, sites, **wanted):
    return read_in_any_order(Reader(program, Request(**wanted)), program.depth, sites, 0)


def without_sectors(sites):
    return [replace(site, tensor=BlockTensor.from_dense(site.tensor.dense())) for site in sites]


def largest_difference(point, other):
    return max(abs(value - other.observables[key]) for key, value in point.observables.items())


@pytest.mark.parametrize("family", ["untruncated", "product", "cat"])
def test_both_ways_of_reading_agree_on_a_canonical_state(family):
    wanted = {"observables": (*LOCAL, "X3 Z5 Y11"), "entropies": True}
    point, exact = reading(*state(family), **wanted), reading(*state(family), **wanted, exact_readout=True)
    assert (point.reading, exact.reading) == ("local", "traversed")
    assert largest_difference(point, exact) < 1e-10
    np.testing.assert_allclose(point.entropies, exact.entropies, atol=1e-10)


@pytest.mark.parametrize("precision", [np.complex64, np.complex128])
def test_connected_correlations_have_no_floor_at_long_range(precision):
    """A local environment between the two ends of a correlation would look like long-range order."""
    program, sites = state("random")
    sites = [replace(s, tensor=replace(s.tensor, data=s.tensor.data.astype(precision))) for s in sites]
    ends = [("Z40", "Z125"), ("X38 Y39", "X122 Y123")]
    strings = tuple(text for left, right in ends for text in (left, right, f"{left} {right}"))
    point = reading(program, sites, observables=strings)
    for left, right in ends:
        values = point.observables
        assert abs(values[f"{left} {right}"] - values[left] * values[right]) < 1e-13

    point = reading(program, sites, correlations=("ZZ 5 20 130 145",))
    means = [point.observables[f"Z{qubit}"] for qubit in (5, 20, 130, 145)]
    connected = np.array(point.correlations["ZZ 5 20 130 145"].values) - np.outer(means, means)
    assert abs(connected[:2, 2:]).max() < 1e-13


@pytest.mark.parametrize(
    "wanted",
    [{"observables": ("Z23 Z125",)}, {"correlations": ("ZZ 23 125",)}, {"density_matrices": ("23 125",)}],
)
def test_distant_qubits_on_neighbouring_sites_are_read_exactly(wanted):
    (program, sites), order = state("random"), [each for q in range(75) for each in (q, QUBITS - 1 - q)]
    folded = copy(program)
    folded.header = replace(program.header, start_order=tuple(order), qubit_order=tuple(order))
    assert reading(folded, sites, **wanted) == reading(folded, sites, **wanted, exact_readout=True)


def test_a_truncated_state_has_the_norm_1_in_overlaps_and_amplitudes():
    program, sites = state("random")
    reader = Reader(program, Request(("Z0",), bra_digest="own"), bra=list(map(as_bra, sites)))
    assert complex(read(reader, program.depth, sites).overlap) == pytest.approx(1, abs=1e-12)
    wanted = {"amplitudes": ("01" * 75,)}
    assert reading(program, sites, **wanted) == reading(program, sites, **wanted, exact_readout=True)


def test_no_sample_enters_a_branch_that_is_cut_off_far_away():
    program, sites = state("cat")
    sites = [replace(site, discarded=0.1) for site in without_sectors(sites)]
    for index, site in enumerate(sites):
        tensor, has_ones = site.tensor.dense().copy(), abs(site.tensor.dense()[:, 1]).any(axis=1)
        tensor[:, 1] *= {0: 0.04, 70: 0}.get(index, 1)
        schmidt = np.where(has_ones, 0.04, 1) if index else site.schmidt
        sites[index] = replace(site, tensor=BlockTensor.from_dense(tensor), schmidt=schmidt)
    point = reading(program, sites, observables=("Z0",), shots=10_000, seed=1)
    assert set(point.samples) == {"0" * QUBITS}


def test_a_flaw_that_is_never_forgotten_reaches_the_far_end():
    """This cat state looks canonical but for one site, which favours a branch."""
    program, sites = state("cat")
    sites = without_sectors(sites)
    tilted = BlockTensor.from_dense(sites[3].tensor.dense() * np.array([[2], [1]]))
    point = reading(program, [*sites[:3], replace(sites[3], tensor=tilted), *sites[4:]], exact_readout=True)
    np.testing.assert_allclose(list(point.observables.values()), 0.6, atol=1e-12)


def test_a_state_that_has_vanished_far_away_is_seen_to_have():
    program, sites = state("cat")
    ruined = without_sectors(sites)
    for index, kept in ((3, [[1], [0]]), (5, [[0], [1]])):
        ruined[index] = replace(
            sites[index], tensor=BlockTensor.from_dense(sites[index].tensor.dense() * kept)
        )
    point = reading(program, ruined, observables=("Z140",), exact_readout=True)
    assert point.wiped_out and point.observables == {"Z140": 0}


def test_bits_depend_on_neither_order_nor_memory_layout():
    program = program_of(100, [gate for gate in brickwork(100, 8) if 20 < gate[1] < 70 or gate[0] < 2])
    sites = run_reference(program, Truncation(8))[1]
    reader = Reader(program, everything(100))
    expected = msgspec.msgpack.encode(untimed(read(reader, 8, sites)))
    for seed in range(2):
        assert msgspec.msgpack.encode(read_in_any_order(reader, 8, sites, seed)) == expected


@pytest.mark.parametrize("smallest_sectors", [1, 2, 8])
@pytest.mark.parametrize("is_broken", [False, True])
@pytest.mark.parametrize("kind", KINDS)
def test_blocks_read_as_the_dense_state_does(monkeypatch, kind, is_broken, smallest_sectors):
    monkeypatch.setattr(environment, "SMALLEST_SECTORS", smallest_sectors)
    monkeypatch.setattr(walks, "LEAST_SORTED_BOND", 2 * smallest_sectors)
    gates = symmetric_brickwork(kind, 12, 12) + [(12, 4, brickwork(2, 1)[0][2])] * is_broken
    sites = evolved(kind, 12, gates, Truncation(12))
    whole = without_sectors(sites)
    reader = Reader(program_of(12, []), replace(everything(12), amplitudes=("01" * 6, "0" * 12, "0110" * 3)))
    point, expected = read_in_any_order(reader, 0, sites, 0), read(reader, 0, whole)
    assert largest_difference(point, expected) < 1e-12 and point.samples == expected.samples
    np.testing.assert_allclose(point.entropies, expected.entropies, atol=1e-10)
    np.testing.assert_allclose(point.spectra[3], expected.spectra[3], atol=1e-7)
    for key, table in point.correlations.items():
        np.testing.assert_allclose(table.values, expected.correlations[key].values, atol=1e-12)
    for bits, amplitude in point.amplitudes.items():
        assert complex(amplitude) == pytest.approx(complex(expected.amplitudes[bits]), abs=1e-12)


def test_a_site_in_blocks_is_never_expanded(monkeypatch):
    monkeypatch.setattr(readout, "WINDOW_SITES", 1)
    sites = evolved("U(1)", 20, symmetric_brickwork("U(1)", 20, 24), Truncation(256))
    reader = Reader(program_of(20, []), Request(("X8 X11", "Z9"), entropies=True, shots=8))

    def watch(step):
        assert max(memory_taken(reader, step), step.piece.nbytes) < sites[9].tensor.dense().nbytes

    read_in_any_order(reader, 0, sites, 0, watch)


def test_walks_undo_the_basis_in_which_a_site_is_stored():
    rng = np.random.default_rng(0)
    sites = evolved("U(1)", 8, symmetric_brickwork("U(1)", 8, 8), Truncation(6))
    axes = rng.normal(size=(8, 3)) * [1, 1, 0] + [0, 0, 0.5]
    axes /= np.linalg.norm(axes, axis=1, keepdims=True)
    axes[5] = USERS_AXIS
    bases = basis_matrices(axes)
    turned = [
        replace(site, tensor=BlockTensor.from_dense(basis @ site.tensor.dense()))
        for site, basis in zip(sites, bases, strict=True)
    ]
    program, pair = program_of(8, []), tuple(f"{p}3 {q}4" for p in "XYZ" for q in "XYZ")
    request = Request(random_strings(8, 30, rng) + pair + ("X0", "Y1", "Z2"), shots=50)
    samples = read(Reader(program, request), 0, turned).samples
    program.header = replace(program.header, final_axes=tuple(map(tuple, axes.tolist())))
    program.axis = lambda site, clock: program.header.final_axes[site]
    point = untimed(read(reader := Reader(program, request), 0, sites))
    assert repr(read_in_any_order(reader, 0, sites, 0)) == repr(point)
    assert point.observables == pytest.approx({key: mean(dense(turned), key) for key in point.observables})
    assert point.samples == samples


def test_single_precision_sites_are_read_in_double(monkeypatch):
    program, sites = state("random")
    sites = [replace(s, tensor=replace(s.tensor, data=s.tensor.data.astype(np.complex64))) for s in sites]
    run, precisions = Contractions.run, set()

    def watched(*arguments):
        results = run(*arguments)
        precisions.update(made[2].dtype.name for made in results.made if made)
        return results

    monkeypatch.setattr(Contractions, "run", watched)
    reading(program, sites, observables=LOCAL, entropies=True, exact_readout=True)
    reading(program, [replace(site, discarded=1e-6) for site in sites], exact_readout=True)
    assert precisions == {"complex128"}
