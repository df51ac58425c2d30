"""A job that starts from a kept state needs nothing of the run that kept it, once it is confirmed."""

from collections import Counter

import pytest

from bondchain.protocol.leader.commands import Declare, Delete
from bondchain.schemas.refusals import Refused
from tests.simulation.harness.heirs import Ancestor
from tests.simulation.harness.people import insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import HEIRS, simulate
from tests.simulation.promises.ending import finish

TURNED = 3  # The number of a family.


@pytest.mark.parametrize("first_seed", HEIRS[:40:20])
def test_faults_and_deletions_change_only_the_speed_of_an_heir(first_seed):
    tally = sum(map(simulate, range(first_seed, first_seed + 20)), Counter())
    assert tally["heirs with their answers"] > 20 and tally["deletions that had to wait"]


@pytest.fixture
def family():
    with scene(machine_count=5, coordinator_count=3) as cluster:
        cluster.world.spawn((ancestor := Ancestor(cluster, TURNED)).story())
        cluster.until(lambda: ancestor.is_content)
        yield cluster, ancestor


def begin(cluster, heir):
    """Returns when its job is staging."""
    cluster.world.spawn(heir.story())
    assert cluster.until(lambda: cluster.observer.ledger.runs.get("r2")).phase == "staging"


def test_a_run_is_not_deleted_while_its_state_is_being_copied(family):
    (cluster, ancestor), answers = family, []

    def delete():
        answers.append((yield from insist(cluster, Delete("r1"))))

    begin(cluster, heir := ancestor.heirs[0])
    cluster.crash(cluster.leader())  # Its successor has only the ledger to go by.
    cluster.world.spawn(delete())
    assert isinstance(cluster.until(lambda: answers)[0], Refused) and "being copied for run r2" in str(
        answers[0]
    )
    cluster.world.spawn(ancestor.delete())
    finish(cluster, lambda: heir.is_content and ancestor.has_deleted)
    assert cluster.world.tally["heirs with their answers"] == 1 and not cluster.files("r1/")


def test_a_list_stores_the_state_once_even_if_both_its_holders_are_drained(family):
    cluster, ancestor = family
    shards = cluster.saved.manifests[0].shards
    for machine in (holders := cluster.saved.copies[shards[0].file]):
        cluster.world.spawn(insist(cluster, Declare(machine, "draining")))
    begin(cluster, heir := ancestor.heirs[-1])
    cluster.world.spawn(ancestor.delete())
    finish(cluster, lambda: heir.is_content and ancestor.has_deleted)
    stored = {name: on for name, on in cluster.observer.ledger.saved["r2"].copies.items() if ".npz" in name}
    assert len(stored) == len(shards) and not set(holders) & set().union(*stored.values())
    assert cluster.world.tally["heirs with their answers"] == 1


def test_a_state_that_is_lost_while_it_is_being_copied_is_computed_again(family):
    cluster, ancestor = family
    for machine, name in cluster.files(".npz"):
        machine.volume.rot(name)
    begin(cluster, heir := ancestor.heirs[0])
    finish(cluster, lambda: heir.is_content)
    assert cluster.run.attempt == 2 and cluster.world.tally["heirs with their answers"] == 1


def test_a_job_that_waits_for_shards_which_are_no_more_gives_up_its_key(family, monkeypatch):
    cluster, ancestor = family
    monkeypatch.setattr("bondchain.protocol.node.saving.SHARD_BYTES", 1)  # So the state gets other shards.
    for machine, name in cluster.files(".npz"):
        machine.volume.rot(name)
    begin(cluster, heir := ancestor.heirs[0])
    finish(cluster, lambda: heir.is_content)
    assert heir.run == "r3" and "r2" not in cluster.observer.ledger.runs
    assert cluster.world.tally["heirs with their answers"] == 1
