"""Status never calls a tolerance met that the result misses, as it may though the climb itself has met it."""

import json

import pytest
from msgspec.structs import replace

from tests import command
from tests.service.clusters import one_host
from tests.service.researcher import Researcher
from tests.stages import kicks, run

pytestmark = pytest.mark.filterwarnings("ignore")


def ending_with(bar):
    """No circuit is known that loses a bar and leaves a state good enough for a tolerance."""
    first = run(kicks(2), [8, 16], ["Z0", "Z1"], at_barriers=True, keep_state=True)
    bars = first.plain_series.plain_error_bars | {"Z1": [1e-9, bar]}
    series = replace(first.plain_series, plain_error_bars=bars)
    return replace(first, plain_series=series).with_state(first.state)


def test_a_bar_that_the_earlier_series_had_lost_is_not_called_met(tmp_path_factory):
    with one_host(tmp_path_factory.mktemp("cluster")) as cluster:
        ada = Researcher(cluster, tmp_path_factory.mktemp("ada"))
        for name, bar in ("r1", 1e-9), ("r2", None):
            both = ada.run(kicks(1), after=ending_with(bar), tolerance=1e-3)
            assert both.tolerance_met is bool(bar) and ada.client.status(name).climb.tolerance_met is None
        assert (
            ada.run(kicks(1), tolerance=1e-3).tolerance_met
            is ada.client.status("r3").climb.tolerance_met
            is True
        )


def test_a_stopped_folder_does_not_call_it_met_either(tmp_path):
    both = run(kicks(1), after=ending_with(None), tolerance=1e-3, nodes=1, dir=tmp_path / "run")
    status = json.loads(command.bondchain("status", "--dir", str(tmp_path / "run"), "--json").stdout)
    assert status["climb"]["tolerance_met"] is None and both.tolerance_met is False
