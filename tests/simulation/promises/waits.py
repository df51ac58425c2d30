"""Holds a leader to the rule for retiring a checkpoint that is merely out of reach.

It is judged when the leader drafts it, since a machine may come back before the commit does. The times are
the simulator's own; only whether the leader had a machine's list of files is read from the leader.
"""

from collections import defaultdict

import msgspec

from bondchain.protocol.effects import Commit
from tests.simulation.harness.world import require

LEAST_WAIT_GRACE_PERIODS = 3
PROMISE = "nothing saved is lost"


def run_told_of(ledger, key, event):
    """The run that an event is about, given the event's key in the store."""
    job = key.split("/")[1]
    return ledger.jobs[job].runs[event["member"]] if "member" in event and job in ledger.jobs else job


class Waits:
    def __init__(self, cluster):
        self._cluster, self._world = cluster, cluster.world
        self._listed = defaultdict(dict)  # By leader, then machine: when it was last listed, and its files.
        self._justified = set()

    def was_waited_for(self, run, manifest):
        return (run, manifest.serial) in self._justified

    def see_tick(self, leader, effects):
        for name, machine in leader.core.roster.machines.items():
            if machine.is_listed:
                self._listed[leader][name] = self._world.now_s, machine.files
        for changes in (effect.changes for effect in effects if type(effect) is Commit):
            for key, value in changes.items():
                if key.startswith("history/") and b'"out_of_reach_s"' in (value or b""):
                    event = msgspec.json.decode(value)
                    self._judge(leader, run_told_of(leader.core.term.ledger, key, event), event)

    def _judge(self, leader, run, event):
        ledger, now_s = leader.core.term.ledger, self._world.now_s
        saved = ledger.saved[run]
        by_gate = {manifest.gate_index: manifest for manifest in saved.manifests}
        manifest, fallback = by_gate[event["gate_index"]], by_gate.get(event["fallback_gate_index"])
        cost_s = manifest.computed_s - (fallback.computed_s if fallback not in (None, manifest) else 0)
        wait_s = max(cost_s, LEAST_WAIT_GRACE_PERIODS * self._cluster.shape.grace_s)

        def seen_within(for_s, file, machines):
            listings = (self._listed[leader].get(name, (0.0, ())) for name in machines)
            return any(now_s - at_s <= for_s and file in files for at_s, files in listings)

        is_overdue = any(not seen_within(wait_s, s.file, saved.copies[s.file]) for s in manifest.shards)
        require(
            is_overdue and now_s > wait_s, PROMISE, f"gate index {manifest.gate_index} was retired too soon"
        )
        self._justified.add((run, manifest.serial))
        self._world.tally["checkpoints retired for being out of reach"] += 1
