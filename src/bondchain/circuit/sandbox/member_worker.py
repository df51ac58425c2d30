"""A process that runs small members for runtime/members.py, and first compiles those that are points.

It can reach no files but our code. It trusts its parent, and gets pickles. The parent takes only data.
"""

import math
import os
import pickle
import resource
import socket
import time
import traceback
from contextlib import suppress
from functools import lru_cache
from multiprocessing.connection import Connection

import numpy as np
import psutil

from bondchain.circuit.sandbox.confinement import Unconfined, confine_to
from bondchain.circuit.shape import with_program
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.reference.members import (
    NO_MEMORY_EXIT_CODE,
    NO_MORE_SHARDS,
    MemberRunner,
    TurnOrder,
    WorkerReply,
)
from bondchain.results.arithmetic import Scope
from bondchain.results.members import ListedCircuit, Paused
from bondchain.system.memory import free_unused_memory, or_as_before, total_bytes
from bondchain.system.shortage import is_for_lack_of_memory, packed

IDLE_S = 60.0  # Then it ends, and gives its memory back.
IDLE_WITH_STATE_S = 2.0  # Or this soon, if it holds a large start state, for which no run is then charged.
LOOK_EVERY_S = 0.02  # At the memory in use.
KEPT_BYTES = 2**25  # If more is in use after a turn, what has been freed is given back.
# The limit on address space stops a single step that takes far too much. It is looser than the turn's own
# limit, because libraries set aside space that they never use, and some would rather crash than do without.
SPARE_ADDRESS_BYTES = 2**28
LONGEST_GREETING_BYTES = 2**13  # A flag and a path, which has at most 4096.

_runner_for = lru_cache(maxsize=1)(MemberRunner)
_compiled = lru_cache(maxsize=1)(with_program)  # A point's next turn often comes to the same worker.


def main() -> None:
    control = socket.socket(fileno=0)
    greeting, descriptors, _, _ = socket.recv_fds(control, LONGEST_GREETING_BYTES, 1)
    if not descriptors:  # The node has died already.
        return
    parent, arithmetic = (
        Connection(descriptors[0]),
        own_arithmetic(Scope.COMPILER),
    )  # While files are in reach.
    limits, start_shards = _Limits(parent), tuple[bytes, ...]()
    is_trusted, keys_dir, refusal = greeting[0], greeting[1:], None
    try:
        confine_to(None, b"" if is_trusted else keys_dir)
    except Unconfined as error:  # The machine's fault, so it is told as ours, and the run goes elsewhere.
        refusal = None if is_trusted else WorkerReply(failure=("bug", str(error)))
    # By default a worker would take the core of the parent that wakes it, while others wait for their work.
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    while parent.poll(IDLE_WITH_STATE_S if sum(map(len, start_shards)) > KEPT_BYTES else IDLE_S):
        limits.lift()
        circuits, truncation, order, is_new_start = pickle.loads(parent.recv_bytes())
        if is_new_start:
            _runner_for.cache_clear()
            del start_shards  # The old state goes before the new one comes.
            start_shards = tuple(iter(parent.recv_bytes, NO_MORE_SHARDS))
        reply = refusal or _run(circuits, truncation, order._replace(start_shards=start_shards), limits)
        reply.arithmetic = arithmetic
        limits.lift()
        message = packed(reply)
        del circuits, order, reply
        limits.end_turn()  # First, since the parent needs room to take in a paused member.
        parent.send_bytes(message)
        del message


class _Limits:
    """Holds each turn to its time and its memory, and lets the parent know that it gets on."""

    def __init__(self, parent: Connection) -> None:
        np.ones((256, 256), complex) @ np.ones((256, 256), complex)  # BLAS takes its buffers at first use.
        self._parent, self._machine_bytes = parent, total_bytes()
        self._measure = or_as_before(psutil.Process().memory_info)
        self._idle, self._inherited = self._measure(), resource.getrlimit(resource.RLIMIT_AS)
        self._order, self._end_s, self._look_s, self._has_looked = TurnOrder(), math.inf, 0.0, False

    def begin_turn(self, order: TurnOrder) -> None:
        self._order, self._end_s, self._look_s = order, math.inf, time.monotonic() + LOOK_EVERY_S
        self._limit_address_space(order.memory_bytes)

    def is_time_up(self) -> bool:
        """The time counts from the first step, since compiling and loading may take longer than a turn."""
        now_s = time.monotonic()
        self._end_s = min(self._end_s, now_s + self._order.time_s)
        if now_s >= self._look_s:
            self._look_s, self._has_looked = now_s + LOOK_EVERY_S, True
            if self._used_bytes() > self._order.memory_bytes:
                raise MemoryError
            if self._end_s < math.inf:
                self._parent.send_bytes(b"")
        return now_s >= self._end_s

    def check_room(self, more_bytes: int) -> None:
        if more_bytes > KEPT_BYTES and self._used_bytes() + more_bytes > self._order.memory_bytes:
            raise MemoryError

    def lift(self) -> None:
        """Passing a message takes a few copies of a state, and must not fail for a limit of ours."""
        self._limit_address_space(self._machine_bytes)

    def end_turn(self) -> None:
        if self._has_looked and self._used_bytes() > KEPT_BYTES:
            free_unused_memory()
        self._order, self._has_looked = TurnOrder(), False

    def _limit_address_space(self, size_bytes: int) -> None:
        (soft, hard), wanted = self._inherited, self._idle.vms + size_bytes + SPARE_ADDRESS_BYTES
        resource.setrlimit(resource.RLIMIT_AS, (wanted if soft < 0 else min(wanted, soft), hard))

    def _used_bytes(self) -> int:
        return int(self._measure().rss - self._idle.rss)


def _run(
    circuits: list[ListedCircuit], truncation: Truncation, order: TurnOrder, limits: _Limits
) -> WorkerReply:
    runner: MemberRunner | None = None

    def outcome_of(circuit: ListedCircuit) -> bytes | Paused:
        nonlocal runner
        if order.only_compiles:
            return with_program(circuit).data
        runner = _runner_for(truncation, tuple(order.start_shards))
        runner.check_room = limits.check_room
        compiled = _compiled(circuit) if circuit.shape and not circuit.shots_apart else circuit
        outcome = runner.take_turn(compiled, order.bookmark, limits.is_time_up)
        return outcome if isinstance(outcome, Paused) else bytes(packed(outcome))

    limits.begin_turn(order)
    try:
        return WorkerReply(list(map(outcome_of, circuits)))
    except BadInput as error:
        return WorkerReply(failure=("refusal", str(error)))
    except Exception as error:
        if is_for_lack_of_memory(error):
            return WorkerReply(failure=("memory", ""), shot=runner.shot if runner else 0)
        return WorkerReply(failure=("bug", f"{error!r}\n{traceback.format_exc()}"))


if __name__ == "__main__":
    try:
        main()
    except (EOFError, ConnectionError):
        pass  # The parent has gone.
    except MemoryError:
        os._exit(NO_MEMORY_EXIT_CODE)
