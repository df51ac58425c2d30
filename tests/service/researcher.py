"""One user of a cluster, with each of the ways to give it a job."""

import os
from functools import partial

from qiskit import qasm2

from bondchain import State
from bondchain.frontend import remote
from bondchain.frontend.options import make_job
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.schemas.submission import Tuning
from tests import command
from tests.service.clusters import submission
from tests.stages import kicks, run


class Researcher:
    def __init__(self, cluster, folder):
        self.user, self.folder = cluster.user(), folder
        self.client, self.server = self.user.client, cluster.urls[0]
        self.run = partial(run, server=self.server, token=self.user.token)
        self.state = partial(State.of, connect=lambda: self.client)

    def file(self, name, circuit):
        qasm2.dump(circuit, self.folder / name)
        return self.folder / name

    def ladder(self, *caps, key="first", angle=0.9):
        """More caps under the same key extend the run."""
        asked = {"ladder": Ladder(caps), "request": Request(at_barriers=True), "keep_state": True}
        path = self.file("first.qasm", kicks(6, angle=angle))
        name = self.client.submit(path, submission(caps[-1], key, **asked))
        return remote.with_history(self.client, name, self.client.wait(name))

    def submit(self, key, **options):
        """As the command does."""
        job = make_job(self.file("more.qasm", kicks(1)), 16, (), lambda: self.client, **options)
        return remote.submit(self.client, job, job.submission(key, Tuning()))

    def say(self, line):
        environment = os.environ | {"BONDCHAIN_SERVER": self.server, "BONDCHAIN_TOKEN": self.user.token}
        done = command.bondchain(*line.split(), cwd=self.folder, env=environment)
        return done.stderr if done.returncode else done.stdout.strip()
