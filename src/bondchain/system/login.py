"""Which login is at the other end of a connection within this host.

A one-host cluster speaks plain HTTP on the loopback address. While it is down, any login can listen on its
port and wait for tokens. No certificate tells the two apart, but Linux lists the owner of every socket.
"""

import sys
from collections.abc import Iterator
from contextlib import suppress
from ipaddress import IPv4Address, IPv6Address, ip_address
from pathlib import Path
from socket import socket

_LISTENING = "0A"
_ALL_USERS_MAPPED = ["0", "0", "4294967295"]  # In a container, the numbers of users are not the host's.


def peer_owners(link: socket) -> Iterator[int]:
    """The user id of whoever listens where `link` leads, and of whoever holds its other end.

    Listeners come first. Both matter: the other end has no owner until it is accepted, and whoever has
    accepted it can stop listening. Yields nothing if the system does not say.
    """
    with suppress(OSError):
        (peer_host, peer_port), own_port = link.getpeername()[:2], link.getsockname()[1]
        if Path("/proc/self/uid_map").read_text().split() != _ALL_USERS_MAPPED:
            return
        for table in ("tcp", "tcp6"):
            with Path("/proc/net", table).open() as lines:
                for line in lines:
                    # Addresses are written as HOST:PORT, in hex.
                    _, local, remote, state, _, _, _, uid, *_ = line.split()
                    if not local.endswith(f":{peer_port:04X}"):
                        continue
                    address = _address(local.partition(":")[0])
                    if state == _LISTENING:
                        if address == ip_address(peer_host):
                            yield int(uid)
                            return  # Nobody else can listen there. This spares reading the whole table.
                        if address.is_unspecified:
                            yield int(uid)
                    elif remote.endswith(f":{own_port:04X}"):
                        yield int(uid)


def _address(digits: str) -> IPv4Address | IPv6Address:
    """The kernel prints it as words of 32 bits, in the processor's order of bytes."""
    words = (int(digits[at : at + 8], 16).to_bytes(4, sys.byteorder) for at in range(0, len(digits), 8))
    address = ip_address(b"".join(words))
    return getattr(address, "ipv4_mapped", None) or address
