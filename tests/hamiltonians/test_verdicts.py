"""`evolve` and `ground_state` are right, or say that they do not know."""

import math

import numpy as np
import pytest
from qiskit import QuantumCircuit
from scipy.interpolate import interp1d
from scipy.special import spherical_jn

import bondchain
from bondchain import BadInput
from bondchain.circuit import refusals
from bondchain.circuit.compiler import write_compiled
from bondchain.circuit.models.model import Ramps, SpinModel
from bondchain.circuit.options import CompileOptions
from bondchain.hamiltonians import evolution, jobs
from bondchain.hamiltonians.cooling_steps import parts_for
from bondchain.hamiltonians.files import read_hamiltonian
from bondchain.hamiltonians.landmarks import landmarks_of
from bondchain.hamiltonians.steps import LEAST_SAMPLES
from bondchain.hamiltonians.terms import Hamiltonian
from tests.hamiltonians import exact
from tests.hamiltonians.verdicts import check_chain_verdict, check_evolve_verdict, check_ground_verdict

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

CHAIN = [(2 * letter, [at, at + 1], 1.0) for at in range(5) for letter in "XYZ"]
EACH_Z = [exact.operator([("Z", [at], 1)], 6) for at in range(6)]


def evolve(hamiltonian, times, **options):
    return bondchain.evolve(hamiltonian, times, 16, progress=False, **options)


def cool(hamiltonian, bits="", **options):
    return bondchain.ground_state(hamiltonian, 32, bits, progress=False, **options)


def z_after(time, driven=(), breaks=()):
    start = exact.vector_of_bits("010101")
    return exact.means(EACH_Z, exact.evolved(exact.operator(CHAIN, 6), driven, start, [time], breaks))[0]


@pytest.mark.parametrize(
    "verdict, seeds",
    [
        ("converged", [0, 2, 3, 8, 27, 42, 46]),
        ("converged", [10, 11, 12, 13, 16, 43, 56, 63]),
        ("not converged", [9, 17, 18, 54]),
        ("refused", [41]),
    ],
)
def test_drawn_ground_states(verdict, seeds):
    assert {found for seed in seeds for _, found in check_ground_verdict(seed)} == {verdict}


@pytest.mark.parametrize("seed", range(3))
def test_drawn_chains_of_free_fermions(seed):
    assert check_chain_verdict(seed, lengths=(12, 18))


@pytest.mark.parametrize("seeds", [[2, 3, 5, 9, 10, 11], [12, 13, 15, 16, 17, 18, 19, 1215]])
def test_drawn_evolutions_in_two_stages(seeds):
    assert all(map(check_evolve_verdict, seeds))


def test_a_particle_finds_the_deeper_well_at_the_far_end():
    wells = np.zeros(40)
    wells[[1, 38]] = -3, -3.5
    terms = [(pair, [at, at + 1], -0.5) for at in range(39) for pair in ("XX", "YY")]
    terms += [("Z", [at], -each / 2) for at, each in enumerate(wells)] + [("", [], wells.sum() / 2)]
    result = cool(exact.operator(terms, 40), "1" + "0" * 39)
    lowest = np.linalg.eigvalsh(np.diag(wells) - np.eye(40, k=1) - np.eye(40, k=-1))[0]
    assert result.converged and result.energy == pytest.approx(lowest, abs=1e-6)


def test_a_hard_blockade_is_not_converged_before_it_has_cooled():
    terms = [f"1e5 n{at} n{at + 1}" for at in range(3)] + [f"0.5 X{at} - n{at}" for at in range(4)]
    with pytest.warns(UserWarning, match="still falling"):
        assert cool(terms).converged is False


def test_a_start_state_with_a_symmetry_does_not_hide_the_lowest_state():
    terms = [("ZZ", [at, at + 1], -1.0) for at in range(6)] + [("X", [at], 0.9) for at in range(7)]
    result = cool(exact.text(terms), start_state=bondchain.State.from_arrays([[[[1], [1]]]] * 7))
    lowest, _ = exact.lowest_in_sector(exact.operator(terms, 7), "0" * 7)
    assert result.converged and result.energy == pytest.approx(lowest, abs=1e-6)


def test_a_constrained_search_goes_on_from_its_state():
    terms = [f"-2 n{at}" for at in range(4)] + ["X0 - X0 n1", "X3 - X3 n2"]
    terms += [f"X{at} S+{at - 1} S-{at - 1} S+{at + 1} S-{at + 1}" for at in (1, 2)]
    whole, early = cool(terms), cool(terms, cooling_time=0.2)
    later = cool(terms, start_state=early, observables="n0 n1 + n1 n2 + n2 n3")
    assert later.converged and not early.converged and abs(later.values[0]) < 1e-9
    assert later.energy == pytest.approx(whole.energy, abs=1e-6)


