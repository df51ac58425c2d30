import json
import math
from collections import Counter

import numpy as np
import pytest
from qiskit import QuantumCircuit
from qiskit.quantum_info import Pauli, SparsePauliOp

import bondchain
from bondchain import BadInput
from bondchain.hamiltonians import evolution
from tests.command import bondchain as command
from tests.hamiltonians import exact
from tests.hamiltonians.drawn import check_evolution

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")

COUNT, BITS = 6, "010101"
XXZ = [(2 * p, [at, at + 1], w) for p, w in zip("XYZ", (1, 1, 0.5), strict=True) for at in range(COUNT - 1)]
FIELD = [("Z", [at], (-1.0) ** at) for at in range(COUNT)]


def evolve(hamiltonian=None, times=(1, 2), max_bond=16, **options):
    options = {"observables": "Z2", "start_bits": BITS, "progress": False} | options
    return bondchain.evolve(
        exact.text(XXZ) if hamiltonian is None else hamiltonian, times, max_bond, **options
    )


def true_values(times, drive=None, breaks=()):
    driven = [(exact.operator(FIELD, COUNT), drive)] if drive else []
    vectors = exact.evolved(exact.operator(XXZ, COUNT), driven, exact.vector_of_bits(BITS), times, breaks)
    return exact.means([exact.operator([("Z", [2], 1)], COUNT)], vectors)


@pytest.mark.parametrize("first", range(0, 63, 7))
def test_drawn_jobs_agree_with_exact_evolution(first):
    found = sum(map(check_evolution, range(first, first + 7)), Counter())
    assert found["beyond"] == 0 and found["no_bar"] < found["values"] / 2


@pytest.mark.parametrize(
    "drive, breaks",
    [
        (None, []),
        (math.cos, []),
        (lambda t: t > 0.73, [0.73]),
        (lambda t: t > 1, [1]),
        (lambda t: abs(t - 0.9), [0.9]),
    ],
)
def test_the_error_is_of_fourth_order_and_the_estimate_is_tight(drive, breaks):
    hamiltonian = [exact.text(XXZ), *[(exact.text(FIELD), drive)] * bool(drive)]
    results = [evolve(hamiltonian, step=step, error_bars=True, cutoff=1e-24) for step in (0.1, 0.05)]
    long, short = (abs(each.series.values - true_values([1, 2], drive, breaks)).max() for each in results)
    assert 9 < long / short < 28 and short < results[1].series.estimated_errors.max() < 30 * short


@pytest.mark.parametrize(("frequency", "size"), [(30, 5), (30, 15), (100, 15)])
def test_the_default_step_follows_a_fast_drive(frequency, size):
    def drive(t):
        return size * math.sin(frequency * t)

    result = evolve([exact.text(XXZ), (exact.text(FIELD), drive)], times=[0.5, 1])
    assert abs(result.series.values - true_values([0.5, 1], drive)).max() < 2e-5


def test_a_short_pulse_has_its_area_wherever_it_falls():
    for at in np.linspace(0.5, 1.5, 12):
        pulse = "X0", lambda t, at=at: 4 * math.exp(-((15 * (t - at)) ** 2))
        result = bondchain.evolve(pulse, [2], 4, error_bars=True, progress=False)
        assert abs(result.values[0] - math.cos(8 * math.pi**0.5 / 15)) < min(1e-10, result.errors[0])


@pytest.mark.parametrize(
    "pulse, end",
    [
        (lambda t: math.pi / 0.04 * (3.3 < t < 3.32), 100),
        (lambda t: math.pi**0.5 / 2e-3 * math.exp(-(((t - 3.337) / 1e-3) ** 2)), 10),
    ],
)
def test_a_pulse_far_shorter_than_a_step_is_found(pulse, end):
    result = bondchain.evolve(["0.001 Z0 Z1", ("X0", pulse)], end, 4, "Z0", step=5, progress=False)
    assert result.values[0] == pytest.approx(-1, abs=1e-6)


