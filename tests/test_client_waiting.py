"""Whoever waits for a ladder gets an error if the run ends with less, and otherwise its result."""

import json
from types import SimpleNamespace

import pytest

from bondchain.client import Client
from bondchain.client.connection import NotEnded
from bondchain.errors import BadInput, RunFailed
from bondchain.results.fields import Rung
from bondchain.results.ladder import Climb, Footing, Ladder

BY_BARS, BY_ESTIMATE = Ladder((64,), 1e-3), Ladder((64,), 1e-3, "estimate")
TO_BARS, TO_ESTIMATE = ({"event": "extended", "trust": trust} for trust in ("bars", "estimate"))
CANCELLED, WHY = {"event": "extension_cancelled"}, "its extension was cancelled"
TIGHT, DONE = Ladder((64,), 1e-9), {"event": "done"}
TO_TIGHT, TO_LOOSER = (TO_BARS | {"caps": [64], "tolerance": each} for each in (1e-9, 1e-3))
FROM_BARS = {"before": {"trust": "bars"}}
TO_FEWER_CAPS = {"event": "extended", "caps": [2, 4], "before": {"caps": [2, 4, 64]}}
FROM_TIGHT, FROM_LOOSEST = ({"before": {"tolerance": each}} for each in (1e-9, 0.1))


def outcome(awaited, finished, reason, events):
    """The waiter sees the run once before it ends."""
    client = Client(["http://127.0.0.1:1"], "token")  # It makes no call.
    client.result, client.history = lambda _: "the result", lambda _: "\n".join(map(json.dumps, events))
    common = {"id": "r1", "stale": False, "set_aside": "", "shot_count": 0}
    assert client.outcome(SimpleNamespace(state="running", ladder=awaited, reason="", **common)) is None
    return client.outcome(SimpleNamespace(state="done", ladder=finished, reason=reason, **common))


@pytest.mark.parametrize(
    "case",
    [
        (Ladder((64,), 1e-9), BY_BARS, "", []),
        (Ladder((128,), 1e-3), BY_BARS, "", []),
        (Ladder((2, 4, 64)), Ladder((2, 4, 8)), "", []),
        (BY_BARS, BY_ESTIMATE, WHY, [TO_BARS, CANCELLED]),
        (BY_BARS, Ladder((128,), 1e-3, "estimate"), "", [TO_BARS, CANCELLED, TO_ESTIMATE]),
        (TIGHT, BY_BARS, WHY, [DONE, TO_TIGHT, TO_LOOSER, CANCELLED, DONE]),
        (TIGHT, BY_BARS, "", [DONE, TO_TIGHT, CANCELLED, DONE, TO_LOOSER, DONE]),
        (TIGHT, BY_BARS, "", [TO_LOOSER | FROM_LOOSEST, DONE]),  # A restored store has forgotten the wish.
        (TIGHT, BY_BARS, "", [TO_LOOSER, DONE]),  # Likewise, and an earlier release made the extension.
        (TIGHT, BY_BARS, "", [DONE, TO_LOOSER, DONE]),
    ],
)
def test_a_lesser_result_is_an_error_also_after_a_further_extension(case):
    with pytest.raises(RunFailed, match="has only its earlier result"):
        outcome(*case)


@pytest.mark.parametrize(
    "case",
    [
        (Ladder((2, 4)), Ladder((2, 4, 8)), WHY, []),
        (BY_BARS, BY_ESTIMATE, "", [TO_ESTIMATE | FROM_BARS]),
        (BY_BARS, BY_ESTIMATE, "", [TO_BARS, CANCELLED, TO_BARS, TO_ESTIMATE]),
        (BY_BARS, BY_ESTIMATE, WHY, [TO_ESTIMATE | FROM_BARS, DONE, TO_ESTIMATE, CANCELLED, DONE]),
        (TIGHT, BY_BARS, "", [TO_LOOSER | FROM_TIGHT, DONE]),
        (TIGHT, BY_BARS, "", [DONE, TO_TIGHT, TO_LOOSER, DONE]),
        (Ladder((2, 4, 64)), Ladder((2, 4)), "", [TO_FEWER_CAPS, {"event": "accepted"}, DONE]),
        (
            Ladder((2, 4)),
            None,
            "",
            [DONE, {"event": "extended", "caps": [2, 4]}, {"event": "accepted"}, DONE],
        ),
    ],
)
def test_a_larger_or_an_accepted_result_is_given_whatever_else_was_cancelled(case):
    assert outcome(*case) == "the result"


def test_the_state_of_a_climb_is_not_awaited_while_a_new_rung_has_the_same_cap():
    def refuse(*_):
        raise NotEnded("the run has not ended.")

    had, new = Footing(4, 0, 64).number, Footing(8, 0, 64).number
    result = SimpleNamespace(max_bond=64, tolerance=1e-3, rungs=[Rung(64, 1, number=had)])
    statuses = (
        SimpleNamespace(ended_at=None, max_bond=64, climb=Climb().trying(each)) for each in (had, new)
    )
    client = Client(["http://127.0.0.1:1"], "token")  # It makes no call.
    client._sites_but, client.status = refuse, lambda *_: next(statuses)
    with pytest.raises(BadInput, match="not that of this result"):
        next(client.state("r1", result))
    assert next(statuses, None) is None  # A rung of the result itself may be making up for a loss.
