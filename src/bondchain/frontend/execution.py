"""Running a job: in this process, on a cluster that is started for it, or on a shared one.

The bits are the same in all three, so where a job runs is only a question of speed.
"""

import dataclasses
import io
import math
import secrets
import tempfile
import threading
import time
import warnings
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from functools import cache, partial
from importlib.metadata import version
from operator import attrgetter
from pathlib import Path
from typing import IO, Any, cast

from msgspec import msgpack
from msgspec.structs import replace

from bondchain.circuit.models.model import SpinModel
from bondchain.client import Client
from bondchain.errors import BadInput, Conflict, Corrupt, RunFailed, Unreachable
from bondchain.frontend.display import Display, describe_last_checkpoint
from bondchain.frontend.idle_cores import why_cores_idled
from bondchain.frontend.job import Compiled, JobDescription, compile_job, storable
from bondchain.frontend.own_threads import MOST_THREADS, OwnThreads
from bondchain.frontend.state import KeptState, SavedState, State, names_a_run
from bondchain.frontend.stopping import (
    BY_COMMAND,
    BY_INTERRUPT,
    STOPPED,
    can_stop_at_estimate,
    way_to_stop_in,
)
from bondchain.launch.copies import wait_for_second_copies
from bondchain.launch.one_host import (
    SAVE_WITHIN_S,
    HostCluster,
    HostOptions,
    check_can_be_extended,
    keep_result,
)
from bondchain.mps.fidelity import magnification_of, pessimistic_log_of
from bondchain.mps.program import Program
from bondchain.mps.site import Site, write_sites
from bondchain.readout.bra import as_bra
from bondchain.readout.request import series_layers, single_shots
from bondchain.readout.steps import BraSite
from bondchain.reference.checkpoint import OWN_FOLDER, load_checkpoint
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.reference.loop import OnGate, is_users_state, run_job, run_reference
from bondchain.reference.members import BRA_FOLLOWS, MemberRunner
from bondchain.reference.same_program import is_same_program
from bondchain.reference.start import StateNote
from bondchain.reference.state import StateLabel, holds_state_of, save_state
from bondchain.results.arithmetic import Scope
from bondchain.results.ladder import Ladder
from bondchain.results.members import OVERHEAD_S, ListedCircuit, ListOutline, MemberList, shown_name
from bondchain.results.mixture import average
from bondchain.results.policies import Decision, policy_for, policy_for_list
from bondchain.results.result import Origin, Result
from bondchain.runtime.checked_file import CheckedFile
from bondchain.runtime.members import WORKER_START_S, TurnOverran, pool
from bondchain.schemas.shards import content_name
from bondchain.schemas.status import Status
from bondchain.schemas.submission import Submission, Tuning
from bondchain.system.children import usable_cores
from bondchain.system.rate import MovingRate

HOST_KEY = "run"  # Of the one job in a cluster that we start for it.
CLUSTER_START_S = 1.2  # What a cluster costs before it is any faster than this process,
CLUSTER_RUN_S = 0.15  # and what each run on it costs. Both are measured in journal/cores/small-runs.md.
CLUSTER_POINT_S = 7e-4  # For each point of a series, at least: journal/readout/series-in-the-loop.md.
# And for each of its sites, up to a limit: a longer job may be tried for seconds before its bonds grow.
CLUSTER_SITE_S, MOST_SITES_S = 4e-6, 2.0
SMALLEST_GATE_S = 4e-6
COOLING_PATIENCE_S = 30.0  # Its pace is steady and its bonds stay small, so only more threads would help it.
MOST_COOLED_ENTRIES = 2**22  # Of a start state. A larger one's memory is watched.
SENDING_S = 2.3e-7  # For each entry of a start state. See journal/readout/held-states.md.
PACE_WINDOW_S = 0.02  # How often we look at the pace of a job in this process.
TELL_OF_OUTAGE_S = 20.0
POLL_S = 0.2
SHOW_EVERY_S = 0.25
UNWATCHED_S = 0.25  # A member that cannot take longer runs in the native loop, where we cannot see its pace.
OVERDUE_FACTOR = 4  # Such a member may take longer after all, if its cost was guessed from shot 0.
POINTS_TIME_SHARE = 0.05  # Passing on the series costs more as it grows, so it is done less often.
POINTS_FREE_S = 0.1  # Until it has cost so much, no point waits, so that a short run can be stopped at any.

_RESULTS = msgpack.Decoder(Result)

