"""`bondchain run` and `bondchain reference`."""

import sys
from dataclasses import replace
from pathlib import Path
from typing import Annotated

from typer import Option

from bondchain.cli import options
from bondchain.frontend.display import Display
from bondchain.frontend.execution import Execution


def run(
    job: options.GivenJob,
    tuning: options.GivenTuning,
    host: options.GivenHost,
    out: options.Out = None,
    save_state: options.SaveState = None,
    folder: Annotated[
        Path | None, Option("--dir", help="Keep the run here. The same command resumes it.")
    ] = None,
) -> None:
    """Start a cluster on this host, run a circuit on it, and stop it. A tiny circuit needs none."""
    with Display() as display:
        printer = options.ResultPrinter(display, out)
        execution = Execution([replace(job, save_state=save_state)], display, tuning, printer.print_points)
        try:
            (result,) = execution.on_this_host(replace(host, folder=folder))
        except KeyboardInterrupt:
            advice = "The same command resumes it" if folder else "With --dir, a run can be resumed"
            display.say(f"Interrupted. {advice} from its last checkpoint.")
            raise
    printer.print_result(result)
    if folder and host.machines == 1 and result.counts.checkpoints:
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
