"""Whatever a run or a machine brings out in the leader costs that job or that machine, and never the term."""

import weakref

import msgspec
import pytest
from msgspec.structs import replace

from bondchain.protocol import drafts
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.effects import Rejected
from bondchain.protocol.leader import containment, tidying
from bondchain.protocol.leader.commands import Cancel
from bondchain.protocol.messages import Message, Orders, Report, admit
from bondchain.protocol.placement.scheduler import Scheduler
from bondchain.protocol.run.chain import RunController
from bondchain.readout.request import Request
from bondchain.results.ladder import Ladder
from bondchain.runtime.net.encoding import FrameReader, FrameWriter
from bondchain.schemas.submission import Tuning
from bondchain.system import shortage
from tests.simulation.harm.poison import Poison, Poisoner
from tests.simulation.harness.network import Network
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.processes import CoordinatorProcess
from tests.simulation.harness.scripted import scene
from tests.simulation.harness.simulation import simulate
from tests.simulation.harness.workloads import LadderWorkload, Workload, brickwork
from tests.simulation.promises.ending import finish
from tests.simulation.promises.observer import Observer
from tests.simulation.test_blame import begin, bystanders, record_of

ERROR = IndexError("inflicted")


class _OneFrame:
    def __init__(self, message):
        self._data = FrameWriter().pieces(message)[0][8:]

    def receive(self, _):
        return self._data


def after_the_wire(message: Message) -> Message:
    arrived = FrameReader(_OneFrame(message), 2**26).read()
    return admit(arrived, "") if isinstance(arrived, Report) else arrived


@pytest.fixture
def checked_wire(monkeypatch):
    """Each order and report must be one that its receiver would take."""
    send = Network.send

    def check_and_send(network, machine, address, message):
        if isinstance(message, Orders | Report):
            after_the_wire(message)
        send(network, machine, address, message)

    monkeypatch.setattr(Network, "send", check_and_send)


@pytest.mark.parametrize("seed", range(12))
def test_no_honest_order_or_report_is_out_of_bounds(checked_wire, seed):
    simulate(seed)


@pytest.mark.parametrize(
    "tuning",
    [
        Tuning(max_unsaved_s=1e18),
        Tuning(max_unsaved_s=1, checkpoint_every_s=1e18, run_ahead_layers=2**31, priority=1000),
    ],
)
def test_a_run_with_the_largest_settings_gets_its_answer(checked_wire, tuning):
    with scene(gate_s=1e-4) as cluster:
        cluster.submit_workload(Workload(8, brickwork(8, 600), Request()), tuning)
        cluster.finish()


def fails_alone(cluster, bystander, words):
    term = cluster.leader().core.term
    poisoner = Poisoner(cluster, Poison("makes the leader raise", site=-1))
    cluster.world.spawn(poisoner.story())
    cluster.until(lambda: poisoner.is_content and bystander.is_content)
    assert words in record_of(cluster, poisoner).reason
    assert cluster.leader().core.term is term


def test_a_run_that_makes_the_scheduler_raise_fails_alone(monkeypatch):
    grant = Scheduler.grant

    def faulty(scheduler, now_s, claims, workers, slow=()):
        if any(claim.run == "r2" for claim in claims):
            raise ERROR
        return grant(scheduler, now_s, claims, workers, slow)

    monkeypatch.setattr(Scheduler, "grant", faulty)
    with scene() as cluster:
        cluster.observer.see_inflicted(ERROR)
        [bystander] = bystanders(cluster, 1)
        fails_alone(cluster, bystander, "inflicted")
        assert record_of(cluster, bystander).attempt == 1


def refuse_memory(monkeypatch, cluster, run, count):
    """So many of the leader's decisions about this run raise MemoryError."""
    decide, errors = RunController.decide, [MemoryError()] * count
    cluster.observer.see_inflicted(errors[0])

    def refused(controller, draft, workers):
        if errors and draft.run.id == run:
            raise errors.pop()
        decide(controller, draft, workers)

    monkeypatch.setattr(RunController, "decide", refused)


def test_a_leader_that_is_short_of_memory_fails_no_run_for_that(monkeypatch):
    monkeypatch.setattr(shortage, "SPARE_BYTES", 2**60, raising=False)
    with scene() as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        refuse_memory(monkeypatch, cluster, "r1", count=10)
        cluster.until(lambda: cluster.run.phase != "active")
        assert cluster.run.phase == "done"
        cluster.finish()


@pytest.mark.parametrize("after_s", [0.1, 0.2, 0.3, 0.4, 0.5, 0.6])
def test_nodes_keep_a_broken_runs_sites_until_the_store_has_ended_its_attempt(monkeypatch, after_s):
    with scene() as cluster:
        cluster.submit(depth=200)
        cluster.until(lambda: cluster.saved and cluster.saved.manifests)
        cluster.world.run_for(after_s)
        refuse_memory(monkeypatch, cluster, "r1", count=1)
        cluster.finish()


def test_a_run_that_asks_a_healthy_leader_for_too_much_memory_fails_alone(monkeypatch):
    with scene() as cluster:
        refuse_memory(monkeypatch, cluster, "r2", count=10)
        [bystander] = bystanders(cluster, 1)
        fails_alone(cluster, bystander, "MemoryError")


class Ballast:
    """The leader is short of memory while one of these is alive."""


