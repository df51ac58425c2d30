"""The reasons that are given for a pause."""

from unittest.mock import sentinel

from bondchain.protocol.cluster.machines import KnownMachine
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Clock
from bondchain.protocol.run.stalls import why_nothing_is_saved, why_sites_are_missing


def test_a_disk_is_not_blamed_while_a_new_file_keeper_lists_it():
    roster = Roster(Clock(), grace_s=10.0, copy_count=1)
    roster.machines |= {"m0": KnownMachine("", sentinel.keeper)}
    assert why_nothing_is_saved(roster) == "waiting for m0 to list the files on disk"
    roster.machines["m0"].is_listed = roster.machines["m0"].is_complete = True
    assert "until a machine has a working disk" in why_nothing_is_saved(roster)


def test_nobody_is_told_to_give_up_a_machine_that_answers():
    roster = Roster(Clock(), grace_s=10.0, copy_count=2)
    roster.machines |= {"m0": KnownMachine("", sentinel.keeper), "m1": KnownMachine("")}
    assert "machine gone" not in why_sites_are_missing(roster, "0-9", ["m0", "m1"])
    assert "machine gone" in why_sites_are_missing(roster, "0-9", ["m1", "m2"])
