"""A cluster on this host that lives for as long as some jobs need it."""

import hashlib
import math
import shutil
import tempfile
import time
from contextlib import ExitStack, closing
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Self

from bondchain.children import usable_cores
from bondchain.client import Client
from bondchain.errors import BadInput, NotSaved, Unreachable
from bondchain.mps.fingerprint import fingerprint
from bondchain.runtime import keys, local

NODES_START_S = 10.0
RESULT_FILE = "result.json"  # In the folder of a finished run, for `bondchain report`.


@dataclass(frozen=True)
class Host:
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
    def __init__(self, host: Host) -> None:
        self._host = host
        self._node_count, self._threads = host.shape(usable_cores())

    def __enter__(self) -> Self:
        host = self._host
        with ExitStack() as stack:
            self._folder = host.folder or Path(tempfile.mkdtemp(prefix="bondchain-"))
            if not host.folder:
                stack.callback(shutil.rmtree, self._folder, ignore_errors=True)
            self._config, self._supervisor = stack.enter_context(
                local.running(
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
        deadline_s = time.monotonic() + NODES_START_S
        while time.monotonic() < deadline_s:
            try:
                nodes = [node for machine in self.client.machines() for node in machine.nodes]
            except Unreachable as error:
                self.check_alive(error)
                continue
            if sum(node.responsive and node.threads > 0 for node in nodes) >= self._node_count:
                return
            time.sleep(0.02)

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

    def check_alive(self, error: Unreachable) -> None:
        if isinstance(error, NotSaved):
            raise error
        if self._supervisor.poll() is not None:
            raise Unreachable(
                f"the cluster has stopped. The end of its log:\n{local.last_words(self._folder)}"
            )
