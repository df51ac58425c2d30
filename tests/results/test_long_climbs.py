"""A climb's estimates keep shrinking with its errors: in ramps, in disorder and near the limit."""

import io

import numpy as np
import pytest
from msgspec.structs import replace
from qiskit import QuantumCircuit

from benchmarks.calibration.climbs import climb
from benchmarks.calibration.exact import add_gates, by_free_fermions
from benchmarks.calibration.families import hop, neel, turn
from benchmarks.calibration.hard_families import chain
from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.mps.program import Program
from bondchain.results import climb_estimates, evidence, policies, tolerance
from bondchain.results.climb_estimates import Cutting, partners_of

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def circuit_of(count, gates):
    add_gates(built := QuantumCircuit(count), gates)
    return built


def weakest(count, gates):
    """The least angle that counts, to within an octave."""
    program = program_of(circuit_of(count, gates), CompileOptions(notes_turns=True))
    header = Program(io.BytesIO(program)).header
    return 2.0 ** -np.flatnonzero(np.add(header.turns, header.repeated_turns) > 1e-6).max()


def ramp(count, steps, power=2, **more):
    shares = ((np.arange(steps) + 0.5) / steps) ** power
    return [gate for share in shares for gate in chain(count, hop(0.12 * share, **more))]


def fields(letter, angles):
    return [((qubit,), turn(**{letter: angle})) for qubit, angle in enumerate(angles)]


@pytest.mark.parametrize("power", [1, 2, 3])
@pytest.mark.parametrize("more", [{}, {"ZZ": 0.3}], ids=str)
def test_the_first_gates_of_a_ramp_count_as_its_strongest(power, more):
    assert weakest(6, ramp(6, 200, power, **more)) >= 1 / 32


@pytest.mark.parametrize("repeats", [1, 200])
def test_a_weak_link_beside_a_ramp_still_counts(repeats):
    link = [((0, 5), hop(3e-4)), *chain(6, turn(ZZ=0.3))] * repeats
    assert weakest(6, link + ramp(6, 200)) < 1e-3


def test_the_weak_couplings_of_a_power_law_are_no_ramp():
    pairs = [(left, right) for left in range(12) for right in range(left + 1, 12)]
    step = [((left, right), turn(ZZ=0.3 / (right - left) ** 3)) for left, right in pairs]
    assert weakest(12, (step + fields("X", [0.3] * 12)) * 10) < 3e-4


def test_a_weak_field_counts_unless_it_is_part_of_disorder():
    disorder = [0.004, *np.linspace(0.02, 0.6, 23)]
    assert weakest(24, (chain(24, turn(ZZ=0.3)) + fields("X", disorder)) * 20) > 0.1
    assert weakest(24, (chain(24, turn(ZZ=0.3)) + fields("X", [0.004, *[0.3] * 23])) * 20) < 0.005
    assert weakest(24, (chain(24, hop(0.3)) + fields("Z", [0.004] * 24)) * 20) < 0.005
    assert weakest(24, (chain(24, hop(0.3)) + fields("Z", np.divide(disorder, 100))) * 20) < 1e-4
    assert weakest(24, (chain(24, hop(0.3)) + fields("X", [0.004] * 24)) * 20) < 0.005


@pytest.mark.parametrize(
    "gates",
    [
        ramp(20, 50) + chain(20, hop(0.12)) * 5,
        (chain(20, hop(0.25)) + fields("Z", [0.002, *np.linspace(-0.6, 0.5, 19)])) * 11,
    ],
    ids=["ramp", "weak field"],
)
def test_a_climb_ends_soon_after_its_error_meets_the_tolerance(gates, monkeypatch):
    monkeypatch.setattr(tolerance, "CHEAP_S", 0)
    (oracle,) = by_free_fermions(20, [neel(20) + gates])
    texts, exact = [f"Z{at}" for at in range(20)], [oracle(((at, "Z"),)) for at in range(20)]
    result = climb(circuit_of(20, neel(20) + gates), 1024, texts, np.inf, tolerance=1e-3, trust="estimate")
    errors = abs(result.values - exact)
    assert result.tolerance_met and np.all(errors < result.estimated_errors)
    assert errors.max() > 1e-3 / 170


def cutting(step, widest, path, share_of_cap=0.0):
    return Cutting(1.6e-3 / 2**step, 1024, widest, share_of_cap, 1e-3, path, 1.0)


def test_a_cap_that_begins_to_bind_does_not_undo_what_the_threshold_has_gained():
    """The cuts go as the power 0.3 of the threshold."""
    coarse, middle = (cutting(step, 300, 2 ** (-0.3 * step)) for step in (10, 14))
    at_cap = cutting(22, 1024, 2 ** (-0.3 * 21), 0.1)
    assert middle.ratio_to(at_cap, coarse.power_to(middle)) == pytest.approx(2**7)


def test_a_rung_near_the_limit_may_be_a_partner_if_it_has_cut_far_more():
    rungs = [cutting(7, 190, 30), cutting(11, 311, 14), cutting(20, 848, 2.4)]
    assert partners_of([*rungs, cutting(24, 1024, 1.1, 0.3)]) == [1, 0]
    assert partners_of([*rungs, cutting(24, 1024, 1.1, 0.3)], by_cuts=True) == [2, 1]
    assert partners_of([*rungs, cutting(24, 1024, 1.8, 0.8)], by_cuts=True) == [1, 0]


def test_only_a_narrow_bond_repeats_its_heaviest_state_in_full():
    assert climb_estimates._repeats(None, np.array([0, 64, 256, 1024])).tolist() == [8, 8, 2, 1]


def test_estimates_alone_do_not_work_out_how_losses_travel(monkeypatch):
    built = circuit_of(8, neel(8) + chain(8, hop(0.2)) * 10)
    judged, judge = [], tolerance.judge
    monkeypatch.setattr(tolerance, "judge", lambda results: judged.append(results) or judge(results))
    climb(built, 64, ["Z3"], np.inf, tolerance=1e-6, trust="estimate")
    monkeypatch.setattr(evidence, "losses_over_time", lambda _: pytest.fail("they take long"))
    assert climb_estimates.parts_of_estimates(judged[-1][-2:]).own.max() < 1e-3


def test_a_series_of_many_points_leaps_far_and_judges_only_the_last_again(monkeypatch):
    built, counts = QuantumCircuit(4), []
    for _ in range(70):
        built.rx(0.01, range(4)), built.rzz(0.01, range(3), range(1, 4)), built.barrier()

    def run():
        return climb(built, 64, ["Z1", "Y0"], np.inf, tolerance=1e-5, trust="estimate", at_barriers=True)

    monkeypatch.setattr(tolerance, "CHEAP_S", 0)
    monkeypatch.setattr(policies, "judge", lambda own: counts.append(len(own)) or tolerance.judge(own))
    result = run()
    assert result.tolerance_met and counts == [len(result.rungs)]
    assert result.rungs[1].threshold < result.rungs[0].threshold / 100
    monkeypatch.setattr(tolerance, "KEPT_VALUES", 0)
    for one, other in zip(result.ladder, run().ladder, strict=True):
        assert replace(one, timing=other.timing).to_json() == other.to_json()
