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
