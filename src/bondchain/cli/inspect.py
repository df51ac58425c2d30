"""Looking at a run: `status`, `history`, `verify` and `trace`. Given a folder, none needs a live cluster."""

import os
import sys
from collections.abc import Callable
from functools import partial
from operator import attrgetter
from pathlib import Path
from typing import Annotated

import msgspec
from typer import Argument, Exit, Option

from bondchain.cli.connect import AsJson, ConfigFile, Folder, T, connect, print_json, print_list
from bondchain.cli.options import check_writable
from bondchain.client import Client
from bondchain.config.cluster import Config
from bondchain.errors import BadInput
from bondchain.frontend.display import describe_phase, where_saved
from bondchain.launch import one_host
from bondchain.launch.inspection import history_in, status_in
from bondchain.launch.verify import check_reach, is_one_machine, reading_from_outside
from bondchain.launch.verify import verify as verify_cluster
from bondchain.mps.fidelity import format_fidelity
from bondchain.protocol.ledger import Ledger
from bondchain.protocol.run.stalls import name_some
from bondchain.results.tables import TextTable, describe_climb
from bondchain.runtime.store.store import Read
from bondchain.schemas.status import Status
from bondchain.system.files import write_output

AnyRun = Annotated[str | None, Argument(help="With --dir, the default is the newest run.")]


def status(
    run: AnyRun = None, folder: Folder = None, config_file: ConfigFile = None, as_json: AsJson = False
) -> None:
    """Show how far a run has got, what is saved, and what it waits for."""
    found = status_in(folder, run) if folder else _ask(Client.status, run, config_file)
    if as_json:
        print_json(found)
    else:
        _show(found)


def history(run: AnyRun = None, folder: Folder = None, config_file: ConfigFile = None) -> None:
    """Print a run's layouts, checkpoints, restarts and pauses as JSON lines, oldest first."""
    sys.stdout.buffer.write(history_in(folder, run) if folder else _ask(Client.history, run, config_file))


def verify(folder: Folder = None, config_file: ConfigFile = None) -> None:
    """Check the history and the files against the promises, and that a running cluster can serve them.

    Changes nothing, and exits with 1 on a breach.
    """
    if folder and not config_file:
        config = one_host.load_config(folder)
        read: Read = partial(one_host.read_store, folder)
        if not (config.sqlite_path.exists() or read(Ledger.CLUSTER_KEY)):
            raise BadInput(f"{folder} has no store, so there is nothing to check against.")
        checks, is_alone = verify_cluster(config, read), is_one_machine(config, read)
        why_unasked = check_reach(config, checks) if one_host.is_running(folder) else ""
    elif not folder and (named := config_file or os.environ.get("BONDCHAIN_CONFIG")):
        config = Config.load(Path(named))
        with reading_from_outside(config) as read:
            checks, is_alone = verify_cluster(config, read, is_spread=True), is_one_machine(config, read)
        why_unasked = check_reach(config, checks)
    else:
        raise BadInput("which cluster?", "give either --dir or --config.")
    for check in checks:
        for breach in check.breaches:
            print(f"{check.run}: BREACH: {breach}")
        print(
            f"{check.run}: {'failed' if check.breaches else 'ok'}; checked {check.event_count:,} events, "
            f"{check.checkpoint_count} kept checkpoints and {check.copy_count:,} copies of files"
        )
    if not checks:
        print("no run has been submitted")
    if unread_count := sum(check.unread_count for check in checks):
        print(f"note: {unread_count:,} copies are on other hosts, and were not read", file=sys.stderr)
    if why_unasked:
        print(f"note: no leader has said whether all can be fetched: {why_unasked}", file=sys.stderr)
    if is_alone:
        print(
            "note: this cluster is one machine, so nothing is saved on two until another joins",
            file=sys.stderr,
        )
    elif config.one_file_system:
        print("note: all of this cluster's machines save to one shared file system", file=sys.stderr)
    if any(check.breaches for check in checks):
        raise Exit(1)


def trace(
    folder: Annotated[Path, Argument(help="Where nodes started with BONDCHAIN_TRACE=FOLDER have written.")],
    out: Annotated[Path | None, Option(help="Also write a timeline, for ui.perfetto.dev.")] = None,
) -> None:
    """Show where the time of every core went during a run, and what crossed each link."""
    from bondchain.report import trace as traces

    check_writable(out)
    nodes = traces.load(folder)
    for phase, (start_s, stop_s) in traces.phases(nodes).items():
        if stop_s > start_s:
            print(f"{phase}: {stop_s - start_s:.3f} s. Per cent of the cores' time:")
            print(traces.core_table(nodes, start_s, stop_s), end="\n\n")
    print(traces.link_table(nodes))
    if out:
        write_output(out, msgspec.json.encode(traces.timeline(nodes)))


def _ask(question: Callable[[Client, str], T], run: str | None, config_file: Path | None) -> T:
    if run is None:
        raise BadInput("which run?", "give its id, which `bondchain runs` shows, or its folder with --dir.")
    return question(connect(None, config_file), run)


def _show(found: Status) -> None:
    saved = "nothing yet" if found.ended_at is None else "no checkpoint is kept"
    if found.saved_gate_index is not None:
        saved = f"gate {found.saved_gate_index:,}, on {where_saved(found)}"
    outlook = describe_phase(found)
    lines = {
        "run": found.run and f"{found.id} ({found.name}) of {found.owner}",
        "state": found.state + (f": {found.reason}" if found.reason else ""),
        "note": "this is not the leader's word, and may be out of date" if found.stale else "",
        "phase": f"gates, {outlook}".rstrip(", ") if found.phase == "gates" else outlook,
        "gates": f"{found.gates_done:,} of {found.gate_count:,}",
        "saved": found.saved_members if found.member_count else saved,
        "largest bond": f"{found.largest_bond} of at most {found.max_bond}",
        "truncation error": f"{found.truncation_error:.3e}",
        "fidelity": f"{format_fidelity(found.log_fidelity_pessimistic)} (pessimistic)",
        "nodes": name_some(found.nodes),
        "lenders": name_some(found.lenders),
        "why so many": found.nodes_reason,
        "unreachable": name_some(found.unreachable),
    }
    if not found.largest_bond:
        lines |= dict.fromkeys(["largest bond", "truncation error", "fidelity"], "unknown")
    if found.member_count:  # Only its result tells of these.
        del lines["largest bond"], lines["truncation error"], lines["fidelity"]
    rows = [(name, text) for name, text in lines.items() if text]
    if found.climb:
        rows += [("ladder", line) for line in describe_climb(found.climb)]
    rows += [("warning", warning) for warning in found.warnings]
    print(TextTable(rows))
    if others := [process for process in found.processes if process.role != "node"]:
        print()
        row_of = attrgetter("name", "role", "machine", "pid", "state")
        print_list(others, ["PROCESS", "ROLE", "MACHINE", "PID", "STATE"], row_of)
