"""Tickets, by which the leader tells which of two calls began first. No client's clock takes part.

A *ticket* is a number that this process gives out, each higher than the last. A client fetches one before
each try that changes something, and sends it along. So a try that it has given up has a lower ticket than any
call that begins afterwards, however late it arrives. `CallOrder` in protocol/leader/commands.py acts on that.

A client gets the number with the name of the term, because no other leader can compare it with its own.
"""

import itertools
import re

from bondchain.errors import BadInput
from bondchain.schemas.answers import TICKET_HEADER
from bondchain.schemas.refusals import NotLeader

_numbers = itertools.count(1)


def next_ticket() -> int:
    """Any thread may call it."""
    return next(_numbers)


def write_ticket(term_name: str) -> str:
    return f"{term_name}-{next_ticket()}"


def read_ticket(text: str, term_name: str) -> int:
    parts = re.fullmatch(r"(\w+)-([0-9]{1,18})", text)
    if parts and parts[1] != term_name:
        raise NotLeader("the call's ticket is from an earlier leader, so nothing was done; ask again")
    if not parts or int(parts[2]) >= next_ticket():
        raise BadInput(f"{TICKET_HEADER} cannot be {text[:60]!r}.", "send the one that `GET /me` has given.")
    return int(parts[2])
