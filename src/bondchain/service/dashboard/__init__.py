"""The dashboard's files. They hold no data and need no token: the page asks the API as any client does."""

from importlib.resources import files
from pathlib import PurePath

from starlette.requests import Request
from starlette.responses import Response
from starlette.routing import Route

from bondchain.schemas.refusals import NotFound

MEDIA_TYPES = {".html": "text/html", ".css": "text/css", ".js": "text/javascript", ".svg": "image/svg+xml"}
HEADERS = {
    # With no trusted type allowed, the browser refuses to parse any string as markup.
    "Content-Security-Policy": "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'; trusted-types 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-cache",
}


def routes() -> list[Route]:
    known = {each.name: each for each in files(__name__).iterdir() if each.name.endswith(tuple(MEDIA_TYPES))}

    def serve(request: Request) -> Response:
        if (name := request.path_params.get("name", "index.html")) not in known:
            raise NotFound("the dashboard has no such file")
        return Response(known[name].read_bytes(), 200, HEADERS, MEDIA_TYPES[PurePath(name).suffix])

    return [Route("/", serve), Route("/dashboard/{name}", serve)]
