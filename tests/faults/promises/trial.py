"""A trial is one cluster's time under load and faults. This is its record, arranged for the checks.

A *line* is one entry of the record (../README.md lists their kinds), and a *call* is a line that holds
one request to the API with its answer. An *event* is an entry of a run's history, as the API gave it.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator

from tests.faults.jobs import Job
from tests.faults.record import Line
from tests.faults.witness import short_of_copies

NOTICED_WITHIN_S = 60.0  # Damage may go unnoticed until the next scrub.
ENDED = ("done", "cancelled", "failed")
MEMBER_ENDED = tuple(f"member_{end}" for end in ENDED)


class Trial:
    """A record, sorted by run. `skew_s` bounds how far the clocks of its writers and the cluster differ."""

    def __init__(self, lines: list[Line], skew_s: float = 0.0) -> None:
        self.skew_s = skew_s
        self.lines: defaultdict[str, list[Line]] = defaultdict(list)  # By kind.
        # The calls that succeeded, by operation and run. The run is "" for those that name none.
        self.answers: defaultdict[tuple[str, str], list[Line]] = defaultdict(list)
        self.counts: Counter[str] = Counter()  # What the checks have seen, to show that they were not idle.
        read_before: dict[tuple[str, str], list[Line]] = {}
        for line in lines:
            self.lines[line["kind"]].append(line)
            if line["kind"] == "call" and 200 <= line["code"] < 300:
                body = line["body"]
                if line["op"] == "history":  # The record has only what was new to this reader.
                    reader = line["who"], line["run"]
                    body = read_before[reader] = read_before.get(reader, [])[: body["same"]] + body["new"]
                self.answers[line["op"], line.get("run", "")].append(line | {"body": body})
        # Where these go through calls in reverse, it is so that the earliest wins.
        self.submissions = {call["body"]["run"]: call for call in reversed(self.answers["submit", ""])}
        self.jobs = {run: Job(*call["job"]) for run, call in self.submissions.items()}
        self.histories = {
            run: max((call["body"] for call in self.answers["history", run]), key=len, default=[])
            for run in self.jobs
        }
        self.saved_files = self.lines["saved"][-1]["files"] if self.lines["saved"] else {}
        deletions = (call for call in reversed(self.lines["call"]) if call["op"] == "delete")
        self.deleted = {call["run"]: call["began"] for call in deletions}
        attackers_own = (line for line in self.lines["attacker deletes"] if line["run"] not in self.jobs)
        self.deleted |= {line["run"]: line["time"] for line in attackers_own}

    def events(self, *kinds: str) -> Iterator[tuple[str, Line]]:
        for run, history in self.histories.items():
            yield from ((run, event) for event in history if event["event"] in kinds)

    def job_at(self, run: str, event: Line) -> Job:
        """The plain run whose states this run must have had at that event."""
        job = self.jobs[run]
        return job._replace(rung=event["member"], tolerance=None) if job.tolerance else job

    def history_of_member(self, run: str, member: int | None) -> list[Line]:
        """With the events that are about the job as a whole. Those of a plain job name no member."""
        return [event for event in self.histories[run] if event.get("member", member) == member]

    def histories_of_members(self) -> Iterator[tuple[str, list[Line]]]:
        for run, history in self.histories.items():
            members = {event["member"] for event in history if "member" in event}
            yield from ((run, self.history_of_member(run, member)) for member in sorted(members) or [None])

    def short_of_two_copies(self, disks: Iterable[list[str]]) -> list[str]:
        """The runs that lack a second copy of some file, among those that have a result and were kept."""
        point_counts = {
            run: len((call["body"]["series"] or {"layers": [0]})["layers"])
            for run in self.jobs.keys() - self.deleted.keys()
            for call in self.answers["result", run]
        }
        return short_of_copies(point_counts, self.saved_files, disks, 2)

    def statuses(self, run: str) -> list[Line]:
        """The calls for its status that a leader answered."""
        return [call for call in self.answers["status", run] if not call["body"]["stale"]]

    def damaged(self, since: float, until: float) -> set[str]:
        """The machines whose disks a fault may have robbed in this time."""
        return {
            machine
            for fault in self.lines["fault"]
            if fault["began"] - self.skew_s <= until and since <= fault["time"] + NOTICED_WITHIN_S
            for machine in fault["damages"]
        }

    def blind(self, machine: str, since: float, until: float) -> bool:
        """Was there a moment in this time at which no witness watched the machine's disk?"""
        spells = [line for line in self.lines["blind"] if line["machine"] == machine]
        return not spells or any(line["began"] <= until and since <= line["time"] for line in spells)