def test_a_further_job_that_is_refused_leaves_the_earlier_result(monkeypatch):
    weak = exact.text([(letters, at, 0.05 if at[0] == 2 else 1.0) for letters, at, _ in CHAIN])
    first = cool(weak, "010101", cooling_time=15)
    monkeypatch.setattr(refusals, "MAX_GATES", 2 * first.gate_count)
    with pytest.warns(UserWarning, match="further job could not be run: .* gates"):
        result = cool(weak, "010101")
    assert result.converged is False and result.state.read().state_digest
    assert result.energy == pytest.approx(first.energy, abs=1e-9)


def test_a_callback_that_ends_the_first_job_at_its_last_point_ends_the_call():
    seen = []

    def on_series(series):
        seen.append(len(series))
        return len(series) == 5

    assert not cool(exact.text(CHAIN), "010101", on_series=on_series).converged and seen.count(5) == 1


@pytest.mark.parametrize("unit", [1e-12, 1, 1e12])
def test_the_order_of_time_holds_in_any_units(unit):
    drives = [(f"{unit} X0", lambda t: math.cos(3 * t) / unit), ("1e-9 Y0", lambda t: 1e9 * (t > 1))]
    driven = [(exact.operator([("X", [0], 1)], 1), lambda t: math.cos(3 * t))]
    driven += [(exact.operator([("Y", [0], 1)], 1), lambda t: float(t > 1))]
    z = exact.operator([("Z", [0], 1)], 1)
    true = exact.means([z], exact.evolved(z, driven, exact.vector_of_bits("0"), [3], [1]))[0]
    assert evolve(["Z0", *drives], 3).values == pytest.approx(true, abs=1e-5)


def test_a_small_drive_must_be_real_too():
    with pytest.raises(BadInput, match="not Hermitian"):
        evolve([("1e15 X0", lambda t: 1e-15 * np.exp(1j * t))], 1)


@pytest.mark.parametrize("constant", ["1e16 I", ("1e16 I", math.cos)])
def test_a_constant_changes_no_value(constant):
    result = evolve([exact.text(CHAIN), constant], [0, 0.5, 1], start_bits="010101")
    assert result.values == pytest.approx(z_after(1), abs=1e-5)


def test_the_step_is_short_in_a_strong_pulse_and_only_there():
    def pulse(t):
        return 2000.0 * (1 < t < 1.003)

    tilted = [(letters, at, weight * (at[0] + 1) / 10) for letters, at, weight in CHAIN]
    result = evolve([exact.text(CHAIN), (exact.text(tilted), pulse)], 2, start_bits="010101")
    assert result.values == pytest.approx(
        z_after(2, [(exact.operator(tilted, 6), pulse)], [1, 1.003]), abs=1e-5
    )
    assert result.step > 0.06


def test_the_default_step_is_shorter_in_a_long_evolution(monkeypatch):
    def drive(t):
        return 0.1 * math.cos(20 * t)

    still, x = [("Z", [0], 10), ("Z", [1], 12), ("XX", [0, 1], 0.05)], exact.operator([("X", [0], 1)], 2)
    true = exact.evolved(
        exact.operator(still, 2), [(x, drive)], exact.vector_of_bits("00"), times := [12, 25]
    )
    result = evolve([exact.text(still), (x, drive)], times, observables=x)
    assert abs(result.series.values - exact.means([x], true)).max() < 2e-5 and not result.warnings
    monkeypatch.setattr(evolution, "MOST_STEPS", 700)
    with pytest.warns(UserWarning, match="may leave errors"):
        evolve([exact.text(still), (x, drive)], times)


START, WIDTH, HEIGHT = 400.01, 2e-4, math.pi / 4e-4


@pytest.mark.parametrize(
    "pulse",
    [
        lambda t: HEIGHT * (START < t < START + WIDTH),
        lambda t: np.where(np.abs(t - np.float64(123) * 3) < WIDTH / 2, HEIGHT, 0),
        lambda t: HEIGHT / math.pi**0.5 * math.exp(-(((t - START / 3) / WIDTH) ** 2)),
        lambda t: HEIGHT / 7 * ((t - 30.001) % 140 < WIDTH),
        lambda t: np.interp(2 * t, [0, START, START + 2 * WIDTH, START + 4 * WIDTH], [0, 0, HEIGHT, 0]),
        lambda t: HEIGHT * (abs(np.asarray(t) - START) < WIDTH / 2),
        interp1d([0, START, START + WIDTH, START + 2 * WIDTH, 1000], [0, 0, HEIGHT, 0, 0]),
    ],
)
def test_a_pulse_between_all_samples_is_found_by_its_numbers(pulse):
    assert evolve(("X0", pulse), 1000).values[0] == pytest.approx(-1, abs=1e-6)


