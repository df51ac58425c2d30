"""What a coordinator tells people about jobs, and does for them. Calls block, and hold the lock briefly.

The API and its messages call a job a run, as most jobs are one.
"""

import threading
import time
from collections import Counter, defaultdict
from collections.abc import Collection, Container, Hashable, Iterator, Mapping
from contextlib import nullcontext, suppress
from functools import partial
from heapq import nlargest
from itertools import islice
from typing import NamedTuple

import msgspec
from msgspec.structs import replace
from starlette.responses import Response, StreamingResponse

from bondchain.protocol.cluster.reach import erased_since_backup, out_of_reach, work_out_of_reach
from bondchain.protocol.cluster.roster import SILENT_AFTER_S, Roster
from bondchain.protocol.leader.commands import Cancel, Declare, Delete, Retune, Ticket
from bondchain.protocol.leader.status import (
    Hearsay,
    job_status,
    machine_statuses,
    on_one_file_system,
    with_duties,
)
from bondchain.protocol.ledger import UNFINISHED, Ledger, Run, files_of, run_key, timeline_key
from bondchain.protocol.names import job_of
from bondchain.protocol.restoration import last_restoration
from bondchain.protocol.run.controller import Controller
from bondchain.protocol.run.timeline import decode_frames
from bondchain.reference.checkpoint import Checkpoint
from bondchain.results.result import Frame
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.store.store import (
    StoreError,
    ledger_from,
    read_frames,
    read_history,
    read_history_page,
    read_ledger,
)
from bondchain.schemas.answers import Caller, Event, Events, Share, Summary, WaitingCaller
from bondchain.schemas.refusals import Forbidden, NotFound, NotLeader, Refused
from bondchain.schemas.shards import Shard, content_of
from bondchain.schemas.status import BEHIND_NODES, MachineState, MachineStatus, OutOfReach, Status
from bondchain.service.assembling import Assembly, Results, check_has_result, sources_of, write_answer
from bondchain.service.checkpoints import newest_checkpoint
from bondchain.service.endings import FinalPoint, PointTotals, read_totals, without_unsure_verdict
from bondchain.service.kept_states import kept_shards
from bondchain.service.slow_reads import SlowReads
from bondchain.service.snapshots import Snapshots

BYTES = "application/octet-stream"
GUESTS_CERTIFICATE = "guests"  # The one that Slurm's guests share, unless they are given another.

Question = tuple[Caller, str]  # Who asks, and about which job.


class EndedAttempt(NamedTuple):
    """The last one of a run that has left its nodes."""

    run: str
    attempt: int

    def is_known_to(self, ledger: Ledger) -> bool:
        """An attempt saves its last frame no later than with its end."""
        run = ledger.runs.get(self.run)
        return run is not None and (run.attempt, not run.plan) >= (self.attempt, True)


class Reported(NamedTuple):
    """A job's status as the ledger and the nodes give it."""

    status: Status
    resting_run: EndedAttempt | None  # If no node tells of its main run. The last frame then has its numbers,
    final_point: FinalPoint | None  # or else this.

    @classmethod
    def of(cls, status: Status, ledger: Ledger, controllers: Container[str] = ()) -> "Reported":
        main, ended = ledger.main_run(status.id), None
        if main.attempt and not main.plan:
            ended = EndedAttempt(main.id, main.attempt)
        elif main.plan and main.checkpoint_count and main.id not in controllers:
            is_unknown = not (status.largest_bond or status.member_count)
            ended = EndedAttempt(main.id, main.attempt - 1) if is_unknown else None
        return cls(without_unsure_verdict(status, ledger), ended, FinalPoint.of(ledger, status.id))


REMEMBERED_SUMMARIES = 2000  # Of ended jobs. Not those with a reason, which may tell of the present.
LONG_SERIES_SITES = 2**9  # Of all points so far. Whoever watches these will soon want a large result.


