"""A process that runs small members for runtime/members.py, and first compiles those that are points.

It can reach no files but our code. It trusts its parent, and gets pickles. The parent takes only data.
"""

import os
import pickle
import socket
import traceback
from contextlib import suppress
from functools import lru_cache
from multiprocessing.connection import Connection

from msgspec import msgpack

from bondchain.circuit.sandbox.confinement import confine_to
from bondchain.circuit.shape import with_program
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.reference.loop import own_arithmetic
from bondchain.reference.members import MemberRunner, WorkerReply
from bondchain.results.members import ListedCircuit, check_still_small
from bondchain.system.children import die_when_closed

IDLE_S = 60.0  # Then it ends, and gives its memory back.

_runner_for = lru_cache(maxsize=1)(MemberRunner)


def main() -> None:
    lifeline = socket.socket(fileno=0)
    _, descriptors, _, _ = socket.recv_fds(lifeline, 1, 1)
    die_when_closed(lifeline)
    parent, arithmetic = Connection(descriptors[0]), own_arithmetic()  # While files are in reach.
    confine_to(None)
    # By default a worker would take the core of the parent that wakes it, while others wait for their work.
    with suppress(OSError):
        os.sched_setscheduler(0, os.SCHED_BATCH, os.sched_param(0))
    while parent.poll(IDLE_S):
        reply = _run(*pickle.loads(parent.recv_bytes()))
        reply.arithmetic = arithmetic
        parent.send_bytes(msgpack.encode(reply))


def _run(circuits: list[ListedCircuit], truncation: Truncation) -> WorkerReply:
    runner = _runner_for(truncation)

    def result_of(circuit: ListedCircuit) -> bytes:
        compiled = with_program(circuit)
        if circuit.shape:
            check_still_small(compiled, truncation)
        return msgpack.encode(runner.run(compiled))

    try:
        return WorkerReply(list(map(result_of, circuits)))
    except BadInput as error:
        return WorkerReply(failure=("refusal", str(error)))
    except MemoryError as error:
        return WorkerReply(failure=("memory", str(error)))
    except Exception as error:
        return WorkerReply(failure=("bug", f"{error!r}\n{traceback.format_exc()}"))


if __name__ == "__main__":
    with suppress(EOFError, ConnectionError):  # The parent has gone.
        main()
