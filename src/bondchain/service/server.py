"""A coordinator's process: the protocol on the main thread, and the API beside it."""

import asyncio
import logging
from typing import NoReturn

import uvicorn

from bondchain.config.cluster import Config
from bondchain.config.keys import load_tls
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.net.stream import listen
from bondchain.service.endpoints import make_app
from bondchain.service.http.connections import HttpListener
from bondchain.system.supervisor import StopNotice, start_thread, watch_thread_starts


def run_coordinator(config: Config, name: str, notice: StopNotice | None = None) -> NoReturn:
    process = CoordinatorProcess(config, name)
    watch_thread_starts()
    listening = listen(config.bind_address(process.settings.host), process.settings.api_port)
    has_certificate = config.api_needs_tls or (config.keys_dir / "api.crt").exists()
    tls = load_tls(config, "api") if has_certificate else None
    settings = uvicorn.Config(
        make_app(process),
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
    start_thread(
        "api", lambda: asyncio.run(HttpListener(settings, not config.api_needs_tls).serve(listening))
    )
    process.run(notice)
