"""A stranger with no key, who holds as many connections as it can."""

import itertools
import resource
import socket
import threading
from collections import deque
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

import psutil

VICTIMS_FILES = 1024  # What each process may have open meanwhile, so that a small flood is enough.
HELD_FOR_EACH_PORT = 1200
CALL_EVERY_S = 0.002


@contextmanager
def flood(addresses: Sequence[tuple[str, int]], victims: Sequence[psutil.Process]) -> Iterator[None]:
    """It is at its height on entry. Half of its callers are silent, and half begin TLS and then stall."""
    held, is_over = deque[socket.socket](), threading.Event()
    openings = itertools.cycle([b"", b"\x16\x03\x01\x10\x00\x01"])

    def call_each() -> None:
        opening = next(openings)
        for address in addresses:
            with suppress(OSError):
                held.append(link := socket.create_connection(address, 0.1))
                link.send(opening)
        while len(held) > HELD_FOR_EACH_PORT * len(addresses):
            held.popleft().close()

    def keep_calling() -> None:
        while not is_over.wait(CALL_EVERY_S):
            call_each()

    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    limits = {victim: victim.rlimit(resource.RLIMIT_NOFILE) for victim in victims}
    for victim, (_, hard) in limits.items():
        victim.rlimit(resource.RLIMIT_NOFILE, (VICTIMS_FILES, hard))
    for _ in range(HELD_FOR_EACH_PORT):
        call_each()
    (caller := threading.Thread(target=keep_calling)).start()
    try:
        yield
    finally:
        is_over.set()
        caller.join()
        for link in held:
            link.close()
        for victim, limit in limits.items():
            with suppress(psutil.NoSuchProcess):
                victim.rlimit(resource.RLIMIT_NOFILE, limit)
