"""Running one small member of a list, whole and on this thread, with the bits of the reference.

Threads of one process share the interpreter. A member's gates go through the native loop, which needs none
of it, but opening its program and planning its reading do. Threads that all want the interpreter hand it to
each other at every call into C, and together are several times slower than one. So members begin in turn:
each waits until the one before has ended, or has had long enough to be well into its arithmetic. Tiny members
then run one at a time, and larger ones on as many cores as the interpreter can feed.
"""

import io
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from bondchain.mps.gate import Truncation
from bondchain.mps.program import Program
from bondchain.mps.site import Site
from bondchain.mps.tiles import TilePace, run_to_end
from bondchain.reference.loop import run_job, run_reference
from bondchain.results.members import ListedCircuit
from bondchain.results.policies import policy_for
from bondchain.results.result import Result

HEAD_START_S_PER_SITE = 1.5e-4  # About twice what a member needs of the interpreter.
PACE = TilePace(1.0, 1.0, 1.0, 1.0, 0)  # No other thread waits for these sites.


class _Turnstile:
    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._last_has_ended, self._next_at_s = threading.Event(), 0.0

    @contextmanager
    def turn(self, head_start_s: float) -> Iterator[None]:
        with self._lock:
            self._last_has_ended.wait(max(0.0, self._next_at_s - time.monotonic()))
            self._last_has_ended = has_ended = threading.Event()
            self._next_at_s = time.monotonic() + head_start_s
        try:
            yield
        finally:
            has_ended.set()


_turnstile = _Turnstile()


def run_member(circuit: ListedCircuit, truncation: Truncation) -> Result:
    program = Program(io.BytesIO(circuit.data))
    with _turnstile.turn(HEAD_START_S_PER_SITE * program.site_count):
        if circuit.ladder:
            policy = policy_for(circuit.ladder, truncation)
            return run_job(program, policy, circuit.request, run_layers=_in_tiles)[0]
        return run_reference(program, truncation, circuit.request, run_layers=_in_tiles)[0]


def _in_tiles(program: Program, sites: Sequence[Site], truncation: Truncation, layer: int) -> list[Site]:
    return run_to_end(program, sites, truncation, PACE, layer)
