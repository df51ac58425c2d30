"""Freeing a nearly full disk of its copies of states that enough other disks have.

Such *surplus* copies pile up where machines leave with notice and then come back, above all on a coordinator
that has taken the last copies of all workers. They stay while there is room, and spare the next notice its
work. One goes in three steps:

    1. the other holders read their copies;
    2. a commit names those alone, and so shows that we still lead. From its draft on, no evacuation relies on
       the surplus copy;
    3. that copy is erased. It does not go to the trash, where it would push out what has no other copy.
"""

from collections.abc import Iterator
from functools import partial
from itertools import islice

from bondchain.protocol.cluster.racks import share_a_rack, spread_first
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.room import DISK_RESERVE_BYTES, free_bytes
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import Transfer, run_of
from bondchain.protocol.leader.commands import Ask, NameHolders
from bondchain.protocol.ledger import Copies, Ledger, files_of

TIGHT_BYTES = 2 * DISK_RESERVE_BYTES  # A disk with less free room is searched, and loses all its surplus.
SEARCHED_PER_TICK = 200  # Files or runs.
SEARCH_REST_S = 10.0
SHED_AT_ONCE = 64  # Files.


class Surplus:
    def __init__(self, roster: Roster, ledger: Ledger) -> None:
        self._roster, self._machines, self._ledger = roster, roster.machines, ledger
        self._replicator = Replicator(roster)
        self._search: Iterator[None] | None = None  # It takes one step for each file or run.
        self._next_search_s = roster.clock.now_s + SEARCH_REST_S
        self._machine, self._found = "", list[str]()  # The files whose other copies are being read.

    def tick(self) -> Ask | None:
        """The command for the second step, if its time has come."""
        self._replicator.begin()
        for name, machine in self._machines.items():
            for file in [each for each in machine.surplus if not self._is_still_surplus(name, each)]:
                del machine.surplus[file]
        if self._found:
            return self._have_read()
        if self._search is None and self._roster.clock.now_s >= self._next_search_s:
            self._search = self._search_all()
        for _ in islice(self._search or (), SEARCHED_PER_TICK):
            if self._found:
                break
        return None

    def transfers(self) -> list[tuple[str, Transfer]]:
        """With the machines that are to make these reads."""
        return [(machine, transfer) for (machine, _), transfer in self._replicator.transfers.items()]

    def _search_all(self) -> Iterator[None]:
        for name in self._machines.storage_machines():
            if free_bytes(self._roster, name) >= TIGHT_BYTES:
                continue
            found = []
            for run in list(self._machines[name].files.runs()):
                for file in self._shards_at_rest(run):
                    found += [file] if self._other_holders(name, file) else []
                    yield None
                yield None
            for first in range(0, len(found), SHED_AT_ONCE):
                self._machine, self._found = name, found[first : first + SHED_AT_ONCE]
                yield None
        self._search, self._next_search_s = None, self._roster.clock.now_s + SEARCH_REST_S

    def _shards_at_rest(self, name: str) -> list[str]:
        """Circuits and results deserve a third copy, and a run under way soon replaces its checkpoints."""
        if (run := self._ledger.runs.get(name)) is None or run.plan or run.phase == "staging":
            return []
        saved, inputs = self._ledger.saved[name], run.start_shards + run.bra_shards
        shards = [*files_of(saved.manifests), *(each.file for each in inputs if each.sites)]
        return [file for file in shards if file in saved.copies]

    def _other_holders(self, name: str, file: str) -> tuple[str, ...]:
        """Those that can do without this machine's copy. Empty unless two stay, and have no less room."""
        roster, machines = self._roster, self._machines
        listers = [copy.machine for copy in machines.places(file) if copy.name == file]
        if len(listers) < 3 or name not in listers or file in machines[name].surplus:
            return ()
        others = machines.apart(
            each
            for each in listers
            if machines.counts(each) and machines[each].is_formatted and machines.is_apart(each, [name])
            if not (machines[each].is_leaving or machines[each].is_erasing(file))
            if not roster.do_reads_hang(each) and free_bytes(roster, each) >= free_bytes(roster, name)
        )
        holders = tuple(spread_first(roster, others)[:2]) if others else ()
        is_other_rack_lost = share_a_rack(roster, holders) and not share_a_rack(roster, [*holders, name])
        return holders if len(holders) == 2 and not is_other_rack_lost else ()

    def _have_read(self) -> Ask | None:
        name = self._machine
        copies: Copies = {file: own for file in self._found if (own := self._other_holders(name, file))}
        if not self._replicator.check(copies):
            return None
        self._found = []
        self._replicator.forget_checks()
        if not copies:
            return None
        self._machines[name].surplus |= dict.fromkeys(copies, False)
        return Ask(NameHolders(copies), partial(self._hear_answer, name, copies))

    def _hear_answer(self, name: str, copies: Copies, answer: str | Exception) -> None:
        surplus = self._machines[name].surplus
        for file in surplus.keys() & copies.keys():
            if isinstance(answer, Exception):
                del surplus[file]
            else:
                surplus[file] = True

    def _is_still_surplus(self, name: str, file: str) -> bool:
        """A repair may have come to rely on the copy before it was erased."""
        machine, saved = self._machines[name], self._ledger.saved.get(run_of(file))
        is_named = machine.surplus[file] and saved is not None and name in saved.copies.get(file, ())
        return file in machine.files and not is_named