@pytest.mark.xfail(strict=True, reason="its time is neither noted nor held")
def test_a_pulse_that_hides_its_time_is_found():
    result = evolve(("X0", lambda t: HEIGHT * (20.1 < math.sqrt(t) < 20.1 + WIDTH / 40.2)), 1000)
    assert result.values[0] == pytest.approx(-1, abs=1e-6)


def test_a_weak_drive_is_followed_beside_its_own_huge_pulse():
    result = evolve(("X0", lambda t: 1e7 * (1 < t < 1 + 2**-23) + (t > 5.31)), 10)
    assert result.values[0] == pytest.approx(math.cos(2 * (1e7 * 2**-23 + 4.69)), abs=1e-5)


@pytest.mark.parametrize("size", [1, 1e-6])
def test_a_drive_that_is_too_fast_is_refused(size):
    with pytest.raises(BadInput, match="would take more than"):
        evolve(["Z0 Z1", ("X0", lambda t: size * math.sin(3000 * t))], 10_000)


@pytest.mark.parametrize("accuracy", [{}, {"error_bars": True}, {"error_bars": True, "observables": "Z0"}])
def test_a_state_carries_the_error_of_its_steps(accuracy, tmp_path):
    options = {"start_bits": "010101", "step": 0.2, "cutoff": 1e-24, "save_state": tmp_path / "state"}
    first = evolve(exact.text(CHAIN), 3, keep_state=True, **options, **accuracy)
    for state in first, tmp_path / "state":
        second = evolve(exact.text(CHAIN), 0.01, start_state=state, error_bars=True, cutoff=1e-24)
        assert (abs(second.values - z_after(3.01)) > 1e-6).any()
        assert (abs(second.values - z_after(3.01)) < second.estimated_errors).all()
    with pytest.warns(UserWarning, match="shorter step there"):
        read = bondchain.run(QuantumCircuit(6), 16, start_state=first, tolerance=1e-6, cutoff=1e-24)
    assert read.tolerance_met is False


def test_two_stages_meet_one_tolerance():
    options = {"tolerance": 1e-4, "trust": "estimate", "cutoff": 1e-20}
    first = evolve(exact.text(CHAIN), 1, start_bits="010101", keep_state=True, **options)
    second = evolve(exact.text(CHAIN), 1, start_state=first, **options)
    assert second.tolerance_met and abs(second.values - z_after(2)).max() < 1e-4


@pytest.mark.parametrize("formula", ["~(t > 0.5)", "t is 0.5"])
def test_a_formula_that_python_would_misread_is_refused(formula, tmp_path):
    (terms := tmp_path / "terms.txt").write_text("field = X0")
    with pytest.raises(BadInput, match="makes no sense"):
        read_hamiltonian(terms, [f"field = {formula}"])


def test_models_that_are_too_large_are_refused_by_name(tmp_path, monkeypatch):
    def refused(words, size, count, cools):
        ramps = Ramps([size] * count, [[size]] * count, [[size]] * count, [count])
        model = SpinModel(
            "big", 2, [[(size, ((0, "X"), (1, "X")))] * 20_000], (1.0,), 1.0, ramps, cools=cools
        )
        with pytest.raises(BadInput, match=words):
            write_compiled(model, tmp_path / "program", CompileOptions(keep_barriers=True))

    refused("big: .* overflow", 9.9e99, 20_000, False)
    monkeypatch.setattr("bondchain.circuit.models.model.MOST_COOLED_BYTES", 2**16)
    refused("big: .* 20,000 terms take over", 1e-3, 2, True)


