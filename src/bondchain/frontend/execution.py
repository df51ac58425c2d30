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
from functools import cache, partial
from importlib.metadata import version
from pathlib import Path

from msgspec.structs import replace

from bondchain.client import Client
from bondchain.errors import BadInput, RunFailed, Unreachable
from bondchain.frontend.display import Display
from bondchain.frontend.job import Compiled, JobDescription, compile_jobs, seeded
from bondchain.launch.one_host import RESULT_FILE, HostCluster, HostOptions
from bondchain.mps.fidelity import pessimistic_log_of
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.readout.point import Point
from bondchain.reference.loop import climb_reference, is_users_state, own_arithmetic, run_reference
from bondchain.reference.state import load_state, save_state
from bondchain.results.ladder import Climb
from bondchain.results.result import Frame, Origin, Result, assemble
from bondchain.schemas.status import Status
from bondchain.schemas.submission import Submission, Tuning

CLUSTER_START_S = 1.2  # What a cluster costs before it is any faster than this process,
CLUSTER_RUN_S = 0.15  # and what each run on it costs. Both are measured in journal/cores/small-runs.md.
PACE_WINDOW_S = 0.02
SHOW_EVERY_S = 0.25
RUNS_AT_ONCE = 32  # Of a sweep. More would only wait in the queue.
POINTS_TIME_SHARE = 0.05  # Passing on the series costs more as it grows, so it is done less often.

OnPoints = Callable[[Result], object]


@cache
def library_versions() -> dict[str, str]:
    return {name: version(name) for name in ("bondchain", "numpy")}


def is_at_largest_cap(status: Status) -> bool:
    """Only then is the series so far sure to be that of the result."""
    return status.ladder is None or status.max_bond == status.ladder.max_bond


class _TooSlow(Exception):
    """A cluster would finish sooner, even though it must be started first."""


class _GateTime:
    """The CPU time that gates or readings have lately taken.

    A busy host does not count, as a cluster would be no faster on it.
    """

    def __init__(self) -> None:
        self._since = time.thread_time(), -math.inf
        self._last_two = 0.0, 0.0

    def time_for_s(self, left: float) -> float:
        """For so many as are left now. That number rises again with each rung of a ladder."""
        (since_s, was_left), now_s = self._since, time.thread_time()
        if left > was_left:
            self._since = now_s, left
        elif left < was_left and now_s - since_s >= PACE_WINDOW_S:
            self._since = now_s, left
            self._last_two = self._last_two[1], (now_s - since_s) / (was_left - left)
        return left * min(self._last_two)  # One slow window may be an import, or the garbage collector.


