"""A coordinator's process: the protocol on the main thread, the API beside it, and a front before that."""

import asyncio
from typing import NoReturn

from bondchain.config.cluster import Config
from bondchain.config.keys import load_tls
from bondchain.runtime.coordinator import CoordinatorProcess
from bondchain.runtime.net.stream import listen
from bondchain.service.endpoints import make_app
from bondchain.service.http.relayed import FrontProcess
from bondchain.system.supervisor import StopNotice, start_thread, watch_thread_starts


def run_coordinator(config: Config, name: str, notice: StopNotice | None = None) -> NoReturn:
    has_certificate = config.api_needs_tls or (config.keys_dir / "api.crt").exists()
    front = FrontProcess(load_tls(config, "api") if has_certificate else None, not config.api_needs_tls)
    process = CoordinatorProcess(config, name)
    watch_thread_starts()
    front.listen(listen(config.bind_address(process.settings.host), process.settings.api_port))
    app = make_app(process)

    def vitals() -> tuple[float, bool]:
        return process.leads_until_s, app.state.disk_probe.seems_to_hang

    start_thread("api", lambda: asyncio.run(front.serve(app, vitals)))
    process.run(notice)
