"""The runs that are confirmed and have not ended, and how each gets nodes and a controller.

    waiting ──granted nodes──> opening ──its program is read──> controlled
       ^                                                            │
       └──────────────────── a while without nodes ─────────────────┘

A run that waits costs almost nothing (queue.py). One whose attempt an earlier leader began is opened at once,
whatever it is granted, and its new controller adopts that attempt. So is one whose spec has changed:
a controller serves one spec, and is made anew for another.
"""

from msgspec import UNSET, Struct
from msgspec.structs import replace

from bondchain.mps.program import Program
from bondchain.protocol.cluster.guest_files import FileAllowance
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft
from bondchain.protocol.effects import Elected, Emit
from bondchain.protocol.leader.containment import Containment
from bondchain.protocol.leader.queue import WaitingRuns, estimate_claim
from bondchain.protocol.leader.reads import BackgroundRead
from bondchain.protocol.leader.status import run_status
from bondchain.protocol.leader.store_quota import StoreQuota
from bondchain.protocol.leader.upkeep import Upkeep, copying_s
from bondchain.protocol.ledger import Changes, Ledger, Run, Spec, timeline_key
from bondchain.protocol.names import job_of
from bondchain.protocol.placement.scheduler import Scheduler
from bondchain.protocol.placement.shares import Claim
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.run.batches import BatchController
from bondchain.protocol.run.chain import RunController
from bondchain.protocol.run.controller import Controller
from bondchain.protocol.run.participants import reports_on
from bondchain.protocol.run.quarantine import is_resting
from bondchain.protocol.run.state import RunState
from bondchain.protocol.run.timeline import Timeline
from bondchain.protocol.tasks import OpenProgram, Task
from bondchain.readout.request import Request
from bondchain.results.members import MemberList

OPENING_AT_ONCE = 64  # Runs whose programs are being brought to the leader's machine.
CLOSE_AFTER_S = 10.0  # A run that has had no nodes for so long gives up its controller.

_PLAIN_CLAIM = Claim("r0", "", 0, 0.0, None, useful_threads=1, state_bytes=1, state_bytes_bound=1, nodes=())


class _Opening(Struct):
    reading: BackgroundRead
    overdue_s: float  # From then on, no nodes are set aside for the run.


def _work_in(spec: Spec) -> Spec:
    """Without the fields of which a controller keeps nothing, and the shots that it sets apart itself."""
    outline = spec.outline and replace(spec.outline, shots_apart=())
    tuning = replace(spec.tuning, priority=0)
    return replace(
        spec, outline=outline, tuning=tuning, keep_state=False, upload_seal=b"", command_digest=UNSET
    )