class Queries:
    def __init__(self, process: CoordinatorProcess) -> None:
        self._process, self._results = process, Results(process, partial(sources_of, process))
        self._revoking = threading.Lock()  # Two at once could each count on the other's coordinator.
        self._snapshots = Snapshots(self._status_and_main_run)
        self._endings = SlowReads(self._totals_of_point)
        self._summaries: dict[Hashable, Summary] = {}  # By `Ledger.packed_job`.
        process.around_tick = self._snapshots.around_tick

    def status(self, caller: Caller, job: str, stale: bool = False) -> Reported:
        """With `stale`, a coordinator that does not lead answers too, from what it can see by itself."""
        roster = self._process.roster
        try:
            reported, main = self._leaders_word(caller, job)
        except NotLeader as why:
            ledger = self._ledger_of(caller, job, stale)
            is_led = self._process.do_runs_go_on()
            with self._process.lock:
                status = job_status(ledger, job, roster, {}, stale=Hearsay(self.explain(why), is_led))
            reported, main = Reported.of(status, ledger), ledger.main_run(job)
        status = reported.status
        if status.ended_at is None and status.point_count * status.site_count >= LONG_SERIES_SITES:
            self._process.workshop.prepare(write_answer)
        if self._process.config.one_file_system:
            status = on_one_file_system(status)
        restored = last_restoration(self._process.known_ledger)
        if restored and main.number < restored.first_job and status.ended_at is None:
            warning = f"{restored}, so the run goes on from what it had saved by then"
            status = replace(status, warnings=(*status.warnings, warning))
        others = [process for each in self._process.coordinators() for process in each.processes]
        status = replace(status, processes=(*others, *status.processes))
        return reported._replace(status=status)

    def up_to(self, final_point: FinalPoint, frames: list[Frame]) -> list[Frame] | None:
        """A finished run's frames, of which the last agrees with its result. None if that is out of reach."""
        return final_point.complete(frames, self._endings.get)

    def _totals_of_point(self, name: str) -> PointTotals:
        return self._results.read(read_totals, [name])

    def _leaders_word(self, caller: Caller, job: str) -> tuple[Reported, Run]:
        def afresh() -> tuple[Reported, Run]:
            self.check_access(caller, job)  # It may have been deleted meanwhile.
            return self._status_and_main_run(job)

        self.check_access(caller, job)
        return self._snapshots.get_or_make(job, self._process.lock, afresh)

    def _status_and_main_run(self, job: str) -> tuple[Reported, Run]:
        """Call it under the lock."""
        term = self._process.term()
        status = job_status(term.ledger, job, self._process.roster, term.controllers)
        return Reported.of(status, term.ledger, term.controllers), term.ledger.main_run(job)

    def statuses(self, asked: Collection[Question]) -> dict[Question, Reported | Exception]:
        """The leader's word, or its refusal, for each caller and run. It waits for nothing but the lock."""
        found: dict[Question, Reported | Exception] = {}
        for question in asked:
            try:
                found[question] = self.status(*question)
            except Exception as error:
                found[question] = error
        return found

    def last_frames(self, asked: Collection[EndedAttempt]) -> dict[EndedAttempt, list[Frame] | Exception]:
        """The last frame of each run that has saved one, or a refusal: no frame would mean no error.

        The member that answers may lag. It takes a quorum only if that member has yet to see the run rest.
        """
        store, keys = (
            self._process.store,
            [key(each.run) for each in asked for key in (run_key, timeline_key)],
        )
        found = store.read_keys({Ledger.VERSION_KEY, *keys})
        entries = ledger_from(found, store.read)
        frames: dict[EndedAttempt, list[Frame] | Exception] = {
            each: decode_frames(found.get(timeline_key(each.run)))[-1:]
            for each in asked
            if each.is_known_to(entries)
        }
        try:
            for each in set(asked) - frames.keys():
                frames[each] = self._confirmed_last_frame(each.run)
        except StoreError as error:
            return {each: frames.get(each, error) for each in asked}
        return frames

    def _confirmed_last_frame(self, run: str) -> list[Frame] | NotFound:
        read = self._process.store.read
        frames = read_frames(read, run)[-1:]
        exists = frames or run_key(run) in read(run_key(run), limit=1)
        return frames if exists else NotFound(f"there is no run {job_of(run)}")

    def check_access(self, caller: Caller, job: str) -> None:
        """It never blocks."""
        _check_access(self._process.term().ledger, caller, job)

    def explain(self, why: Exception) -> str:
        """Why the leader's word cannot be had from this coordinator."""
        if str(why):
            return str(why)
        coordinators = self._process.coordinators()
        if leader := next((each for each in coordinators if each.leading), None):
            return f"this coordinator does not lead; {leader.name} does, at {leader.url}"
        if any(each.is_behind_nodes for each in coordinators):
            return BEHIND_NODES
        if self._process.store_trouble and not self._process.member:
            return f"the coordinator cannot lead: {self._process.store_trouble}"
        notes = [f"{each.name} does not answer" for each in coordinators if not each.processes]
        notes += [f"store on {c.name}: {c.store}" for c in coordinators if c.store not in ("", "serving")]
        reason = "no coordinator leads: one is being chosen, or most of them must be started again"
        return reason + (f" ({'; '.join(notes)})" if notes else "")

    def runs(self, caller: Caller, limit: int) -> list[Summary]:
        """The caller's unfinished jobs and the `limit` that have ended last, in the order of their ids."""
        roster = self._process.roster
        with self._process.leading() as term:
            ledger = term.ledger
            names = [] if not limit else list(ledger.runs) if caller.operator else ledger.jobs_of(caller.user)
        # There may be very many, so they are ranked without the lock. Some may be deleted meanwhile.
        all_ended = (name for name in names[::-1] if name == job_of(name) and name not in term.unfinished)
        last_ended = nlargest(limit, all_ended, key=ledger.ended_at)
        with self._process.leading() as term:
            ledger = term.ledger
            ended = (job for job in last_ended if job in ledger.runs and job not in term.unfinished)
            keys, known = {job: ledger.packed_job(job) for job in ended}, self._summaries
            excerpt = ledger.excerpt(job for job, key in keys.items() if key not in known)
            unfinished = [job for job in term.unfinished if _may_see(caller, ledger.runs[job])]
            summaries = [_summarise(ledger, job, roster, term.controllers) for job in unfinished]
        of_ended = [known.get(key) or _summarise(excerpt, job, roster, {}) for job, key in keys.items()]
        newest = {
            key: each for key, each in zip(keys.values(), of_ended, strict=True) if key and not each.reason
        }
        self._summaries = dict(islice((newest | known).items(), REMEMBERED_SUMMARIES))
        return sorted(summaries + of_ended, key=lambda summary: (len(summary.run), summary.run))

    def runs_of_command(self, caller: Caller, digest: str) -> list[Summary]:
        """Its caller takes one of these for a confirmation, which a job without its files must not get."""
        roster = self._process.roster
        with self._process.leading() as term:
            jobs = map(term.ledger.job, term.ledger.jobs_that_may_have(caller.user, command_digest=digest))
            found = (job.id for job in jobs if job.spec.command_digest == digest and job.phase != "staging")
            kept = (job for job in found if not erased_since_backup(roster, term.ledger, job))
            return [_summarise(term.ledger, job, roster, term.controllers) for job in kept]

    def out_of_reach(self) -> list[OutOfReach]:
        """It goes through every saved file, so it holds the lock for one job at a time."""
        with self._process.leading() as term:
            jobs, found = term.ledger.job_ids(), []
        for job in jobs:
            with self._process.leading() as term:
                if job in term.ledger.runs:
                    found += out_of_reach(self._process.roster, term.ledger, job)
        return found

    def queue(self) -> list[Share]:
        with self._process.leading() as term:
            jobs = [term.ledger.runs_in(job) for job in term.unfinished]
            with_nodes = (own[0].id for own in jobs if any(run.plan for run in own))
            roster = self._process.roster
            statuses = [
                job_status(term.ledger, job, roster, term.controllers, detail=False) for job in with_nodes
            ]
            threads = {name: node.identity.threads for name, node in roster.nodes.items()}
        runs = [run for own in jobs for run in own]
        held = [(run.spec.owner, node) for run in runs if run.plan for node in run.plan.layout.range_of]
        sharer_counts = Counter(node for _, node in held)
        held_threads = defaultdict[str, float](float)
        for owner, node in held:
            held_threads[owner] += threads.get(node, 0) / sharer_counts[node]
        running = Counter(status.owner for status in statuses if status.state != "paused")
        waiting = Counter(own[0].spec.owner for own in jobs) - running
        owners = sorted(running | waiting)
        return [Share(owner, running[owner], waiting[owner], held_threads[owner]) for owner in owners]

    def machines(self, caller: Caller, stale: bool = False) -> list[MachineStatus]:
        """A machine is called drained only if it has answered since this call began, as it may be wiped."""
        with self._process.lock:
            has_answered = self._process.roster.ask_for_answers()
        deadline_s = time.monotonic() + SILENT_AFTER_S
        while True:
            with self._process.lock:
                heard = set(filter(has_answered, self._process.roster.machines))
            found = self._machines(caller, stale)
            if time.monotonic() > deadline_s or all(each.name in heard for each in found if each.drained):
                return [each if each.name in heard else replace(each, drained=False) for each in found]
            time.sleep(0.1)

    def _machines(self, caller: Caller, stale: bool) -> list[MachineStatus]:
        """Each node names only those of its jobs that the caller may see."""
        roster = self._process.roster
        try:
            with self._process.leading() as term:
                own = {job for job in term.unfinished if _may_see(caller, term.ledger.runs[job])}
                found = machine_statuses(roster, None if caller.operator else own)
                runs = [run for job in term.unfinished for run in term.ledger.runs_in(job)]
                copies, known = +term.ledger.copy_counts, self._known_machines(term.ledger)
                return with_duties(found, runs, copies, known, term.drains)
        except NotLeader:
            if not stale:
                raise
            with self._process.lock:
                return machine_statuses(roster, None if caller.operator else ())

    def _known_machines(self, ledger: Ledger) -> set[str]:
        """Tokens may wait for any of these, so the operator must see them, and be able to give them up."""
        config, cluster = self._process.config, ledger.cluster
        own = {each.name for each in config.machines if not each.guest}
        return own.union((each.machine for each in config.coordinators), cluster.workers, cluster.marks)

    def declare(self, machine: str, state: MachineState, ticket: Ticket | None = None) -> None:
        with self._revoking if state == "revoked" else nullcontext():
            self._declare(machine, state, ticket)

    def _declare(self, machine: str, state: MachineState, ticket: Ticket | None) -> None:
        config = self._process.config
        with self._process.leading() as term:
            known = self._known_machines(term.ledger)
            known.update(self._process.roster.machines, term.ledger.cluster.machines)
            known.update(+term.ledger.copy_counts)  # The plus leaves out machines whose count is 0.
            certificate = _certificate_of(machine, self._process.roster, known)
            shut_out = {machine, *term.ledger.cluster.revoked}
        if state == "revoked" and certificate != machine:
            raise Refused(
                f"{machine} shares the certificate of {certificate}, and could return under another name.\n"
                f"  To fix: `bondchain machine revoke {certificate} --unlisted` shuts out all who have it. "
                f"To take only its work away, drain {machine}."
            )
        # Nodes that have shut out every coordinator would never hear that this was undone.
        if state == "revoked" and all(each.machine in shut_out for each in config.coordinators):
            raise Refused(
                f"no coordinator would be left without {machine}; give the cluster new keys instead"
            )
        if machine not in known and state != "revoked":  # One that has long been off may still have its key.
            raise NotFound(f"there is no machine {machine}; `bondchain machine list` names them")
        self._process.ask(Declare(machine, state), ticket)

    def work_out_of_reach(self, caller: Caller, job: str) -> frozenset[str]:
        with self._process.leading() as term:
            _check_access(term.ledger, caller, job)
            return work_out_of_reach(self._process.roster, term.ledger, job)

    def command(self, caller: Caller, job: str, command: Cancel | Delete | Retune, ticket: Ticket) -> None:
        self.check_access(caller, job)
        self._process.ask(command, ticket)

    def history(self, caller: Caller, job: str, stale: bool = False) -> bytes:
        self._ledger_of(caller, job, stale)
        return read_history(partial(self._process.store.read, stale=stale), job)

    def events(self, caller: Caller, job: str, after: int, stale: bool = False) -> Events:
        """The store is read only if there is something new, and little of it if little is."""
        entry = self._ledger_of(caller, job, stale).job(job)
        first = after + 1 if after < entry.kept_first else max(after + 1, entry.kept_events[1].start)
        if first > entry.event:
            return Events([], more=False)
        read = partial(self._process.store.read, stale=stale)
        lines = read_history_page(read, job, first, digits=1 if entry.event - first < 10 else 2)
        events = [replace(msgspec.json.decode(line, type=Event), serial=n) for n, line in lines.items()]
        return Events(events, more=max(lines, default=0) < entry.event)

    def timeline(self, caller: Caller, job: str, stale: bool = False) -> list[Frame]:
        """That of the job's main member."""
        ledger = self._ledger_of(caller, job, stale)
        run, final_point = ledger.main_run(job), FinalPoint.of(ledger, job)
        with suppress(NotLeader), self._process.leading() as term:
            if controller := term.controllers.get(run.id):
                return list(controller.timeline.frames)
        frames = read_frames(partial(self._process.store.read, stale=stale), run.id)
        return (self.up_to(final_point, frames) or frames) if final_point else frames

    def result_version(self, caller: Caller, name: str) -> object:
        """It changes with the job's result, except as a job that is under way saves more. It never blocks."""
        _check_access(ledger := self._process.term().ledger, caller, name)
        try:
            job = ledger.job(name)
        except KeyError:  # It has just been deleted.
            raise NotFound(f"there is no run {name}") from None
        return (job.spec, job.submitted_at, job.phase) if job.phase in UNFINISHED else job

    def result(
        self, caller: Caller, name: str, so_far: bool = False, value_limit: int | None = None
    ) -> Response:
        """With a limit, only so many of its values."""
        ledger = self._ledger_of(caller, name)
        check_has_result(ledger, name, so_far)
        return self._results.answer(Assembly(ledger, name), value_limit)

    def state(self, caller: Caller, name: str) -> tuple[Shard, ...]:
        return kept_shards(self._ledger_of(caller, name), name)

    def shard(self, caller: Caller, job: str, number: int) -> Response:
        ledger = self._ledger_of(caller, job)
        if number >= len(shards := kept_shards(ledger, job)):
            raise NotFound(f"the state of run {job} has only {len(shards)} shards")
        return self._stream(shards[number].file)

    def checkpoint(self, caller: Caller, job: str) -> Checkpoint:
        return newest_checkpoint(self._ledger_of(caller, job), job)

    def checkpoint_file(self, caller: Caller, job: str, content: str) -> Response:
        """Of any checkpoint that is still kept, since a newer one may have been saved meanwhile."""
        ledger = self._ledger_of(caller, job)
        shards = (name for run in ledger.runs_in(job) for name in files_of(ledger.saved[run.id].manifests))
        for name in (*ledger.job(job).program_and_request, *shards):
            if content_of(name) == content:
                return self._stream(name)
        raise NotFound(f"no checkpoint of run {job} has this file any more")

    def _stream(self, name: str) -> Response:
        """Straight from a machine that holds it: the whole state may not fit on ours."""
        for transfer in sources_of(self._process, name):
            with suppress(OSError):
                chunks = self._process.disk.read(transfer)
                return StreamingResponse(_chain(next(chunks), chunks), media_type=BYTES)
        raise NotLeader(f"no machine that holds {name} can be reached")

    def _ledger_of(self, caller: Caller, job: str, stale: bool = False) -> Ledger:
        """What the ledger says of one job. With `stale`, a follower reads its own copy of the store."""
        try:
            with self._process.leading() as term:
                _check_access(term.ledger, caller, job)
                return term.ledger.excerpt([job])
        except NotLeader:
            # It takes a limit, as the keys of r1 are prefixes of those of r1000.
            read_one = partial(self._process.store.read, stale=True, limit=1)
            if not stale or job not in (ledger := read_ledger(read_one, job)).saved:
                raise  # The job may be newer than our copy.
            _check_access(ledger, caller, job)
            return ledger