@pytest.mark.parametrize("share", [0.01, 0.5, 0.99])
def test_a_pulse_between_all_samples_is_found_from_a_time_inside_it(share):
    pulse = "X0", lambda t: math.pi / 2e-4 * (3.3 < t < 3.3001)
    times = [3.3 + share * 1e-4, 100]
    result = bondchain.evolve(["0.001 Z0 Z1", pulse], times, 4, "Z0", step=5, progress=False)
    assert result.values[0] == pytest.approx(-1, abs=1e-6)


def test_terms_in_any_order_give_parallel_layers_with_their_charge():
    result, other = evolve(step=0.1), evolve(exact.text(XXZ[::-1]), step=0.1)
    assert result.symmetry.name == "U(1)" and result.counts.block_gates > 0.9 * result.gate_count
    assert result.depth == 20 * 12 + 2 and other.state_digest == result.state_digest


def test_a_tolerance_shortens_a_step_that_was_guessed_too_long(monkeypatch, tmp_path):
    monkeypatch.setattr(evolution, "ERROR_FACTOR", 1e-12)
    options = {"tolerance": 1e-6, "trust": "estimate", "cutoff": 1e-22}
    result = evolve(**options, save_state=tmp_path / "state", dir=tmp_path / "run")
    assert result.tolerance_met and abs(result.series.values - true_values([1, 2])).max() < 1e-6
    assert bondchain.State.load(tmp_path / "state").read("Z2").values == pytest.approx(result.values)
    again = evolve(**options, save_state=tmp_path / "state", dir=tmp_path / "run")
    assert (again.state_digest, again.warnings) == (result.state_digest, [])
    monkeypatch.setattr(evolution, "MOST_JOBS", 1)
    with pytest.warns(UserWarning, match="step is too long for the tolerance"):
        assert evolve(**options).tolerance_met is False


def test_a_step_that_is_far_too_long_gets_no_bar():
    with pytest.warns(UserWarning, match="step is too long for error bars"):
        result = evolve(times=[8], step=2, error_bars=True)
    assert np.isnan(result.errors).all() and "not converged" in repr(result)
    assert abs(result.values - true_values([8])[0]) < result.estimated_errors


def test_a_weighted_sum_lets_no_error_of_the_step_cancel():
    results = [evolve(step=step, error_bars=True) for step in (0.25, 0.05)]
    difference = bondchain.weighted_sum(results, [1, -1])
    assert abs(difference.values) < difference.estimated_errors


@pytest.mark.parametrize(
    "hamiltonian, times, values",
    [
        ("X0", 0.4, [math.cos(0.8)]),
        (Pauli("X"), [0], [1]),
        (("X0", lambda t: 2 * t), np.array([0, 1]), [1, math.cos(2)]),
        (["S+0", "S-0"], range(1, 2), [math.cos(2)]),
        ("0 X0", [1, 2], [1, 1]),
        ("c+0 c2 + c+2 c0", [1], [1]),
        ([("X0", lambda t: math.sqrt(t))], [1], [math.cos(4 / 3)]),
    ],
)
@pytest.mark.parametrize("error_bars", [False, True])
def test_small_forms(hamiltonian, times, values, error_bars):
    result = bondchain.evolve(hamiltonian, times, 4, "Z0", error_bars=error_bars, progress=False)
    assert result.series.values[:, 0] == pytest.approx(values, abs=1e-5)


def test_matrix_elements_have_the_phase_of_a_constant_term():
    start = bondchain.State.from_arrays([[[[1], [0]]]] * 2)
    result = bondchain.evolve("Z0 Z1 + 0.5 I", [1, 2], 4, start_state=start, bra=start, progress=False)
    assert result.series.overlap == pytest.approx(np.exp([-1.5j, -3j]))


def test_a_callback_sees_the_times_and_can_end_the_run():
    result = evolve(times=[1, 2, 3], on_series=lambda series: series.times[-1] == 2 or None)
    assert result.series.times.tolist() == [1, 2]


