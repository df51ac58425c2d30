"""Which machines should hold a file's copies, so that they are not lost together.

A *rack* is any group of machines that can fail as one: it shares a switch, a power feed or a room. Two racks
are a preference and two machines a requirement. If no other rack can take a copy, the file is saved on two
machines of one rack, status says so, and the copy is moved once another rack can take it.

A machine that names no rack counts as a rack of its own. Machines with neighbouring names are often
neighbours in the room too, so the second copy also goes far from the first in the order of names.
"""

from collections.abc import Collection
from zlib import crc32

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import Saved

FEW_MACHINES = 6  # Up to this many, leaving the neighbours out would leave too few to share the load.


def share_a_rack(roster: Roster, machines: Collection[str]) -> bool:
    racks = {roster.machines.rack(machine) for machine in machines}
    return len(machines) > 1 and len(racks) == 1 and racks != {""}


def partners(roster: Roster, anchor: str, turn: int) -> list[str]:
    """The machines on which a copy counts, best first, for a file that begins on `anchor`.

    Those of other racks come first. Without racks, machines form a ring in the order of their names, and the
    third of it that is farthest from the anchor comes first. `turn` rotates the choice, so that consecutive
    checkpoints do not depend on the same pairs.
    """
    machines = roster.machines.storage_machines()
    if anchor not in machines:  # Guests have no place in the ring, and must not all pick the same pair.
        return _rotated(machines, turn + crc32(anchor.encode()))
    if rack := roster.machines.rack(anchor):
        turn += machines.index(anchor)  # Or the whole rack would pick the same machine.
        others = [name for name in machines if roster.machines.rack(name) != rack]
        own = [name for name in machines if roster.machines.rack(name) == rack]
        return _rotated(others, turn) + _rotated(own, turn + 1)
    at = machines.index(anchor)
    ring = machines[at + 1 :] + machines[:at]
    margin = len(ring) // 3 if len(ring) > FEW_MACHINES else 0
    far, near = ring[margin : len(ring) - margin], ring[:margin] + ring[len(ring) - margin :]
    return [*_rotated(far, turn), *near, anchor]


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
    exposed = {
        roster.machines.rack(pair[0]): pair[0] for pair in saved.copies.values() if share_a_rack(roster, pair)
    }
    return [
        f"both copies of some of the run's files are in rack {rack}; {_outlook(roster, holder)}"
        for rack, holder in sorted(exposed.items())
    ]


def _outlook(roster: Roster, holder: str) -> str:
    if able_outside(roster, holder):
        return "a copy is being made in another rack"
    return "no machine of another rack can take a copy now"


def _rotated(names: list[str], turn: int) -> list[str]:
    first = turn % max(1, len(names))
    return names[first:] + names[:first]
