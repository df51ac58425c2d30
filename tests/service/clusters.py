"""Real clusters for the tests of the API and the commands, and small circuits to give them."""

import os
import secrets
import signal
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx
import psutil
from msgspec.structs import replace

from bondchain.client import Client
from bondchain.config.cluster import Config, UserLimits
from bondchain.launch import one_host as local
from bondchain.mps.gate import Truncation
from bondchain.schemas.submission import Submission
from tests.command import BONDCHAIN
from tests.disks import format_disk
from tests.etcd_cluster import eventually

BELL = 'OPENQASM 2.0;\ninclude "qelib1.inc";\nqreg q[2];\nh q[0];\ncx q[0],q[1];\n'


def submission(max_bond: int = 8, key: str = "", **fields: Any) -> Submission:
    return Submission(key or secrets.token_hex(8), "test", Truncation(max_bond), **fields)


def bell(folder: Path) -> Path:
    (folder / "bell.qasm").write_text(BELL)
    return folder / "bell.qasm"


def files_in(folder: Path, suffix: str = "") -> list[Path]:
    """At any depth. Unlike `rglob`, it bears with a running cluster that removes a folder meanwhile."""
    return [Path(at, name) for at, _, names in os.walk(folder) for name in names if name.endswith(suffix)]


@dataclass
class User:
    token: str
    client: Client
    http: httpx.Client


@dataclass
class Cluster:
    folder: Path
    config: Config

    def __post_init__(self) -> None:
        self.urls = [self.config.api_url(each) for each in self.config.coordinators]
        self.operator = Client.as_operator(self.config, patience_s=120)

    def peak_bytes(self) -> int:
        """The most memory that the coordinator of a one-host cluster has had, and that its front has."""
        texts = (Path(f"/proc/{each.pid}/status").read_text() for each in self.coordinator_and_front())
        return sum(int(text.partition("VmHWM:")[2].split()[0]) * 1024 for text in texts)

    def coordinator_and_front(self) -> tuple[psutil.Process, psutil.Process]:
        """Of a one-host cluster. The front is a fork, and so has the same command."""
        (pid,) = [each.pid for each in local.processes(self.folder) if each.role == "coordinator"]
        coordinator = psutil.Process(pid)
        forks = []  # For a moment, any child that is being started is one.
        for child in coordinator.children():
            with suppress(psutil.Error):
                forks += [(child.create_time(), child.pid)] * (child.cmdline() == coordinator.cmdline())
        assert forks, "the coordinator has no front"
        return coordinator, psutil.Process(min(forks)[1])

    def wait_for_files(self) -> None:
        """A new leader does not know where the runs' files are until the machines have listed them."""
        eventually(lambda: not self.operator.out_of_reach())

    def connect(self, request: str = "") -> socket.socket:
        """A bare connection to the first coordinator, on which this much has been sent."""
        link = socket.create_connection(("127.0.0.1", self.config.coordinators[0].api_port), timeout=50)
        link.sendall(request.encode())
        return link

    def user(self, name: str = "", operator: bool = False) -> User:
        token = self.operator.create_token(name or f"user-{secrets.token_hex(4)}", operator)
        http = httpx.Client(
            base_url=self.urls[0],
            headers={"Authorization": f"Bearer {token}"},
            timeout=120,
            trust_env=False,
            # By default both ends give up an idle connection after 5 s, so a request could cross the closing.
            limits=httpx.Limits(keepalive_expiry=1),
        )
        return User(token, Client(self.urls, token, 120, self.config.ca_path), http)


@contextmanager
def one_host(folder: Path, nodes: int = 2, machines: int = 2, **limits: Any) -> Iterator[Cluster]:
    options = local.HostOptions(nodes, machines=machines, folder=folder)
    with local.HostCluster(options) as first_start:
        pass
    replace(first_start.config, limits=UserLimits(**limits)).save(local.config_path(folder))
    with local.HostCluster(options) as started:
        cluster = Cluster(folder, started.config)
        cluster.operator.queue()
        started.wait_for_nodes()  # The coordinator may answer before a node has so much as begun.
        yield cluster


class Machines(Cluster):
    """Each coordinator started by its own command, and a node on its machine."""

    def __post_init__(self) -> None:
        super().__post_init__()
        self.groups: dict[str, subprocess.Popen[bytes]] = {}

    def start(self, name: str, *arguments: str) -> None:
        with (self.folder / f"{name}.log").open("ab") as log:
            command = [BONDCHAIN, *arguments, "--config", str(self.folder / "cluster.toml")]
            self.groups[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def signal(self, name: str, number: int) -> None:
        with suppress(ProcessLookupError):
            os.killpg(self.groups[name].pid, number)

    def leader(self) -> str:
        def leading() -> str | None:
            self.operator.queue()
            return next((each.name for each in self.operator.coordinators() if each.leading), None)

        return eventually(leading)


@contextmanager
def separate_machines(folder: Path, config: Config) -> Iterator[Machines]:
    config = replace(config, defaults=replace(config.defaults, data_dir=folder / "data"))
    config.save(folder / "cluster.toml")
    cluster = Machines(folder, config)
    try:
        for each in config.coordinators:
            format_disk(config.machine(each.machine).data_dir)
            cluster.start(each.name, "coordinator", "--name", each.name)
            cluster.start(each.machine, "node", "--machine", each.machine, "--host", each.host)
        eventually(
            lambda: all(
                each.store in ("", "serving") and each.processes for each in cluster.operator.coordinators()
            )
        )
        yield cluster
    finally:
        for name, group in cluster.groups.items():
            cluster.signal(name, signal.SIGKILL)
            group.wait()
