"""The small members of a list of release 0.2 were saved with bars, and with neither estimates nor probes."""

import numpy as np
import pytest
from msgspec.structs import replace

import bondchain
from bondchain.results.error_bars import with_missing_estimates
from tests.command import bondchain as command
from tests.release.make_old_clusters import unpack
from tests.results.test_error_bars import quench, run

pytestmark = pytest.mark.filterwarnings("ignore:.*(pessimistic fidelity|Not converged)")


def test_each_circuit_of_an_old_list_has_estimates(tmp_path):
    unpack("open-bugs", tmp_path)
    done = command("result", "r2", "--dir", "lists/cluster", "--out", "list.json", cwd=tmp_path)
    assert done.returncode == 0, done.stderr
    first, second = bondchain.load(tmp_path / "list.json").members
    for each in first, second, first.ladder[-1]:
        assert len(each.error_estimates) == 12
        assert all(0 < each.error_estimates[name] <= bar for name, bar in each.error_bars.items())


def test_series_tables_and_values_with_no_bar_get_no_less_than_their_probes_would_give():
    new = run(quench(14, barrier_every=2), [2, 4], at_barriers=True, correlations=["ZZ"])
    assert None in new.error_bars.values() and with_missing_estimates(new) is new
    series = replace(new.plain_series, plain_error_estimates={}, plain_correlation_error_estimates={})
    old = replace(new, error_estimates={}, plain_correlation_error_estimates={}, plain_series=series)
    filled = with_missing_estimates(old)
    for own, right in (filled, new), (filled.series, new.series):
        assert np.all(own.estimated_errors >= right.estimated_errors) and own.estimated_errors.max() <= 2
        assert not np.any(own.estimated_errors > right.errors)
        assert np.all(own.correlation_error_estimates["ZZ"] >= right.correlation_error_estimates["ZZ"])
