from collections import Counter

import numpy as np
import pytest

import bondchain
from bondchain import BadInput
from bondchain.hamiltonians.ground import REFUSED
from tests.command import bondchain as command
from tests.hamiltonians import exact
from tests.hamiltonians.drawn import check_cooled, check_ground_state

pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


def heisenberg(count, sign=1.0):
    return [(2 * letter, [at, at + 1], sign) for at in range(count - 1) for letter in "XYZ"]


def cool(terms, cap, bits, **options):
    return bondchain.ground_state(exact.text(terms), cap, bits, progress=False, **options)


@pytest.mark.parametrize("first", range(0, 36, 9))
def test_drawn_jobs_agree_with_exact_ground_states(first):
    found = sum(map(check_ground_state, range(first, first + 9)), Counter())
    assert found["converged"] >= 3


@pytest.mark.parametrize("bits", ["01010101", "00000111", "01100110"])
def test_it_stays_in_the_sector_of_its_start_bits(bits):
    result = cool(heisenberg(8), 16, bits)
    lowest, _ = exact.lowest_in_sector(exact.operator(heisenberg(8), 8), bits)
    assert result.converged and result.energy == pytest.approx(lowest, abs=1e-6)
    assert result.values.sum() == pytest.approx(8 - 2 * bits.count("1")) and result.reading == "traversed"


def test_it_leaves_a_false_vacuum():
    terms = [("ZZ", [at, at + 1], -1.0) for at in range(13)]
    terms += [(letter, [at], weight) for at in range(14) for letter, weight in (("X", 0.15), ("Z", 0.01))]
    lowest, _ = exact.lowest_in_sector(exact.operator(terms, 14), "0" * 14)
    assert cool(terms, 16, "").energy == pytest.approx(lowest, abs=1e-6)


def test_a_mirror_does_not_hide_the_lowest_state():
    hops = [(pair, at, w) for at, w in (([0, 1], 0.3), ([1, 2], 0.3), ([0, 2], 1.0)) for pair in ("XX", "YY")]
    assert cool(hops, 4, "010").energy == pytest.approx(-2, abs=1e-6)  # It is (100 - 001) / √2.


@pytest.mark.parametrize(
    "cap, options, words",
    [(3, {}, "variance .* Raise the bond cap"), (32, {"cooling_time": 0.5}, "still falling")],
)
def test_it_says_when_it_has_not_converged(cap, options, words):
    with pytest.warns(UserWarning, match=words):
        assert cool(heisenberg(10), cap, "01" * 5, **options).converged is False


def test_it_cools_for_longer_while_the_energy_falls():
    terms = [(letters, at, 0.05 if at[0] == 2 else 1.0) for letters, at, _ in heisenberg(6)]
    result = cool(terms, 8, "010101")
    assert result.start_digest and result.converged
    check_cooled(
        result,
        result.state,
        exact.operator(terms, 6),
        "010101",
        [exact.operator([("Z", [at], 1)], 6) for at in range(6)],
    )


def test_a_long_chain_with_a_gap_needs_only_a_short_job():
    terms = [("ZZ", [at, at + 1], -1.0) for at in range(99)] + [("X", [at], -2.0) for at in range(100)]
    result, modes = cool(terms, 8, ""), np.linalg.svd(2 * np.eye(100) + np.eye(100, k=1), compute_uv=False)
    assert result.converged and result.energy == pytest.approx(-modes.sum(), abs=1e-6)
    assert not result.start_digest and result.series.times[-1] < 25


@pytest.mark.parametrize(
    "hamiltonian, bits, energy",
    [
        ("X0 + Z0 + 30 I", "0", 30 - 2**0.5),
        ("3 I", "0", 3),
        ("X0 X1 + Y0 Y1 + Z0 Z1", "00", 1),
        ("X0 X1 + Y0 Y1 + Z0 Z1 + X2 X3 + Y2 Y3 + Z2 Z3 + Z5", "110110", 1 - 3 + 1),
        ("Z0 Z1 + Z1 Z2 + Z0 Z2", "000", 3),
    ],
)
def test_parts_that_nothing_joins(hamiltonian, bits, energy):
    result = bondchain.ground_state(hamiltonian, 4, bits, progress=False)
    assert result.converged and result.energy == pytest.approx(energy, abs=1e-9) and len(result.series) == 5


def test_a_fast_decay_does_not_hide_two_close_levels():
    hops = " + ".join(
        f"{w} {p}{a} {p}{b}" for w, a, b in ((0.5, 3, 1), (0.5, 0, 1), (0.05, 3, 4)) for p in "XY"
    )
    hamiltonian = [hops, "-X4 Y0 + Z3 Z0 Z2 + Z2 Z1 + X2 Z1"]  # Its two lowest levels are 6e-4 apart.
    assert bondchain.ground_state(hamiltonian, 4, "01001", progress=False).converged is False


def test_it_warns_of_a_start_that_it_cannot_leave():
    with pytest.warns(UserWarning, match="start bits are an eigenstate"):
        result = cool(heisenberg(4), 4, "")
    assert result.energy == pytest.approx(3) and result.converged is False
    assert cool(heisenberg(4), 4, "0000").converged


def test_its_state_starts_a_quench_whose_bars_owe_nothing_to_the_cooling(tmp_path):
    ground, quench = cool(heisenberg(10), 8, "01" * 5, save_state=tmp_path / "state"), heisenberg(10)[::2]
    assert ground.truncation_error > 1e-4
    start = exact.vector_of_arrays(ground.state.to_arrays())
    observable = exact.operator([("ZZ", [4, 5], 1)], 10)
    true = exact.means([observable], exact.evolved(exact.operator(quench, 10), [], start, [0.5]))[0]
    for state in ground, tmp_path / "state":
        result = bondchain.evolve(
            exact.text(quench), 0.5, 64, observable, start_state=state, error_bars=True, progress=False
        )
        assert abs(result.values - true) < result.estimated_errors < 1e-4


@pytest.mark.parametrize(
    "arguments, words",
    [
        ({"hamiltonian": [("X0", np.sin)]}, "depends on time"),
        ({"hamiltonian": "S+0 S-1"}, "not Hermitian"),
        ({"hamiltonian": "X0 X1 + Z0 Z1 Z2"}, "too wide"),
        ({"max_bond": [4, 8]}, "needs one cap"),
        ({"precision": "mixed"}, "double precision"),
        ({"cooling_time": -1}, "cannot be"),
        ({"cooling_time": 1e9}, "more than 100,000 steps"),
        *(({name: 0.5}, f"`{name}` is not supported") for name in REFUSED),
    ],
)
def test_bad_input_is_refused(arguments, words):
    with pytest.raises(BadInput, match=words):
        bondchain.ground_state(**{"hamiltonian": "X0 X1 + Z0", "max_bond": 4} | arguments)


def test_the_command(tmp_path):
    (terms := tmp_path / "terms.txt").write_text(exact.text(heisenberg(6)))
    files = "--out", tmp_path / "out.json", "--save-state", tmp_path / "state"
    done = command("ground-state", terms, "--max-bond", 8, "--start-bits", "010101", *files)
    assert done.returncode == 0 and "its variance" in done.stdout, done.stderr
    result = bondchain.load(tmp_path / "out.json")
    assert result.state_digest == cool(heisenberg(6), 8, "010101").state_digest
    assert bondchain.State.of(result).read(terms.read_text()).values[0] == pytest.approx(result.energy)
    assert command("report", "out.json", cwd=tmp_path).returncode == 0
