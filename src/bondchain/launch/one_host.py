"""A whole cluster on this host, kept in one folder. It is the same system as on many machines.

DIR/cluster.toml    written afresh at each start     DIR/machines/m0, m1, ...   each pretend machine's files
DIR/keys            made once                        DIR/coordinator            the store
DIR/log             what every process said          DIR/lock                   held while any process lives
DIR/processes       a file for each, locked while it lives
"""

import fcntl
import os
import random
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import IO

import msgspec

from bondchain.config import keys
from bondchain.config.cluster import Config, CoordinatorConfig, MachineConfig, UserLimits
from bondchain.errors import BadInput, Unreachable
from bondchain.runtime.net import slow_link
from bondchain.runtime.store.sqlite import peek
from bondchain.runtime.store.store import StoreError
from bondchain.schemas.status import Process
from bondchain.system import children, files

LOOPBACK = "127.0.0.1"
_OUR_ENTRIES = (
    "lock",
    "log",
    "guests.log",
    "cluster.toml",
    "result.json",
    "processes",
    "machines",
    "coordinator",
)


def config_path(folder: Path) -> Path:
    return folder / "cluster.toml"


def is_running(folder: Path) -> bool:
    return files.read_if_locked(folder / "lock") is not None


def load_config(folder: Path) -> Config:
    try:
        exists = config_path(folder).is_file()
    except PermissionError:
        raise BadInput(f"{folder} belongs to another user.", "ask them for the URL and a token.") from None
    if not exists:
        raise BadInput(f"{folder} holds no run or cluster.", "name the folder that was given to --dir.")
    return Config.load(config_path(folder))


def read_store(folder: Path, prefix: str) -> dict[str, bytes]:
    """What the store holds, whatever state the coordinator is in. Changes nothing."""
    try:
        return peek(load_config(folder).coordinators[0].data_dir / "store.sqlite", prefix)
    except StoreError as error:
        raise Unreachable(f"cannot read the store: {error}") from None


def last_words(folder: Path) -> str:
    return "\n".join((folder / "log").read_text(errors="replace").splitlines()[-5:])


def announce(folder: Path, process: Process) -> None:
    """Have `processes` list this process for as long as it lives, even while it is stopped."""
    with suppress(OSError):  # A full disk is no reason not to compute.
        (folder / "processes").mkdir(exist_ok=True)
        handle = os.open(folder / "processes" / process.name, os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600)
        os.write(handle, msgspec.json.encode(process))
        fcntl.flock(handle, fcntl.LOCK_EX)


def processes(folder: Path) -> tuple[Process, ...]:
    found = []
    for path in (folder / "processes").glob("*"):
        with suppress(msgspec.DecodeError):
            found.append(msgspec.json.decode(files.read_if_locked(path) or b"", type=Process))
    return tuple(sorted(found, key=lambda process: (process.role, len(process.name), process.name)))


def stop(folder: Path) -> None:
    """Return once no process of the cluster is left."""
    deadline_s = time.monotonic() + 30.0
    while (supervisor := files.read_if_locked(folder / "lock")) is not None:
        if time.monotonic() > deadline_s:
            raise Unreachable(f"some process of the cluster in {folder} will not end")
        if not supervisor and load_config(folder).one_file_system:
            raise BadInput(f"the cluster in {folder} is a Slurm job.", f"bondchain slurm down --dir {folder}")
        try:
            with suppress(ProcessLookupError, ValueError):
                os.killpg(int(supervisor), signal.SIGKILL)
        except PermissionError:
            raise BadInput(f"the cluster in {folder} belongs to another user.") from None
        time.sleep(0.02)


def lock(folder: Path, mode: int = 0o700) -> IO[str]:
    """Claim the folder for one cluster, for as long as any process has the returned file open.

    A new folder gets `mode`. One that exists may hold other things too, so only our entries are made private.
    """
    try:
        folder.mkdir(mode, parents=True, exist_ok=True)
        files.check_others_cannot_write(folder)
        for name in _OUR_ENTRIES:
            files.close_to_others(folder / name)
        file = open(folder / "lock", "a", opener=files.private_opener)  # noqa: SIM115
        deadline_s = time.monotonic() + 3.0  # Processes that were just killed need a moment to go.
        while not files.try_lock(file):
            if time.monotonic() > deadline_s:
                file.close()
                raise BadInput(
                    f"{folder}: a cluster is already running here.", "stop it, or choose another folder."
                )
            time.sleep(0.05)
    except OSError as error:
        raise BadInput(
            f"{folder}: cannot keep a cluster here: {error.strerror}.", "choose another folder."
        ) from None
    file.truncate(0)
    return file


