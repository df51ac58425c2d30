"""docs/python.md is what its script makes of today's docstrings."""

import runpy
from pathlib import Path

import pytest

from bondchain.frontend.options import JOB_OPTIONS
from bondchain.frontend.state import State

SCRIPT = runpy.run_path(str(Path(__file__).parents[1] / "docs" / "make_python_reference.py"))


def test_the_page_is_current():
    fix = "run .venv/bin/python docs/make_python_reference.py"
    assert SCRIPT["PAGE"].read_text("utf-8") == SCRIPT["page"](), fix


def test_each_option_of_a_job_has_its_row():
    page = SCRIPT["PAGE"].read_text("utf-8")
    assert [
        option.name for option in JOB_OPTIONS if option.help and f"| `{option.name}` | " not in page
    ] == []


def test_a_public_name_needs_a_docstring(monkeypatch):
    monkeypatch.setattr(State.save, "__doc__", None)
    with pytest.raises(ValueError, match=r"State\.save is public but not described"):
        SCRIPT["page"]()
