"""Lead a small simulated cluster by the hand, and write down what its leader commits.

Machine m0 has node n0, and so on. The first machines also have the coordinators c0, c1 and so on.

    start machines=3                   boot the cluster, and submit a brickwork on 12 qubits. There is one
                                       coordinator and a grace period of 3 s, or say coordinators=3 grace=6
    allow layer=8                      no site may pass this layer. A checkpoint is due when they are there
    wait seconds=2                     the commands below take no time
    pause n1, wake n1
    switch_off m1, switch_on m1
    hang m1                            its disk finishes nothing from now on
    block_copies, allow_copies         between any two machines
    cut m1 m2, mend m1 m2              the network between two machines
    kill_leader                        it stays dead
    isolate_leader                     it reaches the store, but no node
    drain m1                           an operator wants its work moved elsewhere
    show_disks                         on how many disks each shard that is not yet committed lies

Lines that start with => say what happens in answer. Most are events of the run's history. The simulator's
observer watches as well, so every promise is checked at every step.
"""

import io
from collections import Counter
from contextlib import ExitStack
from unittest.mock import patch

import msgspec

from bondchain.mps.site import read_sites
from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.run.health import HealthCheck
from bondchain.protocol.run.progress import Progress
from bondchain.schemas.shards import content_of
from tests.simulation.harness.people import insist
from tests.simulation.harness.processes import Process
from tests.simulation.harness.scripted import scene
from tests.simulation.promises.observer import Observer

QUBIT_COUNT, DEPTH = 12, 40
# Sites reach the allowed layer before they hear of an earlier checkpoint, so checkpoints are only there.
QUICK = {"gate_s": 1e-4, "disk_s": 1e-3, "tick_s": 0.05}


def play(script):
    """Run the script's commands, and return it with what really happened on its => lines."""
    with ExitStack() as stack:
        stage = _Stage(stack)
        for line in script.split("\n"):
            if line.strip().startswith("=>"):
                continue
            stage.lines.append(line)
            command, *words = line.split() or ["#"]
            if command != "#":
                names = [word for word in words if "=" not in word]
                settings = (word.split("=") for word in words if "=" in word)
                getattr(stage, command)(*names, **{name: int(value) for name, value in settings})
    return "\n".join(stage.lines)