def _certificate_of(machine: str, roster: Roster, known: Collection[str]) -> str:
    """Of a machine that has not been heard from, only its name can tell: see `Holder.is_machine`."""
    if machine in roster.machines:
        return roster.machines.certificate_of(machine)
    shared = {each.certificate for each in roster.machines.values() if each.guest} | {GUESTS_CERTIFICATE}
    ending = machine.rpartition(".")[2]
    return ending if ending in shared and machine not in known else machine


def _may_see(caller: Caller, run: Run) -> bool:
    return caller.operator or run.spec.owner == caller.user


def _check_access(ledger: Ledger, caller: Caller, job: str) -> None:
    if (first_run := ledger.runs.get(job)) is None:
        raise NotFound(f"there is no run {job}")
    if not _may_see(caller, first_run):
        if isinstance(caller, WaitingCaller):  # The token may be an operator's.
            raise NotLeader(caller.why)
        raise Forbidden(f"run {job} belongs to somebody else")


def _summarise(ledger: Ledger, job: str, roster: Roster, controllers: Mapping[str, Controller]) -> Summary:
    status = job_status(ledger, job, roster, controllers, detail=False)
    shared = {name: getattr(status, name) for name in Summary.__struct_fields__ if hasattr(status, name)}
    kept_bytes = sum(ledger.saved[run.id].size_bytes for run in ledger.runs_in(job))
    return Summary(**shared, node_count=len(status.nodes), kept_bytes=kept_bytes)


def _chain(first: bytes, rest: Iterator[bytes]) -> Iterator[bytes]:
    """If the holder dies half way, the client finds that the bytes are wrong, and asks again."""
    yield first
    with suppress(OSError):
        yield from rest
