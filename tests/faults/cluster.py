"""A cluster made as an operator would: one file, `bondchain keys`, and one command on each machine."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Collection, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from pathlib import Path
from typing import TypeVar

import psutil
import tomli_w

from bondchain.config import keys
from bondchain.config.cluster import Config
from bondchain.protocol.ledger import Ledger, Saved, saved_key
from bondchain.protocol.names import job_of
from bondchain.runtime.store import sqlite
from bondchain.runtime.store.opening import open_store
from bondchain.runtime.store.store import StoreError
from tests.addresses import own_subnet
from tests.disks import format_disk
from tests.faults.caller import Caller
from tests.faults.jobs import BONDCHAIN
from tests.faults.record import ATTACKER, Line, Record
from tests.faults.witness import by_rack, irreplaceable_files, short_of_copies

T = TypeVar("T")
MOST_CALLERS = 20
LISTED_WHEN_OLD = 200  # The campaign asks for the runs ten times a second, and records every answer.


def wait_for(what: str, look: Callable[[], T | None], within_s: float = 240.0) -> T:
    """Look until something true is found, and return it. The limit keeps a stuck test from hanging."""
    deadline_s = time.monotonic() + within_s
    while not (found := look()):
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"waited {within_s:.0f} s for {what}")
        time.sleep(0.1)
    return found


def countdown(within_s: float) -> Callable[[], float]:
    """One limit for several waits: the function that is returned tells how much of it is left."""
    deadline_s = time.monotonic() + within_s
    return lambda: max(0.0, deadline_s - time.monotonic())


def loopback_hosts(names: Sequence[str]) -> dict[str, str]:
    """Addresses of their own, so that clusters side by side can all use the same ports."""
    subnet = own_subnet()
    return {name: f"{subnet}.{k + 1}" for k, name in enumerate(names)}


class Cluster:
    """Machines named c0, c1, ... are coordinators, and the others have nodes."""

    def __init__(
        self,
        folder: Path,
        hosts: Mapping[str, str],
        grace_s: float,
        nodes: int = 1,
        launcher: Callable[[str], Sequence[str]] = lambda _: (),
        racks: Mapping[str, Sequence[str]] | None = None,
    ) -> None:
        """`launcher` gives the words to put before a machine's command."""
        self.folder, self.hosts, self._launcher = folder, hosts, launcher
        self.coordinators = [name for name in hosts if name.startswith("c")]
        self.workers = [name for name in hosts if name not in self.coordinators]
        self.record = Record(folder / "record", "driver")
        self.kept_runs: list[str] = []  # Finished runs with one point each, which were put there to age it.
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self._started: set[str] = set()  # Only at its first start is a machine's disk formatted.
        machines = [
            {
                "name": name,
                "host": host,
                "data_dir": str(self.files(name)),
                "nodes": nodes * (name in self.workers),
            }
            for name, host in hosts.items()
        ]
        settings = {
            "store": "etcd" if len(self.coordinators) > 1 else "sqlite",
            "grace_s": grace_s,
            "defaults": {"first_node_port": 7500},
            "machines": machines,
            **({"racks": racks} if racks else {}),
            "coordinators": [{"name": c, "data_dir": str(self.disk(c) / "store")} for c in self.coordinators],
        }
        (folder / "cluster.toml").write_text(tomli_w.dumps(settings))
        self.config = Config.load(folder / "cluster.toml")
        keys.generate(self.config)
        self.token = keys.load_operator_token(self.config)
        self.ca = folder / "keys" / "ca.crt" if self.config.api_needs_tls else None
        self.servers = [
            f"{'https' if self.ca else 'http'}://{hosts[name]}:7401" for name in self.coordinators
        ]

    def disk(self, machine: str) -> Path:
        return self.folder / "disks" / machine

    def files(self, machine: str) -> Path:
        return self.disk(machine) / "files"

    def operator(self) -> Caller:
        operator = Caller("operator", self.servers, self.token, self.ca, self.record)
        operator.most_ended_runs = LISTED_WHEN_OLD if self.kept_runs else None
        return operator

    def call_for_each(self, runs: Sequence[str], call: Callable[[Caller, str], Line]) -> list[Line]:
        """Side by side, as the operator. On a busy host, one caller takes minutes over hundreds of runs."""

        def call_for(share: Sequence[str]) -> list[Line]:
            operator = self.operator()
            return [call(operator, run) for run in share]

        shares = [runs[k::MOST_CALLERS] for k in range(min(MOST_CALLERS, len(runs)))]
        with ThreadPoolExecutor(MOST_CALLERS) as pool:
            return [line for lines in pool.map(call_for, shares) for line in lines]

    def start(self, *machines: str) -> None:
        """The processes die with the thread that calls this."""
        for name in (name for name in machines if name not in self._running):
            if name not in self._started:
                self._started.add(name)
                format_disk(self.files(name))
            role = ["coordinator", "--name"] if name in self.coordinators else ["node", "--machine"]
            command = [*BONDCHAIN, *role, name, "--config", str(self.folder / "cluster.toml")]
            with (self.folder / f"{name}.log").open("ab") as log:
                self._running[name] = subprocess.Popen(
                    [*self._launcher(name), "setpriv", "--pdeathsig=KILL", *command],
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    start_new_session=True,
                )

    def signal(self, number: int, *machines: str) -> None:
        for name in self._running.keys() & set(machines):
            with suppress(ProcessLookupError):
                os.killpg(self._running[name].pid, number)

    def kill(self, *machines: str) -> None:
        """Kill everything on these machines at once."""
        doomed = [process for name in machines for process in self.processes(name)]
        self.signal(signal.SIGKILL, *machines)
        for name in self._running.keys() & set(machines):
            self._running.pop(name).wait()
        wait_for("the killed processes to end", lambda: not any(map(_is_alive, doomed)))

    def stop(self, machine: str) -> None:
        """As systemd would: ask the supervisor, and wait until it has handed its work over."""
        (supervisor := self._running[machine]).terminate()
        wait_for(f"{machine} to stop", lambda: supervisor.poll() is not None)
        del self._running[machine]

    def processes(self, machine: str) -> list[psutil.Process]:
        """The machine's processes, except for its supervisor."""
        running = self._running.get(machine)
        return psutil.Process(running.pid).children(recursive=True) if running else []

    def saved_files(self, within_s: float = 240.0) -> dict[str, list[str]]:
        """The names of each job's inputs and saved readings, those of all its members included."""
        files: dict[str, list[str]] = {}
        for run, saved in self.saved_records(within_s).items():
            inputs = [name for name in saved.copies if "/input/" in name]
            files.setdefault(job_of(run), []).extend([*inputs, *saved.point_files])
        return files

    def saved_records(self, within_s: float, job: str | None = None) -> dict[str, Saved]:
        """What the store says that each run has saved, or each run of one job."""

        def read() -> list[dict[str, bytes]] | None:
            """In a list, since `wait_for` would take an empty store for no answer."""
            with suppress(StoreError):
                if self.config.store == "sqlite":
                    return [sqlite.peek(self.config.coordinators[0].data_dir / "store.sqlite", prefix)]
                with closing(open_store(self.config)) as store:
                    return [store.read(prefix)]

        prefix = saved_key("")
        [entries] = wait_for("the store to answer", read, within_s)
        (ledger := Ledger()).apply(entries)
        return {run: saved for run, saved in ledger.saved.items() if job in (None, job_of(run))}

    def intact_files(
        self, without: Collection[str] = (), skipped_runs: Collection[str] = ()
    ) -> dict[str, list[str]]:
        """The inputs and readings on each machine's disk."""
        machines = (name for name in self.hosts if name not in without)
        return {name: irreplaceable_files(self.files(name), skipped_runs) for name in machines}

    def wait_for_copies(
        self, copies: int, without: str = "", within_s: float = 240.0, in_racks: bool = False
    ) -> None:
        """Until the circuit and saved readings of each run so far are intact on so many machines or racks."""
        operator = self.operator()
        listing = wait_for("the runs", lambda: (call := operator.runs())["code"] == 200 and call, within_s)
        pending = {run["run"] for run in listing["body"]}.union(self.kept_runs)
        left_s = countdown(within_s)

        # A look at an old cluster takes long, so it leaves out what earlier looks have settled.
        final_counts = dict.fromkeys(self.kept_runs, 1)

        def are_there() -> bool:
            calls = self.call_for_each(sorted(pending - final_counts.keys()), Caller.status)
            statuses = {call["run"]: call["body"] for call in calls if call["code"] == 200}
            point_counts = {run: status["point_count"] for run, status in statuses.items()}
            if self.kept_runs:
                final_counts.update(
                    {run: point_counts[run] for run in statuses if statuses[run]["state"] == "done"}
                )
            point_counts |= {run: final_counts[run] for run in pending & final_counts.keys()}
            saved, files = (
                self.saved_files(left_s()),
                self.intact_files([without], set(self.kept_runs) - pending),
            )
            pending.difference_update(
                final_counts.keys() - saved.keys() - set(self.kept_runs)
            )  # Deleted since.
            disks = by_rack(files, self.config.racks) if in_racks else files.values()
            short = short_of_copies(point_counts, saved, disks, copies)
            pending.difference_update(point_counts.keys() - set(short))
            pending.difference_update(call["run"] for call in calls if call["code"] == 404)  # Deleted since.
            pending.difference_update(run for run in statuses if _may_stay_unconfirmed(statuses[run]))
            return not pending

        try:
            wait_for("lost copies to be made again", are_there, within_s)
        except TimeoutError as error:
            raise TimeoutError(f"{error}, of {', '.join(sorted(pending))}") from None

    def count_in_logs(self, words: str) -> int:
        """How often the coordinators have logged these words."""
        logs = (self.folder / f"{name}.log" for name in self.coordinators)
        return sum(log.read_text(errors="replace").count(words) for log in logs)

    def crashes(self) -> list[str]:
        """Tracebacks in the logs, and machines whose command has ended by itself."""
        found = [f"{name} has ended" for name, child in self._running.items() if child.poll() is not None]
        for log in self.folder.glob("*.log"):
            for text in log.read_text(errors="replace").splitlines():
                if "Traceback" in text or "dropped for lack of memory" in text:  # No fault limits a leader's.
                    message = json.loads(text)["message"] if text.endswith("}") else text
                    if message.endswith("ArithmeticError: inflicted by a trap") and " failed: " in text:
                        continue  # The node logged a task's exception, and lives.
                    found.append(f"{log.stem} crashed: {message[-1500:]}")
        return found


def _may_stay_unconfirmed(status: Line) -> bool:
    """Its upload may have gone with a leader. Nobody was promised a copy, and nobody sends it again."""
    return status["owner"] == ATTACKER and status["reason"].startswith("not confirmed")


def _is_alive(process: psutil.Process) -> bool:
    try:
        if not process.is_running():
            return False
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1  # Others may still run.
    except psutil.NoSuchProcess:
        return False
