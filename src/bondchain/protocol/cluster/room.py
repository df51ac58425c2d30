"""Keeping copies off the disks that are short of room, while others have more.

A machine has to write the shards of its own sites, but their second copies can go anywhere. Placed by the
ring alone (racks.py), they fill the disks of some owners while half of all the room is free. So a disk is
*short* by whatever it lacks of an even share of all that the run's checkpoints take, and a copy that is meant
for such a disk goes to the one that is least short. Where no disk is short, the ring's choice stands.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import Transfer, is_sound, size_of
from bondchain.protocol.ledger import KEPT_MANIFESTS
from bondchain.protocol.messages import Report

# A reserve is the lesser of these. The share is of all that the data folder holds and could still take.
DISK_RESERVE_BYTES, DISK_RESERVE_SHARE = 2**30, 0.25


def keeper_report(roster: Roster, machine: str) -> Report | None:
    keeper = roster.machines[machine].keeper
    node = roster.nodes.get(keeper.name) if keeper else None
    return node.report if node else None


def free_bytes(roster: Roster, machine: str) -> float:
    """As its file keeper last found. Infinite if that is not known."""
    report = keeper_report(roster, machine)
    return math.inf if report is None or report.free_disk_bytes is None else report.free_disk_bytes


class Reserves:
    """Keeps a flood of copies from filling disks, although a disk tells of its room only at each scan."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        # All go by machine.
        self._admitted = defaultdict[str, set[str]](set)
        self._admitted_bytes = Counter[str]()
        self._most_free_bytes: dict[str, float] = {}
        self._held_bytes: dict[str, int] = {}

    def admit(self, machine: str, name: str, may_fill: bool = False) -> bool:
        """Set room aside for this file, if it fits. Unless it `may_fill` the disk, a reserve must be left."""
        if name in self._admitted[machine]:
            return True
        free = free_bytes(self._roster, machine)
        most_free = self._most_free_bytes[machine] = max(free, self._most_free_bytes.get(machine, 0))
        left_bytes = min(free, most_free - self._admitted_bytes[machine]) - size_of(name)
        is_tight = not may_fill and left_bytes < DISK_RESERVE_BYTES
        if left_bytes < (DISK_RESERVE_SHARE * (most_free + self._held(machine)) if is_tight else 0):
            return False
        self._admitted[machine].add(name)
        self._admitted_bytes[machine] += size_of(name)
        return True

    def release(self, machine: str, name: str) -> None:
        """The file will not come after all."""
        if name in self._admitted[machine]:
            self._admitted[machine].remove(name)
            self._admitted_bytes[machine] -= size_of(name)

    def _held(self, machine: str) -> int:
        """The bytes that it had before. They are added up only once, and only for a disk with little room."""
        if machine not in self._held_bytes:
            files = self._roster.machines[machine].files
            names = {name for run in files.runs() for name in files.of_run(run)} - self._admitted[machine]
            self._held_bytes[machine] = sum(map(size_of, filter(is_sound, names)))
        return self._held_bytes[machine]


class DiskRoom:
    """A choice stands while its file is being copied, because that very copy makes its disk look fuller."""

    def __init__(self, roster: Roster) -> None:
        self._roster = roster
        self.state_bytes = 0.0  # Of one checkpoint of the run.
        self._choices: dict[tuple[str, str], str] = {}  # By the ring's choice and the file's name.
        self._incoming_bytes = Counter[str]()

    def begin(self, transfers: Mapping[tuple[str, str], Transfer]) -> None:
        """Begin a pass. The `transfers` are those of the last one, by receiving machine and name."""
        needed = {name for _, name in transfers}
        self._choices = {key: machine for key, machine in self._choices.items() if key[1] in needed}
        self._incoming_bytes.clear()
        for (machine, name), transfer in transfers.items():
            if transfer.address:
                self._incoming_bytes[machine] += size_of(name)

    def choose(self, name: str, usual: str, partners: Iterable[str], will_do: Callable[[str], bool]) -> str:
        """The machine for a copy of this file: the `usual` one, or one of the partners that will do."""
        chosen = self._choices.get((usual, name))
        if chosen is None or not (chosen == usual or will_do(chosen)):
            others = filter(will_do, partners) if self._shortage_bytes(usual, name) else ()
            chosen = min([usual, *others], key=lambda machine: self._shortage_bytes(machine, name))
            self._choices[usual, name] = chosen
            self._incoming_bytes[chosen] += size_of(name)
        return chosen

    def _shortage_bytes(self, machine: str, name: str) -> float:
        machines = self._roster.machines
        share_bytes = (KEPT_MANIFESTS + 1) * machines.copy_count * self.state_bytes / len(machines)
        wanted_bytes = share_bytes + self._incoming_bytes[machine] + size_of(name)
        return max(0.0, wanted_bytes - free_bytes(self._roster, machine))
