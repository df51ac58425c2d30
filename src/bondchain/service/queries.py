"""What a coordinator tells people about runs, and does for them. Calls block, and hold the lock briefly."""

import io
import time
from collections import Counter
from collections.abc import Collection, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from itertools import islice

import msgspec
from msgspec.structs import replace

from bondchain.mps.program import Header, Program
from bondchain.protocol.cluster.roster import Roster
from bondchain.protocol.files import Transfer, run_of, size_of
from bondchain.protocol.leader.commands import Cancel, Declare, Delete, Retune
from bondchain.protocol.leader.jobs import ladder_result
from bondchain.protocol.leader.status import machine_statuses, on_one_file_system, run_status, with_duties
from bondchain.protocol.ledger import Ledger, Run, Saved, SavedRung, timeline_key
from bondchain.protocol.run.controller import RunController
from bondchain.protocol.run.timeline import decode_frames
from bondchain.readout.point import Point
from bondchain.readout.request import Request
from bondchain.results.result import Counts, Frame, Result, Timing, assemble
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.store.store import (
    StoreError,
    read_frames,
    read_history,
    read_history_page,
    read_ledger,
)
from bondchain.schemas.answers import Caller, Change, Event, Events, Share, Summary
from bondchain.schemas.refusals import Forbidden, NotFound, NotLeader, Refused
from bondchain.schemas.shards import Shard
from bondchain.schemas.status import MachineState, MachineStatus, Status

PARALLEL_READS = 4  # Of a result's points, which other machines hold.
PROGRAM_IN_MEMORY_BYTES = 2**24  # A larger one is read through this machine's disk.


