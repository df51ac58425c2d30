"""A whole cluster on this host, kept in one folder. It is the same system as on many machines.

    DIR/cluster.toml    written afresh at each start     DIR/machines/m0, ...   each pretend machine's files
    DIR/keys            made once                        DIR/coordinator        the store
    DIR/log             what every process said          DIR/lock               held while any process lives
    DIR/processes       a file for each process, locked while it lives

`start` claims the folder and hands it to a supervisor, whose program is processes.py. `HostCluster` is such a
cluster for as long as some jobs need it, and `start_in_background` makes one that stays.
"""

import fcntl
import hashlib
import math
import os
import secrets
import shutil
import signal
import socket
import tempfile
import time
from collections.abc import Iterable
from contextlib import ExitStack, closing, nullcontext, suppress
from dataclasses import dataclass
from functools import cached_property, partial
from pathlib import Path
from typing import IO, TYPE_CHECKING, Self

import msgspec
from msgspec.structs import replace

from bondchain.config import keys
from bondchain.config.cluster import Config, CoordinatorConfig, MachineConfig, UserLimits
from bondchain.errors import BadInput, NotSaved, Unreachable
from bondchain.protocol.leader.binding import those_with_equal_bits
from bondchain.protocol.leader.store_quota import OPERATOR_NAME
from bondchain.protocol.ledger import Job, Ledger, Run
from bondchain.protocol.migration import version_of
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.results.arithmetic import Scope
from bondchain.results.ladder import Ladder
from bondchain.results.members import ListOutline, decode_list
from bondchain.results.result import Result
from bondchain.runtime.net.link_setting import wanted_link
from bondchain.runtime.store.backup import SALT_FILE
from bondchain.runtime.store.folder import check_is_whole
from bondchain.runtime.store.reserve import Reserve
from bondchain.runtime.store.sqlite import StoreInUse, peek
from bondchain.runtime.store.store import StoreError, read_ledger
from bondchain.schemas.status import MachineStatus, Process, Status
from bondchain.system import children, files
from bondchain.system.children import usable_cores
from bondchain.system.memory import part_of_each_node
from bondchain.system.ports import PortClaims

if TYPE_CHECKING:
    from bondchain.client import Client

# No other coordinator can take over here, and a lapse would only refuse calls after a stall of the host.
LONE_LEASE_S = 30.0
LOOPBACK = "127.0.0.1"
RESULT_FILE = "result.json"  # In the folder of a finished run, for `bondchain report`.
RESULT_NOTE = Path("coordinator", "result-of")  # Which run that is the result of, as a folder may have many.
NODES_START_S = 10.0  # A job waits so long for all nodes, and then begins with those that are there.
UP_WITHIN_S = 120.0
SAVE_WITHIN_S = 120.0  # A cluster that is told to stop waits so long for its runs' checkpoints.
STOP_WITHIN_S = 30.0
STORE_TROUBLE_S = 3.0  # An error of the store that lasts so long is not waited out.
LOCK_WITHIN_S = 3.0  # Processes that were just killed need a moment to go.
_OUR_FILES = "lock", "log", "guests.log", "cluster.toml", RESULT_FILE
_OUR_FOLDERS = "processes", "machines", "coordinator"


