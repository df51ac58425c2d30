"""A coordinator's process: the protocol on the main thread, and the API beside it."""

import asyncio
import logging
import socket
import threading
from typing import NoReturn

import uvicorn

from bondchain.errors import BadInput
from bondchain.runtime.config import Config, host_port
from bondchain.runtime.coordinator_process import CoordinatorProcess
from bondchain.runtime.keys import load_tls
from bondchain.runtime.supervisor import Notice
from bondchain.service.api import make_app
from bondchain.service.connections import Listener
from bondchain.service.peers import Peers

BACKLOG = 4096  # Connections that the kernel holds for us. Linux allows no more by default.


def run_coordinator(config: Config, name: str, notice: Notice | None = None) -> NoReturn:
    process = CoordinatorProcess(config, name)
    listening = _listen(config.bind_address(process.settings.host), process.settings.api_port)
    tls = load_tls(config, "api") if config.api_needs_tls else None
    settings = uvicorn.Config(
        make_app(process, peers := Peers(process)),
        ssl_certfile=tls.certificate if tls else None,
        ssl_keyfile=tls.key if tls else None,
        http="h11",
        ws="none",
        lifespan="off",
        proxy_headers=False,
        log_config=None,
        log_level=logging.ERROR,  # It warns of each malformed request, so a stranger could fill the log.
        access_log=False,
    )
    threading.Thread(
        target=lambda: asyncio.run(Listener(settings).serve(listening)), name="api", daemon=True
    ).start()
    peers.start()
    process.run(notice)


def _listen(address: str, port: int) -> socket.socket:
    family = socket.AF_INET6 if ":" in address else socket.AF_INET
    try:
        return socket.create_server((address, port), family=family, backlog=BACKLOG)
    except OSError as error:
        raise BadInput(f"cannot listen on {host_port(address, port)}: {error.strerror}.") from None
