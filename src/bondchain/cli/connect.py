"""How a command reaches its cluster: as the operator by its folder or its file, or by the environment."""

import os
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from typer import Option

from bondchain.cli.groups import MadeBy
from bondchain.client import Client
from bondchain.config.cluster import Config
from bondchain.errors import BadInput
from bondchain.launch.inspection import connect_to_folder
from bondchain.results.tables import TextTable

T = TypeVar("T")

Folder = Annotated[Path | None, Option("--dir", help="The folder of a cluster on this host.")]
ConfigFile = Annotated[Path | None, Option("--config", help="The cluster's file, with its keys at hand.")]
AsJson = Annotated[bool, Option("--json", help="Print JSON.")]


def connect(folder: Path | None, config_file: Path | None, patience_s: float = 30.0) -> Client:
    if folder and config_file:
        raise BadInput("--dir and --config each name a cluster.", "give only one.")
    if folder:
        return connect_to_folder(folder, patience_s)
    if not config_file and "BONDCHAIN_SERVER" not in os.environ and os.environ.get("BONDCHAIN_CONFIG"):
        config_file = Path(os.environ["BONDCHAIN_CONFIG"])
    if config_file:
        return Client.as_operator(Config.load(config_file), patience_s)
    return Client.from_environment(patience_s)


def _connect_by_options(folder: Folder = None, config_file: ConfigFile = None) -> Client:
    return connect(folder, config_file)


Connected = Annotated[Client, MadeBy(_connect_by_options)]


def print_json(value: object) -> None:
    print(msgspec.json.encode(value).decode())


def print_list(
    items: Sequence[T], heading: Sequence[str], row_of: Callable[[T], Sequence[object]], as_json: bool = False
) -> None:
    if as_json:
        print_json(items)
    else:
        print(TextTable([list(map(str, row_of(item))) for item in items], heading))