@dataclass(frozen=True)
class HostOptions:
    nodes: int | None = None  # None: one for each machine, or with `threads` as many as fill the cores.
    threads: int | None = None  # None: one if `nodes` is given, or else all of a machine's cores.
    machines: int = 1
    grace_s: float = 10.0
    # With a folder, a run that is interrupted resumes from its last checkpoint. The gain was not measured. It
    # is off because the folder stays behind, and somebody must choose its place. Give one for any run that
    # you would not want to begin again. It has no journal entry of its own.
    folder: Path | None = None  # None: a temporary one.
    # Pretend racks let one host try out how copies are placed. They are off because they gain no safety, and
    # nothing was measured. Turn them on for tests. Journal, on racks: journal/saving/retiring-checkpoints.md.
    racks: int = 0  # How many pretend racks the machines stand in, neighbours together.
    # Off by default. `NewArithmetic` in cli/options.py says why, and when to turn it on.
    new_arithmetic: bool = False  # The run in the folder may go on under this host's arithmetic.
    memory_bytes: int | None = None  # As `Config.memory_bytes`, which says why it is off.
    keep_program: bool = False  # As `KeepProgram` in cli/options.py, which says why it is off.

    def __post_init__(self) -> None:
        if any(count is not None and count < 1 for count in (self.nodes, self.threads)):
            raise BadInput("a cluster needs a node and a thread.", "ask for 1 or more of each.")
        if (self.new_arithmetic or self.keep_program) and not self.folder:
            raise BadInput("only a run in a folder has checkpoints to go on from.", "give its --dir.")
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
    """A cluster that runs inside a `with` block, and ends with this process at the latest."""

    def __init__(self, options: HostOptions) -> None:
        self._options = options
        self._stack = ExitStack()

    def __enter__(self) -> Self:
        with self._stack:  # It undoes what was done so far, should the start fail.
            self._folder = self._options.folder or Path(tempfile.mkdtemp(prefix="bondchain-"))
            if not self._options.folder:
                self._stack.callback(shutil.rmtree, self._folder, ignore_errors=True)
            self.config, self._supervisor = start(self._folder, self._options, attached=True)
            self._stack.callback(self._supervisor.hang_up)
            self._stack = self._stack.pop_all()
        return self

    def __exit__(self, *_: object) -> None:
        self._stack.close()

    @cached_property
    def client(self) -> "Client":
        return self._stack.enter_context(closing(_connect(self.config)))

    def identity_of(self, key: str) -> str:
        """Random, but the same for as long as the folder has the job with this key.

        A salt is drawn anew for each job but the folder's first, so that it has new seeds.
        """
        path = self.config.sqlite_path.with_name(SALT_FILE)  # There a backup of the store takes it along.
        ledger = self._read_ledger() if self._options.folder else Ledger()
        if ledger.cluster.last_run and not ledger.find(OPERATOR_NAME, key):
            files.write_output(path, secrets.token_bytes(16))
        salt = path.read_bytes() if path.exists() else b""
        return hashlib.blake2s(keys.load_operator_token(self.config).encode() + salt).hexdigest()

    def first_cap_of(self, key: str) -> int | None:
        """As in `Ledger`."""
        return self._read_ledger().first_cap(OPERATOR_NAME, key) if self._options.folder else None

    def _read_ledger(self) -> Ledger:
        """It is read while the coordinator starts, which may set the store up or mend its log meanwhile."""
        read = partial(read_store, self._folder)
        with suppress(Unreachable, StoreError):
            return read_ledger(read)
        self.wait_for_nodes()  # The coordinator says what is wrong with its store, if anything is.
        try:
            return read_ledger(read)
        except StoreError as error:
            raise Unreachable(f"cannot read the store: {error}") from None

    def wait_for_nodes(self) -> None:
        """Wait so that the first layout has them all. One that is slow to start can still join later."""
        if not _wait_for_nodes(self.client, self.config, self._supervisor, NODES_START_S):
            self.check_alive()

    def save_and_stop(self) -> None:
        """Return once every run is suspended to a checkpoint, or the supervisor has given up on that."""
        self._supervisor.process.terminate()
        self._supervisor.process.wait()

    def last_words(self) -> str:
        return last_words(self._folder)

    def check_alive(self, error: Unreachable | None = None) -> None:
        """Raise unless it is worth asking again, after a call has failed with this error."""
        if isinstance(error, NotSaved):
            raise error
        if self._supervisor.process.poll() is not None:
            raise Unreachable(f"the cluster has stopped. The end of its log:\n{last_words(self._folder)}")
        _check_store(self.client)


def _refuse_newer_store(folder: Path) -> None:
    """Call it before the folder is changed. The coordinator tells of any other trouble with the store."""
    with suppress(StoreError, OSError):
        version_of(peek(folder / "coordinator" / "store.sqlite", Ledger.VERSION_KEY))


def _refuse_foreign_files(folder: Path, further_names: tuple[str, ...]) -> None:
    """A folder that is not yet a cluster's may have files of the very names that we would write to."""
    if config_path(folder).exists():
        first, *_ = Config.load(config_path(folder)).coordinators
        is_ours = (first.name, first.machine, first.data_dir.name) == ("c0", "m0", "coordinator")
        foreign = [] if is_ours else ["cluster.toml"]
    elif (folder / "coordinator" / "store.sqlite").exists():
        foreign = []
    else:  # A start that failed early has left only an empty lock, and perhaps a log.
        names: tuple[str, ...] = ("lock", RESULT_FILE) if (folder / "lock").exists() else _OUR_FILES
        names += further_names
        foreign = [name for name in names if (folder / name).exists() and (folder / name).stat().st_size]
    if foreign:
        raise BadInput(
            f"{folder / foreign[0]} is not from a cluster in this folder, and would be overwritten.",
            f"use a folder of its own, such as {folder / 'bondchain'}.",
        )


