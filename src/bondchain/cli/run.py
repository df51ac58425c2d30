"""What needs no cluster to be up: `run`, `reference` and `example`."""

import sys
from dataclasses import replace
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from bondchain.cli import options
from bondchain.frontend import examples
from bondchain.frontend.display import QUIET_START_S
from bondchain.frontend.execution import Execution
from bondchain.system.files import write_output


def run(
    job: options.GivenJob,
    tuning: options.GivenTuning,
    host: options.GivenHost,
    out: options.Out = None,
    save_state: options.SaveState = None,
    # Off by default. `HostOptions.folder` in launch/one_host.py says why, and when to give one.
    folder: Annotated[Path | None, Option("--dir", help="Keep the run here, so that it can resume.")] = None,
    new_arithmetic: options.NewArithmetic = False,
    keep_program: options.KeepProgram = False,
) -> None:
    """Start a cluster on this host, run a circuit on it, and stop it. A tiny circuit needs none."""
    host = replace(host, folder=folder, new_arithmetic=new_arithmetic, keep_program=keep_program)
    with options.Terminal(out) as terminal:
        job = replace(job, save_state=save_state)
        # Fetching the points of a run that is about to end would only delay its result.
        execution = Execution(job, terminal, tuning, terminal.print_points, points_after_s=QUIET_START_S)
        try:
            result = execution.on_this_host(host)
        except KeyboardInterrupt:
            advice = "The same command resumes it" if folder else "With --dir, a run can be resumed"
            terminal.say(f"Interrupted. {advice} from its last checkpoint.")
            raise
    terminal.print_result(result)
    if execution.state_error:
        raise execution.state_error
    if folder and host.machines == 1 and result.counts.checkpoints:
        note = "note: checkpoints on one host guard against crashes, not against losing its disk"
        print(note, file=sys.stderr)


def reference(
    job: options.GivenJob,
    out: options.Out = None,
    save_state: options.SaveState = None,
    until: Annotated[int | None, Option(min=0, help="Stop at this gate index, to compare digests.")] = None,
    from_checkpoint: Annotated[
        Path | None, Option(help="Go on from a folder that `result --checkpoint --save-state` wrote.")
    ] = None,
) -> None:
    """Run a circuit in one process, with a plain loop. `run` gives the same bits."""
    with options.Terminal(out) as terminal:
        job = replace(job, save_state=save_state)
        execution = Execution(job, terminal, on_points=terminal.print_points)
        result = execution.in_this_process(until, from_checkpoint)
    terminal.print_result(result)
    if execution.state_error:
        raise execution.state_error


def example(
    name: Annotated[examples.ExampleName, Argument(help="ising, lab or hotspot.")],
    out: Annotated[Path, Argument(help="The OpenQASM file to write.")],
    qubits: Annotated[int, Option(min=2, help="The length of the chain.")] = 200,
    layers: Annotated[int, Option(min=1, help="Layers of two-qubit gates.")] = 100,
    seed: Annotated[int, Option(help="For the random angles.")] = 0,
) -> None:
    """Write a circuit to try: a kicked Ising chain, scrambling brickwork, or one with moving hot spots."""
    options.check_writable(out)
    write_output(out, ("\n".join(examples.statements(name, qubits, layers, seed)) + "\n").encode())
