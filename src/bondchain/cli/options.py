"""The options that say what to run, and how a result is printed."""

import math
import os
import re
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import cache, partial
from inspect import Parameter
from pathlib import Path
from typing import Annotated, Any, TypeVar

from blake3 import blake3
from msgspec.structs import replace
from typer import Argument, Option

from bondchain.cli.connect import connect
from bondchain.cli.groups import MadeBy, with_parameters
from bondchain.errors import BadInput
from bondchain.frontend.circuit_files import one_by_one
from bondchain.frontend.display import Display
from bondchain.frontend.job import JobDescription, parameter_names
from bondchain.frontend.options import (
    ACCURACY,
    JOB_OPTIONS,
    READINGS,
    SPEED,
    START_AND_TIMES,
    JobOption,
    make_job,
    with_states_in_order,
)
from bondchain.frontend.state import Connect, names_a_run
from bondchain.frontend.text_files import read_observables, read_parameters
from bondchain.launch.one_host import HostOptions
from bondchain.readout.run_together import check_each_is_one
from bondchain.results.result import Result
from bondchain.results.tables import describe, series_table
from bondchain.schemas.submission import MAX_UNSAVED_S, Tuning
from bondchain.system.memory import parse_size

_Value = TypeVar("_Value")

SHOWN_ROWS = 40  # Of each table, if the whole result goes to a file.

Out = Annotated[Path | None, Option(help="Write the whole result here, as JSON.")]
# This lets a half-done run go on after an upgrade. It is off because the result then has bits that no one
# release gives from the start. Turn it on when a paused run offers it. Journal:
# journal/saving/new-arithmetic.md.
NewArithmetic = Annotated[
    bool, Option("--new-arithmetic", help="Go on from a checkpoint that another release computed.")
]
# This lets an unfinished run go on with its stored program, though today's compiler makes another of the
# circuit. It is off because the circuit may have been edited, or misread by a compiler before 0.3. Turn it on
# if you know that neither is so, or if the circuit is gone. Journal: journal/compiler/editions.md.
KeepProgram = Annotated[
    bool, Option("--keep-program", help="Go on with the run's stored program. The result will warn.")
]
SaveState = Annotated[Path | None, Option(help="Write the final state to this new folder.")]

_ACCURACY, _READINGS, _SPEED = "How accurately", "What to read", "What changes only the speed"
_PANELS = {
    _ACCURACY: ACCURACY,
    _READINGS: READINGS,
    "Where to start, and when to read": START_AND_TIMES,
    _SPEED: SPEED,
}
_CHOICES = {"precision": "auto|double|mixed", "truncation": "plain|compensated"}
_CHOICES["method"] = "trajectories|density"
_speed = partial(Option, rich_help_panel=_SPEED)
_count = partial(_speed, min=1, max=1024)
_read = partial(Option, rich_help_panel=_READINGS)
# No limit by default. `Config.memory_bytes` in config/cluster.py says why, and when to set one.
Memory = Annotated[
    str | None, _speed(metavar="SIZE", help="The most that this host's nodes may hold together, as in 32G.")
]
MaxBond = Annotated[
    str | None,
    Option(
        metavar="N[,N...]",
        help="Keep at most so many Schmidt values on each bond. Several caps also give error bars.",
        rich_help_panel=_ACCURACY,
    ),
]
Observe = Annotated[
    list[str] | None,
    _read(help='"X10 Y11", or "energy = 0.5 Z0 Z1 - X3". May be repeated. Default: Z on every qubit.'),
]
Observables = Annotated[list[Path] | None, _read(help="A file with one observable a line. May be repeated.")]


def _as_parameter(option: JobOption, panel: str) -> Parameter:
    flag = Option(
        option.flag,
        help=option.help + (" May be repeated." if option.default == () else ""),
        metavar=_CHOICES.get(option.name),
        rich_help_panel=panel,
        hidden=not option.help,
        show_default=str(option.default) if option.default else False,
    )
    # As lists, so that a second file or start is noticed.
    kind = list[Path] if option.kind is Path else list[str] if option.name == "start_bits" else option.kind
    annotation = Annotated[kind, flag]  # type: ignore[valid-type]
    # With None, an option that is left out can be told from an empty text, and `--after` can fill it in.
    return Parameter(option.name, Parameter.KEYWORD_ONLY, default=None, annotation=annotation)


