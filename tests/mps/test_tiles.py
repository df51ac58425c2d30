"""The native loop. A test that hangs here has found a thread that was never woken."""

import io
import math
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from bondchain.mps.program import Program
from bondchain.mps.site import zero_site
from bondchain.mps.tiles import Spent, TileLoop, TilePace
from bondchain.readout.request import Request
from tests.mps.pairs import bits
from tests.simulation.harness.workloads import SHAPES, Workload, brickwork

ALL = 10**6
UNTIL_DRY = TilePace(math.inf, 0, 0, math.inf, 0)


def loop_of(work, threads=1):
    program = Program(io.BytesIO(work.program_bytes))
    return program, TileLoop(program, work.truncation, threads)


@pytest.mark.parametrize("threads", [1, 2, 7])
@pytest.mark.parametrize("shape", sorted(set(SHAPES), key=SHAPES.index)[:3])
def test_threads_that_share_tiles_of_any_size_end_as_the_reference_does(shape, threads):
    work = Workload(40, shape(40, 60, random.Random(0)), Request(("Z0",)), max_bond=6)
    (program, loop), finished = loop_of(work, threads), {}

    def place(sites, rng):
        for site in sites:
            assert work.has_bits_of(site)
            if (layer := program.next_step(site)[0]) == program.depth:
                finished[site.index] = site
            else:
                loop.put(
                    site, layer + rng.randint(1, 30), layer + rng.randint(1, 30), ALL, rng.randrange(256)
                )

    def help_out(seed):
        rng, gate_count = random.Random(seed), 0
        while len(finished) < work.site_count:
            budget_s, *tiles_s = rng.choices([0, 1e-5, 1e-4, 1e-2], k=3)
            pace, spent = TilePace(budget_s, *sorted(tiles_s), rng.choice([0, 1e-3]), 0.01), Spent()
            place(loop.advance(pace, spent, rng.choice([1, ALL])), rng)
            loop.call_back(range(rng.randrange(40), rng.randrange(50)), rng.choice([0, 0, 2]))
            gate_count += spent.gate_count
        return gate_count

    place(map(zero_site, range(work.site_count)), random.Random(0))
    with ThreadPoolExecutor(threads) as pool:
        assert sum(pool.map(help_out, range(threads))) == work.gate_count
    assert bits([finished[index] for index in range(work.site_count)]) == bits(work.final_sites)


def test_a_site_comes_out_at_the_stop_of_either_bond():
    _, loop = loop_of(Workload(4, brickwork(4, 20), Request()))
    for index in range(4):
        loop.put(zero_site(index), 20, 5 if index == 1 else 20, ALL, 0)
    (site,) = loop.advance(UNTIL_DRY, Spent(), ALL)
    assert (site.index, site.layer) == (1, 5)


def test_both_sites_of_a_gate_on_wide_bonds_come_out_before_it():
    _, loop = loop_of(Workload(2, brickwork(2, 20), Request()))
    loop.put(zero_site(0), 20, 20, 1, 0)
    loop.put(zero_site(1), 20, 20, ALL, 0)
    assert [site.clock for site in loop.advance(UNTIL_DRY, Spent(), ALL)] == [1, 1]


def test_a_site_that_has_come_out_does_not_wait_behind_a_long_gate(monkeypatch):
    monkeypatch.setattr("bondchain.mps.gate.COST_TERMS_S", (2000.0, 0.0, 0.0))
    _, loop = loop_of(Workload(6, brickwork(6, 1), Request()))
    for index in range(6):
        loop.put(zero_site(index), 1, 1, ALL, 0)
    assert len(loop.advance(TilePace(math.inf, 0, 0, gather_s=1000), Spent(), ALL)) == 2


def test_the_lowest_rank_goes_first_among_equal_clocks():
    _, loop = loop_of(Workload(6, brickwork(6, 1), Request()))
    for index, rank in enumerate([5, 5, 1, 1, 3, 3]):
        loop.put(zero_site(index), 1, 1, ALL, rank)
    one_gate = TilePace(0, 0, 0, 0, 0)
    assert [min(site.index for site in loop.advance(one_gate, Spent(), ALL)) for _ in range(3)] == [2, 4, 0]
