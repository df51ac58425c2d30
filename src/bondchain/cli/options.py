"""Options that several commands share, and the results that they print."""

import functools
import inspect
import math
import os
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any

from typer import Argument, Option

from bondchain.api.job import Job
from bondchain.api.progress import Display
from bondchain.errors import BadInput
from bondchain.mps.gate import Truncation
from bondchain.mps.ladder import choose_ladder
from bondchain.mps.request import Request
from bondchain.mps.result import Result
from bondchain.mps.tables import describe, series_table
from bondchain.protocol.ledger import MAX_UNSAVED_S, Tuning

SHOWN_ROWS = 40  # Of each table, if the whole result goes to a file.

Out = Annotated[Path | None, Option(help="Write the whole result here, as JSON.")]
SaveState = Annotated[Path | None, Option(help="Write the final state to this new folder.")]

_read = functools.partial(Option, rich_help_panel="What to read", show_default=False)
_when = functools.partial(Option, rich_help_panel="Where to start, and when to read", show_default=False)
speed = functools.partial(Option, rich_help_panel="What changes only the speed")


def make_job(
    circuit: Annotated[Path, Argument(help="OpenQASM 2, OpenQASM 3 or QPY.", show_default=False)],
    max_bond: Annotated[
        str,
        Option(
            metavar="N[,N...]",
            help="Keep at most so many Schmidt values on each bond. Several caps also give error bars.",
            show_default=False,
        ),
    ],
    cutoff: Annotated[float, Option(help="The share of the squared weight that a gate may discard.")] = 1e-14,
    precision: Annotated[
        str,
        Option(
            metavar="auto|double",
            help="auto: single precision in gates where the cap discards far more than that blurs.",
        ),
    ] = "auto",
    update: Annotated[
        str,
        Option(
            metavar="auto|full",
            help="auto: a weak gate may start from its bond's old basis. full: decompose every pair anew.",
        ),
    ] = "auto",
    error_bars: Annotated[
        bool, Option("--error-bars", help="Also run half the cap, for an error bar on each observable.")
    ] = False,
    tolerance: Annotated[
        float | None,
        Option(
            help="Raise the cap, up to --max-bond, until every error bar is below this.", show_default=False
        ),
    ] = None,
    observe: Annotated[
        list[str] | None,
        _read(help='"X10 Y11", or "energy = 0.5 Z0 Z1 - X3". May be repeated. Default: Z on every qubit.'),
    ] = None,
    observables: Annotated[Path | None, _read(help="A file with one observable a line.")] = None,
    correlations: Annotated[
        list[str] | None, _read(help='A two-point table: "ZZ", or "XY 0-9 20 30". May be repeated.')
    ] = None,
    entropies: Annotated[bool, _read("--entropies", help="The entanglement entropy of every bond.")] = False,
    spectrum: Annotated[
        list[int] | None, _read(help="The Schmidt values between this qubit and the next. May be repeated.")
    ] = None,
    amplitude: Annotated[
        list[str] | None, _read(help="Of this bit string, qubit 0 first. May be repeated.")
    ] = None,
    shots: Annotated[
        int, _read(help="Draw so many samples at the end, and count the circuit's outcomes.")
    ] = 0,
    seed: Annotated[int | None, _read(help="For the samples. Default: a new one, which is reported.")] = None,
    exact_readout: Annotated[
        bool,
        _read(
            "--exact-readout",
            help="Sweep the whole chain. By default, stretches are read at once, to far within the "
            "truncation error.",
        ),
    ] = False,
    start_bits: Annotated[str, _when(help="Start from this bit string, qubit 0 first.")] = "",
    start_state: Annotated[Path | None, _when(help="Start from the state saved in this folder.")] = None,
    every_layers: Annotated[int | None, _when(help="Read a time series, every so many layers.")] = None,
    at_barriers: Annotated[bool, _when("--at-barriers", help="Read a time series, at each barrier.")] = False,
    stop_below_fidelity: Annotated[
        float | None, _when(help="End the run once the pessimistic fidelity is seen below this.")
    ] = None,
) -> Job:
    try:
        caps = [int(word) for word in max_bond.split(",")]
    except ValueError:
        raise BadInput(
            f"the bond cap cannot be {max_bond[:60]!r}.", "give a whole number, or several as in 64,128,256."
        ) from None
    request = Request(
        observables=(*(observe or ()), *_lines(observables)),
        correlations=tuple(correlations or ()),
        entropies=entropies,
        spectra=tuple(spectrum or ()),
        amplitudes=tuple(amplitude or ()),
        shots=shots,
        seed=seed,
        every_layers=every_layers,
        at_barriers=at_barriers,
        stop_below_fidelity=stop_below_fidelity,
        start_bits=start_bits,
        exact_readout=exact_readout,
    )
    ladder = choose_ladder(caps, error_bars, tolerance)
    return Job(circuit, Truncation(max(caps), cutoff, precision, update), request, start_state, ladder=ladder)


