"""`bondchain store`: looking at a cluster's store, backing it up, and mending it."""

import os
import sys
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Annotated

from typer import Option, Typer

from bondchain.cli.connect import AsJson, ConfigFile, Folder, connect, print_list
from bondchain.cli.prune import prune
from bondchain.config.cluster import Config
from bondchain.errors import BadInput
from bondchain.launch import one_host
from bondchain.runtime.store import sqlite
from bondchain.schemas.status import CoordinatorStatus

app = Typer(help="Look after the store of a cluster.", no_args_is_help=True)
app.command("prune")(prune)


@app.command("status")
def store_status(folder: Folder = None, config_file: ConfigFile = None, as_json: AsJson = False) -> None:
    """Show each coordinator, and what its member of the store is doing or waiting for."""
    found = connect(folder, config_file, patience_s=3.0).coordinators()
    print_list(found, ["COORDINATOR", "URL", "STATE", "STORE"], _coordinator_row, as_json)


def _coordinator_row(each: CoordinatorStatus) -> list[object]:
    return [each.name, each.url, each.processes[0].state if each.processes else "does not answer", each.store]


@app.command("accept-loss")
def accept_loss(
    folder: Folder = None,
    config_file: ConfigFile = None,
    gone: Annotated[list[str] | None, Option(help="A coordinator lost for good. May be repeated.")] = None,
    yes: Annotated[bool, Option("--yes", help="Do it. Without this, only say what is at risk.")] = False,
) -> None:
    """Go on with a store that has lost writes, or waits for disks which will never return."""
    # Here, so that other commands start sooner.
    from bondchain.runtime.store.etcd import survey as etcd_survey

    config = _config_of(folder, config_file)
    if config.store == "sqlite":
        if gone or not config.sqlite_path.parent.exists():
            problem = "this cluster's store is one SQLite file, which waits for nobody."
            raise BadInput(problem, "if it has lost commits, run this on its host, without --gone.")
        with _kept_stopped(config):
            print(sqlite.accept_loss(config.sqlite_path, is_meant=yes))
    elif yes:
        print(etcd_survey.accept_loss(config, gone or ()), flush=True)
        etcd_survey.wait_until_serving(config, gone or ())
        print("The store serves again.", file=sys.stderr)
    else:
        print(etcd_survey.describe_loss(config, gone or ()))
    if not yes:
        print("Nothing was changed. To go ahead, add --yes.", file=sys.stderr)


def _config_of(folder: Path | None, config_file: Path | None) -> Config:
    if folder and config_file:
        raise BadInput("--dir and --config each name a cluster.", "give only one.")
    if folder:
        return one_host.load_config(folder)
    if named := config_file or os.environ.get("BONDCHAIN_CONFIG"):
        return Config.load(Path(named))
    raise BadInput("which cluster?", "give either --dir or --config.")


def _kept_stopped(config: Config) -> AbstractContextManager[object]:
    """If the cluster has a folder of its own, hold that folder's lock, whichever way it was named."""
    folder = config.coordinators[0].data_dir.parent
    return one_host.lock_for_repair(folder) if (folder / "lock").exists() else nullcontext()
