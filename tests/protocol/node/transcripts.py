"""Play a race between two nodes, one step at a time. The test is the leader, the network and the cores.

    commit cut=2 [checkpoint=LAYER] [attempt=2]    n0 owns the sites below the cut, and n1 the rest
    tell n0                                  it gets orders with the newest plan
    finish n0                                its gate ends
    deliver n0 [twice], lose n0              the packets that are on their way to it
    wait n0                                  a second passes for it

Lines that start with => say what the nodes do in answer. The circuit is a brickwork on four qubits.
"""

from unittest.mock import patch

from bondchain.mps.site import read_sites
from bondchain.protocol.effects import Send, Tick
from bondchain.protocol.layout import Layout, Range
from bondchain.protocol.ledger import AttemptPlan, Inputs, Participant, PendingCheckpoint
from bondchain.protocol.messages import Assignment, Envelope, Identity, Orders, sites_in
from bondchain.protocol.node.node import Node
from bondchain.protocol.tasks import RunGate, Task, TaskDone, WriteShard
from bondchain.readout.request import Request
from bondchain.runtime.disk import Disk, FileSystem
from bondchain.runtime.tasks import perform
from tests.simulation.harness.workloads import Workload

DEPTH = 8


def play(script, folder):
    """Run the script's commands, and return it with what really happened on its => lines."""
    stage = _Stage(Disk(FileSystem(folder)))
    with patch("bondchain.protocol.node.gates.WIDEST_IN_TILES", 0):  # So each gate is a task of its own.
        for line in script.split("\n"):
            if not line.strip().startswith("=>"):
                stage.lines.append(line)
                if (words := line.split()) and words[0] != "#":
                    settings = {word.split("=")[0]: int(word.split("=")[1]) for word in words if "=" in word}
                    getattr(stage, words[0])(*(word for word in words[1:] if "=" not in word), **settings)
    return "\n".join(stage.lines)


class _Stage:
    def __init__(self, disk):
        places = [(layer, bond) for layer in range(DEPTH) for bond in range(layer % 2, 3, 2)]
        self._workload = work = Workload(4, places, Request())
        program = disk.write("r1/work", ".program", lambda file: file.write(work.program_bytes))
        request = disk.write("r1/work", ".request", lambda file: file.write(work.request_bytes))
        self._inputs = Inputs(
            program.split("/")[2], request.split("/")[2], work.truncation, may_read_locally=True
        )
        self._nodes = {
            name: Node(Identity(name, 1, name, name, "", 1, 2**30, ""), ["c0"]) for name in ("n0", "n1")
        }
        self._disk, self._plan, self._serial, self._now_s = disk, None, 0, 0.0
        self._wire, self._gates, self._missed = {"n0": [], "n1": []}, {}, set()
        self.lines = []

    def commit(self, cut, checkpoint=None, attempt=None):
        old = self._plan
        version, layout = old.version + 1 if old else 1, Layout((Range("n0", 0, cut), Range("n1", cut, 4)))
        participants = {
            each.node: Participant(1, each.node, version, (each.start, each.stop)) for each in layout.ranges
        }
        if old and not attempt:
            attempt, participants = old.attempt, old.participants
        self._plan = AttemptPlan(
            attempt or 1,
            version,
            0,
            0,
            -1,
            version,
            layout,
            participants,
            (PendingCheckpoint(1, checkpoint),) if checkpoint else (),
        )

    def tell(self, name):
        self._serial += 1
        assignment = Assignment("r1", DEPTH, -1, 100.0, self._plan, self._inputs)
        self._feed(name, Orders((1, self._serial), name, "c0", 0.1, (assignment,), None))

    def finish(self, name):
        self._feed(name, self._gates.pop(name))

    def deliver(self, name, twice=False):
        for envelope in self.lose(name) * (2 if twice else 1):
            self._feed(name, envelope)

    def lose(self, name):
        envelopes, self._wire[name] = self._wire[name], []
        return envelopes

    def wait(self, name):
        for _ in range(2):
            self._now_s += 1
            self._feed(name, Tick(self._now_s))

    def _feed(self, name, event):
        for effect in self._nodes[name].handle(event):
            match effect:
                case RunGate(left=left, right=right, place=place):
                    self._gates[name] = TaskDone(effect, advanced := perform(effect, self._disk))
                    assert all(map(self._workload.has_bits_of, advanced.sites))
                    self._say(name, f"starts layer {place.first_layer} on sites {left.index},{right.index}")
                case Task():
                    result = perform(effect, self._disk)
                    if isinstance(effect, WriteShard):
                        with self._disk.open(result) as file:
                            self._say(name, f"saves {', '.join(map(_site, read_sites(file)))}")
                    self._feed(name, TaskDone(effect, result))
                case Send(peer, Envelope(packet=packet) as envelope):
                    self._wire[peer].append(envelope)
                    if tracked_sites := sites_in(packet.payload):
                        self._say(name, f"sends {', '.join(_site(each.site) for each in tracked_sites)}")
                case Send(_, report):
                    assert not any(own.failure for own in report.runs), report
                    if (
                        any(each.missed for own in report.runs for each in own.checkpoints)
                        and name not in self._missed
                    ):
                        self._missed.add(name)
                        self._say(name, "reports that it has missed the checkpoint")

    def _say(self, name, words):
        self.lines.append(f"        => {name} {words}")


def _site(site):
    return f"site {site.index} at clock {site.clock}"
