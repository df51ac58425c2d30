"""The list of commands."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial, wraps
from importlib import import_module
from importlib.metadata import version
from pathlib import Path
from typing import Annotated, Any

import typer
from typer.core import TyperGroup

from bondchain.cli.groups import with_groups_expanded
from bondchain.errors import BadInput

# The commands, by panel of the help and by module. Each is the function or the group of that name in its
# module, unless the whole module is one group, called `app`.
_COMMANDS = {
    "On this host": {"run": "run reference example", "hamiltonians": "evolve ground-state", "plan": "plan"},
    "Looking at a run": {"inspect": "status history verify trace", "report": "report"},
    "On a shared cluster": {
        "queue": "submit watch result runs queue prioritise suspend resume accept cancel delete"
    },
    "For operators": {"operate": "cluster token machine", "store": "store", "slurm": "slurm"},
    "On separate machines": {"machines": "keys format arithmetic node coordinator"},
}
_LISTS_OF_INPUT_FILES = "circuits", "observables", "parameters", "noise_model", "sources"


class _PlainHelp(TyperGroup):
    """Typer shows each parameter's Python type, as in `--json <bool>`. Show what is to be typed instead."""

    def __init__(self, **settings: Any) -> None:
        super().__init__(**settings)
        commands: list[Any] = [self]
        for command in commands:  # The list grows as groups are opened.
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


def _options_before_a_command(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    pass


def _sparing_its_inputs(command: Callable[..., object]) -> Callable[..., object]:
    """The command refuses an `--out` that it also reads. The result of `--after` may replace the earlier."""

    @wraps(command)
    def checked(**given: Any) -> object:
        if (out := given.get("out")) and out.is_file():
            listed = (each for name in _LISTS_OF_INPUT_FILES for each in given.get(name) or ())
            for path in map(Path, filter(None, [given.get("terms"), *listed])):
                with suppress(OSError):  # Whoever reads it will say what is wrong.
                    if out.samefile(path):
                        raise BadInput(
                            f"--out would overwrite {path}, which is an input.", "name another file."
                        )
        return command(**given)

    return checked


def app_for(first_word: str) -> typer.Typer:
    """With only the command that the word names, if it names one: loading the others takes time."""
    app = typer.Typer(
        cls=_PlainHelp,
        context_settings={"help_option_names": ["--help", "-h"]},
        help="Run long quantum circuits as a matrix product state, on one host or on many.",
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    app.callback()(_options_before_a_command)
    commands = {
        name: (panel, module)
        for panel, modules in _COMMANDS.items()
        for module, names in modules.items()
        for name in names.split()
    }
    for name in [first_word] if first_word in commands else commands:
        panel, module = commands[name]
        loaded = import_module(f"bondchain.cli.{module}")
        command = getattr(loaded, "app", None) or getattr(loaded, name.replace("-", "_"))
        if isinstance(command, typer.Typer):
            for each in command.registered_commands:
                each.callback = each.callback and with_groups_expanded(each.callback)
            app.add_typer(command, name=name, rich_help_panel=panel)
        else:
            app.command(rich_help_panel=panel)(_sparing_its_inputs(with_groups_expanded(command)))
    return app
