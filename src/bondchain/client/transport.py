"""Going over to TLS, at the same port, when a server has asked for that with its proof (proof.py)."""

import socket
import ssl
from contextlib import suppress

import httpx

from bondchain.client.proof import WantsTls

_LIMITS = httpx.Limits(max_connections=None, keepalive_expiry=2.0)
# A firewall may close only the far end of a call's connection. Our probes take another, and would not tell.
# So the kernel asks on this one. If it hears nothing at all, it gives up after a minute.
_KEEP_ALIVE = [
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    (socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 5),
    (socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 5),
    (socket.IPPROTO_TCP, socket.TCP_KEEPCNT, 11),
]


class Transport(httpx.HTTPTransport):
    def __init__(self, trust: ssl.SSLContext) -> None:
        super().__init__(trust, limits=_LIMITS, socket_options=_KEEP_ALIVE)
        self._encrypted: dict[bytes, httpx.HTTPTransport] = {}  # By host and port.

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        place = request.url.netloc
        if transport := self._encrypted.get(place):
            with suppress(httpx.ConnectError):  # Nothing was sent. The cluster may have new keys.
                return transport.handle_request(_over_tls(request))
            self._encrypted.pop(place, None)
        try:
            return super().handle_request(request)
        except WantsTls as wish:
            trust = ssl.create_default_context(cadata=wish.authority)
        transport = httpx.HTTPTransport(trust, limits=_LIMITS, socket_options=_KEEP_ALIVE)
        return self._encrypted.setdefault(place, transport).handle_request(_over_tls(request))

    def close(self) -> None:
        super().close()
        for each in list(self._encrypted.values()):
            each.close()


def _over_tls(request: httpx.Request) -> httpx.Request:
    """A tunnel may begin at any address, and each certificate of ours is good for localhost."""
    extensions = {"timeout": request.extensions["timeout"], "sni_hostname": "localhost"}
    url = request.url.copy_with(scheme="https", port=request.url.port or 80)
    return httpx.Request(
        request.method, url, headers=request.headers, stream=request.stream, extensions=extensions
    )
