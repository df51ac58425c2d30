"""The local reading against plain NumPy, on truncated states, and driven the way a cluster drives it."""

import multiprocessing
import threading
from bisect import bisect_left, bisect_right
from concurrent.futures import ThreadPoolExecutor

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.mps.basis import USERS_AXIS, basis_matrices
from bondchain.mps.gate import Truncation
from bondchain.mps.native import Kernel, kernel
from bondchain.mps.tensor import BlockTensor
from bondchain.mps.tiles import Spent, TileLoop, TilePace
from bondchain.mps.views import view_of
from bondchain.readout import local, view_pool
from bondchain.readout.point import PAIR_LETTERS, unpack
from bondchain.readout.reading import Reader, WalkRoom
from bondchain.readout.request import Request
from bondchain.readout.step_queue import StepQueue, read
from bondchain.reference.loop import run_reference
from tests.mps.oracles import PAULIS, brickwork, program_of, random_strings, untimed
from tests.mps.symmetries import KINDS, evolved, start_bits, symmetric_brickwork
from tests.readout.test_reading import read_in_any_order

QUBITS = 14
PROGRAM = program_of(QUBITS, [])


def truncated(kind, max_bond=6, precision=np.complex128):
    gates = symmetric_brickwork(kind, QUBITS, 16) if kind else brickwork(QUBITS, 16)
    sites = evolved(kind, QUBITS, gates, Truncation(max_bond, precision="double"))
    assert sum(site.discarded for site in sites) > 1e-3
    return [replace(s, tensor=replace(s.tensor, data=s.tensor.data.astype(precision))) for s in sites]


def window(sites, first, last):
    """The sites' product, weighted by the Schmidt values on their left, with norm 1."""
    state = np.diag(sites[first].schmidt)
    for site in sites[first : last + 1]:
        state = np.tensordot(state, site.tensor.dense(), 1)
    return state / np.linalg.norm(state)


def own_mean(sites, string):
    letters = {int(word[1:]): word[0] for word in string.split() if word[0] != "I"}
    qubits = [int(word[1:]) for word in string.split()]
    changed = state = window(sites, min(qubits), max(qubits))
    for qubit, letter in letters.items():
        leg = 1 + qubit - min(qubits)
        changed = np.moveaxis(np.tensordot(PAULIS[letter], changed, (1, leg)), 0, leg)
    return np.vdot(state, changed).real


def much_to_read(**more):
    pairs = tuple(f"{p}{at} {q}{at + 1}" for at in range(QUBITS - 1) for p in "XYZ" for q in "XYZ")
    singles = tuple(f"{p}{at}" for at in range(QUBITS) for p in "XYZ")
    longer = random_strings(QUBITS, 60, np.random.default_rng(0), 9)
    wanted = {"correlations": ("XY 2-7", "ZZ 9 : 3-11"), "density_matrices": ("5 3", "8")}
    return Request((*singles, *pairs, *longer), entropies=True, spectra=(3,), probes=True, **wanted, **more)


