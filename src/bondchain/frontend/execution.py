"""Running jobs: in this process, on a cluster that is started for them, or on a shared one.

The bits are the same in all three, so where a job runs is only a question of speed.
"""

import math
import secrets
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import cache, partial
from importlib.metadata import version
from pathlib import Path

from msgspec.structs import replace

from bondchain.client import Client
from bondchain.errors import BadInput, RunFailed, Unreachable
from bondchain.frontend.display import Display
from bondchain.frontend.job import Compiled, JobDescription, compile_job
from bondchain.launch.one_host import RESULT_FILE, HostCluster, HostOptions
from bondchain.mps.fidelity import pessimistic_log_of
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.reference.loop import is_users_state, run_job
from bondchain.reference.state import load_state, save_state
from bondchain.results.ladder import Ladder
from bondchain.results.policies import Decision, policy_for
from bondchain.results.result import Frame, Origin, Result
from bondchain.schemas.status import Status
from bondchain.schemas.submission import Tuning
from bondchain.system.rate import MovingRate

CLUSTER_START_S = 1.2  # What a cluster costs before it is any faster than this process,
CLUSTER_RUN_S = 0.15  # and what each run on it costs. Both are measured in journal/cores/small-runs.md.
PACE_WINDOW_S = 0.02  # How often we look at the pace of a job in this process.
POLL_S = 0.2
SHOW_EVERY_S = 0.25
RUNS_AT_ONCE = 32  # Of a sweep. More would only wait in the queue.
POINTS_TIME_SHARE = 0.05  # Passing on the series costs more as it grows, so it is done less often.

OnPoints = Callable[[Result], object]


@cache
def library_versions() -> dict[str, str]:
    return {name: version(name) for name in ("bondchain", "numpy")}


class SeriesFeed:
    """Gives `on_points` one job's result so far, whenever its series has grown.

    No point is told twice, even if the job is begun again elsewhere. Of a ladder, it tells only the series of
    the largest cap, since no other is sure to be that of the result, and only once its bars are final.
    """

    def __init__(self, on_points: OnPoints | None) -> None:
        self._on_points, self._due_s = on_points, 0.0
        self._told_length = 0  # Of the series.
        self._fetched_count = 0  # Of the points that a status counts, not all of which are in the series.

    def follow(self, client: Client, status: Status) -> None:
        is_under_way = status.ended_at is None and not status.stale
        is_at_largest_cap = status.ladder is None or status.max_bond == status.ladder.max_bond
        if is_under_way and is_at_largest_cap and status.point_count > self._fetched_count and self.is_due:
            self.fetch(partial(client.result, status.run, partial=True), status.ladder)
            self._fetched_count = status.point_count

    @property
    def is_due(self) -> bool:
        return self._on_points is not None and time.monotonic() >= self._due_s

    def fetch(self, so_far: Callable[[], Result], ladder: Ladder | None = None) -> None:
        began_s, result = time.monotonic(), so_far()
        if ladder is None or _has_final_bars(result, ladder):
            self.tell(result)
        self._due_s = began_s + (time.monotonic() - began_s) / POINTS_TIME_SHARE

    def tell(self, result: Result) -> None:
        if self._on_points and result.series and len(result.series) > self._told_length:
            self._told_length = len(result.series)
            self._on_points(result)


def _has_final_bars(so_far: Result, ladder: Ladder) -> bool:
    """Rungs run side by side, and a point that a smaller cap has yet to read would pass for not converged."""
    lengths = [len(rung.series or ()) for rung in so_far.ladder]
    return so_far.max_bond == ladder.max_bond and bool(lengths) and min(lengths) == lengths[-1]


class _TooSlow(Exception):
    """A cluster would finish sooner, even though it must be started first."""


class _Patience:
    """Raises _TooSlow once the gates, or the readings, that are left would take too long.

    It counts CPU time, since a cluster would be no faster on a host that is busy.
    """

    def __init__(self, limit_s: float) -> None:
        self._limit_s, self._rate = limit_s, MovingRate(window_s=0.0)
        self._next_look_s, self._was_slow = 0.0, False

    def check(self, left: float) -> None:
        if (now_s := time.thread_time()) < self._next_look_s:
            return
        self._next_look_s = now_s + PACE_WINDOW_S
        self._rate.add(now_s, -left)
        is_slow = (self._rate.time_for_s(left) or 0.0) > self._limit_s
        # A single slow look may be due to an import, or the garbage collector.
        if is_slow and self._was_slow:
            raise _TooSlow
        self._was_slow = is_slow


