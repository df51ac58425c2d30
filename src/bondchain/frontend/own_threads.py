"""Running a short job on several threads of the caller's process. A cluster would take a second to start.

The caller's thread works too, and calls in the others only once there is enough to share. They share whole
gates and steps of readings, and never the kernel's own pool, whose threads a fork of the caller would lack.
"""

import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from typing import Self, TypeVar

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tiles import Spent, TileLoop, TilePace, run_to_end
from bondchain.readout.in_passing import PassingSeries
from bondchain.readout.point import Point
from bondchain.readout.reading import Reader
from bondchain.readout.step_queue import StepQueue
from bondchain.readout.steps import Step, StepDone
from bondchain.system.threads import OptionalThreads

MOST_THREADS = 8  # Python's part of so short a job would leave more of them idle.
PACE = TilePace(0.01, 2e-4, 1e-3, 1.0, 0)
SERIES_PACE = TilePace(0.05, 2e-4, 1e-3, 1.0, 0)  # Of helpers, while the caller's thread makes points.
NAP_S = 2e-4  # Of a thread that waits for the gates of the others.
SHARED_STEP_S = 3e-3  # A shorter step of a reading is mostly Python's.

Returned = TypeVar("Returned")


class OwnThreads:
    """`run_layers` and `read` take the place of the reference's own, and give its bits."""

    def __init__(self, count: int, on_gates: Callable[[int], None], is_one_run: bool = False) -> None:
        """`on_gates` gets the number that the program has had so far, on one thread at a time.
        If it raises, no thread begins another gate.

        If it `is_one_run` to the end, a local series is read in passing, and its points are given afterwards.
        """
        self._is_one_run = is_one_run
        self._reader: Reader | None = None  # Once it is known to allow that.
        self._points: dict[int, Point] = {}
        self._all_count, self._count, self._on_gates = count, min(count, MOST_THREADS), on_gates
        self._helpers = OptionalThreads(count)  # It starts none until one is needed.
        self._began_s = time.monotonic(), time.thread_time()
        self._cpu_s = {threading.get_ident(): self._began_s[1]}  # Of each thread, as it last told.

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._helpers.shutdown(cancel_futures=True)

    def clock_s(self) -> float:
        """The time so far. On a busy host it is the CPU time, since a cluster would be no faster there."""
        wall_s, cpu_s = self._began_s
        self._cpu_s[threading.get_ident()] = time.thread_time()
        return min(time.monotonic() - wall_s, sum([*self._cpu_s.values()]) - cpu_s)

    def run_layers(
        self, program: Program, sites: Sequence[Site], truncation: Truncation, layer: int
    ) -> list[Site]:
        if self._points:
            return list(sites)
        series = self._reader and PassingSeries(self._reader, program, truncation, layer)
        loop, tasks = series.loop if series else TileLoop(program, truncation, 1), list[Future[None]]()
        tallies = [Spent(gate_count=sum(site.clock for site in sites) // 2)]  # One for each thread's stay.

        count, pace = (self._all_count, SERIES_PACE) if series else (self._count, PACE)

        telling, objections = threading.Lock(), list[Exception]()

        def tell_of_gates() -> None:
            """Helpers tell too, since bonds may grow manyfold while the caller's thread is in one gate."""
            with telling:
                try:
                    if not objections and (gates_done := sum(each.gate_count for each in tallies)):
                        self._on_gates(gates_done)
                except Exception as objection:
                    objections.append(objection)
                    loop.call_back(range(program.site_count))

        def nap_if_idle() -> None:
            if loop.counts.tiles and not loop.counts.ready:
                time.sleep(NAP_S)

        def help_out(spent: Spent) -> None:
            while (loop.counts.ready or loop.counts.tiles) and not objections:
                spent.modelled_s = 0
                self._timed(partial(loop.advance, pace, spent, most_sites=0))
                tell_of_gates()
                nap_if_idle()

        def should_pause() -> bool:
            tell_of_gates()
            if objections:
                raise objections[0]
            for ended in [each for each in tasks if each.done()]:
                tasks.remove(ended)
                ended.result()
            for _ in range(min(count, loop.counts.ready) - 1 - len(tasks)):
                if task := self._helpers.offer(partial(help_out, spent := Spent())):
                    tallies.append(spent)
                    tasks.append(task)
            if series:
                series.make_points()
            nap_if_idle()
            return False

        run = partial(run_to_end, program, sites, truncation, PACE)
        try:
            if not series:
                return run(layer, should_pause, loop, tallies[0])
            sites = run(program.depth, should_pause, loop, tallies[0], series.offer)
            wait(tasks)
            self._points, self._reader = series.all_points(), None
            return sites
        finally:
            loop.call_back(range(program.site_count))
            wait(tasks)

    def read(
        self, reader: Reader, layer: int, sites: Sequence[Site], on_step: Callable[[float], None]
    ) -> Point:
        if point := self._points.pop(layer, None):
            return point
        if self._is_one_run and reader.is_local and not reader.resting_sites and layer == reader.layers[0]:
            self._reader = reader
        queue, tasks = StepQueue(reader, range(reader.site_count)), dict[Future[StepDone], Step]()
        queue.add_bra(enumerate(reader.bra))
        queue.add(reader.begin_all(layer, sites))
        while True:
            if queue.ready_count and len(tasks) < self._count and not any(map(Future.done, tasks)):
                step = queue.take()
                if self._count > 1 and reader.reading(step.piece.purpose, layer).cost_s(step) > SHARED_STEP_S:
                    tasks[self._helpers.submit(self._timed, partial(reader.run, step))] = step
                    continue
                done = reader.run(step)
            else:
                assert tasks, "the reading is stuck"
                task = wait(tasks, return_when=FIRST_COMPLETED).done.pop()
                step, done = tasks.pop(task), task.result()
            queue.finish(step, done)
            on_step(reader.reading(step.piece.purpose, layer).progress(step, done))
            if done.point:
                return done.point

    def _timed(self, work: Callable[[], Returned]) -> Returned:
        returned = work()
        self._cpu_s[threading.get_ident()] = time.thread_time()
        return returned
