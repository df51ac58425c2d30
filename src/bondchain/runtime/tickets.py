"""Tickets, by which the leader tells which of two calls began first. No client's clock takes part.

A *ticket* is a number that a coordinator gives out, each higher than the last. It is the time by its host's
monotonic clock, so that its front can give them out too. A client fetches one before each try that changes
something, and sends it along. So a try that it has given up has a lower ticket than any call that begins
afterwards, however late it arrives. `CallOrder` in protocol/leader/commands.py acts on that.

A client gets the number with the name of the term, because no other leader can compare it with its own.
It also gets the length of the log in protocol/leader/call_log.py, which means the same to every leader.
"""

import re
import threading
import time

from bondchain.errors import BadInput
from bondchain.protocol.leader import call_log
from bondchain.protocol.leader.commands import Ticket
from bondchain.protocol.leader.term import Term
from bondchain.schemas.answers import FIRST_TICKET_HEADER, TICKET_HEADER
from bondchain.schemas.refusals import NotLeader

_FORMAT = re.compile(r"(?P<term>\w+)(-(?P<length>[0-9]{1,18}))?-(?P<number>[0-9]{1,19})")
_lock, _last = threading.Lock(), 0


def next_ticket() -> int:
    """Any thread may call it."""
    global _last
    with _lock:
        _last = max(_last + 1, time.monotonic_ns())
        return _last


def write_ticket(term: Term) -> str:
    return f"{term.name}-{call_log.length(term.ledger)}-{next_ticket()}"


def read_ticket(text: str, first_text: str, term_name: str) -> Ticket:
    """`first_text` is empty unless the try is a repeat."""
    parts, first = _FORMAT.fullmatch(text), _FORMAT.fullmatch(first_text)
    if parts and parts["term"] != term_name:
        raise NotLeader("the call's ticket is from an earlier leader, so nothing was done; ask again")
    fix = "send the one that `GET /me` has given."
    if not parts or int(parts["number"]) >= next_ticket():
        raise BadInput(f"{TICKET_HEADER} cannot be {text[:60]!r}.", fix)
    if first_text and not first:
        raise BadInput(f"{FIRST_TICKET_HEADER} cannot be {first_text[:60]!r}.", fix)
    return Ticket(int(parts["number"]), first_text or text, int(first["length"] or 0) if first else None)
