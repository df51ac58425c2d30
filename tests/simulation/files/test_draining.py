"""A machine's disk may be wiped only if no store, this one or a newer, can need what is on it."""

import pytest

from bondchain.protocol.cluster.draining import why_not_wipe
from tests.simulation.files.test_restored_store import story


def why_not(cluster, machine):
    core = cluster.leader().core
    return why_not_wipe(machine, core.roster, core.term.ledger, core.term.lineage)


@pytest.mark.parametrize("moment", ["confirmed", "a checkpoint is saved"])
def test_what_a_run_has_saved_since_the_backup_keeps_its_machine_from_being_wiped(moment):
    with story(moment=moment) as told:
        told.restart_with(told.backup)
        told.cluster.until(lambda: told.cluster.leader() and why_not(told.cluster, "m1") is not None)
        assert "files of r1 that" in why_not(told.cluster, "m1")


@pytest.mark.parametrize("is_behind", [True, False])
def test_a_machine_that_is_off_may_be_wiped_unless_the_store_is_behind(is_behind):
    with story(machine_count=3) as told:
        told.restart_with(told.backup if is_behind else told.cluster.store.keys, away=["m2"])
        told.cluster.world.run_for(20)
        assert bool(why_not(told.cluster, "m2")) == is_behind
        assert is_behind or why_not(told.cluster, "m2") == why_not(told.cluster, "m1") == ""