def make_tuning(
    checkpoint_every: Annotated[
        float | None, speed(min=0, metavar="SECONDS", help="Default: as often as costs 3% of the time.")
    ] = None,
    balance: Annotated[bool, speed(help="Move the cuts as the load shifts.")] = True,
    run_ahead: Annotated[
        int | None, speed(min=1, help="Layers that a site may be ahead of the slowest. Default: 128 to 512.")
    ] = None,
    max_unsaved: Annotated[
        float, speed(min=1, max=1e9, metavar="SECONDS", help="The most computing that a crash should cost.")
    ] = MAX_UNSAVED_S,
) -> Tuning:
    if not math.isfinite((checkpoint_every or 0) + max_unsaved):
        raise BadInput("times must be finite.", "give a number of seconds.")
    return Tuning(0, checkpoint_every, balance, run_ahead, max_unsaved)


def shared(command: Callable[..., None]) -> Callable[..., None]:
    """Give a command the options of `make_job` and `make_tuning`, in place of its `job` and `tuning`."""
    makers: dict[str, Callable[..., object]] = {"job": make_job, "tuning": make_tuning}
    own = inspect.signature(command).parameters
    groups = {name: inspect.signature(makers[name]).parameters for name in own if name in makers}
    parameters = [each for name in own for each in groups.get(name, {name: own[name]}).values()]

    def expanded(**given: Any) -> None:
        made = {name: makers[name](**{key: given.pop(key) for key in keys}) for name, keys in groups.items()}
        command(**made, **given)

    expanded.__name__, expanded.__doc__ = command.__name__, command.__doc__
    expanded.__annotations__ = {each.name: each.annotation for each in parameters}
    expanded.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    return expanded


def _lines(path: Path | None) -> list[str]:
    try:
        lines = [line.strip() for line in path.read_text().splitlines()] if path else []
    except (OSError, UnicodeError) as error:
        raise BadInput(f"{path}: cannot read it: {error}.", "give a text file of observables.") from None
    return [line for line in lines if line and not line.startswith("#")]


def point_printer(display: Display) -> Callable[[Result], None]:
    """Prints each point of a series once, as it arrives."""
    printed = 0

    def print_points(so_far: Result) -> None:
        nonlocal printed
        lines = series_table(so_far.series) if so_far.series else []
        for line in lines[printed:]:
            display.say(line, "dim")
        printed = max(printed, len(lines))

    return print_points


def check_writable(path: Path) -> None:
    """Better now than after the run."""
    if path.is_dir() or not os.access(path if path.exists() else path.absolute().parent, os.W_OK):
        raise BadInput(f"{path}: cannot write there.", "name a file in a folder that exists.")


def show_result(result: Result, out: Path | None) -> None:
    if out:
        result.save(out)
    print(describe(result, SHOWN_ROWS if out else None))
    for warning in result.warnings:
        print(f"warning: {warning}", file=sys.stderr)