JOB_PARAMETERS = [_as_parameter(option, panel) for panel, options in _PANELS.items() for option in options]


@dataclass(frozen=True)
class JobAsGiven:
    """It may name an earlier run, so it is whole only with a way to the cluster."""

    make: Callable[[Connect], JobDescription]
    arguments: list[object]

    def __call__(self, connect: Connect) -> JobDescription:
        return self.make(connect)

    def digest(self, *more: object) -> str:
        return command_digest([*self.arguments, *more])


def command_digest(arguments: Sequence[object]) -> str:
    """Of all arguments, and of what their files hold. Empty unless one of them names a run.

    It is empty too if one is a pipe, which can be read only once, and whose name says nothing.
    """
    paths = [each for each in arguments if isinstance(each, Path)]
    there = filter(os.path.exists, paths)
    if not (any(map(names_a_run, paths)) and all(path.is_file() or path.is_dir() for path in there)):
        return ""
    whole = blake3(repr(list(arguments)).encode())
    for path in paths:
        with suppress(OSError):  # Whoever uses the file says what is wrong with it.
            for file in filter(Path.is_file, [path, *sorted(path.glob("*.npz"))]):
                whole.update(blake3().update_mmap(file).digest())
    return whole.hexdigest(16)


def with_single_files(options: dict[str, Any]) -> dict[str, Any]:
    """From the values of JOB_PARAMETERS, in which files and the start are lists."""
    single = (each for each in JOB_OPTIONS if each.kind is Path or each.name == "start_bits")
    options = options | {
        each.name: _only(each.flag, options[each.name]) for each in single if each.name in options
    }
    if options["start_bits"] == "":
        raise BadInput("--start-bits is empty.", "give a 0 or 1 for each qubit, or leave it out.")
    return options


def _read_job(
    circuits: Annotated[
        list[Path],
        Argument(metavar="CIRCUIT...", help="OpenQASM 2, OpenQASM 3 or QPY. Several run as one list."),
    ],
    max_bond: MaxBond = None,
    observe: Observe = None,
    observables: Observables = None,
    parameters: Annotated[
        list[Path] | None,
        Option(
            help="Sweep: a .npy file or a table, with a row for each point. "
            "Unless a heading names them, the parameters are sorted by name."
        ),
    ] = None,
    *,
    options: Annotated[dict[str, Any], MadeBy(with_parameters(lambda **given: given, JOB_PARAMETERS))],
) -> JobAsGiven:
    caps = None if max_bond is None else parse_caps(max_bond)
    options = with_single_files(options)
    listed = [text for path in observables or () for text in read_observables(path)]
    given = [item for pair in options.items() if pair[1] is not None for item in pair]
    arguments: list[object] = [*circuits, caps, observe, listed, *(parameters or ()), *given]
    circuits = one_by_one(circuits)
    if parameters and len(circuits) > 1:
        raise BadInput("a sweep has one circuit.", "run one for each.")

    def job_for(connect: Connect) -> JobDescription:
        check_each_is_one(texts := [*(observe or ()), *listed])
        job = make_job(circuits[0], caps, texts, connect, **options)
        if table := _only("--parameters", parameters):
            names = cache(partial(parameter_names, circuits[0]))
            job = job.for_points(read_parameters(table, names, lambda note: Display().say(f"note: {note}")))
        return with_states_in_order(job.for_each(circuits) if len(circuits) > 1 else job)

    return JobAsGiven(job_for, arguments)


JobForCluster = Annotated[JobAsGiven, MadeBy(_read_job)]


def _make_job(job_for: JobForCluster) -> JobDescription:
    return job_for(partial(connect, None, None))


