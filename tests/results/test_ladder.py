import io
import re

import numpy as np
import pytest
from msgspec.structs import replace

from bondchain.errors import BadInput, Outgrown
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.writer import write_program
from bondchain.readout.request import Request
from bondchain.reference.loop import run_job, run_reference
from bondchain.results.ladder import LAST_STEP, NO_DRIFT, Footing, Ladder, SavedRungs, choose_ladder
from bondchain.results.policies import policy_for
from bondchain.results.tolerance import largest_bar


def circuit(qubit_count: int, depth: int, angle: float, calm: int = 0) -> Program:
    """Random gates of some strength. In the first `calm` layers only one bond has any."""
    places = [(at, bond) for at in range(depth) for bond in range(at % 2, qubit_count - 1, 2)]
    layers, bonds = np.array([(at, bond) for at, bond in places if at >= calm or bond == 2]).T
    noise = np.random.default_rng(0).normal(size=(len(bonds), 4, 4, 2)) @ [1, 1j]
    values, vectors = np.linalg.eigh(noise + noise.conj().swapaxes(1, 2))
    matrices = vectors * np.exp(1j * angle * values)[:, None] @ vectors.conj().swapaxes(1, 2)
    write_program(file := io.BytesIO(), qubit_count, layers, bonds, np.arange(len(bonds)), matrices)
    return Program(file)


def climb(program, ladder, request=None, **options):
    return run_job(program, policy_for(ladder, Truncation(ladder.max_bond)), request or Request(), **options)[
        0
    ]


def test_a_tolerance_is_met_at_every_point_and_in_every_table():
    program, request = circuit(16, 24, 0.14), Request(correlations=("ZZ 5-9",), every_layers=8)
    result = climb(program, Ladder((256,), 1e-3), request)
    exact, _ = run_reference(program, Truncation(256), request)
    assert result.tolerance_met and 32 < result.rungs[-1].widest < 256
    assert largest_bar(result) == result.rungs[-1].largest_bar < 1e-3 / 2 <= result.rungs[-2].largest_bar
    for ours, theirs in [
        (result.series.observables, exact.series.observables),
        (result.series.correlations, exact.series.correlations),
    ]:
        assert np.allclose(list(ours.values()), list(theirs.values()), rtol=0, atol=1e-3)


def test_the_largest_cap_gives_the_best_answer_if_the_tolerance_is_out_of_reach():
    result = climb(circuit(16, 24, 0.14), Ladder((40,), 1e-6))
    assert (
        result.tolerance_met is False and result.settings.max_bond == 40 and all(result.error_bars.values())
    )
    assert "was not met" in result.warnings[-1] and "A cap of about" in result.warnings[-1]


def test_a_climb_that_gets_no_bars_at_its_limit_ends_there_under_any_tolerance():
    result = climb(circuit(12, 40, 1.0), Ladder((8,), 1e3))
    assert result.tolerance_met is False and result.rungs[-1].largest_bar is None
    assert len(result.rungs) <= 3


def test_a_larger_cap_is_not_the_only_advice_if_the_cutoff_may_be_in_the_way():
    tight, loose = (climb(circuit(16, 24, 0.14), Ladder((40,), tolerance)) for tolerance in (1e-6, 1e-4))
    assert "What the cutoff takes may miss the tolerance" in tight.warnings[-1]
    assert "was not met" in loose.warnings[-1] and "cutoff" not in loose.warnings[-1]


@pytest.mark.parametrize(
    ("observable", "tolerance"),
    [("Z5", 1e-6), ("Z5", 1e-9), ("300 Z4 + 300 Z5 + 300 X6", 1e-3)],
    ids=["tight", "very tight", "a large sum"],
)
@pytest.mark.parametrize("max_bond", [24, 128], ids=["the cap cuts", "it does not"])
def test_the_cutoff_that_is_advised_meets_the_tolerance(observable, tolerance, max_bond):
    program, request = circuit(12, 60, 0.02), Request((observable,))
    missed = climb(program, Ladder((max_bond,), tolerance), request)
    (cutoff,) = re.findall(r"(?:cutoff|it) to (1e-\d+)", missed.warnings[-1])
    ladder = Ladder((128,), tolerance)
    assert not climb(program, ladder, request).tolerance_met
    assert run_job(program, policy_for(ladder, Truncation(128, float(cutoff))), request)[0].tolerance_met


@pytest.mark.parametrize(
    ("observable", "tolerance"), [("Z5", 1e-13), ("Z5", 5e-324), ("1e6 Z5", 1e-7)], ids=str
)
def test_no_cutoff_is_advised_for_a_tolerance_below_rounding(observable, tolerance):
    missed = climb(circuit(12, 24, 0.14), Ladder((8,), tolerance), Request((observable,)))
    assert "choose a larger tolerance" in missed.warnings[-1] and "cutoff" not in missed.warnings[-1]


