"""Trials at small caps foretell the bonds of a larger one. No trial here has a limit on its time."""

import io
import math
from functools import partial

import numpy as np
import pytest

from benchmarks import workloads
from bondchain.frontend.job import compile_job
from bondchain.frontend.options import make_job
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import zero_site
from bondchain.planning.bonds import Bands, Extrapolation
from bondchain.planning.thresholds import ByThresholds
from bondchain.planning.trials import TimedCores, at_the_start, narrowed, run_trial
from bondchain.reference.loop import run_reference


class Bench:
    def __init__(self, folder, name, qubits, layers, cutoff=1e-14, threshold=0.0):
        self.at_cap = partial(Truncation, cutoff=cutoff, threshold=threshold)
        job = make_job(workloads.write(folder / "circuit.qasm", name, qubits, layers), 1024, [])
        self.program = Program(io.BytesIO(compile_job(job, folder / "program").path.read_bytes()))
        self.bands, self.start = Bands.of(self.program, cutoff), list(map(zero_site, range(qubits)))

    def trial(self, cap, band_count=None, threads=1):
        layers = self.bands.layers[: band_count and band_count + 1]
        cores = TimedCores(threads, math.inf)
        return run_trial(self.program, self.at_cap(cap), self.start, layers, cores, math.inf)

    def outlook(self, trials, cap):
        return Extrapolation(self.bands, trials, at_the_start(self.start), self.at_cap(cap)).outlook(
            self.at_cap(cap)
        )


@pytest.mark.parametrize(
    ("name", "qubits", "layers", "cap"),
    [("lab", 18, 14, 128), ("front", 40, 80, 65536), ("hubbard", 24, 4, 512), ("chain", 18, 20, 128)],
)
def test_work_and_size_are_foreseen_from_far_smaller_caps(name, qubits, layers, cap, tmp_path):
    bench = Bench(tmp_path, name, qubits, layers)
    foreseen = bench.outlook([bench.trial(16), bench.trial(32)], cap)
    real = bench.trial(cap).outlook(bench.bands.gates)
    assert real.dimensions.max() >= 128
    assert 1 / 1.6 < foreseen.work_s / real.work_s < 1.6
    assert 1 / 1.5 < foreseen.state_bytes / real.state_bytes < 1.5


@pytest.mark.parametrize(
    ("name", "qubits", "layers", "threshold"),
    [("lab", 30, 16, 1e-4), ("hopping", 40, 24, 1e-7), ("hubbard", 24, 5, 1e-6), ("parity", 30, 30, 1e-6)],
)
def test_work_and_size_are_foreseen_under_a_threshold_whose_cap_is_a_mere_limit(
    name, qubits, layers, threshold, tmp_path
):
    bench = Bench(tmp_path, name, qubits, layers, threshold=threshold)
    own, cores = bench.at_cap(2**20), partial(TimedCores, 1, math.inf)
    coarser = (Truncation(2**20, threshold=factor * threshold) for factor in (256, 16))
    trials = [
        run_trial(bench.program, each, bench.start, bench.bands.layers, cores(), math.inf) for each in coarser
    ]
    foreseen = ByThresholds(bench.bands, trials, at_the_start(bench.start), own).outlook(own)
    real = bench.trial(2**20).outlook(bench.bands.gates)
    assert real.dimensions.max() >= 128
    assert 1 / 1.5 < foreseen.work_s / real.work_s < 1.5
    assert 1 / 2 < foreseen.state_bytes / real.state_bytes < 2


def test_hot_spots_are_seen_to_cool_though_no_trial_can_undo_them(tmp_path):
    bench = Bench(tmp_path, "hotspot", 40, 40, cutoff=1e-10)
    foreseen = bench.outlook([bench.trial(16), bench.trial(256, band_count=8)], 256)
    assert foreseen.dimensions.max() == 256 and foreseen.dimensions[-1].max() < 90


def test_bonds_go_on_growing_beyond_the_reach_of_the_trials(tmp_path):
    bench = Bench(tmp_path, "lab", 40, 60)
    outlook = bench.outlook([bench.trial(16, band_count=6)], 4096)
    assert outlook.dimensions[-1].tolist() == [min(2 ** min(at, 40 - at), 4096) for at in range(41)]


def test_a_trial_on_several_threads_has_the_bonds_and_losses_of_the_reference(tmp_path):
    bench = Bench(tmp_path, "heisenberg", 30, 30)
    trial, (result, _) = bench.trial(24, threads=3), run_reference(bench.program, Truncation(24))
    assert trial.dimensions[-1, 1:-1].tolist() == list(result.bond_dimensions)
    assert trial.discarded[-1].sum() == pytest.approx(result.truncation_error, rel=1e-12)


def test_a_trial_that_could_never_end_stops_at_its_limits(tmp_path):
    bench = Bench(tmp_path, "lab", 60, 100)
    for limit_s, most_bytes in (0.05, 2**26), (math.inf, 2**20):
        cores = TimedCores(2, limit_s)
        trial = run_trial(
            bench.program, Truncation(2**16), bench.start, bench.bands.layers, cores, most_bytes
        )
        assert trial.band_count < 12


def test_a_wide_start_state_is_narrowed_to_its_heaviest_states_and_still_counts_in_full(tmp_path):
    bench = Bench(tmp_path, "hubbard", 16, 2)
    bench.start = wide = bench.trial(128).sites
    narrow = narrowed(wide, 16)
    assert max(max(site.tensor.shape) for site in narrow) == 16 < len(wide[8].schmidt)
    overlap = np.ones((1, 1))
    for one, other in zip(wide, narrow, strict=True):
        overlap = np.einsum("ab,asc,bsd->cd", overlap, one.tensor.dense().conj(), other.tensor.dense())
    assert abs(overlap.item()) > 0.05
    assert bench.outlook([], 1024).dimensions[0, 8] == len(wide[8].schmidt)
