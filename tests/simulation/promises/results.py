"""Only a newer result or a deletion takes a result away, and only a job's end drops a rung's work."""

from operator import attrgetter

import msgspec

from bondchain.protocol.files import folder_of
from bondchain.protocol.ledger import files_of
from tests.simulation.harness.world import require
from tests.simulation.promises.given_up import furthest_layer

RESULT_STAYS, WORK_STAYS = "a finished result stays", "a rung keeps its work"
ENDS = {"done", "cancelled", "extension_cancelled", "extension_failed"}


class ResultWatcher:
    """It looks at the job r1 after every commit."""

    def __init__(self, cluster):
        self._ledger, see_commit = cluster.observer.ledger, cluster.store._on_commit
        self.harmed = set()  # The runs of which a file has been taken away. They may compute anything again.
        self.taken_away = set()  # Names. A kept state that had one of them may be computed again.
        self._finished, self._files = (
            None,
            {},
        )  # The job when it was last done, and its result's files by run.

        def see_and_check(term, changes):
            saved, cap = dict(self._ledger.saved), self._partial_cap()
            see_commit(term, changes)
            lines = (value for key, value in changes.items() if key.startswith("history/") and value)
            if "r1" in self._ledger.runs:
                self._check_work(saved, cap, {msgspec.json.decode(line)["event"] for line in lines})
                self._check_result(self._ledger.job("r1"))

        cluster.store._on_commit = see_and_check

    def _partial_cap(self):
        if not (job := self._ledger.jobs.get("r1")):
            return 0
        finished = {cap for cap, run in job.runs.items() if self._ledger.saved[run].is_read}
        return max(finished.intersection(job.policy.shown(job.decision, finished)), default=0)

    def _check_work(self, saved_before, cap_before, events):
        if events & ENDS:
            return
        for name, before in saved_before.items():
            run, saved = self._ledger.runs[name], self._ledger.saved[name]
            is_kept = furthest_layer(saved) >= furthest_layer(before)
            require(
                is_kept or run.phase == "done" or self._ledger.job("r1").phase == "done", WORK_STAYS, name
            )
        if self._partial_cap() < cap_before and events.isdisjoint(("lost", "arithmetic_changed", "restart")):
            require(self._ledger.job("r1").decision.is_final, WORK_STAYS, f"cap {cap_before} is not shown")

    def _check_result(self, job):
        ledger, finished = self._ledger, self._finished
        asked = attrgetter("spec.ladder", "spec.saved_rungs")  # A climb that lacked memory may go on.
        if finished and job.phase == "done" and asked(job) != asked(finished):
            is_no_coarser = job.spec.ladder.tolerance and job.decision.main >= finished.decision.main
            asks_no_less = job.spec.ladder.covers(finished.spec.ladder) and not job.spec.saved_rungs
            require(asks_no_less or is_no_coarser, RESULT_STAYS, "a lesser one replaces it")
            keeps_bars = job.spec.trusts_bars or not finished.spec.trusts_bars
            require(
                keeps_bars or (job.spec.saved_rungs and is_no_coarser), RESULT_STAYS, "the bars had decided"
            )
        elif finished:
            self._check_is_kept(job)
        if job.phase == "done":
            runs = (
                [job.runs[member] for member in job.decision.members] if job.id in ledger.jobs else [job.id]
            )
            self._finished, self._files = job, {run: set(ledger.saved[run].point_files) for run in runs}
            main = ledger.saved[runs[0]]
            self._files[runs[0]].update(files_of(main.manifests + main.given_up.manifests))

    def _check_is_kept(self, job):
        saved = self._ledger.saved
        require(job.phase != "cancelled", RESULT_STAYS, "the job is cancelled")
        for run, files in self._files.items():
            gone = files - saved[run].copies.keys() - saved[run].given_up.files
            harmed_folders = set(map(folder_of, files & self.taken_away))
            gone = {name for name in gone if folder_of(name) not in harmed_folders}
            require(not gone or run in self.harmed, RESULT_STAYS, f"{gone} are forgotten")
        has_circuit = saved[job.id].copies.keys() >= set(job.program_and_request)
        is_whole = has_circuit and all(saved[run].is_read for run in self._files)
        require(not (is_whole and job.phase == "failed"), RESULT_STAYS, f"the job has failed: {job.reason}")
