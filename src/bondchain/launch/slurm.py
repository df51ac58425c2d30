"""A cluster as a Slurm job, and guests that lend it cores. Jobs end, and come back on other hosts, so:

- All that is kept lies in one folder on a shared file system, laid out as for a one-host cluster. The job's
  k-th task is the machine m<k>, whichever host it lands on.
- The batch script is the coordinator. At each start it writes its address into the folder.
- A guest works on its host's own disk, and no copy there counts, so it takes nothing along when it goes.

sbatch and srun do all the launching. The file has three parts: what an operator does on a login host, what
runs inside a job, and Slurm's own commands.
"""

import hashlib
import math
import mmap
import os
import shlex
import shutil
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from bondchain.client import Client
from bondchain.config import keys
from bondchain.config.cluster import Config
from bondchain.errors import BadInput, Unreachable
from bondchain.launch import one_host
from bondchain.launch.processes import coordinator_child, file_keeper_child, node_children
from bondchain.launch.this_host import new_data_folders
from bondchain.runtime.formatting import format_own_folder
from bondchain.system import files
from bondchain.system.memory import total_bytes
from bondchain.system.supervisor import StopNotice, start_thread, supervise

ASK_EVERY_S = 2.0  # Slurm's controller is shared by everybody.
TASKS_START_S = 30.0  # A machine that has never answered is taken for dead after so long.
NOTICE_USED = 0.8  # The share of the notice for handing over. The rest is for stopping and requeueing.
FOLDER_MODE = 0o711  # Researchers read `env` and `ca.crt` in it, and can open nothing else.
_WARNING_EARLY_S = 60  # Slurm may send its warning this much before it is due.
_FILTERS = "SQUEUE_", "SCANCEL_", "SINFO_"  # A user's defaults for these commands could hide our job.

# Slurm signals only this shell. USR1 is its warning of the time limit, and TERM is an operator's wish.
_SCRIPT = """#!/bin/sh
{command} &
finish() {{ trap '' USR1 TERM; kill -USR1 $!; wait $!; }}
trap 'finish; scontrol requeue "$SLURM_JOB_ID"' USR1
trap 'finish; exit 0' TERM
wait $!
"""


class Allocation(NamedTuple):
    """What to ask Slurm for."""

    host_count: int
    cores: int | None  # On each host. None: the whole host.
    threads: int  # In each node, at most.
    notice_s: int  # How long before its time limit the job is told to hand over.
    sbatch_options: Sequence[str]


class SlurmJob(NamedTuple):
    """A line of squeue."""

    id: str
    state: str
    time_limit: str  # [days-][hours:]minutes:seconds, or a word such as UNLIMITED.
    reason: str  # Why it is pending.

    @property
    def limit_s(self) -> float:
        days, _, clock = self.time_limit.rpartition("-")
        try:
            fields = [int(field) for field in reversed(clock.split(":"))]
            return 86400 * int(days or 0) + sum(field * 60.0**power for power, field in enumerate(fields))
        except ValueError:
            return math.inf


# On a login host.


def submit_cluster(folder: Path, allocation: Allocation) -> str:
    """Return the id of the job."""
    config_file = one_host.config_path(folder)
    if queued := _jobs(_job_name(config_file)):
        raise BadInput(f"job {queued[0].id} is already this cluster.", f"bondchain slurm down --dir {folder}")
    one_host.lock(folder, FOLDER_MODE, further_names=("env", "ca.crt")).close()
    srun = _task_on_every_host(config_file, allocation)
    head = _our_command("head", f"--dir={folder}", f"--notice={allocation.notice_s}", "--", *srun)
    return _submit(_job_name(config_file), head, allocation, folder / "log")


def submit_guests(config_file: Path, allocation: Allocation, certificate: str, log: Path | None) -> str:
    """Return the id of the job. All the guests share the certificate that is named."""
    config = Config.load(config_file)
    any_guest = replace(config.machine(keys.name_guest(config, "any", certificate)), guest=True)
    keys.load_credentials(config, any_guest)  # Better to refuse here than after a wait in Slurm's queue.
    srun = [*_task_on_every_host(config_file, allocation), f"--guest={certificate}"]
    return _submit(f"{_job_name(config_file)}-guests", srun, allocation, log)


def wait_for_cluster(folder: Path, say: Callable[[str], None]) -> Config:
    """Return once the job has started and all its machines answer, or the rest have been taken for dead."""
    last_reason, lacking_s = "", 0.0
    while queued := _jobs(_job_name(one_host.config_path(folder))):
        job = queued[0]
        if job.state == "PENDING" and job.reason not in ("None", last_reason):
            last_reason = job.reason
            say(f"It waits in Slurm's queue ({job.reason}), and stays there if you press Ctrl-C.")
        with suppress(BadInput, Unreachable):
            config = one_host.load_config(folder)
            with closing(Client.as_operator(config, patience_s=0.5)) as client:
                if one_host.has_all_nodes(config, client.machines()):
                    return config
            lacking_s += ASK_EVERY_S
            if lacking_s > 2 * TASKS_START_S:
                say(f"The cluster is up, but not all its nodes have started. Its log is {folder / 'log'}")
                return config
        time.sleep(ASK_EVERY_S)
    has_log = (folder / "log").exists()
    last_words = one_host.last_words(folder) if has_log else f"none. Can all hosts write to {folder}?"
    raise Unreachable(f"the job ended before the cluster was up. The end of its log:\n{last_words}")


