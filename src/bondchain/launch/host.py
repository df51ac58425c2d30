"""A cluster on this host that lives for as long as some jobs need it."""

import hashlib
import math
import shutil
import subprocess
import tempfile
import time
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Self

from bondchain.client import Client
from bondchain.config import keys
from bondchain.config.cluster import Config
from bondchain.errors import BadInput, NotSaved, Unreachable
from bondchain.launch import one_host
from bondchain.reference.fingerprint import fingerprint
from bondchain.system.children import usable_cores

NODES_START_S = 10.0
UP_WITHIN_S = 120.0
RESULT_FILE = "result.json"  # In the folder of a finished run, for `bondchain report`.


@dataclass(frozen=True)
class HostOptions:
    nodes: int | None = (
        None  # None: one for each machine, or as many as fill the cores if `threads` is given.
    )
    threads: int | None = None  # None: one if `nodes` is given, or else all of a machine's cores.
    machines: int = 1
    grace_s: float = 10.0
    folder: Path | None = None  # None: a temporary one.
    racks: int = 0  # How many pretend racks the machines stand in, neighbours together.

    def __post_init__(self) -> None:
        if any(count is not None and count < 1 for count in (self.nodes, self.threads)):
            raise BadInput("a cluster needs a node and a thread.", "ask for 1 or more of each.")
        if not math.isfinite(self.grace_s):
            raise BadInput("times must be finite.", "give a number of seconds.")

    def shape(self, cores: int) -> tuple[int, int]:
        """How many nodes to start, and with how many threads each."""
        if self.nodes:
            return self.nodes, self.threads or 1
        if self.threads:
            return max(self.machines, cores // self.threads), self.threads
        return self.machines, math.ceil(cores / self.machines)


class HostCluster:
    def __init__(self, host: HostOptions) -> None:
        self._host = host
        self._node_count, self._threads = host.shape(usable_cores())

    def __enter__(self) -> Self:
        host = self._host
        with ExitStack() as stack:
            self._folder = host.folder or Path(tempfile.mkdtemp(prefix="bondchain-"))
            if not host.folder:
                stack.callback(shutil.rmtree, self._folder, ignore_errors=True)
            self._config, self._supervisor = stack.enter_context(
                one_host.running(
                    self._folder, self._node_count, self._threads, host.machines, host.grace_s, host.racks
                )
            )
            self._stack = stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    @cached_property
    def client(self) -> Client:
        return self._stack.enter_context(closing(Client.as_operator(self._config, patience_s=2.0)))

    @property
    def identity(self) -> str:
        """Random, but the same whenever this folder is used."""
        return hashlib.blake2s(keys.load_operator_token(self._config).encode()).hexdigest()

    def wait_for_nodes(self) -> None:
        """So that the first layout has them all. One that is slow to start can still join later."""
        if not _wait_for_nodes(self.client, self._config, self._supervisor, NODES_START_S):
            self.check_alive()

    def save_and_stop(self) -> None:
        """Return once every run is suspended to a checkpoint, or the supervisor has given up on that."""
        self._supervisor.terminate()
        self._supervisor.wait()

    def check_arithmetic(self, run: str) -> None:
        if not self._host.folder:
            return
        status = self.client.status(run)
        if status.state != "done" and status.arithmetic and status.arithmetic != (own := fingerprint()):
            raise BadInput(
                f"{self._folder}: this run began with arithmetic {status.arithmetic}, and this host now has "
                f"{own}. Going on would give bits that no one-node run gives.",
                "use the same bondchain, NumPy and OPENBLAS_CORETYPE as before, or start again "
                "in another folder.",
            )

    def check_alive(self, error: Unreachable | None = None) -> None:
        if isinstance(error, NotSaved):
            raise error
        if self._supervisor.poll() is not None:
            raise Unreachable(
                f"the cluster has stopped. The end of its log:\n{one_host.last_words(self._folder)}"
            )


def start_in_background(folder: Path, host: HostOptions) -> Config:
    """Start a cluster that outlives this process, and return once all its nodes answer."""
    nodes, threads = host.shape(usable_cores())
    config, supervisor = one_host.start(
        folder, nodes, threads, host.machines, host.grace_s, attached=False, racks=host.racks
    )
    if not _wait_for_nodes(
        Client.as_operator(config, patience_s=0.5), config, supervisor.process, UP_WITHIN_S
    ):
        one_host.stop(folder)
        raise Unreachable(f"the cluster did not start. The end of its log:\n{one_host.last_words(folder)}")
    return config


def has_all_nodes(client: Client, config: Config) -> bool:
    """Whether each machine in the file has as many working nodes as it should, unless it is revoked."""
    lacking = {machine.name: machine.nodes for machine in config.machines}
    for found in client.machines():
        working_count = sum(node.responsive and node.threads > 0 for node in found.nodes)
        if found.state == "revoked" or working_count >= lacking.get(found.name, 0):
            lacking.pop(found.name, None)
    return not any(lacking.values())


def _wait_for_nodes(
    client: Client, config: Config, supervisor: subprocess.Popen[bytes], within_s: float
) -> bool:
    deadline_s = time.monotonic() + within_s
    while supervisor.poll() is None and time.monotonic() < deadline_s:
        with suppress(Unreachable):
            if has_all_nodes(client, config):
                return True
        time.sleep(0.02)
    return False
