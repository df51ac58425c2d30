"""A slice says for how long gathers should leave the link to its rows."""

import math
from unittest.mock import MagicMock

import numpy as np

from bondchain.mps.spread.orders import PartAction, SharedRows
from bondchain.protocol.groups import Cargo, Compute, SliceRows
from bondchain.protocol.node.member import Parts
from tests.mps.spread.dealt import hands_of
from tests.mps.spread.test_dealing import DENSE, planned


def slice_begun():
    order, attempt = planned(DENSE).deal(hands_of(2, 1e10), 0).orders[1], MagicMock()
    attempt.node.clock.now_s, attempt.node.pace.speed = 0.0, order.weighing_s / 10
    parts = Parts(attempt, MagicMock(), MagicMock(), MagicMock())
    parts.begin("n0", Compute((order,), 7, 1.0, 1.0))
    return parts, order, attempt.node.clock


def test_rows_are_more_urgent_than_a_gather_of_their_layer_until_the_last_has_come():
    parts, order, _ = slice_begun()
    rows = SharedRows(order.name, order.node, np.empty(0), PartAction.SQUARE)
    count = sum(each.taken_count for each in order.exchanges)
    assert count
    for _ in range(count):
        assert -7 < parts.rows_urgency < -6
        parts.take_rows(SliceRows(rows, Cargo([rows.numbers])))
    assert parts.rows_urgency == -math.inf


def test_rows_that_are_overdue_hold_up_no_gather():
    parts, _, clock = slice_begun()
    clock.now_s = 16.0
    assert parts.rows_urgency == -math.inf