def end_jobs(config_file: Path, only_guests: bool) -> None:
    """Return once they have gone. A job that is running hands over first."""
    cluster = _job_name(config_file)
    for name in [f"{cluster}-guests"] if only_guests else [cluster, f"{cluster}-guests"]:
        while queued := _jobs(name):
            for job in queued:
                gently = ["--batch", "--signal=TERM"] if job.state == "RUNNING" else []
                with suppress(Unreachable):  # It may have ended just now.
                    _call("scancel", *gently, job.id)
            time.sleep(ASK_EVERY_S)


def environment(config: Config) -> str:
    """The lines of shell with which a researcher reaches the cluster."""
    values = {"BONDCHAIN_SERVER": config.api_url(config.coordinators[0])}
    if config.ca_path:
        values["BONDCHAIN_CA"] = str(config.keys_dir.parent / "ca.crt")
    return "".join(f"export {name}={shlex.quote(value)}\n" for name, value in values.items())


# Inside a job.


def run_head(folder: Path, srun: Sequence[str], notice_s: int) -> None:
    """Be the batch script: run the coordinator, and the srun that starts the machines."""
    with one_host.lock(folder):
        host_count = int(os.environ["SLURM_JOB_NUM_NODES"])
        config = _move_in(folder, host_count)
        me = config.coordinators[0]
        notice = StopNotice([me.name], NOTICE_USED * notice_s)
        children = coordinator_child(config, me.name, notice)
        children["srun"] = partial(os.execvp, srun[0], list(srun))
        # This host serves the files of the coordinator's machine, of any that only an earlier job had,
        # and of any whose host dies. There is a byte for each machine, which the children share.
        is_served_here = mmap.mmap(-1, len(config.machines))
        children["host watch"] = partial(_watch_hosts, config, is_served_here)
        places: dict[str, int] = {}  # By file keeper.
        for place, machine in enumerate(config.machines):
            is_served_here[place] = place == 0 or place >= host_count
            keeper = file_keeper_child(config, replace(machine, host=me.host))
            children |= keeper
            places |= dict.fromkeys(keeper, place)
        supervise(
            children,
            notice=notice,
            log_paths=[folder / "log", folder / "guests.log"],
            is_wanted=lambda name: name not in places or bool(is_served_here[places[name]]),
        )


def _watch_hosts(config: Config, is_served_here: mmap.mmap) -> None:
    """Mark each machine that has been silent for the grace period. Its folder outlives its host."""
    client, silent_s = Client.as_operator(config, patience_s=0.5), defaultdict[str, float](float)
    has_answered: set[str] = set()
    while True:
        time.sleep(ASK_EVERY_S)
        with suppress(BadInput, Unreachable):
            reachable = {each.name for each in client.machines() if each.reachable}
            has_answered |= reachable
            for place, name in enumerate(machine.name for machine in config.machines):
                silent_s[name] = 0 if name in reachable else silent_s[name] + ASK_EVERY_S
                if silent_s[name] >= (config.grace_s if name in has_answered else TASKS_START_S):
                    is_served_here[place] = True


