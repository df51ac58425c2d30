"""Workloads that have a bra, and read density matrices, charges, rows of tables and samples along the way."""

import io
from functools import cache
from itertools import pairwise
from random import Random

from msgspec import UNSET

from bondchain.mps.site import write_sites
from bondchain.readout.bra import as_bra
from bondchain.readout.request import Request
from bondchain.reference.start import StateNote
from bondchain.reference.state import NO_LABEL, SiteFacts, StateSurvey, with_fresh_clocks
from tests.mps.symmetries import KINDS
from tests.simulation.harness.workloads import SHAPES, ListWorkload, Workload, brickwork


@cache
def draw_workload_with_bra(number, limits):
    """One in four is a list. `limits` are those in force that decide bits: the cache must tell them apart."""
    random = Random(f"bra {number}")
    count, symmetry = random.randint(3, 10), random.choice([None, *KINDS])
    bits, max_bond = "".join(random.choices("01", k=count)), random.choice([2, 4])
    before = Workload(count, brickwork(count, 4), Request(start_bits=bits), 6, symmetry=symmetry)
    sites = list(map(with_fresh_clocks, before.final_sites))
    survey = StateSurvey.of(map(SiteFacts.of, sites), NO_LABEL)
    cuts = sorted({random.randrange(1, count) for _ in range(random.randrange(4))})
    is_echo = number % 4 == 1  # The start state and the bra then have the same files.

    def workload(seed):
        every_layers, shots = random.choice([None, 5, 8]), random.choice([0, 5])
        request = Request(
            observables=random.choice([(), (f"c+{count - 1} c0", "S+1 S-2", "I")]),
            correlations=random.choice([(), (f"XZ {count // 2} :",)]),
            density_matrices=random.choice([UNSET, (f"{count - 1} 0 1",)]),
            charge_distributions=random.choice([UNSET, (str(count - 2),)]),
            shots=shots,
            sample_series=bool(shots and every_layers) or UNSET,
            every_layers=every_layers,
            stop_below_fidelity=random.choice([None] * 5 + [0.1]),
            start_bits="" if is_echo else bits,
            bra_digest=survey.digest,
        )
        places, start = (
            random.choice(SHAPES)(count, random.randint(6, 24), random),
            sites if is_echo else None,
        )
        bra = list(map(as_bra, sites))
        return Workload(count, places, request, max_bond, seed, start, cuts, symmetry, bra=bra)

    made = workload(number)
    if number % 4 == 0:
        made = ListWorkload(
            [made, workload(number + 1)] * 2, random.sample(range(4), random.choice([0, 1, 4]))
        )
    made.bra_shards = [((), StateNote(survey).encoded())]
    for first, stop in pairwise([0, *cuts, count]):
        write_sites(file := io.BytesIO(), sites[first:stop])
        made.bra_shards.append((tuple(range(first, stop)), file.getvalue()))
    return made
