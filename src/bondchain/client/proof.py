"""Over plain HTTP, the server must show that it knows a token before it is sent that token.

While a one-host cluster is down, any login can listen on its port. The kernel tells whose socket that is, but
not through a tunnel or in a user namespace. So each new connection begins with `GET /health`, with the
token's id and a fresh challenge. Only the cluster has the token's digest, from which the answer is made.
If the cluster has moved, whoever has its old port could pass that on. So it then asks for TLS.
"""

import hmac
import http.client
import os
import re
import secrets
import socket
from contextlib import closing, suppress
from urllib.parse import urlencode

import httpx
import msgspec

from bondchain.errors import BadInput
from bondchain.schemas import answers

# A token that somebody has made up may be short, and its id would then give it away.
_DRAWN_BY_US = re.compile(r"(bondchain_)?[\w-]{43}(\.uid\d+)?")
_LONGEST_ANSWER_BYTES = 2**14
_NOT_SENT = "Your token was not sent."


class WantsTls(Exception):
    def __init__(self, authority: str) -> None:
        self.authority = authority  # The certificate to trust, which the proof covers.


def demand_proof(link: socket.socket, request: httpx.Request, server_path: str, token: str) -> None:
    """Raises BadInput if the server is not to be trusted, and httpx's errors if it is worth trying again.

    Raises WantsTls if the token must not take this connection.
    """
    if not _DRAWN_BY_US.fullmatch(token):
        return
    challenge = answers.KNOWS_TLS + secrets.token_hex(24)
    digest, port = answers.digest_of(token), request.url.port or 80
    query = urlencode({"token_id": digest[: answers.TOKEN_ID_LENGTH], "challenge": challenge, "port": port})
    try:
        status, body = _get(link, request, f"{server_path}/health?{query}")
    except TimeoutError:
        raise httpx.ReadTimeout("", request=request) from None
    except (OSError, http.client.HTTPException) as error:
        raise httpx.ReadError(str(error), request=request) from None
    if status >= 500:
        raise httpx.ReadError("it cannot tell yet whether it knows this token", request=request)
    with suppress(msgspec.DecodeError, UnicodeError):
        said = msgspec.json.decode(body, type=answers.Health)
        expected = answers.proof_of(digest, challenge, port, said.authority)
        if hmac.compare_digest(said.proof.encode(), expected.encode()):
            if said.authority:
                raise WantsTls(said.authority)
            return
    place = request.url.netloc.decode()
    if status == 409:
        raise BadInput(
            f"this cluster has had another port before, so a tunnel or proxy at {place} "
            f"may lead through whoever has that one now. {_NOT_SENT}",
            "give the tunnel the cluster's present port at both ends, or use https with BONDCHAIN_CA.",
        )
    raise BadInput(
        f"the token is wrong, or it is not your cluster that answers at {place}. {_NOT_SENT}",
        "ask the operator whether the cluster is up, for its URL, and if need be for a new token.",
    )


def _get(link: socket.socket, request: httpx.Request, path: str) -> tuple[int, bytes]:
    """On the connection that the token will take. A proxy that keeps none open is called a second time."""
    timeout_s, address = request.extensions["timeout"]["read"], link.getpeername()[:2]
    with closing(http.client.HTTPConnection(request.url.host, request.url.port)) as connection:
        connection.sock = link.dup()
        connection.sock.settimeout(timeout_s)
        connection.request("GET", path)
        with connection.getresponse() as response:
            body = response.read(_LONGEST_ANSWER_BYTES)
            if response.length and len(body) < _LONGEST_ANSWER_BYTES:  # A read with a size does not raise it.
                raise http.client.IncompleteRead(body, response.length)
    if response.will_close and response.status == 200:
        with socket.create_connection(address, timeout_s) as fresh:
            os.dup2(fresh.fileno(), link.fileno(), inheritable=False)
    return response.status, body
