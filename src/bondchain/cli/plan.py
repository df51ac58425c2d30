"""`bondchain plan`."""

import os
import sys
from dataclasses import replace
from pathlib import Path
from typing import Annotated

from typer import Option

from bondchain.cli import options
from bondchain.cli.connect import AsJson, ConfigFile, connect, print_json
from bondchain.errors import BadInput
from bondchain.frontend.planning import MOST_CORES, plan_job
from bondchain.launch.one_host import HostOptions, is_running


def plan(
    job: options.GivenJob,
    tuning: options.GivenTuning,
    host: options.GivenHost,
    cores: Annotated[
        int | None, Option(min=1, max=MOST_CORES, help="Plan for so many cores like this host's.")
    ] = None,
    as_json: AsJson = False,
    folder: Annotated[
        Path | None, Option("--dir", help="The folder of a cluster that is up, or else of the run.")
    ] = None,
    config_file: ConfigFile = None,
    out: Annotated[Path | None, Option(help="As for run. A plan writes nothing.")] = None,
    save_state: options.SaveState = None,
    new_arithmetic: options.NewArithmetic = False,
    keep_program: options.KeepProgram = False,
) -> None:
    """Say what a run would take: time, memory, disk and cores. It tries the circuit at small caps.

    It is for the cluster of --dir, --config or BONDCHAIN_SERVER, unless cores or nodes are given.
    """
    is_for_this_host = bool(cores) or host != HostOptions()
    cluster_folder = folder if folder and not is_for_this_host and is_running(folder) else None
    if config_file and is_for_this_host:
        raise BadInput("--config names a cluster, whose cores and memory are its own.", "drop either.")
    is_in_environment = os.environ.get("BONDCHAIN_SERVER") and not (folder or is_for_this_host)
    cluster = (
        connect(cluster_folder, config_file) if cluster_folder or config_file or is_in_environment else None
    )
    found = plan_job(
        replace(job, save_state=save_state), tuning, replace(host, folder=folder), cores, cluster
    )
    if as_json:
        print_json(found)
    else:
        print(found)
    for warning in found.warnings:
        print(f"warning: {warning}", file=sys.stderr)