class ActiveRuns:
    def __init__(
        self, elected: Elected, roster: Roster, upkeep: Upkeep, containment: Containment, emit: Emit
    ) -> None:
        self._ledger, self._roster, self._clock = elected.ledger, roster, roster.clock
        self._upkeep, self._containment, self.guard, self._emit = upkeep, containment, containment.guard, emit
        self._timelines = elected.timelines  # Of the runs that have no controller, by key in the store.
        self._scheduler, self._quota = Scheduler(), StoreQuota(self._ledger, roster)
        self._waiting = WaitingRuns()  # A run stays in it while it is opened.
        self.opening: dict[str, _Opening] = {}
        self.controllers: dict[str, Controller] = {}
        self._opened_for: dict[str, Spec] = {}  # Of the runs in either.
        self._allowances: dict[str, FileAllowance] = {}  # Of those that have controllers.
        self._had_nodes_s: dict[str, float] = {}  # When each run that has a controller last had nodes.

    def note_change(self, name: str, run: Run | None) -> None:
        """Put a run whose entry has changed, or is new to this leader, where it now belongs."""
        self._waiting.remove(name)
        controller = self.controllers.get(name)
        if controller and controller.state in (RunState.DONE, RunState.FAILED):
            self.close(name)  # If the run is active all the same, its job has reopened it at once.
        if run and name in self._opened_for and self._opened_for[name] != _work_in(run.spec):
            self.close(name)
        if run is None or run.phase != "active":
            self.close(name)
            self._timelines.pop(timeline_key(name), None)
        elif name not in self.controllers:
            if not (run.held or run.needs_new_program):
                with self.guard(name):
                    self._waiting.put(estimate_claim(run, self._ledger.saved[name]))
            if run.plan:
                self._begin_opening(run)

    def observe(self) -> None:
        """Let the controllers take in the newest reports."""
        for name, controller in self.controllers.items():
            with self.guard(name):
                if (run := self._ledger.runs[name]).plan:
                    self._allowances[name].check(run.plan, reports_on(run, self._roster))
                controller.observe(run, self._ledger.saved[name])

    def finish_read(self, task: Task, result: tuple[Program, Request] | MemberList) -> None:
        """Give the run a controller, now that its program has been read."""
        name, opening = task.run, self.opening.get(task.run)
        if opening and opening.reading.finish(task, result):
            del self.opening[name]
            self._waiting.remove(name)
            run, saved = self._ledger.runs[name], self._ledger.saved[name]
            timeline = Timeline(self._timelines.pop(timeline_key(name), None))
            self._allowances[name] = FileAllowance(run.spec.inputs, result, self._roster)
            if isinstance(result, MemberList):
                self.controllers[name] = BatchController(run, saved, result, self._roster)
            else:
                self.controllers[name] = RunController(run, saved, *result, timeline, self._roster)

    def grant_nodes(self) -> dict[str, list[Worker]]:
        """Ask the scheduler. Waiting runs that are granted nodes begin to be opened."""
        roster, runs, workers = self._roster, self._ledger.runs, self._roster.workers()
        claims = []
        for name, controller in self.controllers.items():
            with self.guard(name):
                is_paused = self._quota.pauses(runs[name].spec.owner) or runs[name].held
                is_paused |= runs[name].needs_new_program
                if not (is_paused or controller.failure_tracker.wants_no_nodes(runs[name])):
                    claims.append(controller.claim(runs[name]))
        if workers:
            claims += self._waiting.heads(self._could_start)
        if len(roster.arithmetics() | {usual := roster.usual_arithmetic()}) > 1:
            claims = [replace(claim, arithmetic=claim.arithmetic or usual) for claim in claims]
        claims = self._with_harmful_jobs(claims)
        roster.parties = {claim.run: claim.party for claim in claims if claim.party}
        roster.planned = self._runs_by_node() if roster.parties else {}
        slow = []
        if any(claim.takes_whole_turns for claim in claims):
            quick = {worker.name for worker in workers}
            slow = [worker for worker in roster.workers(or_slow=True) if worker.name not in quick]
        try:
            grants = self._scheduler.grant(self._clock.now_s, claims, workers, slow)
        except Exception:
            self._blame_for_scheduling(claims, workers)
            raise
        for name in grants:
            if name not in self.controllers and len(self.opening) < OPENING_AT_ONCE:
                with self.guard(name):
                    self._begin_opening(runs[name])
        return grants

    def _with_harmful_jobs(self, claims: list[Claim]) -> list[Claim]:
        """The runs of a job are alike, so others would else lose a restart to each of them in turn.

        A shot that was set apart from quarantined batches is suspect even after those have been released.
        """
        runs, harmful = self._ledger.runs, set()
        for run in (runs[claim.run] for claim in claims):
            is_set_apart = run.spec.inputs.shot is not None
            is_suspect = is_set_apart and runs[job_of(run.id)].failure_history.quarantine_count
            if is_suspect or run.failure_history.has_done_harm:
                harmful.add(job_of(run.id))
        return [replace(c, harmful_job=job_of(c.run)) if job_of(c.run) in harmful else c for c in claims]

    def _runs_by_node(self) -> dict[str, set[str]]:
        planned: dict[str, set[str]] = {}
        for name in self.controllers:
            plan = self._ledger.runs[name].plan
            for node in plan.participants if plan else ():
                planned.setdefault(node, set()).add(name)
        return planned

    def _blame_for_scheduling(self, claims: list[Claim], workers: list[Worker]) -> None:
        """Find the machines that make a scheduler raise by themselves, or else the first run that does."""
        self._scheduler = Scheduler()
        for worker in workers:
            with self._containment.guard_machine(worker.machine):
                Scheduler().grant(0.0, [_PLAIN_CLAIM], [worker])
        if any(worker.name not in self._roster.nodes for worker in workers):
            return
        for count, claim in enumerate(claims, 1):
            try:
                Scheduler().grant(0.0, claims[:count], workers)
            except Exception as error:
                self._containment.blame(claim.run, error)
                return

    def decide(self, draft: Draft, workers: list[Worker]) -> None:
        name = draft.run.id
        if name in self.controllers:
            self.controllers[name].decide(draft, workers)
            self._close_if_idle(draft, has_nodes=bool(workers))
        elif name in self.opening:
            self._read_program(draft.run)

    def keep_last_state(self, job: str, after: Ledger) -> Changes:
        """What status is to go on saying of the job's runs, if they are cancelled in the ledger `after`."""
        changes: Changes = {}
        for run in after.runs_in(job) if job in after.runs else ():
            draft = Draft(run, after.saved[run.id], self._clock.wall_s)
            if run.phase == "cancelled" and self.note_last_state(draft, is_main=run is after.main_run(job)):
                changes |= draft.changes(after)
        after.apply(changes)
        return changes

    def note_last_state(self, draft: Draft, is_main: bool) -> bool:
        """For a run that ends unfinished in this draft. Says whether there was anything to note."""
        name = draft.run.id
        before, controller = self._ledger.runs.get(name), self.controllers.get(name)
        if before is None or before.phase == draft.run.phase:
            return False
        status = run_status(before, self._ledger.saved[name], self._roster, controller, detail=False)
        if not status.gates_done:
            return False
        draft.update(gates_when_ended=status.gates_done)
        if isinstance(controller, RunController) and before.plan and is_main:
            controller.timeline.add(draft.wall_s, controller.progress, before.plan.layout)
            draft.extra[timeline_key(name)] = controller.timeline.encode()
        return True

    def close(self, name: str) -> None:
        """Forget all that is in memory about a run, except its timeline."""
        self.opening.pop(name, None)
        self._opened_for.pop(name, None)
        self._had_nodes_s.pop(name, None)
        self._allowances.pop(name, None)
        if controller := self.controllers.pop(name, None):
            self._timelines[timeline_key(name)] = controller.timeline.encode()

    def _could_start(self, name: str) -> bool:
        """Nodes are not set aside for a run whose program is out of reach, or whose owner is over quota."""
        try:
            run = self._ledger.runs[name]
            if self._quota.pauses(run.spec.owner) or is_resting(run, self._roster):
                return False
            if opening := self.opening.get(name):
                return self._clock.now_s < opening.overdue_s
            return self._can_get_program(run)
        except Exception as error:
            self._containment.blame(name, error)
            return False

    def _can_get_program(self, run: Run) -> bool:
        roster, copies = self._roster, self._ledger.saved[job_of(run.id)].copies
        for name in run.program_and_request:  # Asking the machines that the ledger names is far quicker.
            is_where_it_was_saved = any(
                roster.machines.has(machine, name) for machine in copies.get(name, ())
            )
            if not is_where_it_was_saved and not roster.machines.places(name):
                return False
        return True

    def _begin_opening(self, run: Run) -> None:
        if run.id not in self.opening:
            overdue_s = self._clock.now_s + self._roster.grace_s + copying_s(run.program_and_request)
            self.opening[run.id] = _Opening(BackgroundRead(self._clock, self._emit), overdue_s)
            self._opened_for[run.id] = _work_in(run.spec)
            self._upkeep.review_soon(run.id)  # The review brings its program to this machine.

    def _read_program(self, run: Run) -> None:
        roster, reading = self._roster, self.opening[run.id].reading
        if not reading.may_begin:
            return
        if all(roster.machines.has(roster.own_machine, name) for name in run.program_and_request):
            reading.begin(OpenProgram(run.program_and_request, run.spec.inputs, run=run.id))
        elif not run.plan and not self._can_get_program(run):
            self.close(run.id)

    def _close_if_idle(self, draft: Draft, has_nodes: bool) -> None:
        """Send a run back to wait. It keeps its controller's claim, which is better than an estimate."""
        run, now_s = draft.run, self._clock.now_s
        is_changing = run is not self._ledger.runs[run.id]
        # A quarantined run goes without nodes between its tries, and its controller must see that through.
        history = run.failure_history
        is_between_tries = history.is_quarantined and not (run.held or history.is_set_aside)
        if has_nodes or run.plan or is_changing or is_between_tries:
            self._had_nodes_s[run.id] = now_s
        elif now_s - self._had_nodes_s.setdefault(run.id, now_s) > CLOSE_AFTER_S:
            if not (run.held or run.needs_new_program):
                self._waiting.put(self.controllers[run.id].claim(run))
            self.close(run.id)
