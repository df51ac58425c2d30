"""Typed functions as HTTP endpoints. One signature gives both the checks and the OpenAPI description.

    def change(caller: Caller, run: RunId, body: Change, stale: bool = False) -> Status

`caller` asks for a token, `body` is JSON, `request` is the raw request, and any other parameter comes from
the path or the query. Plain functions run on a thread. No byte of a body is read before the token is checked.

A caller can make a call last, and its token may be revoked meanwhile. So the token is checked again after the
body and before a large answer is sent. An endpoint that waits by itself calls `check_token_again`.
"""

import inspect
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any, TypeVar, get_type_hints

import msgspec
from starlette.concurrency import run_in_threadpool
from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route
from starlette.types import ASGIApp

from bondchain.errors import BadInput
from bondchain.protocol.leader.commands import Ticket
from bondchain.runtime.tickets import read_ticket
from bondchain.schemas.answers import FIRST_TICKET_HEADER, TICKET_HEADER, Caller, Problem, WaitingCaller
from bondchain.schemas.refusals import CODES, Busy, Forbidden, NotLeader, TooLarge, Unauthorised
from bondchain.service.http.large_answers import LargeAnswers
from bondchain.system.shortage import as_json
from bondchain.system.strict_json import decode_strictly

BODY_BYTES = 2**16
JSON = "application/json"
_REFERENCE = "#/components/schemas/{name}"

Function = TypeVar("Function", bound=Callable[..., Any])
Identify = Callable[[str, bool], Caller]  # Given a token, and whether a stale copy of the store will do.
FullId = Callable[[str, bool], Awaitable[str]]  # Given the id in a URL, and the same.
Schema = Callable[[Any], dict[str, Any]]  # The JSON schema of a type.


@dataclass
class Endpoint:
    path: str
    function: Callable[..., Any]
    refusals: tuple[type[Exception], ...] = ()  # Beyond those that follow from the rest.
    operator_only: bool = False
    any_coordinator: bool = False  # Otherwise only the leader answers, unless the query says `stale`.
    gives_progress: bool = False  # Otherwise a `WaitingCaller` is only told why it waits.
    large: bool = False  # Its answer may be large, so each caller's requests take turns.
    # Of a large one. While this stays equal for a caller and a run, an answer serves for their next try too.
    version: Callable[[Caller, str], object] | None = None
    media_type: str = JSON  # With another, the function makes the response itself.
    encodes: Any = None  # If it makes a JSON response itself: the type of what is in it.
    form: Mapping[str, Any] | None = None  # The parts of a multipart body, and their types.

    @cached_property
    def hints(self) -> dict[str, Any]:
        return get_type_hints(self.function, include_extras=True)

    @cached_property
    def parameters(self) -> list[str]:
        """The names of those that come from the path or the query."""
        return [name for name in self.hints if name not in ("caller", "body", "request", "return")]


class Api:
    def __init__(self, identify: Identify, full_id: FullId | None = None) -> None:
        self._identify, self._full_id = identify, full_id
        self._endpoints: dict[str, dict[str, Endpoint]] = defaultdict(dict)  # By path, then by method.
        self._large_answers = LargeAnswers()

    def endpoint(
        self, method: str, path: str, *refusals: type[Exception], **options: Any
    ) -> Callable[[Function], Function]:
        """A decorator that adds a function to the API. The options are fields of `Endpoint`."""

        def add(function: Function) -> Function:
            self._endpoints[path][method] = Endpoint(path, function, refusals, **options)
            return function

        return add

    def routes(self) -> list[Route]:
        return [
            Route(path, partial(self._serve, methods), methods=list(methods))
            for path, methods in self._endpoints.items()
        ]

    def describe(self, info: Mapping[str, str]) -> dict[str, Any]:
        """The OpenAPI 3.1 description."""
        types: list[Any] = []

        def schema(kind: Any) -> dict[str, Any]:
            types.append(kind)
            return msgspec.json.schema_components([kind], ref_template=_REFERENCE)[0][0]

        paths = {
            path: {method.lower(): _describe(endpoint, schema) for method, endpoint in methods.items()}
            for path, methods in self._endpoints.items()
        }
        components = {
            "schemas": msgspec.json.schema_components(types, ref_template=_REFERENCE)[1],
            "securitySchemes": {"token": {"type": "http", "scheme": "bearer"}},
        }
        return {"openapi": "3.1.0", "info": info, "paths": paths, "components": components}

    async def _serve(self, methods: dict[str, Endpoint], request: Request) -> ASGIApp:
        endpoint = methods.get(request.method) or methods["GET"]  # Starlette lets HEAD in wherever GET is.
        given = {**request.query_params, **request.path_params}
        arguments: dict[str, Any] = {"request": request} if "request" in endpoint.hints else {}
        if "caller" not in endpoint.hints:
            with suppress(Unauthorised, NotLeader):  # A token is not needed, but protects the connection.
                await self._authenticate(request, stale=False)
        else:
            stale = endpoint.any_coordinator or ("stale" in endpoint.hints and "stale" in given)
            caller = await self._authenticate(request, stale)
            if isinstance(caller, WaitingCaller) and not endpoint.gives_progress:
                raise NotLeader(caller.why)
            if endpoint.operator_only and not caller.operator:
                raise Forbidden("only an operator may do this")
            arguments["caller"] = caller
        for name in given.keys() & endpoint.parameters:
            try:
                arguments[name] = msgspec.convert(given[name], endpoint.hints[name], strict=False)
            except msgspec.ValidationError as error:
                raise BadInput(f"{name} cannot be {given[name][:60]!r}: {error}.") from None
        if self._full_id and "run" in arguments:
            arguments["run"] = await self._full_id(arguments["run"], arguments.get("stale", False))
        if "body" in endpoint.hints:
            arguments["body"] = decode(await _read_body(request), endpoint.hints["body"], "the body")
            await check_token_again(request)
        build = partial(_call, endpoint.function, arguments)
        if endpoint.large:
            question = None
            if endpoint.version:
                asked = {name: arguments.get(name) for name in endpoint.parameters}
                question = endpoint.path, asked, endpoint.version(caller, arguments["run"])
            check = partial(check_token_again, request)
            return self._large_answers.in_turn(caller.user, build, question, check)
        return await build()

    async def _authenticate(self, request: Request, stale: bool) -> Caller:
        identify = partial(self._identify, token_of(request), stale)
        caller = await _identified(identify, stale)
        request.state.connection.recognise(caller.user)
        request.state.identify_again = partial(_identified, identify, stale)
        return caller


