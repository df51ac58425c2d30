"""One term of leadership: all that a leader knows and does, and forgets when it stops leading.

**A new leader** is handed nothing by the old one. It

    1. takes the lease, whose new term shuts all earlier leaders out of the store, and then reads what they
       committed (`_begin_term` in runtime/coordinator.py). A `Term` begins from that ledger;
    2. takes up each unfinished job, just as it does any job that a commit has changed (`_note_changes`);
    3. appoints a file keeper on each machine, and so learns which files are where (cluster/roster.py);
    4. *opens* each run that has an attempt under way: it fetches and reads the program, and makes a
       controller (runs.py). Meanwhile the run's nodes keep their sites, and compute up to their old horizon;
    5. learns from their reports how far each attempt has got. So nothing is rolled back.

**At each tick** the leader

    1. lets each run's controller take in the nodes' reports,
    2. unless a commit is under way, drafts what should change, for one commit,
    3. orders each node to match what is already committed.

    Term ── commands                      what people ask for
        ├── DiskWatch                     disks that are gone, absent, or another store's
        ├── Tidier ── Deletions           what each machine may erase
        ├── Adoptions                     the leftovers that bring a run further on
        ├── Drains, Departures            the files of machines that are drained, or have been given notice
        ├── Upkeep ── Replicator          two copies of all that is submitted or saved
        ├── Safekeeping                   two copies of what is kept although the ledger does not need it
        ├── Surplus                       further copies of states, on disks that are nearly full
        ├── ActiveRuns ── Scheduler       which nodes each run may use
        │             └── RunController   one for each run that has nodes
        ├── JobController                 one for each job with several members that is under way
        └── Dispatcher                    from the committed ledger to orders

A tick touches only the runs that are being confirmed, opened, controlled or repaired, and the few whose turn
it is to have their files looked over. A *broken* job is one that has raised an exception (containment.py).
"""

from collections import Counter, defaultdict, deque
from collections.abc import Iterable

from msgspec.structs import replace

from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.drafts import Draft, JobDraft, draft_job, erase
from bondchain.protocol.effects import Commit, Elected, Emit
from bondchain.protocol.files import Transfer
from bondchain.protocol.leader import call_log
from bondchain.protocol.leader.adoption import Adoptions
from bondchain.protocol.leader.binding import rebind_if_stranded
from bondchain.protocol.leader.commands import (
    Ask,
    CallOrder,
    Cancel,
    Declare,
    Prune,
    Put,
    Recall,
    Submit,
    can_never_be_confirmed,
    carry_out,
    jobs_named_by,
)
from bondchain.protocol.leader.commit_count import next_count
from bondchain.protocol.leader.containment import COMMIT_BYTES, Containment, checked, size_of_commit
from bondchain.protocol.leader.departures import Departures
from bondchain.protocol.leader.disk_watch import DiskWatch
from bondchain.protocol.leader.drains import Drains
from bondchain.protocol.leader.handover import Handover
from bondchain.protocol.leader.jobs import JobController, follow_runs, with_shots_apart
from bondchain.protocol.leader.orders import Dispatcher
from bondchain.protocol.leader.point_programs import points_without_program
from bondchain.protocol.leader.runs import ActiveRuns
from bondchain.protocol.leader.safekeeping import Safekeeping
from bondchain.protocol.leader.surplus import Surplus
from bondchain.protocol.leader.tidying import Tidier
from bondchain.protocol.leader.upkeep import Upkeep
from bondchain.protocol.ledger import UNFINISHED, Changes, Ledger, runs_changed_by
from bondchain.protocol.names import job_of
from bondchain.protocol.placement.speeds import Worker
from bondchain.protocol.restoration import terms_before_restore
from bondchain.protocol.tasks import OpenProgram, TaskDone
from bondchain.schemas.refusals import DiskTrouble, NotFound, NotLeader, Refused


