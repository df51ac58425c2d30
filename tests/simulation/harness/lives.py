"""Jobs of every kind that can be changed, on a cluster whose memory a test chooses, for test_lives.py."""

import io
from contextlib import ExitStack, contextmanager
from functools import cache
from unittest.mock import patch

import msgspec
from msgspec.structs import replace

from bondchain.circuit.compiler import program_of
from bondchain.circuit.options import CompileOptions
from bondchain.errors import Outgrown, OutOfMemory
from bondchain.hamiltonians.evolution import evolution_jobs
from bondchain.hamiltonians.jobs import Call
from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.protocol.leader.commands import Ask, Submit
from bondchain.protocol.run.chain import RunController
from bondchain.protocol.tasks import Overran, RunMember
from bondchain.readout.request import Request
from bondchain.reference.loop import run_job
from bondchain.reference.members import MemberRunner
from bondchain.results.policies import policy_for
from bondchain.runtime.members import pool
from bondchain.schemas.refusals import NotLeader
from bondchain.schemas.shards import content_of
from bondchain.service.assembling import Assembly
from tests.simulation.harness.people import Researcher
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.workloads import Workload, untimed_result

ANY_BOND = 2**20


class Circuit:
    """One program under any ladder. The yardstick for each rung is a run by itself."""

    outline = first_ladder = None
    start_shards = ()

    def __init__(self, program_bytes, request, ladder):
        self.program_bytes, self.request_bytes = program_bytes, msgspec.msgpack.encode(request)
        self.request, self.ladder, self.truncation = request, ladder, Truncation(ladder.max_bond)
        self._program = Program(io.BytesIO(program_bytes))
        self.site_count, self.gate_count = self._program.site_count, self._program.header.gate_count
        self.at, self.fresh = cache(self._rung), cache(self._fresh)

    @property
    def result(self):
        return self.fresh(self.ladder, ANY_BOND)

    def _rung(self, truncation):
        places = [gate[:2] for gate in self._program.for_step(truncation.has_longer_step).stored_gates()]
        probed = replace(self.request, probes=True)
        rung = Workload(self.site_count, places, probed, truncation, data=self.program_bytes)
        rung.widest = 1

        def on_gate(_, sites):
            rung.widest = max(rung.widest, _widest(sites))

        policy = policy_for(None, truncation)
        with patch.object(policy, "truncation_of", lambda _: truncation):
            run_job(self._program, policy, probed, on_gate=on_gate)
        return rung

    def _fresh(self, ladder, room):
        """What a new job gives in one process that can hold bonds up to `room`."""

        def on_gate(_, sites):
            if _widest(sites) > room:
                raise Outgrown(Outgrown.OPENING)

        policy = policy_for(ladder, Truncation(ladder.max_bond))
        return run_job(self._program, policy, self.request, on_gate=on_gate)[0]


def _widest(sites):
    return max(len(site.schmidt) for site in sites)


def evolution(terms, times, tolerance, **options):
    """It has both time steps. Its program stays the same whatever tolerance it is later given."""
    job = next(evolution_jobs(Call(terms, 64, "Z3", {"tolerance": tolerance, **options}), times))
    program = program_of(job.circuit, CompileOptions.to_read(job.request).for_ladder(job.ladder))
    return Circuit(program, Request(("Z3",), at_barriers=True, start_bits=job.request.start_bits), job.ladder)


class Life:
    """The job r1. Its runs outgrow the memory if their bonds pass `room`."""

    def __init__(self, cluster, workload):
        self.cluster, self.ledger, self.room = cluster, cluster.observer.ledger, ANY_BOND
        self._researcher, self._upload_count = Researcher(cluster, workload), 0

    @property
    def job(self):
        return self.ledger.job("r1")

    def submission(self, ladder=None, **of_spec):
        """Its upload is made when it is sent."""

        def upload(leader):
            self._researcher._ladder, self._upload_count = ladder, self._upload_count + 1
            folder = f"{leader.uploads}/{self._upload_count}"
            return Submit(replace(self._researcher._upload(leader.disk, folder), **of_spec), folder)

        return upload

    def say(self, *calls):
        """All at once, so that they share a commit. Returns their answers, which may be refusals."""
        while True:
            leader, answers = self.cluster.until(self.cluster.leader), {}
            for at, call in enumerate(calls):
                command = call(leader) if callable(call) else call
                leader.act(
                    leader.feed, Ask(command, lambda answer, at=at, own=answers: own.update({at: answer}))
                )
            self.cluster.until(lambda own=answers: len(own) == len(calls))
            if not all(isinstance(each, NotLeader) for each in answers.values()):
                self.cluster.until(lambda: "r1" not in self.ledger.runs or self.job.phase != "staging")
                return [answers[at] for at in range(len(calls))]

    def end(self):
        """Wait for it, and give the job's result."""
        self.cluster.until(lambda: self.job.ended_at and self.cluster.leader(), within_s=600)
        assert self.job.phase == "done", self.job.reason
        written = self.cluster.written
        return Assembly(self.ledger, "r1").result(lambda name: io.BytesIO(written[content_of(name)]))


@contextmanager
def life_of(workload, heavy_members=()):
    """The `heavy_members` of a list fit in no batch. A sweep's angles are its programs, backwards."""
    decide, perform = RunController.decide, NodeProcess._perform

    def outgrowing(controller, draft, workers):
        if draft.run.plan and getattr(observer._workload_of(draft.run), "widest", 0) > life.room:
            draft.end("failed", Outgrown.OPENING)
        else:
            decide(controller, draft, workers)

    def overrunning(node, task):
        is_heavy = isinstance(task, RunMember) and task.number in heavy_members and not task.shots_apart
        return Overran(0) if is_heavy else perform(node, task)

    def run_point(point, truncation, *_):
        circuit = point._replace(data=point.data[::-1], shape=b"")
        outcome = MemberRunner(truncation).take_turn(circuit, b"", lambda: False)
        return msgspec.msgpack.encode(outcome if point.shots_apart else untimed_result(outcome))

    with ExitStack() as stack:
        cluster = stack.enter_context(scene(machine_count=3, coordinator_count=3))
        life, observer, size_bytes = Life(cluster, workload), cluster.observer, cluster.shape.memory_bytes
        observer.see_inflicted(OutOfMemory(2 * size_bytes, size_bytes, size_bytes, False))
        stack.enter_context(patch.object(RunController, "decide", outgrowing))
        stack.enter_context(patch.object(NodeProcess, "_perform", overrunning))
        # The observer knows the rungs of only two ladders for a job. It still checks every site of each run.
        stack.enter_context(patch.object(observer, "_check_rungs", lambda *_: None))
        if workload.outline and workload.outline.has_shapes:
            stack.enter_context(patch.object(pool, "run", run_point))
            stack.enter_context(patch.object(pool, "compile", lambda point, _: point.data[::-1], create=True))
        yield life
