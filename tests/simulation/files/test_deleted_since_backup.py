"""A restore brings back a job that was deleted since. A repeat is confirmed only if the result will come."""

from contextlib import nullcontext, suppress
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from bondchain.protocol.cluster.losses import missing_inputs, missing_readings_of_backup
from bondchain.protocol.files import FORMATTED
from bondchain.protocol.leader.commands import Declare
from bondchain.schemas.refusals import NotLeader
from bondchain.service.mending import Mending
from tests.simulation.files.test_absent_disks import command
from tests.simulation.files.test_adoption import Swaps
from tests.simulation.files.test_recomputing import take_away
from tests.simulation.harness.scripted import scene
from tests.simulation.test_saving import switch_off, switch_on


def repeat(cluster, job):
    """What the service does once the upload has been copied."""
    core = cluster.leader().core
    process = SimpleNamespace(
        roster=core.roster, leading=lambda: nullcontext(core.term), ask=lambda what, _: command(cluster, what)
    )
    if (mending := Mending(process)).is_needed(job):
        mending.finish(job, [], None, 0)


def restore(told):
    told.put_back(told.back_up())
    told.cluster.world.run_for(20)


@pytest.fixture
def told():
    with scene(machine_count=6) as cluster:
        (told := Swaps(cluster)).submit("a plain run")
        told.finish()
        restore(told)
        yield told


def test_disks_that_are_drained_and_replaced_do_not_count_as_one_for_a_job_that_has_left_the_trash():
    with scene(machine_count=3) as cluster:
        (told := Swaps(cluster)).submit("a plain run")
        told.finish()
        backup = told.back_up()
        told.delete()
        told.settle()
        for machine in cluster.machines.values():
            machine.volume.trash.clear()
        told.put_back(backup)
        for name in "m1", "m2":
            volume = cluster.machines[name].volume
            formatted = {file: each for file, each in volume.image().items() if file.startswith(FORMATTED)}
            switch_off(cluster, [name])
            volume.restore(formatted)
            switch_on(cluster, [name])
            cluster.world.run_for(20)
        assert cluster.leader().core.roster.machines.apart(["m1", "m2"]) == ["m1", "m2"]


def holders_of_readings(told):
    """The coordinator's machine is drained first, so that all of them can be switched off."""
    command(told.cluster, Declare("m0", "draining"))
    told.cluster.world.run_for(60)
    [holders] = {own for name, own in told.ledger.saved[told.id].copies.items() if "/points/" in name}
    assert "m0" not in holders
    for machine, name in told.cluster.files("/points/"):
        if machine.name not in holders:
            machine.volume.take_away(name)
    return holders


@pytest.mark.parametrize("ending", ["back", "gone"])
def test_it_is_computed_again_once_the_last_holder_of_its_readings_is_back_or_gone(told, ending):
    cluster, holders = told.cluster, holders_of_readings(told)
    take_away(cluster, "/points/")
    switch_off(cluster, holders[:1])
    cluster.world.run_for(20)
    with pytest.raises(NotLeader, match=f"only {holders[0]} can tell"):
        repeat(cluster, told.id)
    switch_on(cluster, holders[:1]) if ending == "back" else command(cluster, Declare(holders[0], "gone"))
    cluster.world.run_for(20)
    repeat(cluster, told.id)
    assert told.ledger.job(told.id).phase == "active"
    told.finish()
    assert cluster.files("/points/")


def test_a_sound_result_is_not_given_up_because_one_holder_has_lost_it_and_the_others_are_off(told):
    cluster, holders = told.cluster, holders_of_readings(told)
    switch_off(cluster, holders[1:])
    for machine, name in cluster.files("/points/"):
        if machine.name == holders[0]:
            machine.volume.take_away(name)
    cluster.world.run_for(60)
    before = told.ledger.job(told.id)
    assert missing_readings_of_backup(
        cluster.leader().core.roster, cluster.leader().core.term.ledger, told.id
    )
    with pytest.raises(NotLeader, match="can tell"):
        repeat(cluster, told.id)
    assert told.ledger.job(told.id) == before


@pytest.mark.parametrize("is_deleted", [True, False])
def test_a_repeat_waits_while_all_its_holders_are_off(told, is_deleted):
    cluster, holders = told.cluster, holders_of_readings(told)
    if is_deleted:
        take_away(cluster, "/points/")
    switch_off(cluster, holders)
    cluster.world.run_for(20)
    with pytest.raises(NotLeader, match=f"only {', '.join(sorted(holders))} can tell"):
        repeat(cluster, told.id)
    assert told.ledger.job(told.id).phase == "done"
    switch_on(cluster, holders if is_deleted else holders[:1])
    cluster.world.run_for(20)
    repeat(cluster, told.id)
    assert told.ledger.job(told.id).phase == ("active" if is_deleted else "done")


def test_the_circuit_of_such_a_job_is_not_taken_on_trust(told):
    cluster, core = told.cluster, told.cluster.leader().core
    program = told.ledger.job(told.id).input_names[0]
    take_away(cluster, "/input/")
    cluster.world.run_for(20)
    copies = core.term.ledger.saved[told.id].copies
    with patch.dict(copies, {program: ("off", "off too")}):
        assert program not in missing_inputs(core.roster, core.term.ledger, told.id)
    take_away(cluster, "/points/")
    cluster.world.run_for(20)
    with patch.dict(copies, {program: ("off", "off too")}):
        assert program in missing_inputs(core.roster, core.term.ledger, told.id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only missing readings suggest a deletion")
def test_the_circuit_of_an_unfinished_job_that_may_be_deleted_is_not_taken_on_trust():
    with scene(machine_count=6) as cluster:
        (told := Swaps(cluster)).submit("a plain run")
        told.suspend()
        restore(told)
        core, program = cluster.leader().core, told.ledger.job(told.id).input_names[0]
        take_away(cluster, f"{told.id}/")
        cluster.world.run_for(20)
        with patch.dict(core.term.ledger.saved[told.id].copies, {program: ("off", "off too")}):
            assert program in missing_inputs(core.roster, core.term.ledger, told.id)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bare mount point passes for an answer")
def test_a_sound_result_is_not_given_up_while_the_disks_of_its_holders_are_not_mounted(told):
    cluster, holders = told.cluster, holders_of_readings(told)
    switch_off(cluster, holders)
    for name in holders:
        cluster.machines[name].volume.restore({})
    switch_on(cluster, holders)
    cluster.world.run_for(20)
    cluster.observer._written_off.update(holders)  # Or else it would object before the assertion does.
    with suppress(NotLeader):
        repeat(cluster, told.id)
    assert told.ledger.job(told.id).phase == "done"
