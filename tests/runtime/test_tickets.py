"""A coordinator takes back the tickets that it has given out, wherever its host's clock began."""

from types import SimpleNamespace

import pytest

from bondchain.runtime import tickets


@pytest.mark.parametrize("clock_ns", [0, 10**18, 2**63 - 3])
def test_a_ticket_is_read_at_any_time_of_the_monotonic_clock(clock_ns, monkeypatch):
    monkeypatch.setattr(tickets, "time", SimpleNamespace(monotonic_ns=lambda: clock_ns))
    monkeypatch.setattr(tickets, "_last", 0)
    text = f"term-2-{(number := tickets.next_ticket())}"
    assert tickets.read_ticket(text, text, "term").number == number
