"""The commands that make a cluster of separate machines out of one configuration file."""

import socket
from pathlib import Path
from typing import Annotated

from msgspec.structs import replace
from typer import Argument, Option

from bondchain.config.cluster import Config
from bondchain.config.keys import generate
from bondchain.errors import BadInput
from bondchain.launch.processes import run_coordinator_host, run_nodes
from bondchain.reference.fingerprint import own_arithmetic
from bondchain.results.arithmetic import Scope
from bondchain.runtime.formatting import format_folder
from bondchain.system.memory import parse_size

ClusterFile = Annotated[Path, Option("--config", envvar="BONDCHAIN_CONFIG", help="The cluster's file.")]


def keys(
    config_file: ClusterFile,
    machine: Annotated[
        list[str] | None,
        Option(metavar="NAME...", help="Also make a certificate for each of these machines."),
    ] = None,
    more_machines: Annotated[list[str] | None, Argument(hidden=True, metavar="")] = None,
    # Off by default. `MachineConfig.guest` in config/cluster.py says why, and when to turn it on.
    guest: Annotated[bool, Option("--guest", help="They are guests, which keep no copies.")] = False,
) -> None:
    """Generate the keys that the cluster and the machines in its file lack, and print their paths."""
    config = Config.load(config_file)
    named = [config.machine(name) for name in [*(machine or ()), *(more_machines or ())]]
    named = [replace(each, guest=guest or each.guest) for each in named]
    listed = [*config.machines, *(config.machine(each.machine) for each in config.coordinators)]
    for path in generate(config, [*named, *listed]):
        print(path)


def format(
    folder: Annotated[Path, Argument(help="The machine's data folder, with its disk mounted.")],
) -> None:
    """Mark a new disk, so that it is told from a bare mount point. It erases nothing.

    Do it once, by hand. In a start-up script it would also mark the mount point of a disk that is late.
    """
    print(f"{folder} is now formatted." if format_folder(folder) else f"{folder} was formatted already.")


def arithmetic(
    whole: Annotated[
        bool, Option("--all", help="Also the parts that lists and tolerances depend on.")
    ] = False,
) -> None:
    """Print the fingerprint of the bits that this installation computes here. A run is bound to one."""
    print(own_arithmetic(Scope.COMPILER if whole else Scope.GATES))


def node(
    config_file: ClusterFile,
    machine: Annotated[str | None, Option(help="This machine's name. Default: its host name.")] = None,
    host: Annotated[str | None, Option(help="The address at which others reach it.")] = None,
    # No rack by default. `Config.racks` in config/cluster.py says why, and when to name one.
    rack: Annotated[
        str | None, Option(envvar="BONDCHAIN_RACK", help="Its rack. Default: as in the file.")
    ] = None,
    nodes: Annotated[int | None, Option(min=0, help="Node processes. Default: as in the file.")] = None,
    threads: Annotated[int | None, Option(min=1, help="For each node. Default: as in the file.")] = None,
    port: Annotated[
        int | None, Option(min=0, max=65535, help="The first node's, or 0 for any. Default: as in the file.")
    ] = None,
    notice_s: Annotated[
        int, Option("--notice", min=0, help="Seconds that SIGTERM allows for handing over work and files.")
    ] = 60,
    memory: Annotated[
        str | None, Option(metavar="SIZE", help="The most that its nodes may hold together, as in 32G.")
    ] = None,
) -> None:
    """Run this machine's nodes until stopped. They join the cluster, and rejoin, by themselves."""
    config = Config.load(config_file)
    if memory is not None:
        config = replace(config, memory_bytes=parse_size(memory))
    entry = config.machine(machine or socket.gethostname(), host, rack)
    entry = replace(entry, nodes=entry.nodes if nodes is None else nodes, threads=threads or entry.threads)
    if port is not None:
        entry = replace(entry, first_node_port=port)
    if entry.node_port(entry.nodes - 1) > 65535:
        raise BadInput(f"The nodes of {entry.name} run out of ports.", "give a lower --port.")
    run_nodes(config, entry, notice_s)


def coordinator(config_file: ClusterFile, name: Annotated[str, Option(help="As in the file.")]) -> None:
    """Run a coordinator and its etcd member until stopped, with a node that keeps this machine's files."""
    run_coordinator_host(Config.load(config_file), name)
