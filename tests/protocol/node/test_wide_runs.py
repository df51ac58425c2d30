"""However wide a run is, a node does only a bounded amount of work for each event, and so keeps answering."""

import numpy as np
import pytest

from bondchain.mps import program as program_module
from bondchain.mps.dynamic.expressions import Formula
from bondchain.mps.dynamic.recipes import MAX_ACTIONS, MAX_OUTCOMES, Recipe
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
from tests.mps.dynamic.chains import ONE, Chain, X, on_left
from tests.simulation.harness.simulation import DYNAMIC_FROM, simulate
from tests.simulation.harness.workloads import Workload

SITES, FEW = 60, 8


def loaded_node(folder, program_bytes, memory_bytes=2**30):
    """A node that has been given a run, and the events to come: its sites are loaded, and then it ticks."""
    disk, work = Disk(FileSystem(folder)), Workload(SITES, [(0, 0)], Request())
    program = disk.write("r1/work", ".program", lambda file: file.write(program_bytes))
    request = disk.write("r1/work", ".request", lambda file: file.write(work.request_bytes))
    inputs = Inputs(program.split("/")[2], request.split("/")[2], work.truncation, may_read_locally=True)
    layout, participants = Layout((Range("n0", 0, SITES),)), {"n0": Participant(1, "n0", 1, (0, SITES))}
    assignment = Assignment("r1", 0, -1, 100.0, AttemptPlan(1, 1, 0, 0, -1, 1, layout, participants), inputs)
    node = Node(Identity("n0", 1, "n0", "n0", "", 1, memory_bytes, ""), ["c0"])
    [load] = [
        e for e in node.handle(Orders((1, 1), "n0", "c0", 0.1, (assignment,), None)) if type(e) is LoadSites
    ]
    return node, [TaskDone(load, perform(load, disk)), *(Tick(0.3 * step) for step in range(20))]


def test_a_wide_run_is_placed_and_reported_a_few_sites_at_a_time(tmp_path, monkeypatch):
    monkeypatch.setattr(sites, "SITES_AT_ONCE", FEW)
    monkeypatch.setattr(share, "NARROW_SITES", FEW)
    monkeypatch.setattr(share, "PAGE_SITES", FEW)
    node, events = loaded_node(tmp_path, Workload(SITES, [(0, 0)], Request()).program_bytes)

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


def test_pages_with_much_noise_are_opened_a_few_at_a_time(tmp_path, monkeypatch):
    chain = Chain(SITES)
    noise = chain.action(on_left([ONE, X] * (MAX_OUTCOMES // 2)), chances=(1 / MAX_OUTCOMES,) * MAX_OUTCOMES)
    for bond in [*range(0, SITES - 1, 2), *range(1, SITES - 1, 2)] * 32:
        chain.gate(bond, recipe=Recipe((noise,) * MAX_ACTIONS))
    monkeypatch.setattr(program_module, "CACHED_RECIPE_BYTES", 10**6)  # So most pages are read again.
    node, events = loaded_node(tmp_path, chain.to_bytes())
    opened, drawn_ahead = [], program_module.drawn_ahead
    monkeypatch.setattr(program_module, "drawn_ahead", lambda *both: opened.append(1) or drawn_ahead(*both))
    for event in events:
        opened_before = len(opened)
        node.handle(event)
        assert len(opened) - opened_before <= FEW
    assert len(opened) >= SITES // 2


def test_decoded_recipes_keep_to_a_share_of_the_nodes_memory_and_count_as_held(tmp_path):
    chain, memory_bytes = Chain(SITES), 2**24
    recipe = Recipe((chain.action(on_left([X]), condition=Formula("|", (0,) * 5000)),))
    for bond in [*range(0, SITES - 1, 2), *range(1, SITES - 1, 2)]:
        chain.gate(bond, recipe=recipe)
    node, events = loaded_node(tmp_path, chain.to_bytes(), memory_bytes)
    for event in events:
        node.handle(event)
    [share] = node.run_shares.values()
    assert memory_bytes / 16 < share.held_bytes() < memory_bytes / 4


ONCE_STUCK = [(1060, 2), (1099, 4)]


@pytest.mark.parametrize(("number", "at_once"), [*((number, 2) for number in range(20)), *ONCE_STUCK])
def test_faults_change_only_the_speed_when_pages_wait_to_be_opened(number, at_once, monkeypatch):
    monkeypatch.setattr(saving, "OPENING_S", 0)
    monkeypatch.setattr(sites, "OPENING_S", 0)
    monkeypatch.setattr(sites, "DYNAMIC_SITES_AT_ONCE", at_once)
    monkeypatch.setattr(program_module, "CACHED_PAGES", 3)
    simulate(DYNAMIC_FROM + number)


@pytest.mark.parametrize("seed", range(8_000, 8_040))
def test_faults_change_only_the_speed_when_sites_wait_in_a_backlog(seed, monkeypatch):
    monkeypatch.setattr(gates, "SITES_AT_ONCE", 2)
    monkeypatch.setattr(saving, "SITES_AT_ONCE", 2)
    monkeypatch.setattr(sites, "SITES_AT_ONCE", 2)  # Simulated chains are short.
    monkeypatch.setattr(share, "NARROW_SITES", 2)
    monkeypatch.setattr(share, "PAGE_SITES", 4)
    simulate(seed)
