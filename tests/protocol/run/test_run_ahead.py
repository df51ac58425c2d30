"""A long lead hides hot spots, and must not make checkpoints later."""

from types import SimpleNamespace

import pytest

from bondchain.mps.gate import Truncation
from bondchain.protocol.ledger import Manifest
from bondchain.protocol.run.progress import Progress
from bondchain.protocol.run.run_ahead import RunAhead
from bondchain.schemas.submission import Tuning

SITES, LAYERS_PER_S, DEPTH = 1500, 13, 4000


def paced(memory_bytes):
    """A chain at bond 64 on 96 nodes, whose slowest site has kept its pace for a while."""
    inputs = SimpleNamespace(truncation=Truncation(256))
    run_ahead = RunAhead(SimpleNamespace(site_count=SITES, tuning=Tuning(), inputs=inputs, fill=1.0), None)
    plan = SimpleNamespace(start_layer=0, pending_checkpoints=())
    nodes = [SimpleNamespace(threads=2, memory_bytes=memory_bytes)] * 96
    progress = Progress(SITES, 0, (), 0.0)
    progress.was_reported[:], progress.bonds[1:-1] = True, 64
    for second in range(10):
        progress.layers[:] = LAYERS_PER_S * second
        progress.advance_clock(second, is_computing=True, newest=Manifest(0, 0, 0, ()))
        progress.measure_pace()
    run_ahead.revise(plan, nodes, progress, saved_layer=0)
    progress.advance_horizon(None, [DEPTH], 192, run_ahead.most_lead_layers)
    return run_ahead, progress


@pytest.mark.parametrize(("memory_bytes", "lead"), [(2**33, 512), (2**26, 130)])
def test_sites_run_beyond_ten_seconds_only_if_their_old_values_fit(memory_bytes, lead):
    _, progress = paced(memory_bytes)
    assert progress.horizon - progress.slowest == lead


def test_a_checkpoint_that_is_over_ten_seconds_away_is_taken_from_old_values():
    run_ahead, progress = paced(2**33)
    progress.layers[1:] = progress.horizon
    reports = {"n0": SimpleNamespace(retained={192: SITES - 1})}
    assert run_ahead.nearer_layer(progress.slowest + 120, progress, reports, saved_layer=0) is None
    assert run_ahead.nearer_layer(progress.horizon, progress, reports, saved_layer=0) == 192