def check_can_be_extended(folder: Path, key: str, ladder: Ladder | None, shot_count: int) -> None:
    """Refuse to extend a finished job whose arithmetic this host lacks.

    The extension would only pause, and the folder would give no result until that was cancelled.
    """
    try:
        ledger = read_ledger(partial(read_store, folder))
    except (BadInput, Unreachable):  # Starting the cluster will tell what is wrong, if anything is.
        return
    job = ledger.job(name) if (name := ledger.find(OPERATOR_NAME, key)) else None
    if job is None or job.phase != "done":
        return
    if job.spec.ladder == ladder if ladder else shot_count <= _shot_count_of(folder, job):
        return
    if not those_with_equal_bits(job, ledger.runs[job.id], [own_arithmetic(Scope.COMPILER)]):
        what = "other caps or another tolerance" if ladder else "fewer shots"
        raise BadInput(
            f"{folder} has a finished run with {what}, and this host does not have "
            "the arithmetic that computed it. The run stays as it is.",
            "add --new-arithmetic to extend it all the same, or give this run its own --dir.",
        )


def _shot_count_of(folder: Path, job: Job | Run) -> float:
    """Infinite unless shots can be added. Only its list tells, since release 0.3 did not note the count."""
    if (outline := job.spec.outline) and outline.is_one_circuit:
        for path in folder.glob(f"machines/*/{job.program_and_request[1]}"):
            with suppress(OSError, BadInput, IndexError):  # This copy may be damaged.
                counts = ListOutline.of(decode_list(path.read_bytes())).shot_counts
                return replace(outline, shot_counts=counts).wanted_shot_count(job.spec.inputs.added_shots)
    return math.inf


def keep_result(folder: Path, status: Status, result: Result) -> None:
    """It is only a copy, which the same command would make again. So it never replaces another's file."""
    path = folder / RESULT_FILE
    with suppress(OSError):
        was_private = path.exists() and not path.stat().st_mode & files.PRIVATE_UMASK
        digests = [result.program_digest, *_result_note(folder)[2:]]
        if not path.exists() or (was_private and any(each.encode() in path.read_bytes() for each in digests)):
            files.write_whole(path, result.to_json())
            files.write_whole(folder / RESULT_NOTE, " ".join(_note_of(status, result)).encode())


def is_result_of(folder: Path, status: Status, kept: Result) -> bool:
    """Is the folder's copy that of this run as it is now? Earlier versions left no note."""
    if note := _result_note(folder):
        return note == _note_of(status, kept)
    return (status.run, status.state, status.max_bond) == ("r1", "done", kept.max_bond)


def _note_of(status: Status, result: Result) -> list[str]:
    return [status.run, repr(status.ended_at), result.program_digest]


def _result_note(folder: Path) -> list[str]:
    try:
        return (folder / RESULT_NOTE).read_text(errors="replace").split()
    except OSError:
        return []


# Starting and stopping.


def start_in_background(folder: Path, options: HostOptions) -> Config:
    """Start a cluster that outlives this process, and return once all its nodes answer."""
    config, supervisor = start(folder, options, attached=False)
    try:
        if not _wait_for_nodes(_connect(config), config, supervisor, UP_WITHIN_S):
            raise Unreachable(f"the cluster did not start. The end of its log:\n{last_words(folder)}")
    except Unreachable:
        stop(folder)
        raise
    return config


def start(folder: Path, options: HostOptions, attached: bool) -> tuple[Config, children.Child]:
    """Start the cluster's supervisor. If it is `attached`, it ends when its control socket is closed.

    The supervisor may have been started already, to import ahead. So it gets its folder over that socket,
    together with the open log, the lock, and the claims on its ports.
    """
    wanted_link()  # Better to refuse a bad one here than in every node.
    folder = folder.absolute()
    with (
        lock(folder) as held,
        open(folder / "log", "ab", opener=files.private_opener) as log,
        PortClaims() as ports,
    ):
        config = configure(folder, options, ports=ports)
        earlier = Config.load(config_path(folder)) if config_path(folder).exists() else config
        keys.keep_track_of_moves(config, has_just_moved=earlier.api_urls != config.api_urls)
        config.save(config_path(folder))
        if attached:  # The supervisor makes the other keys, as it loads that library anyway.
            keys.generate_token(config)
        else:
            keys.generate(config, offers_https=True)
        supervisor = children.start(children.SUPERVISOR)
        print(supervisor.process.pid, file=held)
        order = msgspec.msgpack.encode((bytes(folder), attached))
        socket.send_fds(supervisor.control, [order], [log.fileno(), held.fileno(), *ports.descriptors])
        return config, supervisor