def run_task(config_file: Path, most_threads: int, notice_s: int, guest_certificate: str) -> None:
    """Be one task of the srun: run this host's nodes."""
    name = f"m{os.environ['SLURM_PROCID']}"
    if guest_certificate:
        stem = f"job{os.environ['SLURM_JOB_ID']}-{os.environ['SLURMD_NODENAME']}"
        name = keys.name_guest(Config.load(config_file), stem, guest_certificate)
    cores = int(os.environ["SLURM_CPUS_ON_NODE"])
    threads = min(most_threads, cores)
    machine = replace(Config.load(config_file).machine(name, _own_address()), threads=threads)
    names = [f"{name}-{index}" for index in range(cores // threads)]
    notice = StopNotice(names, NOTICE_USED * notice_s)

    def be_node(node: str) -> None:
        config = Config.load(config_file)  # Afresh at each start, since the coordinator may have moved.
        start_thread("config", _end_on_move, config_file, config)
        node_children(config, machine, names, _own_bytes(cores) // len(names), notice)[node]()

    with ExitStack() as stack:
        if guest_certificate:
            scratch = tempfile.mkdtemp(prefix=f"bondchain-{name}-")
            stack.callback(shutil.rmtree, scratch, ignore_errors=True)
            machine = replace(machine, data_dir=Path(scratch), guest=True)
        supervise({node: partial(be_node, node) for node in names}, notice=notice)


def _move_in(folder: Path, host_count: int) -> Config:
    """Tell the folder where its coordinator is now. What researchers trust stays the same."""
    config = one_host.configure(folder, one_host.HostOptions(host_count, machines=host_count), _own_address())
    config = replace(config, one_file_system=True)
    (config.keys_dir / "api.crt").unlink(missing_ok=True)  # It names the host.
    keys.generate(config)
    new_folders = new_data_folders(config)
    for machine in config.machines:
        format_own_folder(machine.data_dir, folder, is_new=machine.data_dir in new_folders)
    if config.ca_path:  # Researchers cannot look among the keys.
        files.write_whole(folder / "ca.crt", config.ca_path.read_bytes(), mode=0o644)
    config.save(one_host.config_path(folder))
    files.write_whole(folder / "env", environment(config).encode(), mode=0o644)
    return config


def _end_on_move(config_file: Path, config: Config) -> None:
    """When the coordinator has moved, end this node, so that it is started with the new address."""
    while True:
        time.sleep(ASK_EVERY_S)
        with suppress(BadInput):
            if Config.load(config_file).coordinators != config.coordinators:
                os._exit(0)


def _own_address() -> str:
    """As Slurm itself reaches this host, which is not always by its name."""
    only_this_host = f"--nodes={os.environ['SLURMD_NODENAME']}"
    return _call("sinfo", "--all", "--noheader", "--Node", only_this_host, "--format=%o").split()[0]


def _own_bytes(cores: int) -> int:
    """The job's share of this host's memory. If Slurm names none, the job has all of it."""
    mib = int(os.environ.get("SLURM_MEM_PER_NODE", 0)) or cores * int(os.environ.get("SLURM_MEM_PER_CPU", 0))
    return mib * 2**20 or total_bytes()


# Slurm's commands.


def _submit(name: str, command: Sequence[str], allocation: Allocation, log: Path | None) -> str:
    """Run `command` as a job that sends it SIGUSR1 before the time limit, and then requeues itself."""
    defaults = ["--requeue", "--no-kill", "--open-mode=append", "--ntasks-per-node=1"]
    defaults += [f"--nodes={allocation.host_count}"]
    defaults += [f"--cpus-per-task={allocation.cores}" if allocation.cores else "--exclusive"]
    if log:
        defaults += [f"--output={str(log).replace('%', '%%')}"]
    fixed = ["--parsable", f"--job-name={name}", f"--signal=B:USR1@{allocation.notice_s}"]
    options = [*defaults, *allocation.sbatch_options, *fixed]  # A later option overrules an earlier one.
    printed = _call("sbatch", *options, script=_SCRIPT.format(command=shlex.join(command)), error=BadInput)
    job_id = printed.strip().split(";")[0]
    for job in _jobs(name):
        if job.id == job_id and job.limit_s <= allocation.notice_s + _WARNING_EARLY_S:
            _call("scancel", job_id)
            raise BadInput(
                f"with a time limit of {job.time_limit}, the job would be told to leave as it starts.",
                "give sbatch a longer --time, or lower --notice.",
            )
    return job_id


def _jobs(name: str) -> list[SlurmJob]:
    """Our jobs of this name that have not ended."""
    lines = _call(
        "squeue", "--all", "--noheader", "--me", f"--name={name}", "--format=%i|%T|%l|%r"
    ).splitlines()
    return [SlurmJob(*line.split("|", 3)) for line in lines]


def _job_name(config_file: Path) -> str:
    return f"bondchain-{hashlib.sha256(bytes(config_file.resolve())).hexdigest()[:8]}"


def _task_on_every_host(config_file: Path, allocation: Allocation) -> list[str]:
    """An srun that starts `run_task` once on each host of the job. The rest go on when one of them fails."""
    options = ["--ntasks-per-node=1", "--cpu-bind=none", "--no-kill", "--kill-on-bad-exit=0", "--wait=0"]
    share = f"--cpus-per-task={allocation.cores}" if allocation.cores else "--whole"
    task = _our_command("task", str(config_file), f"--threads={allocation.threads}")
    return ["srun", *options, share, *task, f"--notice={allocation.notice_s}"]


def _our_command(*arguments: str) -> list[str]:
    """A job starts in the folder that it was submitted in. With -P, no module there can stand in for ours."""
    return [sys.executable, "-P", "-m", "bondchain.cli", "slurm", *arguments]


def _call(*command: str, script: str = "", error: type[Exception] = Unreachable) -> str:
    if not shutil.which(command[0]):
        raise BadInput(f"there is no {command[0]} on the PATH.", "run this on a login host of Slurm.")
    own = {name: value for name, value in os.environ.items() if not name.startswith(_FILTERS)}
    # A job inherits the umask, and Slurm creates the job's log with it.
    done = subprocess.run(
        command, input=script, capture_output=True, text=True, env=own, umask=files.PRIVATE_UMASK
    )
    if done.returncode:
        raise error(done.stderr.strip() or f"{command[0]} ended with code {done.returncode}")
    return done.stdout
