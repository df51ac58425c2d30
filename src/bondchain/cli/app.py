"""The list of commands."""

from collections.abc import Callable
from functools import partial
from importlib.metadata import version
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from bondchain.cli import inspect, machines, operate, queue, report, run, slurm


class _PlainHelp(TyperGroup):
    """Typer shows each parameter's Python type, as in `--json <bool>`. Show what is to be typed instead."""

    def __init__(self, **settings: Any) -> None:
        super().__init__(**settings)
        commands: list[Any] = [self]
        for command in commands:
            commands += getattr(command, "commands", {}).values()
            for parameter in command.get_params(typer.Context(command, **self.context_settings)):
                parameter.display_type_rich = partial(_placeholder, parameter)


def _placeholder(parameter: Any, ctx: typer.Context) -> str | None:
    if parameter.param_type_name == "argument" or parameter.is_flag:
        return None
    shown = parameter.metavar or parameter.display_type(ctx).strip("<>").removeprefix("list[").rstrip("]")
    return {"int": "N", "float": "X", "str": "TEXT", "path": "PATH"}.get(shown.removesuffix(" range"), shown)


def _print_version(wanted: bool) -> None:
    if wanted:
        print(f"bondchain {version('bondchain')}")
        raise typer.Exit


app = typer.Typer(
    cls=_PlainHelp,
    context_settings={"help_option_names": ["--help", "-h"]},
    help="Run long quantum circuits as a matrix product state, on one host or on many.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)


@app.callback()
def _options(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    pass


command: Callable[..., None]
for command in (run.run, run.reference):
    app.command(rich_help_panel="On this host")(command)
for command in (inspect.status, inspect.history, inspect.verify, inspect.trace, report.report):
    app.command(rich_help_panel="Looking at a run")(command)
for command in (
    *(queue.submit, queue.watch, queue.result, queue.runs, queue.queue),
    *(queue.prioritise, queue.suspend, queue.resume, queue.cancel, queue.delete),
):
    app.command(rich_help_panel="On a shared cluster")(command)
for name in ("cluster", "token", "machine", "store"):
    app.add_typer(getattr(operate, name), name=name, rich_help_panel="For operators")
app.add_typer(slurm.app, name="slurm", rich_help_panel="For operators")
for command in (machines.keys, machines.arithmetic, machines.node, machines.coordinator):
    app.command(rich_help_panel="On separate machines")(command)
