"""Telling early that a run's checkpoints will not fit on the disks.

Two checkpoints are kept while a third is written, and each has two copies. So the disks need six times the
state. A gate's time grows as the cube of its bonds, so a run has spent next to nothing when its widest bond
is an eighth of the cap. From then on, its state is expected to keep its shape, and to grow until that bond
is at the cap. Often the growth of the bonds tells far sooner (placement/outlook.py).
The run goes on in any case: its answer needs no checkpoint, and somebody may make room.

A second pending checkpoint needs more, and so is named only while there is room to spare.
"""

from collections.abc import Collection

import numpy as np

from bondchain.mps.cost import site_bytes
from bondchain.protocol.cluster.room import free_bytes
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.ledger import KEPT_MANIFESTS, MOST_PENDING
from bondchain.protocol.placement.forecast import ChainState
from bondchain.protocol.placement.memory import widest_bonds

MOST_EXPECTED_GROWTH = 8  # Of a bond. A cap that is further off may never be reached.
LEAST_TOLD_BYTES = 2**26  # Disks that lack so little are simply full, which other warnings say.


def expected_state_bytes(chain: ChainState, max_bond: int) -> float:
    """A few sites may have run ahead to the cap, and then only the median bond shows what is to come."""
    typical_bonds = float(chain.bonds.max()), float(np.median(chain.bonds))
    return max(_scaled_state_bytes(chain, max_bond, bond) for bond in typical_bonds)


def _scaled_state_bytes(chain: ChainState, max_bond: int, bond: float) -> float:
    """If all bonds grow alike, until one of this size is as wide as any can be."""
    limits = widest_bonds(len(chain.layers), max_bond)
    growth = limits.max() / bond
    if not 1 < growth <= MOST_EXPECTED_GROWTH:
        return float(chain.sizes_bytes.sum())
    bonds = np.minimum(growth * chain.bonds, limits)
    return float(site_bytes(bonds[:-1], bonds[1:], chain.likely_fills(bonds), chain.precision_costs).sum())


def warning(
    chain: ChainState, max_bond: int, foreseen_bytes: float, written_bytes: int, roster: Roster
) -> str:
    """Empty if the checkpoints will fit, or a disk's room is not known. They now take `written_bytes`.

    Its figures are rounded, because people are shown a warning again whenever its words change.
    """
    state_bytes = max(foreseen_bytes, expected_state_bytes(chain, max_bond))
    copy_count = roster.machines.copy_count
    needed_bytes = (KEPT_MANIFESTS + 1) * state_bytes
    if needed_bytes < LEAST_TOLD_BYTES or needed_bytes - written_bytes <= _room_bytes(roster):
        return ""
    when = "" if state_bytes <= chain.sizes_bytes.sum() else "once its bonds have grown, "
    needed_gib = float(f"{copy_count * needed_bytes / 2**30:.1g}")
    return (
        f"{when}the run's checkpoints will not fit on the disks: they need about {needed_gib:,g} GiB. "
        "A crash would then lose all work since the last that did fit. Free some space, add machines, or "
        "lower the bond cap"
    )


def has_room_for_both(state_bytes: float, writers: Collection[str], roster: Roster) -> bool:
    """Could the disks take two more checkpoints? `writers` are the nodes that must write them."""
    machines = {who.machine for who in roster.identities(writers)}
    own_bytes = MOST_PENDING * roster.machines.copy_count * state_bytes / max(1, len(machines))
    has_each_room = all(free_bytes(roster, machine) >= own_bytes for machine in machines)
    return has_each_room and MOST_PENDING * state_bytes <= _room_bytes(roster)


def _room_bytes(roster: Roster) -> float:
    """How many more bytes can be saved, each with all its copies."""
    machines = roster.machines
    by_machine = {name: free_bytes(roster, name) for name in machines.storage_machines()}
    if not by_machine or np.inf in by_machine.values():
        return np.inf
    # Pretend machines share their host's disk.
    by_disk = {machines[name].host or name: free for name, free in by_machine.items()}
    total_bytes = sum(by_disk.values())
    if len(by_disk) == 1 or machines.copy_count == 1:
        return total_bytes / machines.copy_count
    return min(total_bytes / 2, total_bytes - max(by_disk.values()))  # No disk can take both copies.
