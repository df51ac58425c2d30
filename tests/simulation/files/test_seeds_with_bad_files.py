"""Seeds of every kind, whose files cannot be read or change while they are open, among other faults."""

import pytest

from bondchain.protocol.files import UNREADABLE, is_input
from tests.simulation.harm.faults import Faults
from tests.simulation.harness import simulation
from tests.simulation.harness.simulation import LADDERS_FROM, LISTS_FROM, SHOTS_FROM, simulate


def bad_sector(faults):
    """Often in every copy. Those of inputs read again in the end, or their runs would wait for ever."""
    cluster, world, machine = faults._cluster, faults._world, faults._machine()
    if names := [name for name in machine.volume.entries if machine.volume.holds(name)]:
        name = world.pick(*names)
        machines = cluster.machines.values() if world.chance(0.4) else [machine]
        volumes = [each.volume for each in machines if each.volume.holds(name)]
        inodes = [volume.entries[name] for volume in volumes]
        for volume in volumes:
            volume.spoil_sector(name)
        if is_input(name.removesuffix(UNREADABLE)) or world.chance(0.5):
            yield from faults._a_while()
            for inode in inodes:
                inode.damaged = inode.unreadable = False


def open_file_changes(faults):
    volume = faults._machine().volume
    for name in [name for name in volume.entries if "/work/" in name]:
        volume.rot(name)


@pytest.mark.parametrize("first_seed", [2000, LADDERS_FROM, LISTS_FROM, SHOTS_FROM])
def test_bad_files_change_only_the_speed(first_seed, monkeypatch):
    kinds = [bad_sector, bad_sector, open_file_changes, open_file_changes, Faults.crash, Faults.power_cut]
    monkeypatch.setattr(simulation, "KINDS", kinds)
    monkeypatch.setattr("bondchain.runtime.checked_file.BLOCK_BYTES", 64)
    tallies = [simulate(seed) for seed in range(first_seed, first_seed + 12)]
    assert any(each["fault: bad_sector"] for each in tallies)
    assert any(each["fault: open_file_changes"] for each in tallies)
