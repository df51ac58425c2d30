"""Which servers a client may send its token to."""

import os
import ssl
from collections.abc import Sequence
from pathlib import Path
from socket import socket
from urllib.parse import quote

import httpx

from bondchain.config.cluster import is_loopback
from bondchain.errors import BadInput
from bondchain.system.login import peer_owners


def check_certificate(server: str, error: httpx.HTTPError) -> None:
    if "CERTIFICATE_VERIFY_FAILED" in str(error):
        fix = "set BONDCHAIN_CA to a copy of the cluster's ca.crt, and use the host that it names."
        raise BadInput(f"{server} cannot be trusted: {error}.", fix) from None


def check_owner(link: socket, owner_uid: int) -> bool:
    """Refuse to send the token to a socket of another login. Returns whether the kernel could tell.

    Root may answer, and so may our own login, as it does through `ssh -L`.
    """
    owners = set(peer_owners(link))
    if strangers := owners - {0, os.geteuid(), owner_uid}:
        raise BadInput(
            f"another login (user id {min(strangers)}) answers at the cluster's address, and would have "
            "got your token. It was not sent.",
            "ask the operator whether the cluster is up, and for its URL.",
        )
    return bool(owners)


def check_url(server: str) -> str:
    try:
        url = httpx.URL(server)
    except httpx.InvalidURL:
        url = httpx.URL()
    if url.scheme not in ("http", "https") or not url.host or (url.port or 0) > 65535:
        raise BadInput(f"{server!r} is not a server's URL.", "write it like https://host:7401.")
    if url.scheme == "http" and not is_loopback(url.host):
        raise BadInput(f"{server} would get your token unencrypted.", "use https.")
    return server.rstrip("/")


def trust(ca: Path | None, needed: bool) -> ssl.SSLContext:
    if not needed:
        return ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)  # It trusts nobody, and takes no time to load.
    try:
        return ssl.create_default_context(cafile=ca)
    except OSError as error:
        raise BadInput(f"{ca}: cannot read a certificate from it: {error.strerror}.") from None


def from_environment(server: str | None, token: str | None) -> tuple[list[str], str, Path | None]:
    """The servers, the token, and the certificate to trust. What is given overrides the environment."""
    servers = (server or os.environ.get("BONDCHAIN_SERVER", "")).replace(",", " ").split()
    if not servers:
        raise BadInput(
            "BONDCHAIN_SERVER is not set.",
            "set it to the coordinators' URLs, with commas between, or name a cluster with --dir.",
        )
    if not (token := (token or os.environ.get("BONDCHAIN_TOKEN", "")).strip()):
        raise BadInput("BONDCHAIN_TOKEN is not set.", "ask the operator for a token, and set it to that.")
    ca = os.environ.get("BONDCHAIN_CA")
    return servers, token, Path(ca) if ca else None


def url_of(server: str, path: Sequence[str]) -> str:
    """Dots are escaped too, or a name such as ".." would lead elsewhere."""
    return "/".join([server, *(quote(step, safe="", errors="replace").replace(".", "%2E") for step in path)])
