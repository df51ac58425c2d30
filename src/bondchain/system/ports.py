"""Choosing ports that no other cluster on this host will choose.

A port is chosen a second before its process binds it, and is free again whenever that process restarts. If a
second cluster took it meanwhile, it would get the first one's calls. So each port is also *claimed*, by a
Unix socket with an abstract name. Only one socket can have a name, and it goes with its last process.
"""

import random
import socket
from contextlib import suppress
from typing import Self

PORTS = range(10_000, 32_000)  # Below those that the system hands out, so that they stay free.


class PortClaims:
    """They last until the `with` block ends, or for as long as any process has their `descriptors`."""

    def __init__(self) -> None:
        self._claims: list[socket.socket] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for claim in self._claims:
            claim.close()

    @property
    def descriptors(self) -> list[int]:
        return [claim.fileno() for claim in self._claims]

    def take(self, preferred: int | None = None) -> int:
        """Claim a port that is free on the loopback address."""
        port = preferred or random.SystemRandom().choice(PORTS)
        while True:
            with socket.socket(socket.AF_UNIX) as claim, suppress(OSError):
                claim.bind(f"\0bondchain-port-{port}")
                socket.create_server(("127.0.0.1", port)).close()
                self._claims.append(claim.dup())
                return port
            port = random.SystemRandom().choice(PORTS)