@pytest.mark.parametrize(("precision", "error"), [(np.complex128, 1e-12), (np.complex64, 2e-6)])
@pytest.mark.parametrize(("kind", "max_bond"), [(None, 5), (None, 37), *((kind, 12) for kind in KINDS)])
def test_each_value_is_that_of_its_own_sites(kind, max_bond, precision, error):
    sites = truncated(kind, max_bond, precision)
    point = read(Reader(PROGRAM, much_to_read()), 0, sites)
    assert point.reading == "local"
    for string, value in point.observables.items():
        is_shifted = kind and " " not in string
        assert is_shifted or value == pytest.approx(own_mean(sites, string), abs=error), string
    for key, table in point.correlations.items():
        for (row, column), value in np.ndenumerate(table.values):
            ends = table.qubits[row], table.column_qubits[column]
            if ends[0] != ends[1]:
                string = f"{key[0]}{ends[0]} {key[1]}{ends[1]}"
                assert value == pytest.approx(own_mean(sites, string), abs=error)

    state = window(sites, 3, 5)
    real, imaginary = np.array(point.density_matrices["5 3"])
    expected = np.einsum("asmtb,aumvb->stuv", state, state.conj()).reshape(4, 4)
    np.testing.assert_allclose(real + 1j * imaginary, expected, atol=error)
    weights = [site.schmidt**2 for site in sites[1:]]
    assert point.entropies == pytest.approx([-each @ np.log2(each) for each in weights], abs=1e-12)
    assert point.spectra == {3: sorted(sites[4].schmidt, reverse=True)}

    probed = unpack(point.probed).reshape(QUBITS - 1, 16)
    for bond, row in enumerate(probed):
        expected = [own_mean(sites, f"{p}{bond} {q}{bond + 1}") for p, q in PAIR_LETTERS]
        np.testing.assert_allclose(row[:15], expected, atol=2e-6)
        shifts = [abs(point.observables[f"Z{at}"] - own_mean(sites, f"Z{at}")) for at in (bond, bond + 1)]
        assert row[15] == pytest.approx(max(shifts) / 2 if kind else 0, abs=2e-6)


