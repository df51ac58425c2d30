"""However wide a run is, a node does only a bounded amount of work for each event, and so keeps answering."""

import numpy as np
import pytest

from bondchain.mps.program import Program
from bondchain.protocol.effects import Send, Tick
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.ledger import AttemptPlan, Inputs, Participant
from bondchain.protocol.messages import Assignment, Identity, Orders
from bondchain.protocol.node import gates, saving, share, sites
from bondchain.protocol.node.node import Node
from bondchain.protocol.tasks import ComputeTask, LoadSites, TaskDone
from bondchain.readout.request import Request
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.tasks import perform
from tests.simulation.harness.simulation import simulate
from tests.simulation.harness.workloads import Workload

SITES, FEW = 60, 8


def test_a_wide_run_is_placed_and_reported_a_few_sites_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(sites, "SITES_AT_ONCE", FEW)
    monkeypatch.setattr(share, "NARROW_SITES", FEW)
    monkeypatch.setattr(share, "PAGE_SITES", FEW)
    disk, work = Disk(FileSystem(tmp_path)), Workload(SITES, [(0, 0)], Request())
    program = disk.write("r1/work", ".program", lambda file: file.write(work.program_bytes))
    request = disk.write("r1/work", ".request", lambda file: file.write(work.request_bytes))
    inputs = Inputs(program.split("/")[2], request.split("/")[2], work.truncation)
    layout, participants = Layout((Range("n0", 0, SITES),)), {"n0": Participant(1, "n0", 1, (0, SITES))}
    assignment = Assignment(
        "r1", 0, -1, 100.0, AttemptPlan(1, 1, 0, 0, -1, 1, layout, participants, None), inputs
    )
    node = Node(Identity("n0", 1, "n0", "n0", "", 1, 2**30, ""), ["c0"])
    [load] = [
        e for e in node.handle(Orders((1, 1), "n0", "c0", 0.1, (assignment,), None)) if type(e) is LoadSites
    ]
    events = [TaskDone(load, perform(load, disk)), *(Tick(0.3 * step) for step in range(20))]

    placed, reported, next_step = [], set(), Program.next_step
    monkeypatch.setattr(Program, "next_step", lambda *both: placed.append(both[1].index) or next_step(*both))
    for event in events:
        placed_before = len(placed)
        for effect in node.handle(event):
            assert not isinstance(effect, ComputeTask)
            if isinstance(effect, Send):
                [run] = effect.message.runs
                assert len(run.sites) <= FEW
                reported.update(run.sites[:, 0].tolist())
        assert len(placed) - placed_before <= FEW
    np.testing.assert_array_equal(sorted(placed), range(SITES))
    assert reported == set(range(SITES))


@pytest.mark.parametrize("seed", range(8_000, 8_040))
def test_faults_change_only_the_speed_when_sites_wait_in_a_backlog(seed, monkeypatch):
    monkeypatch.setattr(gates, "SITES_AT_ONCE", 2)
    monkeypatch.setattr(saving, "SITES_AT_ONCE", 2)
    monkeypatch.setattr(sites, "SITES_AT_ONCE", 2)  # Simulated chains are short.
    monkeypatch.setattr(share, "NARROW_SITES", 2)
    monkeypatch.setattr(share, "PAGE_SITES", 4)
    simulate(seed)