@pytest.mark.parametrize("holder", ["the decision", "the controller"])
def test_a_run_that_fills_the_leaders_memory_little_by_little_fails_alone(monkeypatch, holder):
    decide, alive = RunController.decide, weakref.WeakSet()

    def greedy(controller, draft, workers):
        if draft.run.id == "r2":
            alive.add(ballast := Ballast())
            controller.ballast = ballast if holder == "the controller" else None
            raise MemoryError
        decide(controller, draft, workers)

    monkeypatch.setattr(RunController, "decide", greedy)
    monkeypatch.setattr(containment, "is_short_of_memory", lambda: bool(alive))
    with scene() as cluster:
        cluster.observer.see_inflicted(MemoryError())
        [bystander] = bystanders(cluster, 1)
        fails_alone(cluster, bystander, "MemoryError")


def test_a_run_whose_orders_cannot_be_encoded_fails_alone(monkeypatch, checked_wire):
    assignment = RunController.assignment

    def faulty(controller, run, saved):
        own = assignment(controller, run, saved)
        return replace(own, horizon=2**64) if run.id == "r2" else own

    with pytest.raises(OverflowError) as overflow:
        msgspec.msgpack.encode(2**64)
    monkeypatch.setattr(RunController, "assignment", faulty)
    with scene() as cluster:
        cluster.observer.see_inflicted(overflow.value)
        [bystander] = bystanders(cluster, 1)
        fails_alone(cluster, bystander, "OverflowError")
        assert record_of(cluster, bystander).attempt == 1


def test_a_job_whose_commits_the_store_refuses_fails_alone(monkeypatch):
    commit, decide = CoordinatorProcess._commit, RunController.decide

    def swelling(controller, draft, workers):
        decide(controller, draft, workers)
        if draft.run.id == "r2":
            draft.update(reason="x" * 100_000)

    def refusing(process, effect):
        if containment.size_of_commit(effect.changes) > 100_000:
            yield 0.01
            process.feed(Rejected(effect.term, "too large"))
        else:
            yield from commit(process, effect)

    monkeypatch.setattr(CoordinatorProcess, "_commit", refusing)
    monkeypatch.setattr(RunController, "decide", swelling)
    with scene() as cluster:
        cluster.observer.see_inflicted(containment.Refused("the store refuses its changes: too large"))
        [bystander] = bystanders(cluster, 1)
        fails_alone(cluster, bystander, "the store refuses")


def test_a_machine_that_makes_the_scheduler_raise_is_left_out(monkeypatch):
    grant = Scheduler.grant

    def faulty(scheduler, now_s, claims, workers, slow=()):
        if any(worker.machine == "m2" for worker in workers):
            raise ERROR
        return grant(scheduler, now_s, claims, workers, slow)

    monkeypatch.setattr(Scheduler, "grant", faulty)
    with scene(machine_count=3) as cluster:
        cluster.observer.see_inflicted(ERROR)
        [bystander] = bystanders(cluster, 1)
        cluster.until(lambda: bystander.is_content, within_s=600)


def test_a_machine_whose_reports_raise_is_left_out(monkeypatch):
    note = Roster._note_slowness

    def faulty(roster, node, report):
        if report.identity.machine == "m2":
            raise ERROR
        note(roster, node, report)

    monkeypatch.setattr(Roster, "_note_slowness", faulty)
    with scene(machine_count=3) as cluster:
        cluster.observer.see_inflicted(ERROR)
        [bystander] = bystanders(cluster, 1)
        cluster.until(lambda: bystander.is_content, within_s=600)


def test_an_exception_in_tidying_up_stops_no_run(monkeypatch):
    def faulty(*_):
        raise ERROR

    monkeypatch.setattr(tidying, "find_unneeded", faulty)
    with scene() as cluster:
        cluster.observer.see_inflicted(ERROR)
        [bystander] = bystanders(cluster, 1)
        cluster.until(lambda: bystander.is_content)
        assert record_of(cluster, bystander).attempt == 1


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_a_job_with_large_entries_is_committed_a_few_runs_at_a_time(monkeypatch, is_cancelled):
    monkeypatch.setattr(drafts, "SITE_BYTES", drafts.PORTION_BYTES // 12, raising=False)
    monkeypatch.setattr(drafts, "ENDED_AT_ONCE_BYTES", 1, raising=False)
    monkeypatch.setattr(Observer, "_check_rungs", lambda *_: None)  # It wants all runs to end with their job.
    commit, counts = CoordinatorProcess._commit, []

    def counting(process, effect):
        counts.append(sum(key.startswith("ledger/run/") for key in effect.changes))
        return commit(process, effect)

    monkeypatch.setattr(CoordinatorProcess, "_commit", counting)
    with scene() as cluster:
        workload = LadderWorkload(Ladder(tuple(range(1, 9))), 8, brickwork(8, 40), Request())
        researcher = begin(cluster, Researcher(cluster, workload))
        runs = cluster.observer.ledger.runs
        if is_cancelled:
            cluster.until(lambda: sum(run.phase == "active" for run in runs.values()) > 5)
            researcher.is_content = True
            cluster.world.spawn(insist(cluster, Cancel("r1")))
            cluster.until(lambda: all(run.phase in ("cancelled", "done") for run in runs.values()))
        else:
            finish(cluster, lambda: researcher.is_content)
    assert max(counts) <= 3