def _make_tuning(
    checkpoint_every: Annotated[
        float | None, _speed(min=0, metavar="SECONDS", help="Default: by what it costs, and a loss would.")
    ] = None,
    balance: Annotated[bool, _speed(help="Move the cuts as the load shifts.")] = True,
    run_ahead: Annotated[
        int | None, _speed(min=1, help="Layers that a site may be ahead of the slowest. Default: 128 to 512.")
    ] = None,
    max_unsaved: Annotated[
        float, _speed(min=1, max=1e9, metavar="SECONDS", help="The most computing that a crash should cost.")
    ] = MAX_UNSAVED_S,
) -> Tuning:
    if not math.isfinite((checkpoint_every or 0) + max_unsaved):
        raise BadInput("times must be finite.", "give a number of seconds.")
    return Tuning(0, checkpoint_every, balance, run_ahead, max_unsaved)


def _make_host(
    nodes: Annotated[int | None, _count(help="Node processes. Default: one for each machine.")] = None,
    threads: Annotated[int | None, _count(help="Per node. Default: 1 with --nodes, else all.")] = None,
    machines: Annotated[int, _count(help="Deal the nodes into so many pretend machines.")] = 1,
    # Off by default. `HostOptions.racks` in launch/one_host.py says why, and when to turn it on.
    racks: Annotated[int, _speed(min=0, help="Put neighbouring machines into so many pretend racks.")] = 0,
    grace: Annotated[float, _speed(min=1, max=86400, help="Seconds to wait for a silent node.")] = 10.0,
    memory: Memory = None,
) -> HostOptions:
    memory_bytes = None if memory is None else parse_size(memory)
    return HostOptions(nodes, threads, machines, grace, racks=racks, memory_bytes=memory_bytes)


GivenHost = Annotated[HostOptions, MadeBy(_make_host)]
GivenJob = Annotated[JobDescription, MadeBy(_make_job)]
GivenTuning = Annotated[Tuning, MadeBy(_make_tuning)]


def parse_caps(text: str) -> list[int]:
    if re.search(r"\d,0\d", text):  # As in 1,024, which would pass for the caps 1 and 24.
        raise BadInput(
            f"the bond cap cannot be {text[:60]!r}: a comma parts two caps.", "write thousands as in 1024."
        )
    try:
        return [int(word) for word in text.split(",")]
    except ValueError:
        raise BadInput(
            f"the bond cap cannot be {text[:60]!r}.", "give a whole number, or several as in 64,128,256."
        ) from None


def _only(flag: str, values: list[_Value] | None) -> _Value | None:
    if values and len(values) > 1:
        raise BadInput(f"{flag} is given {len(values)} times.", "give it once.")
    return values[0] if values else None


def check_writable(path: Path | None) -> None:
    """Better now than after the run."""
    if path is None:
        return
    target = Path(os.path.realpath(path))  # It is still a link only if the links form a loop.
    if (
        path.is_dir()
        or target.is_symlink()
        or not os.access(path if path.exists() else target.parent, os.W_OK)
    ):
        raise BadInput(f"{path}: cannot write there.", "name a file in a folder that exists.")


class Terminal(Display):
    """Also prints the points of a series on stderr as they arrive, and at the end the result on stdout."""

    def __init__(self, out: Path | None = None) -> None:
        super().__init__()
        check_writable(out)
        self._out = out
        self._series_lines: list[str] = []

    def print_points(self, so_far: Result) -> None:
        if lines := _series_lines(so_far)[len(self._series_lines) :]:
            self.say("\n".join(lines), "dim")
            self._series_lines += lines

    def print_result(self, result: Result) -> None:
        """If the file cannot be written, the whole result is printed before the error."""
        try:
            if self._out:
                result.save(self._out)
        except BadInput:
            self._print(result, most_rows=None)
            print(result.to_json().decode(), end="")  # The tables leave out samples, columns and digits.
            raise
        self._print(result, SHOWN_ROWS if self._out else None)

    def _print(self, result: Result, most_rows: int | None) -> None:
        shares_a_screen = all(stream and stream.isatty() for stream in (sys.stdout, sys.stderr))
        shown = self._series_lines
        if shares_a_screen and shown and shown == _series_lines(result)[: len(shown)]:
            self.print_points(result)
            result = replace(result, plain_series=None)
        print(describe(result, most_rows))
        for warning in result.warnings:
            print(f"warning: {warning}", file=sys.stderr)


def _series_lines(result: Result) -> list[str]:
    series = result.plain_series and result.series
    return str(series_table(series, result.trust)).splitlines() if series else []