class Queries:
    def __init__(self, process: CoordinatorProcess) -> None:
        self._process = process
        self._read_stale = partial(process.store.read, stale=True)

    def status(self, caller: Caller, run_id: str, stale: bool = False) -> Status:
        """With `stale`, a coordinator that does not lead answers too, from what it can see by itself."""
        roster = self._process.roster
        try:
            with self._process.leading() as term:
                run, saved = _find(term.ledger, caller, run_id)
                status = run_status(run, saved, roster, term.controllers.get(run_id))
        except NotLeader as why:
            run, saved = self._record(caller, run_id, stale)
            with self._process.view():
                status = run_status(run, saved, roster, None, stale=self.explain(why))
        if self._process.config.one_file_system:
            status = on_one_file_system(status)
        others = [process for each in self._process.coordinators() for process in each.processes]
        return replace(status, processes=(*others, *status.processes))

    def statuses(self, asked: Collection[tuple[Caller, str]]) -> dict[tuple[Caller, str], Status | Exception]:
        """The leader's word, or its refusal, for each caller and run. It waits for nothing but the lock."""
        found: dict[tuple[Caller, str], Status | Exception] = {}
        for question in asked:
            try:
                found[question] = self.status(*question)
            except Exception as error:
                found[question] = error
        return found

    def last_frames(self, run_ids: Collection[str]) -> dict[str, list[Frame]]:
        """The last frame that each of these runs has saved, if it has one and the store answers."""
        found: dict[str, bytes] = {}
        with suppress(StoreError):
            found = self._process.store.read_keys([timeline_key(name) for name in run_ids])
        return {name: decode_frames(found.get(timeline_key(name)))[-1:] for name in run_ids}

    def check_access(self, caller: Caller, run_id: str) -> None:
        """It never blocks."""
        _run(self._process.term().ledger, caller, run_id)

    def explain(self, why: Exception) -> str:
        """Why the leader's word cannot be had from this coordinator."""
        coordinators = self._process.coordinators()
        if str(why) or (leader := next((each for each in coordinators if each.leading), None)) is None:
            notes = [f"{each.name} does not answer" for each in coordinators if not each.processes]
            notes += [f"store on {c.name}: {c.store}" for c in coordinators if c.store not in ("", "serving")]
            reason = "no coordinator leads: one is being chosen, or most of them must be started again"
            return str(why) or reason + (f" ({'; '.join(notes)})" if notes else "")
        return f"this coordinator does not lead; {leader.name} does, at {leader.url}"

    def runs(self, caller: Caller, limit: int) -> list[Summary]:
        """The caller's unfinished runs and the newest `limit` of the others, oldest first."""
        roster = self._process.roster
        with self._process.leading() as term:
            ledger = term.ledger
            newest_first = reversed(ledger.runs.values() if caller.operator else ledger.runs_of(caller.user))
            ended = islice((run for run in newest_first if run.id not in term.unfinished), limit)
            records = [(run, ledger.saved[run.id]) for run in ended]
            summaries = [
                _summarise(run, ledger.saved[name], roster, term.controllers.get(name))
                for name in term.unfinished
                if _may_see(caller, run := ledger.runs[name])
            ]
        summaries += [_summarise(run, saved, roster, None) for run, saved in records]  # These cannot change.
        return sorted(summaries, key=lambda summary: (len(summary.run), summary.run))

    def queue(self) -> list[Share]:
        with self._process.leading() as term:
            runs = [term.ledger.runs[name] for name in term.unfinished]
            threads = {name: node.identity.threads for name, node in self._process.roster.nodes.items()}
        held = [(run.spec.owner, node) for run in runs if run.plan for node in run.plan.layout.by_node]
        sharing = Counter(node for _, node in held)
        counts = Counter((run.spec.owner, run.plan is not None) for run in runs)
        return [
            Share(
                owner,
                counts[owner, True],
                counts[owner, False],
                sum(threads.get(node, 0) / sharing[node] for holder, node in held if holder == owner),
            )
            for owner in sorted({run.spec.owner for run in runs})
        ]

    def machines(self, caller: Caller, stale: bool = False) -> list[MachineStatus]:
        """Each node names only those of its runs that the caller may see."""
        try:
            with self._process.leading() as term:
                own = {name for name in term.unfinished if _may_see(caller, term.ledger.runs[name])}
                found = machine_statuses(self._process.roster, None if caller.operator else own)
                runs, copies = [term.ledger.runs[name] for name in term.unfinished], +term.ledger.copy_counts
        except NotLeader:
            if not stale:
                raise
            with self._process.view():
                return machine_statuses(self._process.roster, None if caller.operator else ())
        return with_duties(found, runs, copies)

    def declare(self, machine: str, state: MachineState) -> None:
        config = self._process.config
        known = {each.name for each in config.machines} | {each.machine for each in config.coordinators}
        with self._process.leading() as term:
            known |= {
                *self._process.roster.machines,
                *term.ledger.cluster.machines,
                *+term.ledger.copy_counts,
            }
        if state == "revoked" and all(each.machine == machine for each in config.coordinators):
            raise Refused(
                f"no coordinator would be left without {machine}; give the cluster new keys instead"
            )
        if machine not in known and state != "revoked":  # One that has long been off may still have its key.
            raise NotFound(f"there is no machine {machine}; `bondchain machine list` names them")
        self._process.ask(Declare(machine, state))

    def cancel(self, caller: Caller, run_id: str) -> None:
        self._process.ask(Cancel(self._record(caller, run_id)[0].id))

    def delete(self, caller: Caller, run_id: str) -> None:
        self._process.ask(Delete(self._record(caller, run_id)[0].id))

    def change(self, caller: Caller, run_id: str, change: Change) -> None:
        self._process.ask(Retune(self._record(caller, run_id)[0].id, change.priority, change.suspended))

    def history(self, caller: Caller, run_id: str, stale: bool = False) -> bytes:
        self._record(caller, run_id, stale)
        return read_history(partial(self._process.store.read, stale=stale), run_id)

    def events(self, caller: Caller, run_id: str, after: int, stale: bool = False) -> Events:
        """The store is read only if there is something new, and little of it if little is."""
        run, _ = self._record(caller, run_id, stale)
        if (first := max(after, run.forgotten) + 1) > run.event:
            return Events([], more=False)
        read = partial(self._process.store.read, stale=stale)
        lines = read_history_page(read, run_id, first, digits=1 if run.event - first < 10 else 2)
        events = [replace(msgspec.json.decode(line, type=Event), serial=n) for n, line in lines.items()]
        return Events(events, more=max(lines, default=0) < run.event)

    def timeline(self, caller: Caller, run_id: str, stale: bool = False) -> list[Frame]:
        with suppress(NotLeader), self._process.leading() as term:
            _find(term.ledger, caller, run_id)
            if controller := term.controllers.get(run_id):
                return list(controller.timeline.frames)
        self._record(caller, run_id, stale)
        return read_frames(partial(self._process.store.read, stale=stale), run_id)

    def result(self, caller: Caller, run_id: str, so_far: bool = False) -> Result:
        run, saved = self._record(caller, run_id)
        if run.phase != "done" and not so_far:
            raise Refused(
                f"run {run_id} has no result: it {_NOT_DONE[run.phase]}{run.reason and ': '}{run.reason}"
            )
        if not saved.copies.keys() >= set(run.program_and_request):
            raise Refused(f"the circuit of run {run_id} is not saved, so there is nothing to read")
        program_name, request_name = run.program_and_request
        header = self._program_header(program_name)
        request = msgspec.msgpack.decode(self._load(request_name), type=Request)
        ended_at = run.ended_at or time.time()
        timing = Timing(run.spec.compile_s + ended_at - run.submitted_at, run.spec.compile_s)
        counts = Counts(run.checkpoint_count, run.restart_count, run.epoch)

        def result_of(rung: SavedRung) -> Result:
            with ThreadPoolExecutor(PARALLEL_READS, "result") as readers:
                files = readers.map(self._load, [point.file for point in rung.points])
                points = [msgspec.msgpack.decode(data, type=Point) for data in files]
            return assemble(
                header,
                replace(run.spec.inputs.truncation, max_bond=rung.max_bond),
                replace(request, probes=request.probes or rung.probes),
                points,
                run.arithmetic or "",
                replace(timing, gates_s=rung.gates_s, readout_s=rung.readout_s),
                counts,
            )

        return ladder_result(run, saved, ended_at, result_of)

    def state(self, caller: Caller, run_id: str) -> tuple[Shard, ...]:
        run, saved = self._record(caller, run_id)
        if not run.spec.keep_state:
            raise Refused(f"run {run_id} was not asked to keep its final state")
        if run.phase != "done":
            raise Refused(f"run {run_id} has no final state: it {_NOT_DONE[run.phase]}")
        if not saved.manifests or saved.manifests[0].layer != saved.read_through:
            raise Refused(f"run {run_id} stopped before the end of its circuit, so it kept no state")
        return saved.manifests[0].shards

    def shard(self, caller: Caller, run_id: str, number: int) -> Iterator[bytes]:
        """Straight from a machine that holds it: the whole state may not fit on ours."""
        if number >= len(shards := self.state(caller, run_id)):
            raise NotFound(f"the state of run {run_id} has only {len(shards)} shards")
        for transfer in self._sources(shards[number].file):
            with suppress(OSError):
                chunks = self._process.disk.read(transfer)
                return _chain(next(chunks), chunks)
        raise NotLeader(f"no machine that holds {shards[number].file} can be reached")

    def _load(self, name: str) -> bytes:
        return self._process.disk.load(self._sources(name))

    def _program_header(self, name: str) -> Header:
        is_small = size_of(name) <= PROGRAM_IN_MEMORY_BYTES
        with io.BytesIO(self._load(name)) if is_small else self._process.disk.open(self._bring(name)) as file:
            return Program(file).header

    def _bring(self, name: str) -> str:
        if (self._process.disk_root / name).exists():
            return name
        for transfer in self._sources(name):
            with suppress(OSError):
                self._process.disk.obtain(transfer)
                return name
        raise NotLeader(f"no machine that holds {name} can be reached")

    def _sources(self, name: str) -> list[Transfer]:
        with self._process.leading() as term:
            saved = term.ledger.saved.get(run_of(name), Saved())
            return self._process.roster.sources(name, saved.copies.get(name, ()))

    def _record(self, caller: Caller, run_id: str, stale: bool = False) -> tuple[Run, Saved]:
        try:
            with self._process.leading() as term:
                return _find(term.ledger, caller, run_id)
        except NotLeader:
            read_one = partial(self._read_stale, limit=1)  # The keys of r1 are prefixes of those of r1000.
            if not stale or run_id not in (ledger := read_ledger(read_one, run_id)).saved:
                raise  # The run may be newer than our copy.
            return _find(ledger, caller, run_id)


