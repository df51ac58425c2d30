"""A record, sorted for the checks."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import cached_property
from typing import NamedTuple

from tests.audit.record import Line

ENDED = "done", "failed", "cancelled"
STALL_S = 2.0


class Checkpoint(NamedTuple):
    run: str
    job: str
    event: Line
    sites: list[list] | None  # As the witness loaded them. None unless it saw every shard.
    was_restarted_from: bool


class Trial:
    def __init__(self, lines: list[Line]) -> None:
        self.counts, self.lines = Counter[str](), defaultdict[str, list[Line]](list)
        bodies = {line["digest"]: line["value"] for line in lines if line["kind"] == "body"}
        self._calls: dict[tuple[str, str | None], list[Line]] = defaultdict(list)
        for line in lines:
            if line["kind"] == "call" and line["code"] == 200:
                if line["op"] in ("result", "partial", "machines") and isinstance(line["body"], str):
                    line = line | {"body": bodies[line["body"]]}
                elif line["op"] == "history":
                    line = line | {"body": [bodies[digest] for digest in line["body"]]}
            self.lines[line["kind"]].append(line)
            if line["kind"] == "call":
                for run in {None, line.get("run")}:
                    self._calls[line["op"], run].append(line)
        # If the audit itself stands still for seconds, so did the host. That is a fault like any other.
        stalls = [line for line in self.lines["blind"] if line["time"] - line["began"] > STALL_S]
        stall = {"fault": "the host stood still", "traits": [], "victims": [], "is_alone": False}
        self.stalls = [line | stall for line in stalls]
        self.faults = sorted(self.lines["fault"] + self.stalls, key=lambda fault: fault["began"])
        self.references = {line["job"]: line for line in self.lines["reference"]}
        self.submissions: dict[str, Line] = {}  # For each run, the call that first confirmed it.
        for call in self.answers("submit"):
            self.submissions.setdefault(call["body"]["run"], call)
        self.histories = {run: self.longest_history(run) for run in self.submissions}

    def longest_history(self, run: str) -> list[Line]:
        return max((call["body"] for call in self.answers("history", run)), key=len, default=[])

    def calls(self, op: str, run: str | None = None) -> list[Line]:
        return self._calls[op, run]

    def answers(self, op: str, run: str | None = None) -> list[Line]:
        return [call for call in self._calls[op, run] if 200 <= call["code"] < 300]

    def own_calls(self, op: str, run: str) -> list[Line]:
        return [call for call in self.calls(op, run) if call["who"] == self.submissions[run]["who"]]

    def statuses(self, run: str) -> list[Line]:
        """The leader's word."""
        return [call for call in self.answers("status", run) if not call["body"]["stale"]]

    def title(self, run: str) -> str:
        return f"{run} ({self.submissions[run]['job']})" if run in self.submissions else run

    def events(self, *kinds: str) -> Iterator[tuple[str, Line]]:
        return (
            (run, event)
            for run, history in self.histories.items()
            for event in history
            if event["event"] in kinds
        )

    def histories_of_members(self) -> Iterator[tuple[str, list[Line]]]:
        """A plain run, or the batches of a list, count as the one member of their job."""
        for run, history in self.histories.items():
            for member in {event.get("member") for event in history}:
                yield (
                    run,
                    [event for event in history if event.get("member") == member or event["event"] in ENDED],
                )

    def faults_between(self, since: float, until: float) -> list[Line]:
        return [fault for fault in self.faults if fault["began"] <= until and since <= fault["time"]]

    def has_stalled_in(self, fault: Line) -> bool:
        return any(
            stall["began"] <= fault["time"] and fault["began"] - STALL_S <= stall["time"]
            for stall in self.stalls
        )

    def when(self, time: float) -> str:
        """For a message."""
        start = self.lines["cluster"][0]["time"]
        earlier = [fault for fault in self.faults if fault["began"] <= time]
        if not earlier:
            return f"at {time - start:.1f} s"
        last = earlier[-1]
        fault = f"{last['fault']!r} at {','.join(last['victims'])}"
        return f"at {time - start:.1f} s, {time - last['began']:.1f} s after the start of {fault}"

    def had_both_copies_destroyed(self, run: str) -> bool:
        return any(run in fault.get("runs", ()) for fault in self.faults)

    def was_written_off(self, run: str, time: float) -> bool:
        """Whether a fault had just then put every copy of one of its files out of sight."""
        return self.had_both_copies_destroyed(run) or any(
            run in fault.get("hidden", ()) for fault in self.faults_between(time, time)
        )

    def was_ever_written_off(self, run: str, until: float) -> bool:
        return self.had_both_copies_destroyed(run) or any(
            run in fault.get("hidden", ()) for fault in self.faults_between(0, until)
        )

    @cached_property
    def checkpoints(self) -> list[Checkpoint]:
        shards, found = {line["name"]: line["sites"] for line in self.lines["shard"]}, []
        restarts = {(run, event.get("member"), event["gate_index"]) for run, event in self.events("restart")}
        for run, event in self.events("checkpoint"):
            loaded = [shards.get(shard["file"].rpartition("/")[2]) for shard in event["shards"]]
            pairs = sorted((int(index), site) for each in loaded for index, site in (each or {}).items())
            sites = [[index, *site] for index, site in pairs] if all(loaded) else None
            was_used = (run, event.get("member"), event["gate_index"]) in restarts
            found.append(Checkpoint(run, self.submissions[run]["job"], event, sites, was_used))
        return found
