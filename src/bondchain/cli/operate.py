"""What operators do: `cluster`, `token` and `machine`."""

import sys
import time
from pathlib import Path
from typing import Annotated

from typer import Argument, Option, Typer

from bondchain.cli.connect import AsJson, ConfigFile, Connected, Folder, connect, print_list
from bondchain.cli.options import GivenHost
from bondchain.client import Client
from bondchain.config.cluster import Config
from bondchain.errors import BadInput
from bondchain.launch import one_host
from bondchain.schemas.answers import Token
from bondchain.schemas.status import HOLDS_THE_STORE, MachineStatus

cluster = Typer(help="Start or stop a shared cluster on this host.", no_args_is_help=True)
token = Typer(help="Give researchers access, and take it away.", no_args_is_help=True)
machine = Typer(help="List machines, drain them, or give them up.", no_args_is_help=True)

OwnFolder = Annotated[Path, Option("--dir", help="Where the cluster keeps everything.")]
MachineName = Annotated[str, Argument(help="As `machine list` shows it.")]


@cluster.command()
def up(folder: OwnFolder, host: GivenHost) -> None:
    """Start a cluster in the background, and print its URL. Runs that the folder holds go on."""
    config = one_host.start_in_background(folder, host)
    node_count = sum(each.nodes for each in config.machines)
    print(f"Nodes up: {node_count}. Next: bondchain token create USER --dir {folder}", file=sys.stderr)
    print(config.api_url(config.coordinators[0]))


@cluster.command()
def down(folder: OwnFolder) -> None:
    """Stop the cluster. At the next `up`, unfinished runs go on from their last checkpoints."""
    one_host.load_config(folder)  # It refuses a folder that holds no cluster.
    one_host.stop(folder)


@token.command()
def create(
    user: str,
    client: Connected,
    operator: Annotated[bool, Option("--operator", help="It may read and change everything.")] = False,
) -> None:
    """Print a new token for a researcher. The cluster keeps only its digest, so it is shown this once."""
    print(client.create_token(user, operator))


@token.command("list")
def list_tokens(client: Connected, as_json: AsJson = False) -> None:
    """List the tokens that are in force."""
    print_list(client.tokens(), ["ID", "USER", "ROLE", "CREATED"], _token_row, as_json)


def _token_row(each: Token) -> list[object]:
    return [each.id, each.user, "operator" if each.operator else "researcher", time.ctime(each.created_at)]


@token.command()
def revoke(user_or_id: str, client: Connected) -> None:
    """Revoke one token by its id, or all those of a user. Their runs go on."""
    client.revoke(user_or_id)


@machine.command("list")
def list_machines(client: Connected, as_json: AsJson = False) -> None:
    """List the machines and what they are doing."""
    heading = ["MACHINE", "STATE", "NODES", "THREADS", "RUNS", "COPIES", "ARITHMETIC", "RACK", "LINK", "DISK"]
    print_list(client.machines(), heading, _machine_row, as_json)


@machine.command()
def drain(
    name: MachineName,
    wait: Annotated[bool, Option("--wait", help="Return once its files are safe elsewhere.")] = False,
    folder: Folder = None,
    config_file: ConfigFile = None,
) -> None:
    """Move all work and saved files off a machine, losing nothing."""
    client = connect(folder, config_file)
    client.declare(name, "draining")
    if _is_coordinator(name, client, config_file):
        print(f"{name} is a coordinator. Its store is not moved, so keep that folder.", file=sys.stderr)
    last_said = ""
    while wait:
        (found,) = (each for each in client.machines() if each.name == name)
        if found.drained:
            if not found.guest:
                print(
                    f"{name} is drained. Wipe only a disk on which you see the file DRAINED.", file=sys.stderr
                )
            return
        if found.why_not_drained == HOLDS_THE_STORE:
            print(f"{name} will not say DRAINED: {HOLDS_THE_STORE}. Keep its disk.", file=sys.stderr)
            return
        if found.why_not_drained:
            raise BadInput(
                f"{name} is not drained: {found.why_not_drained}.",
                "start it with its own disk in good order, see that at least two other machines serve, and "
                f"repeat this command. If its disk is lost for good, say `bondchain machine gone {name}`. "
                "That discards what is saved nowhere else: the status of each job that waits says how much.",
            )
        if found.copy_count is not None:  # Only the leader knows it, and only the leader's word counts.
            if found.state != "draining":
                raise BadInput(f"{name} was declared {found.state} before it had drained.")
            runs = ", ".join(sorted({run for node in found.nodes for run in node.runs})) or "no run"
            left = f"{name} still has {runs} and {found.copy_count} copies"
            if left != last_said:
                print(left, file=sys.stderr)
            last_said = left
        time.sleep(0.5)


@machine.command()
def serve(name: MachineName, client: Connected) -> None:
    """Put a drained or revoked machine back into service."""
    client.declare(name, "serving")


@machine.command()
def gone(name: MachineName, client: Connected) -> None:
    """Say that a machine's disk is lost for good, so that no run waits for the files that were on it.

    A job gives up the work that no other machine has, and may go back as far as gate 0.
    Its status says beforehand how much that is.
    """
    client.declare(name, "gone")


@machine.command("revoke")
def revoke_machine(
    name: MachineName,
    unlisted: Annotated[bool, Option("--unlisted", help="Even if `machine list` does not show it.")] = False,
    folder: Folder = None,
    config_file: ConfigFile = None,
) -> None:
    """Shut a machine out at once, whatever keys it has. Its work and its copies are made again elsewhere."""
    client = connect(folder, config_file)
    if not unlisted and all(each.name != name for each in client.machines()):
        raise BadInput(f"the cluster knows no machine {name}.", "check the name, or add --unlisted.")
    client.declare(name, "revoked")
    if _is_coordinator(name, client, config_file):
        print(f"{name} is a coordinator, so it still has the keys of the store and the API.", file=sys.stderr)
        print(
            "To shut it out of those, give the cluster new keys: see docs/operating/security.md.",
            file=sys.stderr,
        )


def _is_coordinator(name: str, client: Client, config_file: Path | None) -> bool:
    listed = Config.load(config_file).coordinators if config_file else ()
    answering = [process for each in client.coordinators() for process in each.processes]
    return any(each.machine == name for each in listed or answering)


def _machine_row(each: MachineStatus) -> list[object]:
    workers = [node for node in each.nodes if node.threads]
    return [
        each.name,
        _state_of(each),
        f"{sum(node.responsive for node in workers)}/{len(workers)}",
        sum(node.threads for node in workers),
        " ".join(sorted({run for node in workers for run in node.runs})) or "-",
        "?" if each.copy_count is None else each.copy_count,
        " ".join(sorted({node.arithmetic for node in workers})) or "-",
        each.rack or "-",
        next((str(node.link) for node in workers if node.link), "-"),
        each.disk_error or each.why_not_drained or "ok",
    ]


def _state_of(machine: MachineStatus) -> str:
    state = "drained" if machine.drained else machine.state
    notes = ["guest"] if machine.guest else []
    if not machine.reachable and state not in ("gone", "revoked"):
        notes.append("unreachable")
    return ", ".join([state, *notes])
