import io

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.errors import Corrupt
from bondchain.mps.program import MAGIC, UNCOUNTED_PAGE_BYTES, Program
from bondchain.mps.site import zero_site
from bondchain.mps.writer import write_program


def sample(matrix_count, depth):
    """Sparse brickwork on five of six sites, in no order."""
    rng = np.random.default_rng(depth)
    places = np.array([(layer, bond) for layer in range(depth) for bond in range(layer % 2, 4, 2)])
    layers, bonds = rng.permutation(places)[: len(places) * 9 // 10].T
    numbers = rng.integers(matrix_count, size=len(layers))
    matrices = rng.normal(size=(matrix_count, 4, 8)).view(complex)
    write_program(file := io.BytesIO(), 6, layers, bonds, numbers, matrices)
    order = np.lexsort([bonds, layers])
    return file.getvalue(), layers[order].tolist(), bonds[order].tolist(), matrices[numbers[order]]


@pytest.mark.parametrize(("matrix_count", "depth"), [(1, 3), (50, 2500), (2000, 2500)])
def test_gates_come_back_in_order_and_each_site_sees_its_own(matrix_count, depth):
    data, layers, bonds, matrices = sample(matrix_count, depth)
    program, sites = Program(io.BytesIO(data)), [zero_site(index) for index in range(6)]
    assert program.layer_starts.tolist() == np.searchsorted(layers, range(program.depth + 1)).tolist()
    for gate, layer, bond, matrix in zip(program.gates(), layers, bonds, matrices, strict=True):
        page = program.page(bond, sites[bond].clock)
        assert gate[:2] == (layer, bond) and (gate[2] == matrix).all()
        assert (page.matrices[page.slots[sites[bond].clock - page.first_clock]] == matrix).all()
        for site in sites[bond : bond + 2]:
            assert program.next_step(site) == (layer, bond)
            assert program.is_at(site, layer) and not program.is_at(site, layer + 1)
            assert not program.is_at(replace(site, history=site.history ^ 1), layer)
            history = (site.history + (layer << 32) + bond + 1) * 0x9E3779B97F4A7C15 % 2**64
            sites[site.index] = replace(site, clock=site.clock + 1, layer=layer + 1, history=history)
    assert all(program.is_at(site, program.depth) for site in sites)
    assert [program.next_step(site) for site in sites] == [(program.depth, index) for index in range(6)]


def test_a_site_whose_steps_fill_their_pages_exactly():
    zeros = np.zeros(1024, int)
    write_program(file := io.BytesIO(), 2, np.arange(1024), zeros, zeros, np.eye(4)[None])
    assert Program(file).next_step(replace(zero_site(1), clock=1024)) == (1024, 1)


def test_damage_is_noticed():
    data = sample(3, 8)[0]
    flips = [
        data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :] for at in (0, len(MAGIC) + 9, 800, len(data) - 20)
    ]
    for damaged in (data[:-1], data[:100], *flips):
        with pytest.raises(Corrupt):
            list(Program(io.BytesIO(damaged)).gates())


def test_a_long_chain_reads_each_page_once_and_counts_their_memory():
    bonds = np.tile(np.arange(0, 6000, 2), 60)
    layers, numbers = np.repeat(np.arange(60), 3000), np.repeat(np.arange(60), 3000)
    matrices = np.random.default_rng(0).normal(size=(60, 4, 8)).view(complex)
    write_program(file := io.BytesIO(), 6000, layers, bonds, numbers, matrices)
    program = Program(file)
    pages = [program.page(site, 0) for site in range(6000)]
    assert all(program.page(site, 1) is page for site, page in enumerate(pages))
    assert program.cached_bytes + UNCOUNTED_PAGE_BYTES > 3000 * matrices.nbytes > UNCOUNTED_PAGE_BYTES
