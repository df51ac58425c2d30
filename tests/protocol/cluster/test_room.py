"""Checkpoints on disks that have little more room than they need, with fewer owners than machines."""

from collections import Counter

import pytest

from bondchain.protocol.cluster import room
from bondchain.protocol.cluster.machines import FileCopy, KnownMachine
from bondchain.protocol.cluster.replication import Replicator
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock
from bondchain.protocol.files import Transfer

NAMES = [f"m{k}" for k in range(51)]
OWNERS = [name for k, name in enumerate(NAMES[:35]) for _ in range((3, 2, 3, 3, 4, 2)[k % 6])]  # By shard.
SHARD_BYTES, SHARDS_PER_DISK = 1_300_000_000, 17


class Ordering(Replicator):
    """No copy ever arrives."""

    def bring(self, name, machine, original=None):
        self.transfers[machine, name] = Transfer(
            name, name, None if machine == original.machine else ("h", 1)
        )
        return False

    def second_copies(self, turn):
        """One pass. For each shard, the machine that is to fetch it."""
        names = [f"r1/checkpoint-{turn}/{k:032}-{SHARD_BYTES}.npz" for k in range(len(OWNERS))]
        self.begin()
        self.room.state_bytes = SHARD_BYTES * len(OWNERS)
        self.secure_all(
            {name: FileCopy(owner, name) for name, owner in zip(names, OWNERS, strict=True)}, turn
        )
        return [machine for (machine, _), transfer in self.transfers.items() if transfer.address]


@pytest.fixture
def roster():
    roster = Roster(Clock(), 10.0, 2)
    roster.machines |= {name: KnownMachine("/data", is_listed=True) for name in NAMES}
    return roster


@pytest.fixture
def used(monkeypatch):
    """How many shards each disk holds."""
    used = Counter()
    monkeypatch.setattr(room, "free_bytes", lambda _, name: (SHARDS_PER_DISK - used[name]) * SHARD_BYTES)
    return used


@pytest.mark.parametrize("rack_count", [0, 3])
def test_no_disk_fills_while_the_checkpoints_take_two_thirds_of_all_room(roster, used, rack_count):
    for k, name in enumerate(NAMES if rack_count else ()):
        roster.machines[name].rack = f"rack{k % rack_count}"
    replicator, kept = Ordering(roster), []
    for turn in range(40):
        copies = replicator.second_copies(turn)
        places = [[roster.machines.rack(name) or name for name in each] for each in (OWNERS, copies)]
        assert all(one != other for one, other in zip(*places, strict=True))
        kept.append(OWNERS + copies)
        used.update(kept[-1])
        assert max(used.values()) <= SHARDS_PER_DISK
        if len(kept) > 2:
            used.subtract(kept.pop(0))


def test_a_copy_under_way_stays_with_its_machine_however_the_disks_fill_meanwhile(roster, used):
    used.update(2 * OWNERS)
    replicator = Ordering(roster)
    copies = replicator.second_copies(0)
    used.clear()
    used.update(3 * copies)
    assert replicator.second_copies(0) == copies


def test_a_machine_that_stood_in_is_given_up_when_it_falls_silent(roster, used):
    used.update(2 * OWNERS)
    replicator = Ordering(roster)
    assert "m40" in replicator.second_copies(0)
    roster.machines["m40"].is_listed = False
    copies = replicator.second_copies(0)
    assert "m40" not in copies and len(copies) == len(OWNERS)


def test_the_largest_disk_gets_no_more_than_the_others_while_all_have_ample_room(roster, used):
    used.subtract(dict.fromkeys(NAMES, 20) | {"m40": 10_000})
    assert max(Counter(Ordering(roster).second_copies(0)).values()) == 4
