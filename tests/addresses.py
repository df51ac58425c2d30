"""Loopback addresses that no other test on this host has, for clusters whose ports are fixed."""

import random
import socket
from contextlib import suppress


def own_subnet() -> str:
    """The first three numbers of an address. They are claimed as ports are, until this process ends."""
    draw = random.SystemRandom()
    while True:
        subnet = f"127.{draw.randrange(1, 201)}.{draw.randrange(255)}"  # tests/release has 127.201.1.
        with socket.socket(socket.AF_UNIX) as claim, suppress(OSError):
            claim.bind(f"\0bondchain-subnet-{subnet}")
            claim.detach()
            return subnet