def test_a_circuit_does_not_join_the_series_of_an_evolution():
    with pytest.raises(BadInput, match="cannot go on as one"):
        bondchain.run(QuantumCircuit(COUNT), after=evolve(keep_state=True), progress=False)


@pytest.mark.parametrize(
    "arguments, words",
    [
        ({"hamiltonian": "S+0 S-1"}, "not Hermitian"),
        ({"hamiltonian": SparsePauliOp("IIIIXY", 1j)}, "not Hermitian"),
        ({"hamiltonian": [("X0", lambda t: np.exp(1j * t))]}, "not Hermitian"),
        ({"hamiltonian": [("X0", lambda t: math.nan if t > 1.5 else 1)]}, "time 1.5(0.*)?: it gives nan"),
        ({"hamiltonian": [("X0", lambda t: 1 / t)]}, "fails at the time 0"),
        ({"hamiltonian": [("X0", lambda t: None)]}, "gives None"),
        ({"hamiltonian": [("X0", lambda t: hash(t) % 7)]}, "not smooth"),
        ({"hamiltonian": [("X0", 2.0)]}, "no part of a Hamiltonian"),
        ({"hamiltonian": []}, "empty"),
        ({"hamiltonian": "X0 Y"}, "in the Hamiltonian"),
        ({"hamiltonian": " ".join(f"X{at}" for at in range(9))}, "too wide"),
        ({"hamiltonian": [Pauli("XX"), Pauli("XXX")]}, "on 2 qubits and on 3"),
        ({"hamiltonian": Pauli("XXX")}, "not a bit string"),
        ({"times": [1, 0.5]}, "backwards"),
        ({"times": [-1]}, "backwards"),
        ({"times": [1, 1]}, "stand still"),
        ({"times": []}, "1 to 4,096"),
        ({"times": [math.inf]}, "finite"),
        ({"times": [1j]}, "not real"),
        ({"times": [1e9]}, "more than 100,000 steps"),
        ({"step": 0}, "step cannot be"),
        ({"step": math.nan}, "step cannot be"),
        ({"observables": "Z9"}, "names qubit 9"),
        ({"start_bits": [BITS, BITS]}, "one string of bits"),
        *(({name: 2}, f"`{name}` is not supported") for name in evolution.NOT_SUPPORTED),
    ],
)
def test_bad_input_is_refused(arguments, words):
    with pytest.raises(BadInput, match=words):
        evolve(**arguments)


def test_the_command_gives_what_python_does(tmp_path):
    lines = ["# An XXZ chain", *(exact.text([each]) for each in XXZ), f"field = {exact.text(FIELD)}"]
    (terms := tmp_path / "terms.txt").write_text("\r\n".join(lines), encoding="utf-8-sig")
    arguments = "evolve", terms, "--max-bond", 16, "--start-bits", BITS, "--observe", "Z2", "--error-bars"
    done = command(
        *arguments, "--times", "0:2:1", "--drive", "field = sin(3*t)^2", "--out", tmp_path / "out.json"
    )
    assert done.returncode == 0 and done.stdout.split()[0] == "time", done.stderr
    found = json.loads((tmp_path / "out.json").read_text())
    hamiltonian = [exact.text(XXZ), (exact.text(FIELD), lambda t: math.sin(3 * t) ** 2)]
    assert found["state_digest"] == evolve(hamiltonian, [0, 1, 2], error_bars=True).state_digest
    assert (
        found["series"]["times"] == [0, 1, 2] and command("report", "out.json", cwd=tmp_path).returncode == 0
    )
    for more, words in [
        (("--times", "0:1:0.3"), "times cannot be"),
        (("--times", 1, "--drive", "feild = t"), "must name lines"),
        (("--times", 1, "--drive", "field = t.real"), "makes no sense"),
        (("--times", 1, "--out", terms), "would overwrite"),
    ]:
        done = command(*arguments, *more)
        assert done.returncode == 2 and words in done.stderr and "Traceback" not in done.stderr