def test_a_cap_that_cut_nothing_ends_the_ladder():
    met, missed = (climb(circuit(6, 20, 1.0), Ladder((1024,), tolerance)) for tolerance in (1e-6, 1e-14))
    assert len(met.rungs) == len(missed.rungs) == 1
    assert met.tolerance_met and not missed.tolerance_met and "Rounding alone" in missed.warnings[-1]


def test_what_a_start_state_had_lost_is_not_blamed_on_the_cap():
    _, sites = run_reference(circuit(6, 20, 0.1), Truncation(7))
    start = [replace(site, clock=0, layer=0, history=0) for site in sites]
    request = Request(start_digest="0" * 32)
    idle, full = (climb(circuit(6, 20, 1.0), Ladder((cap,), 1e-9), request, start=start) for cap in (1024, 6))
    assert len(idle.rungs) == 1
    assert "saved state" in idle.warnings[-1] and "saved state" in full.warnings[-1]


def test_the_reference_ends_with_its_best_answer_and_state_if_a_rung_outgrows_the_memory():
    def on_gate(_, sites):
        if max(len(site.schmidt) for site in sites) > whole.rungs[1].widest:
            raise Outgrown(Outgrown.OPENING)

    program, ladder = circuit(16, 24, 0.14), Ladder((256,), 1e-4)
    whole = climb(program, ladder)
    result, sites = run_job(program, policy_for(ladder, Truncation(256)), Request(), on_gate=on_gate)
    assert result.rungs == whole.rungs[:2] and result.tolerance_met is False
    assert "outgrew the memory. A cap of about" in result.warnings[-1]
    assert [len(site.schmidt) for site in sites[1:]] == list(result.bond_dimensions)


def test_a_finer_rung_gives_the_result_although_its_number_is_lower():
    rungs = Footing(0, NO_DRIFT, 2).number, Footing(LAST_STEP, NO_DRIFT, 4).number
    policy = policy_for(Ladder((64,), 1e-3), Truncation(64), SavedRungs(rungs, 2))
    result, _ = run_job(circuit(10, 12, 0.2), policy, Request())
    assert result.rungs[-1].member < rungs[-1]
    assert result.max_bond == result.rungs[-1].max_bond == 64 and result.tolerance_met is not None


def test_a_limit_above_the_largest_cap_ends_a_climb_as_that_cap_does():
    _, sites = run_reference(circuit(16, 10, 0.1), Truncation(3))
    start = [replace(site, clock=0, layer=0, history=0) for site in sites]
    last, found = Footing(LAST_STEP, NO_DRIFT, 2**20).number, []
    for limit in 2**20, 10**9:
        policy = policy_for(Ladder((limit,), 1e-9), Truncation(limit, cutoff=0.0), SavedRungs((last,), 1))
        found.append(run_job(circuit(16, 4, 1e-6), policy, Request(start_digest="0" * 32), start=start)[0])
    assert found[0].rungs == found[1].rungs and found[1].tolerance_met is False


@pytest.mark.parametrize("caps", [(8, 16), (8, 9, 32), (64, 128)])
def test_each_rung_has_the_bits_of_a_run_by_itself(caps):
    program, request = circuit(12, 80, 1.0, calm=64), Request(every_layers=4)
    result = climb(program, Ladder(caps), request)
    for cap, rung in zip(caps, result.ladder, strict=True):
        alone, _ = run_reference(program, Truncation(cap), replace(request, probes=True))
        assert rung.state_digest == alone.state_digest and np.array_equal(
            rung.series.values, alone.series.values
        )


@pytest.mark.parametrize(
    ("caps", "tolerance", "message"),
    [([64], 0.0, "above 0"), ([64], np.nan, "above 0"), ([8, 64], 0.1, "its own"), ([1], 0.1, "2 or more")],
)
def test_a_senseless_ladder_is_refused(caps, tolerance, message):
    with pytest.raises(BadInput, match=message):
        choose_ladder(caps, False, tolerance).check(Truncation(max(caps)), Request())


def test_many_caps_may_not_have_a_long_series_each():
    header, ladder = circuit(4, 2000, 1.0).header, Ladder(tuple(range(2, 12)))
    ladder.check_size(Request(every_layers=2), header)
    with pytest.raises(BadInput, match="fewer caps"):
        ladder.check_size(Request(every_layers=1), header)


@pytest.mark.parametrize("ladder", [Ladder(tuple(range(1, 65))), Ladder((2**31 - 1,), tolerance=1e-300)])
@pytest.mark.parametrize(
    "asked", [Request(shots=2**20), Request(correlations=("ZZ",))], ids=["shots", "table"]
)
def test_the_limits_on_a_result_hold_for_all_rungs_together(ladder, asked):
    header = circuit(64 if asked.shots else 2500, 1, 1.0).header
    Ladder((16, 32, 64)).check_size(asked, header)
    with pytest.raises(BadInput, match="too large together"):
        ladder.check_size(asked, header)
