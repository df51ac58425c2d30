"""Which machines should hold a file's copies, so that they are not lost together.

A *rack* is any group of machines that can fail as one: it shares a switch, a power feed or a room. Two racks
are a preference and two machines a requirement. If no other rack can take a copy, the file is saved on two
machines of one rack, status says so, and the copy is moved once another rack can take it.

A machine that names no rack counts as a rack of its own. Machines with neighbouring names are often
neighbours in the room too, so the second copy also goes far from the first in the order of names.
"""

from collections.abc import Collection, Iterator, Sequence
from functools import cached_property
from itertools import chain
from typing import TypeVar
from zlib import crc32

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import Saved

FEW_MACHINES = 6  # Up to this many, leaving the neighbours out would leave too few to share the load.

_Item = TypeVar("_Item")


def share_a_rack(roster: Roster, machines: Collection[str]) -> bool:
    racks = {roster.machines.rack(machine) for machine in machines}
    return len(machines) > 1 and len(racks) == 1 and racks != {""}


class Ring:
    """The machines on which a copy counts, in the order of their names.

    They are looked up once, at the first question, so that each further file costs the same in a cluster of
    any size. Make one for a pass over some files, and do not keep it: it does not follow the roster.
    """

    def __init__(self, roster: Roster) -> None:
        self._machines = roster.machines
        self._split_by_rack: dict[str, tuple[list[str], list[str]]] = {}

    @cached_property
    def _names(self) -> list[str]:
        return self._machines.storage_machines()

    @cached_property
    def _places(self) -> dict[str, int]:
        return {name: place for place, name in enumerate(self._names)}

    @cached_property
    def has_several_racks(self) -> bool:
        return len(set(map(self._machines.rack, self._names))) > 1

    def partners(self, anchor: str, turn: int) -> Iterator[str]:
        """All the machines, best first, for a file that begins on `anchor`.

        Those of other racks come first. Without racks, the third of the ring that is farthest from the anchor
        does. `turn` rotates the choice, so that consecutive checkpoints do not depend on the same pairs.
        """
        names, at = self._names, self._places.get(anchor)
        if at is None:  # Guests have no place in the ring, and must not all pick the same pair.
            return _rotated(names, turn + crc32(anchor.encode()))
        if rack := self._machines.rack(anchor):
            turn += at  # Or the whole rack would pick the same machine.
            outside, inside = self._split(rack)
            return chain(_rotated(outside, turn), _rotated(inside, turn + 1))
        steps = range(1, len(names))
        margin, far_end = self._margin, len(steps) - self._margin
        in_order = chain(_rotated(steps[margin:far_end], turn), steps[:margin], steps[far_end:], [0])
        return (names[(at + step) % len(names)] for step in in_order)

    def are_far_apart(self, anchor: str, other: str) -> bool:
        """Is the other machine as good a place for the anchor's second copies as any?"""
        machines, at, there = self._machines, self._places.get(anchor), self._places.get(other)
        if at is None or there is None or machines.are_one(anchor, other):
            return False
        if rack := machines.rack(anchor):
            return machines.rack(other) != rack or not self.has_several_racks
        return self._margin < abs(there - at) < len(self._names) - self._margin

    @property
    def _margin(self) -> int:
        """So many neighbours on each side come last."""
        other_count = len(self._names) - 1
        return other_count // 3 if other_count > FEW_MACHINES else 0

    def _split(self, rack: str) -> tuple[list[str], list[str]]:
        """The machines outside this rack, and those in it."""
        if rack not in self._split_by_rack:
            outside = [name for name in self._names if self._machines[name].rack != rack]
            inside = [name for name in self._names if self._machines[name].rack == rack]
            self._split_by_rack[rack] = outside, inside
        return self._split_by_rack[rack]


def spread_first(roster: Roster, machines: list[str]) -> list[str]:
    """The same machines, with one of another rack in second place if there is one."""
    return machines[:1] + sorted(machines[1:], key=lambda name: share_a_rack(roster, (machines[0], name)))


def able_outside(roster: Roster, machine: str) -> list[str]:
    """The machines outside this one's rack that could take a copy now."""
    others = (
        name
        for name in roster.machines.storage_machines()
        if roster.machines.rack(name) != roster.machines.rack(machine)
    )
    return [name for name in others if not roster.is_backed_off(name)]


def rack_warnings(saved: Saved, roster: Roster) -> list[str]:
    racks = {machine.rack for machine in roster.machines.values() if not machine.guest}
    if len(racks) == 1 and racks != {""} and roster.machines.copy_count > 1:
        return [f"every machine is in rack {racks.pop()}, so both copies of all that is saved are there"]
    pairs = dict.fromkeys(saved.copies.values())
    exposed = {roster.machines.rack(pair[0]): pair[0] for pair in pairs if share_a_rack(roster, pair)}
    return [
        f"both copies of some of the run's files are in rack {rack}; {_outlook(roster, holder)}"
        for rack, holder in sorted(exposed.items())
    ]


def _outlook(roster: Roster, holder: str) -> str:
    if able_outside(roster, holder):
        return "a copy is being made in another rack"
    return "no machine of another rack can take a copy now"


def _rotated(items: Sequence[_Item], turn: int) -> Iterator[_Item]:
    return (items[(turn + step) % len(items)] for step in range(len(items)))