class Execution:
    """Some jobs, to be run once. `on_points` gets the result so far whenever a job's series has grown.

    Of a ladder, it gets only the series of the cap that gives the result.
    """

    def __init__(
        self,
        jobs: Sequence[JobDescription],
        display: Display,
        tuning: Tuning | None = None,
        on_points: OnPoints | None = None,
    ) -> None:
        self._jobs, self._display, self._on_points = jobs, display, on_points
        self._tuning = tuning or Tuning()
        self._began_s = time.monotonic()
        self._compiled: list[Compiled] = []
        self._results: list[Result | None] = [None] * len(jobs)
        self._run_ids: dict[int, str] = {}
        self._points_told = [0] * len(jobs)
        self._points_due_s = [0.0] * len(jobs)
        self._cancelled = threading.Event()
        self._has_own_cluster = False  # Which then runs the same release, and need not check our programs.

    def cancel(self) -> None:
        """From any thread."""
        self._cancelled.set()

    def in_this_process(self, until: int | None = None) -> list[Result]:
        with self._programs():
            for at in range(len(self._jobs)):
                self._run_here(at, math.inf, until)
        return self._finished()

    def on_this_host(self, host: HostOptions) -> list[Result]:
        """Unless a cluster was asked for, jobs run in this process for as long as that looks quicker."""
        is_certain = (
            host != HostOptions() or self._tuning != Tuning() or any(job.is_large for job in self._jobs)
        )
        with ExitStack() as stack:
            # It starts as we compile.
            cluster = stack.enter_context(HostCluster(host)) if is_certain else None
            stack.enter_context(self._programs(cluster.identity if cluster else None))
            if cluster is None:
                with suppress(_TooSlow):
                    for at in range(len(self._jobs)):
                        self._run_here(at, CLUSTER_RUN_S + CLUSTER_START_S / (len(self._jobs) - at))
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
            if not (self._run_ids or any(self._results)):
                raise error
            self._display.say(f"still waiting: {error}", "yellow")

        try:
            with self._programs():
                self._run_on(client, secrets.token_hex(12), on_submitted, on_outage, keep)
        finally:
            with suppress(Unreachable):
                for run in () if keep else self._run_ids.values():
                    with suppress(BadInput):  # It has ended already.
                        client.cancel(run)
                    client.delete(run)
        return self._finished()

    @contextmanager
    def _programs(self, identity: str | None = None) -> Iterator[None]:
        """Jobs that can be resumed have an `identity`, so that they choose the same seed again."""
        self._jobs = seeded(self._jobs, identity or secrets.token_hex())
        with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
            with self._display.compiling():
                self._compiled = compile_jobs(self._jobs, Path(scratch))
            yield

    def _run_here(self, at: int, patience_s: float, until: int | None = None) -> None:
        """Give up once the gates or the readings that are left would take longer than `patience_s`."""
        job, compiled, points = self._jobs[at], self._compiled[at], list[Point]()
        gate_count = compiled.header.gate_count if until is None else until
        gates, readings, shown_s = _GateTime(), _GateTime(), time.monotonic()

        def on_gate(done: int, sites: Sequence[Site]) -> None:
            nonlocal shown_s
            if gates.time_for_s(gate_count - done) > patience_s:
                raise _TooSlow
            if time.monotonic() - shown_s > SHOW_EVERY_S:
                self._check_cancelled()
                shown_s, bond = time.monotonic(), max(len(site.schmidt) for site in sites)
                before, others = self._gates_apart_from([at])
                error = sum(site.discarded for site in sites)
                self._display.update(before + done, others + gate_count, bond, error)
                if not job.ladder:
                    self._display.warn_of_truncation(sum(map(pessimistic_log_of, sites)))

        def on_reading(left: float) -> None:
            self._check_cancelled()
            if readings.time_for_s(left) > patience_s:
                raise _TooSlow

        def on_point(point: Point) -> None:
            points.append(point)
            self._tell_points(
                at, lambda: assemble(compiled.header, job.truncation, job.request, points, own_arithmetic())
            )

        def on_ladder_point(climb: Climb, so_far: Callable[[], Result]) -> None:
            self._display.tell_of_climb("", job.ladder, climb)
            if climb.next_cap == job.truncation.max_bond:
                self._tell_points(at, so_far)

        self._check_cancelled()
        start = load_state(job.start_state, compiled.header) if job.start_state else None
        if job.ladder:
            run = partial(climb_reference, ladder=job.ladder, on_point=on_ladder_point)
        else:
            run = partial(run_reference, on_point=on_point)
        with compiled.path.open("rb") as file:
            program = Program(file)
            if until is not None and (job.save_state or job.ladder) and not is_users_state(program, until):
                raise BadInput(
                    f"the circuit never has the state at gate index {until:,}, so there is none to save or "
                    "to give error bars for: the compiler fuses and moves gates.",
                    "end the circuit where you want it, or give a gate index of a series by --at-barriers.",
                )
            run = partial(run, on_gate=on_gate, on_reading=on_reading)
            result, sites = run(program, job.truncation, job.request, start=start, until=until)
        if job.save_state:
            save_state(job.save_state, sites)
        self._finish(at, result)

    def _run_on(
        self,
        client: Client,
        key: str,
        on_submitted: Callable[[str], None],
        on_outage: Callable[[Unreachable], None],
        keep: bool = True,
    ) -> None:
        """Submit the jobs that are left, and follow them side by side."""
        while left := [at for at, result in enumerate(self._results) if result is None][:RUNS_AT_ONCE]:
            try:
                for at in left:
                    self._check_cancelled()
                    if at not in self._run_ids:
                        on_submitted(self._submit(at, client, key))
                statuses = {at: client.status(self._run_ids[at], wait_s=0.2 * (at == left[0])) for at in left}
                self._display.show(*statuses.values(), others=self._gates_apart_from(left))
                for at, status in statuses.items():
                    self._follow(at, client, status)
                    if self._results[at] and not keep:
                        client.delete(self._run_ids.pop(at))
            except Unreachable as error:
                on_outage(error)

    def _submit(self, at: int, client: Client, key: str) -> str:
        job = self._jobs[at]
        submission = Submission(
            f"{key}-{at + 1}" if at else key,
            job.name,
            job.truncation,
            job.request,
            self._tuning,
            keep_state=bool(job.save_state),
            ladder=job.ladder,
            freshly_compiled=self._has_own_cluster,
        )
        self._run_ids[at] = client.submit(self._compiled[at].path, submission, job.start_state)
        return self._run_ids[at]

    def _follow(self, at: int, client: Client, status: Status) -> None:
        if status.stale:
            return
        if status.state in ("failed", "cancelled"):
            raise RunFailed(status.reason or f"run {status.run} was cancelled")
        if status.state == "done":
            result, timeline = client.result(status.run), client.timeline(status.run)
            if folder := self._jobs[at].save_state:
                client.save_state(status.run, folder)
            self._finish(at, result, timeline)
        elif status.point_count > self._points_told[at] and is_at_largest_cap(status):
            self._tell_points(at, lambda: client.result(status.run, partial=True))

    def _finish(self, at: int, result: Result, timeline: Sequence[Frame] = ()) -> None:
        job = self._jobs[at]
        origin = Origin(job.name, str(job.start_state or ""), library_versions())
        self._results[at] = result.with_origin(origin, timeline)
        self._points_due_s[at] = 0.0
        self._tell_points(at, lambda: result)

    def _tell_points(self, at: int, fetch: Callable[[], Result]) -> None:
        """No point is told twice, even if the job is begun again elsewhere."""
        began_s = time.monotonic()
        if not (self._on_points and self._jobs[at].request.wants_series) or began_s < self._points_due_s[at]:
            return
        result = fetch()
        is_of_last_rung = self._results[at] or result.settings.max_bond == self._jobs[at].truncation.max_bond
        if is_of_last_rung and result.series and len(result.series) > self._points_told[at]:
            self._points_told[at] = len(result.series)
            self._on_points(result)
        self._points_due_s[at] = began_s + (time.monotonic() - began_s) / POINTS_TIME_SHARE

    def _gates_apart_from(self, running: list[int]) -> tuple[int, int]:
        """How many gates the other jobs have had, and how many they have."""
        counts = [compiled.header.gate_count for compiled in self._compiled]
        done = sum(count for count, result in zip(counts, self._results, strict=True) if result)
        return done, sum(counts) - sum(counts[at] for at in running)

    def _check_cancelled(self) -> None:
        if self._cancelled.is_set():
            raise RunFailed("the run was cancelled")

    def _finished(self) -> list[Result]:
        self._display.finish()
        wall_s = time.monotonic() - self._began_s
        return [
            replace(result, timing=replace(result.timing, compile_s=compiled.compile_s, wall_s=wall_s))
            for result, compiled in zip(self._results, self._compiled, strict=True)
            if result
        ]