class _Stage:
    def __init__(self, stack):
        self.lines = []
        self._stack = stack
        self._allowed_layer = 0
        self._leader, self._participants = None, set()
        self._layers = {0: 0}  # Of the checkpoints so far, by their gate index.
        self._are_copies_blocked = False

    def start(self, machines, coordinators=1, grace=3):
        self._wrap(Progress, "advance_horizon", self._hold_the_horizon)
        self._wrap(HealthCheck, "check", self._excuse_the_hold)
        self._wrap(Process, "_fetch", self._fetch_unless_blocked)
        self._wrap(Observer, "see_commit", self._tell_of_commit)
        shape = {"machine_count": machines, "coordinator_count": coordinators, "grace_s": grace, **QUICK}
        self._cluster = cluster = self._stack.enter_context(scene(**shape))
        cluster.world.run_for(3)
        cluster.submit(QUBIT_COUNT, DEPTH, checkpoint_every_s=0)
        self.wait(2)

    def allow(self, layer):
        self._allowed_layer = layer

    def wait(self, seconds):
        for _ in range(100 * seconds):
            self._cluster.world.run_for(0.01)
            self._tell_of_leader()

    def kill_leader(self):
        self._cluster.crash(self._leader, down_s=1e9)

    def pause(self, process):
        self._cluster.processes[process].pauses += 1

    def wake(self, process):
        self._cluster.processes[process].resume()

    def switch_off(self, *machines):
        for machine in machines:
            self._cluster.power_off(self._cluster.machines[machine])

    def switch_on(self, *machines):
        for machine in machines:
            self._cluster.power_on(self._cluster.machines[machine])

    def hang(self, machine):
        self._cluster.machines[machine].volume.lasting = "hung"

    def block_copies(self):
        self._are_copies_blocked = True

    def allow_copies(self):
        self._are_copies_blocked = False

    def cut(self, one, other):
        self._cluster.network.cut({one}, {other})
        self._cluster.network.cut({other}, {one})

    def mend(self, one, other):
        self._cluster.network.mend({one}, {other})
        self._cluster.network.mend({other}, {one})

    def isolate_leader(self):
        self._cluster.network.deaf[self._leader.name] += 1
        self._cluster.network.mute[self._leader.name] += 1

    def drain(self, machine):
        self._cluster.world.spawn(insist(self._cluster, Declare(machine, "draining")))

    def show_disks(self):
        cluster, shards = self._cluster, []
        names = [name for _, name in cluster.files("checkpoint") if not name.endswith(".part")]
        disk_counts = Counter(name for name in names if name not in cluster.saved.copies)
        for name, count in disk_counts.items():
            sites = read_sites(io.BytesIO(cluster.written[content_of(name)]))
            shards.append((sorted(site.index for site in sites), max(site.layer for site in sites), count))
        for indices, layer, count in sorted(shards):
            disks = "1 disk" if count == 1 else f"{count} disks"
            self._say(f"sites {indices[0]}-{indices[-1]} at layer {layer} are on {disks}")

    def _wrap(self, owner, method, wrapper):
        original = getattr(owner, method)
        replacement = patch.object(owner, method, lambda *args, **kwargs: wrapper(original, *args, **kwargs))
        self._stack.enter_context(replacement)

    def _hold_the_horizon(self, advance_horizon, progress, *args, **kwargs):
        before = progress.horizon
        advance_horizon(progress, *args, **kwargs)
        progress.horizon = max(before, min(progress.horizon, self._allowed_layer))

    def _excuse_the_hold(self, check, health, plan, reports, progress, excused, load_wait):
        """Sites that wait for the script are no stall."""
        return check(
            health,
            plan,
            reports,
            progress,
            excused or progress.slowest >= self._allowed_layer,
            load_wait=load_wait,
        )

    def _fetch_unless_blocked(self, fetch, *arguments):
        if self._are_copies_blocked:
            raise ConnectionRefusedError
        yield from fetch(*arguments)

    def _tell_of_leader(self):
        leader = self._cluster.leader()
        if leader and leader is not self._leader:
            self._leader = leader
            self._say(f"a coordinator leads in term {leader.core.term.number}")

    def _tell_of_commit(self, see_commit, observer, term, changes):
        see_commit(observer, term, changes)
        self._tell_of_leader()
        for key, value in changes.items():
            if key.startswith("history/") and value:
                event = msgspec.json.decode(value)
                is_noise = event["event"] == "repaired" or "to list the files" in event.get("reason", "")
                if not is_noise:
                    self._say(f"the leader {self._in_words(event)}")
        run = self._cluster.run
        if run and run.plan:
            for name in sorted(self._participants - run.plan.participants.keys()):
                self._say(f"the leader lets {name} go")
        self._participants = set(run.plan.participants) if run and run.plan else set()

    def _in_words(self, event):
        match event:
            case {"event": "submitted"}:
                return "confirms the run"
            case {"event": "layout", "attempt": attempt, "ranges": ranges}:
                shares = (f"{each['start']}-{each['stop'] - 1} on {each['node']}" for each in ranges)
                return f"lays out attempt {attempt}: {', '.join(shares)}"
            case {"event": "checkpoint", "layer": layer, "gate_index": gate_index}:
                self._layers[gate_index] = layer
                return f"commits the checkpoint at layer {layer}"
            case {"event": "restart", "gate_index": gate_index, "reason": reason}:
                return f"restarts from layer {self._layers[gate_index]}: {reason}"
            case {"event": "retired", "gate_index": gate_index}:
                return f"retires the checkpoint at layer {self._layers[gate_index]}"
            case {"event": "paused", "reason": reason}:
                return f"pauses the run: {reason.partition('. ')[0]}"
            case {"event": "resumed"}:
                return "resumes the run"
        return f"records the event {event['event']}"

    def _say(self, words):
        self.lines.append(f"        => {words}")
