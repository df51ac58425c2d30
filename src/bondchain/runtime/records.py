"""Reading about runs straight from the store, for those who have no leader to ask."""

from collections.abc import Callable

from bondchain.mps.result import Frame
from bondchain.protocol.ledger import Ledger, history_key, history_prefix, run_key, saved_key, timeline_key
from bondchain.protocol.timeline import decode_frames

Read = Callable[[str], dict[str, bytes]]  # All keys with a prefix, in order.


def ledger(read: Read, run: str | None = None) -> Ledger:
    """All of it, or at least what it says of one run."""
    found = Ledger()
    for prefix in (run_key(run), saved_key(run)) if run else (Ledger.PREFIX,):
        found.apply(read(prefix))
    if run not in found.runs and run in found.saved:  # It was submitted between the two reads.
        del found.saved[run]
    return found


def history(read: Read, run: str) -> bytes:
    """JSON lines, oldest first."""
    return b"".join(line + b"\n" for line in read(history_prefix(run)).values())


def history_page(read: Read, run: str, first: int, digits: int) -> dict[int, bytes]:
    """By serial: event `first`, and those after it whose serials differ only in their last `digits`."""
    page = read(history_key(run, first)[:-digits])
    return {serial: line for key, line in page.items() if (serial := int(key.rpartition("/")[2])) >= first}


def frames(read: Read, run: str) -> list[Frame]:
    return decode_frames(read(timeline_key(run)).get(timeline_key(run)))
