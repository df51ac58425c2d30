"""What researchers do on a shared cluster."""

import dataclasses
import secrets
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated

from msgspec.structs import replace
from typer import Argument, Option

from bondchain.api.execution import POINTS_TIME_SHARE, is_at_largest_cap
from bondchain.api.front import as_ladder, with_history
from bondchain.api.job import Job, compile_jobs
from bondchain.api.progress import Display
from bondchain.cli import options
from bondchain.cli.reach import ConfigFile, Folder, Json, connect, print_json, print_table
from bondchain.client import Client
from bondchain.errors import Unreachable
from bondchain.mps.result import Result
from bondchain.mps.state import check_destination
from bondchain.protocol.ledger import Tuning
from bondchain.protocol.status import Status
from bondchain.service.submission import Submission

COMPILED_HERE_FROM_BYTES = 2**25  # Sending so much takes longer than the cluster's check of a program.

Run = Annotated[str, Argument(help="The id that `submit` printed.", show_default=False)]
Runs = Annotated[list[str], Argument(help="Ids that `submit` printed.", show_default=False)]


@options.shared
def submit(
    job: Job,
    tuning: Tuning,
    name: Annotated[str | None, Option(help="What to call the run. Default: the file's name.")] = None,
    key: Annotated[str | None, Option(help="Submitting again with the same key makes no second run.")] = None,
    priority: Annotated[int, Option(help="Among your own runs, higher goes first.")] = 0,
    keep_state: Annotated[bool, Option("--keep-state", help="For `result --save-state`.")] = False,
    folder: Folder = None,
    config_file: ConfigFile = None,
) -> None:
    """Queue a circuit, and print the run's id once the submission is durable."""
    key = secrets.token_hex(12) if key is None else key
    tuning = replace(tuning, priority=priority)
    submission = Submission(
        key, name or job.name, job.truncation, job.request, tuning, keep_state, job.ladder
    )
    client = connect(folder, config_file)
    try:
        with _to_upload(dataclasses.replace(job, request=submission.request)) as path:
            print(client.submit(path, submission, job.start_state), flush=True)
    except Unreachable as error:
        raise Unreachable(
            f"{error}\nThe run is not confirmed, but may yet start. To be sure of exactly one, "
            f"submit again with --key {key}"
        ) from None


@contextmanager
def _to_upload(job: Job) -> Iterator[Path]:
    """The circuit's file, or its program if the file is large: that is often a hundred times smaller."""
    path = Path(job.circuit)
    if not path.is_file() or path.stat().st_size < COMPILED_HERE_FROM_BYTES:
        yield path
        return
    with tempfile.TemporaryDirectory(prefix="bondchain-") as scratch:
        yield compile_jobs([job], Path(scratch))[0].path


def watch(run: Run, folder: Folder = None, config_file: ConfigFile = None) -> None:
    """Follow a run until it ends, through any outage, and print its result."""
    options.show_result(_follow(connect(folder, config_file), run), None)


def result(
    runs: Annotated[list[str], Argument(help="A run's id, or several to compare.", show_default=False)],
    wait: Annotated[bool, Option("--wait", help="Wait for the run to end, through any outage.")] = False,
    partial: Annotated[
        bool, Option("--partial", help="The series or rungs so far, of an unfinished run.")
    ] = False,
    out: options.Out = None,
    save_state: options.SaveState = None,
    folder: Folder = None,
    config_file: ConfigFile = None,
) -> None:
    """Print a run's result."""
    if out:
        options.check_writable(out)
    if save_state:
        check_destination(save_state)
    client = connect(folder, config_file)
    results = {
        run: with_history(client, run, _follow(client, run) if wait else client.result(run, partial))
        for run in runs
    }
    options.show_result(as_ladder(list(results.values())), out)
    if save_state:
        client.save_state(max(runs, key=lambda run: results[run].max_bond), save_state)


def runs(
    last: Annotated[int, Option(min=0, help="How many of the runs that have ended.")] = 1000,
    folder: Folder = None,
    config_file: ConfigFile = None,
    as_json: Json = False,
) -> None:
    """List your runs. An operator sees everybody's."""
    found = connect(folder, config_file).runs(last)
    if as_json:
        return print_json(found)
    rows = (
        [
            *(run.run, run.owner, run.state, f"{run.gates_done:,}/{run.gate_count:,}", run.node_count),
            f"{run.kept_bytes / 2**20:,.1f} MiB",
            time.strftime("%Y-%m-%d %H:%M", time.localtime(run.submitted_at)),
            run.name,
        ]
        for run in found
    )
    return print_table(["RUN", "OWNER", "STATE", "GATES", "NODES", "KEPT", "SUBMITTED", "NAME"], rows)


def queue(folder: Folder = None, config_file: ConfigFile = None, as_json: Json = False) -> None:
    """Show who is using the cluster, and who is waiting for it."""
    shares = connect(folder, config_file).queue()
    if as_json:
        return print_json(shares)
    rows = ([share.owner, share.running, share.waiting, f"{share.threads:.1f}"] for share in shares)
    return print_table(["OWNER", "RUNNING", "WAITING", "THREADS"], rows)


def cancel(runs: Runs, folder: Folder = None, config_file: ConfigFile = None) -> None:
    """End runs for good."""
    client = connect(folder, config_file)
    for run in runs:
        client.cancel(run)


def delete(runs: Runs, folder: Folder = None, config_file: ConfigFile = None) -> None:
    """Remove runs that have ended, with their results."""
    client = connect(folder, config_file)
    for run in runs:
        client.delete(run)


def suspend(run: Run, folder: Folder = None, config_file: ConfigFile = None) -> None:
    """Save a checkpoint and give up the run's nodes, until `resume`."""
    connect(folder, config_file).change(run, suspended=True)


def resume(run: Run, folder: Folder = None, config_file: ConfigFile = None) -> None:
    """Put a suspended run back in the queue."""
    connect(folder, config_file).change(run, suspended=False)


def prioritise(
    run: Run,
    priority: Annotated[int, Option(help="Higher goes first.", show_default=False)],
    folder: Folder = None,
    config_file: ConfigFile = None,
) -> None:
    """Change a run's priority among your own runs."""
    connect(folder, config_file).change(run, priority=priority)


def _follow(client: Client, run: str) -> Result:
    with Display() as display:
        print_points, point_count, due_s = options.point_printer(display), 0, 0.0

        def show(status: Status) -> None:
            nonlocal point_count, due_s
            display.show(status)
            has_news = status.point_count > point_count and is_at_largest_cap(status)
            if has_news and status.state == "running" and time.monotonic() >= due_s:
                point_count, began_s = status.point_count, time.monotonic()
                so_far = client.result(run, partial=True)
                if so_far.max_bond == status.max_bond:
                    print_points(so_far)
                due_s = began_s + (time.monotonic() - began_s) / POINTS_TIME_SHARE

        return client.wait(run, show, lambda error: print(f"still waiting: {error}", file=sys.stderr))
