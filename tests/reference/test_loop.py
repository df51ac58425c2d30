"""The reference's own options. test_oracles.py holds its answers to other simulators'."""

import math

import pytest

from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.readout.request import Request
from bondchain.reference.loop import run_reference
from tests.mps.oracles import brickwork, program_of

GATES = brickwork(8, 40)
PROGRAM = program_of(8, GATES, barrier_layers=(5, 5, 40))
CAP = Truncation(4)


@pytest.mark.parametrize("until", [0, 1, 4, 9, 139, 140])
def test_until_gives_the_state_of_the_program_cut_there(until):
    result, _ = run_reference(PROGRAM, CAP, until=until)
    expected, _ = run_reference(program_of(8, GATES[:until]), CAP)
    assert (result.gate_index, result.gate_count) == (until, 140)
    assert (result.state_digest, result.observables) == (expected.state_digest, expected.observables)


@pytest.mark.parametrize("until", [-1, 141])
def test_until_must_be_a_gate_index(until):
    with pytest.raises(BadInput, match="from 0 to 140"):
        run_reference(PROGRAM, CAP, until=until)


def test_each_point_of_a_series_is_the_run_that_ends_there():
    wanted = {"correlations": ("XZ 1-3",), "entropies": True, "spectra": (3,), "amplitudes": ("01100101",)}
    points, counts = [], []
    result, _ = run_reference(
        PROGRAM,
        CAP,
        Request(every_layers=16, at_barriers=True, shots=2, **wanted),
        on_point=points.append,
        on_gate=lambda done, sites: counts.append(done),
    )
    series = result.series
    assert series.plain_layers == [point.layer for point in points] == [0, 5, 16, 32, 40]
    assert [len(point.samples) for point in points] == [0, 0, 0, 0, 2]
    assert counts == list(range(1, 141))
    for at, gate_index in enumerate(series.gate_indices):
        short, _ = run_reference(PROGRAM, CAP, Request(**wanted), until=gate_index)
        assert {key: values[at] for key, values in series.observables.items()} == short.observables
        assert series.plain_correlations["XZ 1-3"][at] == short.plain_correlations["XZ 1-3"].values
        assert series.plain_amplitudes["01100101"][at] == short.plain_amplitudes["01100101"]
        assert (series.plain_entropies[at], series.plain_spectra[3][at]) == (
            short.plain_entropies,
            short.plain_spectra[3],
        )
        assert series.truncation_error[at] == short.truncation_error
    assert result.state_digest == short.state_digest


@pytest.mark.parametrize(("until", "gate_indices"), [(0, [0]), (7, [0, 7]), (8, [0, 7, 8])])
def test_a_series_that_ends_early_has_each_point_once(until, gate_indices):
    result, _ = run_reference(PROGRAM, CAP, Request(every_layers=2), until=until)
    assert result.series.gate_indices == gate_indices


def test_a_run_stops_at_the_first_check_below_the_fidelity_and_is_read_there():
    whole, _ = run_reference(PROGRAM, CAP, Request(every_layers=8))
    threshold = math.exp(whole.series.log_fidelity_pessimistic[2]) * 1.01
    stopped, sites = run_reference(PROGRAM, CAP, Request(stop_below_fidelity=threshold, shots=5))
    expected, _ = run_reference(PROGRAM, CAP, Request(shots=5), until=whole.series.gate_indices[2])
    assert max(site.layer for site in sites) == 16
    assert (stopped.state_digest, stopped.plain_samples) == (expected.state_digest, expected.plain_samples)
    assert "stopped after 16 of 40 layers" in stopped.warnings[-1]

    unstopped, _ = run_reference(PROGRAM, Truncation(16), Request(stop_below_fidelity=0.999))
    assert (unstopped.gate_index, unstopped.warnings, unstopped.series) == (140, [], None)


def test_the_error_is_the_discarded_share():
    cos, sin = math.cos(0.3), math.sin(0.3)
    rotation = [[cos, 0, 0, -sin], [0, 1, 0, 0], [0, 0, 1, 0], [sin, 0, 0, cos]]
    result, _ = run_reference(
        program_of(4, [(0, 0, rotation), (0, 2, rotation), (1, 0, rotation)]), Truncation(1)
    )
    assert result.truncation_error == pytest.approx(3 * sin**2)
    assert result.fidelity_estimate == pytest.approx(cos**6)