@dataclass(eq=False)
class _JobUnderWay:
    description: JobDescription
    compiled: Compiled
    feed: SeriesFeed
    run: str = ""  # Its id on the cluster, for as long as it has one.
    result: Result | None = None


class Execution:
    """Some jobs, to be run once. `on_points` gets the result so far whenever a job's series has grown."""

    def __init__(
        self,
        jobs: Sequence[JobDescription],
        display: Display,
        tuning: Tuning | None = None,
        on_points: OnPoints | None = None,
    ) -> None:
        self._descriptions, self._display, self._on_points = jobs, display, on_points
        self._tuning = tuning or Tuning()
        self._began_s = time.monotonic()
        self._jobs: list[_JobUnderWay] = []
        self._cancelled = threading.Event()
        self._has_own_cluster = False  # Which then runs the same release, and need not check our programs.

    def cancel(self) -> None:
        """From any thread."""
        self._cancelled.set()

    def in_this_process(self, until: int | None = None) -> list[Result]:
        with self._programs():
            for job in self._jobs:
                self._run_here(job, math.inf, until)
        return self._finished()

    def on_this_host(self, host: HostOptions) -> list[Result]:
        """Unless a cluster was asked for, jobs run in this process for as long as that looks quicker."""
        wants_cluster = host != HostOptions() or self._tuning != Tuning()
        needs_cluster = wants_cluster or any(job.is_large for job in self._descriptions)
        with ExitStack() as stack:
            # The cluster starts while we compile.
            cluster = stack.enter_context(HostCluster(host)) if needs_cluster else None
            stack.enter_context(self._programs(cluster.identity if cluster else None))
            if cluster is None:
                with suppress(_TooSlow):
                    for done_count, job in enumerate(self._jobs):
                        share_of_start_s = CLUSTER_START_S / (len(self._jobs) - done_count)
                        self._run_here(job, patience_s=CLUSTER_RUN_S + share_of_start_s)
                    return self._finished()
                cluster = stack.enter_context(HostCluster(host))
            self._has_own_cluster = True
            cluster.wait_for_nodes()
            try:
                self._run_on(cluster.client, "run", cluster.check_arithmetic, cluster.check_alive)
            except KeyboardInterrupt:
                if host.folder:
                    self._display.say("Taking a checkpoint. Interrupt again to stop without it.")
                    cluster.save_and_stop()
                raise
        results = self._finished()
        if host.folder:
            with suppress(OSError):  # It is only a copy: the same command would make it again.
                (host.folder / RESULT_FILE).touch(0o600)
                results[-1].save(host.folder / RESULT_FILE)
        return results

    def on_server(self, client: Client, keep: bool = True) -> list[Result]:
        """Runs that are kept go on whatever happens here. Others are deleted once nobody waits for them."""

        def on_submitted(run: str) -> None:
            if keep:
                self._display.say(f"submitted as {run}")

        def on_outage(error: Unreachable) -> None:
            if not any(job.run or job.result for job in self._jobs):
                raise error
            self._display.say(f"still waiting: {error}", "yellow")

        try:
            with self._programs():
                self._run_on(client, secrets.token_hex(12), on_submitted, on_outage, keep)
        finally:
            abandoned = [job.run for job in self._jobs if job.run and not keep]
            with suppress(Unreachable):
                for run in abandoned:
                    with suppress(BadInput):  # It has ended already.
                        client.cancel(run)
                    client.delete(run)
        return self._finished()

    @contextmanager
    def _programs(self, identity: str | None = None) -> Iterator[None]:
        """Jobs that can be resumed have an `identity`, so that they choose the same seed again."""
        identity = identity or secrets.token_hex()
        with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
            with self._display.compiling():
                for number, given in enumerate(self._descriptions):
                    job = given.seeded(identity)
                    feed = SeriesFeed(self._on_points if job.request.wants_series else None)
                    self._jobs.append(_JobUnderWay(job, compile_job(job, Path(scratch, str(number))), feed))
            yield

    def _run_here(self, job: _JobUnderWay, patience_s: float, until: int | None = None) -> None:
        """Give up once the gates or the readings that are left would take longer than `patience_s`."""
        asked, header = job.description, job.compiled.header
        gate_count = header.gate_count if until is None else until
        for_gates, for_readings, shown_s = _Patience(patience_s), _Patience(patience_s), time.monotonic()

        def on_gate(done: int, sites: Sequence[Site]) -> None:
            nonlocal shown_s
            for_gates.check(gate_count - done)
            if time.monotonic() - shown_s > SHOW_EVERY_S:
                shown_s = time.monotonic()
                self._check_cancelled()
                self._show_sites(job, done, gate_count, sites)

        def on_reading(left: float) -> None:
            self._check_cancelled()
            for_readings.check(left)

        def on_point(member: int, decision: Decision, so_far: Callable[[], Result]) -> None:
            self._display.tell_of_climb("", asked.ladder, decision.climb)
            # A ladder's largest cap goes first here, so its points would have no bars yet.
            if not asked.ladder and job.feed.is_due:
                job.feed.fetch(so_far)

        self._check_cancelled()
        start = load_state(asked.start_state, header) if asked.start_state else None
        with job.compiled.path.open("rb") as file:
            program = Program(file)
            needs_users_state = asked.save_state or asked.ladder
            if needs_users_state and until is not None and not is_users_state(program, until):
                raise BadInput(
                    f"the circuit never has the state at gate index {until:,}, so there is none to save or "
                    "to give error bars for: the compiler fuses and moves gates.",
                    "end the circuit where you want it, or give a gate index of a series by --at-barriers.",
                )
            run = partial(run_job, on_gate=on_gate, on_reading=on_reading, on_point=on_point)
            policy = policy_for(asked.ladder, asked.truncation)
            result, sites = run(program, policy, asked.request, start=start, until=until)
        if asked.save_state:
            save_state(asked.save_state, sites)
        self._finish(job, result)

    def _show_sites(self, job: _JobUnderWay, gates_done: int, gate_count: int, sites: Sequence[Site]) -> None:
        others_done, others_count = self._gates_apart_from([job])
        largest_bond, error = max(len(site.schmidt) for site in sites), sum(site.discarded for site in sites)
        self._display.update(others_done + gates_done, others_count + gate_count, largest_bond, error)
        if not job.description.ladder:
            self._display.warn_of_truncation(sum(map(pessimistic_log_of, sites)))

    def _run_on(
        self,
        client: Client,
        key: str,
        on_submitted: Callable[[str], None],
        on_outage: Callable[[Unreachable], None],
        keep: bool = True,
    ) -> None:
        """Submit the jobs that are left, and follow them side by side."""
        while left := [job for job in self._jobs if job.result is None][:RUNS_AT_ONCE]:
            try:
                for job in left:
                    self._check_cancelled()
                    if not job.run:
                        job.run = self._submit(job, client, key)
                        on_submitted(job.run)
                statuses = [client.status(job.run, wait_s=POLL_S if job is left[0] else 0.0) for job in left]
                self._display.show(*statuses, others=self._gates_apart_from(left))
                for job, status in zip(left, statuses, strict=True):
                    self._follow(job, client, status)
                    if job.result and not keep:
                        run, job.run = job.run, ""
                        client.delete(run)
            except Unreachable as error:
                on_outage(error)

    def _submit(self, job: _JobUnderWay, client: Client, key: str) -> str:
        asked, place = job.description, self._jobs.index(job)
        key = f"{key}-{place + 1}" if place else key
        submission = asked.submission(key, self._tuning, freshly_compiled=self._has_own_cluster)
        return client.submit(job.compiled.path, submission, asked.start_state)

    def _follow(self, job: _JobUnderWay, client: Client, status: Status) -> None:
        job.feed.follow(client, status)
        if result := client.outcome(status):
            timeline = client.timeline(job.run)
            if folder := job.description.save_state:
                client.save_state(job.run, folder)
            self._finish(job, result, timeline)

    def _finish(self, job: _JobUnderWay, result: Result, timeline: Sequence[Frame] = ()) -> None:
        origin = Origin(job.description.name, str(job.description.start_state or ""), library_versions())
        timing = replace(result.timing, compile_s=job.compiled.compile_s)
        job.result = replace(result, timing=timing).with_origin(origin, timeline)
        job.feed.tell(result)

    def _gates_apart_from(self, running: list[_JobUnderWay]) -> tuple[int, int]:
        """How many gates the other jobs have had, and how many they have in all."""
        others = [job for job in self._jobs if job not in running]
        done_count = sum(job.compiled.header.gate_count for job in others if job.result)
        return done_count, sum(job.compiled.header.gate_count for job in others)

    def _check_cancelled(self) -> None:
        if self._cancelled.is_set():
            raise RunFailed("the run was cancelled")

    def _finished(self) -> list[Result]:
        self._display.finish()
        wall_s, results = time.monotonic() - self._began_s, [job.result for job in self._jobs if job.result]
        return [replace(result, timing=replace(result.timing, wall_s=wall_s)) for result in results]