def wait_for_start() -> tuple[Path, bool] | None:
    """The supervisor's side of `start`: its folder, and whether it is attached. None if it is not needed."""
    with socket.socket(fileno=os.dup(0)) as control:
        order, descriptors, _, _ = socket.recv_fds(control, 2**16, 4)
    if not descriptors:
        return None
    log, *_ = descriptors  # The lock and the claims stay open, here and in every child.
    os.dup2(log, 1)
    os.dup2(log, 2)
    os.close(log)
    folder, attached = msgspec.msgpack.decode(order)
    return Path(os.fsdecode(folder)), attached


def stop(folder: Path) -> None:
    """Return once no process of the cluster is left."""
    deadline_s = time.monotonic() + STOP_WITHIN_S
    while (supervisor_pid := files.read_if_locked(folder / "lock")) is not None:
        if time.monotonic() > deadline_s:
            raise Unreachable(f"some process of the cluster in {folder} will not end, or is on another host")
        if not supervisor_pid and load_config(folder).one_file_system:
            raise BadInput(f"the cluster in {folder} is a Slurm job.", f"bondchain slurm down --dir {folder}")
        try:
            with suppress(ProcessLookupError, ValueError):  # It has just ended, or has only just begun.
                if files.group_has_open(int(supervisor_pid), folder / "lock"):
                    os.killpg(int(supervisor_pid), signal.SIGKILL)
        except PermissionError:
            raise BadInput(f"the cluster in {folder} belongs to another user.") from None
        time.sleep(0.02)


def lock(folder: Path, mode: int = 0o700, further_names: tuple[str, ...] = ()) -> IO[str]:
    """Claim the folder for one cluster, for as long as any process has the returned file open.

    A new folder gets `mode`. One that exists may hold other things too, so only our entries are made private.
    `further_names` are those of files that the caller will write there.
    """
    _refuse_newer_store(folder)
    try:
        check_is_whole(folder / "coordinator")
        files.make_folder(folder, mode)
        files.check_others_cannot_write(folder)
        _refuse_foreign_files(folder, further_names)
        for name in _OUR_FILES + _OUR_FOLDERS:
            files.close_to_others(folder / name)
        file = open(folder / "lock", "a", opener=files.private_opener)  # noqa: SIM115
        if not _wait_for_lock(file):
            fix = "stop it, or choose another folder."
            raise BadInput(f"{folder}: a cluster is already running here.", fix)
    except OSError as error:
        problem = f"{folder}: cannot keep a cluster here: {error.strerror}."
        raise BadInput(problem, "choose another folder.") from None
    file.truncate(0)
    Reserve(folder / "coordinator" / "store.sqlite").give_a_piece()  # So that it starts on a full disk too.
    return file


def lock_for_repair(folder: Path) -> IO[str]:
    """Keep any cluster out of the folder, on whichever host, while a command changes its store."""
    try:
        file = open(folder / "lock", "a", opener=files.private_opener)  # noqa: SIM115
    except OSError as error:
        raise BadInput(f"{folder}: cannot lock it: {error.strerror}.") from None
    if not _wait_for_lock(file):
        launcher = "slurm" if load_config(folder).one_file_system else "cluster"
        raise BadInput(
            f"the cluster in {folder} is running. Nothing was changed.",
            f"stop it first, with `bondchain {launcher} down --dir {folder}`.",
        )
    file.truncate(0)  # `stop` would end the process that the last cluster has named there.
    return file


def _wait_for_lock(file: IO[str]) -> bool:
    """The file is closed if its lock cannot be had."""
    deadline_s = time.monotonic() + LOCK_WITHIN_S
    while not files.try_lock(file):
        if time.monotonic() > deadline_s:
            file.close()
            return False
        time.sleep(0.05)
    return True


