"""The leader's side of saving the work of a machine whose disk is sick. See node/held_files.py."""

from bondchain.protocol.cluster.backoff import Why
from bondchain.protocol.cluster.machines import FileCopy
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.messages import Identity, Report


def saves_elsewhere(roster: Roster, machine: str) -> bool:
    """Is its disk sick, while enough others are sound?"""
    if not is_sick(roster, machine):
        return False
    sound: list[str] = []
    for other in roster.machines.storage_machines():
        if len(sound) < roster.machines.copy_count and not is_sick(roster, other):
            sound = roster.machines.apart([*sound, other])
    return len(sound) >= roster.machines.copy_count


def cannot_save(roster: Roster, machine: str) -> bool:
    """Neither on its own disk nor on others."""
    return roster.fails_to_write(machine) and not saves_elsewhere(roster, machine)


def holder_of(roster: Roster, original: FileCopy) -> Identity | None:
    """The node that has this new file in its memory, if it is not on that machine's disk."""
    machine = roster.machines.get(original.machine)
    for name in sorted(machine.holding_nodes) if machine else ():
        if roster.responsive(name) and original.name in roster.nodes[name].report.held_files:
            return roster.nodes[name].identity
    return None


def copied_files(roster: Roster, report: Report) -> tuple[str, ...]:
    """Those that this node need not hold any longer."""
    machines = roster.machines

    def is_copied(name: str) -> bool:
        holders = (copy.machine for copy in machines.places(name) if copy.name == name)
        return len(machines.apart(filter(machines.counts, holders))) >= machines.copy_count

    return tuple(filter(is_copied, report.held_files))


def is_sick(roster: Roster, machine: str) -> bool:
    return roster.is_excluded(machine) or roster.backoff.holds(machine, Why.WRITE_WAITS)
