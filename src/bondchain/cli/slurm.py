"""`bondchain slurm`: a cluster as a Slurm job, and guests that lend a cluster cores."""

import sys
from pathlib import Path
from typing import Annotated

from typer import Argument, Option, Typer

from bondchain.cli.connect import ConfigFile, Folder
from bondchain.errors import BadInput
from bondchain.launch import one_host, slurm
from bondchain.launch.slurm import Allocation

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
    folder = folder.resolve()
    allocation = Allocation(machines, cores, threads, notice_s, sbatch_options or ())
    job_id = slurm.submit_cluster(folder, allocation)
    _say(f"Submitted job {job_id}. Whenever it starts, it writes how to reach it into {folder / 'env'}")
    if wait:
        config = slurm.wait_for_cluster(folder, _say)
        _say(f"{slurm.environment(config)}Next: bondchain token create USER --dir {folder}")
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
    allocation = Allocation(machines, cores, threads, notice_s, sbatch_options or ())
    log = path.with_name("guests.log") if folder else None
    print(slurm.submit_guests(path, allocation, certificate, log))


@app.command()
def down(
    folder: Folder = None,
    config_file: ConfigFile = None,
    guests: Annotated[bool, Option("--guests", help="End only the jobs that `add` submitted.")] = False,
) -> None:
    """End a cluster's jobs, once they have saved its runs. At the next `up`, the runs go on."""
    slurm.end_jobs(_config_path(folder, config_file), only_guests=guests)


@app.command(hidden=True)
def head(folder: SharedFolder, srun: list[str], notice_s: NoticeSeconds = 600) -> None:
    """The batch script: the coordinator, and the srun that starts its machines."""
    slurm.run_head(folder, srun, notice_s)


@app.command(hidden=True)
def task(
    config_file: Path, threads: Threads = ALL_CORES, notice_s: NoticeSeconds = 600, guest: str = ""
) -> None:
    """One host's nodes. A guest is given the name of its certificate."""
    slurm.run_task(config_file, threads, notice_s, guest)


def _config_path(folder: Path | None, config_file: Path | None) -> Path:
    if folder and not config_file:
        return one_host.config_path(folder.resolve())
    if config_file and not folder:
        return config_file.resolve()
    raise BadInput("which cluster?", "give either its --dir or its --config.")


def _say(text: str) -> None:
    print(text, file=sys.stderr, flush=True)