@pytest.mark.parametrize("max_bond", [3, 6, 16])
@pytest.mark.parametrize("kind", ["U(1)", "staggered U(1)"])
def test_single_qubits_add_up_to_a_conserved_charge(kind, max_bond):
    sites = truncated(kind, max_bond)
    signs = np.array([1, -1 if kind == "staggered U(1)" else 1] * (QUBITS // 2))
    charge = signs @ [1 - 2 * int(bit) for bit in start_bits(kind, QUBITS)]
    point = read(Reader(PROGRAM, Request()), 0, sites)
    assert point.reading == "local" and not point.wiped_out
    assert signs @ list(point.observables.values()) == pytest.approx(charge, abs=1e-12)
    assert abs(signs @ [own_mean(sites, f"Z{at}") for at in range(QUBITS)] - charge) > 1e-4


def without_blocks(site, is_dropped):
    blocks = [block for block in site.tensor.blocks() if not is_dropped(block)]
    return replace(site, tensor=BlockTensor.from_blocks(*site.tensor.pattern[:2], blocks))


def test_the_charge_adds_up_past_a_sector_from_which_no_block_leads_on():
    sites = truncated("U(1)", 16)
    sites[6] = without_blocks(sites[6], lambda block: block.left == 1)
    sites[9] = without_blocks(sites[9], lambda block: block.right == 2)
    assert sum(read(Reader(PROGRAM, Request()), 0, sites).observables.values()) == pytest.approx(0, abs=1e-12)


def test_a_state_with_no_path_through_its_blocks_is_wiped_out():
    sites = truncated("U(1)", 16)
    sites[6] = without_blocks(sites[6], lambda block: block.right != 1)
    sites[7] = without_blocks(sites[7], lambda block: block.left == 1)
    point = read(Reader(PROGRAM, Request(("Z0",))), 0, sites)
    assert point.wiped_out and point.observables == {"Z0": 0}


def test_a_value_does_not_depend_on_what_else_is_read():
    sites = truncated("U(1)")
    among_all = read(Reader(PROGRAM, much_to_read()), 0, sites).observables
    for string in "Z5", "X5 X6":
        assert read(Reader(PROGRAM, Request((string,))), 0, sites).observables == {string: among_all[string]}


def test_the_bases_in_which_sites_are_stored_are_undone():
    sites, program = truncated(None), program_of(QUBITS, [])
    axes = np.random.default_rng(0).normal(size=(QUBITS, 3)) * [1, 1, 0] + [0, 0, 0.5]
    axes /= np.linalg.norm(axes, axis=1, keepdims=True)
    turned = [
        replace(site, tensor=BlockTensor.from_dense(basis @ site.tensor.dense()))
        for site, basis in zip(sites, basis_matrices(axes), strict=True)
    ]
    program.header = replace(program.header, final_axes=tuple(map(tuple, axes.tolist())))
    program.axis = lambda site, clock: program.header.final_axes[site]
    found = read(Reader(program, much_to_read()), 0, sites).observables
    assert found == pytest.approx({string: own_mean(turned, string) for string in found}, abs=1e-12)


@pytest.mark.parametrize("room", [None, WalkRoom(2**12, 12), WalkRoom(2**30, 8192)])
@pytest.mark.parametrize("kind", [None, "U(1)"])
def test_bits_depend_on_neither_order_nor_steps_nor_nodes(monkeypatch, kind, room):
    sites = truncated(kind, 12)
    expected = msgspec.msgpack.encode(untimed(read(Reader(PROGRAM, much_to_read()), 0, sites)))
    for seed, most_entries in enumerate([0, 500, 2**20]):
        monkeypatch.setattr(view_pool, "MOST_PAIR_ENTRIES", most_entries)
        monkeypatch.setattr(view_pool, "MOST_ALONE_ENTRIES", most_entries)
        point = read_in_any_order(Reader(PROGRAM, much_to_read(), room), 0, sites, seed)
        assert msgspec.msgpack.encode(point) == expected


@pytest.mark.parametrize("precision", [np.complex128, np.complex64])
@pytest.mark.parametrize("kind", [None, "U(1)"])
def test_bits_do_not_depend_on_the_width_of_registers(monkeypatch, kind, precision):
    sites, points = truncated(kind, 37, precision), []
    for build in set(Kernel.builds()) - {"portable"} or ["portable"]:  # That one fuses no products.
        monkeypatch.setattr(local, "kernel", Kernel(build))
        points.append(untimed(read(Reader(PROGRAM, much_to_read()), 0, sites)))
    assert points[0] == points[-1]


@pytest.mark.parametrize(
    ("wanted", "way"),
    [
        ({"observables": ("Z0 Z8",), "entropies": True, "density_matrices": ("3 11",)}, "local"),
        ({"correlations": ("ZZ 2-10",), "probes": True, "stop_below_fidelity": 0.1}, "local"),
        ({"exact_readout": True}, "traversed"),
        ({"observables": ("Z0", "Z0 Z9")}, "traversed"),
        ({"correlations": ("ZZ 2-11",)}, "traversed"),
        ({"density_matrices": ("3 12",)}, "traversed"),
        ({"charge_distributions": ("0-1",)}, "traversed"),
        ({"amplitudes": ("0" * QUBITS,)}, "traversed"),
        ({"shots": 1}, "traversed"),
    ],
)
def test_one_request_that_is_not_local_makes_every_point_traversed(wanted, way):
    reader = Reader(program_of(QUBITS, brickwork(QUBITS, 2)), Request(every_layers=1, **wanted))
    sites = evolved(None, QUBITS, [], Truncation(2))
    assert {read(reader, layer, sites).reading for layer in reader.layers} == {way}


@pytest.mark.parametrize("field", range(1, 5))
def test_the_kernel_refuses_a_view_whose_arrays_do_not_fit(field):
    view = list(view_of(truncated("U(1)")[5], USERS_AXIS))
    view[field] = view[field][:-4]
    with pytest.raises(ValueError, match="wrong shapes"):
        local.kernel.read_views([tuple(view)], 1, 7, 1, 2**30)


def read_in_the_loop(program, truncation, reader, sites, rng, threads=1):
    """Sites come out at random, and the loop is asked at random what it has found. Also counts its views."""
    layers, queue, view_count = reader.layers[:-1], StepQueue(reader, range(QUBITS)), 0
    loop = TileLoop(program, truncation, threads, [(layer, reader.wanted_at(layer)) for layer in layers])
    read_counts, finished_count = [0] * QUBITS, 0
    while finished_count < QUBITS:
        for site in sites:
            first = max(read_counts[site.index], bisect_left(layers, site.layer))
            read_counts[site.index] = stop = bisect_right(layers, next_layer := program.next_step(site)[0])
            for layer in layers[first:stop]:
                queue.add(reader.begin(layer, site))
            if next_layer < program.depth:
                loop.put(site, 99, 99, 99, 0, stop)
            finished_count += next_layer == program.depth
        pace = TilePace(rng.choice([0, 1e-4, np.inf]) if threads == 1 else 1e-3, 0, 0, np.inf, 0)
        with ThreadPoolExecutor(threads) as pool:
            stays = [pool.submit(loop.advance, pace, Spent(), QUBITS) for _ in range(threads)]
            by_layer = [loop.take_found() for _ in range(rng.integers(3))]
            sites = [site for stay in stays for site in stay.result()]
        loop.call_back(range(index := rng.integers(QUBITS), index + rng.integers(2)))
        sites += loop.take(QUBITS)
        for layer, found in (item for each in (*by_layer, loop.take_found()) for item in each.items()):
            view_count += len(found.lefts) + len(found.rights)
            queue.add(reader.pieces_of(layer, found))
    points = {}
    while queue.ready_count:
        queue.finish(step := queue.take(), done := reader.run(step))
        points |= {done.point.layer: untimed(done.point)} if done.point else {}
    assert queue.is_empty
    return points, view_count


@pytest.mark.parametrize("threads", [1, 3])
@pytest.mark.parametrize("kind", [None, *KINDS])
def test_what_the_native_loop_reads_has_the_bits_of_a_reading_outside_it(kind, threads):
    rng, half_count, view_count = np.random.default_rng(threads), 0, 0
    for turn in range(6):
        truncation = Truncation(6, threshold=1e-4) if turn % 2 else Truncation(6)
        gates = symmetric_brickwork(kind, QUBITS, 16) if kind else brickwork(QUBITS, 16)
        share = rng.choice([1, 0.7])  # Without some gates, one old value serves several readings.
        program = program_of(QUBITS, [gate for gate in gates if rng.random() < share])
        pairs = [f"X{left} Y{left + 1}" for left in range(QUBITS - 1) if rng.random() < 0.7]
        spectra = tuple(rng.choice(QUBITS - 1, rng.integers(2)).tolist())
        request = Request(("Z3", *pairs), entropies=True, spectra=spectra, every_layers=1 + turn % 3)
        reader = Reader(program, replace(request, probes=turn < 4))
        start, expected = evolved(kind, QUBITS, [], Truncation(6)), []
        run_reference(program, truncation, reader.request, start=start, on_point=expected.append)
        points, count = read_in_the_loop(program, truncation, reader, start, rng, threads)
        assert points == {point.layer: untimed(point) for point in expected[:-1]}
        assert turn != 1 or points[8].cuts
        half_count, view_count = half_count + 2 * len(pairs) * len(points), view_count + count
    assert 0 < view_count < half_count / 3, "the loop should read most pairs itself, and leave some"


def test_a_reading_of_small_pairs_can_give_its_core_to_a_thread_that_waits():
    """That thread needs the GIL to give the core back. In a child, since a deadlock would stop pytest too."""
    context = multiprocessing.get_context("fork")
    (child := context.Process(target=read_while_another_thread_wants_the_core)).start()
    child.join(60)
    child.kill()
    assert child.exitcode == 0


def read_while_another_thread_wants_the_core():
    def keep_coming():
        while True:
            kernel.hold_core(1)
            kernel.hold_core(0)

    sites, reader = truncated(None), Reader(PROGRAM, much_to_read())
    threading.Thread(target=keep_coming, daemon=True).start()
    for _ in range(20):
        kernel.hold_core(1)
        read(reader, 0, sites)
        kernel.hold_core(0)