OnPoints = Callable[[Result], object]  # If it returns True, the run ends there.


@cache
def library_versions() -> dict[str, str]:
    return {name: version(name) for name in ("bondchain", "numpy")}


class _SeenEnough(Exception):
    def __init__(self, so_far: Result) -> None:
        self.so_far = so_far


class SeriesFeed:
    """Gives `on_points` one job's result so far, whenever its series has grown.

    No point is told twice, even if the job is begun again elsewhere. Of a ladder, it tells only the series of
    the largest cap, since no other is sure to be that of the result, and only once its bars are final.
    Means over shots are told only at the end.
    """

    def __init__(self, on_points: OnPoints | None, after_s: float = 0.0) -> None:
        self._on_points, self._due_s, self._free_s = on_points, time.monotonic() + after_s, POINTS_FREE_S
        self._told_length = 0  # Of the series.
        self._fetched_count = 0  # Of the points that a status counts, not all of which are in the series.

    def follow(self, client: Client, status: Status) -> None:
        is_under_way = status.ended_at is None and not (status.stale or status.member_count)
        ladder = status.ladder  # Nothing tells beforehand which rung of a tolerance is its last.
        is_last_rung = ladder is None or (not ladder.tolerance and status.max_bond == ladder.max_bond)
        has_news = is_under_way and is_last_rung and status.point_count > self._fetched_count
        so_far = partial(client.result, status.id, partial=True)
        if has_news and self.is_due and self.fetch(so_far, status.ladder):
            self._fetched_count = status.point_count

    @property
    def is_due(self) -> bool:
        return self._on_points is not None and time.monotonic() >= self._due_s

    def fetch(self, so_far: Callable[[], Result], ladder: Ladder | None = None) -> bool:
        """Returns False if the points were held back, and so must be fetched again."""
        began_s, result = time.monotonic(), so_far()
        if (is_ready := ladder is None or _has_final_bars(result, ladder)) and self.tell(result):
            raise _SeenEnough(result)
        took_s = time.monotonic() - began_s
        self._free_s -= took_s
        self._due_s = began_s + (0 if self._free_s > 0 else took_s / POINTS_TIME_SHARE)
        return is_ready

    def tell(self, result: Result) -> bool:
        """Returns whether the run is to end here."""
        if self._on_points and result.series and len(result.series) > self._told_length:
            self._told_length = len(result.series)
            return self._on_points(result) is True
        return False


def _has_final_bars(so_far: Result, ladder: Ladder) -> bool:
    """Rungs run side by side, and a point that a smaller cap has yet to read would pass for not converged."""
    ends = [rung.series.plain_layers[-1] if rung.series else -1 for rung in so_far.ladder]
    is_held_back = any(rung.max_bond == ladder.max_bond for rung in so_far.ahead)
    is_held_back |= bool(ladder.has_longer_step) and so_far.step_error is None
    return so_far.max_bond == ladder.max_bond and bool(ends) and min(ends) == ends[-1] and not is_held_back


def _without_passing_names(listed: MemberList, job: JobDescription) -> MemberList:
    """Give every circuit object the same name.

    A job is resumed only if its list is the same, but Qiskit's default names, such as circuit-44, change from
    one call to the next.
    """
    if all(isinstance(member.circuit, Path) for member in job.members):
        return listed
    return replace(listed, members=tuple(replace(member, name="circuit") for member in listed.members))


@contextmanager
def _checked(path: Path) -> Iterator[IO[bytes]]:
    """A program is read a little at a time, for as long as the run lasts. Its bytes must stay the same."""
    try:
        with (
            path.open("rb") as file,
            CheckedFile(file, content_name(file, ".program"), lambda: None) as checked,
        ):
            yield cast(IO[bytes], checked)
    except Corrupt as error:
        raise RunFailed(f"the compiled circuit in {path.parent} cannot be trusted: {error}") from error


def shards_for_members(job: JobDescription) -> tuple[bytes, ...]:
    """The job's start state and its bra, in the form in which small members get them."""
    return _as_shards(job.start_state) + ((BRA_FOLLOWS, *_as_shards(job.bra)) if job.bra else ())


def _as_shards(state: State | None) -> tuple[bytes, ...]:
    if state is None:
        return ()
    write_sites(shard := io.BytesIO(), state.sites)
    return StateNote(state.survey).encoded(), shard.getvalue()


def _path_of(job: JobDescription) -> str:
    """Empty unless its circuit is a file that the job is named for, and that a command can name."""
    if not isinstance(job.circuit, Path) or job.circuit.name != shown_name(job.name):
        return ""
    return path if storable(path := str(job.circuit.absolute())) == path else ""


