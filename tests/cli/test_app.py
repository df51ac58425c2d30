"""The list of commands, and their help."""

import re

import pytest
from typer.main import get_command
from typer.testing import CliRunner

from bondchain.cli.app import app_for

app = app_for("")


def paths(command, *path):
    yield path
    for name, below in getattr(command, "commands", {}).items():
        yield from paths(below, *path, name)


@pytest.mark.parametrize("path", list(paths(get_command(app))), ids=" ".join)
def test_help_shows_no_python_types(path):
    shown = CliRunner().invoke(app, [*path, "-h"], env={"COLUMNS": "200"})
    assert shown.exit_code == 0 and "Usage" in shown.output
    assert not re.search(r"<[a-z]+[ >\[]|bool|list\[", shown.output)


def test_version():
    assert re.fullmatch(r"bondchain \d+\.\d+\S*\n", CliRunner().invoke(app, ["--version"]).output)
