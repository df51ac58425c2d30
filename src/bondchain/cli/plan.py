"""`bondchain plan`."""

import sys
from dataclasses import replace
from pathlib import Path
from typing import Annotated

from typer import Option

from bondchain.cli import options
from bondchain.cli.connect import AsJson, ConfigFile, print_json
from bondchain.frontend.planning import plan_job


def plan(
    job: options.GivenJob,
    tuning: options.GivenTuning,
    host: options.GivenHost,
    cores: Annotated[
        int | None, Option(min=1, max=10**6, help="Plan for so many cores like this host's.")
    ] = None,
    as_json: AsJson = False,
    folder: Annotated[
        Path | None, Option("--dir", help="The folder of a cluster that is up, or else of the run.")
    ] = None,
    config_file: ConfigFile = None,
    out: Annotated[Path | None, Option(help="As for run. A plan writes nothing.")] = None,
    save_state: options.SaveState = None,
    new_arithmetic: options.NewArithmetic = False,
) -> None:
    """Say what a run would take: time, memory, disk and cores. It tries the circuit at small caps."""
    cluster = None
    found = plan_job(
        replace(job, save_state=save_state), tuning, replace(host, folder=folder), cores, cluster
    )
    if as_json:
        print_json(found)
    else:
        print(found)
    for warning in found.warnings:
        print(f"warning: {warning}", file=sys.stderr)