def token_of(request: Request) -> str:
    scheme, _, token = request.headers.get("authorization", "").partition(" ")
    return token if scheme.lower() == "bearer" else ""


async def _identified(identify: Callable[[], Caller], may_block: bool) -> Caller:
    return await run_in_threadpool(identify) if may_block else identify()


async def check_token_again(request: Request) -> None:
    """Raises Unauthorised if the token has been revoked since the call began, or NotLeader."""
    if identify_again := getattr(request.state, "identify_again", None):
        await identify_again()


def ticket_of(request: Request, term_name: str) -> Ticket:
    """The ticket that the call has brought, or else one from when we first knew of it."""
    brought, first = request.headers.get(TICKET_HEADER), request.headers.get(FIRST_TICKET_HEADER, "")
    return read_ticket(brought, first, term_name) if brought else Ticket(request.state.connection.ticket)


async def _call(function: Callable[..., Any], arguments: dict[str, Any]) -> Response:
    if inspect.iscoroutinefunction(function):
        return _respond(await function(**arguments))
    return await run_in_threadpool(lambda: _respond(function(**arguments)))


def decode(raw: bytes, kind: Any, what: str, decoder: Callable[..., Any] = decode_strictly) -> Any:
    try:
        return decoder(raw, type=kind)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise BadInput(f"{what} is not valid: {str(error)[:300]}.") from None


async def _read_body(request: Request) -> bytes:
    body = b""
    async for chunk in request.stream():
        body += chunk
        if len(body) > BODY_BYTES:
            raise TooLarge(f"the body is larger than {BODY_BYTES:,} bytes")
    return body


def _respond(value: object) -> Response:
    if isinstance(value, Response):
        return value
    if value is None:
        return Response(status_code=204)
    return Response(as_json(value), media_type=JSON)


# The OpenAPI description.


def _describe(endpoint: Endpoint, schema: Schema) -> dict[str, Any]:
    hints = endpoint.hints

    def parameter(name: str) -> dict[str, Any]:
        in_path = f"{{{name}}}" in endpoint.path
        place = "path" if in_path else "query"
        return {"name": name, "in": place, "required": in_path, "schema": schema(hints[name])}

    operation = {
        "operationId": endpoint.function.__name__,
        "description": inspect.getdoc(endpoint.function) or "",
        "security": [{"token": []}] if "caller" in hints else [],
        "parameters": [parameter(name) for name in endpoint.parameters],
        "responses": _describe_responses(endpoint, schema),
    }
    if "body" in hints:
        operation["requestBody"] = {"required": True, "content": {JSON: {"schema": schema(hints["body"])}}}
    if endpoint.form:
        form = _describe_form(endpoint.form, schema)
        operation["requestBody"] = {"required": True, "content": {"multipart/form-data": form}}
    return operation


def _describe_responses(endpoint: Endpoint, schema: Schema) -> dict[str, Any]:
    responses: dict[str, Any] = {"204": {"description": "Done."}}
    if (answer := endpoint.encodes or endpoint.hints["return"]) is not type(None):
        content = {"schema": schema(answer)} if endpoint.media_type == JSON else {}
        responses = {"200": {"description": "The answer.", "content": {endpoint.media_type: content}}}
    for kind in sorted(_refusals(endpoint), key=CODES.__getitem__):
        problem = {JSON: {"schema": schema(Problem)}}
        responses[str(CODES[kind])] = {"description": kind.__doc__, "content": problem}
    return responses


def _describe_form(form: Mapping[str, Any], schema: Schema) -> dict[str, Any]:
    file = {"type": "string", "format": "binary"}
    files = {bytes: file, bytes | None: file, list[bytes]: {"type": "array", "items": file}}
    return {
        "schema": {
            "type": "object",
            "properties": {name: files.get(kind) or schema(kind) for name, kind in form.items()},
            "required": [name for name, kind in form.items() if kind not in (bytes | None, list[bytes])],
            "additionalProperties": False,
        },
        "encoding": {name: {"contentType": JSON} for name, kind in form.items() if kind not in files},
    }


def _refusals(endpoint: Endpoint) -> Iterable[type[Exception]]:
    yield from endpoint.refusals
    if "caller" in endpoint.hints:
        yield from (Unauthorised, NotLeader)
    if endpoint.operator_only:
        yield Forbidden
    if endpoint.large:
        yield Busy
    if endpoint.parameters:
        yield BadInput
    if "body" in endpoint.hints or endpoint.form:
        yield from (BadInput, TooLarge)