def _from_anywhere(name: str) -> str:
    """Of a state or a result. As it was typed, it might mean another one in another folder."""
    return storable(str(Path(name).absolute()) if name and not names_a_run(name) else name)


def _origin_of_member(number: int, asked: JobDescription, own: Result) -> Origin:
    origin = Origin(shown_name(asked.name), swept=own.origin.swept, circuit_path=_path_of(asked))
    return (
        origin
        if asked.values is None
        else replace(origin, point=number, parameters=tuple(map(float, asked.values)))
    )


def _bra_of(job: JobDescription) -> list[BraSite]:
    return list(map(as_bra, job.bra.sites)) if job.bra else []


def _meet_needs(client: Client, host: HostOptions, status: Status) -> None:
    """No other nodes will join a cluster that we have started, so its run must not wait for them."""
    if status.needs == "new_arithmetic" and host.new_arithmetic:
        client.change(status.run, new_arithmetic=True)
    elif status.needs == "new_arithmetic":
        raise BadInput(
            f"{host.folder}: this run is paused, with all that it has saved. It began with arithmetic "
            f"{status.arithmetic}, and this host now has {own_arithmetic(Scope.COMPILER)}.",
            "add --new-arithmetic to go on from its last checkpoint; the result will say where the "
            f"arithmetic changed. `bondchain result {status.run} --dir {host.folder} --checkpoint "
            "--save-state FOLDER` saves that checkpoint as a state.",
        )


def check_cancelled(cancelled: threading.Event) -> None:
    if cancelled.is_set():
        raise RunFailed("the run was cancelled")


def _points_s(job: JobDescription, program: Program) -> float:
    """What its series costs a cluster beyond what it costs this process."""
    count = len(series_layers(job.request, program.header))
    sites_s = 0.0 if job.ladder else min(CLUSTER_SITE_S * program.site_count * count, MOST_SITES_S)
    return CLUSTER_POINT_S * count + sites_s


def _may_use_own_threads(job: JobDescription) -> bool:
    """Not from a state, unless it is only cooled further: that takes no more memory than to cool bits."""
    if not (start := job.start_survey):
        return not job.bra
    is_cooled = isinstance(job.circuit, SpinModel) and job.circuit.cools and not job.bra
    return is_cooled and start.entry_count <= MOST_COOLED_ENTRIES


class _TooSlow(Exception):
    """A cluster would finish sooner, even though it must be started first."""


def _would_gain_nothing_from_workers(listed: MemberList) -> bool:
    """Only one core could work on it. A long job goes to a worker all the same, which limits its memory."""
    is_short = sum(member.cost_s for member in listed.members) < 10 * WORKER_START_S
    return is_short and min(usable_cores(), len(listed.members)) == 1


class _Patience:
    """Raises _TooSlow once the gates, or the readings, that are left would take too long.

    It counts CPU time, since a cluster would be no faster on a host that is busy.
    """

    def __init__(
        self, limit_s: float, window_s: float = 0.0, clock: Callable[[], float] = time.thread_time
    ) -> None:
        self._limit_s, self._rate, self._clock = limit_s, MovingRate(window_s), clock
        self._next_look_s, self._was_slow = 0.0, False

    def check(self, left: float) -> None:
        if (now_s := self._clock()) < self._next_look_s:
            return
        self._next_look_s = now_s + PACE_WINDOW_S
        self._rate.add(now_s, -left)
        is_slow = (self._rate.time_for_s(left) or 0.0) > self._limit_s
        # A single slow look may be due to an import, or the garbage collector.
        if is_slow and self._was_slow:
            raise _TooSlow
        self._was_slow = is_slow


