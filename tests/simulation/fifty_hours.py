"""One run of 50 simulated hours on 96 machines, eight of which are lost each hour, beside small jobs.

    python -m tests.simulation.fifty_hours [--hours 50] [--machines 96] [--pace 60] [--seed 0]

The observer checks every promise at each step. This adds what only time shows: the timers of hours and days
run out, and nothing grows. A table tells the sizes.

Nearly all CPU time goes on heartbeats, so that 50 hours on 96 machines take about 15 with `--pace 1`. At a
higher pace, the hours of the calendar, of the losses and of LONG_TIMERS pass so many times as fast beside all
that takes seconds. The cluster then has that much less time to get over each loss.
"""

import argparse
import gc
import sys
from collections import Counter
from random import Random
from types import FunctionType, ModuleType
from unittest.mock import patch

from bondchain.protocol.files import CheckpointName, folder_of, run_of
from bondchain.protocol.leader.commands import Declare
from bondchain.protocol.leader.upkeep import OLD_AFTER_S
from bondchain.protocol.ledger import files_of, history_key
from bondchain.readout.request import Request
from bondchain.schemas.submission import Tuning
from tests.simulation.harness import scripted
from tests.simulation.harness.limits import constants_set_to, value_of
from tests.simulation.harness.people import Researcher, insist
from tests.simulation.harness.processes import NodeProcess
from tests.simulation.harness.workloads import Workload, brickwork
from tests.simulation.harness.world import require

LONG_TIMERS = (
    *("FORGET_NODE_AFTER_S", "THIRD_COPIES_FOR_S", "MOST_ASIDE_S", "LEFTOVERS_STAY_S", "WRONG_DATE_LASTS_S"),
    *("USAGE_HALF_LIFE_S", "LONGEST_SPELL_S", "DOUBT_GUESTS_FOR_S", "CALM_S", "MACHINES_CALM_S"),
)
LOSSES_PER_HOUR, SMALL_JOBS_PER_HOUR = 8, 2
# The leader changes in each of the first hours. The last one then leads for over a day, as some timers ask.
LEADERS_CHANGE_FOR_HOURS = 12
GATE_S, CHECKPOINT_EVERY_S = 0.7, 2.0
LAYER_S, LAYER_S_PER_PACE = 0.9, 0.06  # At least. The second stands for the losses.
ROWS = 10
MOST_LEFTOVERS = 6  # Checkpoints of earlier leaders that the run does not need, whole or torn.


class Story:
    def __init__(self, cluster, hour_s, seed):
        self._cluster, self._world, self._hour_s, self._random = cluster, cluster.world, hour_s, Random(seed)
        self.is_over, self.researchers, self.counts = False, [], Counter()

    def losses(self):
        """Half of the lost machines never return. An operator writes off half of those, an hour later."""
        cluster, random = self._cluster, self._random
        heads = {cluster.machine_of[name] for name in cluster.coordinator_names}
        while True:
            yield self._hour_s / LOSSES_PER_HOUR * random.uniform(0.7, 1.3)
            if self.is_over:
                return
            machine = random.choice([m for m in cluster.machines.values() if not (m.outages or m in heads)])
            random.choice([cluster.kill, cluster.power_off])(machine)
            self.counts["losses"] += 1
            if random.random() < 0.5:
                self._world.after(self._hour_s * random.uniform(0.05, 0.5), cluster.power_on, machine)
                continue
            cluster.crippled.add(machine)
            cluster.add_machine()
            if random.random() < 0.5:
                self._world.after(self._hour_s, self._world.spawn, self._write_off(machine))

    def _write_off(self, machine):
        yield from insist(self._cluster, Declare(machine.name, "gone"))

    def changes_of_leader(self):
        """After the last, the date is so much later that all jobs which have ended are old."""
        for _ in range(LEADERS_CHANGE_FOR_HOURS):
            yield self._hour_s
            if leader := self._cluster.leader():
                self._cluster.crash(leader, down_s=5.0)
        for machine in self._cluster.machines.values():
            machine.wall_offset_s += OLD_AFTER_S

    def small_jobs(self):
        """The first is saved so often that its history is long. A third are deleted."""
        workload, tuning = Workload(4, brickwork(4, 8), Request()), Tuning(balance=False)
        first = Workload(2, brickwork(2, 1000), Request()), "bo", Tuning(checkpoint_every_s=0.1)
        self._begin(Researcher(self._cluster, *first))
        while not self.is_over:
            self._begin(Researcher(self._cluster, workload, "cy", tuning), self._random.random() < 1 / 3)
            yield self._hour_s / SMALL_JOBS_PER_HOUR

    def _begin(self, researcher, deletes=False):
        self.researchers.append(researcher)
        self._world.spawn(researcher.story(deletes=deletes))


