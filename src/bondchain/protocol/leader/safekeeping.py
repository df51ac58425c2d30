"""Keeping two copies of the files whose holders the ledger does not name.

Those are the files that a run has given up, the leftovers and the strays. Each is kept because this store or
a newer one may need it again, so it must outlive a disk as any saved file does. Their copies are counted in
the machines' own listings, and nothing is committed. These repairs come after all others, and fill no disk.

A silent machine has no listing, so nobody knows whether it has such a file. The grace period therefore runs
from when the file was first seen to lack a copy.
"""

from collections import OrderedDict
from collections.abc import Collection, Iterator
from itertools import islice

from bondchain.protocol.cluster.receivers import Receivers, Try
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.cluster.scrubbing import REPAIR_TURN_S
from bondchain.protocol.files import DAMAGED, Transfer, folder_of, is_sound, run_of
from bondchain.protocol.leader.tidying import Tidier
from bondchain.protocol.ledger import Ledger

COUNTED_PER_TICK = 500  # Files or runs. It is a millisecond or two of work.
COUNT_REST_S = 1.0  # Between two counts, and as long again as the last one took.
SAFEKEPT_AT_ONCE = 32  # Files.


class Safekeeping:
    def __init__(self, roster: Roster, ledger: Ledger, tidier: Tidier) -> None:
        self._roster, self._ledger, self._tidier, self._clock = roster, ledger, tidier, roster.clock
        self._replicator, self._receivers = Replicator(roster), Receivers(roster)
        self._count: Iterator[None] | None = None  # It takes one step for each file or run.
        self._next_count_s = self._clock.now_s
        self._short_since_s: dict[str, float] = {}  # Of each file that lacked a copy at the last count.
        self._due: OrderedDict[str, None] = OrderedDict()  # Those of them that wait for their turn.
        self._under_way: dict[str, Try] = {}

    def tick(self) -> None:
        if self._count is None and self._clock.now_s >= self._next_count_s:
            self._count = self._count_all()
        if self._count and sum(1 for _ in islice(self._count, COUNTED_PER_TICK)) < COUNTED_PER_TICK:
            self._count = None
        self._replicator.begin()
        earlier, self._under_way, now_s = self._under_way, {}, self._clock.now_s
        if self._roster.machines.are_last_copies_moving or not (earlier or self._due):
            return
        targets = self._receivers.with_reserve = self._targets()
        for file, tried in earlier.items():
            if not (self._due and now_s - tried.began_s > REPAIR_TURN_S):
                self._work_on(file, tried, targets)
        for _ in range(min(len(self._due), SAFEKEPT_AT_ONCE - len(self._under_way))):
            self._work_on(self._due.popitem(last=False)[0], Try(now_s, now_s), targets)

    def transfers(self) -> list[tuple[str, Transfer]]:
        """With their receivers."""
        return [(machine, transfer) for (machine, _), transfer in self._replicator.transfers.items()]

    def _count_all(self) -> Iterator[None]:
        machines, began_s = self._roster.machines, self._clock.now_s
        short_since_s = {}
        for files in self._files_by_run():
            yield None
            for file in files:
                if self._too_few_holders(file) is not None:
                    short_since_s[file] = self._short_since_s.get(file, self._clock.now_s)
                yield None
        self._short_since_s = short_since_s
        self._next_count_s = self._clock.now_s + COUNT_REST_S + (self._clock.now_s - began_s)
        if not short_since_s:
            self._receivers = Receivers(self._roster)  # The room that it has given away is long since taken.
        elif not any(machines.is_listing(name) and machines.counts(name) for name in machines):
            for file, since_s in short_since_s.items():
                if self._clock.waited_s(since_s) >= self._roster.grace_s and file not in self._under_way:
                    self._due.setdefault(file)

    def _files_by_run(self) -> Iterator[list[str]]:
        """A file may come several times."""
        for saved in list(self._ledger.saved.unpacked.values()):
            yield sorted(saved.given_up.files) if saved.given_up.has_work or saved.given_up.inputs else []
        for name, paths in [*self._tidier.strays().items(), *self._tidier.leftovers().items()]:
            kept = set(paths)
            for run in () if self._roster.machines.is_guest(name) else dict.fromkeys(map(run_of, paths)):
                listed = self._roster.machines[name].files.of_run(run)
                yield sorted(each for each in listed if is_sound(each) and kept & {each, folder_of(each)})

    def _too_few_holders(self, file: str) -> list[str] | None:
        """Those that count. None if they are enough, or if the file is not ours to copy."""
        machines, saved = self._roster.machines, self._ledger.saved.get(run_of(file))
        places = [copy for copy in machines.places(file) if not machines.is_guest(copy.machine)]
        listers = [copy.machine for copy in places if copy.name == file]
        holders = machines.apart(filter(machines.counts, listers))
        has_enough = len(holders) >= machines.copy_count and not self._with_damaged_copy(file)
        if not listers or has_enough or (saved and file in saved.copies):
            return None
        return None if any(machines[each].is_erasing(file) for each in listers) else holders

    def _with_damaged_copy(self, file: str) -> list[str]:
        """Such a copy stays until a sound one has taken its place, since it may yet read rightly."""
        machines, damaged = self._roster.machines, file + DAMAGED
        holders = (copy.machine for copy in machines.places(damaged) if copy.name == damaged)
        return [each for each in holders if machines.counts(each) and not machines.has(each, file)]

    def _targets(self) -> list[str]:
        """A disk that is short of room would only be told to erase a leftover again."""
        machines, nodes = self._roster.machines, self._roster.nodes.values()
        unfit = {node.identity.machine for node in nodes if node.report.is_short_of_room}
        return [
            each for each in machines.storage_machines() if not (each in unfit or machines[each].is_leaving)
        ]

    def _work_on(self, file: str, tried: Try, targets: Collection[str]) -> None:
        machines = self._roster.machines
        if (holders := self._too_few_holders(file)) is None:
            return
        if len(holders) >= machines.copy_count:
            targets = [each for each in self._with_damaged_copy(file) if each in targets]
        if tried.target not in targets or machines.has(tried.target, file):
            able = [each for each in targets if machines.is_apart(each, holders)]
            tried = tried._replace(target=self._receivers.choose(file, able, holders, tried))
        if tried.target:
            self._replicator.bring(file, tried.target)
            self._under_way[file] = self._receivers.follow_up(file, [tried.target], tried)
