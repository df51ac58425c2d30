"""Whatever it takes to judge one researcher's climbs, the others get on, and a cancel ends it."""

import os
import signal
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from types import SimpleNamespace

import psutil
import pytest

from bondchain.protocol.tasks import ConsultPolicy
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.runtime import judging
from bondchain.runtime.turns import Sponsor
from tests.command import workload
from tests.etcd_cluster import eventually
from tests.service.clusters import one_host, submission

# In any process, the policy of a job with this tolerance leaves its pid in a folder, and spins.
ENDLESS = 0.0123
SPIN = f"""
import importlib.abc, importlib.machinery, os, sys

class Finder(importlib.abc.MetaPathFinder):
    def find_spec(self, name, path, target=None):
        if name != "bondchain.results.policies":
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        def load(module, load=spec.loader.exec_module):
            load(module)
            def begin(self, ladder, *arguments, begin=module.Tolerance.__init__):
                begin(self, ladder, *arguments)
                self.is_endless = ladder.tolerance == {ENDLESS}
            def spin(self, *arguments, study=module.Tolerance.study):
                if self.is_endless:
                    os.makedirs(os.environ["SPINNERS"] + f"/{{os.getpid()}}", exist_ok=True)
                while self.is_endless:
                    pass
                return study(self, *arguments)
            module.Tolerance.__init__, module.Tolerance.study = begin, spin
        spec.loader.exec_module = load
        return spec

sys.meta_path.insert(0, Finder())
"""


def climb(user, folder: Path, tolerance: float) -> str:
    asked = submission(16, ladder=Ladder((16,), tolerance), request=Request())
    return user.client.submit(workload("lab", folder, 6, 8), asked)


def test_endless_judgings_hold_up_nobody_else_and_end_with_their_jobs(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(SPIN)
    (spinners := tmp_path / "spinners").mkdir()
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.setenv("SPINNERS", str(spinners))
    with one_host(tmp_path / "cluster") as cluster:
        ada, bob = cluster.user(), cluster.user()
        endless = [climb(ada, tmp_path, ENDLESS) for _ in range(3)]
        eventually(lambda: len(list(spinners.iterdir())) >= 2)
        run = climb(bob, tmp_path, 0.01)
        eventually(lambda: bob.client.status(run, 5).state == "done")
        for each in endless:
            ada.client.cancel(each)
        eventually(lambda: not any(psutil.pid_exists(int(each.name)) for each in spinners.iterdir()))


def test_a_frozen_judge_costs_a_climb_only_another_try(tmp_path):
    with one_host(tmp_path / "cluster") as cluster:
        ada = cluster.user()
        first = ada.client.wait(climb(ada, tmp_path, 0.01))
        leader = psutil.Process(cluster.operator.coordinators()[0].processes[0].pid)
        frozen_count = 0
        for each in leader.children():
            with suppress(psutil.NoSuchProcess):  # A compiler may end just now.
                if "bondchain.runtime.workshop" in each.cmdline():
                    each.send_signal(signal.SIGSTOP)
                    frozen_count += 1
        assert frozen_count
        run = climb(ada, tmp_path, 0.01)
        eventually(lambda: ada.client.status(run, 5).state == "done")
        assert ada.client.result(run).state_digest == first.state_digest


class FakeTurns:
    has_waiting = True

    def __init__(self, *_) -> None:
        self.submitted = []

    def submit(self, sponsor, do):
        self.submitted.append((sponsor, do, outcome := Future()))
        return outcome


@pytest.mark.parametrize("is_in_the_way", [False, True])
def test_a_repeated_question_gets_the_answer_that_is_under_way_unless_that_keeps_others_waiting(
    is_in_the_way, monkeypatch
):
    monkeypatch.setattr(judging, "OwnersTurns", FakeTurns)
    told, job = SimpleQueue(), SimpleNamespace(id="r1")
    judges = judging.Judges(Path(), lambda *answer: told.put(answer))
    first, second = (ConsultPolicy(job, {}, None, run="r1") for _ in range(2))
    judges.consult(first, sponsor := Sponsor("ada", lambda: True))
    judges._cases["r1"].began_s = -1e9 if is_in_the_way else None
    judges.consult(second, sponsor)
    submitted = judges._usual.submitted
    assert [each.is_wanted() for each, _, _ in submitted] == [False] * is_in_the_way + [True]
    for number, (_, _, outcome) in enumerate(submitted):
        outcome.set_result(number)
    assert told.get_nowait() == (second, len(submitted) - 1) and told.empty()