class Term:
    def __init__(self, elected: Elected, roster: Roster, handover: Handover, emit: Emit) -> None:
        self.number, self.ledger = elected.term, elected.ledger
        self.name = f"{elected.term}_{elected.fresh_id[:16]}"  # A restored store repeats numbers.
        self._roster, self._clock, self._handover, self._emit = roster, roster.clock, handover, emit
        self._containment = Containment(roster, emit)
        self._upkeep = Upkeep(roster, self.ledger)
        self._runs = ActiveRuns(elected, roster, self._upkeep, self._containment, emit)
        self.controllers = self._runs.controllers
        self._job_controllers: dict[str, JobController] = {}
        self.unfinished: dict[str, None] = {}  # The jobs, as an ordered set.

        self.asks: deque[Ask] = deque()
        self.call_order = CallOrder(elected.first_ticket)
        self.committing: Changes | None = None  # What is on its way to the store. One commit at a time.
        self._answers: list[tuple[Ask, str | Exception]] = []  # To be given once that commit is through.
        self._asks_go_first = False
        self._last_to_fill_a_commit = ""  # This job now goes last, or it could starve the others.
        self._last_runs_to_fill_a_commit: dict[str, str] = {}  # The same among the runs of each job.

        roster.begin_term(terms_before_restore(self.ledger) + self.number)
        roster.tag = elected.tag
        roster.recall_overlapping_losses(self.ledger.cluster.losses_overlapped_at)
        self.tidier = Tidier(roster, self.ledger)
        self._dispatcher = Dispatcher(handover.address, self.ledger, roster, self._runs, self._containment)
        self._adoptions = Adoptions(roster, self.tidier, emit)
        if self.ledger.cluster.has_grown or len(+self.ledger.copy_counts) > 1:
            roster.machines.copy_count = 2
        self._disks = DiskWatch(roster, elected)
        self.drains = Drains(roster, self.ledger, self.name)
        self.departures = Departures(roster, self.ledger)
        self._safekeeping = Safekeeping(roster, self.ledger, self.tidier)
        self._surplus = Surplus(roster, self.ledger)
        for job in self.ledger.unfinished_jobs():
            with self._containment.guard(job):
                self._note_changes(run.id for run in self.ledger.runs_in(job))

    def end(self) -> None:
        """Whoever waits for an answer must ask again. A commit under way may or may not have happened."""
        for ask in [*self.asks, *(ask for ask, _ in self._answers)]:
            ask.answer(NotLeader())
        self._roster.begin_term(0)

    def tick(self) -> None:
        tolerate = self._containment.tolerate
        with tolerate("the file keepers"):
            self._roster.appoint_keepers()
            self._disks.find_stand_ins()
        self._tidy()
        with tolerate("the machines that leave"):
            self.departures.tick()
            self.drains.tick()
        with tolerate("the copies of leftovers and strays"):
            self._safekeeping.tick()
        self._runs.observe()
        if self.committing is None:
            self._roster.store_idle_s = self._roster.clock.now_s
        if self.committing is None and (changes := self._draft_commit()):
            self.committing = changes
            self._emit(Commit(self.number, changes))
        with tolerate("the orders"):
            under_way = dict.fromkeys([*self.controllers, *self._runs.opening, *self._runs_of_broken_jobs()])
            self.departures.call_off_all_but(transfers := self._transfers())
            for order in self._dispatcher.orders(under_way, transfers):
                self._emit(order)

    def _tidy(self) -> None:
        """Decide what each machine may erase.

        An exception here is blamed on no run and no machine, since it only leaves a folder in place.
        """
        for name in self._roster.machines:
            with self._containment.tolerate("the tidying of folders"):
                self.tidier.look_at(name)
        with self._containment.tolerate("the sweep of leftovers"):
            self.asks += filter(None, [self.tidier.spare(), self.tidier.sweep(self.controllers)])
        with self._containment.tolerate("the surplus copies"):
            self.asks += filter(None, [self._surplus.tick()])

    def committed(self) -> None:
        """Only now do the changes take effect, and do people get their answers."""
        assert self.committing is not None
        self.ledger.apply(self.committing)
        changed = runs_changed_by(self.committing)
        self._disks.note_declarations()
        for name in changed:
            with self._containment.guard(name):
                self._note_changes([name])
        self.tidier.note_changes(changed)
        answers, self._answers, self.committing = self._answers, [], None
        for ask, value in answers:
            if isinstance(ask.command, Prune) and not isinstance(value, Exception):
                self.tidier.condemn(ask.command.chosen, ask.command.to_trash)
            ask.answer(value)

    @property
    def is_committing_commands(self) -> bool:
        """No controller has acted on such a commit, so it can be refused at no cost to any run."""
        return bool(self._answers)

    def rejected(self, why: str) -> None:
        """Nothing of the commit has happened."""
        assert self.committing is not None
        if not (self.is_committing_commands and self._roster.store_room.stops_runs):
            self._blame_largest_job(self.committing, why)
        answers, self._answers, self.committing = self._answers, [], None
        for ask, _ in answers:
            ask.answer(Refused(f"the store refused the change: {why}"))

    def _blame_largest_job(self, rejected: Changes, why: str) -> None:
        sizes: Counter[str] = Counter()
        for key, value in rejected.items():
            for run in runs_changed_by({key: value}):
                sizes[job_of(run)] += len(value or b"")
        for job, _ in sizes.most_common(1):
            self._containment.blame(job, Refused(f"the store refuses its changes: {why}"))
        for job in sizes:  # Their controllers have gone on as if their drafts were committed.
            self._containment.start_afresh(job, "the store refused a commit that it shared with another job")

    def finish_read(self, done: TaskDone) -> None:
        task = done.task
        reader = self._runs if isinstance(task, OpenProgram) else self._job_controllers.get(task.run)
        if reader:
            with self._containment.guard(task.run):
                reader.finish_read(task, done.result)
                self._adoptions.finish_read(task, done.result)

    def _note_changes(self, runs: Iterable[str]) -> None:
        """These runs are new or changed. Tell upkeep and the queue, and track their unfinished jobs."""
        ledger = self.ledger
        for name in runs:
            self._upkeep.note_change(name, ledger.runs.get(name))
            self._runs.note_change(name, ledger.runs.get(name))
            self._adoptions.note_change(name, ledger.runs.get(name))
            job = job_of(name)
            if job in ledger.runs and ledger.job(job).phase in UNFINISHED:
                self.unfinished[job] = None
                if job in ledger.jobs:
                    self._job_controller(job)
            else:
                self.unfinished.pop(job, None)
                self._job_controllers.pop(job, None)

    def _draft_commit(self) -> Changes:
        self._asks_go_first = not self._asks_go_first  # In turn, so that neither people nor runs starve.
        first, second = (self._obey, self._decide) if self._asks_go_first else (self._decide, self._obey)
        changes = self._obey() if self._roster.store_room.stops_runs else first() or second()
        if not (changes or self._roster.store_room.stops_runs):
            changes = self._disks.note_new_folders(only_if_urgent=True)
        if changes and not self.ledger.store_id:
            changes[Ledger.STORE_KEY] = self._roster.machines.store_id.encode()
        if changes:  # Of those that rewrite the cluster's entry, all but the last wait for a later commit.
            changes = self._note_workers() | self._disks.note_new_folders() | changes
            changes |= next_count(self.ledger, self.name)
        return changes

    def _note_workers(self) -> Changes:
        """Record which machines compute, the memory of the largest node, and when losses last overlapped.

        A later leader must know whose memory a run could wait for, even if those machines are off.
        """
        cluster, known = self.ledger.cluster, self._roster.nodes.values()
        nodes = [node for node in known if node.identity.threads and not node.identity.guest]
        new = sorted({node.identity.machine for node in nodes}.difference(cluster.workers))
        largest_bytes = max([cluster.largest_node_bytes, *(node.memory_bytes for node in nodes)])
        is_recent = self._roster.keeps_third_copies
        overlapped_at = self._roster.losses_overlapped_at if is_recent else cluster.losses_overlapped_at
        if not new and (largest_bytes, overlapped_at) == (
            cluster.largest_node_bytes,
            cluster.losses_overlapped_at,
        ):
            return {}
        return self.ledger.cluster_with(
            workers=(*cluster.workers, *new),
            largest_node_bytes=largest_bytes,
            losses_overlapped_at=overlapped_at,
        )

    def _obey(self) -> Changes:
        """Carry out the waiting commands in one commit. Each sees the effects of those before it."""
        changes: Changes = {}
        ledger = self.ledger.excerpt(
            job for ask in self.asks for job in jobs_named_by(ask.command, self.ledger)
        )
        if any(ask.ticket or isinstance(ask.command, Put | Declare | Recall) for ask in self.asks):
            ledger.notes = dict(self.ledger.notes)
        while self.asks and size_of_commit(changes) <= COMMIT_BYTES:
            if self._disks.must_wait(self.asks[0].command):
                break
            ask = self.asks.popleft()
            own: Changes
            answer: str | Exception
            try:
                self.call_order.note(ask.command, ask.ticket, ledger)
                self._disks.check_allows(ask.command)
                if isinstance(ask.command, Submit):  # No other command may make a blank store look used.
                    spec, limits = ask.command.spec, ask.command.most_kept
                    if limits and not ledger.find(spec.owner, spec.key):
                        limits.check_allows_another(spec.owner, self.ledger, ledger)
                    # The tag makes the full id new. This keeps the short one from naming a stray too.
                    last_run = max(ledger.cluster.last_run, self._disks.highest_job_elsewhere())
                    ledger.cluster = replace(ledger.cluster, last_run=last_run)
                is_answering, tag = self._roster.machines.is_listed, self._roster.tag
                if extended := call_log.job_extended_since(ask.command, ask.ticket, ledger):
                    own, answer = {}, extended
                else:
                    own, answer = carry_out(
                        ask.command,
                        ledger,
                        self._clock.wall_s,
                        is_answering,
                        tag,
                        self.tidier.tombstone_of,
                    )
                if checked(own) and ask.ticket:
                    self.call_order.check_is_not_overtaken(ask.command, ask.ticket, ledger)
                    own = call_log.logged(ask.command, ask.ticket, own, ledger)
                if own and isinstance(ask.command, Submit) and (shortage := self._roster.store_room.shortage):
                    raise DiskTrouble(f"nothing was queued, because {shortage}")
            except (DiskTrouble, NotFound, NotLeader, Refused) as refusal:
                own, answer = {}, refusal
            except Exception as error:
                own, answer = {}, error  # Whoever asked gets our bug, and logs it.
            ledger.apply(own)
            if own and isinstance(ask.command, Cancel):
                with self._containment.tolerate("the last state of a cancelled run"):
                    own |= self._runs.keep_last_state(ask.command.job, ledger)
            if isinstance(answer, str) and isinstance(ask.command, Submit):
                self._upkeep.note_upload(ledger.runs[answer], ask.command.folder)
            changes |= own
            if changes:
                self._answers.append((ask, answer))
            else:
                ask.answer(answer)
        return changes

    def _decide(self) -> Changes:
        """Draft what should change in each job on the agenda, until the commit is full."""
        agenda: dict[str, set[str]] = {}
        with self._containment.tolerate("the agenda"):
            about_machines = (
                self._note_growth() or self._disks.welcome_machines_back() or self.drains.changes()
            )
            if first_things := about_machines or self._settle_broken_jobs():
                return first_things
            grants = self._runs.grant_nodes()
            agenda = self._agenda()
        changes: Changes = {}
        size = 0
        for job, runs in agenda.items():
            with self._containment.guard(job):
                own = checked(self._decide_about_job(job, runs, grants))
                changes |= own
                size += size_of_commit(own)
            if size > COMMIT_BYTES:
                self._last_to_fill_a_commit = job
                break
        return changes

    def _note_growth(self) -> Changes:
        """Record that the cluster has had a second machine.

        From then on, one copy of a file is not enough, even while a leader hears no other machine.
        """
        is_news = self._roster.machines.has_grown and not self.ledger.cluster.has_grown
        return self.ledger.cluster_with(has_grown=True) if is_news else {}

    def _settle_broken_jobs(self) -> Changes:
        """Forget what is in memory about jobs that raised an exception. The commit queues them again."""
        for job in self._containment.broken:
            with self._containment.forgetting(job):
                self._job_controllers.pop(job, None)
                for run in self.ledger.runs_in(job) if job in self.ledger.runs else ():
                    self._runs.close(run.id)
        return self._containment.settle(self.ledger)

    def _runs_of_broken_jobs(self) -> list[str]:
        """They have no controllers, but their attempts last until the commit that ends them is through."""
        jobs = [job for job in self._containment.broken if job in self.ledger.runs]
        settling = [name for name in runs_changed_by(self.committing or {}) if name in self.ledger.runs]
        return settling + [run.id for job in jobs for run in self.ledger.runs_in(job)]

    def _agenda(self) -> dict[str, set[str]]:
        """The jobs to look at now, each with those of its runs that are to be looked at."""
        agenda: dict[str, set[str]] = defaultdict(set)
        under_way = [*self._runs.opening, *self.controllers, *self._adoptions.busy]
        for name in self._upkeep.agenda(self.unfinished, under_way):
            agenda[job_of(name)].add(name)
        jobs = list(dict.fromkeys([*agenda, *self._job_controllers]))
        return {job: agenda[job] for job in _ending_with(self._last_to_fill_a_commit, jobs)}

    def _decide_about_job(self, name: str, runs: set[str], grants: dict[str, list[Worker]]) -> Changes:
        job = draft_job(self.ledger, name, self._clock.wall_s)
        drafts = {draft.run.id: draft for draft in job.runs if draft.run.id in runs}
        for run in _ending_with(self._last_runs_to_fill_a_commit.pop(name, ""), list(drafts)):
            draft = drafts[run]
            before = draft.run, draft.saved
            self._decide_about_run(draft, grants.get(run, []))
            has_changed = draft.run is not before[0] or draft.saved is not before[1]
            if has_changed and isinstance(job, JobDraft) and job.is_full:
                self._last_runs_to_fill_a_commit[name] = run
                break
        rebind_if_stranded(job, self._roster)
        if isinstance(job, JobDraft):
            follow_runs(job)
            self._consult_policy(job)
        job = with_shots_apart(job)
        if self._upkeep.is_abandoned(job) or can_never_be_confirmed(job.entry, self.ledger):
            return erase(job.entry)
        for draft in job.runs:
            if draft.run.phase == "failed" and draft.run.id in self.controllers:
                self._runs.note_last_state(draft, is_main=draft.run.id == self.ledger.main_run(name).id)
        self._upkeep.shorten_old_history(job)
        return job.changes(self.ledger)

    def _decide_about_run(self, draft: Draft, workers: list[Worker]) -> None:
        run = draft.run
        if run.phase == "staging":
            self._upkeep.stage(draft)
            return
        if self._handover.better_candidate:
            return  # The nodes that we miss may be well, and the next leader can adopt their attempts.
        self._upkeep.review(draft, is_opening=run.id in self._runs.opening)
        if draft.run.phase == "active":
            self.tidier.thinning.thin_out(draft)
            self._adoptions.look_at(draft)
        # One that has taken back a fork has its earlier arithmetic, until its job moves it again.
        if draft.run.phase == "active" and draft.run.arithmetic == run.arithmetic:
            self._runs.decide(draft, workers)
        if draft.run.checkpoint_serial != run.checkpoint_serial:
            self.tidier.note_signs(draft)

    def _consult_policy(self, job: JobDraft) -> None:
        """Runs that wait for nodes read no points, so their policy is then asked only if it has news."""
        active = [draft.run.id for draft in job.runs if draft.run.phase == "active"]
        only_waits = bool(active) and not any(name in self.controllers for name in active)
        has_news = job.entry.has_new_policy or job.has_unjudged_rung or points_without_program(job)
        if job.entry.phase == "active" and (has_news or not only_waits):
            self._job_controller(job.entry.id).decide(job)
        else:
            self._job_controllers.pop(job.entry.id, None)

    def _job_controller(self, name: str) -> JobController:
        job = self.ledger.jobs[name]
        if name not in self._job_controllers or not self._job_controllers[name].is_for(job):
            self._job_controllers[name] = JobController(job, self._roster, self._emit)
        return self._job_controllers[name]

    def _transfers(self) -> dict[str, list[Transfer]]:
        """By machine. Last copies that are leaving come first, then what is waited for, then repairs."""
        awaited, reviewed = self._upkeep.staging.keys() | self._runs.opening.keys(), self._upkeep.replicators
        replicators = [each for run, each in reviewed.items() if run in awaited]
        replicators += [each.replicator for each in self.controllers.values()]
        replicators += [each.replicator for each in self._job_controllers.values()]
        replicators += self._adoptions.busy.values()
        replicators += [each for run, each in reviewed.items() if run not in awaited]
        transfers = defaultdict(list)
        last_copies, further_copies = self.departures.transfers()
        for machine, transfer in last_copies:
            transfers[machine].append(transfer)
        for replicator in replicators:
            for (machine, _), transfer in replicator.transfers.items():
                transfers[machine].append(transfer)
        chores = *self.drains.transfers(), *self._safekeeping.transfers(), *self._surplus.transfers()
        for machine, transfer in [*further_copies, *chores]:
            transfers[machine].append(transfer)
        return transfers


def _ending_with(last: str, names: list[str]) -> list[str]:
    first = names.index(last) + 1 if last in names else 0
    return names[first:] + names[:first]
