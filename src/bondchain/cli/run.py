"""`bondchain run` and `bondchain reference`."""

import sys
from dataclasses import replace
from pathlib import Path
from typing import Annotated

from typer import Option

from bondchain.api.execution import Execution
from bondchain.api.host import Host
from bondchain.api.progress import Display
from bondchain.cli import options


def run(
    job: options.GivenJob,
    tuning: options.GivenTuning,
    out: options.Out = None,
    save_state: options.SaveState = None,
    folder: Annotated[
        Path | None, Option("--dir", help="Keep the run here. The same command resumes it.")
    ] = None,
    nodes: Annotated[
        int | None,
        options.speed(
            min=1, max=1024, help="Node processes. Default: one for each machine; none for a tiny circuit."
        ),
    ] = None,
    threads: Annotated[
        int | None,
        options.speed(
            min=1, max=1024, help="In each node. Default: 1 with --nodes, or else one for each core."
        ),
    ] = None,
    machines: Annotated[
        int, options.speed(min=1, max=1024, help="Deal the nodes into so many pretend machines.")
    ] = 1,
    racks: Annotated[
        int, options.speed(min=0, help="Put those machines into so many pretend racks, neighbours together.")
    ] = 0,
    grace: Annotated[
        float, options.speed(min=1, max=86400, help="Seconds to wait for a silent node.")
    ] = 10.0,
) -> None:
    """Start a cluster on this host, run a circuit on it, and stop it."""
    with Display() as display:
        printer = options.ResultPrinter(display, out)
        execution = Execution([replace(job, save_state=save_state)], display, tuning, printer.print_points)
        try:
            (result,) = execution.on_this_host(Host(nodes, threads, machines, grace, folder, racks))
        except KeyboardInterrupt:
            advice = "The same command resumes it" if folder else "With --dir, a run can be resumed"
            display.say(f"Interrupted. {advice} from its last checkpoint.")
            raise
    printer.print_result(result)
    if folder and machines == 1 and result.counts.checkpoints:
        note = "note: checkpoints on one host guard against crashes, not against losing its disk"
        print(note, file=sys.stderr)


def reference(
    job: options.GivenJob,
    out: options.Out = None,
    save_state: options.SaveState = None,
    until: Annotated[
        int | None, Option(min=0, help="Stop at this gate index, to compare digests with a checkpoint.")
    ] = None,
) -> None:
    """Run a circuit in one process, with a plain loop. `run` gives the same bits."""
    with Display() as display:
        printer = options.ResultPrinter(display, out)
        execution = Execution([replace(job, save_state=save_state)], display, on_points=printer.print_points)
        (result,) = execution.in_this_process(until)
    printer.print_result(result)
