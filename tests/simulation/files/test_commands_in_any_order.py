"""Drawn sequences of commands, wrong verdicts and upgrades. promises/results.py checks every commit.

To run more seeds: python -m tests.simulation.files.test_commands_in_any_order FIRST COUNT
"""

import sys
from contextlib import nullcontext
from functools import partial
from random import Random

import pytest

from bondchain.launch.verify import _events_of, check_history
from bondchain.protocol.files import folder_of, run_of
from bondchain.protocol.leader.commands import Delete
from tests.simulation.files import test_finished_results as jobs
from tests.simulation.files.test_finished_results import ACCEPT, CANCEL, MOVE, RESUME, SUSPEND
from tests.simulation.files.test_taking_back import history
from tests.simulation.harness.owner import owner_of, with_several_arithmetics

KINDS = [*[(jobs.climb, jobs.CLIMBS)] * 2, (jobs.given_caps, jobs.CAPS), (jobs.from_a_state, [None])]
STEP_COUNT = 20


def steps_of(owner, ladders, random, has_upgrades):
    def submit():
        owner.submit(random.choice(ladders))

    def extend():
        at = ladders.index(ladder) if (ladder := owner.job.spec.ladder) in ladders else 1
        owner.submit(ladders[min(at + 1, len(ladders) - 1)])

    def cancel_after(command):
        owner.say(command)
        owner.say(CANCEL)

    def lose():
        if names := sorted(name for saved in owner.ledger.saved.values() for name in saved.copies):
            group_of = random.choice([str, folder_of, folder_of, run_of])
            group = random.choice(sorted(set(map(group_of, names))))
            owner.lose([name for name in names if group_of(name) == group])

    def stop_workers():
        if not any(run.plan for run in owner.ledger.runs.values()):
            owner.stop_workers()

    def upgrade():
        owner.restart(random.choice(["second", "third"]))
        if random.random() < 0.5:
            owner.say(MOVE)

    def delete():
        if random.random() < 0.1:
            owner.say(Delete("r1"))

    steps = [partial(owner.say, each) for each in (ACCEPT, CANCEL, SUSPEND, RESUME, MOVE)]
    steps += [partial(cancel_after, each) for each in (ACCEPT, SUSPEND)]
    steps += [submit, lose, owner.put_back, stop_workers, owner.restart, delete]
    # Each seed has only some kinds of step, so that those meet each other often.
    return [extend, lose, *random.sample(steps, random.randint(3, 8))] + [upgrade] * has_upgrades


def see_through(owner):
    """With all its files and workers back, the job ends with its result and its state."""
    owner.put_back()
    owner.restart()
    owner.cluster.world.run_for(40)
    if owner.job.phase == "cancelled":
        return
    owner.submit(owner.job.spec.ladder)
    owner.say(RESUME)
    owner.say(MOVE)
    owner.wait_until("done")
    assert owner.result().state_digest
    assert bool(owner.ledger.saved[owner.ledger.main_run("r1").id].manifests) == owner.job.spec.keep_state
    for run in owner.ledger.runs_in("r1"):
        events = _events_of(run, owner.job, history(owner.cluster))
        assert not list(check_history(events, run.spec.site_count, owner.job.spec.keep_state))


def play(seed):
    random = Random(seed)
    (workload, ladders), has_upgrades = random.choice(KINDS), random.random() < 0.4
    with (
        owner_of(workload(), keep_state=random.random() < 0.8) as owner,
        with_several_arithmetics(owner.cluster.observer) if has_upgrades else nullcontext(),
    ):
        owner.submit(random.choice([ladders[0], *ladders[:3]]))
        if random.random() < 0.8:
            owner.wait_until("done")
        for step in random.choices(steps_of(owner, ladders, random, has_upgrades), k=STEP_COUNT):
            owner.cluster.world.say("owner", getattr(step, "args", None) or step.__name__)
            step()
            if "r1" not in owner.ledger.runs:
                return
            owner.cluster.world.run_for(random.choice([0, 0, 0.3, 1, 3, 12]))
            owner.result()  # There is always one so far.
        see_through(owner)


@pytest.mark.parametrize("seed", range(24))
def test_no_sequence_takes_a_result_or_a_rungs_work_away(seed):
    play(seed)


if __name__ == "__main__":
    first, count = map(int, sys.argv[1:])
    for each in range(first, first + count):
        print(f"seed {each}", file=sys.stderr)
        play(each)
