"""Which tasks a node with several threads starts."""

from bondchain.mps.request import Request
from bondchain.protocol.effects import Done, Job, Task
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.ledger import Inputs, Member, Plan
from bondchain.protocol.messages import Assignment, Identity, Orders
from bondchain.protocol.node import Node
from bondchain.runtime.disk import Disk, FileSystem
from tests.simulation.workloads import Workload

SITES, DEPTH = 120, 6


def first_tasks(folder, *ranges):
    """Those of n0, which has four threads, at the start of a brickwork circuit."""
    disk = Disk(FileSystem(folder))
    places = [(layer, bond) for layer in range(DEPTH) for bond in range(layer % 2, SITES - 1, 2)]
    work = Workload(SITES, places, Request())
    program = disk.write("r1/work", ".program", lambda file: file.write(work.program_bytes))
    request = disk.write("r1/work", ".request", lambda file: file.write(work.request_bytes))
    inputs = Inputs(program.split("/")[2], request.split("/")[2], work.truncation)
    members = {each.node: Member(1, each.node, 1, (each.start, each.stop)) for each in ranges}
    plan = Plan(1, 1, 0, 0, -1, 1, Layout(ranges), members, None)
    node = Node(Identity("n0", 1, "m0", "n0", "", 4, 2**30, ""), ["c0"])
    orders = Orders((1, 1), "n0", "c0", 0.1, (Assignment("r1", DEPTH, -1, 100.0, plan, inputs),), None)
    (load,) = [effect for effect in node.handle(orders) if isinstance(effect, Job)]
    return [effect for effect in node.handle(Done(load, load.work(disk))) if isinstance(effect, Task)]


def test_the_threads_of_a_lone_node_share_one_row_of_tiny_gates(tmp_path):
    (task,) = first_tasks(tmp_path, Range("n0", 0, SITES))
    assert [site.index for site in task.work(None)] == list(range(SITES))
    assert task.slack_s > 0


def test_the_gate_at_a_cut_goes_first_and_is_urgent(tmp_path):
    at_cut, others = first_tasks(tmp_path, Range("n1", 0, 60), Range("n0", 60, SITES))
    assert at_cut.work(None)[0].index == 60 and at_cut.slack_s == 0
    assert others.work(None)[-1].index == SITES - 1 and others.slack_s > 0