_NOT_DONE = {
    "staging": "has not ended",
    "active": "has not ended",
    "failed": "failed",
    "cancelled": "was cancelled",
}


def _may_see(caller: Caller, run: Run) -> bool:
    return caller.operator or run.spec.owner == caller.user


def _run(ledger: Ledger, caller: Caller, run_id: str) -> Run:
    if (run := ledger.runs.get(run_id)) is None:
        raise NotFound(f"there is no run {run_id}")
    if not _may_see(caller, run):
        raise Forbidden(f"run {run_id} belongs to somebody else")
    return run


def _find(ledger: Ledger, caller: Caller, run_id: str) -> tuple[Run, Saved]:
    return _run(ledger, caller, run_id), ledger.saved[run_id]


def _summarise(run: Run, saved: Saved, roster: Roster, controller: RunController | None) -> Summary:
    status = run_status(run, saved, roster, controller, detail=False)
    shared = {name: getattr(status, name) for name in Summary.__struct_fields__ if hasattr(status, name)}
    return Summary(**shared, node_count=len(status.nodes), kept_bytes=saved.size_bytes)


def _chain(first: bytes, rest: Iterator[bytes]) -> Iterator[bytes]:
    """If the holder dies half way, the client finds that the bytes are wrong, and asks again."""
    yield first
    with suppress(OSError):
        yield from rest
