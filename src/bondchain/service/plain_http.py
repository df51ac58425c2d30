"""Keeping tokens from whoever takes the port of a stopped cluster that speaks plain HTTP.

Our client first has the server prove itself: see client/proof.py. The dashboard cannot, as its code comes
from the same port. So it keeps only a session key, which is worthless once this process has left the port.
"""

from contextlib import suppress

import msgspec
from starlette.concurrency import run_in_threadpool
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route

from bondchain.config.keys import load_tls
from bondchain.errors import BadInput
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.schemas import answers
from bondchain.schemas.refusals import Refused
from bondchain.service.http.routing import JSON, token_of
from bondchain.service.tokens import Tokens


class Prover:
    def __init__(self, tokens: Tokens, process: CoordinatorProcess) -> None:
        self._tokens, self._port = tokens, process.settings.api_port
        self._has_moved = process.config.moved_path.exists()
        self._authority = ""
        with suppress(BadInput):
            self._authority = load_tls(process.config, "api").ca.read_text() if self._has_moved else ""

    async def proof(self, token_id: str, challenge: str, port: int) -> tuple[str, str]:
        """With the authority that it covers, if any. `port` is that of the client's URL.

        Raises Unauthorised, Refused or NotLeader.
        """
        if self._has_moved and port != self._port:  # Whoever has an old port could be passing the call on.
            raise Refused("this cluster has had another port, so it proves itself only at its present one")
        tokens = self._tokens
        digest = tokens.known_digest(token_id) or await run_in_threadpool(tokens.stored_digest, token_id)
        authority = self._authority if challenge.startswith(answers.KNOWS_TLS) else ""
        return answers.proof_of(digest, challenge, port, authority), authority


def session_route(tokens: Tokens) -> Route:
    """The token is checked whenever its key is used. So signing in works even while nobody leads."""

    async def session(request: Request) -> Response:
        if request.method == "DELETE":
            tokens.end_session(token_of(request))
            return Response(status_code=204)
        body = msgspec.json.encode({"key": tokens.session_key(token_of(request))})
        return Response(body, headers={"Cache-Control": "no-store"}, media_type=JSON)

    return Route("/session", session, methods=["GET", "DELETE"])
