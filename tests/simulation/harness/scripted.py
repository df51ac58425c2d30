"""A quiet simulated cluster, for tests that choose their own faults and moments."""

from contextlib import contextmanager, nullcontext, suppress
from functools import wraps
from unittest.mock import patch

from msgspec.structs import replace

from bondchain.protocol.leader.status import run_status
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness.cluster import Cluster, Shape
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.substitutes import overlapping_moves, substitutes
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import World
from tests.simulation.promises.ending import finish

SEED = 0  # Of every scene. conftest.py can choose others.
MOST_DRAWS = 12  # A moment that comes in every other draw is then missed once in 4,000 times.


class Scene(Cluster):
    """It has one run, r1. The observer watches it as it watches any seed."""

    def submit(self, qubit_count=8, depth=60, checkpoint_every_s=1.0, keep_state=False):
        workload = Workload(qubit_count, brickwork(qubit_count, depth), Request())
        tuning = Tuning(checkpoint_every_s=checkpoint_every_s, balance=False, run_ahead_layers=8)
        self.submit_workload(workload, tuning, keep_state)

    def submit_workload(self, workload, tuning, keep_state=False):
        self._researcher = Researcher(self, workload, tuning=tuning, keep_state=keep_state)
        self.world.spawn(self._researcher.story())

    @property
    def run(self):
        return self.observer.ledger.runs.get(self.observer.ledger.full_id("r1"))

    @property
    def saved(self):
        return self.observer.ledger.saved.get(self.observer.ledger.full_id("r1"))

    def status(self):
        core = self.leader().core
        return run_status(self.run, self.saved, core.roster, core.term.controllers.get(self.run.id))

    def until(self, condition, within_s=120.0):
        """Let time pass until the condition gives something true, and return that."""
        deadline_s = self.world.now_s + within_s
        while not (found := condition()):
            assert self.world.now_s < deadline_s, "the awaited moment never came"
            self.world.run_for(0.002)
        return found

    def only_keep_files(self, node):
        """Take an idle node's threads away, which makes it what a coordinator's machine has."""
        core = self.processes[node].core
        core.identity = replace(core.identity, threads=0)

    def files(self, part):
        """Each (machine, name) on any disk with this in its name."""
        machines = self.machines.values()
        return [(each, name) for each in machines for name in each.volume.entries if part in name]

    def finish(self):
        """The researcher gets the right answer, and the disks end up in order."""
        finish(self, lambda: self._researcher.is_content)


@contextmanager
def scene(moves_per_s=None, has_full_ids=False, beside=None, **shape):
    """Unless it `has_full_ids`, its jobs have the empty tag, so that a test can name them.

    `beside` is a context with further substitutes.
    """
    world = World(SEED, print)
    short_ids = patch("bondchain.protocol.leader.commands.job_id", lambda number, _: f"r{number}")
    ids = nullcontext() if has_full_ids else short_ids
    with (
        substitutes(world, moves_per_s=moves_per_s),
        overlapping_moves(moves_per_s),
        ids,
        beside or nullcontext(),
    ):
        yield Scene(world, Shape(**shape))


class MomentMissed(Exception):
    """By chance, the scene has not come to the situation that its test is about."""


def require_moment(has_come):
    """This is about the scene only. What the system must then do is asserted."""
    if not has_come:
        raise MomentMissed


def needs_its_moment(test):
    """For a scene that must win a race. It is drawn again if it misses its moment, and for nothing else."""

    @wraps(test)
    def play(**arguments):
        for draw in range(MOST_DRAWS):
            with patch(f"{__name__}.SEED", SEED + 1000 * draw), suppress(MomentMissed):
                return test(**arguments)
        raise MomentMissed(f"in each of {MOST_DRAWS} draws")

    return play