@pytest.mark.parametrize(
    "pulse",
    [
        lambda t: HEIGHT * math.isclose(t, 400, rel_tol=0, abs_tol=WIDTH / 2),
        lambda t: HEIGHT / 40 * (divmod(t, 25)[1] < WIDTH),
        lambda t: HEIGHT / 40 * (np.fmod(t, 25) < WIDTH),
        lambda t: HEIGHT / 40 * (t - 25 * (t // 25) < WIDTH),
        lambda t: HEIGHT / 40 * (t - 25 * np.floor(t / 25) < WIDTH),
        lambda t: HEIGHT / 40 * (abs(t - 25 * round(t / 25)) < WIDTH / 2),
        lambda t: HEIGHT / 40 * (abs(t - 25 * np.round(t / 25)) < WIDTH / 2),
        lambda t: 50 * math.pi * (int(t * 100) + 0.5 == 40_007.5),
    ],
)
def test_a_pulse_is_found_by_whole_numbers(pulse):
    assert evolve(("X0", pulse), 1000).values[0] == pytest.approx(-1, abs=1e-6)


def test_every_pulse_of_a_long_train_has_its_landmarks():
    marks = landmarks_of(lambda t: (t + 0.3) % 1 < 1e-5, 10_000, LEAST_SAMPLES)
    assert np.count_nonzero(abs(marks % 1 - 0.7) < 1e-7) == 10_000


@pytest.mark.xfail(strict=True, reason="compiled code works out its times")
def test_a_train_behind_fmod_is_found():
    result = evolve(("X0", lambda t: HEIGHT / 10 * (math.fmod(t, 100) < WIDTH)), 1000)
    assert result.values[0] == pytest.approx(-1, abs=1e-6)


@pytest.mark.parametrize(
    "rate, formula, sound",
    [
        (0.3, lambda x: (1 - math.cos(x)) / x**2, lambda x: np.sinc(x / 2 / np.pi) ** 2 / 2),
        (0.3, lambda x: (math.sin(x) - x * math.cos(x)) / x**3, lambda x: spherical_jn(1, abs(x)) / abs(x)),
        (1e-4, lambda x: x / (math.exp(x) - 1), lambda x: x / math.expm1(x)),
    ],
)
def test_the_rounding_of_a_formula_that_cancels_is_no_pulse(rate, formula, sound):
    result = evolve(["Z0", ("X0", lambda t: formula(rate * (t - 5)))], 9.7)
    z, x = (exact.operator([(letter, [0], 1)], 1) for letter in "ZX")
    true = exact.evolved(z, [(x, lambda t: sound(rate * (t - 5)))], exact.vector_of_bits("0"), [9.7])
    assert result.values == pytest.approx(exact.means([z], true)[0], abs=1e-5)


def test_a_faint_and_narrow_pulse_is_no_rounding():
    result = evolve(("X0", lambda t: 5 * math.exp(-(((t - 4.3) / 1e-6) ** 2))), 10, observables="Y0")
    assert result.values[0] == pytest.approx(-1e-5 * math.pi**0.5, rel=1e-3)


def test_the_first_mixing_has_the_terms_in_their_order():
    """Their sum is then rounded as in earlier releases, whose folders find their jobs."""
    terms = Hamiltonian.of([f"0.3 {p}{at} {p}{at + k}" for at in range(4) for k in (1, 2) for p in "XY"])
    own, flips, _ = parts_for(terms.parts[0], 6, 0)
    assert [string for _, string in flips] == [string for _, string in own]


def cool_dimers(count, weak, cap):
    chain = [f"{weak if at % 2 else 1} {p}{at} {p}{at + 1}" for at in range(count - 1) for p in "XYZ"]
    return bondchain.ground_state(chain, cap, "01" * (count // 2), progress=False)


def test_a_second_start_goes_on_until_its_excitations_meet():
    assert cool_dimers(100, 0.4, 16).converged


@pytest.mark.xfail(strict=True, reason="the cap pins the excitations of each further start")
def test_nearly_separate_dimers_converge_at_a_tight_cap():
    assert cool_dimers(12, 1e-3, 2).converged


def jobs_of_search(monkeypatch, *arguments):
    """Its result, and the depth of each of its jobs."""
    depths, execute = [], jobs.execute

    def noted(*given):
        depths.append((result := execute(*given)).depth)
        return result

    monkeypatch.setattr(jobs, "execute", noted)
    return bondchain.ground_state(*arguments, progress=False), depths


def test_a_second_start_that_agrees_at_a_glance_is_not_watched(monkeypatch):
    dimers = [f"{1 if at % 2 == 0 else 0.5} {p}{at} {p}{at + 1}" for at in range(11) for p in "XY"]
    result, (first, second) = jobs_of_search(monkeypatch, dimers, 32, "01" * 6)
    assert result.converged and second < 0.8 * first


def test_a_second_start_that_differs_at_a_glance_is_watched_before_the_verdict(monkeypatch):
    ferromagnet = [f"-1 Z{at} Z{at + 1}" for at in range(9)] + [f"0.2 X{at}" for at in range(10)]
    with pytest.warns(UserWarning, match="different states"):
        result, depths = jobs_of_search(monkeypatch, ferromagnet, 16, "0" * 10)
    assert not result.converged and depths[1] < depths[0] and len(depths) > 2
