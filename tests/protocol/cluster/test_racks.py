"""Where second copies go, on a cluster of the full size."""

from collections import Counter

import pytest

from bondchain.protocol.cluster.machines import FileCopy, KnownMachine
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock

NAMES = [f"hq-{k:02}" for k in range(96)]


def pairs(roster: Roster, turn: int) -> list[tuple[str, str]]:
    """Each machine, and the one that gets the second copy of the shard that it wrote."""
    asked = list[str]()

    class Noting(Replicator):
        def bring(self, name: str, machine: str, original: object = None) -> bool:
            asked.append(machine)
            return False

    found = []
    for name in NAMES:
        Noting(roster).secure(f"r1/checkpoint-1/{'0' * 32}-1.npz", turn, FileCopy(name, "shard"))
        found.append((name, asked[-1]))
    return found


@pytest.fixture
def roster() -> Roster:
    roster = Roster(Clock(), 10.0, 2)
    roster.machines |= {name: KnownMachine("/data", is_listed=True) for name in NAMES}
    return roster


def test_with_no_racks_named_no_stretch_of_neighbours_holds_both_copies(roster: Roster) -> None:
    for turn in range(96):
        apart = [abs(NAMES.index(one) - NAMES.index(other)) for one, other in pairs(roster, turn)]
        assert min(apart) >= 24


def test_copies_go_to_another_rack_and_are_spread_over_its_machines(roster: Roster) -> None:
    for k, name in enumerate(NAMES):
        roster.machines[name].rack = f"rack{k // 12}"
    for turn in range(96):
        found = pairs(roster, turn)
        assert all(roster.machines.rack(one) != roster.machines.rack(other) for one, other in found)
        assert max(Counter(other for _, other in found).values()) <= 2