def configure(
    folder: Path, options: HostOptions, host: str = LOOPBACK, ports: PortClaims | None = None
) -> Config:
    """An earlier start's URL and limits stay. So do its machines, if only to serve their files."""
    machine_count, racks = options.machines, options.racks
    if racks > machine_count:
        raise BadInput(f"{racks} racks need as many machines, not {machine_count}.", "raise --machines.")
    node_count, threads = options.shape(usable_cores())
    if options.memory_bytes:
        part_of_each_node(options.memory_bytes, node_count)  # Better to refuse here than in the supervisor.
    earlier = Config.load(config_path(folder)) if config_path(folder).exists() else None
    machines = tuple(
        MachineConfig(
            name=f"m{k}",
            host=host,
            data_dir=folder / "machines" / f"m{k}",
            nodes=len(range(k, node_count, machine_count)) if k < machine_count else 0,  # Dealt like cards.
            threads=threads,
            rack=f"rack{k * racks // machine_count % racks}" if racks else None,
        )
        for k in range(max(machine_count, len(earlier.machines) if earlier else 0))
    )
    with nullcontext(ports) if ports else PortClaims() as claims:
        api_port = claims.take(preferred=earlier.coordinators[0].api_port if earlier else None)
        port = claims.take()
    coordinator = CoordinatorConfig(
        name="c0", machine="m0", host=host, data_dir=folder / "coordinator", port=port, api_port=api_port
    )
    return Config(
        coordinators=(coordinator,),
        machines=machines,
        keys_dir=folder / "keys",
        grace_s=options.grace_s,
        lease_s=LONE_LEASE_S,
        memory_bytes=options.memory_bytes,
        limits=earlier.limits if earlier else UserLimits(),
    )


def has_all_nodes(config: Config, found: Iterable[MachineStatus]) -> bool:
    """Whether each machine in the file has as many working nodes as it should, unless it is revoked."""
    lacking = {machine.name: machine.nodes for machine in config.machines}
    for machine in found:
        working_count = sum(node.responsive and node.threads > 0 for node in machine.nodes)
        if machine.state == "revoked" or working_count >= lacking.get(machine.name, 0):
            lacking.pop(machine.name, None)
    return not any(lacking.values())


def _wait_for_nodes(client: "Client", config: Config, supervisor: children.Child, within_s: float) -> bool:
    deadline_s = time.monotonic() + within_s
    while supervisor.process.poll() is None and time.monotonic() < deadline_s:
        is_whole = False
        with suppress(Unreachable):
            is_whole = has_all_nodes(config, client.machines())
        _check_store(client)  # A coordinator lists the machines even if it cannot lead.
        if is_whole:
            return True
        time.sleep(0.02)
    return False


def _check_store(client: "Client") -> None:
    """Raise Unreachable if it is the store that keeps the coordinator from leading, and goes on doing so."""
    deadline_s = time.monotonic() + STORE_TROUBLE_S
    while True:
        try:
            trouble = client.coordinators()[0].store
        except Unreachable:
            return
        if not trouble:
            return
        if time.monotonic() > deadline_s:
            raise Unreachable(f"the cluster cannot use its store: {trouble}")
        time.sleep(0.2)


def _connect(config: Config) -> "Client":
    from bondchain.client import Client  # Here, because the supervisor loads this module and needs no client.

    return Client.as_operator(config, patience_s=2.0)


# Looking into the folder.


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
    """What the store holds. Changes nothing."""
    return read_sqlite(load_config(folder), prefix)


def read_sqlite(config: Config, prefix: str) -> dict[str, bytes]:
    """From the file, whatever state the coordinator is in, unless that has it open on another host."""
    check_is_whole(config.sqlite_path.parent)
    try:
        return peek(config.sqlite_path, prefix)
    except StoreInUse as in_use:
        try:
            with closing(_connect(config)) as client:
                return client.store_keys(prefix)
        except Unreachable as error:
            raise Unreachable(f"{in_use}. It was asked instead, but {error}") from None
    except StoreError as error:
        raise Unreachable(f"cannot read the store: {error}") from None


def last_words(folder: Path) -> str:
    """The last error of each process that has logged one lately, and then the last lines."""
    lines = [_plain(line) for line in (folder / "log").read_text(errors="replace").splitlines()[-200:]]
    errors = {process: text for process, level, text in lines if level == "error"}
    last = [text for _, _, text in lines[-3:]]
    return "\n".join([*(text for text in list(errors.values())[-5:] if text not in last), *last])


def _plain(line: str) -> tuple[str, str, str]:
    """The process, the level and the words of a line of the log. Of a traceback, only the end is kept."""
    try:
        entry = msgspec.json.decode(line)
        process, level, message = entry["process"], entry["level"], entry["message"]
    except (msgspec.DecodeError, KeyError, TypeError):
        return "", "", line
    first, is_traceback, rest = message.partition("\nTraceback")
    return process, level, f"{process}: {first}" + (f": {rest.splitlines()[-1]}" if is_traceback else "")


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
