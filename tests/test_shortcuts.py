"""The small part of `make accuracy`: no shortcut may cost accuracy in a long run."""

import subprocess
import sys
from pathlib import Path

import pytest

TOP = Path(__file__).parents[1]


@pytest.mark.parametrize("name", ["held", "steps", "steps_z2", "echo"])
def test_no_shortcut_adds_to_the_true_error(name):
    options = "--quick", "--seed=1", "--processes=2", f"--only={name}"
    command = [sys.executable, "-m", "benchmarks.shortcuts", *options]
    done = subprocess.run(command, cwd=TOP, capture_output=True, text=True)
    assert done.returncode == 0 and f"| {name} |" in done.stdout, done.stdout + done.stderr
