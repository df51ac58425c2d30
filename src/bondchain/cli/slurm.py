"""A cluster as a Slurm job, and guests that lend it cores. Jobs end, and come back on other hosts, so:

- All that is kept lies in one folder on a shared file system, laid out as for a one-host cluster. The job's
  k-th task is the machine m<k>, whichever host it lands on.
- The batch script is the coordinator. At each start it writes its address into the folder.
- A guest works on its host's own disk, and no copy there counts, so it takes nothing along when it goes.
"""

import hashlib
import os
import shlex
import shutil
import sys
import tempfile
import threading
import time
from contextlib import ExitStack, closing, suppress
from functools import partial
from pathlib import Path
from typing import Annotated

from msgspec.structs import replace
from typer import Argument, Option, Typer

from bondchain.cli.host import Children, coordinator_child, node_children
from bondchain.cli.reach import ConfigFile, Folder
from bondchain.client import Client
from bondchain.errors import BadInput, Unreachable
from bondchain.runtime import keys, local, slurm
from bondchain.runtime.config import Config
from bondchain.runtime.supervisor import Notice, log_as_json, supervise

ASK_EVERY_S = 2.0  # Slurm's controller is shared by everybody.
NOTICE_USED = 0.8  # The rest of it is for stopping and requeueing.
FOLDER_MODE = 0o711  # Researchers read `env` and `ca.crt` in it, and can open nothing else.

app = Typer(help="Run a cluster as a Slurm job, or lend one more cores.", no_args_is_help=True)

SharedFolder = Annotated[Path, Option("--dir", help="Where the cluster keeps everything. All hosts see it.")]
Machines = Annotated[int, Option(min=1, max=1024, help="How many hosts to ask for.")]
Cores = Annotated[int | None, Option(min=1, max=4096, help="On each host. Default: all of it.")]
ALL_CORES = 1024  # A node never gets more threads than its host has cores.
Threads = Annotated[
    int,
    Option(min=1, max=ALL_CORES, help="In each node. Default: all of a host's cores.", show_default=False),
]
NoticeSeconds = Annotated[
    int, Option("--notice", min=10, max=65535, help="Seconds before the time limit to begin handing over.")
]
SbatchOptions = Annotated[
    list[str] | None,
    Argument(help="After `--`, such as --time=48:00:00 --partition=long.", show_default=False),
]


@app.command()
def up(
    folder: SharedFolder,
    machines: Machines,
    sbatch_options: SbatchOptions = None,
    cores: Cores = None,
    threads: Threads = ALL_CORES,
    notice_s: NoticeSeconds = 600,
    wait: Annotated[bool, Option(help="Wait for the job to start, and print the cluster's URL.")] = True,
) -> None:
    """Submit a cluster. Before each time limit it saves its runs and requeues itself, and they go on."""
    folder, name = folder.resolve(), _job_name(local.config_path(folder))
    if queued := slurm.jobs(name):
        raise BadInput(f"job {queued[0].id} is already this cluster.", f"bondchain slurm down --dir {folder}")
    local.lock(folder, FOLDER_MODE).close()
    task = _task(local.config_path(folder), cores, threads, notice_s)
    head = _ourselves("head", f"--dir={folder}", f"--notice={notice_s}", "--", *task)
    options = [*_hosts(machines, cores), _output(folder / "log"), *(sbatch_options or ())]
    job_id = slurm.submit(name, head, options, notice_s)
    _say(f"Submitted job {job_id}. Whenever it starts, it writes how to reach it into {folder / 'env'}")
    if wait:
        config = _await_machines(folder, name)
        _say(f"{_environment(config)}Next: bondchain token create USER --dir {folder}")
        print(config.api_url(config.coordinators[0]))


@app.command()
def add(
    machines: Machines,
    sbatch_options: SbatchOptions = None,
    folder: Folder = None,
    config_file: ConfigFile = None,
    cores: Cores = None,
    threads: Threads = ALL_CORES,
    notice_s: NoticeSeconds = 120,
    certificate: Annotated[str, Option(help="The name of the one that the guests share.")] = "guests",
) -> None:
    """Add guests to a cluster, and print their job's id. At each time limit they hand over and requeue."""
    path = _config_path(folder, config_file)
    config = Config.load(path)
    keys.load_credentials(config, replace(config.machine(f"any.{certificate}"), guest=True))
    task = [*_task(path, cores, threads, notice_s), f"--guest={certificate}"]
    log = [_output(path.with_name("guests.log"))] if folder else []
    options = [*_hosts(machines, cores), *log, *(sbatch_options or ())]
    print(slurm.submit(f"{_job_name(path)}-guests", task, options, notice_s))


@app.command()
def down(
    folder: Folder = None,
    config_file: ConfigFile = None,
    guests: Annotated[bool, Option("--guests", help="End only the jobs that `add` submitted.")] = False,
) -> None:
    """End a cluster's jobs, once they have saved its runs. At the next `up`, the runs go on."""
    name = _job_name(_config_path(folder, config_file))
    for each in [name] * (not guests) + [f"{name}-guests"]:
        while queued := slurm.jobs(each):
            for job in queued:
                slurm.end(job)
            time.sleep(ASK_EVERY_S)


