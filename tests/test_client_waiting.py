"""Whoever waits for a ladder gets an error if the run ends with less, and otherwise its result."""

import json
from types import SimpleNamespace

import pytest

from bondchain.client import Client
from bondchain.errors import RunFailed
from bondchain.results.ladder import Ladder

BY_BARS, BY_ESTIMATE = Ladder((64,), 1e-3), Ladder((64,), 1e-3, "estimate")
TO_BARS, TO_ESTIMATE = ({"event": "extended", "trust": trust} for trust in ("bars", "estimate"))
CANCELLED, WHY = {"event": "extension_cancelled"}, "its extension was cancelled"
TIGHT, DONE = Ladder((64,), 1e-9), {"event": "done"}
TO_TIGHT, TO_LOOSER = (TO_BARS | {"caps": [64], "tolerance": each} for each in (1e-9, 1e-3))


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
    ],
)
def test_a_lesser_result_is_an_error_also_after_a_further_extension(case):
    with pytest.raises(RunFailed, match="has only its earlier result"):
        outcome(*case)


@pytest.mark.parametrize(
    "case",
    [
        (Ladder((2, 4)), Ladder((2, 4, 8)), WHY, []),
        (BY_BARS, BY_ESTIMATE, "", [TO_ESTIMATE]),
        (BY_BARS, BY_ESTIMATE, "", [TO_BARS, CANCELLED, TO_BARS, TO_ESTIMATE]),
        (BY_BARS, BY_ESTIMATE, WHY, [TO_ESTIMATE, DONE, TO_ESTIMATE, CANCELLED, DONE]),
        (TIGHT, BY_BARS, "", [TO_LOOSER, DONE]),
        (TIGHT, BY_BARS, "", [DONE, TO_TIGHT, TO_LOOSER, DONE]),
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
