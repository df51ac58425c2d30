"""Leaving a holder whose bytes only trickle, when an attempt waits for a file that others hold too.

The slow end may as well be the receiver. So the last holder is never left, and nor is a fetch that has gone
on for long: otherwise a large file would begin again for ever.
"""

from collections.abc import Iterable, Iterator

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.receivers import fetch_of
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import Transfer
from bondchain.protocol.messages import Fetching

TRICKLE_BYTES_PER_S = 5e5
JUDGED_FROM_S, JUDGED_UNTIL_S = 2.0, 30.0  # Of a fetch's age.
WORTH_LEAVING_S = 5.0  # Of the time that it has left.
AVOIDED_S = 120.0


def note_trickle(roster: Roster, machine: str, name: str) -> None:
    """If the machine's fetch of this file trickles, its source becomes the last choice."""
    if (fetch := fetch_of(roster, machine, name)) and _trickles(fetch):
        source = _machine_at(roster, fetch.address)
        others = {copy.machine for copy in roster.machines.places(name)} - {source}
        if source and not all(roster.backoff.holds(each, Why.TRICKLES) for each in others):
            roster.backoff.add(source, Why.TRICKLES, AVOIDED_S)


def to_call_off(roster: Roster, fetches: Iterable[Fetching], ordered: Iterable[Transfer]) -> Iterator[str]:
    """The names of those that trickle from such a source, and are now ordered from a better one."""

    def is_avoided(address: str | None) -> bool:
        return roster.backoff.holds(_machine_at(roster, address), Why.TRICKLES)

    for fetch in fetches:
        is_bad = _trickles(fetch) and is_avoided(fetch.address)
        if is_bad and any(each.name == fetch.name and not is_avoided(each.address) for each in ordered):
            yield fetch.name


def _trickles(fetch: Fetching) -> bool:
    is_slow = fetch.bytes_per_s < TRICKLE_BYTES_PER_S and fetch.left_s > WORTH_LEAVING_S
    return is_slow and JUDGED_FROM_S <= fetch.elapsed_s < JUDGED_UNTIL_S


def _machine_at(roster: Roster, address: str | None) -> str:
    """Empty if no known node serves files there."""
    identities = (node.identity for node in roster.nodes.values())
    return next((who.machine for who in identities if who.files_address == address), "")