def start(
    folder: Path, nodes: int, threads: int, machines: int, grace_s: float, attached: bool, racks: int = 0
) -> tuple[Config, children.Child]:
    """Start the cluster's supervisor. If it is `attached`, it ends when its control socket is closed."""
    slow_link.wanted_link()  # Better to refuse a bad one here than in every node.
    folder = folder.absolute()
    with lock(folder) as held, open(folder / "log", "ab", opener=files.private_opener) as log:
        config = configure(folder, nodes, threads, machines, grace_s, racks=racks)
        config.save(config_path(folder))
        keys.generate_token(config)  # The supervisor makes the rest, as it loads that library anyway.
        supervisor = children.start(children.SUPERVISOR)
        print(supervisor.process.pid, file=held)
        order = msgspec.msgpack.encode((bytes(folder), attached))
        socket.send_fds(supervisor.control, [order], [held.fileno(), log.fileno()])
        return config, supervisor


def wait_for_start() -> tuple[Path, bool] | None:
    """The supervisor's side of `start`: its folder, and whether it is attached. None if it is not needed."""
    with socket.socket(fileno=os.dup(0)) as control:
        order, files, _, _ = socket.recv_fds(control, 2**16, 2)
    if not files:
        return None
    _, log = files  # The lock stays open, here and in every child.
    os.dup2(log, 1)
    os.dup2(log, 2)
    os.close(log)
    folder, attached = msgspec.msgpack.decode(order)
    return Path(os.fsdecode(folder)), attached


@contextmanager
def running(
    folder: Path, nodes: int, threads: int = 1, machines: int = 1, grace_s: float = 10.0, racks: int = 0
) -> Iterator[tuple[Config, subprocess.Popen[bytes]]]:
    config, supervisor = start(folder, nodes, threads, machines, grace_s, attached=True, racks=racks)
    try:
        yield config, supervisor.process
    finally:
        supervisor.control.close()
        supervisor.process.wait()


def configure(
    folder: Path,
    nodes: int,
    threads: int,
    machines: int,
    grace_s: float = 10.0,
    host: str = LOOPBACK,
    racks: int = 0,
) -> Config:
    """The URL and the limits stay. Earlier machines that get no node this time still serve their files."""
    if racks > machines:
        raise BadInput(f"{racks} racks need as many machines, not {machines}.", "raise --machines.")
    earlier = Config.load(config_path(folder)) if config_path(folder).exists() else None
    entries = tuple(
        MachineConfig(
            name=f"m{k}",
            host=host,
            data_dir=folder / "machines" / f"m{k}",
            nodes=len(range(k, nodes, machines)) if k < machines else 0,
            threads=threads,
            rack=f"rack{k * racks // machines % racks}" if racks else None,
        )
        for k in range(max(machines, len(earlier.machines) if earlier else 0))
    )
    api_port, port = _free_ports(2, earlier.coordinators[0].api_port if earlier else None)
    coordinator = CoordinatorConfig(
        name="c0", machine="m0", host=host, data_dir=folder / "coordinator", port=port, api_port=api_port
    )
    return Config(
        coordinators=(coordinator,),
        machines=entries,
        keys_dir=folder / "keys",
        grace_s=grace_s,
        limits=earlier.limits if earlier else UserLimits(),
    )


def _free_ports(count: int, preferred: int | None = None) -> list[int]:
    """Below the range that the system hands out, so that they are still free when a coordinator restarts."""
    ports: dict[int, None] = {}
    while len(ports) < count:
        port, preferred = preferred or random.SystemRandom().randrange(10_000, 32_000), None
        with socket.socket() as probe:
            probe.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            try:
                probe.bind((LOOPBACK, port))
            except OSError:
                continue
        ports[port] = None
    return list(ports)
