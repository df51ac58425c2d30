"""The owner of the job r1 in a scene, who gives one command at a time and looks at what it has done."""

import io
from contextlib import contextmanager
from unittest.mock import patch

from bondchain.protocol.files import run_of
from bondchain.protocol.leader.commands import Declare, Submit
from bondchain.schemas.shards import content_of
from bondchain.schemas.submission import Tuning
from bondchain.service.assembling import Assembly
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.world import require
from tests.simulation.promises.results import ResultWatcher

TUNING = Tuning(checkpoint_every_s=0.3, balance=False, run_ahead_layers=2)


class Owner:
    def __init__(self, cluster, workload, keep_state):
        self.cluster, self.ledger = cluster, cluster.observer.ledger
        self._watcher = ResultWatcher(cluster)
        self._researcher = Researcher(cluster, workload, tuning=TUNING, keep_state=keep_state)
        self._away, self._upload_count = [], 0

    @property
    def job(self):
        return self.ledger.job("r1")

    def saved_at(self, cap):
        return self.ledger.saved.get(self.job.runs.get(cap))

    def say(self, command):
        """Returns the answer, which may be a refusal."""
        answers = []

        def story():
            answers.append((yield from insist(self.cluster, command)))

        self.cluster.world.spawn(story())
        return self.cluster.until(lambda: answers)[0]

    def submit(self, ladder=None, kept_for_s=0):
        leader = self.cluster.until(self.cluster.leader)
        self._researcher._ladder, self._upload_count = ladder, self._upload_count + 1
        folder = f"{leader.uploads}/{self._upload_count}"
        answer = self.say(Submit(self._researcher._upload(leader.disk, folder), folder))
        self.cluster.until(lambda: self.job.phase != "staging")
        if kept_for_s:
            self.cluster.world.run_for(kept_for_s)
        leader.disk.delete(folder)
        return answer

    def wait_until(self, phase):
        self.cluster.until(lambda: self.job.phase == phase, within_s=600)

    def result(self):
        """So far."""
        return Assembly(self.ledger, "r1").result(
            lambda name: io.BytesIO(self.cluster.written[content_of(name)])
        )

    def lose(self, names):
        """These files go missing, and all machines are wrongly said to be gone.

        So do other files with the same bytes, such as another rung's shard of sites that neither cap has cut.
        """
        contents = set(map(content_of, names))
        self._watcher.harmed.update(run_of(name) for name in names if "/input/" not in name)
        for machine, name in self.cluster.files("r1"):
            if content_of(name) in contents:
                self._away.append((machine.volume, name, machine.volume.take_away(name)))
                self._watcher.taken_away.add(name)
        self.cluster.world.run_for(3)
        for machine in self.cluster.machines:
            self.say(Declare(machine, "gone"))

    def put_back(self):
        while self._away:
            volume, name, data = self._away.pop()
            volume.copy_in(name, data)

    def stop_workers(self):
        """The nodes must be idle. They go on keeping files."""
        for node in self.cluster.living(NodeProcess):
            self.cluster.only_keep_files(node.name)
        self.cluster.world.run_for(1)

    def restart(self, arithmetic=None):
        """Every process comes back, with its threads."""
        for machine in self.cluster.machines.values():
            machine.arithmetic = arithmetic or machine.arithmetic
        for process in self.cluster.living():
            self.cluster.crash(process)
        self.cluster.world.run_for(3)


@contextmanager
def owner_of(workload, keep_state=True):
    with scene(machine_count=3) as cluster:
        yield Owner(cluster, workload, keep_state)


@contextmanager
def with_several_arithmetics(observer):
    """The observer knows of one arithmetic for a job, so it would take reading again for a loss."""
    check_saved = observer._check_saved

    def check_but_for_moves(run, before, saved, events):
        may_read_again = {each["event"] for each in events} & {"arithmetic_changed", "restart", "taken_back"}
        check_saved(run, saved if may_read_again else before, saved, events)

    def require_all_else(holds, promise, detail=""):
        require(holds or promise == "one arithmetic", promise, detail)

    with (
        patch.object(observer, "_check_saved", check_but_for_moves),
        patch("tests.simulation.promises.observer.require", require_all_else),
    ):
        yield
