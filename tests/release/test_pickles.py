"""People pass a result on as a pickle, which has the fields of its records by position."""

import pickle

import numpy as np
import pytest

import bondchain
from tests.release.make_pickles import PICKLE, stage


def test_a_result_that_release_0_3_has_pickled_is_read_and_given_more_steps():
    first, expected = pickle.loads(PICKLE.read_bytes())
    assert first.state.read().values == pytest.approx(first.values, abs=1e-12)
    both = bondchain.run(stage(), after=first, progress=False)
    assert both.series.values == pytest.approx(np.array(expected), abs=1e-12)


def test_a_series_that_release_0_3_has_pickled_keeps_the_order_of_its_columns():
    series = bondchain.run(stage(), 4, ["Z2", "Z0", "X2"], at_barriers=True, progress=False).series
    kind, fields = series.__reduce__()
    old = kind(*fields[:-3], fields[-1])  # It had neither times nor energies.
    assert np.array_equal(old.values, series.values) and not len(old.times)


def test_a_pickled_state_is_surveyed_again():
    """The survey that 0.3 kept in a state did not tell of warm gates."""
    state = pickle.loads(PICKLE.read_bytes())[0].state
    fresh, state.survey = state.survey, "as an earlier release made it"
    assert pickle.loads(pickle.dumps(state)).survey == fresh