def held_kib(root):
    """Of all that can be reached from it, but for code."""
    seen, waiting, size_bytes = set(), [root], 0
    while waiting:
        if id(each := waiting.pop()) not in seen and not isinstance(each, type | ModuleType | FunctionType):
            seen.add(id(each))
            size_bytes += sys.getsizeof(each)
            waiting += gc.get_referents(each)
    return size_bytes >> 10


def sizes(cluster):
    core, run = cluster.until(cluster.leader).core, cluster.run
    files = (name for each in cluster.machines.values() if not each.outages for name in each.volume.entries)
    folders = {folder_of(name) for name in files if run_of(name) == run.id}
    checkpoints, keys = {each for each in folders if "checkpoint" in each}, cluster.store.keys
    unneeded = checkpoints - set(map(folder_of, files_of(cluster.saved.manifests)))
    return {
        "restarts": run.restart_count,
        "layer": cluster.saved.newest_layer,
        "checkpoints on disks": len(checkpoints),
        "left over": sum(CheckpointName.parse(each).tag != core.roster.tag for each in unneeded),
        "known nodes": len(core.roster.nodes),
        "known machines": len(core.roster.machines),
        "leader, KiB": held_kib(core),
        "largest node, KiB": max(held_kib(each.core) for each in cluster.living(NodeProcess)),
        "ledger, KiB": sum(len(value) for key, value in keys.items() if key.startswith("ledger/")) >> 10,
        "histories, KiB": sum(len(value) for key, value in keys.items() if key.startswith("history/")) >> 10,
    }


def check_what_time_does(cluster, story, hours):
    ledger, roster = cluster.observer.ledger, cluster.leader().core.roster
    require(history_key(cluster.run.id, 1) in cluster.store.keys, "history", "the submission is forgotten")
    require(sizes(cluster)["left over"] <= MOST_LEFTOVERS, "nothing grows", "leftovers pile up")
    if hours > LEADERS_CHANGE_FOR_HOURS + 25:
        oldest = ledger.runs[story.researchers[0].run]
        require(oldest.forgotten, "nothing grows", f"an old job has kept all its {oldest.event} events")
        longest_s = max(map(roster.silence_s, roster.nodes))
        require(longest_s <= value_of("FORGET_NODE_AFTER_S") + 5, "nothing grows", "a lost node is known")


def play(hours, machine_count, pace, seed):
    hour_s, site_count = 3600 / pace, 2 * machine_count
    layer_count = max(100, round(hours * hour_s / (LAYER_S + pace * LAYER_S_PER_PACE)))
    workload = Workload(site_count, brickwork(site_count, layer_count), Request(every_layers=100))
    shape = {"machine_count": machine_count, "coordinator_count": 3, "tick_s": 0.38, "gate_s": GATE_S}
    timers = constants_set_to({name: value_of(name) / pace for name in LONG_TIMERS})
    with patch.object(scripted, "SEED", seed), scripted.scene(beside=timers, **shape) as cluster:
        world, story = cluster.world, Story(cluster, hour_s, seed)
        world.trace = None
        world.run_for(3)
        cluster.submit_workload(workload, Tuning(balance=False, checkpoint_every_s=CHECKPOINT_EVERY_S))
        cluster.until(lambda: cluster.run and cluster.run.plan)
        for part in story.losses(), story.changes_of_leader(), story.small_jobs():
            world.spawn(part)
        for number in range(1, ROWS + 1):
            world.run_for(hours * hour_s / ROWS)
            row = {"hour": hours * number / ROWS, "losses": story.counts["losses"], **sizes(cluster)}
            if number == 1:
                print("", *row, "\n", sep="|", end="|---" * len(row) + "|\n")
            print("", *(f"{each:g}" for each in row.values()), "", sep="|", flush=True)
            require(row["left over"] <= MOST_LEFTOVERS, "nothing grows", "leftovers pile up")
        require(cluster.run.phase == "active", "the run lasts", cluster.run.phase)
        story.is_over = True
        world.run_for(hour_s / 2 + 15)  # Machines come back, and with them their old files.
        check_what_time_does(cluster, story, hours)
        cluster.shape.gate_s = 0.05
        cluster.until(lambda: all(each.is_content for each in story.researchers), 600)
        while cluster.run.phase == "active" and world.now_s < 2 * hours * hour_s + 600:
            world.run_for(5)
        cluster.finish()
    print(f"The run and {len(story.researchers)} small jobs have the reference's bits.")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name, default in {"hours": 50, "machines": 96, "pace": 60, "seed": 0}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    options = parser.parse_args()
    gc.set_threshold(100_000)  # Or collections take a tenth of the time.
    play(options.hours, options.machines, options.pace, options.seed)


if __name__ == "__main__":
    main()
