"""Which of several machines under notice sends a file that only they have.

Their links may be all that limits the copying, so each fetch goes to the one with the fewest bytes left to
send. A fetch keeps its source once it has begun. Until then it is dealt anew at every tick, and so a slow
link gets fewer.
"""

from collections import Counter, defaultdict
from typing import NamedTuple

from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.receivers import fetch_of
from bondchain.protocol.cluster.replication import transfer_from
from bondchain.protocol.cluster.room import keeper_report
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import PARALLEL_TRANSFERS, Transfer, run_of, size_of

LIKE_SIZE_FACTOR = 2


class _Fetch(NamedTuple):
    receiver: str
    file: str
    sources: tuple[FileCopy, ...]


def spread_over_links(roster: Roster, ordered: dict[tuple[str, str], Transfer]) -> None:
    """Amend the transfers that may begin soon. They go by receiver and file, with the most urgent first."""
    machines, links = roster.machines, _Senders()
    at_address = {each.keeper.files_address: name for name, each in machines.items() if each.keeper}
    queued_counts, at_once, next_in_turn = Counter[str](), list[_Fetch](), list[_Fetch]()
    for (receiver, file), transfer in ordered.items():
        if not transfer.address:
            continue
        queued_counts[receiver] += 1
        if begun := fetch_of(roster, receiver, file):
            links.left_bytes[at_address.get(begun.address, "")] += begun.lacking_bytes
        elif queued_counts[receiver] <= 2 * PARALLEL_TRANSFERS and not _has_failed(roster, receiver, file):
            fetch = _Fetch(receiver, file, tuple(machines.places(file)))
            if all(machines[each.machine].is_leaving for each in fetch.sources):
                (at_once if queued_counts[receiver] <= PARALLEL_TRANSFERS else next_in_turn).append(fetch)
    for fetch in sorted(at_once, key=lambda each: -size_of(each.file)) + next_in_turn:
        links.deal(fetch)
    for dealt in links.dealt.values():
        for (receiver, file, _), source in dealt.items():
            ordered[receiver, file] = transfer_from(roster, source, file, receiver)


def _has_failed(roster: Roster, receiver: str, file: str) -> bool:
    """Then it tries one source after another: see replication.py."""
    report = keeper_report(roster, receiver)
    return report is not None and run_of(file) in report.runs_that_lack_files


class _Senders:
    """Both go by the sending machine."""

    def __init__(self) -> None:
        self.left_bytes = Counter[str]()
        self.dealt: defaultdict[str, dict[_Fetch, FileCopy]] = defaultdict(dict)

    def deal(self, new: _Fetch) -> None:
        """To reach the emptiest link, fetches of like size may each move on to another of their sources."""
        ways_in = {source.machine: (new, source, "") for source in new.sources}  # With the link that is left.
        reached = list(ways_in)
        for link in reached:
            if not self.left_bytes[link]:
                break
            for fetch in self.dealt[link]:
                sizes = size_of(fetch.file), size_of(new.file)
                for source in fetch.sources if max(sizes) <= LIKE_SIZE_FACTOR * min(sizes) else ():
                    if source.machine not in ways_in:
                        ways_in[source.machine] = fetch, source, link
                        reached.append(source.machine)
        link = min(reached, key=self.left_bytes.__getitem__)
        while link:
            fetch, source, link = ways_in[link]
            self.dealt[source.machine][fetch] = source
            self.left_bytes[source.machine] += size_of(fetch.file)
            if link:
                del self.dealt[link][fetch]
                self.left_bytes[link] -= size_of(fetch.file)