class Execution:
    """A job, to be run once. `on_points` gets the result so far whenever its series has grown."""

    def __init__(
        self,
        job: JobDescription,
        display: Display,
        tuning: Tuning | None = None,
        on_points: OnPoints | None = None,
        cancelled: threading.Event | None = None,
        points_after_s: float = 0.0,
    ) -> None:
        """Any thread may set `cancelled`. No points are fetched for the first `points_after_s`."""
        self._job, self._display, self._tuning = job, display, tuning or Tuning()
        self._feed = SeriesFeed(on_points if job.request.wants_series else None, points_after_s)
        self._began_s = self._shown_s = time.monotonic()
        # When the cluster last answered, or the user was told that it does not.
        self._heard_s = self._began_s
        self._run = ""  # Its id on the cluster, once it has one.
        self._last_status: Status | None = None  # The newest that the cluster has given.
        self._done: Status | None = None  # Its status there, once it has given its result.
        self._gates_before = 0  # Of the members and shots that have been run in this process.
        self._cancelled = cancelled or threading.Event()
        self._state: State | None = None  # The final one, if it is kept or saved.
        self.state_error: BadInput | None = None  # Why the state could not be saved. The result warns of it.

    def by(self, runner: "Callable[[Execution], Result]") -> Result:
        """Run it in one of the ways below, or only until `on_points` has seen enough."""
        try:
            return runner(self)
        except _SeenEnough as stop:
            if self._job.wants_state:
                self.state_error = BadInput("The run was stopped before its end.")
            return self._finished(stop.so_far)

    def in_this_process(self, until: int | None = None, checkpoint: Path | None = None) -> Result:
        """`checkpoint` is a folder that reference/checkpoint.py has written."""
        if self._job.method == "density" and until is None and not checkpoint:
            return self._by_density(HostOptions(threads=1))
        is_seed_given = self._job.request.seed is not None
        with self._compiling():
            if checkpoint:
                return self._finished(self._go_on_from(checkpoint, is_seed_given, until))
            return self._finished(self._job.after_earlier(self._run_here(math.inf, until)))

    def on_this_host(self, host: HostOptions, key: str = HOST_KEY) -> Result:
        """Unless a cluster was asked for, the job runs in this process for as long as that looks quicker."""
        if self._job.method == "density":
            return self._by_density(host)
        key += getattr(self._job.circuit, "key_suffix", "")
        if host.folder:
            self._job = dataclasses.replace(self._job, is_kept=True, may_be_stored=host.folder.exists())
        if host.folder and (self._job.ladder or self._job.request.shots) and not host.new_arithmetic:
            check_can_be_extended(host.folder, key, self._job.ladder, self._job.request.shots)
        is_cluster_asked = host != HostOptions(threads=host.threads) or self._tuning != Tuning()
        needs_cluster = is_cluster_asked or self._job.is_large
        if not needs_cluster and len(self._job.members) * OVERHEAD_S > WORKER_START_S:
            pool.start_ahead()
        has_drawn_seeds = all(each.request.seed is None for each in (self._job, *self._job.members))
        with ExitStack() as stack:
            # The cluster starts while we compile.
            cluster = stack.enter_context(HostCluster(host)) if needs_cluster else None
            identity = cluster.identity_of(key) if cluster else None
            if cluster and self._job.ladder and self._job.may_be_stored:
                self._job = dataclasses.replace(self._job, first_cap=cluster.first_cap_of(key))
            stack.enter_context(self._compiling(identity))
            if cluster is None or (not is_cluster_asked and self._is_mostly_points()):
                with suppress(_TooSlow, TurnOverran):  # A node shares out its memory as members need it.
                    own = self._run_here(
                        CLUSTER_RUN_S + CLUSTER_START_S * (not cluster), threads=host.threads
                    )
                    return self._finished(self._job.after_earlier(own))
            cluster = cluster or stack.enter_context(HostCluster(host))
            self._heard_s = time.monotonic()
            cluster.wait_for_nodes()

            def run() -> Result:
                # Our own cluster runs the same release, and need not check our programs.
                submission = self._job.submission(
                    key,
                    self._tuning,
                    freshly_compiled=True,
                    has_drawn_seeds=has_drawn_seeds,
                    keep_program=host.keep_program,
                )
                on_outage = partial(self._wait_out, cluster)
                on_status = partial(_meet_needs, cluster.client, host)
                gets_interrupts = threading.current_thread() is threading.main_thread()
                way_to_stop = BY_INTERRUPT if gets_interrupts else ""
                way_to_stop = way_to_stop_in(host.folder, submission.ladder) if host.folder else way_to_stop
                wait = partial(self._run_on, cluster.client, submission, on_outage, on_status=on_status)
                try:
                    return wait(way_to_stop=way_to_stop)
                except KeyboardInterrupt:
                    if not self._display.has_offered(BY_INTERRUPT):
                        raise
                with suppress(BadInput):  # It has ended meanwhile.
                    cluster.client.change(self._run, accept_estimate=True)
                found = wait()
                return replace(found, warnings=found.warnings + [STOPPED] * (found.trust == "estimate"))

            try:
                found = run()
            except (KeyboardInterrupt, _SeenEnough):
                if host.folder:
                    self._display.say(describe_last_checkpoint(self._last_status, SAVE_WITHIN_S))
                    cluster.save_and_stop()
                raise
            if host.folder:
                wait_for_second_copies(host.folder, self._display.say)
                # The result is saved, and no leader will stay for a day to let the leftovers go.
                with suppress(Unreachable, BadInput):
                    cluster.client.tidy_up(self._run)
        result = self._finished(found)
        if host.folder and self._done:
            keep_result(host.folder, self._done, result)
        if reason := why_cores_idled(result, *host.shape(usable_cores())):
            self._display.say(reason, "yellow")
        return result

    def _by_density(self, host: HostOptions) -> Result:
        from bondchain.frontend.density import run_density  # Other jobs from files never load the compiler.

        found = run_density(self._job, host, self._display, self._check_cancelled)
        self._compiled = Compiled(Path(), found.gate_count, found.timing.compile_s, self._job.request, True)
        return self._finished(found)

    def _is_mostly_points(self) -> bool:
        """Would its series take a cluster longer than its gates may take here?"""
        if self._compiled.listed or not self._job.request.wants_series:
            return False
        with self._compiled.path.open("rb") as file:
            return _points_s(self._job, Program(file)) > SMALLEST_GATE_S * self._compiled.gate_count

    def _wait_out(self, cluster: HostCluster, error: Unreachable) -> None:
        """A coordinator that is down is started again. If that does not help, the user must hear of it."""
        cluster.check_alive(error)
        if time.monotonic() - self._heard_s > TELL_OF_OUTAGE_S:
            self._heard_s = time.monotonic()
            self._display.say(
                f"still waiting: {error}\nThe end of its log:\n{cluster.last_words()}", "yellow"
            )

    def on_server(self, client: Client, keep: bool = True) -> Result:
        """A run that is kept goes on whatever happens here. Another is deleted once nobody waits for it."""

        def on_submitted(run: str) -> None:
            if keep:
                self._display.say(f"submitted as {run}")

        def on_outage(error: Unreachable) -> None:
            if not self._run:
                raise error
            self._display.say(f"still waiting: {error}", "yellow")

        try:
            with self._compiling():
                key, compiled_with = secrets.token_hex(12), self._compiled.compiled_with
                submission = self._job.submission(key, self._tuning, compiled_with=compiled_with)
                return self._finished(
                    self._run_on(
                        client, submission, on_outage, on_submitted, stays=keep, way_to_stop=BY_COMMAND
                    )
                )
        except _SeenEnough:
            with suppress(BadInput):  # It has ended already.
                try:
                    client.cancel(self._run)
                except Unreachable as error:
                    self._display.say(
                        f"run {self._run} could not be cancelled, and goes on: {error}", "yellow"
                    )
            raise
        finally:
            if self._run and not keep:
                self._withdraw(client)

    def _withdraw(self, client: Client) -> None:
        """Raises Unreachable if the run may go on. One that has ended is only warned of, if it stays."""
        has_ended = bool(self._last_status and self._last_status.ended_at is not None)
        try:
            with suppress(BadInput):  # It has ended already.
                client.cancel(self._run)
            has_ended = True
            client.delete(self._run)
        except Unreachable as error:
            if not has_ended:
                raise Unreachable(
                    f"run {self._run} could not be cancelled, and may go on: {error}\n"
                    f"  To fix: `bondchain cancel {self._run}`, once the cluster is back."
                ) from error
            warnings.warn(f"Run {self._run} has ended, but could not be deleted: {error}", stacklevel=1)

    @contextmanager
    def _compiling(self, identity: str | None = None) -> Iterator[None]:
        """A job that can be resumed has an `identity`, so that it chooses the same seed again."""
        identity = identity or secrets.token_hex()
        self._job = self._job.seeded(identity)
        with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
            with self._display.compiling():
                self._compiled = compile_job(self._job, Path(scratch, "program"), identity)
            self._job = self._job.as_compiled(self._compiled)
            if self._compiled.listed and (self._job.members or (self._job,))[0].request.shots:
                from bondchain.frontend.density import hint_at_density

                self._display.advise(hint_at_density(self._job, self._compiled))
            yield

    def _run_here(self, patience_s: float, until: int | None = None, threads: int | None = None) -> Result:
        """Give up once the gates or the readings that are left would take longer than `patience_s`.

        Small members need no cluster, and go to worker processes instead. With no limit it is the reference's
        plain loop, and so it is from a start state, whose memory that loop watches.
        """
        job, listed = self._job, self._compiled.listed
        is_small = listed is not None and not any(member.is_large for member in listed.members)
        may_use_workers = is_small and patience_s < math.inf
        patience_s = WORKER_START_S if may_use_workers else patience_s
        is_best_here = bool(may_use_workers and listed and _would_gain_nothing_from_workers(listed))
        for_gates = self._patience(math.inf if is_best_here else patience_s)
        gate_count = self._compiled.gate_count if until is None else until

        def on_gate(own_done: int, sites: Sequence[Site]) -> None:
            for_gates.check(gate_count - self._gates_before - own_done)
            if time.monotonic() - self._shown_s > SHOW_EVERY_S:
                self._check_cancelled()
                self._show_sites(self._gates_before + own_done, gate_count, sites)

        with _checked(self._compiled.path) as file:
            if listed is None and patience_s < math.inf and _may_use_own_threads(job):
                program = Program(file)
                patience_s += _points_s(job, program)
                count = threads or usable_cores()
                if program.header.is_cooling and count <= MOST_THREADS:
                    patience_s = COOLING_PATIENCE_S
                with OwnThreads(count, lambda done: on_gate(done, ()), is_one_run=not job.ladder) as own:
                    for_gates, for_readings = (_Patience(patience_s, clock=own.clock_s) for _ in range(2))
                    loops: dict[str, Any] = {"run_layers": own.run_layers, "read": own.read}
                    return self._run_chain(job, program, on_gate, for_readings, **loops)
            if listed is None:
                return self._run_chain(job, Program(file), on_gate, self._patience(patience_s), until)
            if until is not None:
                raise BadInput(
                    "a gate index belongs to one circuit and one trajectory.",
                    "give one, and --shots 1 at most.",
                )
            results, start = dict[int, Result](), shards_for_members(job)
            if is_best_here or not (may_use_workers and pool.has_idle_workers()):
                with suppress(_TooSlow) if may_use_workers else nullcontext():
                    for result in self._run_members(listed, file, start, on_gate, patience_s, is_best_here):
                        results[len(results)] = result
            if len(results) < len(listed.members):
                results |= sorted(self._run_in_workers(listed, file, start, len(results)))
        policy = policy_for_list(ListOutline.of(listed), job.truncation)
        return replace(policy.combine(Decision(()), results), arithmetic=own_arithmetic(policy.scope))

    def _patience(self, limit_s: float) -> _Patience:
        """When to leave this process for a cluster.

        A cluster would have to be sent the start state, so that time is added to the limit. Such a state's
        bonds have grown already, so its pace is steady, and is best measured over a longer window.
        """
        sending_s = SENDING_S * start.entry_count if (start := self._job.start_survey) else 0.0
        return _Patience(limit_s + sending_s, window_s=sending_s)

    def _run_in_workers(
        self, listed: MemberList, file: IO[bytes], start: tuple[bytes, ...], first: int
    ) -> Iterator[tuple[int, Result]]:
        """The members from `first` on, with their numbers, as they end."""
        members = listed.members
        gates_done = sum(member.gate_count for member in members[:first])
        with closing(
            pool.run_all(listed, file, range(first, len(members)), self._job.truncation, start)
        ) as rounds:
            for ended in rounds:
                for number, encoded in ended.items():
                    yield number, _RESULTS.decode(encoded).with_origin(members[number].origin)
                    gates_done += members[number].gate_count
                self._check_cancelled()
                if time.monotonic() - self._shown_s > SHOW_EVERY_S:
                    self._show_sites(gates_done, self._compiled.gate_count, ())

    def _run_members(
        self,
        listed: MemberList,
        file: IO[bytes],
        start: tuple[bytes, ...],
        on_gate: OnGate,
        patience_s: float,
        is_best_here: bool,
    ) -> Iterator[Result]:
        job = self._job
        runner, circuits_asked = MemberRunner(job.truncation, start), iter(job.members or [job])

        def plain_shots(circuit: ListedCircuit) -> Iterator[Result]:
            program, sites = Program(io.BytesIO(circuit.data)), runner.start_of(circuit)
            for request in single_shots(circuit.request):
                yield run_reference(program, job.truncation, request, start=sites, on_gate=on_gate)[0]
                self._gates_before += program.header.gate_count

        for number, member in enumerate(listed.members):
            circuit, gates_after = listed.circuit(number, file), self._gates_before + member.gate_count
            if circuit.shape:
                from bondchain.circuit.shape import with_program  # Only a sweep needs the compiler here.

                circuit = with_program(circuit)
            if not member.first_shot:
                asked = next(circuits_asked)
            is_unwatched = member.cost_s < UNWATCHED_S or (is_best_here and circuit.is_of_shots)
            if is_unwatched and patience_s < math.inf:
                overdue_s = time.thread_time() + OVERDUE_FACTOR * max(member.cost_s, UNWATCHED_S)
                result = runner.run(circuit, partial(self._give_up_after, overdue_s))
            elif circuit.is_of_shots:
                result = average(plain_shots(circuit))
            else:
                program = Program(io.BytesIO(circuit.data))
                own = dataclasses.replace(asked, request=circuit.request)  # That has the member's seed.
                result = self._run_chain(own, program, on_gate, self._patience(patience_s))
            yield result.with_origin(member.origin)
            self._gates_before = gates_after
            on_gate(0, ())

    def _give_up_after(self, cpu_s: float) -> None:
        self._check_cancelled()
        if time.thread_time() > cpu_s:
            raise _TooSlow

    def _run_chain(
        self,
        asked: JobDescription,
        program: Program,
        on_gate: OnGate,
        patience: _Patience,
        until: int | None = None,
        **loops: Any,
    ) -> Result:
        """One circuit, with the reference's loop or these `loops`. `patience` is for its readings."""

        def on_reading(left: float) -> None:
            self._check_cancelled()
            patience.check(left)

        def on_point(member: int, decision: Decision, so_far: Callable[[], Result]) -> None:
            self._display.tell_of_climb("", self._job.ladder, decision.climb)
            # A ladder's largest cap goes first here, so its points would have no bars yet.
            if not asked.ladder and self._feed.is_due:
                self._feed.fetch(lambda: asked.after_earlier(so_far()))

        self._check_cancelled()
        start = asked.start_state.start_sites(program.header) if asked.start_state else None
        needs_users_state = asked.save_state or asked.ladder
        if needs_users_state and until is not None and not is_users_state(program, until):
            raise BadInput(
                f"the circuit never has the state at gate index {until:,}, so there is none to save or "
                "to give error bars for: the compiler fuses and moves gates.",
                "end the circuit where you want it, or give a gate index of a series by --at-barriers.",
            )
        run = partial(run_job, on_gate=on_gate, on_reading=on_reading, on_point=on_point)
        policy = policy_for(asked.ladder, asked.truncation)
        result, sites = run(
            program, policy, asked.request, start=start, bra=_bra_of(asked), until=until, **loops
        )
        self._take_state(result, sites)
        return result

    def _go_on_from(self, folder: Path, is_seed_given: bool, until: int | None) -> Result:
        """With the run's own program and settings, which may be another release's, and the job's readings."""
        job, (checkpoint, program, own_request, sites) = self._job, load_checkpoint(folder)
        truncation = checkpoint.truncation
        with self._compiled.path.open("rb") as file:
            is_same = not self._compiled.listed and is_same_program(program.header, Program(file).header)
        if not is_same:
            raise Conflict(
                f"{folder} is a checkpoint of another circuit, or of another release's program.",
                f"repeat the options of its run, or give {folder / OWN_FOLDER}/program as the circuit.",
            )
        limits = attrgetter("max_bond", "cutoff", "threshold")
        if job.ladder or limits(job.truncation) != limits(truncation):
            threshold = f"--threshold {truncation.threshold}" if truncation.threshold else "no threshold"
            raise BadInput(
                f"{folder} is a checkpoint of a run with other settings.",
                f"give --max-bond {truncation.max_bond} --cutoff {truncation.cutoff:g}, and {threshold}.",
            )
        if job.save_state and until is not None:
            raise BadInput("only the final state can be saved here.", "leave out --until or --save-state.")
        is_traversed = (
            job.request.exact_readout or own_request.exact_readout or not checkpoint.may_read_locally
        )
        request = replace(job.request, start_digest=own_request.start_digest, exact_readout=is_traversed)
        request = request if is_seed_given else replace(request, seed=own_request.seed)
        request = request if job.names_a_shot else replace(request, trajectory=own_request.trajectory)
        draws = own_request.seed, own_request.trajectory
        if program.header.is_dynamic and (request.seed, request.trajectory) != draws:
            raise BadInput(
                f"{folder} is a checkpoint of trajectory {draws[1]} of the seed {draws[0]}.",
                "leave out --seed and --trajectory.",
            )

        def on_gate(gates_done: int, sites: Sequence[Site]) -> None:
            if time.monotonic() - self._shown_s > SHOW_EVERY_S:
                self._show_sites(gates_done, program.header.gate_count, sites)

        result, sites = run_reference(
            program,
            truncation,
            request,
            start=sites,
            bra=_bra_of(job),
            start_layer=checkpoint.layer,
            until=until,
            on_gate=on_gate,
        )
        self._take_state(result, sites)
        return result

    def _show_sites(self, gates_done: int, gate_count: int, sites: Sequence[Site]) -> None:
        self._shown_s, largest_bond = time.monotonic(), max((len(site.schmidt) for site in sites), default=0)
        self._display.update(gates_done, gate_count, largest_bond, sum(site.discarded for site in sites))
        if not (self._job.ladder or self._compiled.listed):
            magnification = magnification_of(sum(site.surprise for site in sites))
            self._display.warn_of_truncation(magnification * sum(map(pessimistic_log_of, sites)))

    def _run_on(
        self,
        client: Client,
        submission: Submission,
        on_outage: Callable[[Unreachable], None],
        on_submitted: Callable[[str], None] = lambda run: None,
        on_status: Callable[[Status], None] = lambda status: None,
        stays: bool = False,
        way_to_stop: str = "",
    ) -> Result:
        """If the run `stays` on the cluster afterwards, so does a state that it keeps."""
        job, compiled = self._job, self._compiled
        listed = compiled.listed if job.members else None  # A cluster itself lists the shots of one circuit.
        if listed and submission.freshly_compiled:
            listed = _without_passing_names(listed, job)
        while True:
            self._check_cancelled()
            try:
                if not self._run:
                    self._run = job.send(client, compiled.path, submission, listed)
                    on_submitted(self._run)
                on_status(status := client.status(self._run, wait_s=POLL_S))
                self._last_status = status
                self._display.show(status)
                if way_to_stop and can_stop_at_estimate(status):
                    self._display.offer(way_to_stop.replace("{run}", self._run, 1))
                self._heard_s = time.monotonic()
                self._feed.follow(client, status)
                if result := client.outcome(status):
                    self._done = status
                    result = replace(result, timeline=tuple(client.timeline(self._run)))
                    if stays and job.keep_state:
                        self._state = KeptState(self._run, lambda: client, result)
                    # This comes last, as it cannot be repeated after an outage.
                    self._take_state(result, client.state(self._run, of=result))
                    return result
            except Unreachable as error:
                on_outage(error)

    def _take_state(self, result: Result, sites: Iterable[Site]) -> None:
        """Keep or save the final state, if the job asks for it. A failure must not cost the result too."""
        job = self._job
        label = StateLabel.of(job.past.passed_on(result) if job.past else result)
        try:
            if job.keep_state and not self._state:
                self._state = State(sites := sorted(sites, key=lambda site: site.index), label)
            if job.save_state:
                if not holds_state_of(job.save_state, result):
                    save_state(job.save_state, sites, label)
                self._state = self._state or SavedState(job.save_state.absolute(), result)
        except BadInput as error:
            self.state_error = error

    def _check_cancelled(self) -> None:
        check_cancelled(self._cancelled)

    def _finished(self, result: Result) -> Result:
        self._feed.tell(result)
        self._display.finish()
        if self.state_error:
            problem, *_ = storable(str(self.state_error)).splitlines()
            result = replace(result, warnings=[*result.warnings, f"The final state is not saved. {problem}"])
        job, final_state = self._job, self._state.name if self._state else ""
        if job.save_state and not self.state_error:
            final_state = str(job.save_state.absolute())
        origin = Origin(
            job.name,
            _from_anywhere(job.start_state.name) if job.start_state else "",
            library_versions(),
            bool(job.noise),
            storable(final_state),
            _from_anywhere(job.bra.name) if job.bra else "",
            after=_from_anywhere(job.earlier_name),
            circuit_path=_path_of(job),
        )
        wall_s, compile_s = time.monotonic() - self._began_s, self._compiled.compile_s
        timing = replace(result.timing, wall_s=wall_s, compile_s=compile_s)
        named = enumerate(zip(result.members, self._job.members, strict=False))
        members = tuple(
            own.with_origin(_origin_of_member(number, asked, own)) for number, (own, asked) in named
        )
        result = replace(result, timing=timing, members=members).with_origin(origin, result.timeline)
        return result.with_state(self._state) if self._state else result
