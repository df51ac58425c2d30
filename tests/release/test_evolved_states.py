"""An earlier release's `evolve` did not note in its state how far its steps had moved it."""

import pickle

import numpy as np
import pytest
from qiskit import QuantumCircuit

import bondchain
from tests.hamiltonians import exact
from tests.release.make_evolved_states import ISING, TIME
from tests.release.make_old_clusters import unpack


def read(state):
    return bondchain.run(QuantumCircuit(4), 8, start_state=state, cutoff=0, error_bars=True, progress=False)


@pytest.mark.parametrize("how", ["from its folder", "from its pickle", "saved again"])
def test_bars_count_the_steps_of_an_earlier_releases_evolution(tmp_path, how):
    unpack("37afcbba-evolved", tmp_path)
    state = tmp_path / "evolved"
    if how == "from its pickle":
        state = pickle.loads((tmp_path / "evolved.pickle").read_bytes())
    if how == "saved again":
        bondchain.State.load(state).save(again := tmp_path / "again")
        assert read(again).compiler_error == read(state).compiler_error
        state = again
    terms = [("ZZ", [at, at + 1], 1) for at in range(3)] + [("X", [at], 1) for at in range(4)]
    vectors = exact.evolved(exact.operator(terms, 4), [], exact.vector_of_bits("0000"), [TIME])
    (true,) = exact.means([exact.operator([("Z", [at], 1)], 4) for at in range(4)], vectors)
    errors = abs((result := read(state)).values - true)
    assert errors.max() > 1e-7 and np.all(errors <= result.estimated_errors) and result.errors.max() < 2e-4


def test_other_states_are_not_charged_for_such_steps(tmp_path):
    unpack("37afcbba-evolved", tmp_path)
    assert read(tmp_path / "of-circuit").errors.max() < 1e-8
    assert read(tmp_path / "ground").errors.max() < 1e-8
    commuting = ["X0 X1", "X2 X3"]
    options = {"cutoff": 0, "progress": False}
    bondchain.evolve(commuting, range(1, 30), 4, save_state=tmp_path / "exact", **options)
    assert read(tmp_path / "exact").errors.max() < 1e-8
    own = bondchain.evolve(ISING, TIME, 4, step=0.01, save_state=tmp_path / "fine", **options)
    assert read(tmp_path / "fine").compiler_error < 2 * (own.step_distance + own.compiler_error)


def test_a_state_of_a_release_without_evolve_is_not_charged_for_steps(tmp_path):
    unpack("1ff255f4-held", tmp_path)
    assert read(tmp_path / "held").errors.max() < 1e-8
