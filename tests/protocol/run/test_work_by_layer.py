"""`unsaved_s` counts the work that sites have done beyond the newest checkpoint, whenever they did it."""

import numpy as np
import pytest

from bondchain.protocol.run.progress import Progress
from bondchain.protocol.run.work_by_layer import WorkByLayer


def after_two_hot_spots(lead_layers):
    """Each has had a layer in each of 60 s. The second is so far ahead, and the last checkpoint is at 55."""
    progress = Progress(40, 0, (), 0.0)
    progress.was_reported[:] = True
    progress.bonds[5:15] = progress.bonds[25:35] = 512
    work, lead = WorkByLayer(progress), np.repeat([0, lead_layers], 20)
    for second in range(61):
        progress.computed_s = second
        progress.clocks[:] = progress.reached[:] = progress.layers[:] = second + lead
        work.observe(saved_layer=second // 5 * 5 - 5)
    return work.time_beyond_s(55)


def test_hot_spots_that_keep_level_have_lost_only_the_time_since_the_checkpoint():
    assert after_two_hot_spots(0) == pytest.approx(5)


def test_a_hot_spot_that_is_ahead_of_every_checkpoint_counts_in_full():
    assert after_two_hot_spots(60) == pytest.approx((60 + 5) / 2)
