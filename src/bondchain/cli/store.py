"""`bondchain store`: looking at a cluster's store, backing it up, and mending it."""

import os
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated

from typer import Argument, Option, Typer

from bondchain.cli.connect import AsJson, ConfigFile, Folder, connect, print_list
from bondchain.cli.prune import prune
from bondchain.config.cluster import Config
from bondchain.errors import BadInput
from bondchain.launch import backups, one_host
from bondchain.runtime.store import sqlite
from bondchain.runtime.store.backup import open_backup
from bondchain.runtime.store.etcd import survey as etcd_survey
from bondchain.runtime.store.folder import check_is_whole, lock_for_repair
from bondchain.schemas.status import BEHIND_NODES, CoordinatorStatus

app = Typer(help="Look after the store of a cluster.", no_args_is_help=True)
app.command("prune")(prune)

CoordinatorsHere = Annotated[
    list[str] | None,
    Option(help="A coordinator on this host. May be repeated. Default: those with one of its addresses."),
]


@app.command("status")
def store_status(folder: Folder = None, config_file: ConfigFile = None, as_json: AsJson = False) -> None:
    """Show each coordinator, and what its member of the store is doing or waiting for."""
    found = connect(folder, config_file, patience_s=3.0).coordinators()
    print_list(found, ["COORDINATOR", "URL", "STATE", "STORE"], _coordinator_row, as_json)
    if not as_json and (remarks := list(dict.fromkeys(_remarks(found)))):
        print("", *remarks, sep="\n")


def _coordinator_row(each: CoordinatorStatus) -> list[object]:
    return [each.name, each.url, each.processes[0].state if each.processes else "does not answer", each.store]


def _remarks(found: list[CoordinatorStatus]) -> Iterator[str]:
    if serving := [each for each in found if each.bearable_failures is not None]:
        if voters := serving[0].voters:
            count = min(each.bearable_failures or 0 for each in serving)
            failures = {0: "no failure", 1: "1 failure"}.get(count, f"{count} failures")
            yield f"The store has {len(voters)} voters, and can bear {failures} now."
        else:
            yield "The store is one SQLite file, and can bear no failure of its disk. Back it up."
    if unlisted := sorted({name for each in serving or found for name in each.unlisted_voters}):
        yield (
            f"warning: {', '.join(unlisted)} have votes in the store, but are not in the cluster's file. "
            "To change the set of coordinators, use `store backup` and `store restore`."
        )
    if any(each.is_behind_nodes for each in found):
        yield f"warning: {BEHIND_NODES}."
    for each in found:
        if each.warning:
            yield f"warning: {each.warning}."
    for why in filter(None, (each.why_tokens_wait for each in found)):
        yield f"warning: {', '.join(each.name for each in found if each.why_tokens_wait == why)}: {why}."
    for each in found:
        if each.restored:
            yield f"note: {each.restored}. It has forgotten what came between."
    for each in found:
        for path in each.set_aside:
            yield f"note: {each.name} keeps another store in {path}. Remove it once you do not need it."


@app.command()
def backup(
    file: Annotated[Path, Argument(help="Where to write it. An earlier backup there is replaced.")],
    folder: Folder = None,
    config_file: ConfigFile = None,
    name: CoordinatorsHere = None,
) -> None:
    """Copy the store into a file. The cluster can go on running. The runs' own files are not part of it."""
    made = backups.back_up(_config_of(folder, config_file), file, name or ())
    print(f"Backed up {made.key_count:,} keys, as of revision {made.head.revision:,}, in {file}")


@app.command()
def restore(
    file: Annotated[Path, Argument(help="As `store backup` has written it.")],
    folder: Folder = None,
    config_file: ConfigFile = None,
    name: CoordinatorsHere = None,
    # This spares the researchers new tokens. It is off because the backup may hold a token that was revoked
    # since, which only the machines would then remember. Turn it on for a backup that you have just made, as
    # when you change the coordinators. Journal: journal/surviving/backups.md.
    keep_tokens: Annotated[
        bool, Option("--keep-tokens", help="Do not revoke the researchers' tokens.")
    ] = False,
) -> None:
    """Found a stopped cluster's store anew from a backup. The old store is moved aside, and not erased.

    On fixed machines, run it on each coordinator's host. The cluster's file may name other coordinators, or
    another kind of store, than it did at the backup.
    """
    config = _config_of(folder, config_file)
    with open_backup(file) as opened:
        outcome = backups.restore(config, opened, name or (), keep_tokens)
    for path in outcome.set_aside:
        print(f"The store that was here is now in {path}")
    if outcome.first_job:
        made = time.strftime("%Y-%m-%d %H:%M:%S UTC", time.gmtime(opened.head.made_at))
        print(f"Restored the backup of {made}. The next run is r{outcome.first_job}.")
        print("Researchers' tokens are kept." if keep_tokens else "All researchers' tokens are revoked.")
    else:
        print(
            f"The new store is founded on {config.coordinators[0].name}, and is copied here when both start."
        )
    others = [each.name for each in config.coordinators if each.name not in outcome.done]
    if others and config.store == "etcd":
        print(f"Unless you have done so, run this command for {', '.join(others)} too.", file=sys.stderr)
    print("See that no node is left running, and only then start the cluster.", file=sys.stderr)


@app.command("accept-loss")
def accept_loss(
    folder: Folder = None,
    config_file: ConfigFile = None,
    gone: Annotated[list[str] | None, Option(help="A coordinator lost for good. May be repeated.")] = None,
    yes: Annotated[bool, Option("--yes", help="Do it. Without this, only say what is at risk.")] = False,
) -> None:
    """Go on with a store that has lost writes, or waits for disks which will never return."""
    config = _config_of(folder, config_file)
    if config.store == "sqlite":
        if gone or not config.sqlite_path.parent.exists():
            problem = "this cluster's store is one SQLite file, which waits for nobody."
            raise BadInput(problem, "if it has lost commits, run this on its host, without --gone.")
        with backups.kept_stopped(config), lock_for_repair(config.sqlite_path.parent):
            check_is_whole(config.sqlite_path.parent)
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
