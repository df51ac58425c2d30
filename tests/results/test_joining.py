"""A joined series has each part's own values and errors, and what its result says follows from all of it."""

import re
from array import array

import numpy as np
import pytest
from msgspec import json, msgpack
from msgspec.structs import replace

import bondchain
from bondchain.results.compact import compacted, json_pieces
from bondchain.results.joining import continued, read_series
from bondchain.results.tables import series_table
from tests.stages import exact_series, kicks, measured_first, run

pytestmark = pytest.mark.filterwarnings("ignore")
KEPT = {"at_barriers": True, "keep_state": True}


@pytest.mark.parametrize("caps", [4, [2, 4]])
def test_points_before_a_mean_over_shots_keep_their_bars_or_have_none(caps, tmp_path):
    first = run(kicks(6), caps, correlations="ZZ 0-2", entropies=True, **KEPT)
    asked = {"error_bars": False, "shots": 20, "seed": 1, "keep_state": False}
    run(measured_first(kicks(1)), 16, after=first, **asked).save(tmp_path / "both.json")
    series = bondchain.load(tmp_path / "both.json").series
    np.testing.assert_array_equal(series.errors[:6], first.series.errors)
    assert (series.errors[6] > 0).all() and "± 0.0e+00" not in str(series_table(series))
    assert np.isnan(series.correlation_standard_errors["ZZ 0-2"][:6]).all()
    assert np.isnan(series.entropy_standard_errors[:6]).all()


def test_samples_stay_one_array_if_the_later_run_was_ended_with_fewer_shots():
    first, later = (run(kicks(2), 4, sample_series=True, shots=shots, seed=1, **KEPT) for shots in (30, 7))
    samples = continued(first.plain_series, later).series.samples
    assert samples.shape[:2] == (4, 7)
    np.testing.assert_array_equal(samples[:2], first.series.samples[:, :7])


def test_convergence_is_lost_where_the_whole_series_loses_it():
    both = run(kicks(2), after=run(kicks(12), [2, 3], **KEPT))
    series = both.series
    wanted = {name: series.layers[np.isnan(bars)][0] for name, bars in series.error_bars.items()}
    assert both.not_converged_from == both.ladder[-1].not_converged_from == wanted
    assert re.findall(r"Not converged.*? layer (\d+)", " ".join(both.warnings)) == [str(min(wanted.values()))]


def test_a_value_that_has_lost_its_bar_gets_none_back_and_meets_no_tolerance():
    first = run(kicks(2), [8, 16], ["Z0", "Z1"], correlations="ZZ 0-1", **KEPT)
    bars = first.plain_series.plain_error_bars | {"Z1": [1e-9, None]}
    tables = {"ZZ 0-1": [[[1e-9, None], [None, 1e-9]]] * 2}
    lost = replace(first.plain_series, plain_error_bars=bars, plain_correlation_error_bars=tables)
    assert run(kicks(1), after=first, tolerance=1e-3).tolerance_met
    both = run(kicks(1), after=replace(first, plain_series=lost).with_state(first.state), tolerance=1e-3)
    assert list(np.isnan(both.errors)) == list(np.isnan(both.series.errors[-1])) == [False, True]
    assert np.isnan(both.correlation_error_bars["ZZ 0-1"]).tolist() == [[False, True], [True, False]]
    assert both.tolerance_met is False and both.not_converged_from == {"Z1": first.depth}
    assert f"not converged from layer {first.depth}" in repr(both)


@pytest.mark.parametrize("has_bars", [(False, True), (True, False)])
def test_points_that_only_one_cap_has_read_are_not_called_not_converged(has_bars):
    both = run(kicks(2), after=run(kicks(3), 64, error_bars=has_bars[0], **KEPT), error_bars=has_bars[1])
    assert "not converged" not in repr(both).lower() and "±" in str(series_table(both.series))


def test_a_smaller_cap_has_only_its_own_points_at_their_layers():
    both = run(kicks(2), after=run(kicks(6), [2, 16], **KEPT))
    assert list(both.ladder[0].series.layers) == list(both.series.layers[6:])
    np.testing.assert_allclose(both.ladder[1].series.values, exact_series(kicks(8)), atol=1e-5)


def test_a_stored_job_that_follows_other_readings_gives_its_own():
    first, own = (run(kicks(2), 16, name, at_barriers=True) for name in ("Z0", "Z1"))
    both = continued(first.plain_series, own)
    np.testing.assert_array_equal(both.series.values, own.series.values)
    assert "only its own points" in both.warnings[-1]


def test_a_long_earlier_series_is_joined_in_its_compact_form():
    asked = {"correlations": "ZZ", "entropies": True, "spectra": 7, "amplitudes": "0" * 18}
    own = run(kicks(17, 18, angle=0.05), [2, 4], at_barriers=True, **asked)
    earlier = read_series(msgpack.encode(own.plain_series), compacted)
    assert isinstance(earlier.plain_correlations["ZZ"][0][0], array)
    assert b"".join(json_pieces(continued(earlier, compacted(own)))) == json.encode(
        continued(own.plain_series, own)
    )


def test_a_series_of_release_0_1_costs_the_next_no_column():
    own = run(kicks(2), 2, at_barriers=True)
    both = continued(replace(own.plain_series, magnification=[], log_fidelity_pessimistic=[]), own).series
    assert both.magnification == [1.0] * 4
    assert both.log_fidelity_pessimistic == [None, None, *own.series.log_fidelity_pessimistic]