@app.command(hidden=True)
def head(folder: SharedFolder, srun: list[str], notice_s: NoticeSeconds = 600) -> None:
    """The batch script: the coordinator, and the srun that starts its machines."""
    log_as_json()
    with local.lock(folder):
        count = int(os.environ["SLURM_JOB_NUM_NODES"])
        config = _move_in(folder, count, slurm.own_address())
        me = config.coordinators[0]
        notice = Notice([me.name], NOTICE_USED * notice_s)
        children = coordinator_child(config, me.name, notice) | {"srun": partial(os.execvp, srun[0], srun)}
        for machine in (config.machines[0], *config.machines[count:]):  # An earlier job may have had more.
            children |= node_children(config, replace(machine, host=me.host), [], 1)
        supervise(children, notice=notice, log_paths=[folder / "log", folder / "guests.log"])


@app.command(hidden=True)
def task(
    config_file: Path, threads: Threads = ALL_CORES, notice_s: NoticeSeconds = 600, guest: str = ""
) -> None:
    """One host's nodes. A guest is given the name of its certificate."""
    log_as_json()
    name = (
        f"job{os.environ['SLURM_JOB_ID']}-{slurm.own_name()}.{guest}"
        if guest
        else f"m{os.environ['SLURM_PROCID']}"
    )
    threads = min(threads, slurm.own_cores())
    machine = replace(Config.load(config_file).machine(name, slurm.own_address()), threads=threads)
    names = [f"{name}-{k}" for k in range(slurm.own_cores() // threads)]
    notice = Notice(names, NOTICE_USED * notice_s)

    def be_node(node: str) -> None:
        config = Config.load(config_file)
        threading.Thread(target=_end_on_move, args=[config_file, config], name="config", daemon=True).start()
        node_children(config, machine, names, len(names), notice=notice, host_bytes=slurm.own_bytes())[node]()

    with ExitStack() as stack:
        if guest:
            scratch = tempfile.mkdtemp(prefix=f"bondchain-{name}-")
            stack.callback(shutil.rmtree, scratch, ignore_errors=True)
            machine = replace(machine, data_dir=Path(scratch), guest=True)
        children: Children = {node: partial(be_node, node) for node in names}
        supervise(children, notice=notice)


def _move_in(folder: Path, machine_count: int, host: str) -> Config:
    """Tell the folder where its coordinator is now. What researchers trust stays the same."""
    config = local.configure(folder, machine_count, 1, machine_count, host=host)
    config = replace(config, one_file_system=True)
    (config.keys_dir / "api.crt").unlink(missing_ok=True)
    keys.generate(config)
    if config.ca_path:
        shutil.copyfile(config.ca_path, folder / "ca.crt")  # Researchers cannot look among the keys.
        (folder / "ca.crt").chmod(0o644)
    config.save(local.config_path(folder))
    (folder / "env").write_text(_environment(config))
    (folder / "env").chmod(0o644)
    return config


def _environment(config: Config) -> str:
    values = {"BONDCHAIN_SERVER": config.api_url(config.coordinators[0])}
    if config.ca_path:
        values["BONDCHAIN_CA"] = str(config.keys_dir.parent / "ca.crt")
    return "".join(f"export {name}={shlex.quote(value)}\n" for name, value in values.items())


def _end_on_move(config_file: Path, config: Config) -> None:
    """When the coordinator has moved, end this node, so that it is started with the new address."""
    while True:
        time.sleep(ASK_EVERY_S)
        with suppress(BadInput):
            if Config.load(config_file).coordinators != config.coordinators:
                os._exit(0)


def _await_machines(folder: Path, job_name: str) -> Config:
    said = ""
    while queued := slurm.jobs(job_name):
        if (job := queued[0]).state == "PENDING" and job.reason not in ("None", said):
            _say(f"It waits in Slurm's queue ({(said := job.reason)}), and stays there if you press Ctrl-C.")
        with suppress(BadInput, Unreachable):
            config = local.load_config(folder)
            with closing(Client.as_operator(config, patience_s=0.5)) as client:
                working = {m.name for m in client.machines() if any(node.threads for node in m.nodes)}
            if working >= {machine.name for machine in config.machines if machine.nodes}:
                return config
        time.sleep(ASK_EVERY_S)
    words = (
        local.last_words(folder) if (folder / "log").exists() else f"none. Can all hosts write to {folder}?"
    )
    raise Unreachable(f"the job ended before the cluster was up. The end of its log:\n{words}")


def _config_path(folder: Path | None, config_file: Path | None) -> Path:
    if folder and not config_file:
        return local.config_path(folder.resolve())
    if config_file and not folder:
        return config_file.resolve()
    raise BadInput("which cluster?", "give either its --dir or its --config.")


def _job_name(config_file: Path) -> str:
    return f"bondchain-{hashlib.sha256(bytes(config_file.resolve())).hexdigest()[:8]}"


def _hosts(machines: int, cores: int | None) -> list[str]:
    share = [f"--cpus-per-task={cores}"] if cores else ["--exclusive"]
    return [f"--nodes={machines}", "--ntasks-per-node=1", *share]


def _output(path: Path) -> str:
    return f"--output={str(path).replace('%', '%%')}"


def _task(config_file: Path, cores: int | None, threads: int, notice_s: int) -> list[str]:
    command = _ourselves("task", str(config_file), f"--threads={threads}", f"--notice={notice_s}")
    return slurm.on_every_host(command, cores)


def _ourselves(*arguments: str) -> list[str]:
    """A job starts in the folder that it was submitted in. With -P, no module there can stand in for ours."""
    return [sys.executable, "-P", "-m", "bondchain.cli", "slurm", *arguments]


def _say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)
