"""A job of shots is stopped, given more and cancelled, in drawn orders and through crashes.

Whenever it is done, it has the bits of a job that asked for so many shots from the start.
"""

import io
from functools import cache
from random import Random

import pytest
from msgspec.structs import replace

from bondchain.protocol.leader.commands import Cancel, Retune, Submit
from bondchain.protocol.leader.status import job_status
from bondchain.readout.request import Request
from bondchain.results.mixture import average
from bondchain.schemas.refusals import Refused
from bondchain.service.assembling import Assembly
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import ShotsWorkload, random_chain, untimed_result

MOST_SHOTS, ACCEPT = 200, Retune("r1", accept_estimate=True)


def shots_workload(count, group_size, is_large=False):
    return ShotsWorkload([random_chain(1, 4, 2)], Request(("Z1",), shots=count, seed=3), group_size, is_large)


@cache
def all_shots():
    return shots_workload(MOST_SHOTS, 1).members


@cache
def mean_of(shots):
    return average(untimed_result(all_shots()[number].result) for number in shots)


class GrowingShots:
    """Its yardstick has whichever groups the job has by now."""

    def __init__(self, first, ledger):
        self._first, self._ledger, self.members = first, ledger, all_shots()

    def __getattr__(self, name):
        return getattr(self._first, name)

    @property
    def results(self):
        spec = self._ledger.job("r1").spec
        groups = enumerate(spec.outline.shots_by_member(spec.inputs.added_shots))
        return {number: mean_of(shots) for number, shots in groups if number not in spec.outline.large}


def say(cluster, command):
    answers = []

    def story():
        answers.append((yield from insist(cluster, command)))

    cluster.world.spawn(story())
    return cluster.until(lambda: answers)[0]


def submit(cluster, workload):
    ledger = cluster.observer.ledger
    cluster.world.spawn(Researcher(cluster, GrowingShots(workload, ledger))._submit())
    cluster.until(lambda: "r1" in ledger.runs and ledger.job("r1").phase != "staging")
    return ledger


def checked_count(cluster):
    """The number of shots of the job, once it is done and has the right result."""
    ledger = cluster.observer.ledger
    cluster.until(lambda: ledger.job("r1").phase == "done" and cluster.leader())
    found = Assembly(ledger, "r1").result(lambda name: io.BytesIO(cluster.observer._read(name)))
    expected = mean_of(range(count := found.trajectory_count))
    for name in "observables", "standard_errors", "plain_samples", "outcomes", "state_digest", "settings":
        assert getattr(found, name) == getattr(expected, name)
    status = job_status(ledger, "r1", cluster.leader().core.roster, {})
    assert status.shot_count == status.shots_done == count
    return count


@pytest.mark.parametrize("seed", range(12))
def test_the_result_is_always_that_of_its_first_shots_and_never_shrinks(seed):
    random, had = Random(seed), 0
    with scene(machine_count=3, coordinator_count=3) as cluster:
        asked = random.choice([3, 7, 16, 30])
        ledger = submit(cluster, shots_workload(asked, random.choice([1, 4, 32])))
        first_spec = ledger.job("r1").spec
        for _ in range(4):
            saved_count, command = len(cluster.saved.batches), random.choice([None, ACCEPT, Cancel("r1")])
            if random.random() < 0.7:
                cluster.until(lambda n=saved_count: len(cluster.saved.batches) > n or cluster.run.ended_at)
            if random.random() < 0.5:
                cluster.crash(random.choice([cluster.until(cluster.leader), cluster.living()[-1]]), 1.0)
            command = command if had or command == ACCEPT else None
            answer = command and say(cluster, command)
            count = checked_count(cluster)
            if not command or isinstance(answer, Refused):
                assert count == asked
            assert count == had if command == Cancel("r1") and answer == "r1" else had <= count <= asked
            fewer = Submit(replace(first_spec, asked_shots=(count - 1, 1)), "")
            assert f"It has {count} shots" in str(say(cluster, fewer))
            had, asked = count, count + random.choice([1, 9, 40])
            more = Submit(replace(first_spec, asked_shots=(asked, random.choice([1, 2, 8]))), "")
            assert say(cluster, more) == "r1" == say(cluster, more)
        assert checked_count(cluster) == asked


def test_shots_that_are_runs_can_be_stopped_but_not_added_to():
    with scene(machine_count=2) as cluster:
        ledger = submit(cluster, shots_workload(60, 1, is_large=True))
        first_spec = ledger.job("r1").spec
        assert "nothing to keep" in str(say(cluster, ACCEPT))
        cluster.until(
            lambda: all(f"r1_{at}" in ledger.runs and ledger.runs[f"r1_{at}"].ended_at for at in range(3))
        )
        assert say(cluster, ACCEPT) == "r1" == say(cluster, ACCEPT)
        assert 3 <= checked_count(cluster) < 60
        assert "runs of their own" in str(say(cluster, Submit(first_spec, "")))
